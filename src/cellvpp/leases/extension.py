"""Gives each cell its own lease duration, so that a stopped cluster's export falls gradually."""

from typing import Final

import numpy as np

from cellvpp.numerics.arrays import Float64Array, Int32Array

# Of the longest extension. Setpoints expire first, and their fall must not coincide with a lapse.
_LEAST_EXTENSION_FRACTION: Final = 1 / 6


def compute_extensions_s(solar_counts: Int32Array, longest_s: float) -> Float64Array:
    """Return the extensions of a shard's cells, so that its solar systems lapse at an even rate."""
    quantiles = (solar_counts.cumsum() - solar_counts / 2) / max(solar_counts.sum(), 1)
    return np.asarray(longest_s * np.interp(quantiles, (0, 1), (_LEAST_EXTENSION_FRACTION, 1)))
