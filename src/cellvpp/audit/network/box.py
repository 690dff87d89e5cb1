"""A box of device powers, and its corners.

Each home's device power S is in `-import_limit <= S <= max(export_limit + load, 0)`, within what
its devices can do. On a balanced grid the worst cases are all homes at the upper end, and all at
the lower end. With three phases, power on one phase can move another the opposite way, so every
combination of ends by phase is a corner.
"""

from typing import Any, Final, NamedTuple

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
from cellvpp.numerics.batches import Number, compute_sqrt, round_down, select_if_greater
from cellvpp.numerics.compiler import inline_kernel, noalias_kernel

# A corner is the sum of the bits of the homes at the upper end. The phases have the bits 1, 2, 4.
SINGLE_PHASE_BITS: Final = 7
POLYPHASE_BIT: Final = 8
ALL_BITS: Final = SINGLE_PHASE_BITS | POLYPHASE_BIT

_NO_INTEGERS, _NO_FLOATS = np.zeros(0, np.int32), np.zeros(0, np.float32)


class Box(NamedTuple):
    """Arrays have shape (homes,). The last three are empty if no home has that function."""

    home_bit: UInt8Array
    export_limit_w: Int32Array
    import_limit_w: Int32Array
    minimum_w: Int32Array  # of the devices
    maximum_w: Int32Array
    absorbed_var_per_kw: Int32Array = _NO_INTEGERS  # of net export inside the limit
    curve_var: Float32Array = _NO_FLOATS  # exported by volt-var response
    curve_va: Float32Array = _NO_FLOATS  # the rating of the running inverters with a curve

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
        return Box._make(array[homes] for array in self)

    def replace_arrays(self, **arrays: Any) -> "Box":
        """Like `_replace`, but ignore each value that is None."""
        return self._replace(**{name: each for name, each in arrays.items() if each is not None})

    def list_corners(self) -> list[int]:
        """Return all-import, then the mixed corners, then all-export."""
        present_bits = int(np.bitwise_or.reduce(self.home_bit))
        return sorted({corner & present_bits for corner in range(ALL_BITS + 1)})

    def build_corner(
        self, corner: int, conditions: Conditions, fractions: Float32Array = _NO_FLOATS
    ) -> Injections:
        """With `fractions`, the inverters export those of `curve_va` as var."""
        load_alone, box = conditions.load_alone, self
        if not len(fractions):
            box = self._replace(curve_va=_NO_FLOATS)
        loads = conditions.load_w, load_alone.active_w, load_alone.reactive_var
        active_w, reactive_var = np.empty((2, len(self.home_bit)), np.float32)
        _compute_corner(box, corner, loads, fractions, (active_w, reactive_var))
        return load_alone._replace(
            active_w=active_w, reactive_var=reactive_var, taps=conditions.taps
        )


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


@inline_kernel
def compute_injection(
    box: Box, home: int, is_upper: Number, load: tuple[Number, Number, Number], fraction: Number
) -> tuple[Number, Number]:
    """Return a home's net active and reactive export. `is_upper` is 1 or 0.

    `load` has the load, and the active and reactive export of load alone. The var of a curve has
    priority within `curve_va`, and a home whose limit is `DE_ENERGISED_W` exports none.
    """
    zero, (load_w, active_w, reactive_var) = np.float32(0), load
    export_limit_w = np.float32(box.export_limit_w[home])
    upper_w = min(max(export_limit_w + load_w, zero), np.float32(box.maximum_w[home]))
    curve_var = box.curve_var[home] if len(box.curve_var) else zero
    if len(box.curve_va):
        rating_va = box.curve_va[home] if box.export_limit_w[home] > DE_ENERGISED_W else zero
        ceiling_w = round_down(rating_va * compute_sqrt(np.float32(1) - fraction * fraction))
        if rating_va > 0:
            upper_w = min(upper_w, ceiling_w)
        curve_var = fraction * rating_va
    lower_w = max(-np.float32(box.import_limit_w[home]), np.float32(box.minimum_w[home]))
    active_w += select_if_greater(is_upper, zero, upper_w, lower_w)
    if len(box.absorbed_var_per_kw):
        var_per_w = np.float32(box.absorbed_var_per_kw[home]) * np.float32(1e-3)
        reactive_var -= var_per_w * max(min(active_w, export_limit_w), zero)
    return active_w, reactive_var + curve_var


@noalias_kernel
def _compute_corner(
    box: Box,
    corner: int,
    loads: tuple[Float32Array, Float32Array, Float32Array],
    fractions: Float32Array,
    exports: tuple[Float32Array, Float32Array],
) -> None:
    for home in range(len(box.home_bit)):
        is_upper = np.float32(box.home_bit[home] & corner != 0)
        load = loads[0][home], loads[1][home], loads[2][home]
        fraction = fractions[home] if len(fractions) else np.float32(0)
        exports[0][home], exports[1][home] = compute_injection(box, home, is_upper, load, fraction)
