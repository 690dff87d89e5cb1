"""The envelope models of a range of feeders and of their cells.

`cells` and `feeders` are int32 arrays of local indices, and outputs are written for those alone.
The models are immutable: equal arguments give equal results.
"""

from collections.abc import Callable
from typing import Final

import numpy as np

from cellvpp.arrays import BoolArray, Float32Array, Int32Array
from cellvpp.envelopes import cell_kernels, feeder_kernels
from cellvpp.envelopes.assembly import assemble_arrays, reserve_defaults
from cellvpp.envelopes.cell_kernels import CellArrays
from cellvpp.envelopes.curves import CURVE_SIZE
from cellvpp.envelopes.feeder_kernels import FeederArrays, FeederState
from cellvpp.envelopes.grants import Demand, get_voltage_band_pu
from cellvpp.envelopes.planning import Planning, Policy
from cellvpp.envelopes.solver import Method
from cellvpp.grid.model import Grid

__all__ = [
    "CURVE_SIZE",
    "CellModel",
    "Demand",
    "FeederModel",
    "allocate_hierarchy",
    "build_models",
    "get_voltage_band_pu",
]

_CELL_METHODS: Final[dict[Policy, Method]] = {
    "proportional": Method(8, 3),
    "equal": Method(8, 3, equalize=True),
    "max-total": Method(100, 40, maximize=True),
}
_FEEDER_METHODS: Final[dict[Policy, Method]] = {
    "proportional": Method(40, 0),
    "equal": Method(40, 0),
    "max-total": Method(400, 0, maximize=True),
}


class CellModel:
    """Keeps a cell's LV network within limits for any terminal voltage in its granted band."""

    def __init__(self, arrays: CellArrays, planning: Planning) -> None:
        self.arrays = arrays
        self.method = _CELL_METHODS[planning.policy]
        self.default_limits_w = arrays.default_limits_w
        self.default_grants = arrays.default_grants
        self.load_bound_w = planning.compute_load_bound_w(np.diff(arrays.network.connection_start))

    def compute_curves(self, demand: Demand, cells: Int32Array, curves: Float32Array) -> None:
        """Write each cell's row of `curves`, of shape (cells, CURVE_SIZE)."""
        cell_kernels.trace_curves(self.arrays, self.method, demand, cells, curves)

    def allocate(
        self, demand: Demand, grants: Int32Array, cells: Int32Array, limits_w: Int32Array
    ) -> None:
        """Write limits that fit `grants`, from each default up to max(default, request)."""
        cell_kernels.allocate_limits(self.arrays, self.method, demand, grants, cells, limits_w)

    def check_fit(self, limits_w: Int32Array, grants: Int32Array, cells: Int32Array) -> BoolArray:
        """Return whether every combination of powers within `limits_w` is safe under `grants`."""
        least_grants = cell_kernels.compute_least_grants(
            self.arrays.network, self.arrays.squared_ratio, limits_w, cells
        )
        return np.logical_and.reduce(least_grants <= grants.take(cells, axis=1))

    def find_binding_constraints(
        self,
        demand: Demand,
        limits_w: Int32Array,
        grants: Int32Array,
        cell: int,
        get_bus_name: Callable[[int], str],
    ) -> list[str]:
        """Name what keeps each home of `cell` under its request."""
        start, stop = self.arrays.network.connection_start[cell : cell + 2]
        short = (limits_w[:, start:stop] < demand.request_w[:, start:stop]).any(axis=0)
        return ["network" if value else "request" for value in short]


class FeederModel:
    """Keeps each cell's terminal voltage in its band with every cell at its full budget."""

    def __init__(self, arrays: FeederArrays, planning: Planning) -> None:
        self.arrays = arrays
        self.method = _FEEDER_METHODS[planning.policy]
        self.default_grants = arrays.default_grants
        self._state = FeederState(
            np.empty_like(arrays.default_grants[:2]), np.empty_like(arrays.default_root_va)
        )

    def allocate(
        self,
        curves: Float32Array,
        rating_factor: Float32Array,
        feeders: Int32Array,
        grants: Int32Array,
    ) -> None:
        """Write grants that fit, each at least the default grant."""
        feeder_kernels.allocate_grants(
            self.arrays, self.method, curves, rating_factor, feeders, grants
        )

    def check_fit(
        self, grants: Int32Array, rating_factor: Float32Array, feeders: Int32Array
    ) -> BoolArray:
        """Return whether each feeder can honour all its `grants` at once."""
        return feeder_kernels.check_grants(self.arrays, grants, rating_factor, feeders, self._state)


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
    feeder_model.allocate(curves, np.ones(len(feeders), np.float32), feeders, grants)
    cell_model.allocate(demand, grants, cells, limits_w)
    return limits_w, grants


def build_models(grid: Grid, planning: Planning) -> tuple[FeederModel, CellModel]:
    """Build both models, with defaults. Raise `InputError` if `grid` is unsafe with no devices."""
    feeder_arrays, cell_arrays = assemble_arrays(grid, planning)
    homes = grid.homes
    ceiling_w = np.stack(
        [
            np.minimum(homes.battery_w + homes.solar_w, round(1000 * planning.default_export_kw)),
            np.minimum(
                homes.battery_w + homes.ev_charger_w, round(1000 * planning.default_import_kw)
            ),
        ]
    )
    divisor = 10 if planning.policy == "max-total" else 2
    request_w = ceiling_w * divisor
    equal = Planning(policy="equal")
    limits_w, _ = allocate_hierarchy(
        FeederModel(feeder_arrays, equal),
        CellModel(cell_arrays, equal),
        Demand(request_w, request_w),
    )
    feeder_arrays, cell_arrays = reserve_defaults(feeder_arrays, cell_arrays, limits_w // divisor)
    return FeederModel(feeder_arrays, planning), CellModel(cell_arrays, planning)
