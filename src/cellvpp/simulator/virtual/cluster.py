"""A whole cluster and its fleet in one thread, for scenarios, seeds and scripted tests.

cluster = VirtualCluster(Scenario(grid=GridSpec(homes=24, cells=4, feeders=2)))
cluster.wait_until_ready()
cluster.kill_node(cluster.find_head_node(DISPATCHER_GROUP))
report = cluster.post_target(export_change_mw=-0.01)
"""

import dataclasses
import itertools
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from typing import Final, TypeVar

import msgspec

from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.control.cluster.placement import place_groups
from cellvpp.control.host.replica import Head, ReplicatedState
from cellvpp.control.host.settings import NodeInfo, NodeSettings
from cellvpp.control.node import PRODUCTION_ROLES, Roles
from cellvpp.grid.source import open_grid
from cellvpp.model.compiler import compile_in_memory
from cellvpp.model.index import save_index
from cellvpp.model.sharding import choose_shard_count
from cellvpp.model.topology import Topology
from cellvpp.protocol.model_change import FIRST_MODEL
from cellvpp.protocol.requests import GetCapacity, PostTarget, Refusal, Request, Response
from cellvpp.protocol.schedule import ALL_RESOURCES
from cellvpp.protocol.views import Capacity, Report, Status, View
from cellvpp.simulator.clock import DriftingClock
from cellvpp.simulator.feeder_links import FeederLinkFilter
from cellvpp.simulator.field_plan import create_field_plan
from cellvpp.simulator.fleet.fleet import Fleet
from cellvpp.simulator.fleet.settings import FleetSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.silent_homes import count_silent_homes
from cellvpp.simulator.virtual.environment import Environment
from cellvpp.simulator.virtual.network import GATEWAY, LATENCY_S, Packet
from cellvpp.simulator.virtual.node import NodeProcess, VirtualNode
from cellvpp.simulator.virtual.process import FleetProcess

_View = TypeVar("_View", bound=View)

_WAIT_TIMEOUT_S: Final = 120.0
_READY_POLL_S: Final = 0.25
_START_DATE: Final = datetime(2000, 1, 1, tzinfo=UTC)
_CURRENT_DATE: Final = datetime(2030, 1, 1, tzinfo=UTC)


class VirtualCluster:
    """Starts every node and the fleet. The fleet plays the field events; see `FaultPlayer`."""

    def __init__(
        self,
        scenario: Scenario,
        roles: Roles = PRODUCTION_ROLES,
        consensus_timing: ConsensusTiming | None = None,
        physics_step_s: float = FleetSettings.physics_step_s,
        shard_count: int | None = None,
        gateway_count: int = 1,
        has_current_clock: bool = False,
    ) -> None:
        self._has_current_clock = has_current_clock
        self.settings = _create_settings(
            scenario, consensus_timing or ConsensusTiming(), shard_count, gateway_count
        )
        # The compiler adds the polled lease class if the register has a polled home.
        self.scenario = scenario = msgspec.structs.replace(scenario, timing=self.settings.timing)
        self.topology = self.settings.topology
        self.environment = environment = Environment(scenario.seed, self._deliver_packet)
        self.loop, self.network = environment.loop, environment.network
        self.feeder_links = FeederLinkFilter(scenario.seed)
        roles = self.feeder_links.wrap_roles(roles)
        self.nodes = [
            VirtualNode(
                environment,
                dataclasses.replace(
                    self.settings, node_id=node.id, read_wall_clock=self.read_wall_clock
                ),
                roles,
                self._close_connections,
            )
            for node in self.settings.nodes
        ]
        fleet_settings = FleetSettings(
            boot_id=1,
            index=self.topology.index,
            store=self.settings.store,
            shards=self.topology.shards,
            planning=scenario.planning,
            timing=scenario.timing,
            physics_step_s=physics_step_s,
            **create_field_plan(scenario).get_fleet_settings(),
        )
        true_clock = DriftingClock(self.loop.get_time_s, 0.0)
        self.fleet = FleetProcess(environment, GATEWAY, Fleet(fleet_settings, 0.0), true_clock)
        self.origin_s = 0.0  # of the scenario, once it has started
        self._request_numbers = itertools.count(1)
        for node in self.nodes:
            node.start()

    def run_for(self, duration_s: float) -> None:
        self.loop.run_until(self.loop.now_s + duration_s)

    def wait_until(self, is_done: Callable[[], object], timeout_s: float = _WAIT_TIMEOUT_S) -> None:
        """Run until the first step after which `is_done()` is true."""
        if not self.loop.run_until(self.loop.now_s + timeout_s, is_done):
            raise TimeoutError(f"the condition stayed false for {timeout_s:g} virtual seconds")

    def wait_until_ready(self) -> None:
        """Run until the dispatcher knows that every online home holds a lease."""
        field, topology = self.scenario.field, self.topology
        online_count = field.count_initially_online(topology.layout.home_start[-1])
        online_count -= count_silent_homes(field, topology.index, self.settings.store)
        deadline_s = self.loop.now_s + _WAIT_TIMEOUT_S
        while self.loop.now_s < deadline_s:
            capacity = self.send_request(GetCapacity(resource=ALL_RESOURCES), Capacity)
            if isinstance(capacity, Capacity) and capacity.leased_home_count >= online_count:
                return
            self.run_for(_READY_POLL_S)
        raise TimeoutError(f"the cluster was not ready in {_WAIT_TIMEOUT_S:g} virtual seconds")

    def start_scenario(self) -> None:
        """Make the present the time of the first dispatch, and start the field events."""
        self.origin_s = self.loop.now_s
        self.fleet.run_step(self.fleet.machine.start_scenario)
        for node in self.nodes:
            node.back_up_disk()

    def submit_request(
        self, node_id: int, request: Request, respond: Callable[[Response], None]
    ) -> None:
        """Call `respond` once, with a refusal if the node is down or dies before it answers."""
        if process := self.nodes[node_id].process:
            process.submit_request(
                request, lambda response: self.loop.call_later(0, respond, response)
            )
        else:
            self.loop.call_later(0, respond, Refusal("unavailable", f"node {node_id} is down"))

    def send_request(
        self, request: Request, view_type: type[_View], node_id: int | None = None
    ) -> _View | Refusal:
        """Run until `node_id`, by default the first running node, has answered `request`."""
        responses: list[Response] = []
        if node_id is None:
            node_id = self.list_running_processes()[0].machine.settings.node_id
        self.submit_request(node_id, request, responses.append)
        self.wait_until(lambda: responses)
        (response,) = responses
        return (
            response
            if isinstance(response, Refusal)
            else msgspec.json.decode(response, type=view_type)
        )

    def read_wall_clock(self) -> datetime:
        """By default it is in 2000, so counters stay small. It steps back as a scenario starts."""
        if self._has_current_clock:
            return self.read_current_clock()
        solar_time_s = self.scenario.start_time_s + self.loop.now_s - self.origin_s
        return _START_DATE + timedelta(seconds=solar_time_s)

    def read_current_clock(self) -> datetime:
        """Return a right time, from which the counters take their floors."""
        return _CURRENT_DATE + timedelta(seconds=self.scenario.start_time_s + self.loop.now_s)

    def create_target(self, export_change_mw: float, client_id: str = "desk") -> PostTarget:
        number = next(self._request_numbers)
        return PostTarget(
            f"{client_id}-{number}",
            self.read_wall_clock(),
            export_change_mw,
            client_id=client_id,
            client_sequence=number,
        )

    def post_target(self, export_change_mw: float, node_id: int | None = None) -> Report | Refusal:
        return self.send_request(self.create_target(export_change_mw), Report, node_id)

    def kill_node(self, node_id: int, discard_unsynced: bool = True) -> None:
        """Cut a node's power, or else only kill its process, which closes its connections."""
        self.nodes[node_id].kill(discard_unsynced)
        if not discard_unsynced:
            self._close_connections(node_id)

    def list_running_processes(self) -> list[NodeProcess]:
        return [node.process for node in self.nodes if node.process and node.process.is_running]

    def list_heads(self, group: int) -> list[Head]:
        """Return every head of `group` by rising epoch, deposed and paused ones included."""
        heads = (node.process.machine.get_head(group) for node in self.nodes if node.process)
        return sorted(filter(None, heads), key=lambda head: head.context.epoch)

    def find_head_node(self, group: int) -> int:
        """Run until `group` has a head, and return the node of the newest."""
        self.wait_until(lambda: self.list_heads(group))
        return self.list_heads(group)[-1].context.settings.node_id

    def get_replicated_state(self, address: int, group: int) -> ReplicatedState | None:
        process = None if address == GATEWAY else self.nodes[address].process
        replica = process.machine.role_replicas.get(group) if process else None
        return replica.state if replica else None

    def get_status(self) -> Status:
        for process in self.list_running_processes():
            return process.machine.get_status()
        return Status(node=0, dispatcher_head=None, nodes=[], groups=[])

    def _close_connections(self, node_id: int) -> None:
        for peer in self.list_running_processes():
            self.loop.call_later(
                2 * LATENCY_S, peer.run_step, peer.machine.report_disconnect, node_id
            )

    def _deliver_packet(self, packet: Packet) -> None:
        if packet.destination == GATEWAY:
            if self.fleet.machine.successor:
                models = [each.machine.activator.newest for each in self.list_running_processes()]
                self.fleet.machine.active_digest = max(models, default=FIRST_MODEL).digest
            self.fleet.receive_packet(packet)
        elif process := self.nodes[packet.destination].process:
            process.receive_packet(packet)


def _create_settings(
    scenario: Scenario,
    consensus_timing: ConsensusTiming,
    shard_count: int | None,
    gateway_count: int,
) -> NodeSettings:
    """Return the settings that all nodes share, with placeholders for the identity."""
    table, source = scenario.cluster, open_grid(scenario.grid, *scenario.field.polled_fractions)
    node_count = table.nodes or max(table.replicas, table.sites)
    scenario.check_events(source.layout, node_count)
    nodes = [
        NodeInfo(index, f"site-{index * table.sites // node_count}", f"host-{index}", url="")
        for index in range(node_count)
    ]
    shard_count = shard_count or choose_shard_count(
        source.layout, source.phase_count, node_count, table.cells_per_group
    )
    model_index, store = compile_in_memory(
        source, scenario.planning, scenario.timing, shard_count, gateway_count
    )
    save_index(store, model_index)
    topology = Topology(model_index)
    return NodeSettings(
        node_id=0,
        boot_id=0,
        pid=0,
        nodes=nodes,
        placement=place_groups(topology.shards, nodes, table.replicas, table.separate_heads),
        topology=topology,
        store=store,
        planning=scenario.planning,
        timing=model_index.timing,
        consensus_timing=consensus_timing,
    )
