"""Both tiers at the planning bounds, which every default must keep.

`cells` and `feeders` are int32 arrays of local indices. A model has scratch space, so it serves one
thread at a time.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.safety.defaults import (
    CellArrays,
    FeederArrays,
    FeederLoading,
    check_grants,
    compute_least_grants,
)
from cellvpp.envelopes.safety.grants import BAND
from cellvpp.envelopes.withholding import NO_WITHHOLDING, Withholding
from cellvpp.numerics.arrays import EXPORT, GRANT_ROW_COUNT, BoolArray, Int32Array, Int64Array

# How many times a three-phase cell counts a limit's excess over the model's default.
_EXCESS_WEIGHT: Final = 2


class CellModel:
    """Keeps a cell's LV network within limits for any terminal voltage in its granted band."""

    def __init__(
        self,
        arrays: CellArrays,
        withholding: Withholding = NO_WITHHOLDING,
        signed_defaults_w: Int32Array | None = None,
    ) -> None:
        """Homes store `signed_defaults_w`. `default_limits_w` has 0 in place of a negative one."""
        self.arrays, self.withholding = arrays, withholding
        self.default_limits_w, self.default_grants = arrays.default_limits_w, arrays.default_grants
        self.signed_defaults_w = (
            self.default_limits_w if signed_defaults_w is None else signed_defaults_w
        )

    def compute_least_grants(self, limits_w: Int32Array, cells: Int32Array) -> Int64Array:
        """Return the least grants under which `limits_w` are safe, of shape (4, len(cells)).

        The margins for phase coupling are fitted to the model's defaults, and a few larger limits
        need more. So on three phases, the bands count every excess over a default twice.
        """
        grants = self.compute_fitted_grants(limits_w, cells)
        excess_w = (limits_w - self.default_limits_w).clip(0)
        if self.arrays.network.branches["resistance_pu"].shape[1] > 1 and excess_w.any():
            weighted_w = limits_w + (_EXCESS_WEIGHT - 1) * excess_w
            grants[BAND:] = self.compute_fitted_grants(weighted_w, cells)[BAND:]
        return grants

    def compute_fitted_grants(self, limits_w: Int32Array, cells: Int32Array) -> Int64Array:
        """Like `compute_least_grants`, for limits that are about equal within each cell.

        A cell with a positive limit in a withheld direction needs a band that no feeder grants.
        A negative limit needs as much as 0, because load may be zero.
        """
        if limits_w[EXPORT].min() < 0:
            limits_w = limits_w.clip(0)
        grants = np.empty((GRANT_ROW_COUNT, len(cells)), np.int64)
        compute_least_grants(self.arrays, limits_w, cells, grants)
        if self.withholding.violations:
            is_forbidden = (~self.withholding.is_default_allowed & (limits_w != 0)).any(axis=0)
            first_homes = self.arrays.network.connection_start[:-1]
            is_unsafe = np.logical_or.reduceat(is_forbidden, first_homes)
            grants[BAND:, is_unsafe[cells]] = np.iinfo(np.int32).max
        return grants

    def evaluate_fit(
        self, limits_w: Int32Array, grants: Int32Array, cells: Int32Array
    ) -> BoolArray:
        """Return whether every combination of powers within `limits_w` is safe under `grants`."""
        rows_fit = self.compute_least_grants(limits_w, cells) <= grants.take(cells, axis=1)
        return np.asarray(rows_fit.all(axis=0))


class FeederModel:
    """Keeps each cell's terminal voltage in its band. The feeders of a substation are one tree."""

    def __init__(self, arrays: FeederArrays) -> None:
        self.arrays, self.default_grants = arrays, arrays.default_grants

    def compute_loading(self, grants: Int32Array, feeders: Int32Array) -> FeederLoading:
        """Return arrays over all trees and cells, of which the part of `feeders` is set."""
        fits = np.zeros(self.arrays.source_squares.shape[1], np.bool_)
        loading = FeederLoading(fits, np.empty((2, grants.shape[1]), np.int32))
        check_grants(self.arrays, grants, feeders, loading)
        return loading

    def evaluate_fit(self, grants: Int32Array, feeders: Int32Array) -> BoolArray:
        """Return whether each tree can honour all its `grants` at once."""
        return self.compute_loading(grants, feeders).fits[feeders]
