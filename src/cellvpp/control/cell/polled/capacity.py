"""What polled homes can contribute to a block. Arrays have one column per home.

A limit is a fraction of the home's envelope or rating, so it depends on no reading that it hides.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.control.cell.polled.terms import PolledPowers
from cellvpp.market.endurance import BATTERY_EFFICIENCY
from cellvpp.market.offers import DOWN, HORIZONS_S, UP, map_fields
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    UNKNOWN,
    Float64Array,
    Int32Array,
)
from cellvpp.protocol.schedule import LIMIT_LEVEL_COUNT


class BlockCapacity(NamedTuple):
    powers: PolledPowers  # inside the envelopes that the homes hold
    limits_w: Int32Array  # (2, homes) the envelopes that they fetch next
    installed_w: Int32Array  # (2, homes)
    battery_w: Int32Array  # its preferred power
    stored_wh: Int32Array  # or `UNKNOWN`
    rated_wh: Int32Array
    usable_fraction: float  # of `rated_wh`, above the owners' mean reserve

    def select_homes(self, homes: slice) -> "BlockCapacity":
        def copy_columns(values: NDArray[Any]) -> NDArray[Any]:
            return values[..., homes].copy()

        powers = map_fields(copy_columns, self.powers)
        return BlockCapacity._make([powers, *map(copy_columns, self[1:-1]), self.usable_fraction])

    def compute_limits_w(self, side: int, level: Float64Array | float) -> list[Float64Array]:
        """Return the export and the import limit that remove `level` for a change to `side`."""
        powers, (export_w, import_w) = self.powers, self.limits_w
        if side == DOWN:
            limit_w = np.rint((1 - level) * np.minimum(export_w, self.installed_w[EXPORT]).clip(0))
            return [limit_w, limit_w * np.nan]
        largest_w = np.minimum(import_w, self.installed_w[IMPORT] + powers.counted_load_w)
        limit_w = powers.raise_import_limit_w(np.rint((1 - level) * largest_w))
        return [limit_w * np.nan, np.minimum(limit_w, import_w).clip(0)]

    def compute_sustained_w(self, side: int, horizon_s: Float64Array | float) -> Float64Array:
        """Return the magnitude of the change that each battery can hold for `horizon_s`."""
        powers, sign = self.powers, 1 if side == UP else -1
        energy_wh = self.stored_wh.clip(0) * BATTERY_EFFICIENCY
        if side == DOWN:
            energy_wh = (self.rated_wh * self.usable_fraction - self.stored_wh).clip(0)
            energy_wh *= self.stored_wh != UNKNOWN
        power_w = 3600 * energy_wh / np.clip(horizon_s, HORIZONS_S[0], None)
        # The baseline's own power uses the same energy.
        power_w = (power_w - sign * self.battery_w).clip(0) * (energy_wh > 0)
        return sign * (powers.compute_power_w(sign * power_w) - powers.compute_power_w())

    def compute_offers_w(self, side: int, horizon_s: float) -> tuple[Float64Array, Float64Array]:
        """Return the rows of `BlockOffers` by home. Limits add to batteries over `horizon_s`."""
        sign, levels = 1 if side == UP else -1, np.linspace(0, 1, LIMIT_LEVEL_COUNT)[:, None]
        battery_w = sign * self.compute_sustained_w(side, horizon_s)
        next_powers = self.powers._replace(limits_w=self.limits_w)
        limited_w = next_powers.clip_power_w(
            next_powers.compute_power_w(battery_w), *self.compute_limits_w(side, levels)
        )
        return (
            self.compute_sustained_w(side, np.array(HORIZONS_S)[:, None]),
            sign * (limited_w - self.powers.compute_power_w(battery_w)),
        )
