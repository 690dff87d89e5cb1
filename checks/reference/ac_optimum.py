"""The widest AC-safe box that a linear program with tuned margins finds.

The program has voltage limits only. One margin per side, of either sign, is tuned until the worst
AC corner just meets that limit. Sides are ordered low, then high.
"""

from itertools import count

import numpy as np
from scipy.optimize import linprog

from cellvpp.model.build.assembly import build_models
from checks.reference.ac_corners import NO_LOAD, CornerSearch, find_extremes
from checks.reference.ac_solvers import DivergenceError
from checks.reference.central_lp import JoinedTree

MAX_ROUND_COUNT = 16
LINEARISATION_PERIOD = 4  # rounds for which the corner search reuses its sensitivities under load
TOLERANCE_PU = 4e-5
INITIAL_GAIN = 0.7


def find_widest_box_w(solver, grid, request_w, planning, max_corner_count):
    """Return the largest sum of export and import limits that passed the AC check."""
    program = (
        TreeBoxProgram(grid, planning)
        if solver.is_balanced
        else DenseBoxProgram(solver, grid.home_count, planning)
    )
    harm_cache, check_indices = {}, count()

    def measure_excess_pu(limits_w):
        if next(check_indices) % LINEARISATION_PERIOD == 0:
            for key in [key for key in harm_cache if key[0] != NO_LOAD]:
                del harm_cache[key]
        try:
            low_pu, high_pu, _ = find_extremes(
                solver, *limits_w, planning, max_corner_count, harm_cache
            )
        except DivergenceError:
            return np.array([0.03, 0.015 * solver.is_balanced])
        return np.array([planning.voltage_min_pu - low_pu, high_pu - planning.voltage_max_pu])

    safe_w, unsafe_w = np.zeros((2, grid.home_count)), None
    for limits_w, is_safe in tune_margins(program, request_w, measure_excess_pu):
        if is_safe:
            safe_w = max(safe_w, limits_w, key=np.sum)
        else:
            unsafe_w = limits_w
    # The solution jumps where a margin exhausts one row, so also try the boxes in between.
    while unsafe_w is not None and unsafe_w.sum() > 1.01 * safe_w.sum() + 1:
        middle_w = (safe_w + unsafe_w) / 2
        is_safe = measure_excess_pu(middle_w).max() <= 0
        safe_w, unsafe_w = (middle_w, unsafe_w) if is_safe else (safe_w, middle_w)
    return safe_w.sum()


def tune_margins(program, request_w, measure_excess_pu):
    """Yield each round's limits, and whether they are safe."""
    margins_pu, gains, previous_pu = np.array([0.02, 0.0]), np.full(2, INITIAL_GAIN), np.zeros(2)
    for _ in range(MAX_ROUND_COUNT):
        limits_w = program.solve(margins_pu, request_w)
        excess_pu = measure_excess_pu(limits_w)
        yield limits_w, excess_pu.max() <= 0
        is_at_request = limits_w.min(axis=1)[::-1] > request_w - 1
        if excess_pu.max() <= 0 and (is_at_request | (excess_pu > -2 * TOLERANCE_PU)).all():
            return
        error_pu = excess_pu + TOLERANCE_PU
        gains *= np.where(error_pu * previous_pu < 0, 0.6, 1.1)
        margins_pu, previous_pu = margins_pu + np.clip(gains * error_pu, -0.01, 0.02), error_pu


class DenseBoxProgram:
    """For three phases: the AC solver's sensitivities at no load, split by sign."""

    def __init__(self, solver, home_count, planning):
        rows, self._slacks_pu = [], []
        no_load, nominal_v = np.zeros(home_count), planning.nominal_voltage_v
        for is_high, limit_pu in enumerate((planning.voltage_min_pu, planning.voltage_max_pu)):
            search = CornerSearch(solver, no_load, no_load, planning, bool(is_high))
            harm = search.measure_harm(no_load + 0j)
            self._slacks_pu.append((limit_pu if is_high else -limit_pu) - harm.base_v / nominal_v)
            rows.append(np.maximum(np.hstack([-harm.per_w, harm.per_w]), 0) / nominal_v)
        self._rows = np.vstack(rows)

    def solve(self, margins_pu, request_w):
        slack_pu = np.maximum(np.array(self._slacks_pu) - margins_pu[:, None], 0)
        result = linprog(
            -np.ones(self._rows.shape[1]),
            A_ub=1e6 * self._rows,
            b_ub=1000 * slack_pu.ravel(),
            bounds=(0, request_w / 1000),
        )
        return 1000 * result.x.reshape(2, -1)


class TreeBoxProgram:
    """For balanced grids of any size: LinDistFlow on each imported feeder, as a sparse program."""

    def __init__(self, grid, planning):
        models = build_models(grid, planning)
        self._trees = [JoinedTree(grid, feeder, *models) for feeder in range(grid.feeder_count)]
        self._capacities = [
            tree.measure_capacities(np.zeros((2, len(tree.home_bus)))) for tree in self._trees
        ]

    def solve(self, margins_pu, request_w):
        limits_w = []
        for tree, capacities in zip(self._trees, self._capacities, strict=True):
            floor_w, flow_w = np.zeros(len(tree.home_bus)), np.full(len(tree.parent), np.inf)
            limits_w.append(
                [
                    tree.program.solve(floor_w, floor_w + request_w, flow_w, deviation - 2 * margin)
                    for (_, deviation), margin in zip(capacities, margins_pu[::-1], strict=True)
                ]
            )
        return np.hstack(limits_w)
