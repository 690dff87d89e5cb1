"""The two tiers of allocation: curves go up, grants come down, and limits fill the grants.

`cells` and `feeders` are int32 arrays of local indices, and outputs are written for those alone.
Equal arguments give equal results. A model has scratch space, so it serves one thread at a time.
"""

from collections.abc import Mapping
from copy import copy
from typing import Final, Self

import numpy as np

from cellvpp.arrays import EXPORT, GRANT_ROW_COUNT, BoolArray, Float32Array, Int32Array, Int64Array
from cellvpp.envelopes.allocation import cells as cell_kernels
from cellvpp.envelopes.allocation import feeders as feeder_kernels
from cellvpp.envelopes.allocation.cells import CellArrays
from cellvpp.envelopes.allocation.curves import CURVE_SIZE, HALF_SIZE
from cellvpp.envelopes.allocation.feeders import FeederArrays, FeederLoading
from cellvpp.envelopes.allocation.problem import Method
from cellvpp.envelopes.binding import describe_binding_constraints, describe_full_branches
from cellvpp.envelopes.outlets import Outlets
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.grants import BAND, Demand
from cellvpp.envelopes.withholding import NO_WITHHOLDING, Withholding
from cellvpp.grid.model import NO_CAP, Grid

_FAIR_PRIORITIES: Final = (8.0, 1.0, 1 / 8)
_TOTAL_PRIORITIES: Final = (2.0, 1.0, 0.2)
_CELL_METHODS: Final[dict[str, Method]] = {
    "proportional": Method(_FAIR_PRIORITIES, 1, 0.15, 0.5),
    "equal": Method(_FAIR_PRIORITIES, 1, 0.15, 0.5, equalise=True),
    "max-total": Method(_TOTAL_PRIORITIES, 50, 0.005, 0.02, maximise=True),
}
_FEEDER_METHODS: Final[dict[str, Method]] = {
    "proportional": Method(_FAIR_PRIORITIES, 12, 0.01),
    "equal": Method(_FAIR_PRIORITIES, 12, 0.01),
    "max-total": Method(_TOTAL_PRIORITIES, 100, 0.002, maximise=True),
}


class CellModel:
    """Keeps a cell's LV network within limits for any terminal voltage in its granted band."""

    def __init__(
        self,
        arrays: CellArrays,
        planning: Planning,
        withholding: Withholding = NO_WITHHOLDING,
        cap_w: Int32Array | None = None,
        signed_defaults_w: Int32Array | None = None,
    ) -> None:
        """Homes store `signed_defaults_w`. `default_limits_w` has 0 in place of a negative one."""
        self.arrays, self.withholding = arrays, withholding
        self.cap_w = None if cap_w is None or cap_w.min() == NO_CAP else cap_w
        self.method = _CELL_METHODS[planning.policy]
        self.default_limits_w = arrays.default_limits_w
        self.signed_defaults_w = (
            self.default_limits_w if signed_defaults_w is None else signed_defaults_w
        )
        self.default_grants = arrays.default_grants

    def compute_curves(self, demand: Demand, cells: Int32Array, curves: Float32Array) -> None:
        """Write each cell's row of `curves`, of shape (cells, CURVE_SIZE)."""
        demand = self._mask_demand(demand)
        cell_kernels.trace_curves(self.arrays, self.method, demand, cells, curves)

    def allocate(
        self, demand: Demand, grants: Int32Array, cells: Int32Array, limits_w: Int32Array
    ) -> None:
        """Write limits that fit `grants`, from each default up to max(default, request)."""
        demand = self._mask_demand(demand)
        cell_kernels.allocate_limits(self.arrays, self.method, demand, grants, cells, limits_w)

    def compute_least_grants(self, limits_w: Int32Array, cells: Int32Array) -> Int64Array:
        """Return the least grants under which `limits_w` are safe, of shape (4, len(cells)).

        A cell with a positive limit in a withheld direction needs a band that no feeder grants.
        A negative limit needs as much as 0, because load may be zero.
        """
        if limits_w[EXPORT].min() < 0:
            limits_w = limits_w.clip(0)
        grants = np.empty((GRANT_ROW_COUNT, len(cells)), np.int64)
        network, squared_ratio = self.arrays.network, self.arrays.squared_ratio
        cell_kernels.compute_least_grants(network, squared_ratio, limits_w, cells, grants)
        if self.withholding.violations:
            is_forbidden = (~self.withholding.is_allowed & (limits_w != 0)).any(axis=0)
            is_unsafe = np.logical_or.reduceat(is_forbidden, network.connection_start[:-1])
            grants[BAND:, is_unsafe[cells]] = np.iinfo(np.int32).max
        return grants

    def evaluate_fit(
        self, limits_w: Int32Array, grants: Int32Array, cells: Int32Array
    ) -> BoolArray:
        """Return whether every combination of powers within `limits_w` is safe under `grants`."""
        rows_fit = self.compute_least_grants(limits_w, cells) <= grants.take(cells, axis=1)
        return np.asarray(rows_fit.all(axis=0))

    def find_binding_constraints(
        self,
        demand: Demand,
        limits_w: Int32Array,
        grants: Int32Array,
        cell: int,
        grid: Grid,
        ceilings_w: Mapping[str, Int32Array] | None = None,
        budget_causes: tuple[str, str] = ("", ""),
    ) -> list[str]:
        """Name what keeps each home of `cell` under its request. `ceilings_w` is keyed by cause."""
        caps_w = {} if self.cap_w is None else {"the connection's contractual cap": self.cap_w}
        return describe_binding_constraints(
            self.arrays,
            self.withholding,
            demand,
            limits_w,
            grants,
            cell,
            grid,
            {**(ceilings_w or {}), **caps_w},
            budget_causes,
        )

    def _mask_demand(self, demand: Demand) -> Demand:
        if self.cap_w is not None:
            demand = Demand(*(np.minimum(power_w, self.cap_w) for power_w in demand))
        if not self.withholding.violations:
            return demand
        return Demand(*(power_w * self.withholding.is_allowed for power_w in demand))


class FeederModel:
    """Keeps each cell's terminal voltage in its band with every cell at its full budget.

    The feeders of a substation are one tree. `rating_factor` has an element for each of them, but
    `feeders` and all results count trees.
    """

    def __init__(
        self, arrays: FeederArrays, planning: Planning, outlets: Outlets | None = None
    ) -> None:
        self.arrays, self.outlets = arrays, outlets
        feeder_count = outlets.source_start[-1] if outlets else len(arrays.root_rating_va)
        self.full_rating_factor = np.ones(feeder_count, np.float32)
        self.method = _FEEDER_METHODS[planning.policy]
        self.default_grants = arrays.default_grants
        self.is_withheld: BoolArray | None = None  # (2, cells) keeps its default budget

    def replace_arrays(self, arrays: FeederArrays) -> Self:
        """Return a copy of the model that uses `arrays`."""
        model = copy(self)
        model.arrays, model.default_grants = arrays, arrays.default_grants
        return model

    def allocate(
        self,
        curves: Float32Array,
        rating_factor: Float32Array,
        feeders: Int32Array,
        grants: Int32Array,
    ) -> None:
        """Write grants that fit, each at least the default grant."""
        root_factors, is_withheld = self._apply_derates(rating_factor)
        if is_withheld is not None:
            curves = curves.copy()
            curves[is_withheld.T.repeat(HALF_SIZE, axis=1)] = 0
        feeder_kernels.allocate_grants(
            self.arrays, self.method, curves, root_factors, feeders, grants
        )

    def compute_loading(
        self, grants: Int32Array, rating_factor: Float32Array, feeders: Int32Array
    ) -> FeederLoading:
        """Return arrays over all feeders and cells, of which the part of `feeders` is set."""
        rating_factor, is_withheld = self._apply_derates(rating_factor)
        loading = FeederLoading(
            np.zeros(len(rating_factor), np.bool_),
            np.empty((2, grants.shape[1]), np.int32),
            np.empty((2, len(rating_factor))),
        )
        feeder_kernels.check_grants(self.arrays, grants, rating_factor, feeders, loading)
        if is_withheld is not None:
            is_over = (is_withheld & (grants > self.default_grants)[:BAND]).any(axis=0)
            first_cells = self.arrays.network.connection_start[:-1]
            loading.fits[np.logical_or.reduceat(is_over, first_cells)] = False
        return loading

    def evaluate_fit(
        self, grants: Int32Array, rating_factor: Float32Array, feeders: Int32Array
    ) -> BoolArray:
        """Return whether each feeder can honour all its `grants` at once."""
        return self.compute_loading(grants, rating_factor, feeders).fits[feeders]

    def find_full_branches(
        self, grants: Int32Array, rating_factor: Float32Array, tree: int, grid: Grid
    ) -> list[tuple[str, str]]:
        """Name, for each cell of `tree` and each direction, the rating that bounds its budget."""
        self._apply_derates(rating_factor)
        return describe_full_branches(self.arrays, grants, tree, grid)

    def _apply_derates(self, rating_factor: Float32Array) -> tuple[Float32Array, BoolArray | None]:
        """Derate the `outlets`. Return each first branch's factor, and all withheld budgets."""
        if not self.outlets:
            return rating_factor, self.is_withheld
        is_withheld = self.outlets.apply_derates(
            self.arrays.network, self.default_grants, rating_factor
        )
        if self.is_withheld is not None:
            is_withheld |= self.is_withheld
        return self.outlets.select_root_factors(rating_factor), is_withheld


def allocate_hierarchy(
    feeder_model: FeederModel, cell_model: CellModel, demand: Demand
) -> tuple[Int32Array, Int32Array]:
    """Return the limits and the grants that the envelope loop converges to for `demand`."""
    grants = feeder_model.default_grants.copy()
    limits_w = np.empty_like(cell_model.default_limits_w)
    cells = np.arange(grants.shape[1], dtype=np.int32)
    feeders = np.arange(len(feeder_model.arrays.root_rating_va), dtype=np.int32)
    curves = np.empty((len(cells), CURVE_SIZE), np.float32)
    cell_model.compute_curves(demand, cells, curves)
    feeder_model.allocate(curves, feeder_model.full_rating_factor, feeders, grants)
    cell_model.allocate(demand, grants, cells, limits_w)
    return limits_w, grants
