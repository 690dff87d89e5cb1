"""The coupling between the sequences of untransposed MV branches.

A conductor with the true unit phasor u responds to the zero, positive and negative sequence by
u^2, 1 and conj(u^2), relative to its own no-load voltage. Element [a, b] of a *coupling* is the
voltage of sequence a per current of sequence b. Its diagonal is zero.
"""

from typing import Final

import numpy as np

from cellvpp.grid.model import Grid
from cellvpp.grid.transposition import split_asymmetry
from cellvpp.numerics.arrays import PHASORS, BoolArray, ComplexArray, Float64Array

_ROTATION: Final = np.outer(PHASORS.conj(), PHASORS)
_HAS_ZERO_SEQUENCE: Final = np.logical_or.outer(np.arange(3) == 0, np.arange(3) == 0)


def compute_couplings_pu(grid: Grid) -> ComplexArray:
    """Return each MV branch's coupling, of shape (buses, 3, 3)."""
    _, asymmetry_pu = split_asymmetry(grid.mv)
    if not asymmetry_pu.any():
        return np.zeros((len(asymmetry_pu), 3, 3), np.complex128)
    shifts_deg = [np.resize(each, len(asymmetry_pu)) for each in grid.grounding.get_shifts_deg()]
    responses = _list_responses((PHASORS * np.exp(1j * np.radians(shifts_deg).T)) ** 2)
    return np.asarray(responses.conj().mT @ (asymmetry_pu * _ROTATION) @ responses / 3)


def bound_couplings_pu(couplings_pu: ComplexArray) -> tuple[Float64Array, Float64Array]:
    """Return the most that a phase moves per positive-sequence current, and per the two others."""
    by_current_pu = abs(couplings_pu).sum(axis=1)
    return by_current_pu[:, 1], by_current_pu[:, 0] + by_current_pu[:, 2]


def refer_couplings_pu(
    couplings_pu: ComplexArray, turns: ComplexArray, has_phases: BoolArray, has_ground: BoolArray
) -> tuple[ComplexArray, ComplexArray]:
    """Return the impedance between the ports' phases, and the couplings that it omits.

    The other arguments have shape (buses,). A port's u^2 is that of its phase times `turns`, where
    `has_phases`. The ports share one zero sequence where `has_ground`.
    """
    is_exact = has_phases[:, None, None] & (has_ground[:, None, None] | ~_HAS_ZERO_SEQUENCE)
    responses = _list_responses(np.outer(turns, PHASORS**2))
    impedance_pu = responses @ (couplings_pu * is_exact) @ responses.conj().mT / 3
    return impedance_pu, couplings_pu * ~is_exact


def _list_responses(squares: ComplexArray) -> ComplexArray:
    """Return an array of shape (buses, phases, sequences) for the u^2 of each phase."""
    return np.stack([squares, np.ones_like(squares), squares.conj()], axis=2)
