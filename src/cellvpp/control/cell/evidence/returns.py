"""Defers the first leases of homes that return from an outage into the next interval.

Invariant: no round ends a material lapse within an interval whose report counts those homes as
offline. So a range need not allow for their return throughout an outage, and plans know its time.
A deferred home stays on its default, which the ledger always charges.
"""

from collections import deque
from collections.abc import Callable
from typing import Final

import numpy as np

from cellvpp.control.cell.evidence.arrays import Evidence
from cellvpp.control.cell.evidence.weather import Weather
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.market.clearing import CORRECTION_PERIOD_S, is_material_change
from cellvpp.market.offers import DOWN, UP, split_by_side
from cellvpp.numerics.arrays import BoolArray, Int32Array, Int64Array
from cellvpp.protocol.gateway_frames import LAPSED, OFFLINE

# After the interval's end. Its last correction, and the forecast's next step, precede the return.
_DELAY_S: Final = 1.5 * CORRECTION_PERIOD_S
_GROWTH_ROUND_COUNT: Final = 3  # after a home's last report of a lapse, in which its limits grow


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
        # `_offline_until_s` ends the newest interval whose report counts a home as offline.
        self.due_s, self._offline_until_s = np.full((2, len(is_polled)), -np.inf)
        self._lapsed_homes: deque[tuple[float, Int64Array]] = deque()  # by time, oldest first

    def record_interval(self, is_observed: BoolArray, end_s: float) -> None:
        """Call this before a dispatch's first outcome, with its cells that have an online home.

        The range of any other cell allows for a cloud that ends the whole lapse, as a return does.
        """
        is_offline = self._telemetry.status == OFFLINE
        self._offline_until_s[is_offline & self._telemetry.expand_to_homes(is_observed)] = end_s

    def defer_leases(self, defaults_w: Int32Array, request_round: Callable[[], None]) -> BoolArray:
        """Mark the homes that a round omits. It includes any whose default it lowers."""
        context, telemetry, now_s = self._context, self._telemetry, self._context.now_s
        leases, homes = self._evidence.leases, self._list_lapsed_homes()
        # A home whose round trip is as long as a lease keeps going offline, and is no return.
        homes = homes[telemetry.reading_age_ms[homes] < 500 * context.timing.envelope_lease_s]
        lapsed_s = now_s - leases.latest_expiry_s[homes]
        homes = homes[(lapsed_s > 0) & (lapsed_s < context.timing.baseline_memory_s)]
        homes = homes[(self._offline_until_s[homes] > now_s) & (self.due_s[homes] < now_s)]
        lapse_w = int(leases.lapse_range_w[:, homes].sum(axis=1).max())
        if is_material_change(lapse_w, 0, len(self.due_s)):
            self.due_s[homes] = due_s = self._offline_until_s[homes].max() + _DELAY_S
            context.call_later(due_s - now_s + 1e-6, request_round)
        homes = np.flatnonzero(self.due_s > -np.inf)
        is_lowered = (defaults_w[:, homes] < telemetry.default_w[:, homes]).any(axis=0)
        self.due_s[homes[is_lowered | (self.due_s[homes] <= now_s)]] = -np.inf
        return np.asarray(self.due_s > now_s)

    def record_round(self) -> None:
        now_s, history = self._context.now_s, self._lapsed_homes
        while (
            history and history[0][0] < now_s - _GROWTH_ROUND_COUNT * self._context.timing.renewal_s
        ):
            history.popleft()
        if len(homes := self._list_lapsed_homes()):
            history.append((now_s, homes))

    def bound_baseline_steps_w(
        self, weather: Weather, is_offering: BoolArray, baseline_w: Int32Array
    ) -> Int64Array:
        """Return how far new limits may move returning homes' baseline: (cells, 2), up and down.

        A first lease replaces the limits before the outage, and can be as low as the default.
        The next rounds can raise it until it withholds nothing. `baseline_w` is that of the offers.
        """
        steps_w = np.zeros((len(self._telemetry.home_counts), 2), np.int64)
        if not self._lapsed_homes:
            return steps_w
        homes = np.unique(np.concatenate([homes for _, homes in self._lapsed_homes]))
        cells, readings = self._telemetry.find_cells(homes), self._evidence.readings
        leased_w, default_w = weather.estimate_powers_w(self._evidence, homes, cells)
        unlimited_w = readings.preferred_w[:, homes].sum(axis=0) - readings.load_w[homes]
        ranges_w = np.maximum(
            split_by_side(unlimited_w - np.where(is_offering[homes], baseline_w[homes], leased_w)),
            split_by_side((default_w - leased_w) * ~is_offering[homes]),
        )
        for side in (UP, DOWN):
            steps_w[:, side] = np.bincount(cells, ranges_w[:, side], len(steps_w))
        return steps_w

    def _list_lapsed_homes(self) -> Int64Array:
        """Omit the usual churn, which is independent doubt."""
        homes = np.flatnonzero(self._telemetry.status == LAPSED)
        return np.asarray(homes[self._is_direct[homes] & self._evidence.is_common[homes]])
