"""How the limits that polled homes fetch move their baseline after the offers.

Invariant: a polled home's baseline never comes from its meter reading, which precedes its newest
limits and the present weather. It comes from its reported powers, the limits that it holds or
fetches at its next poll, and the irradiance of its direct neighbours.
"""

import numpy as np

from cellvpp.control.cell.polled.devices import PolledDevices
from cellvpp.control.cell.polled.terms import PolledPowers, compute_baseline_w
from cellvpp.numerics.arrays import (
    UNKNOWN,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import borrowing_kernel, kernel
from cellvpp.numerics.vectorisation import narrow_int32
from cellvpp.protocol.forecast import compute_leads_s
from cellvpp.protocol.timing import Timing


class FetchedLimits:
    """Arrays have a column per polled home."""

    def __init__(self, devices: PolledDevices, timing: Timing, interval_s: float) -> None:
        self._devices, self._timing, self._interval_s = devices, timing, interval_s
        self._is_periodic = np.zeros(len(devices.homes), np.bool_)
        # As of the newest offers, and before each home's newest fetch.
        self._held_w, self._replaced_w = np.full((2, 2, len(devices.homes)), UNKNOWN, np.int32)

    def record_limits(self, limits_w: Int32Array, homes: Int64Array, gaps_s: Float64Array) -> None:
        """All hold `limits_w`. The `homes` have just fetched them, `gaps_s` after the last."""
        self._is_periodic[homes] = abs(gaps_s - self._interval_s) < 2 * self._timing.renewal_s
        for replaced_w, held_w, new_w in zip(self._replaced_w, self._held_w, limits_w, strict=True):
            previous_w = held_w.take(homes)
            replaced_w[homes] = np.where(previous_w == UNKNOWN, new_w.take(homes), previous_w)
        self._held_w = limits_w

    def select_limits_w(self, is_before_fetch: BoolArray) -> Int32Array:
        """Return the held limits, or for `is_before_fetch` those that the newest fetch replaced."""
        is_known = self._replaced_w != UNKNOWN
        return np.where(is_before_fetch & is_known, self._replaced_w, self._held_w)

    def add_movement(
        self,
        moved_w: Float32Array,
        powers: PolledPowers,
        sent_w: Int32Array,
        fetches_s: Float64Array,
    ) -> None:
        """Add to `moved_w`, (cells, steps), the baseline's movement at `compute_leads_s`.

        `fetches_s` has each home's last fetch and its next, of `sent_w`, counted from the offers.
        Devices follow a higher limit at once, and a lower one uniformly within `settle_s`.
        """
        leads_s, settle_s = compute_leads_s(self._timing), self._timing.margins.settle_s
        for is_next, limits_w in enumerate((self._replaced_w, sent_w)):
            sums_w = np.zeros(moved_w.shape)
            times = fetches_s[is_next], leads_s, float(settle_s)
            _sum_movements(self._devices.cells, powers, limits_w, times, bool(is_next), sums_w)
            moved_w += sums_w

    def estimate_early_polls_w(
        self, powers: PolledPowers, sent_w: Int32Array, is_leased: BoolArray
    ) -> Float64Array:
        """Return each cell's movement if the homes without a known period poll at any time."""
        fraction = min(compute_leads_s(self._timing)[-1] / self._interval_s, 1)
        change_w = _compute_movements_w(powers, sent_w, is_leased > self._is_periodic)
        return np.asarray(fraction * self._devices.sum_by_cell(change_w))


@borrowing_kernel
def _sum_movements(
    cells: Int64Array,
    powers: PolledPowers,
    limits_w: Int32Array,
    times: tuple[Float64Array, Float64Array, float],
    is_next: bool,
    sums_w: Float64Array,
) -> None:
    """Add the movement from a fetch that brings `limits_w` if `is_next`, or else replaced them.

    `times` has each home's fetch, the steps of `sums_w` (cells, steps) and the time to settle.
    """
    fetches_s, leads_s, settle_s = times
    for home, fetch_s in enumerate(fetches_s):
        if (-settle_s < fetch_s) & (fetch_s < leads_s[-1]):
            held_w = compute_baseline_w(powers, powers.limits_w, home)
            other_w = compute_baseline_w(powers, limits_w, home)
            is_lower = (abs(other_w) < abs(held_w)) == is_next
            for step in range(len(leads_s) * (other_w != held_w)):
                age_s = leads_s[step] - fetch_s
                fraction = min(max(age_s / max(settle_s, 1e-3) if is_lower else age_s >= 0, 0), 1)
                sums_w[cells[home], step] += (other_w - held_w) * (
                    fraction if is_next else 1 - fraction
                )


@kernel
def _compute_movements_w(
    powers: PolledPowers, limits_w: Int32Array, is_counted: BoolArray
) -> Float64Array:
    """Return how far `limits_w` move the baseline of each counted home."""
    change_w = np.empty(len(is_counted))
    for home in range(len(is_counted)):
        held_w = compute_baseline_w(powers, powers.limits_w, home)
        change_w[home] = (
            narrow_int32(compute_baseline_w(powers, limits_w, home) - held_w) * is_counted[home]
        )
    return change_w
