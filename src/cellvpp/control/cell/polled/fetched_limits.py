"""How the limits that polled homes fetch move their baseline after the offers.

Invariant: a polled home's baseline never comes from its meter reading, which precedes its newest
limits and the present weather. It comes from its reported powers, the limits that it holds or
fetches at its next poll, and the irradiance of its direct neighbours.
"""

import numpy as np

from cellvpp.control.cell.polled.devices import PolledDevices
from cellvpp.control.cell.polled.terms import PolledPowers
from cellvpp.numerics.arrays import (
    UNKNOWN,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.protocol.forecast import compute_leads_s
from cellvpp.protocol.timing import Timing


class FetchedLimits:
    """Arrays have a column per polled home."""

    def __init__(self, devices: PolledDevices, timing: Timing, interval_s: float) -> None:
        self._devices, self._timing, self._interval_s = devices, timing, interval_s
        self._is_periodic = np.zeros(len(devices.homes), np.bool_)
        # As of the newest offers, and before each home's newest fetch.
        self._held_w, self._replaced_w = np.full((2, 2, len(devices.homes)), UNKNOWN, np.int32)

    def record_limits(
        self, limits_w: Int32Array, has_fetched: BoolArray, gaps_s: Float64Array
    ) -> None:
        """The homes hold `limits_w`. Those in `has_fetched` got them `gaps_s` after the last."""
        is_periodic = abs(gaps_s - self._interval_s) < 2 * self._timing.renewal_s
        np.copyto(self._is_periodic, is_periodic, where=has_fetched)
        replaced_w = np.where(self._held_w == UNKNOWN, limits_w, self._held_w)
        np.copyto(self._replaced_w, replaced_w, where=has_fetched)
        self._held_w = limits_w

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
            times_s = fetches_s[is_next]
            homes = np.flatnonzero((-settle_s < times_s) & (times_s < leads_s[-1]))
            held_w, other_w = _compute_baselines_w(powers, limits_w, homes)
            is_lower = (abs(other_w) < abs(held_w)) == is_next
            ages_s = leads_s[:, None] - times_s[homes]
            fractions = np.where(is_lower, ages_s / max(settle_s, 1e-3), ages_s >= 0).clip(0, 1)
            changes_w = (other_w - held_w) * (fractions if is_next else 1 - fractions)
            for step, change_w in enumerate(changes_w):
                moved_w[:, step] += np.bincount(self._devices.cells[homes], change_w, len(moved_w))

    def estimate_early_polls_w(
        self, powers: PolledPowers, sent_w: Int32Array, is_leased: BoolArray
    ) -> Float64Array:
        """Return each cell's movement if the homes without a known period poll at any time."""
        homes = np.flatnonzero(is_leased > self._is_periodic)
        fraction = min(compute_leads_s(self._timing)[-1] / self._interval_s, 1)
        change_w = np.zeros(len(is_leased))
        change_w[homes] = np.diff(_compute_baselines_w(powers, sent_w, homes), axis=0)[0]
        return np.asarray(fraction * self._devices.sum_by_cell(change_w))


def _compute_baselines_w(
    powers: PolledPowers, limits_w: Int32Array, homes: Int64Array
) -> Float64Array:
    """Return the device power of `homes` inside their held limits, and inside `limits_w`."""
    held = PolledPowers._make(values.take(homes, axis=-1) for values in powers)
    other = held._replace(limits_w=limits_w.take(homes, axis=1))
    return np.array([held.compute_power_w(), other.compute_power_w()])
