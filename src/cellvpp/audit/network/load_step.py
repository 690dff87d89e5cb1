"""Checks the reserve for one change of one home's load, which no minimum headroom may take.

That change is the start of an appliance, or the end of a load of up to `load_step_kw`. After it,
leases above the defaults may take no bus of the home's cell beyond the normal band. The reserve
holds at the powers and loads that a round expected. The audit does not know those, so a voltage
fails only if it does at every recent power, after that one change from every recent load.
"""

from collections import deque
from collections.abc import Iterator
from functools import partial
from itertools import chain
from typing import Final

import numpy as np

from cellvpp.audit.network.box import Box
from cellvpp.audit.network.conditions import HISTORY_S, Conditions
from cellvpp.audit.network.curves import settle_curves
from cellvpp.audit.network.feeder import Feeder, Measurement, intersect_masks
from cellvpp.audit.network.shard import ShardNetwork
from cellvpp.audit.power_flow import Injections
from cellvpp.audit.voltage import NORMAL_ALLOWANCE_PU
from cellvpp.numerics.arrays import EXPORT, IMPORT, MAX_HOME_POWER_W, BoolArray, Int32Array

_APPLIANCE_W: Final = 7400.0
_SAMPLE_COUNT: Final = 3  # of the device powers, which span the age of the oldest reading


class LoadStepChecker:
    def __init__(self, network: ShardNetwork, default_w: Int32Array) -> None:
        """The simulator updates `default_w`, of shape (2, homes), in place."""
        self._network, self._default_w = network, default_w
        self._period_s = network.get_max_reading_age_s(slice(None)) / (_SAMPLE_COUNT - 1)
        self._samples: deque[Int32Array] = deque(maxlen=_SAMPLE_COUNT)
        self._due_s = -np.inf

    def sample_powers(self, injections: Injections) -> None:
        """Call this in each physics step, after its conditions are in the history."""
        history = self._network.history
        if history.now_s >= self._due_s:
            self._due_s = history.now_s + self._period_s
            self._samples.append(self._measure_powers_w(injections, slice(None)))

    def find_unreserved(
        self, feeder: Feeder, shard_injections: Injections, is_checked: BoolArray
    ) -> BoolArray:
        """Mark the voltages of `is_checked` that one change of load in their cell explains."""
        network, is_found = self._network, np.zeros_like(is_checked)
        # A new model has no samples of the powers that its first leases were planned for.
        if network.limits.reserves_load_step and len(self._samples) == _SAMPLE_COUNT:
            for cell in np.flatnonzero(feeder.find_cells(is_checked)).tolist():
                masks = self._iterate_violations(feeder, cell, shard_injections)
                is_found |= intersect_masks(is_checked & (feeder.constraint_cells == cell), masks)
        return is_found

    def _iterate_violations(
        self, feeder: Feeder, cell: int, shard_injections: Injections
    ) -> Iterator[BoolArray]:
        network, history = self._network, self._network.history
        present, age_s = history.get_present(feeder), network.get_max_reading_age_s(feeder.homes)
        reported = network.reported_loads.replace_loads(feeder, present, history.now_s)
        present_w = self._measure_powers_w(shard_injections, feeder.homes)
        # A dispatch may add its allowance from other cells, and as much from other phases.
        is_balanced = feeder.grid.lv.resistance_pu.shape[1] == 1
        allowance_pu = NORMAL_ALLOWANCE_PU * (1 if is_balanced else 2)
        band = network.limits.normal._replace(allowance_pu=0.0)
        for powers_w in (present_w, *(each[:, feeder.homes] for each in self._samples)):
            past = history.iterate_past(feeder, history.now_s - max(HISTORY_S, age_s))
            for conditions in chain([reported], past):
                changed = self._apply_largest_change(feeder, cell, conditions, present)
                leased, on_defaults = (self._solve_powers(feeder, w, changed) for w in powers_w)
                load_alone = feeder.measure_load_alone(changed.load_alone, leased.injections)
                values = np.maximum(load_alone.values, on_defaults.values)
                leased = leased._replace(values=leased.values - np.float32(allowance_pu))
                yield feeder.find_violated(leased, load_alone._replace(values=values), band)

    def _measure_powers_w(self, injections: Injections, homes: slice) -> Int32Array:
        """Return the device powers, and their parts inside the defaults, as (2, homes)."""
        present, default_w = self._network.history.present, self._default_w[:, homes]
        power_w = injections.active_w[homes] - present.load_alone.active_w[homes]
        upper_w = (default_w[EXPORT] + present.load_w[homes]).clip(min=0)
        return np.array([power_w, power_w.clip(-default_w[IMPORT], upper_w)], np.int32)

    def _apply_largest_change(
        self, feeder: Feeder, cell: int, past: Conditions, present: Conditions
    ) -> Conditions:
        """Return `past` with the reserved part of the largest change of load in `cell` since."""
        step_w, change_w = self._network.limits.change.step_w, present.load_w - past.load_w
        start, stop = feeder.grid.lv.connection_start[cell : cell + 2]
        if start == stop or not change_w[home := start + abs(change_w[start:stop]).argmax()]:
            return past
        fraction = np.zeros_like(change_w)
        fraction[home] = change_w[home].clip(-step_w, min(step_w, _APPLIANCE_W)) / change_w[home]
        before, now = past.load_alone, present.load_alone
        load_alone = before._replace(
            active_w=before.active_w - fraction * change_w,
            reactive_var=before.reactive_var + fraction * (now.reactive_var - before.reactive_var),
        )
        return past._replace(load_w=past.load_w + fraction * change_w, load_alone=load_alone)

    def _solve_powers(
        self, feeder: Feeder, power_w: Int32Array, conditions: Conditions
    ) -> Measurement:
        """Solve `power_w` with the commanded absorption, and with the curves settled."""
        world, curve_va = self._network.world, self._network.compute_curve_va()
        ratios, homes = world.absorbed_var_per_kw, feeder.homes
        box = Box.from_ratings(feeder.grid, np.full((2, len(power_w)), MAX_HOME_POWER_W, np.int32))
        box = box.replace_arrays(
            minimum_w=power_w,
            maximum_w=power_w,
            absorbed_var_per_kw=None if ratios is None else ratios[homes],
            curve_va=None if curve_va is None else (curve_va * world.is_energised)[homes],
        )
        build_case, fractions = partial(box.build_corner, 0, conditions), 0 * box.curve_va
        settled = settle_curves(box.curve_va, build_case, feeder.solve_home_voltages_pu, fractions)
        return feeder.measure_constraints(settled)
