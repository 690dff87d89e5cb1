"""When a cell head asks its gateways for telemetry: on a schedule, never once per change."""

from collections.abc import Callable
from typing import Final

from cellvpp.control.cell.alarms import AlarmTable
from cellvpp.control.cell.telemetry_store import Gateway, TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.shedding import Priority
from cellvpp.protocol.gateway_frames import Poll

# A shard is also polled in mid-period once this fraction of its homes has changed.
_EARLY_POLL_FRACTION: Final = 0.25
# A gateway is polled again once this fraction of its homes has yet to confirm a new lease.
_CONFIRMATION_POLL_FRACTION: Final = 0.01
# A new head has no older telemetry, so a timeout of its first poll withdraws the gateway's offers.
# It must outlast the second for which a gateway awaits slow homes, and a round trip between sites.
_FIRST_POLL_ATTEMPT_COUNT: Final = 3
# In open loop, one poll in this many asks for device readings, for the batteries' energy.
_ENERGY_POLL_PERIOD: Final = 4
# In closed loop the links are slow, and a timeout before the first answer only repeats a round.
_SLOW_FIELD_ATTEMPT_COUNT: Final = 4
# The range of the period while renewal is shed. Offers must outlast it; see `Timing.offer_grace_s`.
_SHED_PERIOD_FACTORS: Final = 1.5, 2.0


class Poller:
    """Calls `on_telemetry` when a poll is answered or has timed out, and for each late answer."""

    def __init__(
        self,
        context: HeadContext,
        telemetry: TelemetryStore,
        alarms: AlarmTable,
        on_telemetry: Callable[[], None],
    ) -> None:
        self._context = context
        self._telemetry = telemetry
        self._alarms = alarms
        self._on_telemetry = on_telemetry
        # The fields of each `Poll`:
        self.needs_device_readings = self.needs_home_readings = False
        self.meter_period_s, self.needs_feeder_series = 0.0, False
        self.is_assessment_due: Callable[[], bool] = lambda: False  # it needs home readings too
        self._unanswered: dict[int, Gateway] = {}
        self._is_overdue = False
        self.is_early = False  # the newest poll was made in mid-period
        self._poll_count = 0
        self._period_start_s = context.now_s
        self._answer_times_s = context.now_s, context.now_s  # of the last two complete answers
        # By gateway id, since the newest poll of all gateways:
        self._changed_home_counts: dict[int, int] = {}
        self._repolled_ids: set[int] = set()

    def start(self, stagger: float) -> None:
        self._start_poll()
        phase = 0.25 + stagger
        self._context.call_later(phase * self._context.timing.renewal_s, self._start_period)

    def poll_gateway(self, gateway: Gateway) -> None:
        """Poll one gateway now. That delays no other, and adds at most one refresh per poll."""
        if gateway.id not in self._repolled_ids | self._unanswered.keys():
            self._repolled_ids.add(gateway.id)
            self.is_early = False
            self._is_overdue |= not self._unanswered
            self._unanswered[gateway.id] = gateway
        self._send_poll(gateway)

    def schedule_confirmation(
        self, gateway: Gateway, compute_unconfirmed_fraction: Callable[[Gateway], float]
    ) -> None:
        """Ask soon whether lapsed homes hold the leases that they are about to be sent."""

        def poll_if_unconfirmed() -> None:
            if compute_unconfirmed_fraction(gateway) > _CONFIRMATION_POLL_FRACTION:
                self._context.call_after_pause(lambda: self.poll_gateway(gateway))

        if not self._context.is_shed(Priority.REPLANNING):
            self._context.call_later(self._context.timing.retry_s, poll_if_unconfirmed)

    def record_answer(self, gateway: Gateway) -> None:
        self._alarms.clear_gateway_alarm(gateway, "Poll")
        if self._unanswered.pop(gateway.id, None) and (self._is_overdue or not self._unanswered):
            self._answer_times_s = self._answer_times_s[1], self._context.now_s
            self._on_telemetry()

    def record_changes(self, gateway: Gateway, home_count: int) -> None:
        home_count += self._changed_home_counts.get(gateway.id, 0)
        self._changed_home_counts[gateway.id] = min(home_count, len(gateway.home_indices))

    def _start_period(self) -> None:
        context, period_s = self._context, self._context.timing.renewal_s
        if self.meter_period_s:  # a slow home's round trip takes up to a third of its lease
            period_s = min(period_s, context.timing.envelope_lease_s / 3)
        self._period_start_s = context.now_s
        context.call_after_pause(self._start_poll)
        if not context.is_shed(Priority.REPLANNING):
            context.call_later(period_s / 2, self._poll_if_changed)
        context.call_later(period_s, self._end_period)

    def _end_period(self) -> None:
        """While renewal is shed, poll at the rate at which the node has been reading answers.

        An earlier answer would only age in the node's queue, and a lease counts from its token.
        For that reason, an answer that is still queued is replaced at once. Slow homes keep their
        period, because each answer has their tokens of the poll before it.
        """
        context, timing = self._context, self._context.timing
        previous_s, answered_s = self._answer_times_s
        due_s = 2 * answered_s - previous_s - timing.renewal_s / 2
        earliest_s, latest_s = (
            self._period_start_s + factor * timing.renewal_s for factor in _SHED_PERIOD_FACTORS
        )
        delay_s = min(max(due_s, earliest_s), latest_s) - context.now_s
        if context.is_shed(Priority.RENEWAL) and not (self._unanswered or self.meter_period_s):
            context.call_later(delay_s, self._start_period)
        else:
            self._start_period()

    def _poll_if_changed(self) -> None:
        changed_home_count = sum(self._changed_home_counts.values())
        if changed_home_count > _EARLY_POLL_FRACTION * len(self._telemetry.status):
            self._context.call_after_pause(lambda: self._start_poll(is_early=True))

    def _start_poll(self, *, is_early: bool = False) -> None:
        self.is_early = is_early
        self._poll_count += 1
        self._changed_home_counts.clear()
        self._repolled_ids.clear()
        self._is_overdue = False
        self._unanswered = dict(self._telemetry.gateways)
        self._send_polls(self._poll_count, attempt_number=1)

    def _send_polls(self, poll_number: int, attempt_number: int) -> None:
        if attempt_number.bit_count() == 1:  # a power of two, so each gap is twice the previous one
            for gateway in self._unanswered.values():
                self._send_poll(gateway)
        self._schedule_retry(poll_number, attempt_number)

    def _schedule_retry(self, poll_number: int, attempt_number: int) -> None:
        self._context.call_later(
            self._context.timing.retry_s, lambda: self._retry_poll(poll_number, attempt_number)
        )

    def _send_poll(self, gateway: Gateway) -> None:
        needs_home_readings = self.needs_home_readings or self.is_assessment_due()
        is_energy_due = self._poll_count % _ENERGY_POLL_PERIOD == 0
        needs_device_readings = self.needs_device_readings or is_energy_due
        options = needs_device_readings, needs_home_readings, self.meter_period_s
        is_urgent = self._poll_count == 1 and not gateway.request
        frame = Poll(*gateway.header, *options, is_urgent, self.needs_feeder_series)
        self._context.send_to_gateway(gateway.id, frame)

    def _retry_poll(self, poll_number: int, attempt_number: int) -> None:
        # An overloaded node may have the answers in its own queue.
        is_queued = self._context.is_shed(Priority.REPLANNING)
        is_queued &= len(self._unanswered) == len(self._telemetry.gateways)
        if poll_number != self._poll_count:
            return
        if is_queued:  # one gateway may yet answer, and another never
            self._schedule_retry(poll_number, attempt_number)
            return
        self._send_polls(poll_number, attempt_number + 1)
        last_attempt_number = _FIRST_POLL_ATTEMPT_COUNT if poll_number == 1 else 1
        if self.meter_period_s and len(self._unanswered) == len(self._telemetry.gateways):
            last_attempt_number = _SLOW_FIELD_ATTEMPT_COUNT
        for gateway in self._unanswered.values():
            if attempt_number >= last_attempt_number and not gateway.request:
                self._alarms.set_gateway_alarm(gateway, "Poll", "sends no valid telemetry")
        if self._unanswered and not self._is_overdue and attempt_number >= last_attempt_number:
            self._is_overdue = True
            self._on_telemetry()
