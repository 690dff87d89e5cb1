"""The part of a three-phase branch's impedance that a transposed line does not have.

That *asymmetry* couples the sequences, so a balanced current causes an unbalanced voltage.
"""

from typing import Final

import numpy as np

from cellvpp.grid.model import Forest
from cellvpp.numerics.arrays import ComplexArray

_MIN_ASYMMETRY: Final = 1e-4  # of a matrix's largest element; less is rounding error


def compute_asymmetry(impedance: ComplexArray) -> ComplexArray:
    """Return `impedance`, of shape (buses, P, P), minus its mean over the phase rotations."""
    shifts = range(impedance.shape[1])
    asymmetry = impedance - np.mean([np.roll(impedance, shift, (1, 2)) for shift in shifts], axis=0)
    largest, scale = (abs(each).max(axis=(1, 2), keepdims=True) for each in (asymmetry, impedance))
    return np.asarray(asymmetry * (largest > _MIN_ASYMMETRY * scale))


def split_asymmetry(forest: Forest) -> tuple[Forest, ComplexArray]:
    """Return `forest` with transposed branches, and their asymmetry in per unit."""
    asymmetry_pu = compute_asymmetry(forest.resistance_pu + 1j * forest.reactance_pu)
    transposed = forest._replace(
        resistance_pu=(forest.resistance_pu - asymmetry_pu.real).astype(np.float32),
        reactance_pu=(forest.reactance_pu - asymmetry_pu.imag).astype(np.float32),
    )
    return transposed, asymmetry_pu
