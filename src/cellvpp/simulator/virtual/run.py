"""Plays a scenario in virtual time, and collects the same records as a live run."""

import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from cellvpp.api.failover import TIMEOUT_S
from cellvpp.audit.replica_logs import parse_replica_logs
from cellvpp.audit.run_records import DeskRecord, RunRecords
from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.node import PRODUCTION_ROLES
from cellvpp.errors import InputError
from cellvpp.grid.source import open_grid
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.model.sharding import choose_shard_count
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.requests import ListReports, Refusal, SetResource
from cellvpp.protocol.resources import ResourceView
from cellvpp.protocol.views import Report, ReportPage
from cellvpp.simulator.flaws import FLAWS
from cellvpp.simulator.fleet.settings import FleetSettings
from cellvpp.simulator.model_events import list_model_failures
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.desk import VirtualDesk
from cellvpp.simulator.virtual.fault_player import FaultPlayer
from cellvpp.simulator.virtual.limit_player import LimitPlayer
from cellvpp.simulator.virtual.model_player import ModelPlayer

# A longer scenario is a study: see `create_cluster`, and `journal/virtual-day.md` for the gains.
MAX_DETAILED_DURATION_S: Final = 3600.0
_MAX_STUDY_STEP_S: Final = {"ideal": 4.0, "realistic": FleetSettings.physics_step_s}
_READ_ATTEMPT_COUNT: Final = 15
_REREAD_COUNT: Final = 6  # of the newest reports, which spans the delay of a final value


class VirtualRun:
    """One scenario on one cluster, from the first dispatch on."""

    def __init__(self, cluster: VirtualCluster) -> None:
        self.cluster = cluster
        self.desk = VirtualDesk(cluster)
        self.other_desks = [
            VirtualDesk(cluster, resource=each.name) for each in cluster.scenario.resources
        ]
        self.faults = FaultPlayer(cluster)
        self.models = ModelPlayer(cluster)
        self.model_errors: list[str] = []  # of the changes that ended within the scenario
        cluster.wait_until_ready()
        for each in cluster.scenario.resources:
            view = cluster.send_request(
                SetResource(each.name, each.feeders, 0, each.name), ResourceView
            )
            if isinstance(view, Refusal):
                raise InputError(f"resource {each.name!r}: {view.message}")
        cluster.start_scenario()
        self._limit_players = [
            LimitPlayer(cluster, event) for event in cluster.scenario.limit_events
        ]
        for desk in (self.desk, *self.other_desks):
            desk.schedule_targets()
        self._reread_reports: list[Report] = []
        self.desk.observers.append(self._reread_report)
        self.faults.schedule_events()
        self.models.schedule_events()

    def play_to_end(self) -> RunRecords:
        """Play the remaining intervals, repair every fault, and read back what is stored."""
        cluster, scenario = self.cluster, self.cluster.scenario
        cluster.loop.run_until(
            cluster.origin_s + scenario.dispatch_count * scenario.desk.interval_s
        )
        cluster.fleet.run_step(cluster.fleet.machine.record_summaries)
        desks, count = (self.desk, *self.other_desks), scenario.dispatch_count
        cluster.wait_until(lambda: all(len(each.records) == count for each in desks), TIMEOUT_S)
        field = cluster.environment.field_records.copy()
        headroom = cluster.environment.headroom_records.copy()
        self.model_errors = self.models.errors.copy()
        self.faults.end_faults()
        return RunRecords(
            topology=cluster.topology,
            timing=scenario.timing,
            node_count=len(cluster.nodes),
            placement=cluster.settings.placement,
            origin_s=cluster.origin_s,
            interval_s=scenario.desk.interval_s,
            dispatch_count=scenario.dispatch_count,
            desk=self.desk.records,
            other_desks=[post for desk in self.other_desks for post in desk.records],
            stored_reports=self._read_stored_reports(),
            reread_reports=self._reread_reports,
            field=field,
            headroom=headroom,
            replica_logs=[
                log
                for node_id, node in enumerate(cluster.nodes)
                for log in parse_replica_logs(node_id, node.read_durable_state())
            ],
            outages=self.faults.outages,
            derate_delays=self.faults.derate_delays,
            limit_periods=[player.period for player in self._limit_players],
            are_homes_reachable=scenario.keeps_homes_reachable,
        )

    def _reread_report(self, _post: DeskRecord) -> None:
        """Keep the newest final values of the newest head. A request would change a seed's run."""
        cluster, query = self.cluster, ListReports(_REREAD_COUNT, descending=True)
        for head in cluster.list_heads(DISPATCHER_GROUP)[-1:]:
            state = cluster.get_replicated_state(head.context.settings.node_id, DISPATCHER_GROUP)
            for resource in state.resources.values() if isinstance(state, DispatcherState) else ():
                reports = resource.archive.list_page(query).dispatches
                self._reread_reports += [each for each in reports if each.final_mw is not None]

    def _read_stored_reports(self) -> list[Report] | None:
        """Return None if the cluster stays unavailable."""
        reports: list[Report] = []
        cursor, failure_count, resources = None, 0, list(self.cluster.scenario.list_desks())
        while failure_count < _READ_ATTEMPT_COUNT:
            query = ListReports(cursor=cursor, resource=resources[0])
            page = self.cluster.send_request(query, ReportPage)
            if not isinstance(page, ReportPage):
                failure_count += 1
                self.cluster.run_for(TIMEOUT_S)
                continue
            reports += page.dispatches
            if (cursor := page.next_cursor) is None:
                del resources[0]
            if not resources:
                return reports
        return None


def run_virtual(
    scenario: Scenario,
    flaw: str | None,
    on_dispatch: Callable[[DeskRecord], None],
    report_failures: Callable[[list[str]], object] = list,
) -> RunRecords:
    """`report_failures` gets a line for each model change that did not play."""
    with tempfile.TemporaryDirectory() as directory:
        grid, planning = prepare_grid(scenario.grid, scenario.planning, Path(directory))
        run = VirtualRun(create_cluster(replace(scenario, grid=grid, planning=planning), flaw))
        run.desk.observers.append(on_dispatch)
        run.models.report_progress = print
        records = run.play_to_end()
    report_failures(
        list_model_failures(scenario.model_events, run.model_errors, scenario.duration_s)
    )
    return records


def choose_physics_step_s(scenario: Scenario) -> float:
    """A study steps the physics once per interval, unless its devices lag."""
    if scenario.duration_s <= MAX_DETAILED_DURATION_S:
        return FleetSettings.physics_step_s
    return min(scenario.desk.interval_s, _MAX_STUDY_STEP_S[scenario.field.model])


def create_cluster(scenario: Scenario, flaw: str | None = None) -> VirtualCluster:
    """A study without node faults has slow heartbeats, and no extra shards to balance the nodes."""
    roles = FLAWS[flaw] if flaw else PRODUCTION_ROLES
    if scenario.duration_s <= MAX_DETAILED_DURATION_S:
        return VirtualCluster(scenario, roles)
    step_s = choose_physics_step_s(scenario)
    if scenario.node_events:
        return VirtualCluster(scenario, roles, physics_step_s=step_s)
    source, cells_per_group = open_grid(scenario.grid), scenario.cluster.cells_per_group
    shard_count = choose_shard_count(source.layout, source.phase_count, 1, cells_per_group)
    return VirtualCluster(scenario, roles, ConsensusTiming(heartbeat_s=step_s), step_s, shard_count)
