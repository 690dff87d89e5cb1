"""Starts and stops a cluster and its simulated fleet on this machine."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager, closing
from dataclasses import dataclass
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from cellvpp.api.client import Client
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.external_homes import list_external_homes
from cellvpp.deployment.local_cluster import prepare_local_cluster
from cellvpp.grid.model import Layout
from cellvpp.runtime.audit_clock import AuditClock
from cellvpp.runtime.credentials import ClientConfig
from cellvpp.runtime.process.supervisor import Supervisor
from cellvpp.runtime.process.tuning import release_memory
from cellvpp.runtime.records import RecordWriter
from cellvpp.simulator.fault_state import NodeOptions
from cellvpp.simulator.field_plan import create_field_plan, write_field_plan
from cellvpp.simulator.live.compilation import compile_kernels
from cellvpp.simulator.live.desk import DESK_RECORD_NAME
from cellvpp.simulator.live.plan import LaunchPlan
from cellvpp.simulator.live.processes import ClusterProcesses
from cellvpp.simulator.live.sizing import choose_consensus_timing, measure_machine
from cellvpp.simulator.live.waiting import POLL_INTERVAL_S, wait_until_ready
from cellvpp.simulator.node_events import KillNode
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.silent_homes import count_silent_homes

READY_TIMEOUT_S: Final = 300.0


@dataclass
class LiveCluster:
    scenario: Scenario
    layout: Layout
    directory: ClusterDirectory
    processes: ClusterProcesses
    client: Client
    writer: RecordWriter  # of `DeskEntry` records
    external_home_count: int = 0

    @property
    def clock(self) -> AuditClock:
        return self.writer.clock

    def write_field_plan(self, origin_s: float | None) -> None:
        write_field_plan(self.directory, create_field_plan(self.scenario, origin_s))

    async def wait_until_ready(self) -> None:
        """Raise `RunError` as soon as a process exits."""
        field, directory, silent_count = self.scenario.field, self.directory, 0
        if field.silent_homes:
            silent_count = count_silent_homes(field, directory.load_index(), directory.store)
        readiness = asyncio.create_task(
            wait_until_ready(
                self.client,
                field,
                READY_TIMEOUT_S,
                self.external_home_count + silent_count,
                excludes_recovery=True,
            )
        )
        try:
            while not readiness.done():
                await asyncio.wait([readiness], timeout=POLL_INTERVAL_S)
                self.processes.check_processes()
            readiness.result()
        finally:
            readiness.cancel()


@asynccontextmanager
async def launch_cluster(
    plan: LaunchPlan, data_directory: Path, report_progress: Callable[[str], None]
) -> AsyncIterator[LiveCluster]:
    """Yield a ready cluster. `client.json` exists, and its processes run, only until the exit."""
    scenario, counts, directory = plan.scenario, plan.counts, ClusterDirectory(data_directory)
    discards_writes = any(
        isinstance(event, KillNode) and event.discard_unsynced for event in scenario.events
    )
    consensus_timing = choose_consensus_timing(
        int(plan.layout.home_start[-1]), plan.phase_count, measure_machine()
    )
    await compile_kernels(plan.phase_count, directory.logs, report_progress)
    async with AsyncExitStack() as resources:
        spec = replace(
            scenario.create_cluster_spec(),
            external_home_count=plan.external_home_count,
            has_external_batteries=plan.has_external_batteries,
        )
        config = resources.enter_context(
            prepare_local_cluster(
                directory,
                spec,
                *counts,
                scenario.cluster.sites,
                plan.api_port,
                plan.keeps_grid,
                consensus_timing,
            )
        )
        release_memory()  # of the model's compilation
        directory.client_file.unlink(missing_ok=True)
        resources.callback(directory.client_file.unlink, missing_ok=True)

        client_config = ClientConfig(config.urls, directory.load_tokens().operate)
        supervisor = resources.enter_context(Supervisor(directory.logs))
        options = NodeOptions(scenario.seed, plan.flaw, discards_writes)
        external_ids = {gateway.id for gateway in config.gateways if gateway.is_external}
        external_homes = list_external_homes(directory, external_ids)
        for home in external_homes:
            report_progress(f"Left to an external gateway: {home.name} (id {home.id})")
        fleet_count = len(config.gateways) - len(external_ids)
        cluster = LiveCluster(
            scenario,
            plan.layout,
            directory,
            ClusterProcesses(supervisor, directory, counts.nodes, options),
            await resources.enter_async_context(Client(client_config)),
            resources.enter_context(closing(RecordWriter(directory.records, DESK_RECORD_NAME))),
            len(external_homes),
        )
        report_progress(f"Starting processes: {counts.nodes} nodes, {fleet_count} fleet")
        cluster.write_field_plan(None)
        cluster.processes.start_processes(fleet_count)
        await cluster.wait_until_ready()
        directory.write_client_file()
        report_progress(
            f"Every online home holds a lease. Console: {client_config.get_console_url()}"
        )
        yield cluster
