"""Solves one feeder precisely, and compares each of its constraints with load alone.

A *constraint* is an upper bound on one value: the voltage of an LV or MV bus and phase, its
negative, or the loading of a branch. A solution's values are one vector, so that each rule is
written once. The feeder's own buses and branches count with its first cell.
"""

from collections.abc import Iterable, Iterator
from typing import Final, NamedTuple

import numpy as np

from cellvpp.audit import ratings
from cellvpp.audit.network.branches import join_forests, reduce_subtrees
from cellvpp.audit.power_flow import Injections, PowerFlow, compute_mv_voltages_pu
from cellvpp.audit.records import ViolationKind
from cellvpp.audit.tap_changers import settle_taps
from cellvpp.audit.voltage import TOLERANCE_PU, Band
from cellvpp.grid.model import Grid
from cellvpp.grid.selection import select_feeders
from cellvpp.numerics.arrays import BoolArray, Float32Array, Float64Array

# The kinds of constraint.
UPPER_VOLTAGE: Final = 0
LOWER_VOLTAGE: Final = 1
CELL_RATING: Final = 2
FEEDER_RATING: Final = 3

_CONVERGENCE_PU: Final = 5e-6
_DIVERGED_VALUE: Final = 100.0  # of every constraint, so that only a diverged load alone excuses it


class Failure(NamedTuple):
    kind: ViolationKind
    cell_count: int
    detail: str


class Measurement(NamedTuple):
    values: Float32Array  # (constraints,)
    extremes_pu: Float32Array  # (2, cells) of the LV buses
    is_tap_pending: BoolArray  # (constraints,)
    has_diverged: bool
    injections: Injections
    is_on_records: bool


class Feeder:
    """`homes` and `cells` are its positions in the shard. Its methods count from its own first."""

    def __init__(
        self, shard: Grid, index: int, has_ratings: bool, wrong_records: Grid | None = None
    ) -> None:
        self.index, self._has_ratings = index, has_ratings
        self.grid = grid = select_feeders(shard, [index])
        ends = [index, index + 1]
        self.cells = slice(*shard.mv.connection_start[ends])
        self.homes = slice(*shard.lv.connection_start[shard.mv.connection_start[ends]])
        regulator_buses = np.flatnonzero(shard.regulators.tap_step)
        self._regulators = slice(*regulator_buses.searchsorted(shard.mv.bus_start[ends]))
        self._flow = PowerFlow(grid, _CONVERGENCE_PU)
        self._records_flow = wrong_records and PowerFlow(
            select_feeders(wrong_records, [index]), _CONVERGENCE_PU
        )
        lv, mv, phase_count = grid.lv, grid.mv, grid.lv.resistance_pu.shape[1]
        self.parent, self.home_bus = join_forests(grid)
        self.has_regulators = bool(self._flow.tapped.taps.size)
        mv_buses, lv_buses = np.split(np.arange(len(self.parent), dtype=np.int32), [len(mv.parent)])
        buses_by_kind = [np.append(lv_buses, mv_buses).repeat(phase_count)] * 2
        if has_ratings:
            buses_by_kind += [
                np.tile(buses, 2 if phase_count > 1 and forest.neutral_rating_va.size else 1)
                for forest, buses in ((lv, lv_buses), (mv, mv_buses))
            ]
        self.constraint_buses = np.concatenate(buses_by_kind)  # as indices of `parent`
        bus_cells = np.arange(grid.cell_count, dtype=np.int32).repeat(np.diff(lv.bus_start))
        self.constraint_cells = np.append(0 * mv_buses, bus_cells)[self.constraint_buses]
        sizes = [len(buses) for buses in buses_by_kind]
        self.constraint_kinds = np.arange(len(sizes), dtype=np.uint8).repeat(sizes)
        self.is_voltage = self.constraint_kinds <= LOWER_VOLTAGE
        self.is_mv_voltage: BoolArray = self.is_voltage & (self.constraint_buses < len(mv_buses))
        self._limit_factors = np.ones(len(self.is_voltage))
        factors = grid.voltage_margins.compute_limits_pu(len(mv.parent), 1, 1)
        self._limit_factors[self.is_mv_voltage] = factors.T.repeat(phase_count)

    def select_injections(self, shard: Injections) -> Injections:
        return shard._replace(
            active_w=shard.active_w[self.homes],
            reactive_var=shard.reactive_var[self.homes],
            source_pu=shard.source_pu[self.index : self.index + 1],
            taps=self.select_taps(shard.taps),
        )

    def select_taps(self, shard_taps: Float64Array | None) -> Float64Array | None:
        return None if shard_taps is None else shard_taps[:, self._regulators]

    def settle_taps(self, injections: Injections) -> Float64Array | None:
        """Return the taps at which the controls come to rest, from those of `injections`."""
        return settle_taps(self._flow, injections).taps

    def measure_load_alone(
        self, load_alone: Injections, case: Injections, on_records: bool = False
    ) -> Measurement:
        """Solve `load_alone` at the taps nearest to those of `case` that it could have by itself.

        Those are its own taps, and all that keep its sensed voltages inside their bands.
        """
        if np.any(load_alone.taps != case.taps):
            flow, start = self._select_flow(on_records), load_alone._replace(taps=case.taps)
            load_alone = settle_taps(flow, start, load_alone.taps)
        return self.measure_constraints(load_alone, on_records)

    def measure_constraints(self, injections: Injections, on_records: bool = False) -> Measurement:
        flow = self._select_flow(on_records)
        solution = flow.try_solve_feeders(injections, range(1))
        if solution.has_diverged[0]:  # it started from another case's solution, and now restarts
            solution = flow.try_solve_feeders(injections, range(1))
        mv_pu = compute_mv_voltages_pu(self.grid, solution, range(1))
        voltage_pu = np.append(np.abs(solution.lv.voltage_pu), mv_pu)
        parts = [voltage_pu, -voltage_pu]
        if self._has_ratings:
            parts += ratings.compute_loadings(self.grid, solution, range(1))
        values = np.concatenate(parts, axis=None)
        if has_diverged := bool(solution.has_diverged[0]):
            values[:] = _DIVERGED_VALUE
        is_pending = solution.is_tap_pending[self.constraint_cells]
        if injections.taps is not None and injections.taps.size:
            buses = self.constraint_buses[self.is_mv_voltage]
            is_pending[self.is_mv_voltage] = flow.tapped.find_pending_buses()[buses]
        return Measurement(
            values, solution.extremes_pu, is_pending, has_diverged, injections, on_records
        )

    def get_voltage_limits_pu(self, band: Band) -> Float64Array:
        limits_pu = np.where(self.constraint_kinds == UPPER_VOLTAGE, band.max_pu, -band.min_pu)
        return np.asarray(limits_pu * self._limit_factors)

    def find_violated(self, case: Measurement, load_alone: Measurement, band: Band) -> BoolArray:
        """Mark the constraints where `case` is beyond both its limit and `load_alone`."""
        limit_pu = self.get_voltage_limits_pu(band)
        allowance_pu = band.allowance_pu * (band.allows_crossing | (load_alone.values > limit_pu))
        allowed_pu = np.maximum(limit_pu, load_alone.values + allowance_pu) + TOLERANCE_PU
        has_model_error = load_alone.is_tap_pending | bool(self._records_flow)
        allowed_pu += band.model_error_allowance_pu * has_model_error
        allowed_loading = load_alone.values.clip(min=1) * (1 + ratings.TOLERANCE)
        is_violated = case.values > np.where(self.is_voltage, allowed_pu, allowed_loading)
        if (is_violated & ~self.is_voltage).any() and not case.has_diverged:
            is_violated &= self.is_voltage | ~self._find_lowered_by_export(case, load_alone)
        return np.asarray(is_violated)

    def _find_lowered_by_export(self, case: Measurement, load_alone: Measurement) -> BoolArray:
        """Mark the ratings that `case` exceeds only because export lowers the voltage of load.

        Load alone fills them, and they are no worse once the exporting homes stop. Their current is
        at most that of load alone, times the largest ratio by which a voltage below them fell.
        """
        actual, idle = case.injections, load_alone.injections
        if not (is_exporting := actual.active_w > idle.active_w).any():
            return np.zeros_like(self.is_voltage)
        stopped = actual._replace(
            active_w=np.where(is_exporting, idle.active_w, actual.active_w),
            reactive_var=np.where(is_exporting, idle.reactive_var, actual.reactive_var),
        )
        loading = self.measure_constraints(stopped, case.is_on_records).values
        is_upper, margin = self.constraint_kinds == UPPER_VOLTAGE, 1 + ratings.TOLERANCE
        ratios = load_alone.values[is_upper] / case.values[is_upper]
        bus_ratios = np.ones(len(self.parent))
        np.maximum.at(bus_ratios, self.constraint_buses[is_upper], ratios)
        gains = reduce_subtrees(self.parent, bus_ratios, True)[self.constraint_buses]
        is_explained = case.values <= load_alone.values * gains * margin
        is_explained &= load_alone.values * margin >= 1
        return np.asarray(is_explained & (loading <= load_alone.values.clip(min=1) * margin))

    def check_case(
        self, case: Injections, load_alone: Injections, band: Band, on_records: bool = False
    ) -> BoolArray:
        """Solve both, and return `find_violated` of the results."""
        measured = self.measure_constraints(case, on_records)
        reference = self.measure_load_alone(load_alone, case, on_records)
        return self.find_violated(measured, reference, band)

    def find_cells(self, is_marked: BoolArray) -> BoolArray:
        """Mark the cells that have a marked constraint."""
        return np.bincount(self.constraint_cells[is_marked], minlength=self.grid.cell_count) > 0

    def describe_failures(
        self, is_violated: BoolArray, case: Measurement, load_alone: Measurement, context: str
    ) -> Iterator[Failure]:
        """Yield one failure for voltage and one for ratings, each where devices add the most."""
        masks: dict[ViolationKind, BoolArray] = {
            "voltage": is_violated & self.is_voltage,
            "overload": is_violated & ~self.is_voltage & (not case.has_diverged),
        }
        for kind, mask in masks.items():
            if mask.any():
                worst = int(np.where(mask, case.values - load_alone.values, -np.inf).argmax())
                detail = self._describe_constraint(worst, case, abs(load_alone.values[worst]))
                yield Failure(kind, int(self.find_cells(mask).sum()), f"{detail} {context}")

    def solve_home_voltages_pu(self, injections: Injections) -> Float32Array:
        self._flow.try_solve_feeders(injections, range(1))
        return self._flow.measure_home_voltages_pu()

    def _select_flow(self, on_records: bool) -> PowerFlow:
        return self._records_flow if on_records and self._records_flow else self._flow

    def _describe_constraint(self, index: int, case: Measurement, load_alone_value: float) -> str:
        grid, kind, value = self.grid, self.constraint_kinds[index], abs(case.values[index])
        cell, feeder = int(self.constraint_cells[index]), grid.describe_element("feeders", 0)
        if case.has_diverged:
            return f"the power flow of {feeder} does not converge"
        owner = feeder if kind == FEEDER_RATING else grid.describe_element("cells", cell)
        if self.is_mv_voltage[index]:
            owner = (
                f"MV bus {grid.get_mv_bus_name(0, int(self.constraint_buses[index]))} of {feeder}"
            )
        if self.is_voltage[index]:
            return f"{owner} is at {value:.4f} pu (load alone: {load_alone_value:.4f})"
        forest = grid.mv if kind == FEEDER_RATING else grid.lv
        row, bus = divmod(index - int(self.constraint_kinds.searchsorted(kind)), len(forest.parent))
        return (
            f"{'the neutral' if row == ratings.NEUTRAL else 'a phase'} of branch "
            f"{bus - forest.bus_start[cell]} of {owner} is at {value:.1%} of its rating "
            f"(load alone: {load_alone_value:.1%})"
        )


def intersect_masks(mask: BoolArray, others: Iterable[BoolArray]) -> BoolArray:
    """Stop at an empty intersection, because each of `others` costs power flows."""
    iterator = iter(others)
    while mask.any() and (other := next(iterator, None)) is not None:
        mask = mask & other
    return mask
