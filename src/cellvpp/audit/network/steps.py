"""Checks each physics step of one shard on its true network.

An excursion or an overload is one violation, by the first rule that it breaks.
"""

from collections.abc import Callable, Iterator
from typing import Final

import numpy as np

from cellvpp.audit.network import means
from cellvpp.audit.network.conditions import HISTORY_S, Conditions
from cellvpp.audit.network.curves import MAX_LAG_S
from cellvpp.audit.network.excursions import (
    Excursion,
    ExcursionTracker,
    Observation,
    record_excursions,
)
from cellvpp.audit.network.feeder import Failure, Feeder
from cellvpp.audit.network.feeder_step import FeederStep
from cellvpp.audit.network.load_bounds import ExitCounter
from cellvpp.audit.network.load_step import LoadStepChecker
from cellvpp.audit.network.relief import compute_relief_pu, find_relievable
from cellvpp.audit.network.screen import screen_solution
from cellvpp.audit.network.shard import ShardNetwork
from cellvpp.audit.power_flow import Injections, Solution
from cellvpp.audit.recorder import Recorder
from cellvpp.audit.tap_changers import LoadAloneTaps
from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.audit.voltage import TOLERANCE_PU, VoltageRange
from cellvpp.numerics.arrays import EXPORT, BoolArray, Float32Array, Float64Array

MAX_RELIEVABLE_S: Final = 30.0
_PROBE_PERIOD_S: Final = 2.0  # a probe for relief costs a power flow for each corner
_EMERGENCY_CONTEXT: Final = "and beyond the emergency band, within the change bound"
_LOAD_STEP_CONTEXT: Final = "after one change of one home's load, within the reserve"


class StepChecker:
    def __init__(
        self, network: ShardNetwork, powers: HomePowers, state: ControllerState, recorder: Recorder
    ) -> None:
        self._network, self._powers, self._state, self._recorder = network, powers, state, recorder
        grid = network.grid
        self.voltages = VoltageRange(grid.cell_count)
        self._interval_voltages = VoltageRange(grid.cell_count)
        self._interval_range_pu = (np.inf, -np.inf)
        self._mean_voltages, self._window = VoltageRange(grid.cell_count), means.MeanWindow(grid)
        self.excursions, self._overloads = ExcursionTracker(), ExcursionTracker()
        self._mv_excursions = ExcursionTracker()
        self._exits = ExitCounter(grid, network.limits.change)
        self._load_steps = LoadStepChecker(network, state.default_w)
        self._load_alone_taps = LoadAloneTaps(grid) if grid.regulators.tap_step.any() else None
        self._relief_pu = np.zeros((2, grid.cell_count))  # by all homes, and by direct homes
        self._next_probe_s = np.zeros(grid.cell_count)
        self._time_s = self._elapsed_s = self.peak_loading = 0.0
        self.step_count = self.diverged_count = self.excused_count = self.exit_count = 0

    def start_step(
        self, injections: Injections, load_var: Float32Array, now_s: float
    ) -> Iterator[Failure]:
        """`load_var` is the part of `injections.reactive_var` that no device exports."""
        powers, history, time_s = self._powers, self._network.history, self._recorder.get_time_s()
        load_w = powers.load_w.astype(np.float32)
        active_w = -load_w
        if len(homes := self._network.world.noncompliant_homes):
            allowed_w = np.maximum(self._state.applied_w[EXPORT, homes], active_w[homes])
            active_w[homes] += (injections.active_w[homes] - allowed_w).clip(min=0)
        load_alone = injections._replace(active_w=active_w, reactive_var=load_var)
        if self._load_alone_taps:
            load_alone = self._load_alone_taps.advance_to(now_s, load_alone)
        history.append_conditions(Conditions(load_w, load_alone, injections.taps), now_s)
        self._load_steps.sample_powers(injections)
        self.exit_count += self._exits.count_new_exits(history)
        if self._window.duration_s >= means.WINDOW_S:
            yield from self._close_window()
        self._elapsed_s, self._time_s = time_s - self._time_s, time_s
        self._window.duration_s += self._elapsed_s
        self.step_count += time_s > 0
        record_excursions(self._recorder, self.excursions.advance_to(time_s))
        self._overloads.advance_to(time_s)
        self._mv_excursions.advance_to(time_s)

    def check_feeders(
        self, solution: Solution, injections: Injections, feeders: range
    ) -> Iterator[Failure]:
        network, cells = self._network, self._network.get_cells(feeders)
        for voltages in (self.voltages, self._interval_voltages):
            voltages.add_extremes(cells, solution.extremes_pu[:, cells])
        self._window.add_voltages(solution.lv.voltage_pu, cells, self._elapsed_s)
        self.diverged_count += int(np.count_nonzero(solution.has_diverged))
        suspects, peak_loading = screen_solution(
            network.grid, network.screen_limits, solution, feeders
        )
        self.peak_loading = max(self.peak_loading, peak_loading)
        for feeder in map(network.get_feeder, suspects):
            step = FeederStep(network, feeder, injections)
            if not step.load_alone.has_diverged:
                yield from self._check_voltages(step, injections)
                yield from self._check_mv_voltages(step)
                yield from self._check_ratings(step)

    def pop_interval_range_pu(self) -> tuple[float, float]:
        """Return the range since the previous call, or the same again if nothing was checked."""
        if (range_pu := self._interval_voltages.compute_overall_pu())[0] < np.inf:
            self._interval_range_pu = range_pu
            self._interval_voltages = VoltageRange(self._network.grid.cell_count)
        return self._interval_range_pu

    def flush_records(self) -> Iterator[Failure]:
        """Record the open excursions, and check a window that lacks only its last step."""
        record_excursions(self._recorder, self.excursions.open_excursions)
        if self._window.duration_s + self._elapsed_s >= means.WINDOW_S:
            yield from self._close_window()

    def compute_mean_range_pu(self) -> tuple[float, float]:
        """Return the extremes of the complete windows, or else of the one that has begun."""
        range_pu = self._mean_voltages.compute_overall_pu()
        if range_pu[0] == np.inf and self._window.duration_s:
            extremes_pu = self._window.compute_extremes_pu()
            return float(extremes_pu.min()), float(extremes_pu.max())
        return range_pu

    def _check_voltages(self, step: FeederStep, injections: Injections) -> Iterator[Failure]:
        feeder = step.feeder
        is_relievable, is_direct = find_relievable(step.excess_pu, self._measure_relief_pu(step))
        excursions, is_too_far_out = {}, feeder.find_cells(step.is_violated & step.is_outside_band)
        for cell in np.flatnonzero(step.excess_pu > TOLERANCE_PU).tolist():
            flags = (bool(each[cell]) for each in (is_relievable, is_direct, is_too_far_out))
            observation = Observation(True, *flags)
            excursion = excursions[cell] = self.excursions.observe_cell(feeder, cell, observation)
            if step.excess_pu[cell] > excursion.depth_pu:
                excursion.depth_pu = float(step.excess_pu[cell])
                excursion.voltage_pu, excursion.load_alone_pu = step.get_deepest_voltages_pu(cell)

        def select_unreported(is_selected: Callable[[Excursion], bool]) -> BoolArray:
            return step.is_outside_band & _select_unreported(feeder, excursions, is_selected)

        def iterate_rules() -> Iterator[tuple[BoolArray, str]]:
            polled_s = max(self._network.polled_response_s, MAX_RELIEVABLE_S)
            is_direct = select_unreported(lambda item: not item.observation.needs_polled_homes)
            is_polled = select_unreported(lambda item: item.observation.needs_polled_homes)
            may_lag = select_unreported(_may_lag)
            for mask, duration_s in ((is_direct, HISTORY_S), (is_polled, max(HISTORY_S, polled_s))):
                yield step.find_persistent(mask, duration_s, may_lag), _describe_history(duration_s)
            mask = step.find_emergencies(select_unreported(lambda _: True))
            yield mask, _EMERGENCY_CONTEXT
            mask = step.is_violated & select_unreported(lambda _: True)
            yield self._load_steps.find_unreserved(feeder, injections, mask), _LOAD_STEP_CONTEXT
            mask = select_unreported(lambda item: item.directly_relievable_s > MAX_RELIEVABLE_S)
            yield mask, f"and devices could have relieved it for over {MAX_RELIEVABLE_S:g} s"
            mask = select_unreported(lambda item: item.relievable_s > polled_s)
            yield mask, f"and polled homes could have relieved it for over {polled_s:g} s"

        for is_violated, context in iterate_rules():
            yield from _report_violations(step, excursions, is_violated, context)
        self.excused_count += sum(not item.is_violation for item in excursions.values())

    def _check_mv_voltages(self, step: FeederStep) -> Iterator[Failure]:
        """MV buses are timed apart from their first cell, so neither hides the other's excess."""
        feeder, network = step.feeder, self._network
        is_violated = step.is_violated & feeder.is_mv_voltage
        if not is_violated.any():
            return
        excursion = self._mv_excursions.observe_cell(feeder, 0, Observation(is_beyond=True))
        polled_s = network.polled_response_s * bool(network.is_polled[feeder.homes].any())
        history_s, max_duration_s = max(HISTORY_S, polled_s), max(MAX_RELIEVABLE_S, polled_s)

        def iterate_rules() -> Iterator[tuple[BoolArray, str]]:
            is_persistent = step.find_persistent(is_violated, history_s, _may_lag(excursion))
            yield is_persistent, _describe_history(history_s)
            yield step.find_emergencies(is_violated), _EMERGENCY_CONTEXT
            is_late = excursion.duration_s > max_duration_s
            yield is_violated & is_late, f"for over {max_duration_s:g} s"

        rules = iterate_rules()
        while not excursion.is_violation and (rule := next(rules, None)):
            yield from _report_violations(step, {0: excursion}, *rule)

    def _check_ratings(self, step: FeederStep) -> Iterator[Failure]:
        feeder, world = step.feeder, self._network.world
        is_overloaded = step.is_violated & ~feeder.is_voltage
        overloads = {
            cell: self._overloads.observe_cell(feeder, cell, Observation(is_beyond=True))
            for cell in np.flatnonzero(feeder.find_cells(is_overloaded)).tolist()
        }
        if not overloads:
            return
        if not world.has_wrong_records:  # no reading shows their effect on a current
            mask = is_overloaded & _select_unreported(feeder, overloads, lambda _: True)
            may_lag = _select_unreported(feeder, overloads, _may_lag)
            is_violated = step.find_persistent(mask, HISTORY_S, may_lag)
            yield from _report_violations(
                step, overloads, is_violated, _describe_history(HISTORY_S)
            )
        mask = _select_unreported(
            feeder, overloads, lambda item: item.duration_s > MAX_RELIEVABLE_S
        )
        context = f"for over {MAX_RELIEVABLE_S:g} s"
        yield from _report_violations(step, overloads, is_overloaded & mask, context)

    def _measure_relief_pu(self, step: FeederStep) -> Float64Array:
        """Return the relief of each cell by all homes and by direct homes, as (2, cells)."""
        network, cells, homes = self._network, step.feeder.cells, step.feeder.homes
        relief_pu, is_beyond = self._relief_pu[:, cells], step.excess_pu > TOLERANCE_PU
        if (is_beyond & (self._next_probe_s[cells] <= self._time_s)).any():
            self._next_probe_s[cells][is_beyond] = self._time_s + _PROBE_PERIOD_S
            relief_pu[:] = compute_relief_pu(network, step, self._powers, is_fixed=False)
            if (is_polled := network.is_polled[homes]).any():
                relief_pu[1] = compute_relief_pu(network, step, self._powers, is_fixed=is_polled)
        self._window.relief_pu_s[cells] += self._elapsed_s * relief_pu[0] * is_beyond
        return relief_pu

    def _close_window(self) -> Iterator[Failure]:
        window, grid = self._window, self._network.grid
        self._window, extremes_pu = means.MeanWindow(grid), window.compute_extremes_pu()
        self._mean_voltages.add_extremes(slice(None), extremes_pu)
        excess_pu = self._network.limits.normal.compute_excess_pu(extremes_pu)
        is_violated = find_relievable(excess_pu, window.relief_pu_s / window.duration_s)
        if is_violated.any():
            worst = int(np.argmax(excess_pu * is_violated))
            detail = (
                f"the 10-minute means of {grid.describe_element('cells', worst)} span "
                f"{extremes_pu[0, worst]:.4f} to {extremes_pu[1, worst]:.4f} pu, "
                "and devices could have relieved it"
            )
            yield Failure("voltage", int(is_violated.sum()), detail)


def _may_lag(excursion: Excursion) -> bool:
    return excursion.too_far_out_s <= MAX_LAG_S


def _describe_history(duration_s: float) -> str:
    return f"under every load and source of the last {duration_s:g} s"


def _select_unreported(
    feeder: Feeder, excursions: dict[int, Excursion], is_selected: Callable[[Excursion], bool]
) -> BoolArray:
    """Mark the constraints of the cells whose excursion `is_selected`, and is no violation yet."""
    mask = np.zeros(feeder.grid.cell_count, np.bool_)
    for cell, excursion in excursions.items():
        mask[cell] = not excursion.is_violation and is_selected(excursion)
    return np.asarray(mask[feeder.constraint_cells])


def _report_violations(
    step: FeederStep, excursions: dict[int, Excursion], is_violated: BoolArray, context: str
) -> Iterator[Failure]:
    if is_violated.any():
        for cell in np.flatnonzero(step.feeder.find_cells(is_violated)).tolist():
            excursions[cell].is_violation = True
        yield from step.feeder.describe_failures(is_violated, step.actual, step.load_alone, context)
