"""Finds the violations of one physics step that no recent disturbance explains."""

from collections.abc import Iterable, Iterator
from functools import cached_property
from itertools import chain

import numpy as np

from cellvpp.audit.network.conditions import HISTORY_S, Conditions
from cellvpp.audit.network.curves import settle_curves
from cellvpp.audit.network.feeder import Feeder, intersect_masks
from cellvpp.audit.network.load_bounds import (
    BranchTree,
    clip_to_change_bound,
    clip_to_planning_bounds,
)
from cellvpp.audit.network.shard import ShardNetwork
from cellvpp.audit.power_flow import Injections
from cellvpp.audit.voltage import Band
from cellvpp.numerics.arrays import BoolArray


class FeederStep:
    def __init__(self, network: ShardNetwork, feeder: Feeder, shard_injections: Injections) -> None:
        self._network, self.feeder = network, feeder
        self._injections = feeder.select_injections(shard_injections)
        self._present = network.history.get_present(feeder)
        self.load_alone = feeder.measure_load_alone(self._present.load_alone, self._injections)
        self.actual = feeder.measure_constraints(self._injections)
        band = network.limits.normal
        self.is_violated = feeder.find_violated(self.actual, self.load_alone, band)
        self._voltage_excess_pu = self.actual.values - feeder.get_voltage_limits_pu(band)
        is_lv_voltage = feeder.is_voltage & ~feeder.is_mv_voltage
        self.is_outside_band: BoolArray = is_lv_voltage & (self._voltage_excess_pu > 0)
        self.excess_pu = band.compute_excess_pu(self.actual.extremes_pu)  # by cell

    def find_persistent(
        self, is_checked: BoolArray, duration_s: float, may_lag: BoolArray | bool
    ) -> BoolArray:
        """Mark what these device powers violate under every load and source of `duration_s`.

        A constraint that `may_lag` must also be violated with the curves settled.
        """
        history, band = self._network.history, self._network.limits.normal
        past = history.iterate_past(self.feeder, history.now_s - duration_s)
        is_found = self._find_always_violated(is_checked & self.is_violated, band, past, duration_s)
        if (is_found & may_lag).any():
            is_found &= ~(self._find_lagging() & may_lag)
        return is_found

    def _find_lagging(self) -> BoolArray:
        """Mark the violated constraints that hold once the curves settle at these active powers."""
        network, feeder, actual = self._network, self.feeder, self._injections
        curve_var, curve_va = network.world.curve_var, network.compute_curve_va()
        if curve_var is None or curve_va is None:
            return np.zeros_like(self.is_violated)
        rating_va = (curve_va * network.world.is_energised)[feeder.homes]
        other_var = actual.reactive_var - curve_var[feeder.homes]
        settled = settle_curves(
            rating_va,
            lambda each: actual._replace(reactive_var=other_var + each * rating_va),
            feeder.solve_home_voltages_pu,
            np.zeros_like(other_var),
        )
        is_violated = feeder.check_case(settled, self._present.load_alone, network.limits.normal)
        return np.asarray(self.is_violated & ~is_violated)

    def find_emergencies(self, is_checked: BoolArray) -> BoolArray:
        """Mark what is beyond the emergency band, without any change beyond the bound."""
        history, limits = self._network.history, self._network.limits
        bounded = (
            clip_to_change_bound(self._tree, limits.change, past, self._present)
            for past in history.iterate_past(self.feeder, history.now_s - HISTORY_S)
        )
        is_violated = self.feeder.find_violated(self.actual, self.load_alone, limits.emergency)
        is_violated &= is_checked
        return self._find_always_violated(is_violated, limits.emergency, bounded, HISTORY_S)

    def get_deepest_voltages_pu(self, cell: int) -> tuple[float, float]:
        """Return the voltage of `cell` that is furthest out, and the same under load alone."""
        indices = np.flatnonzero(self.is_outside_band & (self.feeder.constraint_cells == cell))
        index = indices[self._voltage_excess_pu[indices].argmax()]
        return abs(float(self.actual.values[index])), abs(float(self.load_alone.values[index]))

    @cached_property
    def _tree(self) -> BranchTree:
        return BranchTree.from_grid(self.feeder.grid)

    def _find_always_violated(
        self, is_violated: BoolArray, band: Band, cases: Iterable[Conditions], duration_s: float
    ) -> BoolArray:
        cases = chain(self._iterate_initial_conditions(duration_s), cases, [self._present])
        return intersect_masks(is_violated, (self._replay_powers(case, band) for case in cases))

    def _iterate_initial_conditions(self, duration_s: float) -> Iterator[Conditions]:
        """Before the first step nothing was measured, and the world counts as planned."""
        history, limits = self._network.history, self._network.limits
        if history.now_s - duration_s < history.start_s:
            yield clip_to_planning_bounds(self.feeder, self._tree, limits, self._present)

    def _replay_powers(self, conditions: Conditions, band: Band) -> BoolArray:
        """A tap goes back only as far as load alone has moved it, so devices keep their steps."""
        actual, now, then = self._injections, self._present.load_alone, conditions.load_alone
        taps = actual.taps
        if taps is not None and conditions.taps is not None:
            by_load = np.subtract(now.taps, then.taps)  # type: ignore[arg-type]
            taps = taps - (taps - conditions.taps).clip(by_load.clip(max=0), by_load.clip(min=0))
        case = then._replace(
            active_w=then.active_w + (actual.active_w - now.active_w),
            reactive_var=then.reactive_var + (actual.reactive_var - now.reactive_var),
            taps=taps,
        )
        return self.feeder.check_case(case, then, band, conditions.is_on_records)
