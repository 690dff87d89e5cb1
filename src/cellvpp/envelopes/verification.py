"""Checks one feeder's box of limits against the voltage limits, by AC power flow.

A node is a leaf bus and a phase. Its severity is how far its squared voltage is beyond a limit, and
has shape (2, leaves, P), by direction.
"""

from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.arrays import IMPORT, BoolArray, ComplexArray, Float64Array, Int32Array
from cellvpp.envelopes.corners import Corner, CornerSearch, Target
from cellvpp.envelopes.joining import JoinedFeeder
from cellvpp.envelopes.planning import Planning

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
        self._leaves: NDArray[np.intp] = np.setdiff1d(np.arange(bus_count), feeder.forest.parent)
        self._is_tracked = np.zeros((2, len(self._leaves), phase_count), np.bool_)
        self._worst_leaf = np.zeros((2, 1, phase_count), np.intp)
        self._starts: dict[tuple[int, int], list[ComplexArray]] = {}  # by direction and phase

    def compute_severity(self, voltage_pu: Float64Array) -> Float64Array:
        """Convert the highest and lowest voltage of each bus on its own base, (2, buses, P)."""
        return np.asarray(_SIGNS * (voltage_pu[:, self._leaves] ** 2 - self._limit_pu**2))

    def track_worst_nodes(self, severity: Float64Array) -> None:
        """Include the worst node of each direction and phase in all later measurements."""
        self._worst_leaf = severity.argmax(axis=1, keepdims=True)
        np.put_along_axis(self._is_tracked, self._worst_leaf, True, axis=1)

    def measure_box(self, limits_w: Int32Array, is_target: BoolArray | bool = False) -> Measurement:
        """Return the worst values over the corners of the tracked nodes and of `is_target`."""
        box_w, is_searched = limits_w[:, self._feeder.homes], self._is_tracked | is_target
        deviation = np.zeros(is_searched.shape)
        current_va = np.zeros(self._search.uniform_starts[0].shape)
        for direction, phase in np.ndindex(2, is_searched.shape[2]):
            leaves = np.flatnonzero(is_searched[direction, :, phase])
            for corner in self._search_leaves(box_w, direction, phase, leaves):
                change = corner.voltage_pu[self._leaves] ** 2 - self._source_pu[direction] ** 2
                np.maximum(deviation, _SIGNS * change, out=deviation)
                np.maximum(current_va, corner.current_va, out=current_va)
                if np.isinf(corner.deviation):
                    deviation[direction, :, phase] += 1.0
        square = _SIGNS * self._source_pu[:, None, None] ** 2 + (1 + _RELATIVE_RESERVE) * deviation
        square *= self._feeder.voltage_ratio[self._leaves, None] ** 2
        severity = square - _SIGNS * self._limit_pu**2 + RESERVE
        self.track_worst_nodes(severity)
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
