"""A `Fleet` on sockets: one simulated gateway as a process."""

import asyncio
import logging
import secrets
import sys
from collections import defaultdict, deque
from dataclasses import replace
from pathlib import Path
from typing import Any, Final

import uvloop

from cellvpp.deployment.announced_nodes import AnnouncedNodes
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import ClusterConfig
from cellvpp.deployment.endpoints import load_endpoint
from cellvpp.errors import InputError
from cellvpp.model.store import ModelStore
from cellvpp.numerics.cached_bitcode import compress_cached_bitcode
from cellvpp.protocol.gateway_frames import FieldFrame, HeadFrame, Telemetry
from cellvpp.protocol.model_frames import ModelOffer, NodeModelFrame
from cellvpp.runtime.clock import read_monotonic_s
from cellvpp.runtime.driver import Driver
from cellvpp.runtime.process.logs import configure_logging
from cellvpp.runtime.process.tuning import release_memory, tune_interpreter
from cellvpp.runtime.records import RecordWriter
from cellvpp.runtime.transport.endpoint import Endpoint
from cellvpp.runtime.transport.handshake import Hello, NodeAddress, Peer
from cellvpp.runtime.transport.transport import Transport, is_bulk_frame
from cellvpp.simulator.field_plan import FieldPlan, read_field_plan, write_field_plan
from cellvpp.simulator.fleet.fleet import Fleet, FleetOutput
from cellvpp.simulator.fleet.settings import FleetSettings
from cellvpp.simulator.model_follower import ModelFollower
from cellvpp.simulator.stored_defaults import StoredDefaults

ORIGIN_POLL_INTERVAL_S: Final = 0.05
EVENT_POLL_INTERVAL_S: Final = 0.25
_MAX_DEFERRED_FRAME_COUNT: Final = 1024

_logger = logging.getLogger("cellvpp.fleet")


class FleetRuntime(Driver):
    """Connects a `Fleet` to the nodes and to its record file."""

    def __init__(
        self,
        fleet: Fleet,
        stored_defaults: StoredDefaults,
        endpoint: Endpoint,
        records: RecordWriter,
        announced_nodes: AnnouncedNodes,
        store: ModelStore,
    ) -> None:
        super().__init__(read_monotonic_s)
        addresses = [*endpoint.dial_addresses, *announced_nodes.addresses.values()]
        endpoint = endpoint._replace(dial_addresses=addresses)
        self.transport = Transport(
            endpoint,
            self,
            {"node": HeadFrame | NodeModelFrame | NodeAddress},
            {"node": is_bulk_frame},
        )
        self.model_follower = ModelFollower(fleet, store, self.transport)
        self._fleet = fleet
        self._records = records
        self._announced_nodes = announced_nodes
        self._stored_defaults = stored_defaults
        # Frames of the next version, with their nodes, until an offer gives that version's digest.
        self._deferred_frames: deque[tuple[int, HeadFrame]] = deque(
            maxlen=_MAX_DEFERRED_FRAME_COUNT
        )

    async def follow_plan(self, directory: ClusterDirectory, event_count: int) -> None:
        """Start the scenario once the plan has an origin. Play the events after `event_count`."""
        while (origin_s := read_field_plan(directory).origin_s) is None:
            await asyncio.sleep(ORIGIN_POLL_INTERVAL_S)
        local_origin_s = origin_s - self._records.clock.offset_s
        self.deliver_input(lambda _now_s: self._fleet.start_scenario(local_origin_s))
        while True:
            for event in read_field_plan(directory).events[event_count:]:
                self.deliver_input(lambda event, _now_s: self._fleet.add_event(event), event)
                event_count += 1
            await asyncio.sleep(EVENT_POLL_INTERVAL_S)

    def handle_message(self, peer: Peer, message: Any) -> None:
        if isinstance(message, NodeAddress):
            self.transport.dial_node(message)
            self._announced_nodes.add_node(message)
        elif isinstance(message, NodeModelFrame):
            self.model_follower.handle_frame(peer.id, message)
            if isinstance(message, ModelOffer):
                self._deliver_deferred_frames(message.active.version)
        elif message.model_version <= self._fleet.index.version:
            self._deliver_deferred_frames(self._fleet.index.version)
            self.deliver_input(self._fleet.receive, peer.id, message)
        elif self._fleet.successor and message.model_version == self._fleet.successor.index.version:
            self._deferred_frames.append((peer.id, message))
            self.model_follower.send_status(peer)

    def _deliver_deferred_frames(self, active_version: int) -> None:
        frames, fleet = self._deferred_frames, self._fleet
        while frames and frames[0][1].model_version <= active_version:
            node_id, frame = frames.popleft()
            if frame.model_version <= (fleet.successor or fleet).index.version:
                self.deliver_input(fleet.receive, node_id, frame)

    def handle_connect(self, hello: Hello) -> None:
        """Heads poll, so a gateway has nothing to announce."""

    def handle_disconnect(self, peer: Peer) -> None:
        """Leases expire by time alone."""

    def run_background(self, now_s: float) -> None:
        self._fleet.run_background(now_s)

    def flush_output(self, now_s: float) -> FleetOutput:
        output = self._fleet.advance(now_s)
        # Read before sending, so that no report is older than the record of its acknowledgements.
        recorded_s = self._records.clock.read_s()
        self._stored_defaults.save_model(self._fleet.index)
        frames_by_node = defaultdict[int, list[FieldFrame]](list)
        for node_id, frame in output.frames:
            frames_by_node[node_id].append(frame)
            if isinstance(frame, Telemetry):
                simulation = self._fleet.simulations[frame.shard]
                default_w = simulation.homes.leases.state.default_w
                self._stored_defaults.save_defaults(
                    simulation.shard, default_w, frame.model_version
                )
        for node_id, frames in frames_by_node.items():
            self.transport.send_messages(Peer("node", node_id), frames)
        if output.records:
            self._records.append(output.records, recorded_s)
        return output

    async def shut_down(self) -> None:
        self._fleet.record_summaries(self.clock())
        self.flush_output(self.clock())
        self._records.close()


def _create_settings(
    directory: ClusterDirectory, config: ClusterConfig, gateway_id: int, plan: FieldPlan
) -> FleetSettings:
    gateway = config.gateways[gateway_id]
    if gateway.is_external:
        raise InputError(f"gateway {gateway_id} is external, so no simulated fleet can run it")
    index = directory.load_index()
    return FleetSettings(
        boot_id=secrets.randbits(63),
        index=index,
        store=directory.store,
        shards=[shard for shard in index.shards if gateway_id in shard.gateway_ids],
        planning=index.planning,
        timing=index.timing,
        **plan.get_fleet_settings(),
    )


def run_fleet(directory: ClusterDirectory, gateway_id: int, plan: FieldPlan | None = None) -> None:
    """Run the gateway until SIGINT or SIGTERM. `plan` replaces the directory's field plan."""
    config = directory.load_config()
    local = Peer("gateway", gateway_id)
    endpoint = load_endpoint(directory, config, local)
    settings = _create_settings(directory, config, gateway_id, plan or read_field_plan(directory))
    stored_defaults = StoredDefaults(directory.path / "home-defaults" / local.name)
    settings = replace(settings, override_defaults=stored_defaults.restore_defaults)
    index = stored_defaults.load_model(directory.store, settings.shards)
    if index and index.version > settings.index.version:
        settings = settings.replace_model(index)

    async def serve_fleet(fleet: Fleet) -> None:
        announced_nodes = AnnouncedNodes(directory, config, local)
        records = RecordWriter(directory.records, local.name)
        runtime = FleetRuntime(
            fleet, stored_defaults, endpoint, records, announced_nodes, directory.store
        )
        runtime.handle_stop_signals()
        release_memory()
        tune_interpreter()
        _logger.info("started", extra={"shard_count": len(settings.shards)})
        plan_follower = runtime.follow_plan(directory, len(settings.events))
        model_follower = runtime.model_follower.follow_model(
            lambda: runtime.deliver_input(fleet.switch_model)
        )
        await runtime.run_until_stopped(
            [
                runtime.transport.run(),
                announced_nodes.store_changes(),
                plan_follower,
                model_follower,
                runtime.model_follower.send_statuses(),
                runtime.model_follower.free_replaced_models(),
            ]
        )

    with directory.lock(local.name):
        if plan is not None:
            write_field_plan(directory, plan)
        configure_logging(local.name)
        compress_cached_bitcode()
        uvloop.run(serve_fleet(Fleet(settings, read_monotonic_s())))


if __name__ == "__main__":
    run_fleet(ClusterDirectory(Path(sys.argv[1])), int(sys.argv[2]))
