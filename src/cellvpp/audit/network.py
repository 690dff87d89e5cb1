"""Checks solved power flows of one shard: their convergence, voltages and ratings."""

from collections.abc import Callable, Iterator
from functools import cache

import numpy as np

from cellvpp.arrays import Float32Array
from cellvpp.audit.power_flow import Solution
from cellvpp.audit.ratings import RatingChecker
from cellvpp.audit.records import ViolationKind
from cellvpp.audit.voltage import NetworkLimits, VoltageChecker
from cellvpp.grid.model import Grid


class NetworkChecker:
    def __init__(
        self, grid: Grid, limits: NetworkLimits, compute_load_only_pu: Callable[[], Float32Array]
    ) -> None:
        self._grid, self._limits = grid, limits
        self.voltages = VoltageChecker(grid, limits, compute_load_only_pu)
        self.diverged_count = 0  # of feeder solutions
        self._cell_ratings = RatingChecker(grid.lv, "cell", grid.first_cell)
        self._feeder_ratings = RatingChecker(grid.mv, "feeder", grid.first_feeder)

    @property
    def peak_loading(self) -> float:
        return max(self._cell_ratings.peak_loading, self._feeder_ratings.peak_loading)

    def find_violations(
        self,
        solution: Solution,
        feeders: range,
        source_pu: Float32Array,
        solve_load_only: Callable[[], Solution],
        checks_feeder_ratings: bool = True,
    ) -> Iterator[tuple[ViolationKind, int, str]]:
        """Yield the kind, the count and the worst case of each check. A count can be zero.

        `solve_load_only` solves the same case with every envelope at zero.
        """
        grid, solve_load_only = self._grid, cache(solve_load_only)
        count, detail = self.voltages.check_feeders(solution, feeders, source_pu)
        if solution.has_diverged.any():
            self.diverged_count += int(np.count_nonzero(solution.has_diverged))
            diverged = np.flatnonzero(solution.has_diverged & ~solve_load_only().has_diverged)
            if len(diverged):
                count, feeder = max(count, len(diverged)), grid.first_feeder + diverged[0]
                detail = f"the power flow of feeder {feeder} does not converge"
        yield "voltage", count, detail
        if not self._limits.thermal_limits:
            return
        cell_start = grid.mv.connection_start
        cells = range(cell_start[feeders.start], cell_start[feeders.stop])
        finding = self._cell_ratings.check_trees(
            solution.lv.current_pu, cells, lambda: solve_load_only().lv.current_pu
        )
        yield "overload", *finding
        if checks_feeder_ratings:
            finding = self._feeder_ratings.check_trees(
                solution.mv.current_pu, feeders, lambda: solve_load_only().mv.current_pu
            )
            yield "overload", *finding
