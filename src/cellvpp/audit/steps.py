"""Checks each physics step of one shard on its true network."""

from collections.abc import Callable, Iterator
from functools import cache, partial
from typing import NamedTuple

import numpy as np

from cellvpp.arrays import BATTERY, EV_CHARGER, SOLAR, Float32Array, Int32Array, Int64Array
from cellvpp.audit.assumptions import AssumedWorld
from cellvpp.audit.excursions import ExcursionChecker
from cellvpp.audit.network import AssumedStep, NetworkChecker
from cellvpp.audit.power_flow import Injections, PowerFlow, Solution
from cellvpp.audit.recent_state import VAR_PER_KW
from cellvpp.audit.records import ViolationKind
from cellvpp.audit.true_state import HomePowers
from cellvpp.audit.voltage import LoadOnlyVoltages, NetworkLimits
from cellvpp.grid.model import Grid


class TrueWorld(NamedTuple):
    """What the audit is told about the world, and the control system is not."""

    grid: Grid
    noncompliant_homes: Int64Array  # whose solar ignores its commands
    excess_solar_w: Int32Array  # (homes,) output above the command, updated in place
    may_break_assumptions: bool


class StepChecker:
    def __init__(
        self,
        records: Grid,
        world: TrueWorld,
        limits: NetworkLimits,
        powers: HomePowers,
        iterate_load_only_pu: LoadOnlyVoltages,
        response_terms: Int32Array | None = None,
    ) -> None:
        self._world, self._powers, self._response_terms = world, powers, response_terms
        self._solve_load_only: Callable[[], Solution]
        if limits.change:  # the worst load is no excuse where leases rest on the measured one
            iterate_load_only_pu = self._iterate_load_only_pu
        self.network = NetworkChecker(world.grid, limits, iterate_load_only_pu)
        self.excursions = ExcursionChecker(
            world.grid, limits, powers.load_w, self._limit_export, self._replace_power
        )
        self._assumed_world: AssumedWorld | None = None
        if world.may_break_assumptions:
            self._assumed_world = AssumedWorld(records, limits, powers.load_w, world.excess_solar_w)

    def find_violations(
        self, solution: Solution, injections: Injections, feeders: range, time_s: float
    ) -> Iterator[tuple[ViolationKind, int, str]]:
        """Yield the kind, the count and the worst case of each check. A count can be zero."""

        @cache
        def solve_load_only() -> Solution:
            active_w = np.maximum(
                self._limit_export(injections.active_w), -self._powers.load_w, dtype=np.float32
            )
            load_only = self._replace_power(injections, active_w)
            return PowerFlow(self._world.grid).try_solve_feeders(load_only, feeders)

        assumed, self._solve_load_only = None, solve_load_only
        if self._assumed_world:
            solve = cache(partial(self._assumed_world.solve_feeders, injections, feeders))
            assumed = AssumedStep(solve, time_s)
        yield from self.network.find_violations(
            solution, feeders, injections.source_pu, solve_load_only, assumed=assumed
        )
        yield "voltage", *self.excursions.check_feeders(solution, injections, feeders, time_s)

    def _iterate_load_only_pu(self, cell: int) -> Iterator[Float32Array]:
        lv = self._world.grid.lv
        nodes = slice(*lv.bus_start[cell : cell + 2] * lv.resistance_pu.shape[1])
        yield np.abs(self._solve_load_only().lv.voltage_pu[nodes])

    def _replace_power(self, injections: Injections, active_w: Float32Array) -> Injections:
        """Export that is removed no longer absorbs reactive power."""
        reactive_var = injections.reactive_var
        if self._response_terms is not None:
            removed_w = injections.active_w.clip(0) - active_w.clip(0)
            removed_w[self._world.excess_solar_w > 0] = 0
            ratios = self._response_terms[VAR_PER_KW].astype(np.float32) / 1000
            reactive_var = reactive_var + removed_w * ratios
        return injections._replace(active_w=active_w, reactive_var=reactive_var)

    def _limit_export(self, active_w: Float32Array) -> Float32Array:
        """Return the net export under zero export limits, which noncompliant solar ignores."""
        powers, homes = self._powers, self._world.noncompliant_homes
        limited_w = np.minimum(active_w, 0)
        lowest_w = powers.actual_w[SOLAR, homes].astype(np.float32) - powers.load_w[homes]
        lowest_w += powers.minimum_w[BATTERY, homes]
        lowest_w += powers.minimum_w[EV_CHARGER, homes]
        limited_w[homes] = np.minimum(active_w[homes], lowest_w.clip(min=0))
        return np.asarray(limited_w)
