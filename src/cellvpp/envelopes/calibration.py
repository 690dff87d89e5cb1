"""Computes each three-phase cell's margin for the nonlinear coupling of its phases.

The margin is a factor times the squared excursion of the voltage phasor, so it is monotone and
grows with the loading as the error does. The factor depends on the cell. It is fitted to AC worst
corners of boxes of very different shapes, each as large as the model admits.
"""

from collections.abc import Iterator
from itertools import product
from typing import Final, get_args

import msgspec
import numpy as np

from cellvpp.arrays import Float64Array, Int32Array
from cellvpp.envelopes.cell_kernels import CellArrays
from cellvpp.envelopes.corners import CornerSearch
from cellvpp.envelopes.extremes import compute_extremes
from cellvpp.envelopes.grants import BAND, BAND_UNIT_PU, Demand
from cellvpp.envelopes.hierarchy import CellModel
from cellvpp.envelopes.network import EXCURSION
from cellvpp.envelopes.planning import Planning, Policy
from cellvpp.errors import InputError
from cellvpp.grid.model import Forest

_INITIAL_FACTOR: Final = 0.25
_SAFETY_FACTOR: Final = 1.2  # over the highest factor that any box needs
_MIN_SAFETY_FACTOR: Final = 1.1
_MAX_ROUND_COUNT: Final = 30
_FITTED_CORNER_COUNT: Final = 2  # per phase and direction
_CHECKED_CORNER_COUNT: Final = 40


class Calibration:
    """`terminal_pu`, of shape (2, cells), is the highest and lowest voltage to calibrate at."""

    def __init__(
        self,
        forest: Forest,
        planning: Planning,
        arrays: CellArrays,
        terminal_pu: Float64Array,
        installed_w: Int32Array,
    ) -> None:
        self._forest, self._planning, self._network = forest, planning, arrays.network
        self._models = {
            policy: CellModel(arrays, msgspec.structs.replace(planning, policy=policy))
            for policy in get_args(Policy)
        }
        self._no_load_pu = terminal_pu * forest.voltage_ratio
        self._installed_w = installed_w
        self._request_w = np.zeros_like(installed_w)
        self._limits_w = np.zeros_like(installed_w)
        self._grants = np.full_like(arrays.default_grants, np.iinfo(np.int32).max)
        self._grants[BAND:] = terminal_pu * [[-1], [1]] / BAND_UNIT_PU

    def check_box(self, cell: int, limits_w: Int32Array) -> bool:
        """Return whether the AC corners of `limits_w` keep every limit."""
        search = CornerSearch(self._forest, cell, self._planning)
        _, current_va, deviation = self._measure_box(search, cell, limits_w, _CHECKED_CORNER_COUNT)
        highest, lowest = self._no_load_pu[:, cell] ** 2 + deviation * [1, -1]
        is_safe = self._network.min_squared_pu <= lowest and highest <= self._network.max_squared_pu
        return bool(is_safe and self._compute_loading(cell, current_va).max() <= 1)

    def _compute_loading(self, cell: int, current_va: Float64Array) -> Float64Array:
        rating_va = self._forest.rating_va[slice(*self._forest.bus_start[cell : cell + 2])]
        return current_va / rating_va * self._planning.thermal_limits

    def fit_margin(self, cell: int, is_demand_fixed: bool) -> None:
        """Set the cell's `unbalance_margin`, and lower any rating that a corner exceeds.

        The boxes depend on the margin, so this iterates. After one round the margin only grows.
        """
        search = CornerSearch(self._forest, cell, self._planning)
        margin = self._network.unbalance_margin[cell]
        buses = slice(*self._network.bus_start[cell : cell + 2])
        margin[:] = _INITIAL_FACTOR
        for round_index in range(_MAX_ROUND_COUNT):
            results = [
                self._measure_box(search, cell, box, _FITTED_CORNER_COUNT)
                for box in self._allocate_boxes(cell, is_demand_fixed)
            ]
            required, current_va, _ = (
                np.max(values, axis=0) for values in zip(*results, strict=True)
            )
            loading = self._compute_loading(cell, current_va)
            if (
                round_index
                and (_MIN_SAFETY_FACTOR * required <= margin).all()
                and loading.max() <= 1
            ):
                return
            proposed = np.minimum(_SAFETY_FACTOR * required, 4 * margin + _INITIAL_FACTOR)
            margin[:] = np.maximum(proposed, margin if round_index else 0.0)
            self._network.branches["rating_va"][buses] /= np.where(loading > 1, 1.005 * loading, 1)
            cells = np.array([cell], np.int32)
            model = self._models[self._planning.policy]
            if not model.check_fit(model.default_limits_w, self._grants, cells)[0]:
                return  # unsafe with no device power, which the caller reports by bus
        raise InputError(
            f"cell {cell} has no AC-safe margin after {_MAX_ROUND_COUNT} rounds of calibration; "
            "check its impedances and the planning bounds"
        )

    def _allocate_boxes(self, cell: int, is_demand_fixed: bool) -> Iterator[Int32Array]:
        """Yield limits for full requests under each policy, then for one-sided requests."""
        homes = slice(*self._network.connection_start[cell : cell + 2])
        phases = self._forest.connection_phases[homes]
        shapes = [(policy, np.ones((2, 1))) for policy in self._models]
        for policy in ("proportional", "max-total"):
            shapes += [(policy, side[:, None]) for side in np.eye(2)]
        for mask in range(1, 7):
            exports = phases & mask > 0
            shapes.append(("proportional", np.stack([exports, ~exports]).astype(np.float64)))
        if is_demand_fixed:
            shapes = [(self._planning.policy, np.ones((2, 1)))]
        demand = Demand(self._request_w, self._request_w)
        for policy, shape in shapes:
            self._request_w[:, homes] = self._installed_w[:, homes] * shape
            cells = np.array([cell], np.int32)
            self._models[policy].allocate(demand, self._grants, cells, self._limits_w)
            yield self._limits_w

    def _measure_box(
        self, search: CornerSearch, cell: int, limits_w: Int32Array, corner_count: int
    ) -> tuple[Float64Array, Float64Array, Float64Array]:
        """Return the required factors, each branch's highest current, and the worst deviations."""
        network, no_load_pu = self._network, self._no_load_pu[:, cell]
        box_w = limits_w[:, slice(*network.connection_start[cell : cell + 2])]
        is_leaf = network.branches["is_leaf"][slice(*network.bus_start[cell : cell + 2])]
        deviation = compute_extremes(network, cell, limits_w, no_load_pu).deviation
        required, worst, max_current_va = np.zeros(2), np.zeros(2), np.zeros(len(is_leaf))
        squared_excursion = deviation[EXCURSION] ** 2
        for direction, phase in product(range(2), range(3)):
            bound = (
                deviation[direction] - network.unbalance_margin[cell, direction] * squared_excursion
            )
            for bus in np.argsort(-deviation[direction, :, phase] * is_leaf)[:corner_count]:
                actual, current_va = search.find_worst_corner(
                    box_w, no_load_pu[direction], direction, bus, phase
                )
                factor = (actual - bound[bus, phase]) / (squared_excursion[bus, phase] + 1e-6)
                required[direction] = max(required[direction], factor)
                worst[direction] = max(worst[direction], actual)
                max_current_va = np.maximum(max_current_va, current_va)
        return required, max_current_va, worst
