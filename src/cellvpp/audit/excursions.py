"""Times each cell's voltage excursions, and finds those that devices could have relieved.

An excursion starts when any bus and phase of a cell is beyond a limit, whatever the cause. It ends
once the cell has stayed inside for `MIN_CLEAR_S`, so an oscillation is one excursion. Its duration
is its time beyond the limit. It is relievable while zero limits on the cell's feeder would end it,
or reduce it by `MIN_RELIEF_PU`.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Final

import numpy as np

from cellvpp.arrays import BoolArray, Float32Array, Int32Array
from cellvpp.audit.power_flow import Injections, PowerFlow, Solution
from cellvpp.audit.voltage import TOLERANCE_PU, NetworkLimits
from cellvpp.grid.model import Grid

MAX_RELIEVABLE_S: Final = 30.0
MIN_CLEAR_S: Final = 30.0
MIN_RELIEF_PU: Final = 0.002
_PROBE_INTERVAL_S: Final = 2.0  # a probe costs up to eight power flows


class ExcursionTimers:
    """Times one excursion per element. The caller sets the two masks after each `advance_to`."""

    def __init__(self, count: int) -> None:
        self.is_beyond, self.is_relievable = np.zeros((2, count), np.bool_)
        self.beyond_s, self.relievable_s, self._observed_s, self._cleared_s = np.zeros((4, count))

    def advance_to(self, span: slice, time_s: float) -> None:
        """The state of a physics step holds until the next step."""
        was_beyond = self.is_beyond[span]
        elapsed_s = (time_s - self._observed_s[span]) * was_beyond
        self.beyond_s[span] += elapsed_s
        self.relievable_s[span] += elapsed_s * self.is_relievable[span]
        self._observed_s[span] = self._cleared_s[span][was_beyond] = time_s
        has_ended = time_s - self._cleared_s[span] >= MIN_CLEAR_S
        self.beyond_s[span][has_ended] = self.relievable_s[span][has_ended] = 0


def _replace_active_power(injections: Injections, active_w: Float32Array) -> Injections:
    return injections._replace(active_w=active_w)


class ExcursionChecker:
    def __init__(
        self,
        grid: Grid,
        limits: NetworkLimits,
        load_w: Int32Array,
        limit_export: Callable[[Float32Array], Float32Array],
        replace_power: Callable[[Injections, Float32Array], Injections] = _replace_active_power,
    ) -> None:
        """`limit_export` returns what a net export would become under zero export limits."""
        self._grid, self._limits, self._load_w = grid, limits, load_w
        self._limit_export, self._replace_power = limit_export, replace_power
        self.longest_s = 0.0
        self._timers = ExcursionTimers(grid.cell_count)
        self._is_reported = np.zeros(grid.cell_count, np.bool_)
        self._next_probe_s = np.zeros(grid.cell_count)
        self._probe_flows: dict[int, PowerFlow] = defaultdict(lambda: PowerFlow(grid))

    def check_feeders(
        self, solution: Solution, injections: Injections, feeders: range, time_s: float
    ) -> tuple[int, str]:
        """Return the number of cells that have just passed `MAX_RELIEVABLE_S`, and the worst."""
        cell_start = self._grid.mv.connection_start
        cells = slice(cell_start[feeders.start], cell_start[feeders.stop])
        excess_pu = self._limits.compute_excess_pu(solution.extremes_pu[:, cells])
        is_beyond = excess_pu > TOLERANCE_PU
        timers, was_beyond = self._timers, self._timers.is_beyond[cells]
        if not (is_beyond | was_beyond).any():
            return 0, ""

        timers.advance_to(cells, time_s)
        self.longest_s = max(self.longest_s, float(timers.beyond_s[cells].max()))
        if (is_beyond & (~was_beyond | (self._next_probe_s[cells] <= time_s))).any():
            self._next_probe_s[cells] = time_s + _PROBE_INTERVAL_S
            timers.is_relievable[cells] = self._find_relievable(
                injections, feeders, cells, excess_pu
            )
        timers.is_beyond[cells] = is_beyond
        is_overdue = timers.relievable_s[cells] > MAX_RELIEVABLE_S
        is_new = is_overdue & is_beyond & ~self._is_reported[cells]
        self._is_reported[cells] = is_overdue & (self._is_reported[cells] | is_new)
        worst = cells.start + int(np.argmax(excess_pu * is_new))
        minimum_pu, maximum_pu = solution.extremes_pu[:, worst]
        cell = self._grid.describe_element("cells", worst)
        return int(np.count_nonzero(is_new)), (
            f"{cell} spans {minimum_pu:.4f} to {maximum_pu:.4f} pu, "
            f"and devices could have relieved it for over {MAX_RELIEVABLE_S:g} s"
        )

    def _find_relievable(
        self, injections: Injections, feeders: range, cells: slice, excess_pu: Float32Array
    ) -> BoolArray:
        relieved_pu = np.maximum(excess_pu - MIN_RELIEF_PU, 0)
        is_relievable = excess_pu <= TOLERANCE_PU
        for index, active_w in enumerate(self._iterate_limited_powers(injections.active_w)):
            probe = self._replace_power(injections, active_w)
            extremes_pu = self._probe_flows[index].try_solve_feeders(probe, feeders).extremes_pu
            is_relievable |= self._limits.compute_excess_pu(extremes_pu[:, cells]) <= relieved_pu
            if is_relievable.all():
                break
        return is_relievable

    def _iterate_limited_powers(self, active_w: Float32Array) -> Iterator[Float32Array]:
        """Yield the net export under each pattern of zero limits."""
        yield (without_export_w := self._limit_export(active_w))
        yield (without_import_w := np.maximum(active_w, -self._load_w, dtype=np.float32))
        if self._grid.lv.resistance_pu.shape[1] == 1:
            return
        # Export raises a home's own phase, and can lower the other two.
        for phase in range(3):
            is_on_phase = self._grid.lv.connection_phases >> phase & 1
            yield np.where(is_on_phase, without_export_w, without_import_w)
            yield np.where(is_on_phase, without_import_w, without_export_w)
