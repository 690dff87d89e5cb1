"""The head of a shard's cells: routes each message to the envelope loop or the dispatch loop."""

import numpy as np

from cellvpp.control.cell.anomalies.listing import list_anomalies
from cellvpp.control.cell.change_series import ChangeReporter
from cellvpp.control.cell.dispatch_loop import DispatchLoop
from cellvpp.control.cell.envelope_loop import EnvelopeLoop
from cellvpp.control.cell.gateway_monitor import GatewayMonitor
from cellvpp.control.cell.history.clock import SampleClock
from cellvpp.control.cell.history.limits import HeldLimits
from cellvpp.control.cell.history.recorder import HistoryRecorder
from cellvpp.control.cell.inspector import CellInspector
from cellvpp.control.cell.leasing.unlogged_defaults import charge_unlogged_defaults
from cellvpp.control.cell.polling import Poller
from cellvpp.control.cell.ranking import Ranker
from cellvpp.control.cell.register_sender import RegisterSender
from cellvpp.control.cell.resource_loops import ResourceLoops
from cellvpp.control.cell.resource_scope import ResourceScope
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import Gateway, TelemetryStore
from cellvpp.control.cell.tracking.listing import list_unresponsive
from cellvpp.control.cell.tracking.tracker import Tracker
from cellvpp.control.cell.validation import FrameValidator
from cellvpp.control.host.context import HeadContext, Respond
from cellvpp.control.host.service import Service, report_errors
from cellvpp.control.host.shedding import Priority
from cellvpp.control.limits.scope import has_same_part
from cellvpp.control.shard_model import ShardModel
from cellvpp.errors import ProtocolError
from cellvpp.model.gateway_scope import locate_gateways
from cellvpp.model.index import ModelIndex
from cellvpp.protocol.gateway_frames import (
    LAPSED,
    OFFLINE,
    Acknowledgement,
    ChangeNotice,
    FieldFrame,
    MeterReading,
    RegisterRequest,
    Telemetry,
)
from cellvpp.protocol.messages import (
    METERED_CHANGE,
    METERED_COLUMN_COUNT,
    METERED_ESTIMATED_COUNT,
    METERED_HOME_COUNT,
    METERED_OFFLINE_LEASED,
    AbortCommand,
    BlockOrder,
    Call,
    ClockReading,
    Grants,
    LimitCommand,
    Metering,
    PrepareCommand,
    RoleMessage,
    SampleReceipt,
    SeriesRequest,
    ShareQuery,
    Shares,
)
from cellvpp.protocol.requests import (
    ConfirmDisconnection,
    GetCell,
    GetHome,
    ListAnomalies,
    ListUnresponsive,
    RankElements,
    Refusal,
)
from cellvpp.protocol.schedule import DEFAULT_RESOURCE


class CellHead:
    """Exists for one epoch, on the node that leads the shard's cell group."""

    def __init__(self, context: HeadContext, state: CellState, model: ShardModel) -> None:
        shard = model.shard
        self.context = context
        self.state = state
        self.model = model
        # Any head takes a silent gateway's homes for offline only after this time.
        self._first_polls_due_s = context.now_s + context.timing.offer_validity_s
        self._gateway_version = context.topology.index.version  # of the frames
        gateways = locate_gateways(
            Gateway, shard.id, self._gateway_version, model.devices, model.register.gateway
        )
        self.telemetry = TelemetryStore(model.devices, gateways)
        self._register_sender = RegisterSender(context, model)
        self._clock = SampleClock(context)
        self.envelopes = EnvelopeLoop(context, state, model, self.telemetry, self._handle_offers)
        charge_unlogged_defaults(
            self.envelopes.issuer.ledger, state.ledger, context.topology.index, model.register
        )
        self._monitor = GatewayMonitor(
            context,
            lambda _: self.envelopes.handle_poll(is_early=context.is_shed(Priority.REPLANNING)),
        )
        self._poller: Poller = Poller(
            context,
            self.telemetry,
            self.envelopes.alarms,
            lambda: self.envelopes.handle_poll(is_early=self._poller.is_early),
        )
        self.dispatches: ResourceLoops = ResourceLoops(
            *(context, state, model, self.telemetry, self.envelopes.offering),
            *(self._monitor, self._poller, self._send_metering),
        )
        held_limits = HeldLimits(model, self.telemetry, self.envelopes)
        self._inspector = CellInspector(
            context, model, self.telemetry, self.envelopes, self.dispatches, held_limits
        )
        self._history = Service(
            context,
            "history",
            lambda own: HistoryRecorder(
                own,
                state,
                model,
                self.telemetry,
                held_limits,
                self._clock,
                self._inspector.create_sampler,
                self.envelopes.offering,
            ),
        )
        self._changes = ChangeReporter(
            context, model, self.telemetry, self.envelopes.offering, state.unmetered_rounds
        )
        self._ranker = Ranker(context, model.grid, self._inspector.create_sampler)
        alarms, ledger = self.envelopes.alarms, self.envelopes.issuer.ledger
        self._validator = FrameValidator(
            model,
            self.telemetry,
            alarms,
            lambda: ledger.lease_id,
            context.topology.index.next_ids.homes,
        )
        self._poller.needs_home_readings = True
        # The dispatcher's `SeriesRequest` comes only after the first poll.
        scopes = self.dispatches.list_scopes()
        self._poller.needs_feeder_series = any(not each.cells.all() for each in scopes)
        self._poller.is_assessment_due = self._needs_home_readings
        self._poller.needs_device_readings |= self.envelopes.offering.polled is not None
        self._poller.start(shard.stagger)

    @property
    def dispatch(self) -> DispatchLoop:
        """The loop of the default resource, which has all cells until another claims any."""
        return self.dispatches.loops[DEFAULT_RESOURCE]

    @property
    def tracker(self) -> Tracker:
        return self.dispatch.tracker

    def handle_message(self, message: RoleMessage) -> None:
        match message:
            case Shares():
                self.dispatches.handle_shares(message)
            case ShareQuery():
                self.dispatches.handle_query(message)
            case PrepareCommand() | AbortCommand():
                self.envelopes.preparation.handle_command(message)
            case LimitCommand():
                self.envelopes.limits.handle_command(message, self.envelopes.refresh.request)
            case BlockOrder() if blocks := self.envelopes.offering.blocks:
                blocks.handle_order(message)
            case Grants():
                self.envelopes.handle_grants(message)
                self._update_gateway_version()
            case ClockReading():
                self._clock.handle_reading(message)
            case SeriesRequest():
                self._poller.needs_feeder_series = any(message.feeder_sets)
                with report_errors(self.context, "series"):
                    self._changes.handle_request(message)
            case SampleReceipt():
                self._history.call_instance(lambda each: each.handle_receipt(message))

    def handle_frame(self, gateway_id: int, frame: FieldFrame) -> None:
        if frame.model_version != self._gateway_version:
            return  # it answers a head of another version, and this head's next poll replaces it
        gateway = self.telemetry.gateways.get(gateway_id)
        if gateway is None:
            raise ProtocolError(f"gateway {gateway_id} has no home in shard {frame.shard}")
        if valid_frame := self._validator.validate_frame(gateway, frame):
            self._handle_valid_frame(gateway, valid_frame)

    def handle_protocol_error(self, gateway_id: int, error: ProtocolError) -> None:
        if gateway := self.telemetry.gateways.get(gateway_id):
            self.envelopes.alarms.set_gateway_alarm(
                gateway, "ProtocolError", f"violates the protocol: {error}"
            )

    def handle_connection(self, gateway_id: int, is_connected: bool) -> None:
        context, gateway = self.context, self.telemetry.gateways.get(gateway_id)
        if gateway and is_connected:
            self._poller.poll_gateway(gateway)  # a restarted gateway refuses its old token
        elif gateway:
            # If only this node has lost the gateway, the head moves within that time.
            self._monitor.expect_frame(gateway, context.now_s + context.timing.report_cutoff_s / 2)

    def handle_call(self, call: Call, respond: Respond) -> None:
        match call.request:
            case RankElements() as request:
                self._ranker.handle_request(request, respond)
            case GetCell(cell):
                respond(self._inspector.describe_cell(self.model.shard.cells.index(cell)))
            case GetHome(home):
                respond(self._inspector.describe_home(self.model.shard.homes.index(home)))
            case ListAnomalies() as request:
                monitor, now_s = self.envelopes.anomalies, self.context.now_s
                respond(list_anomalies(monitor, self.model.grid, request, now_s))
            case ConfirmDisconnection(home):
                self._confirm_disconnection(home, respond)
            case ListUnresponsive() as query:
                devices, topology = (
                    self.envelopes.offering.compliance.unresponsive,
                    self.context.topology,
                )
                respond(list_unresponsive(self.model, devices, query, len(topology.shards)))

    def handle_new_parent(self) -> None:
        self.envelopes.resend_summary()

    def try_adopt_index(self, index: ModelIndex) -> bool:
        """Continue in a version with the same shard, unless its part of a limit differs there."""
        indices, shard = (self.context.topology.index, index), self.model.shard
        if not all(
            has_same_part(each, *indices, shard) for each in self.state.limit_table.limits.values()
        ):
            return False
        self.context.adopt_index(index)
        self.envelopes.resend_summary()
        return True

    def _update_gateway_version(self) -> None:
        """Call this after `Grants`, so that no lease of a version precedes its headroom."""
        if self._gateway_version != (version := self.context.topology.index.version):
            self._gateway_version = version
            self.context.discount_recent_round()
            for gateway in self.telemetry.gateways.values():
                gateway.header = gateway.id, self.model.shard.id, version
                self._poller.poll_gateway(gateway)

    def _confirm_disconnection(self, home_id: int, respond: Respond) -> None:
        home = self.model.shard.homes.index(home_id)
        if self.context.now_s < self._first_polls_due_s and any(
            gateway.request is None and home in gateway.home_indices
            for gateway in self.telemetry.gateways.values()
        ):
            return  # every home is OFFLINE until its first poll; the router sends the call again
        if self.telemetry.status[home] != OFFLINE:
            respond(Refusal("conflict", f"home {home_id} is online, so it is not disconnected"))
            return
        self.envelopes.issuer.confirm_disconnection(
            home, lambda: respond(self._inspector.describe_home(home))
        )
        self.envelopes.refresh.request()

    def _handle_valid_frame(self, gateway: Gateway, frame: FieldFrame) -> None:
        self._monitor.record_frame(gateway)
        match frame:
            case Acknowledgement():
                self.dispatches.handle_acknowledgement(gateway, frame)
            case Telemetry():
                self._handle_telemetry(gateway, frame)
            case RegisterRequest():
                self._register_sender.send_register(gateway)
            case MeterReading():
                self.dispatches.handle_reading(gateway, frame)
            case ChangeNotice():
                self._poller.record_changes(gateway, int(frame.changed_home_count.sum()))

    def _handle_telemetry(self, gateway: Gateway, frame: Telemetry) -> None:
        issuer = self.envelopes.issuer
        self.telemetry.store(gateway, frame, self.context.now_s)
        with report_errors(self.context, "series"):
            self._changes.record_telemetry(gateway, frame)
        issuer.record_telemetry(gateway)
        refusing_homes = gateway.home_indices[issuer.find_alarm_homes(gateway)]
        self.envelopes.alarms.set_alarm(
            gateway, "home", refusing_homes, "holds no lease, although it was sent one"
        )
        self._poller.record_answer(gateway)
        if LAPSED in frame.status:
            self._poller.schedule_confirmation(gateway, issuer.compute_unconfirmed_fraction)

    def _needs_home_readings(self) -> bool:
        return self.envelopes.limits.is_limiting or self.envelopes.anomalies.needs_readings()

    def _handle_offers(self) -> None:
        self.dispatches.handle_new_offers()
        self.envelopes.demand.solar_margin = self.dispatches.compute_solar_margin()
        self.envelopes.planner.need_shift_w = self.envelopes.offering.rebounds.list_need_shifts_w()
        self._history.call_instance(HistoryRecorder.record_round)
        with report_errors(self.context, "series"):  # the next series repeats this one
            self._changes.send_series()

    def _send_metering(
        self, scope: ResourceScope, sequence: int, readings: dict[int, MeterReading]
    ) -> None:
        shard = self.model.shard
        present = np.ones(len(shard.cells), np.bool_)  # a cell without a reading has an estimate
        power_w = np.zeros((len(shard.cells), METERED_COLUMN_COUNT), np.int64)
        is_unmetered = np.ones(len(shard.homes), np.bool_)
        for gateway_id, reading in readings.items():
            gateway = self.telemetry.gateways[gateway_id]
            is_unmetered[gateway.homes] = self.telemetry.status[gateway.homes] == OFFLINE
            cells = gateway.cells
            power_w[cells, :METERED_ESTIMATED_COUNT] += np.column_stack(
                [reading.change_w, reading.net_export_w, reading.home_count]
            )
            if (counts := reading.estimated_home_count) is not None:
                power_w[cells, METERED_ESTIMATED_COUNT] += counts
        rebound_w = self.envelopes.offering.rebounds.predict_rebounds_w(self.context.now_s)
        rebound_w *= power_w[:, METERED_HOME_COUNT] / self.telemetry.home_counts.clip(1)
        power_w[:, METERED_CHANGE] += rebound_w.astype(np.int64)
        power_w[:, METERED_OFFLINE_LEASED] = self.envelopes.offering.estimator.estimate_leased_w(
            is_unmetered & scope.homes,
            self.telemetry.home_counts - power_w[:, METERED_HOME_COUNT],
            self.context.now_s,
        )
        self.context.send_to_head(
            Metering(shard.feeder_group, shard.id, sequence, present, power_w, scope.resource)
        )
