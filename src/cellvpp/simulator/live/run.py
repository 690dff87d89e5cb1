"""Plays a whole scenario on a cluster of this machine."""

import time
from collections.abc import Callable
from pathlib import Path
from typing import Final, NamedTuple

from cellvpp.audit.run_records import DeskRecord, RunRecords
from cellvpp.simulator.live.cluster import LiveCluster, launch_cluster
from cellvpp.simulator.live.collection import collect_records, wait_for_summaries
from cellvpp.simulator.live.desk import Desk, define_resources
from cellvpp.simulator.live.plan import LaunchPlan
from cellvpp.simulator.live.playback import Playback
from cellvpp.simulator.live.processes import GATEWAY_PREFIX, NODE_PREFIX
from cellvpp.simulator.live.waiting import RunError
from cellvpp.simulator.model_events import list_model_failures
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.summary import Execution

SUMMARY_TIMEOUT_S: Final = 20.0
READ_BACK_TIMEOUT_S: Final = 3.0
RECOVERY_TIMEOUT_S: Final = 90.0


class CompletedRun(NamedTuple):
    scenario: Scenario  # with the events that were started from the console
    records: RunRecords
    execution: Execution


async def run_live(
    plan: LaunchPlan,
    data_directory: Path,
    report_progress: Callable[[str], None],
    on_dispatch: Callable[[DeskRecord], None],
) -> CompletedRun:
    """Start the cluster, play the desk and the events, stop it and collect its records."""
    launch_s = time.monotonic()
    failures = []
    async with launch_cluster(plan, data_directory, report_progress) as cluster:
        await define_resources(cluster.client, plan.scenario)
        playback = Playback(cluster, report_progress)
        startup_s = time.monotonic() - launch_s + playback.origin_s - cluster.clock.read_s()
        desk = Desk(cluster.client, cluster.writer, on_dispatch)
        try:
            async with playback.play_events():
                await desk.play_targets(plan.scenario, playback.origin_s)
                await wait_for_summaries(cluster.directory, SUMMARY_TIMEOUT_S)
        except* RunError as errors:
            failures += [str(error) for error in errors.exceptions]
        failures += list_model_failures(
            plan.scenario.model_events, playback.model_errors, plan.scenario.duration_s
        )
        await _read_reports_back(cluster, playback, desk, report_progress)
    execution = Execution(
        flaw=plan.flaw,
        startup_s=round(startup_s, 2),
        control_cpu_s=playback.usage.sum_cpu_s(NODE_PREFIX),
        fleet_cpu_s=playback.usage.sum_cpu_s(GATEWAY_PREFIX),
        peak_rss_mb=round(playback.usage.peak_rss_bytes / 1e6),
        failures=failures,
    )
    records = collect_records(cluster.scenario, [data_directory])
    return CompletedRun(cluster.scenario, records, execution)


async def _read_reports_back(
    cluster: LiveCluster, playback: Playback, desk: Desk, report_progress: Callable[[str], None]
) -> None:
    cluster.processes.stop_processes(GATEWAY_PREFIX)
    if not await desk.record_stored_reports(READ_BACK_TIMEOUT_S):
        report_progress("Ending the remaining faults, to read the stored reports")
        playback.player.end_faults()
        await desk.record_stored_reports(RECOVERY_TIMEOUT_S)
