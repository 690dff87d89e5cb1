"""Checks one feeder's box of limits against the voltage limits, by AC power flow.

A node is a phase of a leaf bus, in the MV tree or in a cell. Its severity is how far its squared
voltage is beyond a limit, and has shape (2, leaves, P), by direction.
"""

from collections.abc import Iterator
from functools import partial
from itertools import chain
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.arrays import IMPORT, BoolArray, ComplexArray, Float64Array, Int32Array
from cellvpp.envelopes.ac.corners import Corner, CornerSearch, Target
from cellvpp.envelopes.planning import Planning
from cellvpp.study.joining import JoinedFeeder

# Squared voltage left unused, for the difference between an imported network and its file.
RESERVE: Final = 3e-4
_RELATIVE_RESERVE: Final = 0.004  # of the deviation
_SIGNS: Final = np.array([1.0, -1.0])[:, None, None]


class Measurement(NamedTuple):
    severity: Float64Array  # includes the reserve
    current_va: Float64Array  # (buses,) on the MV base


class Verifier:
    """`source_pu` holds the highest and the lowest voltage of the MV buses at no load."""

    def __init__(self, feeder: JoinedFeeder, planning: Planning, source_pu: Float64Array) -> None:
        self._feeder, self._source_pu = feeder, source_pu
        self._search = CornerSearch(feeder.forest, 0, planning)
        self._limit_pu = np.array([planning.voltage_max_pu, planning.voltage_min_pu])[:, None, None]
        bus_count, phase_count, _ = feeder.forest.resistance_pu.shape
        inner_buses = np.delete(feeder.forest.parent, feeder.cell_roots)
        self._leaves: NDArray[np.intp] = np.setdiff1d(np.arange(bus_count), inner_buses)
        self._leaves_by_tree = np.split(
            np.arange(len(self._leaves)), self._leaves.searchsorted(feeder.cell_roots)
        )
        self._is_tracked = np.zeros((2, len(self._leaves), phase_count), np.bool_)
        self._worst_leaf = np.zeros((2, 1, phase_count), np.intp)
        self._starts: dict[tuple[int, int], list[ComplexArray]] = {}  # by direction and phase

    def compute_severity(self, voltage_pu: Float64Array) -> Float64Array:
        """Convert the highest and lowest voltage of each bus on its own base, (2, buses, P)."""
        return np.asarray(_SIGNS * (voltage_pu[:, self._leaves] ** 2 - self._limit_pu**2))

    def compute_tree_maxima(self, severity: Float64Array) -> Float64Array:
        """Return the maximum of the MV tree, then of each cell, of shape (2, 1 + cells, P)."""
        return np.stack(
            [severity[:, leaves].max(axis=1) for leaves in self._leaves_by_tree], axis=1
        )

    def track_worst_nodes(self, severity: Float64Array) -> None:
        """Include the worst LV node of each direction and phase in all later measurements."""
        mv_count = len(self._leaves_by_tree[0])
        self._worst_leaf = mv_count + severity[:, mv_count:].argmax(axis=1, keepdims=True)
        np.put_along_axis(self._is_tracked, self._worst_leaf, True, axis=1)

    def select_tree_maxima(self, severity: Float64Array) -> BoolArray:
        """Select the worst node of each direction, tree and phase."""
        is_selected = np.zeros_like(self._is_tracked)
        for leaves in self._leaves_by_tree:
            worst_leaf = leaves[severity[:, leaves].argmax(axis=1, keepdims=True)]
            np.put_along_axis(is_selected, worst_leaf, True, axis=1)
        return is_selected

    def measure_box(
        self,
        limits_w: Int32Array,
        is_target: BoolArray | bool = False,
        is_estimated: BoolArray | bool = False,
    ) -> Measurement:
        """Return the worst values over the corners of the tracked nodes and of `is_target`.

        Other nodes in `is_estimated` get a faster search that may miss their worst corner.
        """
        box_w, is_searched = limits_w[:, self._feeder.homes], self._is_tracked | is_target
        deviation = np.zeros(is_searched.shape)
        current_va = np.zeros(self._search.uniform_starts[0].shape)
        for direction, phase in np.ndindex(2, is_searched.shape[2]):
            leaves = np.flatnonzero(is_searched[direction, :, phase])
            buses = self._leaves[(is_estimated & ~is_searched)[direction, :, phase]]
            source_pu = float(self._source_pu[direction])
            estimate = partial(self._search.estimate_worst_corner, box_w, source_pu)
            estimates = (estimate(Target(direction, bus, phase)) for bus in buses.tolist())
            for corner in chain(self._search_leaves(box_w, direction, phase, leaves), estimates):
                change = corner.voltage_pu[self._leaves] ** 2 - self._source_pu[direction] ** 2
                np.maximum(deviation, _SIGNS * change, out=deviation)
                np.maximum(current_va, corner.current_va, out=current_va)
                if np.isinf(corner.deviation):
                    deviation[direction, :, phase] += 1.0
        square = _SIGNS * self._source_pu[:, None, None] ** 2 + (1 + _RELATIVE_RESERVE) * deviation
        square *= self._feeder.voltage_ratio[self._leaves, None] ** 2
        severity = square - _SIGNS * self._limit_pu**2 + RESERVE
        self.track_worst_nodes(severity)
        self._is_tracked |= is_target & self.select_tree_maxima(severity) & (severity > 0)
        return Measurement(severity, current_va.max(axis=1))

    def _search_leaves(
        self, box_w: Int32Array, direction: int, phase: int, leaves: NDArray[np.intp]
    ) -> Iterator[Corner]:
        """Search the worst leaf from every start, then `leaves` from the worst corner so far.

        A drop is always searched from full export too, whose reactive losses can cause the worst.
        """
        full_export = self._search.uniform_starts[: int(direction == IMPORT)]
        starts = self._search.uniform_starts + self._starts.get((direction, phase), [])
        max_deviation = -np.inf
        for bus in self._leaves[np.r_[self._worst_leaf[direction, :, phase], leaves]].tolist():
            corner = self._search.find_worst_corner(
                box_w, self._source_pu[direction], Target(direction, bus, phase), starts
            )
            if corner.deviation > max_deviation:
                max_deviation = corner.deviation
                self._starts[direction, phase] = [corner.effect]
                starts = [corner.effect, *full_export]
            yield corner
