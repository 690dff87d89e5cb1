"""The corners of the box of held envelopes, as injections for the power flow.

A home is at one of two ends: net export at its export limit, or its import limit on top of its
largest load. In a balanced grid the worst cases are all-export and all-import. With three phases a
home's import can raise another phase, so every combination of ends per phase is a corner.

The planning bound B(n) on n homes is concave. The k-th home, counted from its cell's weakest, draws
B(k) - B(k - 1), which keeps every subset of the cell within the bound. With a change bound, it
draws no more than its recent load plus the drift, and the step goes to the weakest homes. All cells
are checked at once, so each is relieved at its MV terminal down to its share of the feeder's bound.

A cell whose homes have voltage thresholds takes credit. Each `Case` is one situation that such a
cell must cover. For any other cell, every case but IDLE is the plain corner.
"""

from collections.abc import Iterable, Iterator
from functools import cache
from itertools import pairwise
from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, PHASORS, Float32Array, Int32Array, Int64Array, UInt8Array
from cellvpp.audit.power_flow import MAXIMUM, MINIMUM, Injections, PowerFlow, Solution
from cellvpp.audit.recent_state import THRESHOLDS_MPU, VAR_PER_KW, RecentState
from cellvpp.audit.voltage import TOLERANCE_PU, NetworkLimits
from cellvpp.audit.worst_case.injections import (
    ALL_CLASSES,
    PLAIN_CASES,
    SUDDEN_CASES,
    Case,
    CornerInputs,
    Pattern,
    compute_first_corner,
    tabulate_patterns,
)
from cellvpp.audit.worst_case.lanes import create_rows
from cellvpp.grid.model import Grid
from cellvpp.grid.selection import select_feeders

# All-export and all-import. The other corners can exceed the load bound on a feeder's branches.
UNIFORM_CORNER_COUNT: Final = 2

RESPONSE_GAIN: Final = 0.1
MAX_RESPONSE_STEP_COUNT: Final = 60
# Below this voltage, the error after the last sweep exceeds `TOLERANCE_PU`.
SLOW_CONVERGENCE_PU: Final = 0.8
_MAX_EXTRA_SWEEP_COUNT: Final = 100
_CLASS_BY_PHASES: Final = np.array([3, 0, 1, 3, 2, 3, 3, 3], np.uint8)
_NO_ROWS: Final = np.zeros((0, 0), np.int32)

_tabulate_patterns: Final = cache(tabulate_patterns)


class _LoadOnlyCorners(NamedTuple):
    """The corners of one feeder, and the LV voltages of those solved since `set_state`."""

    corners: "Corners"
    voltages_pu: dict[int, Float32Array]


class Corners:
    """`set_state` gives the recent load and the thresholds. Until then, planning bounds apply."""

    def __init__(self, grid: Grid, limits: NetworkLimits) -> None:
        self._recorded_grid, lv = grid, grid.lv
        if limits.change and lv.metered_power.size:  # readings replace it
            grid = grid._replace(lv=lv._replace(fixed_power=lv.fixed_power - lv.metered_power))
        self.grid, self._limits = grid, limits
        self._feeder_corners: dict[int, _LoadOnlyCorners] = {}
        home_counts, ranks = np.diff(lv.connection_start), _rank_homes(grid)
        order = np.empty(grid.home_count, np.int32)
        order[ranks + lv.connection_start[:-1].repeat(home_counts)] = np.arange(len(ranks))
        bounds_w = limits.compute_load_bound_w(np.arange(home_counts.max() + 1))
        feeder_counts = np.diff(lv.connection_start[grid.mv.connection_start])
        feeder_counts = np.repeat(feeder_counts, np.diff(grid.mv.connection_start))
        feeder_share = home_counts / feeder_counts.clip(1)
        share_w = limits.compute_load_bound_w(feeder_counts) * feeder_share
        home_class = _CLASS_BY_PHASES[lv.connection_phases]
        self._planned_inputs = CornerInputs(
            home_start=lv.connection_start.copy(),
            order=order,
            home_class=home_class,
            lowered_phases=_find_lowered_phases(grid),
            planned_w=np.diff(bounds_w).astype(np.float32),
            cell_bound_w=bounds_w[home_counts].astype(np.float32),
            planned_share_w=share_w.astype(np.float32),
            feeder_share=feeder_share.astype(np.float32),
            has_credit=np.zeros(grid.cell_count, np.bool_),
            reactive_ratio=float(limits.reactive_ratio),
            drift_w=float(limits.change.drift_w) if limits.change else 0.0,
            step_w=float(limits.change.step_w) if limits.change else 0.0,
            recent_w=_NO_ROWS.ravel(),
            response_terms=_NO_ROWS,
            peak_w=_NO_ROWS,
        )
        self.patterns = [Pattern(ALL_CLASSES, MAXIMUM), Pattern(0, MINIMUM)]
        if lv.resistance_pu.shape[1] > 1:
            present_bits = int(np.bitwise_or.reduce(1 << home_class))
            self.patterns += _list_mixed_patterns(present_bits, has_change=bool(limits.change))
        self.first_credit_index = sum(case in PLAIN_CASES for *_, case in self.patterns)
        self._load_only_flows: dict[int, PowerFlow] = {}
        self.count = len(self.patterns)
        self.first_index = 0  # of `iterate_load_only_pu`; a corner's own load usually excuses it
        self.set_state(None)

    def set_state(self, state: RecentState | None) -> None:
        self._state, inputs = state, self._planned_inputs
        self._terms = state.response_terms if state else None
        if self._terms is not None:
            has_thresholds = self._terms[THRESHOLDS_MPU].any(axis=0)
            inputs = inputs._replace(
                has_credit=np.logical_or.reduceat(has_thresholds, inputs.home_start[:-1]),
                response_terms=np.ascontiguousarray(self._terms),
            )
        if state and self._limits.change:
            peak_w = _NO_ROWS if state.peak_w is None else np.ascontiguousarray(state.peak_w)
            inputs = inputs._replace(recent_w=state.load_w, peak_w=peak_w)
        self.inputs = inputs
        for feeder_corners in self._feeder_corners.values():
            feeder_corners.voltages_pu.clear()

    def iterate_load_only_pu(self, cell: int) -> Iterator[Float32Array]:
        """Yield the voltages of `cell`, of shape (buses * P,), in each corner of zero envelopes.

        It solves only that feeder, and only as many corners as the caller needs.
        """
        cell_start = self.grid.mv.connection_start
        feeder = int(cell_start.searchsorted(cell, "right")) - 1
        corners, voltages_pu = self._prepare_feeder(feeder)
        lv = corners.grid.lv
        nodes = slice(*lv.bus_start[cell - cell_start[feeder] :][:2] * lv.resistance_pu.shape[1])
        for index in (self.first_index, *range(self.first_credit_index)):
            if index not in voltages_pu:
                voltages_pu[index] = np.abs(corners.solve_load_only(index, range(1)).lv.voltage_pu)
            yield voltages_pu[index][nodes]

    def solve_load_only(self, index: int, feeders: range) -> Solution:
        """Solve corner `index` of zero envelopes."""
        if index >= self.first_credit_index:  # device power is no excuse
            index = self.patterns.index(self.patterns[index]._replace(case=Case.IDLE))
        corner = self.build_corner(index, np.zeros((2, self.grid.home_count), np.int32))
        power_flow = self._load_only_flows.get(index) or PowerFlow(self.grid, TOLERANCE_PU)
        if power_flow.tapped.taps.size:  # taps take many sweeps from a cold start
            self._load_only_flows[index] = power_flow
        return self._solve_precisely(power_flow, corner, feeders)

    def iterate_injections(self, held_w: Int32Array) -> Iterator[Injections]:
        """Yield each corner of `held_w`, of shape (2, homes), starting with the uniform ones."""
        return (self.build_corner(index, held_w) for index in range(self.count))

    def build_corner(self, index: int, held_w: Int32Array) -> Injections:
        bits, edge, _ = self.patterns[index]
        source = self.get_source_pu(index), (0.0, 1.0) if edge == MAXIMUM else (1.0, 0.0)
        if bits == ALL_CLASSES and self._terms is None:  # a tenth of the time of the general case
            export_w = held_w[EXPORT].astype(np.float32)
            return Injections(export_w, np.zeros_like(export_w), *source)
        rows = create_rows(np.diff(self.inputs.home_start).max(initial=1), 2)
        (active_w, reactive_var), relief_va = compute_first_corner(
            self.inputs,
            np.ascontiguousarray(held_w, np.int32),
            self.tabulate_corners([index]),
            rows,
        )
        return Injections(active_w, reactive_var, *source, relief_va)

    def tabulate_corners(self, indices: Iterable[int], envelope_share: float = 1.0) -> Float32Array:
        patterns, change = tuple(self.patterns[index] for index in indices), self._limits.change
        stop_fraction = change.export_stop_fraction if change else 0.0
        return _tabulate_patterns(patterns, stop_fraction, envelope_share)

    def get_source_pu(self, index: int) -> Float32Array:
        _, edge, case = self.patterns[index]
        source_pu, change = self._limits.source_band_pu[edge], self._limits.change
        if change and case == Case.LAPSED:
            middle_pu = self._limits.source_band_pu.mean(axis=0)
            source_pu = np.maximum(source_pu - np.float32(change.source_step_pu), middle_pu)
        return np.asarray(source_pu)

    def solve_corner(
        self, power_flow: PowerFlow, index: int, corner: Injections, feeders: range
    ) -> Solution:
        """Solve `corner`. If its case allows, homes respond while a voltage is too high."""
        solution = self._solve_precisely(power_flow, corner, feeders)
        bits, _, case = self.patterns[index]
        if case == Case.EXPORTING and solution.extremes_pu.max() > self._limits.voltage_max_pu:
            return self._select_phase(solution, bits)  # the others may exceed their held limits
        if self._terms is None or case in SUDDEN_CASES:
            return solution
        cells = self.grid.mv.connection_start[[feeders.start, feeders.stop]]
        homes = slice(*self.grid.lv.connection_start[cells])
        reduce_pu, stop_pu = self._terms[THRESHOLDS_MPU, homes] / 1000
        var_per_w = self._terms[VAR_PER_KW, homes] / 1000
        reduced = corner._replace(
            active_w=corner.active_w.copy(), reactive_var=corner.reactive_var.copy()
        )
        limit_w, active_w = corner.active_w[homes], reduced.active_w[homes]
        for _ in range(MAX_RESPONSE_STEP_COUNT):
            if solution.extremes_pu[MAXIMUM].max() <= self._limits.voltage_max_pu:
                break
            below_pu = stop_pu - power_flow.measure_home_voltages_pu(feeders)
            allowed_w = limit_w * (below_pu / (stop_pu - reduce_pu).clip(1e-4)).clip(0, 1)
            reduction_w = RESPONSE_GAIN * (active_w - allowed_w).clip(0) * (stop_pu > 0)
            if not reduction_w.any():
                break
            active_w -= reduction_w
            reduced.reactive_var[homes] += var_per_w * reduction_w
            solution = power_flow.try_solve_feeders(reduced, feeders)
        return solution

    def _select_phase(self, solution: Solution, bits: int) -> Solution:
        """Return `solution` with 1 pu on the phases that are not in `bits`."""
        voltage_pu = solution.lv.voltage_pu.reshape(-1, 3).copy()
        voltage_pu[:, bits >> np.arange(3) & 1 == 0] = 1
        highest_pu = np.maximum.reduceat(abs(voltage_pu).max(axis=1), self.grid.lv.bus_start[:-1])
        np.minimum(solution.extremes_pu[MAXIMUM], highest_pu, out=solution.extremes_pu[MAXIMUM])
        return solution._replace(lv=solution.lv._replace(voltage_pu=voltage_pu.ravel()))

    def _solve_precisely(self, flow: PowerFlow, corner: Injections, feeders: range) -> Solution:
        solution = flow.try_solve_feeders(corner, feeders)
        first_cells = self.grid.mv.connection_start[:-1]
        lowest_pu = np.minimum.reduceat(solution.extremes_pu[MINIMUM], first_cells)
        imprecise = np.flatnonzero((lowest_pu < SLOW_CONVERGENCE_PU) & ~solution.has_diverged)
        for feeder in imprecise.tolist():
            for _ in range(_MAX_EXTRA_SWEEP_COUNT):
                new_pu = flow.try_solve_feeders(corner, range(feeder, feeder + 1)).extremes_pu.min()
                change_pu, lowest_pu[feeder] = abs(new_pu - lowest_pu[feeder]), new_pu
                if change_pu < TOLERANCE_PU / 50:
                    break
        return flow.try_solve_feeders(corner, feeders) if len(imprecise) else solution

    def _prepare_feeder(self, feeder: int) -> _LoadOnlyCorners:
        if feeder not in self._feeder_corners:
            band_pu = self._limits.source_band_pu[:, feeder : feeder + 1].copy()
            grid = select_feeders(self._recorded_grid, [feeder])
            corners = Corners(grid, self._limits._replace(source_band_pu=band_pu))
            corners.patterns, corners.first_credit_index = self.patterns, self.first_credit_index
            self._feeder_corners[feeder] = _LoadOnlyCorners(corners, {})
        prepared = self._feeder_corners[feeder]
        if not prepared.voltages_pu:
            cells = self.grid.mv.connection_start[feeder : feeder + 2]
            homes = slice(*self.grid.lv.connection_start[cells])
            prepared.corners.set_state(self._state and self._state.select_homes(homes))
        return prepared


def _list_mixed_patterns(present_bits: int, has_change: bool) -> list[Pattern]:
    all_bits = sorted({bits & present_bits for bits in range(ALL_CLASSES + 1)})
    patterns = [Pattern(bits, edge) for bits in all_bits for edge in (MAXIMUM, MINIMUM)]
    partial_bits = all_bits[1:-1] * has_change
    for case in (Case.IDLE, Case.SUPPLIED):
        patterns += [
            Pattern(bits, edge, case) for bits in partial_bits for edge in (MAXIMUM, MINIMUM)
        ]
    for case in SUDDEN_CASES:
        patterns += [Pattern(bits, MAXIMUM, case) for bits in partial_bits if bits & 7 in (1, 2, 4)]
    return patterns


def _find_lowered_phases(grid: Grid) -> UInt8Array:
    """Return a bit for each phase that a home's lagging load lowers."""
    lv, lowered_phases = grid.lv, np.zeros(grid.home_count, np.uint8)
    for phase in range(3 * (lv.resistance_pu.shape[1] > 1)):
        impedance_pu = lv.resistance_pu[:, phase] + 1j * lv.reactance_pu[:, phase]
        rotated_pu = np.add.reduceat(impedance_pu, lv.bus_start[:-1]) * PHASORS / PHASORS[phase]
        lowering_bits = (rotated_pu.imag > 0) @ np.array([1, 2, 4])
        is_lowering = lv.connection_phases & lowering_bits.repeat(np.diff(lv.connection_start)) > 0
        lowered_phases[is_lowering] |= 1 << phase
    return lowered_phases


def _rank_homes(grid: Grid) -> Int64Array:
    """Number each cell's homes from 0, upstream from the one that uniform load affects most."""
    lv, load_w = grid.lv, np.full(grid.home_count, -500, np.float32)
    uniform = Injections(load_w, np.zeros_like(load_w), grid.source_voltage_pu, (0.0, 0.0))
    # Every order keeps to the load bound, so that of a diverged flow is valid too.
    solution = PowerFlow(grid).try_solve_feeders(uniform, range(grid.feeder_count))
    voltage_pu = np.abs(solution.lv.voltage_pu).reshape(len(lv.parent), -1).min(axis=1)
    ranks = np.empty(grid.home_count, np.int64)
    for first_bus, (start, stop) in zip(lv.bus_start, pairwise(lv.connection_start), strict=False):
        if start < stop:
            from_end = voltage_pu[first_bus + lv.connection_bus[start:stop]][::-1].argmin()
            ranks[start:stop] = (np.arange(stop - start)[::-1] - from_end) % (stop - start)
    return ranks
