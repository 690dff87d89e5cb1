"""The safety check of a round, which repeats the voltage math only for changed cells."""

import numpy as np

from cellvpp.arrays import BoolArray, Int32Array, Int64Array
from cellvpp.compiler import kernel
from cellvpp.envelopes.models import CellModel
from cellvpp.leases.image import NO_CEILING
from cellvpp.vectorisation import get_span


class FitCache:
    """A cell's least grant is kept with a copy of its limits and the revision of its model."""

    def __init__(
        self, model: CellModel, home_start: Int32Array, revision: Int64Array | None = None
    ) -> None:
        """The owner of `model` increments a cell's `revision` in place when that cell changes."""
        self._revision = np.zeros(len(home_start) - 1, np.int64) if revision is None else revision
        self._cached_revision = self._revision.copy()
        self._model = model
        self._home_start = home_start
        self._limits_w = np.zeros_like(model.default_limits_w)
        self._least_grants = np.zeros(model.default_grants.shape, np.int64)
        self._is_cached = np.zeros(len(home_start) - 1, np.bool_)

    def evaluate_fit(
        self, limits_w: Int32Array, grants: Int32Array, cells: Int32Array
    ) -> BoolArray:
        """Return the same as `CellModel.evaluate_fit`."""
        self._update_cells(limits_w, cells)
        return _compare_grants(self._least_grants, grants, cells)

    def compute_least_grants(self, limits_w: Int32Array) -> Int32Array:
        """Return every cell's least grant, within the range that a ledger can charge."""
        self._update_cells(limits_w, np.arange(len(self._is_cached), dtype=np.int32))
        return self._least_grants.clip(-NO_CEILING, NO_CEILING).astype(np.int32)

    def _update_cells(self, limits_w: Int32Array, cells: Int32Array) -> None:
        self._is_cached &= self._cached_revision == self._revision
        self._cached_revision[:] = self._revision
        changed = _store_changed(self._home_start, limits_w, cells, self._limits_w, self._is_cached)
        if len(changed):
            self._least_grants[:, changed] = self._model.compute_least_grants(limits_w, changed)


@kernel
def _compare_grants(least_grants: Int64Array, grants: Int32Array, cells: Int32Array) -> BoolArray:
    fits = np.ones(len(cells), np.bool_)
    for row in range(len(grants)):
        for index, cell in enumerate(cells):
            fits[index] &= least_grants[row, cell] <= grants[row, cell]
    return fits


@kernel
def _store_changed(
    home_start: Int32Array,
    limits_w: Int32Array,
    cells: Int32Array,
    cached_w: Int32Array,
    is_cached: BoolArray,
) -> Int32Array:
    """Copy the limits of `cells` into `cached_w`, and return the cells that were not there."""
    changed = np.empty_like(cells)
    changed_count = 0
    for cell in cells:
        has_changed = not is_cached[cell]
        for direction in range(2):
            for home in get_span(home_start, cell):
                has_changed |= cached_w[direction, home] != limits_w[direction, home]
                cached_w[direction, home] = limits_w[direction, home]
        is_cached[cell], changed[changed_count] = True, cell
        changed_count += has_changed
    return changed[:changed_count]
