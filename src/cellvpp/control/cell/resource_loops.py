"""The dispatch loops of a shard's cells: one for each resource, with a tracker of its own.

Invariant: a cell is in at most one loop, and accepts shares in increasing sequence. So feedback
never adds the errors of two targets.

The head learns of a resource from its shares, which name its cells. A loop whose cells change is
replaced, and its successor continues from the commands that each cell has had.
"""

from collections.abc import Callable

import numpy as np

from cellvpp.control.cell.dispatch_logs import claim_cells
from cellvpp.control.cell.dispatch_loop import DispatchLoop
from cellvpp.control.cell.gateway_monitor import GatewayMonitor
from cellvpp.control.cell.offering import CellOffering
from cellvpp.control.cell.polling import Poller
from cellvpp.control.cell.resource_scope import ResourceScope
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import Gateway, TelemetryStore
from cellvpp.control.cell.tracking.tracker import Tracker
from cellvpp.control.host.context import HeadContext, create_child_context
from cellvpp.control.shard_model import ShardModel
from cellvpp.control.share_link import read_deadlines
from cellvpp.market.clearing import CORRECTION_PERIOD_S
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.numerics.arrays import BoolArray
from cellvpp.protocol.entries import DispatchLog
from cellvpp.protocol.gateway_frames import Acknowledgement, MeterReading
from cellvpp.protocol.messages import EarlyExpiry, ShareQuery, Shares

SendMetering = Callable[[ResourceScope, int, dict[int, MeterReading]], None]  # with the sequence


class ResourceLoops:
    """Routes each message and frame of the dispatch path to its resource's loop."""

    def __init__(
        self,
        context: HeadContext,
        state: CellState,
        model: ShardModel,
        telemetry: TelemetryStore,
        offering: CellOffering,
        monitor: GatewayMonitor,
        poller: Poller,
        send_metering: SendMetering,
    ) -> None:
        self._context, self._state, self._model = context, state, model
        self._telemetry, self._offering = telemetry, offering
        self._monitor, self._poller, self._send_metering = monitor, poller, send_metering
        if state.unresponsive:
            offering.compliance.restore_flags(state.unresponsive.home_flags)
        self.loops = {
            resource: self._create_loop(resource, log)
            for resource, log in state.dispatch_logs.items()
        }
        # The highest proposed for each cell. A retry can remove a cell from a loop without a log
        # entry, so the loops alone do not show which sequences the replicated state rejects.
        self._cell_sequences = np.zeros(len(telemetry.home_counts), np.int64)
        for loop in self.loops.values():
            self._cell_sequences[loop.scope.cells] = loop.proposed_sequence
        self._request_readings()

    def handle_shares(self, message: Shares) -> None:
        loop = self.loops.get(message.resource)
        members = message.members is None or message.members
        is_new = loop is None or message.sequence > loop.proposed_sequence
        if is_new and ((self._cell_sequences >= message.sequence) & members).any():
            return
        if not (loop and loop.scope.has_members(message.members)):
            if read_deadlines(self._context, message) is None or any(
                each.proposed_sequence > message.sequence and (each.scope.cells & members).any()
                for each in self.loops.values()
            ):
                return
            self._claim_cells(message.resource, message.members)
        loop = self.loops[message.resource]
        loop.handle_shares(message)
        if is_new and loop.proposed_sequence == message.sequence:
            self._cell_sequences[loop.scope.cells] = message.sequence

    def handle_query(self, message: ShareQuery) -> None:
        if loop := self.find_loop(message.sequence):
            loop.handle_query(message)

    def handle_acknowledgement(self, gateway: Gateway, frame: Acknowledgement) -> None:
        if loop := self.find_loop(frame.lease_id.sequence):
            loop.handle_acknowledgement(gateway, frame)
        if frame.is_final and frame.remaining_s is not None:
            header = DISPATCHER_GROUP, self._model.shard.id, frame.lease_id.sequence
            self._context.send_to_head(EarlyExpiry(*header, frame.remaining_s))

    def handle_reading(self, gateway: Gateway, frame: MeterReading) -> None:
        if frame.sequence is None:
            for loop in self.loops.values():
                if loop.tracker.is_learning and loop.tracker.record_reading(gateway, frame):
                    loop.handle_feedback()
        elif owner := self.find_loop(frame.sequence):
            owner.handle_reading(gateway, frame, frame.sequence)

    def handle_new_offers(self) -> None:
        trackers = [loop.tracker for loop in self.loops.values()]
        for tracker in trackers:
            tracker.record_offers()
        if polled := self._offering.polled:
            gains = [tracker.observer.model.gains for tracker in trackers]
            home_counts = [max(loop.scope.home_count, 1) for loop in self.loops.values()]
            polled.responses.direct_gains = np.average(gains, axis=0, weights=home_counts)
        for loop in self.loops.values():
            loop.handle_new_offers()

    def compute_solar_margin(self) -> float:
        return max(loop.tracker.compute_solar_margin() for loop in self.loops.values())

    def list_scopes(self) -> list[ResourceScope]:
        return [loop.scope for loop in self.loops.values()]

    def find_loop(self, sequence: int) -> DispatchLoop | None:
        """Return the loop of a recent dispatch."""
        if len(self.loops) == 1:
            return next(iter(self.loops.values()))
        return next((each for each in self.loops.values() if sequence in each.sequences), None)

    def find_cell_loop(self, cell: int) -> DispatchLoop | None:
        return next((each for each in self.loops.values() if each.scope.cells[cell]), None)

    def find_inheriting_homes(self) -> BoolArray:
        """Mark the homes that follow a previous head's setpoints, by their expected expiry."""
        is_inheriting = np.zeros(len(self._telemetry.status), np.bool_)
        for loop in self.loops.values():
            if loop.has_inherited_setpoints():
                is_inheriting |= loop.scope.homes
        return is_inheriting

    def _claim_cells(self, resource: str, members: BoolArray | None) -> None:
        old_loops = self.loops
        logs = {name: loop.describe_log() for name, loop in old_loops.items()}
        self.loops = {}
        for name, log in claim_cells(logs, resource, members).items():
            if log is logs.get(name):
                self.loops[name] = old_loops[name]
            else:
                self.loops[name] = self._create_loop(name, log)
                self.loops[name].tracker.adopt_commands(each.tracker for each in old_loops.values())
        for name, loop in old_loops.items():
            if loop is not self.loops.get(name):
                loop.close()
        self._request_readings()

    def _create_loop(self, resource: str, log: DispatchLog) -> DispatchLoop:
        context, telemetry = create_child_context(self._context), self._telemetry
        cell_start, offering = self._model.grid.mv.connection_start, self._offering
        scope = ResourceScope(resource, log.members, telemetry, cell_start)
        tracker = Tracker(
            *(context, log, self._model, scope, telemetry, offering),
            *(self._poller, self._request_readings),
        )
        return DispatchLoop(
            *(context, self._state, log, self._model.shard, scope, telemetry, offering),
            *(self._monitor, tracker, self._poller.poll_gateway),
            lambda sequence, readings: self._send_metering(scope, sequence, readings),
        )

    def _request_readings(self) -> None:
        """A gateway sends one periodic reading for all resources, if any of them learns."""
        is_learning = any(loop.tracker.is_learning for loop in self.loops.values())
        self._poller.needs_device_readings |= is_learning
        self._poller.meter_period_s = CORRECTION_PERIOD_S * is_learning
