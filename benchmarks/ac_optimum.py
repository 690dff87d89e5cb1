"""The widest AC-safe box that a linear program with tuned margins finds.

The program has voltage limits only. Its sensitivities are measured in the AC solver at no load
and split by sign. One margin per side is tuned until the worst AC corner just meets that limit.
"""

import numpy as np
from scipy.optimize import linprog

from benchmarks.ac_corners import CornerSearch, find_extremes
from benchmarks.ac_solvers import DivergenceError

TUNING_ROUND_COUNT = 14
TOLERANCE_PU = 1e-4
DAMPING = 0.6


def find_widest_box_w(solver, home_count, request_w, planning, max_corner_count):
    """Return the largest sum of export and import limits that passed the AC check."""
    sides = [_linearise_side(solver, home_count, planning, is_high) for is_high in (False, True)]
    rows = np.vstack([side_rows for side_rows, _ in sides])
    margins_pu, widest_w = np.array([0.02, 0.0]), np.nan
    for _ in range(TUNING_ROUND_COUNT):
        slack_pu = [slack - margin for (_, slack), margin in zip(sides, margins_pu, strict=True)]
        limits_w = (
            1000
            * linprog(
                -np.ones(2 * home_count),
                A_ub=1e6 * rows,
                b_ub=1000 * np.maximum(np.concatenate(slack_pu), 0),
                bounds=(0, request_w / 1000),
            ).x
        )
        try:
            low_pu, high_pu, _ = find_extremes(
                solver, *limits_w.reshape(2, -1), planning, max_corner_count
            )
        except DivergenceError:
            low_pu, high_pu = 0.0, planning.voltage_max_pu
        excess_pu = np.array([planning.voltage_min_pu - low_pu, high_pu - planning.voltage_max_pu])
        if excess_pu.max() <= 0:
            widest_w = np.fmax(widest_w, limits_w.sum())
            if limits_w.min() > request_w - 1 or excess_pu.min() > -2 * TOLERANCE_PU:
                break
        margins_pu += np.clip(DAMPING * (excess_pu + TOLERANCE_PU), -0.01, 0.02)
    return widest_w


def _linearise_side(solver, home_count, planning, is_high):
    """Return rows in pu per watt over (export limits, import limits), and each row's slack."""
    no_load = np.zeros(home_count)
    search = CornerSearch(solver, no_load, no_load, planning, is_high)
    device_harm, load_harm, load_va = search.measure_harm(no_load + 0j)
    limit_v = planning.nominal_voltage_v * (
        planning.voltage_max_pu if is_high else planning.voltage_min_pu
    )
    slack_v = abs(limit_v - search.solve(no_load + 0j).voltage_v) - (load_harm * load_va.real).sum(
        axis=1
    )
    rows = np.maximum(np.hstack([-device_harm, device_harm]), 0)
    return rows / planning.nominal_voltage_v, slack_v / planning.nominal_voltage_v
