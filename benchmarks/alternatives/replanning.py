"""Other thresholds and growth policies for the envelope loop, each as one change to production.

Run: python -m benchmarks.alternatives.replanning {cost,response} [--variants NAME ...]
"""

import argparse
from contextlib import ExitStack
from unittest.mock import patch

import numba
import numpy as np
from cellvpp.control.feeder.planner import GrantPlanner
from checks.envelopes.quality_response import CASES, measure_case

from benchmarks.quality_cost import measure_cost
from cellvpp.arrays import EXPORT, IMPORT
from cellvpp.control.cell.planning import demand
from cellvpp.control.cell.planning import planner as cell_planner
from cellvpp.control.cell.planning.planner import EnvelopePlanner
from cellvpp.control.feeder import planner as feeder_planner
from cellvpp.leases.scaling import LimitScaler


def wrap_method(owner, name, wrapper):
    """Return a patch that calls `wrapper` with the original method and its arguments."""
    original = getattr(owner, name)
    return patch.object(owner, name, lambda *arguments: wrapper(original, *arguments))


def set_demand_threshold(fraction):
    yield patch.object(demand, "MATERIAL_FRACTION", fraction)
    # Numba freezes a global when it compiles.
    recompiled = numba.njit(demand.adopt_material_changes.py_func)
    yield patch.object(cell_planner, "adopt_material_changes", recompiled)


def scale_grant_thresholds(factor):
    for name, value in list(vars(feeder_planner).items()):
        if name.startswith("MATERIAL_"):
            yield patch.object(feeder_planner, name, np.multiply(value, factor))


def set_urgent_change(fraction):
    yield patch.object(cell_planner, "URGENT_BUDGET_CHANGE", fraction)


def set_urgent_import(change_w):
    yield patch.object(cell_planner, "URGENT_IMPORT_CHANGE_W", change_w)


def grow_from_charges():
    """Bisect all growth together, with no priority for the previous round's target."""
    yield patch.object(LimitScaler, "select_fitting", lambda _, trial, fallback, *rest: fallback)


def quantise_limits(step_w):
    """Change a limit only by multiples of `step_w`, rounding down."""

    def plan_cells(original, planner, cells, grants):
        previous_w = planner.desired_w.copy()
        original(planner, cells, grants)
        planner.desired_w -= (planner.desired_w - previous_w) % step_w

    yield wrap_method(EnvelopePlanner, "plan_cells", plan_cells)


def adopt_both_directions():
    def check_gain(original, planner, candidate):
        return np.tile(original(planner, candidate).any(axis=0), (2, 1))

    yield wrap_method(GrantPlanner, "_has_material_gain", check_gain)


def adopt_import_every_round():
    yield patch.object(feeder_planner, "MAX_DEFERRAL_PERIODS", 0)


def grow_directions_separately():
    """Bisect the import rows first, so that a blocked export does not hold them back."""

    def scale_to_fit(original, scaler, lower, upper, parents, evaluate_fit):
        if evaluate_fit.func.__name__ != "_fits_with_shorter_horizons":
            return (yield from original(scaler, lower, upper, parents, evaluate_fit))
        for direction in (IMPORT, EXPORT):
            trial = lower.copy()
            trial[direction::2] = upper[direction::2]
            yield from original(scaler, lower, trial, parents, evaluate_fit)
            lower = trial
        return np.copyto(upper, lower)

    yield wrap_method(LimitScaler, "scale_to_fit", scale_to_fit)


VARIANTS = {
    "production": (list,),
    **{f"demand-{each}": (set_demand_threshold, each) for each in (0.0, 0.005, 0.02, 0.04)},
    **{f"grants-x{each}": (scale_grant_thresholds, each) for each in (0, 0.5, 2)},
    **{f"step-{each}": (quantise_limits, each) for each in (16, 64, 128)},
    **{f"urgent-{each}": (set_urgent_change, each) for each in (0, 0.01, np.inf)},
    **{f"import-{each}": (set_urgent_import, each) for each in (15_000, np.inf)},
    "from-charges": (grow_from_charges,),
    "both-directions": (adopt_both_directions,),
    "every-round": (adopt_import_every_round,),
    "separate-growth": (grow_directions_separately,),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measure", choices=["cost", "response"])
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    parser.add_argument("--seed", type=int, default=901)
    arguments = parser.parse_args()
    for name in arguments.variants:
        create_patches, *parameters = VARIANTS[name]
        with ExitStack() as stack:
            for each in create_patches(*parameters):
                stack.enter_context(each)
            if arguments.measure == "cost":
                rows = {each: measure_cost(arguments.seed, each) for each in ("08:00", "12:00")}
            else:
                rows = {
                    each: measure_case(CASES[each], [arguments.seed], "proportional")
                    for each in ("cloud-clears", "ev-noon", "surge-evening")
                }
        for label, columns in rows.items():
            print(f"| {name} | {label} | {' | '.join(columns)} |", flush=True)


if __name__ == "__main__":
    main()
