"""Runs one seed: faults with every promise checked, then repair, and then a check of recovery."""

import dataclasses
import tempfile
import traceback
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from cellvpp.audit.run import audit_run
from cellvpp.consensus.messages import Heartbeat
from cellvpp.control.node import PRODUCTION_ROLES, Roles
from cellvpp.errors import InputError
from cellvpp.protocol.gateway_frames import ChangeNotice
from cellvpp.protocol.messages import Beacon
from cellvpp.simulator.virtual.checkers.allowances import AllowanceChecker
from cellvpp.simulator.virtual.checkers.blocks import BlockChecker
from cellvpp.simulator.virtual.checkers.final_values import find_false_final_values
from cellvpp.simulator.virtual.checkers.promises import watch_promises
from cellvpp.simulator.virtual.checkers.recovery import (
    PendingLeaseMonitor,
    find_recovery_failures,
)
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import Packet
from cellvpp.simulator.virtual.run import VirtualRun
from cellvpp.simulator.virtual.seeds.blocks import add_block
from cellvpp.simulator.virtual.seeds.coverage import CoverageCounter
from cellvpp.simulator.virtual.seeds.default_changes import schedule_default_changes
from cellvpp.simulator.virtual.seeds.faults import FaultInjector
from cellvpp.simulator.virtual.seeds.gateway_faults import GatewayFaultInjector
from cellvpp.simulator.virtual.seeds.model_changes import find_unfinished_changes
from cellvpp.simulator.virtual.seeds.resources import add_resource
from cellvpp.simulator.virtual.seeds.scenarios import draw_basic_trial, draw_trial
from cellvpp.simulator.virtual.seeds.variants import add_variants

_PHYSICS_STEP_S = 1.0


class SeedResult(NamedTuple):
    seed: int
    failures: list[str]
    counters: Counter[str]


def run_seed(
    seed: int,
    roles: Roles = PRODUCTION_ROLES,
    write_trace: Callable[[str], None] | None = None,
    is_basic: bool = False,
    has_reserve: bool = True,
    has_blocks: bool = False,
    has_resources: bool = False,
    has_variants: bool = False,
) -> SeedResult:
    """Equal arguments give equal results. An exception in the cluster counts as a failure."""
    trial = draw_basic_trial(seed) if is_basic else draw_trial(seed)
    scenario, timing, shard_count, gateway_count, repair_at_s = trial
    if not has_reserve:  # a reserve keeps the box inside the limits even where the ledger is wrong
        planning = replace(scenario.planning, minimum_headroom_fraction=1.0)
        scenario = replace(scenario, planning=planning)
    if has_blocks:
        scenario = add_block(scenario, repair_at_s)
    if has_resources:
        scenario = add_resource(scenario, repair_at_s)
    with tempfile.TemporaryDirectory() as directory:
        try:
            if has_variants:
                scenario = add_variants(scenario, repair_at_s, Path(directory))
            cluster = VirtualCluster(
                scenario, roles, timing, _PHYSICS_STEP_S, shard_count, gateway_count, not is_basic
            )
        except InputError as error:
            return SeedResult(seed, [f"its grid was refused: {error}"], Counter())
        if write_trace:
            write_trace(f"{scenario}\n{timing}\nplacement: {cluster.settings.placement}")
            _trace_cluster(cluster, write_trace)
        try:
            failures = _play_trial(cluster, repair_at_s)
        except Exception:
            failures = [f"at {cluster.loop.now_s:.4f} s: {traceback.format_exc()}"]
    return SeedResult(seed, failures, +cluster.environment.counters)


def _play_trial(cluster: VirtualCluster, repair_at_s: float) -> list[str]:
    shortfall_checker = watch_promises(cluster)
    allowances = AllowanceChecker(cluster)
    coverage = CoverageCounter(cluster)
    block_checker = BlockChecker(cluster)
    run = VirtualRun(cluster)
    origin_unix_s = cluster.read_wall_clock().timestamp()
    run.desk.schedule_observers.append(block_checker.check_answer)
    injector = FaultInjector(run, repair_at_s)
    GatewayFaultInjector(cluster).schedule_faults(repair_at_s)
    schedule_default_changes(cluster, repair_at_s)
    for desk in (run.desk, injector.second_desk, *run.other_desks):
        desk.observers.append(shortfall_checker.check_report)
    pending_leases = PendingLeaseMonitor(cluster)
    run.desk.observers.append(pending_leases.record_post)
    records = run.play_to_end()
    coverage.count_records(records)
    # The scenario does not list the faults that were drawn during the run.
    periods = [replace(period, is_delayed_by_fault=True) for period in records.limit_periods]
    result = audit_run(
        dataclasses.replace(records, limit_periods=periods, are_homes_reachable=False)
    )
    return [
        *(f"{finding.counter}: {finding.detail}" for finding in result.findings),
        *result.missing_records,
        *allowances.failures,
        *find_false_final_values(records, origin_unix_s, shortfall_checker.timings),
        *find_recovery_failures(
            records,
            result.scores,
            cluster.get_status(),
            pending_leases.post_indices,
            cluster.scenario.field.model == "ideal",
            pending_leases.offline_cell_counts,
            pending_leases.uncontrollable_w,
        ),
        *find_unfinished_changes(run),
        *(
            f"the last post for resource {name} has no report: {scores[-1].error}"
            for name, scores in result.other_scores.items()
            if scores[-1].error
        ),
    ]


def _trace_cluster(cluster: VirtualCluster, write_trace: Callable[[str], None]) -> None:
    def write_line(text: str) -> None:
        write_trace(f"{cluster.loop.now_s:9.4f}  {' '.join(text.split())}")

    def write_packet(packet: Packet) -> None:
        source, destination, message = packet.source, packet.destination, packet.message
        is_routine = isinstance(message, Heartbeat) and not message.announcement
        if not is_routine and not isinstance(message, Beacon | ChangeNotice):
            write_line(f"{source} -> {destination} {message}")

    cluster.environment.trace_fault = write_line
    cluster.network.observers.append(write_packet)
