"""Gives each cell its own lease duration, so that a stopped cluster's export falls gradually."""

from typing import Final

import numpy as np

from cellvpp.arrays import Float64Array, Int32Array

# Of the longest extension. Setpoints expire first, and their fall must not coincide with a lapse.
_LEAST_EXTENSION_FRACTION: Final = 0.2


def compute_extensions_s(home_counts: Int32Array, longest_s: float) -> Float64Array:
    """Return the extension of each cell of a shard, such that its homes lapse at an even rate."""
    quantiles = (home_counts.cumsum() - home_counts / 2) / max(home_counts.sum(), 1)
    return np.asarray(longest_s * np.interp(quantiles, (0, 1), (_LEAST_EXTENSION_FRACTION, 1)))
