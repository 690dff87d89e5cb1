"""Three-phase cells against every vertex of their box, in a dense power flow."""

from itertools import product

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.extremes import compute_extremes
from cellvpp.grid.model import Homes
from cellvpp.model.build.assembly import build_models
from checks.envelopes.ac_defaults import check_defaults
from checks.workloads.public_networks import OPENDSS_PATHS, export_without_large_loads
from tests.envelopes.model_support import (
    build_single_cell,
    create_planning,
    list_indices,
    study_limits,
)

HOME_COUNT = 6
BUS_COUNT = 6


def build_unbalanced_cell(rng):
    parent = [-1] + [rng.integers(max(0, bus - 2), bus) for bus in range(1, BUS_COUNT)]
    shape = (2, BUS_COUNT, 1, 1)
    phase_pu, neutral_pu = 1e-6 * (rng.uniform(0.2, 1, shape) + 1j * rng.uniform(0.1, 1, shape))
    home_bus = np.sort(rng.integers(1, BUS_COUNT, HOME_COUNT))
    phases = rng.choice([1, 2, 4, 1, 2, 4, 3, 7], HOME_COUNT)
    return build_single_cell(parent, phase_pu * np.eye(3) + neutral_pu, home_bus, phases=phases)


def solve_vertices_pu(lv, limits_w, planning):
    """Return the voltages for every combination of export or import, and load on or off."""
    is_below = np.eye(BUS_COUNT)
    for bus in reversed(range(1, BUS_COUNT)):
        is_below[lv.parent[bus]] += is_below[bus]
    impedance_pu = lv.resistance_pu + 1j * lv.reactance_pu
    matrix = np.einsum("bi,bj,bpq->jqip", is_below, is_below, impedance_pu).reshape(
        3 * BUS_COUNT, -1
    )
    is_on_phase = lv.connection_phases[:, None] >> np.arange(3) & 1
    share = is_on_phase / is_on_phase.sum(axis=1, keepdims=True)
    nodes = (np.eye(BUS_COUNT)[lv.connection_bus][..., None] * share[:, None]).reshape(
        HOME_COUNT, -1
    )
    states = np.array(list(product(range(4), repeat=HOME_COUNT)))
    load_w = 1000 * planning.load_kw * (states // 2)
    power_w = np.where(states % 2, limits_w[0], -limits_w[1] - load_w)
    power_va = (power_w - 1j * planning.reactive_ratio * load_w) @ nodes
    voltage_pu = source_pu = np.tile(np.exp(-2j * np.pi / 3 * np.arange(3)), BUS_COUNT)
    for _ in range(15):
        voltage_pu = source_pu + np.conj(power_va / voltage_pu) @ matrix
    return abs(voltage_pu)


@pytest.mark.parametrize("seed", range(12))
def test_every_vertex_of_a_study_is_safe_for_uneven_requests(seed):
    rng = np.random.default_rng(seed)
    grid = build_unbalanced_cell(rng)
    planning = create_planning(
        policy=("proportional", "max-total")[seed % 2], load_kw=0.2 * (seed % 3)
    )
    worst_slack_pu = 1.0
    for _ in range(5):
        request_w = 30_000 * rng.random((2, HOME_COUNT)) ** 3
        voltage_pu = solve_vertices_pu(grid.lv, study_limits(grid, planning, request_w), planning)
        worst_slack_pu = min(worst_slack_pu, voltage_pu.min() - 0.94, 1.10 - voltage_pu.max())
    assert 0 <= worst_slack_pu < 0.02


@pytest.mark.parametrize("seed", range(12))
def test_every_vertex_of_the_defaults_is_safe_whatever_their_ceiling(seed):
    grid = build_unbalanced_cell(np.random.default_rng(seed))
    planning = create_planning(load_kw=0.4 * (seed % 3), default_export_kw=30, default_import_kw=30)
    defaults_w = build_models(grid, planning)[1].default_limits_w
    voltage_pu = solve_vertices_pu(grid.lv, defaults_w, planning)
    assert defaults_w.all() and 0.94 <= voltage_pu.min() <= voltage_pu.max() <= 1.10


def draw_sparse_box(rng):
    """Return fractions of shape (2, homes), of which about half are 0 and the largest is 1."""
    fractions = rng.random((2, HOME_COUNT)) ** 2 * (rng.random((2, HOME_COUNT)) < 0.5)
    fractions[rng.integers(2), rng.integers(HOME_COUNT)] = 1
    return fractions


@pytest.mark.parametrize("seed", range(12))
def test_every_vertex_of_the_defaults_is_safe_with_uneven_devices(seed):
    rng = np.random.default_rng(seed)
    grid = build_unbalanced_cell(rng)
    solar_w, charger_w = np.int32(30_000 * draw_sparse_box(rng))
    grid = grid._replace(homes=Homes(solar_w, 0 * solar_w, 0 * solar_w, charger_w))
    planning = create_planning(load_kw=0.4 * (seed % 3), default_export_kw=30, default_import_kw=30)
    defaults_w = build_models(grid, planning)[1].default_limits_w
    voltage_pu = solve_vertices_pu(grid.lv, defaults_w, planning)
    assert defaults_w.any() and 0.94 <= voltage_pu.min() <= voltage_pu.max() <= 1.10


@pytest.mark.parametrize("seed", range(12))
def test_every_vertex_of_the_largest_uneven_stored_defaults_that_fit_is_safe(seed):
    rng, planning = np.random.default_rng(seed), create_planning(load_kw=0.3 * (seed % 3))
    grid, indices = build_unbalanced_cell(rng), list_indices(1)
    feeder_model, cell_model = build_models(grid, planning)
    for fractions in (draw_sparse_box(rng) for _ in range(5)):
        largest_w = 0
        for bit in reversed(range(16)):
            stored_w = np.int32(fractions * (largest_w + 2**bit))
            grants = cell_model.compute_least_grants(stored_w, indices).astype(np.int32)
            largest_w += 2**bit * feeder_model.evaluate_fit(grants, indices)[0]
        voltage_pu = solve_vertices_pu(grid.lv, np.int32(fractions * largest_w), planning)
        assert largest_w > planning.default_export_kw * 1000
        assert 0.94 <= voltage_pu.min() <= voltage_pu.max() <= 1.10


@pytest.mark.parametrize("seed", range(6))
def test_every_vertex_of_a_refined_study_is_safe_and_one_is_near_a_limit(seed):
    grid = build_unbalanced_cell(np.random.default_rng(seed))
    planning = create_planning(policy="max-total", load_kw=0.2, thermal_limits=seed % 2 == 0)
    limits_w = study_limits(grid, planning, 30_000)
    voltage_pu = solve_vertices_pu(grid.lv, limits_w, planning)
    assert 0 <= min(voltage_pu.min() - 0.94, 1.10 - voltage_pu.max()) < 0.002


@pytest.mark.parametrize(
    ("name", "load_kw", "diversity_kw"),
    [("csiro-J", 0.5, 0), ("csiro-M", 0.85, 3.6), ("csiro-Q", 0.5, 0)],
)
def test_defaults_are_safe_in_opendss(name, load_kw, diversity_kw, tmp_path):
    if not OPENDSS_PATHS[name].exists():
        pytest.skip(f"public data is absent: {OPENDSS_PATHS[name]}")
    planning = Planning(load_kw=load_kw, load_diversity_kw=diversity_kw)
    path = export_without_large_loads(name, tmp_path)
    defaults_w, (low_pu, high_pu, _) = check_defaults(path, planning)
    assert defaults_w.any() and 0.94 <= low_pu <= high_pu <= 1.10


def test_margin_covers_the_ac_voltages_that_the_linear_bound_misses():
    planning, missed_count = create_planning(load_kw=2), 0
    no_limits_w = np.zeros((2, HOME_COUNT), np.int32)
    for seed in range(12):
        grid = build_unbalanced_cell(np.random.default_rng(seed))
        network = build_models(grid, planning)[1].arrays.network
        voltage_pu = solve_vertices_pu(grid.lv, no_limits_w, planning)
        highest_pu, lowest_pu = compute_extremes(network, 0, no_limits_w, np.ones(2)).voltage_pu
        assert lowest_pu.min() <= voltage_pu.min() <= voltage_pu.max() <= highest_pu.max() + 1e-4
        network.unbalance_margin[:] = 0
        highest_pu, lowest_pu = compute_extremes(network, 0, no_limits_w, np.ones(2)).voltage_pu
        missed_count += lowest_pu.min() > voltage_pu.min() or highest_pu.max() < voltage_pu.max()
    assert missed_count > 0


def test_three_phase_least_grant_is_monotone():
    rng = np.random.default_rng(1)
    cell_model = build_models(build_unbalanced_cell(rng), create_planning(load_kw=0.2))[1]
    limits_w, grants = np.zeros((2, HOME_COUNT), np.int32), []
    for _ in range(500):
        limits_w[rng.integers(2), rng.integers(HOME_COUNT)] += rng.integers(1, 500)
        grants.append(cell_model.compute_least_grants(limits_w, list_indices(1)))
    assert (np.diff(grants, axis=0) >= 0).all()
