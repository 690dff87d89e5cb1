"""The kernels of the state estimate against `estimate_oracle`, on seeded random inputs."""

import numpy as np
import pytest

from cellvpp.envelopes.curves.inverters import Curve, evaluate_readings
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety import reading_memory, residuals, sample_flows
from cellvpp.envelopes.safety.bus_rows import Prior
from cellvpp.envelopes.safety.confirmation import Changes, CorrectionFilter, Corrections
from cellvpp.envelopes.safety.evidence import (
    Imbalance,
    allocate_cell_evidence,
    apply_prior,
    refer_evidence,
    spread_readings,
)
from cellvpp.envelopes.safety.flows import solve_flows
from cellvpp.envelopes.safety.load_effects import bound_load_effect, bound_unknown_effect
from cellvpp.envelopes.safety.power_errors import PowerErrors
from cellvpp.envelopes.safety.sweeps import FLOW, VOLTAGE, compute_usage
from cellvpp.envelopes.safety.tier_flows import Cases, TierSolver
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.unread_power import CellSpreads, UnreadPower
from tests.envelopes.safety import estimate_oracle as oracle
from tests.grid.support import build_whole_grid

HOME_COUNT = 240
CELL_COUNT = 12


@pytest.fixture(scope="module", params=[1, 3])
def tiers(request):
    spec = {"homes": HOME_COUNT, "cells": CELL_COUNT, "feeders": 2, "phases": request.param}
    return Tiers(build_whole_grid(seed=5, **spec), Planning())


@pytest.fixture
def generator():
    return np.random.default_rng(7)


def draw_values(generator, shape, largest, least=0.0):
    return generator.uniform(least, largest, shape).astype(np.float32)


def draw_phasors(generator, largest_va):
    return draw_values(generator, 2 * HOME_COUNT, largest_va, -largest_va).view(np.complex64)


def mark_homes(generator, trees):
    """The cells' marked fractions range from none to all."""
    return generator.random(HOME_COUNT) < trees.expand_to_connections(np.linspace(0, 1, CELL_COUNT))


def draw_residuals(generator, trees):
    residual_pu = 0.01 * generator.standard_t(2, HOME_COUNT).astype(np.float32)
    return np.where(mark_homes(generator, trees), residual_pu, np.nan)


def test_power_flow_is_within_a_tenth_of_its_tolerance(tiers, generator):
    trees, injected_va = tiers.cells.trees, draw_phasors(generator, 3000)
    source_pu = draw_values(generator, (CELL_COUNT, trees.phase_count), 1.05, 0.98)

    voltage_pu, flow_va = solve_flows(trees, injected_va, source_pu)

    expected_pu, expected_va = oracle.solve_flows(trees, injected_va, source_pu)
    np.testing.assert_allclose(voltage_pu, expected_pu, atol=4e-5)
    np.testing.assert_allclose(flow_va, expected_va, atol=5, rtol=1e-3)


def test_each_case_of_a_sample_equals_its_own_solution(tiers, generator):
    load_va, device_va, reactive_va = (draw_phasors(generator, 2000) for _ in range(3))
    absorbed_var, ambiguous_var = reactive_va.real.copy(), reactive_va.imag.copy()
    solver, cases = TierSolver(tiers, 0.01, 0.0), Cases.allocate(tiers, sample_flows.CASE_COUNT)

    powers = sample_flows.Powers(load_va, absorbed_var, ambiguous_var, device_va)
    sample_flows.inject_sample(tiers.cells.trees, powers, cases.flow_va)
    solver.solve_cases(cases)

    curves_va = load_va - 1j * absorbed_var
    injected_va = load_va, curves_va, curves_va + 1j * ambiguous_var, curves_va + device_va
    for case, (voltage_pu, flow_va) in enumerate(map(solver.solve_case, injected_va)):
        np.testing.assert_allclose(cases.voltage_pu[..., case], voltage_pu, atol=4e-5)
        np.testing.assert_allclose(cases.flow_va[..., case], flow_va, atol=10, rtol=1e-3)


def test_rows_take_the_worse_case(tiers, generator):
    shape = tiers.cell_prior_pu.shape
    values = draw_values(generator, (3, *shape[:2], sample_flows.CASE_COUNT), 1, -1)
    cases = Cases(values[0], (values[1] + 1j * values[2]).astype(np.complex64))
    rows = draw_values(generator, (7, *shape), 1)
    arguments = (
        cases,
        (rows[0], rows[1]),
        (rows[2], rows[3:5]),
        (rows[5], rows[6, ..., :1].copy()),
        (1.1, 0.94, 0.3),
    )

    actual = sample_flows.compute_rows(tiers.cells.trees, *arguments)

    np.testing.assert_allclose(actual, oracle.compute_rows(*arguments), atol=1e-6)


def test_each_side_spreads_its_own_residuals(tiers, generator):
    trees, unmetered_pu = tiers.cells.trees, draw_values(generator, tiers.cell_prior_pu.shape, 0.01)
    sides_pu = draw_residuals(generator, trees), draw_residuals(generator, trees)

    correction_pu = residuals.spread_residuals(trees, *sides_pu, unmetered_pu)

    assert np.isnan(correction_pu[0]).all()
    for side, residual_pu in enumerate(sides_pu):
        expected_pu = oracle.spread_residuals(trees, residual_pu, unmetered_pu)
        np.testing.assert_allclose(correction_pu[..., side], expected_pu[..., side], atol=1e-7)


def test_evidence_gives_the_oracles_bounds(tiers, generator):
    trees, distance_pu = tiers.cells.trees, draw_values(generator, tiers.cell_prior_pu.shape, 0.01)
    residual_pu = draw_residuals(generator, trees)
    imbalance = Imbalance(
        draw_values(generator, CELL_COUNT, 0.01), draw_values(generator, distance_pu.shape, 0.02)
    )

    bound_pu, _ = results = allocate_cell_evidence(trees)
    spread_readings(trees, trees.list_trees(), (distance_pu, imbalance), residual_pu, results)

    expected_pu = oracle.spread_readings(trees, distance_pu, imbalance, residual_pu)
    np.testing.assert_allclose(bound_pu, expected_pu, atol=1e-7)


def test_outliers_are_the_oracles(tiers, generator):
    residual_pu = draw_residuals(generator, tiers.cells.trees)

    is_outlier = residuals.find_outliers(tiers.cells.trees, residual_pu)

    assert is_outlier.any()
    np.testing.assert_array_equal(is_outlier, oracle.find_outliers(tiers.cells.trees, residual_pu))


@pytest.mark.parametrize("is_single", [False, True])
def test_sparse_load_uses_the_oracles_rows(tiers, generator, is_single):
    trees = tiers.cells.trees
    load_w = draw_values(generator, HOME_COUNT, 5000) * mark_homes(generator, trees)

    rows = bound_load_effect(trees, load_w, is_single)

    expected = oracle.bound_load_effect(trees, load_w, is_single)
    np.testing.assert_allclose(rows, expected, rtol=1e-5, atol=1e-8)


def test_unknown_load_takes_the_worse_power_factor(tiers, generator):
    trees = tiers.cells.trees
    voltage_w, flow_w = draw_values(generator, (2, HOME_COUNT), 5000) * mark_homes(generator, trees)
    terminal_pu = draw_values(generator, (CELL_COUNT, trees.phase_count, 2), 0.01)

    rows = bound_unknown_effect(trees, flow_w, flow_w - voltage_w, terminal_pu)

    rows[VOLTAGE] -= trees.expand_to_buses(terminal_pu)
    unity_pu = compute_usage(trees, np.stack([0 * voltage_w, voltage_w]))[VOLTAGE]
    planned_pu = oracle.bound_load_effect(trees, voltage_w, False)[VOLTAGE]
    np.testing.assert_allclose(rows[VOLTAGE], np.maximum(unity_pu, planned_pu), atol=1e-7)
    expected_w = oracle.bound_load_effect(trees, flow_w, False)[FLOW]
    np.testing.assert_allclose(rows[FLOW], expected_w, rtol=1e-5)


def test_confirmed_corrections_are_the_oracles(tiers, generator):
    trees, shape = tiers.cells.trees, tiers.cell_prior_pu.shape
    first_pu = draw_values(generator, shape, 0.02)
    actual, expected = CorrectionFilter(trees, first_pu), oracle.CorrectionFilter(first_pu)

    for now_s in range(0, 200, 8):
        current_pu, held_pu = draw_values(generator, (2, *shape), 0.02, -0.04)
        effect_pu, path_pu, change_pu = draw_values(generator, (3, *shape), 0.02)
        source_pu, held_pu[::3] = draw_values(generator, (CELL_COUNT, *shape[1:]), 0.005), np.nan
        prior, changes = Prior(source_pu, path_pu), Changes(change_pu, source_pu, 0.005)
        checked_pu, hidden_pu, unconfirmed_pu = expected.add_sample(
            np.fmax(current_pu, held_pu),
            effect_pu,
            trees.expand_to_buses(source_pu) + path_pu,
            now_s % 5,
            now_s,
        )

        sample = Corrections(current_pu, held_pu, effect_pu)
        results_pu = actual.add_sample(sample, prior, changes, now_s % 5, now_s)

        change_pu += trees.expand_to_buses(source_pu) - hidden_pu.clip(max=0.005)
        expected_pu = checked_pu, unconfirmed_pu, change_pu
        np.testing.assert_allclose((current_pu, *results_pu), expected_pu, atol=1e-7)


def test_power_errors_are_the_oracles(tiers, generator):
    trees, errors = tiers.cells.trees, PowerErrors(tiers)
    is_stale, read_s = generator.random(HOME_COUNT) < 0.5, np.zeros(HOME_COUNT)
    held_pu, is_new = np.zeros((2, HOME_COUNT), np.float32), np.ones(HOME_COUNT, np.bool_)

    for now_s in range(0, 40, 8):
        error_w, read_s[is_new] = draw_values(generator, (2, HOME_COUNT), 3000), now_s
        residual_pu = draw_residuals(generator, trees)
        errors.add_sample(error_w, read_s, is_stale, residual_pu)

        usage_pu = tiers.compute_usage(error_w)[0][VOLTAGE]
        np.copyto(held_pu, residuals.gather_cases(trees, usage_pu), where=is_new)
        expected_pu = oracle.bound_hidden_pu(trees, held_pu + 0 * residual_pu, usage_pu)
        np.testing.assert_allclose(errors.effect_pu, expected_pu, atol=1e-6)
        is_new = ~is_stale | (generator.random(HOME_COUNT) < 0.3)


def test_silent_load_that_changes_in_some_cells_gives_the_prior_of_a_new_start(tiers, generator):
    updated, fresh = UnreadPower(tiers), UnreadPower(tiers)
    first_w = draw_values(generator, HOME_COUNT, 3000)
    second_w = first_w * mark_homes(generator, tiers.cells.trees)

    updated.set_silent_load(first_w)
    updated.set_silent_load(second_w)
    fresh.set_silent_load(second_w)

    expected_pu = oracle.bound_load_effect(tiers.cells.trees, second_w, False)[VOLTAGE]
    assert (updated.cell_path_pu >= expected_pu - 1e-7).all()
    np.testing.assert_equal(updated.cell_prior, fresh.cell_prior)
    assert not tiers.cells.unmetered_pu.any()


def test_memory_of_readings_is_the_oracles(tiers, generator):
    trees, limits_pu = tiers.cells.trees, (np.float32(1.1), np.float32(0.94))
    memory, expected_memory = (reading_memory.ReadingMemory.create_empty(HOME_COUNT) for _ in "12")
    is_stale, voltage_pu = mark_homes(generator, trees), np.ones(HOME_COUNT, np.float32)
    read_s = np.zeros(HOME_COUNT)

    for now_s in range(0, 60, 4):
        has_changed, is_polled, is_missing = generator.random((3, HOME_COUNT)) < 0.3
        voltage_pu[has_changed] = draw_values(generator, has_changed.sum(), 1.13, 0.92)
        read_s[is_polled] = now_s
        spread_pu, model_pu = draw_values(generator, (2, HOME_COUNT), 0.01)
        read_pu = np.where(is_missing, np.nan, voltage_pu)
        sample = reading_memory.Voltages(read_pu, spread_pu, read_s, is_stale, model_pu)
        result = reading_memory.Residuals.allocate(HOME_COUNT)
        reading_memory.update_memory(memory, sample, limits_pu, trees.connection_start, result)

        expected = oracle.update_memory(expected_memory, sample, limits_pu, trees)
        np.testing.assert_equal((*result, *memory), (*expected, *expected_memory))
    assert all(mask.any() for mask in (memory.is_frozen, result.is_held, result.is_stale))


def test_a_second_spread_of_one_sample_equals_a_first(tiers, generator):
    trees, unread = tiers.cells.trees, UnreadPower(tiers)
    unread.set_silent_load(draw_values(generator, HOME_COUNT, 500) * mark_homes(generator, trees))
    residual_pu, spreads = draw_residuals(generator, trees), CellSpreads(trees)

    for new_pu in (np.nan, 0.03, np.nan, -0.01):
        residual_pu = residual_pu.copy()
        residual_pu[generator.choice(np.flatnonzero(~np.isnan(residual_pu)), 2)] = new_pu
        pooled_pu = unread.spread_residuals(residual_pu, spreads)
        bounds = unread.bound_corrections(residual_pu, spreads)

        sides_pu = residual_pu, residual_pu
        expected_pu = residuals.spread_residuals(trees, *sides_pu, unread.cell_distance_pu)
        np.testing.assert_array_equal(pooled_pu, expected_pu)
        for actual_pu, expected_pu in zip(
            bounds, unread.bound_corrections(residual_pu), strict=True
        ):
            np.testing.assert_array_equal(actual_pu, expected_pu)
        pooled_pu[:] = bounds.cell_pu[:] = 1  # as the estimator modifies them


def test_prior_gives_the_oracles_bounds(tiers, generator):
    shape = tiers.cell_prior_pu.shape
    bound_pu, buses = draw_values(generator, shape, 0.03, -0.03), np.arange(0, shape[0], 2)
    bound_pu[generator.random(shape) < 0.2] = np.inf
    prior_pu, expected_pu = draw_values(generator, bound_pu[buses].shape, 0.03), bound_pu.copy()
    expected_pu[buses] = oracle.apply_prior(bound_pu[buses], prior_pu)

    apply_prior(bound_pu, buses, prior_pu)

    assert (bound_pu[buses] > prior_pu).any()
    np.testing.assert_array_equal(bound_pu, expected_pu)


def test_ports_get_the_oracles_evidence(tiers, generator):
    shape = CELL_COUNT, tiers.cells.trees.phase_count, 2
    weights, distance_pu = generator.uniform(0, 3, shape), draw_values(generator, shape, 0.01)
    evidence = np.stack([weights * generator.uniform(-0.02, 0.02, shape), weights], axis=1)
    phases, ratio = (
        generator.integers(0, shape[1], shape[:2]),
        draw_values(generator, shape[0], 1.05, 0.95),
    )
    ports, actual = (
        (2 * np.arange(CELL_COUNT), phases, ratio),
        np.zeros((2 * CELL_COUNT, 2, *shape[1:])),
    )

    refer_evidence(evidence, distance_pu, ports, actual)

    expected = oracle.refer_evidence(evidence, distance_pu, ports, len(actual))
    np.testing.assert_allclose(actual, expected, atol=1e-9)


def test_curve_at_readings_is_the_interpolation(generator):
    curve, voltage_pu = Planning().volt_var, draw_values(generator, 101, 1.15, 0.85)
    voltage_pu[[3, 100]] = np.nan

    fractions = evaluate_readings(Curve.from_points(curve), voltage_pu)

    np.testing.assert_allclose(fractions, curve.compute_fractions(voltage_pu), atol=2e-6)
