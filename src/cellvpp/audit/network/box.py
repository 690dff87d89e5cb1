"""A box of device powers, and its corners.

Each home's device power S is in `-import_limit <= S <= max(export_limit + load, 0)`, within what
its devices can do. On a balanced grid the worst cases are all homes at the upper end, and all at
the lower end. With three phases, power on one phase can move another the opposite way, so every
combination of ends by phase is a corner.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.audit.network.conditions import Conditions
from cellvpp.audit.power_flow import Injections
from cellvpp.grid.model import Grid
from cellvpp.numerics.arrays import (
    DE_ENERGISED_W,
    EXPORT,
    IMPORT,
    PHASORS,
    Float32Array,
    Int32Array,
    UInt8Array,
)
from cellvpp.numerics.compiler import kernel

# A corner is the sum of the bits of the homes at the upper end. The phases have the bits 1, 2, 4.
SINGLE_PHASE_BITS: Final = 7
POLYPHASE_BIT: Final = 8
ALL_BITS: Final = SINGLE_PHASE_BITS | POLYPHASE_BIT


class Box(NamedTuple):
    """Arrays have shape (homes,)."""

    home_bit: UInt8Array
    export_limit_w: Int32Array
    import_limit_w: Int32Array
    minimum_w: Int32Array  # of the devices
    maximum_w: Int32Array
    absorbed_var_per_kw: Int32Array | None = None  # of net export inside the limit
    curve_var: Float32Array | None = None  # exported by volt-var response
    curve_va: Float32Array | None = None  # the rating of the running inverters with a curve

    @classmethod
    def from_ratings(cls, grid: Grid, limits_w: Int32Array) -> "Box":
        homes = grid.homes
        return cls(
            _assign_home_bits(grid),
            np.ascontiguousarray(limits_w[EXPORT]),
            np.ascontiguousarray(limits_w[IMPORT]),
            -homes.battery_w - homes.ev_charger_w,
            homes.battery_w + homes.solar_w,
        )

    def select_homes(self, homes: slice) -> "Box":
        return Box._make(None if array is None else array[homes] for array in self)

    def add_responses(self, fractions: Float32Array) -> "Box":
        """Export `fractions` of `curve_va` as var, which has priority within that rating.

        A home whose limit is `DE_ENERGISED_W` exports none.
        """
        if (rating_va := self.curve_va) is None:
            return self
        rating_va = rating_va * (self.export_limit_w > DE_ENERGISED_W)
        ceiling_w = np.where(rating_va > 0, rating_va * np.sqrt(1 - fractions**2), np.inf)
        maximum_w = np.minimum(self.maximum_w, ceiling_w).astype(np.int32)
        return self._replace(curve_var=fractions * rating_va, maximum_w=maximum_w)

    def list_corners(self) -> list[int]:
        """Return all-import, then the mixed corners, then all-export."""
        present_bits = int(np.bitwise_or.reduce(self.home_bit))
        return sorted({corner & present_bits for corner in range(ALL_BITS + 1)})

    def build_corner(self, corner: int, conditions: Conditions) -> Injections:
        load_alone = conditions.load_alone
        active_w = _compute_device_power_w(corner, conditions.load_w, *self[:5])
        active_w += load_alone.active_w
        reactive_var = load_alone.reactive_var
        if self.absorbed_var_per_kw is not None:
            var_per_w = np.multiply(self.absorbed_var_per_kw, 1e-3, dtype=np.float32)
            obedient_w = np.minimum(active_w, self.export_limit_w, dtype=np.float32)
            reactive_var = reactive_var - var_per_w * obedient_w.clip(min=0)
        if self.curve_var is not None:
            reactive_var = reactive_var + self.curve_var
        return load_alone._replace(active_w=active_w, reactive_var=reactive_var)


def _assign_home_bits(grid: Grid) -> UInt8Array:
    """Group homes by their feeder's phase, because every single-phase cell calls its own phase A.

    Opposite angles load the same phase of the feeder. Homes on only the second half of a
    centre-tapped winding still take the next bit, because they oppose the first half in their cell.
    """
    masks = grid.lv.connection_phases
    shifts_deg = [np.resize(row, grid.cell_count) for row in grid.supplies.get_shifts_deg()]
    if grid.lv.resistance_pu.shape[1] > 1 and np.any(shifts_deg):
        angles_deg = np.angle(PHASORS, deg=True)[:, None] + shifts_deg
        # The offset breaks the tie of a 30 degree shift in the same direction for every phase.
        phases = np.floor((angles_deg + 31) / 60).astype(np.int64) % 3
        phases = phases.repeat(np.diff(grid.lv.connection_start), axis=1)
        phases[1] += (masks == 2) & (phases[1] == phases[0])
        is_connected = masks >> np.arange(3)[:, None] & 1
        masks = np.bitwise_or.reduce(is_connected << phases % 3).astype(np.uint8)
    return np.where(masks & (masks - 1), np.uint8(POLYPHASE_BIT), masks)


@kernel
def _compute_device_power_w(
    corner: int,
    load_w: Float32Array,
    home_bit: UInt8Array,
    export_limit_w: Int32Array,
    import_limit_w: Int32Array,
    minimum_w: Int32Array,
    maximum_w: Int32Array,
) -> Float32Array:
    power_w = np.empty_like(load_w)
    for home in range(len(load_w)):
        upper_w = max(np.float32(export_limit_w[home]) + load_w[home], np.float32(0))
        upper_w = min(upper_w, np.float32(maximum_w[home]))
        lower_w = max(-np.float32(import_limit_w[home]), np.float32(minimum_w[home]))
        power_w[home] = upper_w if home_bit[home] & corner else lower_w
    return power_w
