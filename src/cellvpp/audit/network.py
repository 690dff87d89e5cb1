"""Checks solved power flows of one shard: their convergence, voltages and ratings."""

from collections.abc import Callable, Iterator
from functools import cache, partial
from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import BoolArray, Float32Array
from cellvpp.audit.excursions import MAX_RELIEVABLE_S, ExcursionTimers
from cellvpp.audit.power_flow import Solution
from cellvpp.audit.ratings import RatingChecker, scale_reverse_currents
from cellvpp.audit.records import ViolationKind
from cellvpp.audit.sweeps import ComplexArray
from cellvpp.audit.voltage import LoadOnlyVoltages, NetworkLimits, VoltageChecker
from cellvpp.grid.model import Grid

_CELLS: Final = 0
_FEEDERS: Final = 1


class AssumedStep(NamedTuple):
    """The counterpart, within the stated assumptions, of a physics step that is outside them."""

    solve: Callable[[], Solution]
    time_s: float


class NetworkChecker:
    def __init__(
        self, grid: Grid, limits: NetworkLimits, iterate_load_only_pu: LoadOnlyVoltages
    ) -> None:
        self._grid, self._limits = grid, limits
        self.voltages = VoltageChecker(grid, limits, iterate_load_only_pu)
        self.diverged_count = 0  # of feeder solutions
        self._ratings = [
            RatingChecker(grid.lv, partial(grid.describe_element, "cells")),
            RatingChecker(grid.mv, partial(grid.describe_element, "feeders")),
        ]
        self._overload_timers = [
            ExcursionTimers(grid.cell_count),
            ExcursionTimers(grid.feeder_count),
        ]

    @property
    def peak_loading(self) -> float:
        return max(ratings.peak_loading for ratings in self._ratings)

    def find_violations(
        self,
        solution: Solution,
        feeders: range,
        source_pu: Float32Array,
        solve_load_only: Callable[[], Solution],
        checks_feeder_ratings: bool = True,
        assumed: AssumedStep | None = None,
    ) -> Iterator[tuple[ViolationKind, int, str]]:
        """Yield the kind, the count and the worst case of each check. A count can be zero.

        `solve_load_only` solves the same case with every envelope at zero. What does not also
        occur in `assumed` is no violation at once.
        """
        grid, solve_load_only = self._grid, cache(solve_load_only)
        if solution.has_diverged[feeders].all() and solve_load_only().has_diverged[feeders].all():
            self.diverged_count += len(feeders)  # two last sweeps are no solutions to compare
            return
        count, detail = self.voltages.check_feeders(
            solution, feeders, source_pu, assumed.solve if assumed else None
        )
        if solution.has_diverged.any():
            self.diverged_count += int(np.count_nonzero(solution.has_diverged))
            diverged = np.flatnonzero(solution.has_diverged & ~solve_load_only().has_diverged)
            if len(diverged):
                count = max(count, len(diverged))
                feeder = grid.describe_element("feeders", diverged[0])
                detail = f"the power flow of {feeder} does not converge"
        yield "voltage", count, detail
        if not self._limits.thermal_limits:
            return
        cell_start = grid.mv.connection_start
        cells = range(cell_start[feeders.start], cell_start[feeders.stop])
        yield "overload", *self._check_ratings(_CELLS, cells, solution, solve_load_only, assumed)
        if checks_feeder_ratings:
            finding = self._check_ratings(_FEEDERS, feeders, solution, solve_load_only, assumed)
            yield "overload", *finding

    def _check_ratings(
        self,
        side: int,
        trees: range,
        solution: Solution,
        solve_load_only: Callable[[], Solution],
        assumed: AssumedStep | None,
    ) -> tuple[int, str]:
        ratings, timers = self._ratings[side], self._overload_timers[side]
        span = slice(trees.start, trees.stop)
        evaluate_trees = partial(
            ratings.evaluate_trees,
            self._get_currents(solution, side),
            trees,
            lambda: self._get_currents(solve_load_only(), side),
        )
        if assumed is None:
            return evaluate_trees()

        def find_exempt() -> BoolArray:
            is_assumed_over = ratings.find_over_rating(
                self._get_currents(assumed.solve(), side), trees
            )
            return ~is_assumed_over & (timers.relievable_s[span] <= MAX_RELIEVABLE_S)

        timers.advance_to(span, assumed.time_s)
        finding = evaluate_trees(find_exempt)
        timers.is_beyond[span] = timers.is_relievable[span] = ratings.is_overloaded[span]
        return finding

    def _get_currents(self, solution: Solution, side: int) -> ComplexArray:
        derating = self._grid.substations.reverse_derating
        if side == _FEEDERS and derating.size:
            return scale_reverse_currents(solution.mv, derating)
        return (solution.lv, solution.mv)[side].current_pu
