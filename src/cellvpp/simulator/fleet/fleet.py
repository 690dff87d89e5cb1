"""One gateway with the homes of whole shards: frames and time in, frames and records out."""

import math
from functools import partial

import msgspec

from cellvpp.audit.recorder import Recorder
from cellvpp.audit.records import FieldRecord
from cellvpp.control.host.frame_queue import FrameQueue
from cellvpp.errors import ProtocolError
from cellvpp.model.index import ModelIndex
from cellvpp.protocol.gateway_frames import (
    ANY_VERSION,
    REVISION_COUNT,
    FieldFrame,
    HeadFrame,
    Setpoints,
)
from cellvpp.simulator.field_events import FieldEvent
from cellvpp.simulator.fleet.conditions import select_targets
from cellvpp.simulator.fleet.profiles import read_field_profiles
from cellvpp.simulator.fleet.scheduler import FleetPriority, ScenarioScheduler
from cellvpp.simulator.fleet.settings import FleetSettings
from cellvpp.simulator.fleet.shard import ShardSimulation
from cellvpp.simulator.fleet.succession import ShardSuccession, locate_targets
from cellvpp.simulator.fleet.warm_up import compile_model_kernels


class FleetOutput(msgspec.Struct, frozen=True, gc=False):
    frames: list[tuple[int, FieldFrame]]  # with the node to send each to
    records: list[FieldRecord]
    wake_at_s: float
    has_background_work: bool


class Fleet:
    """Call `advance` after every other method, and again at `FleetOutput.wake_at_s`."""

    def __init__(self, settings: FleetSettings, now_s: float) -> None:
        compile_model_kernels(settings.index.phase_count, settings.field.model)
        self._scheduler = scheduler = ScenarioScheduler(float(now_s))
        self.frame_queue = FrameQueue(scheduler)
        self._frames: list[tuple[int, FieldFrame]] = []
        self._records: list[FieldRecord] = []
        self._settings = settings
        self._events: list[FieldEvent] = []
        self._successions: list[ShardSuccession] = []
        self.index = settings.index  # of the true network
        self.successor: Fleet | None = None  # takes over at the first frame of its version
        self.active_digest = ""  # of the cluster's model; an aborted one can have the same version
        self.simulations: dict[int, ShardSimulation] = {}  # by shard id
        profiles = read_field_profiles(settings.field, settings.index, settings.store)
        for shard in settings.shards:
            recorder = Recorder(shard.id, scheduler.get_scenario_time_s, self._records.append)
            self.simulations[shard.id] = ShardSimulation(
                settings, shard, profiles, scheduler, recorder, self._send_frame
            )
            scheduler.finish_tasks()
            if self.simulations[shard.id].homes.equipment.powers.actual_w.itemsize > 2:
                compile_model_kernels(self.index.phase_count, settings.field.model, True)

    def start_scenario(self, origin_s: float) -> None:
        """Start the time of day, the events and the samples at local time `origin_s`."""
        self._scheduler.origin_s = origin_s
        for simulation in self.simulations.values():
            simulation.start_sampling()
        for event in self._settings.events:
            self.add_event(event)

    def add_event(self, event: FieldEvent) -> None:
        """Play one more event. Call this after `start_scenario`."""
        self._events.append(event)
        first_index = self._settings.first_index or self._settings.index
        indices = select_targets(event, first_index.layout, self._settings.seed)
        indices = locate_targets(event, indices, first_index, self.index)
        for simulation in self.simulations.values():
            simulation.add_event(event, indices)

    def build_successor(self, index: ModelIndex, now_s: float) -> "Fleet":
        """Return a value for `successor`. This may run on another thread."""
        successor = Fleet(self._settings.replace_model(index), now_s)
        for simulation in successor.simulations.values():
            successor._successions.append(ShardSuccession(self.simulations, simulation))
        return successor

    def switch_model(self, now_s: float) -> None:
        """Change the true network and homes to those of `successor`. Frames in flight are lost."""
        successor, self.successor = self.successor, None
        if successor is None:
            return
        self._scheduler.advance_to(now_s)
        predecessors, events = self.simulations, self._events
        for simulation in predecessors.values():
            simulation.gateways.deliver_due()
            simulation.homes.expire_leases()
        for succession in successor._successions:
            succession.carry_over_state()
        successor._successions.clear()
        successor._frames[:], successor._records[:] = self._frames, self._records
        successor._scheduler.now_s, successor._scheduler.origin_s = now_s, self._scheduler.origin_s
        self._frames, self._records, self._events = successor._frames, successor._records, []
        self._scheduler, self.simulations = successor._scheduler, successor.simulations
        self.index, self.frame_queue = successor.index, successor.frame_queue
        for event in events:
            self.add_event(event)
        for shard_id, simulation in self.simulations.items():
            simulation.take_over(predecessors[shard_id])

    def receive(self, node_id: int, frame: HeadFrame, now_s: float) -> None:
        """Raise `ProtocolError` unless `frame` is well-formed and covers one of our shards."""
        if (
            self.successor
            and frame.model_version == self.successor.index.version > self.index.version
        ):
            if self.successor.index.digest != self.active_digest:
                return
            self.switch_model(now_s)
        if ANY_VERSION != frame.model_version < self.index.version:
            return
        simulation = self.simulations.get(frame.shard)
        if simulation is None or frame.gateway not in simulation.gateways.scopes:
            if frame.model_version == ANY_VERSION:
                return  # the sender's model version may assign this shard other gateways
            raise ProtocolError(f"gateway {frame.gateway} has no home in shard {frame.shard}")
        self._scheduler.advance_to(now_s)
        deliver = partial(simulation.gateways.receive_frame, node_id, frame)
        if isinstance(frame, Setpoints):
            _check_setpoints(frame)
            deliver()
        elif simulation.gateways.members[frame.gateway].link.max_delay_s:
            deliver()  # it only starts timers, and a repeated poll must join the one in progress
        else:
            key = type(frame), frame.shard, frame.gateway, frame.model_version, node_id
            self.frame_queue.submit_frame(key, FleetPriority.PROTOCOL, deliver)

    def run_background(self, now_s: float) -> None:
        """Run one slice of protocol work, physics or auditing."""
        self._scheduler.advance_to(now_s)
        self._scheduler.run_slice()

    def record_summaries(self, now_s: float) -> None:
        """Finish the pending checks, and record a `CellSummary` for each shard."""
        self._scheduler.advance_to(now_s)
        self._scheduler.finish_tasks()
        for simulation in self.simulations.values():
            simulation.record_summary()

    def advance(self, now_s: float) -> FleetOutput:
        scheduler = self._scheduler
        scheduler.advance_to(now_s)
        output = FleetOutput(
            self._frames.copy(),
            self._records.copy(),
            scheduler.wake_at_s,
            scheduler.has_ready_task,
        )
        self._frames.clear()
        self._records.clear()
        scheduler.record_step(output.wake_at_s)
        return output

    def _send_frame(self, node_id: int, frame: FieldFrame) -> None:
        self._frames.append((node_id, frame))


def _check_setpoints(frame: Setpoints) -> None:
    if not 0 <= frame.revision < REVISION_COUNT:
        raise ProtocolError(f"revision = {frame.revision} must be 0 to {REVISION_COUNT - 1}")
    if not math.isfinite(frame.duration_s + frame.meter_after_s + frame.pulse_s):
        raise ProtocolError(
            f"duration_s = {frame.duration_s}, meter_after_s = {frame.meter_after_s} and "
            f"pulse_s = {frame.pulse_s} must be finite"
        )
