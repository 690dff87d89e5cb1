"""Takes a gateway that has stopped answering out of dispatch, before its telemetry expires.

Its homes keep their demand and their envelopes, so a short stall costs no capacity afterwards.
"""

from collections.abc import Callable

from cellvpp.control.cell.telemetry_store import Gateway
from cellvpp.control.host.context import HeadContext


class GatewayMonitor:
    """Sets `Gateway.is_responsive`, and calls `on_change` whenever it changes."""

    def __init__(self, context: HeadContext, on_change: Callable[[Gateway], None]) -> None:
        self._context = context
        self._on_change = on_change
        self._deadlines_s: dict[int, set[float]] = {}

    def expect_frame(self, gateway: Gateway, deadline_s: float) -> None:
        """Mark `gateway` as unresponsive at `deadline_s`, unless it sends a frame first."""

        def check_deadline() -> None:
            if deadline_s in self._deadlines_s.get(gateway.id, ()):
                self._set_responsive(gateway, False)

        self._deadlines_s.setdefault(gateway.id, set()).add(deadline_s)
        self._context.call_later(deadline_s - self._context.now_s, check_deadline)

    def record_frame(self, gateway: Gateway) -> None:
        self._set_responsive(gateway, True)

    def _set_responsive(self, gateway: Gateway, is_responsive: bool) -> None:
        self._deadlines_s.pop(gateway.id, None)
        if gateway.is_responsive != is_responsive:
            gateway.is_responsive = is_responsive
            self._on_change(gateway)
