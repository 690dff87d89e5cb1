"""The head of a shard's cells: routes each message to the envelope loop or the dispatch loop."""

import numpy as np
from msgspec.structs import replace

from cellvpp.control.cell.dispatch_loop import DispatchLoop
from cellvpp.control.cell.envelope_loop import EnvelopeLoop
from cellvpp.control.cell.gateway_monitor import GatewayMonitor
from cellvpp.control.cell.inspector import CellInspector
from cellvpp.control.cell.polling import Poller
from cellvpp.control.cell.telemetry_store import Gateway, TelemetryStore, check_lengths
from cellvpp.control.cell_state import CellState
from cellvpp.control.context import HeadContext, Respond
from cellvpp.control.gateway_protocol import (
    SETTLED,
    Acknowledgement,
    ChangeNotice,
    FieldFrame,
    MeterReading,
    Telemetry,
)
from cellvpp.control.messages import Call, Grants, Metering, RoleMessage, Shares
from cellvpp.control.metering import MeterCollector
from cellvpp.control.requests import GetCell, GetHome
from cellvpp.control.shard_model import ShardModel


class CellHead:
    """Exists for one epoch, on the node that leads the shard's cell group."""

    def __init__(self, context: HeadContext, state: CellState, model: ShardModel) -> None:
        shard = model.shard
        self.context = context
        self.state = state
        self.model = model
        self.telemetry = TelemetryStore(
            model.devices, shard.cells.start, context.topology.list_gateways(shard)
        )
        self.envelopes = EnvelopeLoop(
            context, state, model, self.telemetry, lambda: self.dispatch.revise_setpoints()
        )
        self._monitor = GatewayMonitor(context, self._handle_responsiveness)
        self.dispatch: DispatchLoop = DispatchLoop(
            context, state, shard, self.telemetry, self.envelopes.offering, self._monitor
        )
        self._inspector = CellInspector(
            context, model, self.telemetry, self.envelopes, self.dispatch
        )
        self._meters = MeterCollector(
            context, len(self.telemetry.gateways), context.timing.retry_s, self._send_metering
        )
        self._poller = Poller(context, self.telemetry, self.envelopes.refresh.request)
        self._poller.start(shard.stagger)

    def handle_message(self, message: RoleMessage) -> None:
        match message:
            case Shares():
                self.dispatch.handle_shares(message)
            case Grants():
                self.envelopes.handle_grants(message)

    def handle_frame(self, gateway_id: int, frame: FieldFrame) -> None:
        gateway = self.telemetry.find_gateway(gateway_id, frame)
        self._monitor.record_frame(gateway)
        match frame:
            case Acknowledgement():
                self.dispatch.handle_acknowledgement(gateway, frame)
            case Telemetry():
                self.telemetry.store(gateway, frame, self.context.now_s)
                ledger = self.envelopes.issuer.ledger
                ledger.release(frame.lease_id, frame.status == SETTLED, gateway.homes.start)
                self._poller.record_answer(gateway)
            case MeterReading():
                if frame.home_count is None:
                    frame = replace(
                        frame, home_count=self.telemetry.count_online_homes()[gateway.cells]
                    )
                check_lengths(frame, gateway.cells, "change_w", "net_export_w", "home_count")
                if frame.sequence <= self.state.last_sequence:
                    self._meters.add(frame.sequence, gateway.id, frame)
            case ChangeNotice():
                check_lengths(frame, gateway.cells, "changed_home_count")
                self._poller.record_changes(int(frame.changed_home_count.sum()))

    def handle_connection(self, gateway_id: int, is_connected: bool) -> None:
        context, gateway = self.context, self.telemetry.gateways.get(gateway_id)
        if gateway and is_connected:
            self._poller.start_poll()  # a restarted gateway refuses its old token
        elif gateway:
            # If only this node has lost the gateway, the head moves within that time.
            self._monitor.expect_frame(gateway, context.now_s + context.timing.report_cutoff_s / 2)

    def handle_call(self, call: Call, respond: Respond) -> None:
        match call.request:
            case GetCell(cell):
                respond(self._inspector.describe_cell(cell - self.model.shard.cells.start))
            case GetHome(home):
                respond(self._inspector.describe_home(home - self.model.shard.homes.start))

    def handle_new_parent(self) -> None:
        self.envelopes.resend_summary()

    def _handle_responsiveness(self, gateway: Gateway) -> None:
        self.envelopes.refresh.request()
        if not gateway.is_responsive:
            self.dispatch.stop_awaiting(gateway)

    def _send_metering(self, sequence: int, readings: dict[int, MeterReading]) -> None:
        shard = self.model.shard
        present = np.zeros(len(shard.cells), np.bool_)
        power_w = np.zeros((len(shard.cells), 3), np.int64)
        for gateway_id, reading in readings.items():
            cells = self.telemetry.gateways[gateway_id].cells
            present[cells] = True
            power_w[cells] = np.column_stack(
                [reading.change_w, reading.net_export_w, np.asarray(reading.home_count)]
            )
        self.context.send_to_head(
            Metering(shard.feeder_group, shard.id, sequence, present, power_w)
        )
