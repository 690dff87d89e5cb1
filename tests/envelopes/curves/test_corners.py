"""The correction of all corners at once, against NumPy that settles one corner at a time."""

import numpy as np
import pytest

from cellvpp.envelopes.curves.correction import CurveCorrection, Responses
from cellvpp.envelopes.curves.settling import CurveSolver, list_corner_shares
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import run_steps
from cellvpp.envelopes.safety.residuals import gather_voltages
from cellvpp.envelopes.safety.sweeps import VOLTAGE, Reach, compute_usage
from cellvpp.envelopes.safety.tiers import Tiers, add_absorption
from cellvpp.envelopes.safety.trees import ABSORBED_VAR_PER_W, SIDE_SIGNS
from cellvpp.numerics.arrays import EXPORT, IMPORT
from tests.envelopes.curves.grids import GRID_NAMES, build_grid
from tests.envelopes.safety.test_voltage_band import estimate_load_state


def solve_responses(solver, device_va, rating_va, fractions):
    ceiling_w = np.where(rating_va > 0, rating_va * np.sqrt(1 - fractions**2), np.inf)
    power_va = np.minimum(device_va.real, ceiling_w) + 1j * (device_va.imag + fractions * rating_va)
    return solver.solve_flow(power_va)


def settle_fractions(solver, device_va, rating_va):
    tiers, fractions = solver.tiers, np.zeros(len(rating_va))
    for _ in range(30):
        voltage_pu = solve_responses(solver, device_va, rating_va, fractions).voltage_pu
        home_pu = gather_voltages(tiers.cells.trees, voltage_pu)
        fractions += 0.3 * (tiers.planning.volt_var.compute_fractions(home_pu) - fractions)
    return fractions


def compute_absorption_relief_pu(tiers, export_w):
    power_w = np.float32([export_w, 0 * export_w])
    cell_pu, feeder_pu = (
        compute_usage(trees, each_w)[VOLTAGE]
        - compute_usage(add_absorption(trees, each_w[IMPORT]), each_w)[VOLTAGE]
        for trees, each_w in (
            (tiers.cells.trees, power_w),
            (tiers.feeders.trees, tiers.sum_ports(power_w)),
        )
    )
    cell_pu += tiers.cells.trees.expand_to_buses(tiers.refer_to_cells(feeder_pu))
    return np.vstack([cell_pu, feeder_pu]) / tiers.planning.voltage_max_pu


def solve_corners(solver, reach, limits_w, rating_va, is_absorbing, may_stop):
    """Return the effect on each voltage row, and each branch's largest reactive flow."""
    export_w, import_w = reach.compute_power_w(limits_w)
    unity_pu, settled_pu, flow_var, stopping_va = [], [], [], rating_va * may_stop
    for shares in list_corner_shares(solver.tiers):
        power_w = shares * export_w - (1 - shares) * import_w
        absorbing_w = (power_w - reach.load_w[EXPORT]).clip(0) * is_absorbing
        device_va = power_w - 1j * ABSORBED_VAR_PER_W * absorbing_w
        fractions = settle_fractions(solver, device_va, rating_va)
        unity, settled, firm = (
            solve_responses(solver, device_va, each_va, fractions)
            for each_va in (0 * rating_va, rating_va, rating_va - stopping_va)
        )
        covered_w = np.minimum(-fractions * stopping_va / ABSORBED_VAR_PER_W, power_w).clip(0)
        relief_pu = compute_absorption_relief_pu(solver.tiers, covered_w)
        unity_pu.append(unity.voltage_pu[..., None] * SIDE_SIGNS)
        settled_pu.append(firm.voltage_pu[..., None] * SIDE_SIGNS - relief_pu)
        flow_var.append(abs((settled.flow_va - unity.flow_va + solver.idle.flow_va).imag))
    return np.max(settled_pu, axis=0) - np.max(unity_pu, axis=0), np.max(flow_var, axis=0)


@pytest.mark.parametrize("name", GRID_NAMES)
@pytest.mark.parametrize("stopping_fraction", [0, 0.6, 1])
def test_rows_match_those_of_single_corners_from_cold_and_warm_starts(name, stopping_fraction):
    tiers, generator = Tiers(build_grid(name, 3), Planning()), np.random.default_rng(2)
    home_count = tiers.grid.home_count
    state = estimate_load_state(tiers, generator.uniform(0, 800, home_count))
    solver, correction = CurveSolver.from_state(tiers, state), CurveCorrection(tiers)
    fractions = [[0.6], [0.6], [stopping_fraction], [0.6]]
    has_curve, is_credited, may_stop, is_chosen = generator.random((4, home_count)) < fractions
    rating_va, is_absorbing = np.float32(5000) * has_curve, is_chosen & ~has_curve
    capacity_w = np.full((2, home_count), 5000, np.float32)
    reach, credited_va = Reach.from_load(state.load_w, capacity_w), rating_va * is_credited

    for largest_limit_w in (5000, 3000):
        charges_w = generator.integers(0, largest_limit_w, (2, home_count), np.int32)
        limits_w = charges_w, charges_w + 300
        responses = Responses(rating_va, credited_va, is_absorbing, *limits_w, may_stop, may_stop)
        corrected = run_steps(
            correction.correct_state(solver.describe_idle_solution(), state, capacity_w, responses)
        )

        harm_pu, flow_var = solve_corners(
            solver, reach, limits_w[1], rating_va, is_absorbing, False
        )
        relief_pu, _ = solve_corners(solver, reach, charges_w, credited_va, is_absorbing, may_stop)
        expected_pu = np.maximum(harm_pu, relief_pu)
        (before_pu, before_var), (after_pu, after_var) = (
            [
                np.vstack([getattr(tier, name) for tier in each[:2]])
                for name in ("voltage_room_pu", "flow_var")
            ]
            for each in (state, corrected)
        )
        assert expected_pu.min() < -0.001
        expected_pu = np.maximum(expected_pu, 0.85 * expected_pu)
        np.testing.assert_allclose(before_pu - after_pu, expected_pu, atol=2e-4)
        expected_var = np.maximum(before_var, flow_var[..., None])
        np.testing.assert_allclose(after_var, expected_var, rtol=0.02, atol=100)
