"""Defers the first leases of homes that return from an outage into the next interval.

Invariant: no round ends a material lapse within an interval whose report counts those homes as
offline. So a range need not allow for their return throughout an outage, and plans know its time.
A deferred home stays on its default, which the ledger always charges.
"""

from collections.abc import Callable
from typing import Final

import numpy as np

from cellvpp.control.cell.evidence.arrays import Evidence
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.market.clearing import CORRECTION_PERIOD_S, is_material_change
from cellvpp.numerics.arrays import BoolArray, Int32Array, Int64Array
from cellvpp.protocol.gateway_frames import LAPSED, OFFLINE

# After the interval's end. Its last correction, and the forecast's next step, precede the return.
_DELAY_S: Final = 1.5 * CORRECTION_PERIOD_S


class ReturnDeferral:
    """`due_s` (homes,) is the time of each deferred lease, and -inf for the other homes."""

    def __init__(
        self,
        context: HeadContext,
        telemetry: TelemetryStore,
        is_polled: BoolArray,
        evidence: Evidence,
    ) -> None:
        self._context, self._telemetry, self._evidence = context, telemetry, evidence
        self._is_direct = ~is_polled
        self._deferred = np.zeros(0, np.int64)  # the homes that have a `due_s`
        # `_offline_until_s` ends the newest interval whose report counts a home as offline.
        self.due_s, self._offline_until_s = np.full((2, len(is_polled)), -np.inf)

    def record_interval(self, is_observed: BoolArray, end_s: float) -> None:
        """Call this before a dispatch's first outcome, with its cells that have an online home.

        The range of any other cell allows for a cloud that ends the whole lapse, as a return does.
        """
        is_offline = self._telemetry.status == OFFLINE
        homes = np.flatnonzero(is_offline & self._telemetry.expand_to_homes(is_observed))
        self._offline_until_s[homes] = end_s

    def defer_leases(self, defaults_w: Int32Array, request_round: Callable[[], None]) -> BoolArray:
        """Mark the homes that a round omits. It includes any whose default it lowers."""
        context, telemetry, now_s = self._context, self._telemetry, self._context.now_s
        leases, homes = self._evidence.leases, self.list_lapsed_homes()
        # A home whose round trip is as long as a lease keeps going offline, and is no return.
        homes = homes[telemetry.reading_age_ms[homes] < 500 * context.timing.envelope_lease_s]
        lapsed_s = now_s - leases.latest_expiry_s[homes]
        homes = homes[(lapsed_s > 0) & (lapsed_s < context.timing.baseline_memory_s)]
        homes = homes[(self._offline_until_s[homes] > now_s) & (self.due_s[homes] < now_s)]
        lapse_w = int(leases.lapse_range_w[:, homes].sum(axis=1).max())
        if is_material_change(lapse_w, 0, len(self.due_s)):
            self.due_s[homes] = due_s = self._offline_until_s[homes].max() + _DELAY_S
            context.call_later(due_s - now_s + 1e-6, request_round)
            self._deferred = np.union1d(self._deferred, homes)
        homes = self._deferred
        is_lowered = (defaults_w[:, homes] < telemetry.default_w[:, homes]).any(axis=0)
        self.due_s[homes[is_lowered | (self.due_s[homes] <= now_s)]] = -np.inf
        self._deferred = homes[self.due_s[homes] > now_s]
        is_deferred = np.zeros(len(self.due_s), np.bool_)
        is_deferred[self._deferred] = True
        return is_deferred

    def list_lapsed_homes(self) -> Int64Array:
        """Return the lapsed direct homes without the usual churn, which is independent doubt."""
        homes = np.flatnonzero(self._telemetry.status == LAPSED)
        return np.asarray(homes[self._is_direct[homes] & self._evidence.is_common[homes]])
