"""The corners of the box of held envelopes, as injections for the power flow.

A home is at one of two ends: net export at its export limit, or its import limit on top of its
largest load. In a balanced grid the worst cases are all-export and all-import. With three phases a
home's import can raise another phase, so every combination of ends per phase is a corner.

The planning bound B(n) on n homes is concave. The k-th home, counted from its cell's weakest, draws
B(k) - B(k - 1), which keeps every subset of the cell within the bound. With a change bound, it
draws no more than its recent load plus the drift, and the step goes to the weakest homes. All cells
are checked at once, so each is relieved at its MV terminal down to its share of the feeder's bound.

A cell whose homes have voltage thresholds takes credit. Each `_Case` is one situation that such a
cell must cover. For any other cell, every case but IDLE is the plain corner.
"""

from collections.abc import Iterator
from enum import Enum, auto
from functools import cache
from itertools import pairwise
from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import (
    EXPORT,
    IMPORT,
    PHASORS,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.audit.power_flow import MAXIMUM, MINIMUM, Injections, PowerFlow, Solution
from cellvpp.audit.recent_state import (
    EXPORTABLE,
    FIRM,
    LOAD,
    THRESHOLDS_MPU,
    VAR_PER_KW,
    RecentState,
)
from cellvpp.audit.sweeps import ComplexArray
from cellvpp.audit.voltage import TOLERANCE_PU, NetworkLimits
from cellvpp.compiler import kernel
from cellvpp.grid.model import Grid
from cellvpp.grid.selection import select_feeders

# All-export and all-import. The other corners can exceed the load bound on a feeder's branches.
UNIFORM_CORNER_COUNT: Final = 2

_ALL_CLASSES: Final = 15
_RESPONSE_GAIN: Final = 0.1
_MAX_RESPONSE_STEP_COUNT: Final = 60
# Below this voltage, the error after the last sweep exceeds `TOLERANCE_PU`.
_SLOW_CONVERGENCE_PU: Final = 0.8
_MAX_EXTRA_SWEEP_COUNT: Final = 100


class _Case(Enum):
    """What the homes that do not export at their limits do."""

    UNSUPPLIED = auto()  # draw their recent load
    IDLE = auto()  # draw the changed load, while no home exports
    SUPPLIED = auto()  # draw the changed load, less self-supply and, at the MINIMUM, kept export
    LAPSED = auto()  # draw their recent load less their self-supply; no source step, no response
    EXPORTING = auto()  # as SUPPLIED, but keep their recent export; no drift, no response


_SUDDEN_CASES: Final = (_Case.LAPSED, _Case.EXPORTING)


class _Pattern(NamedTuple):
    exporting_bits: int  # one per class of home: on the first, second or third phase, or on several
    source_edge: int
    case: _Case = _Case.UNSUPPLIED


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
        self._order = np.empty(grid.home_count, np.int32)
        self._order[ranks + lv.connection_start[:-1].repeat(home_counts)] = np.arange(len(ranks))
        increments_w = np.diff(limits.compute_load_bound_w(np.arange(home_counts.max() + 1)))
        self._planned_w = increments_w.astype(np.float32)[ranks]
        feeder_counts = np.diff(lv.connection_start[grid.mv.connection_start])
        feeder_counts = np.repeat(feeder_counts, np.diff(grid.mv.connection_start))
        self._feeder_share = home_counts / feeder_counts.clip(1)
        self._planned_share_w = limits.compute_load_bound_w(feeder_counts) * self._feeder_share
        self._class_bits = np.where(
            np.isin(lv.connection_phases, (1, 2, 4)), lv.connection_phases, 8
        )
        self._patterns = [_Pattern(_ALL_CLASSES, MAXIMUM), _Pattern(0, MINIMUM)]
        if lv.resistance_pu.shape[1] > 1:
            present_bits = int(np.bitwise_or.reduce(self._class_bits))
            self._patterns += _list_mixed_patterns(present_bits, has_change=bool(limits.change))
        self.first_credit_index = sum(
            case in (_Case.UNSUPPLIED, _Case.IDLE) for *_, case in self._patterns
        )
        self._get_lowering_homes = cache(self._find_lowering_homes)
        self._load_only_flows: dict[int, PowerFlow] = {}
        self.count = len(self._patterns)
        self.first_index = 0  # of `iterate_load_only_pu`; a corner's own load usually excuses it
        self.set_state(None)

    def set_state(self, state: RecentState | None) -> None:
        self._state = state
        self._recent_w = state.load_w if state else None
        self._terms = state.response_terms if state else None
        self._peak_w = state.peak_w if state else None
        self._has_credit = np.zeros(self.grid.cell_count, np.bool_)
        if self._terms is not None:
            has_thresholds = self._terms[THRESHOLDS_MPU].any(axis=0)
            self._has_credit = np.logical_or.reduceat(
                has_thresholds, self.grid.lv.connection_start[:-1]
            )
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
            index = self._patterns.index(self._patterns[index]._replace(case=_Case.IDLE))
        corner = self.build_corner(index, np.zeros((2, self.grid.home_count), np.int32))
        power_flow = self._load_only_flows.get(index) or PowerFlow(self.grid, TOLERANCE_PU)
        if power_flow.tapped.taps.size:  # taps take many sweeps from a cold start
            self._load_only_flows[index] = power_flow
        return self._solve_precisely(power_flow, corner, feeders)

    def iterate_injections(self, held_w: Int32Array) -> Iterator[Injections]:
        """Yield each corner of `held_w`, of shape (2, homes), starting with the uniform ones."""
        return (self.build_corner(index, held_w) for index in range(self.count))

    def build_corner(self, index: int, held_w: Int32Array) -> Injections:
        bits, edge, case = self._patterns[index]
        source_pu, change = self._limits.source_band_pu[edge], self._limits.change
        if change and case == _Case.LAPSED:
            middle_pu = self._limits.source_band_pu.mean(axis=0)
            source_pu = np.maximum(source_pu - np.float32(change.source_step_pu), middle_pu)
        source = source_pu, (0.0, 1.0) if edge == MAXIMUM else (1.0, 0.0)
        export_w = held_w[EXPORT].astype(np.float32) * (case != _Case.IDLE)
        if bits == _ALL_CLASSES:
            return Injections(export_w, -self._compute_absorbed_var(export_w), *source)
        is_exporting = self._class_bits & bits != 0
        is_steady = bool(bits) and case in (_Case.UNSUPPLIED, _Case.LAPSED)
        has_no_drift = is_steady or case == _Case.EXPORTING
        has_change = ~np.outer(self._has_credit, [has_no_drift, is_steady])
        load_w, relief_va = self._compute_load_w(~is_exporting, has_change)
        drawn_w = load_w + held_w[IMPORT].astype(np.float32)
        if change and self._peak_w is not None and index >= self.first_credit_index:
            peak_w = self._peak_w * self._has_credit.repeat(np.diff(self.grid.lv.connection_start))
            drawn_w -= np.minimum(peak_w[FIRM], self._limit_to_drift(load_w))
            kept_fraction = (
                1 - change.export_stop_fraction if edge == MINIMUM else case == _Case.EXPORTING
            )
            drawn_w -= np.float32(kept_fraction) * peak_w[EXPORTABLE]
            if case in _SUDDEN_CASES:  # no load has ended
                lowering_w = peak_w[LOAD] * self._get_lowering_homes(bits)
                load_w = np.maximum(load_w, lowering_w, dtype=np.float32)
                export_w -= peak_w[LOAD] * (peak_w[EXPORTABLE] + peak_w[FIRM] == 0)
        active_w = np.where(is_exporting, export_w, -drawn_w)
        reactive_var = load_w * np.float32(-self._limits.reactive_ratio)
        reactive_var -= self._compute_absorbed_var(active_w)
        return Injections(active_w, reactive_var, *source, relief_va if edge == MINIMUM else None)

    def solve_corner(
        self, power_flow: PowerFlow, index: int, corner: Injections, feeders: range
    ) -> Solution:
        """Solve `corner`. If its case allows, homes respond while a voltage is too high."""
        solution = self._solve_precisely(power_flow, corner, feeders)
        bits, _, case = self._patterns[index]
        if case == _Case.EXPORTING and solution.extremes_pu.max() > self._limits.voltage_max_pu:
            return self._select_phase(solution, bits)  # the others may exceed their held limits
        if self._terms is None or case in _SUDDEN_CASES:
            return solution
        cells = self.grid.mv.connection_start[[feeders.start, feeders.stop]]
        homes = slice(*self.grid.lv.connection_start[cells])
        reduce_pu, stop_pu = self._terms[THRESHOLDS_MPU, homes] / 1000
        limit_w, active_w = corner.active_w[homes], corner.active_w.copy()
        load_var = corner.reactive_var + self._compute_absorbed_var(active_w)
        for _ in range(_MAX_RESPONSE_STEP_COUNT):
            if solution.extremes_pu[MAXIMUM].max() <= self._limits.voltage_max_pu:
                break
            below_pu = stop_pu - power_flow.measure_home_voltages_pu()[homes]
            allowed_w = limit_w * (below_pu / (stop_pu - reduce_pu).clip(1e-4)).clip(0, 1)
            excess_w = (active_w[homes] - allowed_w).clip(0) * (stop_pu > 0)
            active_w[homes] -= _RESPONSE_GAIN * excess_w
            reactive_var = load_var - self._compute_absorbed_var(active_w)
            reduced = corner._replace(active_w=active_w, reactive_var=reactive_var)
            solution = power_flow.try_solve_feeders(reduced, feeders)
        return solution

    def _select_phase(self, solution: Solution, bits: int) -> Solution:
        """Return `solution` with 1 pu on the phases that are not in `bits`."""
        voltage_pu = solution.lv.voltage_pu.reshape(-1, 3).copy()
        voltage_pu[:, bits >> np.arange(3) & 1 == 0] = 1
        highest_pu = np.maximum.reduceat(abs(voltage_pu).max(axis=1), self.grid.lv.bus_start[:-1])
        np.minimum(solution.extremes_pu[MAXIMUM], highest_pu, out=solution.extremes_pu[MAXIMUM])
        return solution._replace(lv=solution.lv._replace(voltage_pu=voltage_pu.ravel()))

    def _compute_absorbed_var(self, active_w: Float32Array) -> Float32Array:
        ratios = 0 if self._terms is None else self._terms[VAR_PER_KW]
        return np.asarray(active_w.clip(0) * ratios / 1000, np.float32)

    def _find_lowering_homes(self, bits: int) -> BoolArray:
        """Mark the homes whose lagging load lowers the one phase in `bits`."""
        lv, phase = self.grid.lv, (bits & 7).bit_length() - 1
        impedance_pu = lv.resistance_pu[:, phase] + 1j * lv.reactance_pu[:, phase]
        rotated_pu = np.add.reduceat(impedance_pu, lv.bus_start[:-1]) * PHASORS / PHASORS[phase]
        lowering_bits = (rotated_pu.imag > 0) @ np.array([1, 2, 4])
        return np.asarray(
            lv.connection_phases & lowering_bits.repeat(np.diff(lv.connection_start)) > 0
        )

    def _limit_to_drift(self, load_w: Float32Array) -> Float32Array:
        """Return `load_w` without the step, which no solar power is counted on to cover."""
        change = self._limits.change
        if change is None or self._recent_w is None:
            return load_w
        return np.asarray(load_w.clip(max=self._recent_w + change.drift_w), np.float32)

    def _solve_precisely(self, flow: PowerFlow, corner: Injections, feeders: range) -> Solution:
        solution = flow.try_solve_feeders(corner, feeders)
        first_cells = self.grid.mv.connection_start[:-1]
        lowest_pu = np.minimum.reduceat(solution.extremes_pu[MINIMUM], first_cells)
        imprecise = np.flatnonzero((lowest_pu < _SLOW_CONVERGENCE_PU) & ~solution.has_diverged)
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
            corners._patterns, corners.first_credit_index = self._patterns, self.first_credit_index
            self._feeder_corners[feeder] = _LoadOnlyCorners(corners, {})
        prepared = self._feeder_corners[feeder]
        if not prepared.voltages_pu:
            cells = self.grid.mv.connection_start[feeder : feeder + 2]
            homes = slice(*self.grid.lv.connection_start[cells])
            prepared.corners.set_state(self._state and self._state.select_homes(homes))
        return prepared

    def _compute_load_w(
        self, is_loaded: BoolArray, has_change: BoolArray
    ) -> tuple[Float32Array, ComplexArray]:
        """Return each home's load, and each cell's relief. `has_change` is by drift and step."""
        change, home_start = self._limits.change, self.grid.lv.connection_start
        load_w, share_w = self._planned_w * is_loaded, self._planned_share_w
        total_w = self._limits.compute_load_bound_w(np.diff(home_start))
        if change and self._recent_w is not None:
            changes_w = has_change * np.array([change.drift_w, change.step_w])
            total_w, step_w = _limit_to_change(
                home_start, self._order, self._recent_w, changes_w, load_w
            )
            share_w = np.minimum(share_w, total_w - step_w * (1 - self._feeder_share))
        relief_va = (total_w - share_w) * complex(1, self._limits.reactive_ratio)
        return load_w, relief_va.astype(np.complex64)


def _list_mixed_patterns(present_bits: int, has_change: bool) -> list[_Pattern]:
    all_bits = sorted({bits & present_bits for bits in range(_ALL_CLASSES + 1)})
    patterns = [_Pattern(bits, edge) for bits in all_bits for edge in (MAXIMUM, MINIMUM)]
    partial_bits = all_bits[1:-1] * has_change
    for case in (_Case.IDLE, _Case.SUPPLIED):
        patterns += [
            _Pattern(bits, edge, case) for bits in partial_bits for edge in (MAXIMUM, MINIMUM)
        ]
    for case in _SUDDEN_CASES:
        patterns += [
            _Pattern(bits, MAXIMUM, case) for bits in partial_bits if bits & 7 in (1, 2, 4)
        ]
    return patterns


@kernel
def _limit_to_change(
    home_start: Int32Array,
    order: Int32Array,
    recent_w: Int32Array,
    changes_w: Float64Array,
    load_w: Float32Array,
) -> Float64Array:
    """Lower `load_w`. Return each cell's total and the step in it. `changes_w` is (cells, 2)."""
    totals_w = np.zeros((2, len(changes_w)))
    for cell in range(len(changes_w)):
        drift_w, step_w = changes_w[cell]
        total_w = 0.0
        for home in order[home_start[cell] : home_start[cell + 1]]:
            limited_w = min(recent_w[home] + drift_w, load_w[home])
            if step_w > 0:
                added_w = min(load_w[home] - limited_w, step_w)
                limited_w, step_w = limited_w + added_w, step_w - added_w
            load_w[home] = limited_w
            total_w += limited_w
        totals_w[:, cell] = total_w, changes_w[cell, 1] - step_w
    return totals_w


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
