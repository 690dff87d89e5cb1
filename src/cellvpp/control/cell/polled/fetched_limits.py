"""How the limits that polled homes fetch move their baseline after the offers.

Invariant: a polled home's baseline never comes from its meter reading, which precedes its newest
limits and the present weather. It comes from its reported powers, the limits that it holds or
fetches at its next poll, and the irradiance of its direct neighbours.
"""

import numpy as np

from cellvpp.control.cell.polled.devices import PolledDevices
from cellvpp.control.cell.polled.terms import PolledPowers
from cellvpp.numerics.arrays import UNKNOWN, BoolArray, Float32Array, Float64Array, Int32Array
from cellvpp.protocol.forecast import compute_leads_s
from cellvpp.protocol.timing import Timing


class FetchedLimits:
    """Arrays have a column per polled home."""

    def __init__(self, devices: PolledDevices, timing: Timing) -> None:
        self._devices, self._timing = devices, timing
        # As of the newest offers, and before each home's newest fetch.
        self._held_w, self._replaced_w = np.full((2, 2, len(devices.homes)), UNKNOWN, np.int32)

    def record_limits(self, limits_w: Int32Array, has_fetched: BoolArray) -> None:
        """The homes hold `limits_w`, which are new for those in `has_fetched`."""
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
            held = PolledPowers._make(values.take(homes, axis=-1) for values in powers)
            held_w = held.compute_power_w()
            other_w = held._replace(limits_w=limits_w.take(homes, axis=1)).compute_power_w()
            is_lower = (abs(other_w) < abs(held_w)) == is_next
            ages_s = leads_s[:, None] - times_s[homes]
            fractions = np.where(is_lower, ages_s / max(settle_s, 1e-3), ages_s >= 0).clip(0, 1)
            changes_w = (other_w - held_w) * (fractions if is_next else 1 - fractions)
            for step, change_w in enumerate(changes_w):
                moved_w[:, step] += np.bincount(self._devices.cells[homes], change_w, len(moved_w))
