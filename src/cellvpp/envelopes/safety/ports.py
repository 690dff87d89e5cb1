"""The feeder phase of each cell's phase, and the coupling between cells whose angle is unknown."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.grid.model import Grid
from cellvpp.numerics.arrays import PHASORS, BoolArray, ComplexArray, Float64Array, Int64Array

_ANGLE_TOLERANCE: Final = 0.01  # radians


class Coupling(NamedTuple):
    """Impedances of the path to each MV bus, of shape (buses,)."""

    zero_pu: ComplexArray  # the zero sequence's magnitude, at the angle of the negative sequence
    spread_pu: Float64Array  # the magnitude of a negative sequence that can act with either sign
    is_mixed: BoolArray  # the ports' phases are only approximate

    def bound_effect(
        self, buses: Int64Array, rotation: ComplexArray, injected_va: complex
    ) -> Float64Array:
        """Return the most that they add to each side, (len(buses), 3, 2).

        `rotation` refers each injection to each phase. The zero sequence has an angle from 0 to 90
        degrees, or a delta winding blocks it.
        """
        current = (rotation * np.conj(injected_va))[..., None] * [1, -1]
        per_pu = np.hypot(current.real.clip(0), current.imag.clip(max=0))
        per_pu[self.is_mixed[buses]] = abs(injected_va)
        zero_pu, spread_pu = abs(self.zero_pu[buses, None, None]), self.spread_pu[buses, None, None]
        return np.asarray(zero_pu * per_pu + spread_pu * abs(injected_va))


def assign_port_phases(grid: Grid) -> tuple[Int64Array, BoolArray]:
    """Return each port's feeder phase, (cells, P), and the trees in which some port has none.

    A phase at the angle a exchanges negative sequence at 2a, so both halves of a centre-tapped
    winding are one phase. Angles count from a tree's first home, because only differences matter.
    Transformers that are 30 degrees apart make a tree mixed.
    """
    lv, cell_start, phase_count = grid.lv, grid.mv.connection_start, grid.lv.resistance_pu.shape[1]
    shifts_deg = np.transpose(
        [np.resize(s, grid.cell_count) for s in grid.supplies.get_shifts_deg()]
    )
    squares = (PHASORS * np.exp(1j * np.radians(shifts_deg * (phase_count > 1)))) ** 2
    masks = np.bitwise_or.reduceat(lv.connection_phases, lv.connection_start[:-1])
    is_used = masks[:, None] >> np.arange(3) & 1 > 0
    first = squares[cell_start[:-1], is_used[cell_start[:-1]].argmax(axis=1)]
    squares /= np.exp(1j * np.angle(first**3) / 3).repeat(np.diff(cell_start))[:, None]
    distances = abs(squares[..., None] - PHASORS**2)
    is_between = (is_used & (distances.min(axis=2) > _ANGLE_TOLERANCE)).any(axis=1)
    is_mixed = np.logical_or.reduceat(is_between, cell_start[:-1])
    return distances.argmin(axis=2)[:, :phase_count], is_mixed
