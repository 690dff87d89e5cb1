"""Fits each three-phase cell's margins for the nonlinear coupling of its phases.

A margin is a factor times the squared peak deviation of a bus. It is fitted in AC at the worst
corners of two boxes: no device power, and about the largest equal limits that the cell admits.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.ac.corners import Corner, CornerSearch, Target
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.extremes import Extremes, compute_extremes
from cellvpp.envelopes.safety.network import Network, get_branches
from cellvpp.grid.model import Forest
from cellvpp.numerics.arrays import IMPORT, Float64Array, Int32Array

_SAFETY_FACTOR: Final = 2.0  # over the highest factor found; see journal/ac-margins.md
_DIVERGENCE_FACTOR: Final = 0.125  # for a corner that has no AC solution
_MIN_SQUARED_PEAK: Final = 1e-5
_MAX_HALVING_COUNT: Final = 8
_MIN_RATING_MARGIN: Final = 0.005


class Calibration:
    """One cell. `no_load_pu` holds its highest and its lowest voltage at no load.

    Each pass of the withholding fits the cell again, so fits and corners are cached by input.
    """

    def __init__(
        self,
        forest: Forest,
        network: Network,
        planning: Planning,
        cell: int,
        no_load_pu: Float64Array,
    ) -> None:
        self._network, self._cell, self._no_load_pu = network, cell, no_load_pu
        self._search, self._branches = (
            CornerSearch(forest, cell, planning),
            get_branches(network, cell),
        )
        self._homes = slice(*forest.connection_start[cell : cell + 2])
        self._ratings_va = self._branches["rating_va"].copy()
        self._fitted_inputs: list[bytes] = []
        self._corners: dict[tuple[bytes, float, Target], Corner] = {}

    def fit_margins(self, largest_w: Int32Array, limits_w: Int32Array) -> None:
        """Set the margins for limits up to `largest_w`. `limits_w` is scratch space."""
        relaxed = self._branches["relaxation"], self._branches["is_rating_waived"]
        inputs = [each.tobytes() for each in (*relaxed, largest_w[:, self._homes])]
        if inputs == self._fitted_inputs:
            return
        self._fitted_inputs = inputs
        self._branches["rating_va"] = self._ratings_va
        self._network.unbalance_margin[self._cell] = 0
        box_w = limits_w[:, self._homes]
        box_w[:] = 0
        self._fit_box(limits_w)
        for halving_count in range(_MAX_HALVING_COUNT * largest_w[:, self._homes].any()):
            box_w[:] = largest_w[:, self._homes] >> halving_count
            if (self._measure_usage(bounds := self._bound_box(limits_w)) <= bounds.headroom).all():
                self._fit_box(limits_w)
                return

    def _find_corner(self, box_w: Int32Array, no_load_pu: float, target: Target) -> Corner:
        if (key := (box_w.tobytes(), no_load_pu, target)) not in self._corners:
            self._corners[key] = self._search.find_worst_corner(box_w, no_load_pu, target, [])
        return self._corners[key]

    def _bound_box(self, limits_w: Int32Array) -> Extremes:
        return compute_extremes(self._network, self._cell, limits_w, self._no_load_pu)

    def _measure_usage(self, bounds: Extremes) -> Float64Array:
        usage = bounds.deviation.transpose(1, 2, 0) - self._branches["relaxation"]
        return np.asarray(usage.max(axis=(0, 1)))

    def _fit_box(self, limits_w: Int32Array) -> None:
        """factor = (AC deviation - linear bound) / peak^2, with the bound at its limit."""
        network, box_w = self._network, limits_w[:, self._homes]
        margin = network.unbalance_margin[self._cell]
        factors, margin[:] = margin / _SAFETY_FACTOR, 0
        bounds = self._bound_box(limits_w)
        rise, drop = np.fmin(self._measure_usage(bounds).clip(0), bounds.headroom)
        edges_pu = np.sqrt([network.max_squared_pu - rise, network.min_squared_pu + drop]).tolist()
        for (side, phase), bus in np.ndenumerate(bounds.deviation.argmax(axis=1)):
            target, linear = Target(side, int(bus), phase), bounds.deviation[:, bus]
            corner = self._find_corner(box_w, edges_pu[side], target)
            factor = (corner.deviation - linear[side, phase]) / (
                linear.max() ** 2 + _MIN_SQUARED_PEAK
            )
            factors[side] = max(factors[side], factor if factor < np.inf else _DIVERGENCE_FACTOR)
        margin[:] = _SAFETY_FACTOR * factors
        self._fit_ratings(limits_w)

    def _fit_ratings(self, limits_w: Int32Array) -> None:
        """Lower the cell's ratings if the worst corner exceeds one that its bound keeps."""
        is_rated = ~self._branches["is_rating_waived"].any(axis=2)
        loading = self._bound_box(limits_w).loading * is_rated
        target = Target(*map(int, np.unravel_index(loading.argmax(), loading.shape)))
        box_w, lowest_pu = limits_w[:, self._homes], float(self._no_load_pu[IMPORT])
        current_va = self._find_corner(box_w, lowest_pu, target).current_va
        excess = (current_va * is_rated / self._branches["rating_va"][:, None]).max() - 1
        if excess > 0 and loading.max() <= 1:
            self._branches["rating_va"] /= 1 + _MIN_RATING_MARGIN + _SAFETY_FACTOR * excess
