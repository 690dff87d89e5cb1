"""When a cell head asks its gateways for telemetry: on a schedule, never once per change."""

from collections.abc import Callable
from typing import Final

from cellvpp.control.cell.telemetry_store import Gateway, TelemetryStore
from cellvpp.control.context import HeadContext
from cellvpp.control.gateway_protocol import Poll

# A shard is also polled in mid-period once this fraction of its homes has changed.
_EARLY_POLL_FRACTION: Final = 0.25
# A new head has no older telemetry, so a timeout of its first poll withdraws the gateway's offers.
_FIRST_POLL_ATTEMPT_COUNT: Final = 2


class Poller:
    """Calls `on_telemetry` when a poll is answered or has timed out, and for each late answer."""

    def __init__(
        self, context: HeadContext, telemetry: TelemetryStore, on_telemetry: Callable[[], None]
    ) -> None:
        self._context = context
        self._telemetry = telemetry
        self._on_telemetry = on_telemetry
        self._unanswered: dict[int, Gateway] = {}
        self._is_overdue = False
        self._poll_count = 0
        self._changed_home_count = 0

    def start(self, stagger: float) -> None:
        self.start_poll()
        phase = 0.25 + stagger
        self._context.call_later(phase * self._context.timing.renewal_s, self._start_period)

    def record_answer(self, gateway: Gateway) -> None:
        if self._unanswered.pop(gateway.id, None) and (self._is_overdue or not self._unanswered):
            self._on_telemetry()

    def record_changes(self, home_count: int) -> None:
        self._changed_home_count += home_count

    def _start_period(self) -> None:
        self._context.call_after_pause(self.start_poll)
        self._context.call_later(self._context.timing.renewal_s / 2, self._poll_if_changed)
        self._context.call_later(self._context.timing.renewal_s, self._start_period)

    def _poll_if_changed(self) -> None:
        if self._changed_home_count > _EARLY_POLL_FRACTION * len(self._telemetry.status):
            self._context.call_after_pause(self.start_poll)

    def start_poll(self) -> None:
        self._poll_count += 1
        self._changed_home_count = 0
        self._is_overdue = False
        self._unanswered = dict(self._telemetry.gateways)
        self._send_polls(self._poll_count, attempt_number=1)

    def _send_polls(self, poll_number: int, attempt_number: int) -> None:
        for gateway in self._unanswered.values():
            self._context.send_to_gateway(gateway.id, Poll(gateway.first_cell, gateway.cell_count))
        self._context.call_later(
            self._context.timing.retry_s, lambda: self._retry_poll(poll_number, attempt_number)
        )

    def _retry_poll(self, poll_number: int, attempt_number: int) -> None:
        if poll_number != self._poll_count or not self._unanswered:
            return
        self._send_polls(poll_number, attempt_number + 1)
        if attempt_number == (_FIRST_POLL_ATTEMPT_COUNT if poll_number == 1 else 1):
            self._is_overdue = True
            self._on_telemetry()
