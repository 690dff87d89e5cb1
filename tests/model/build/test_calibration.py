"""Three-phase cells against every vertex of their box, in a dense power flow."""

from itertools import product
from pathlib import Path

import numpy as np
import pytest

from cellvpp.arrays import EXPORT
from cellvpp.envelopes.ac.corners import CornerSearch, Target
from cellvpp.envelopes.models import allocate_hierarchy
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.extremes import compute_extremes
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.grid.importers.formats import read_network
from cellvpp.grid.importers.network import ImportOptions
from cellvpp.model.build import calibration
from cellvpp.model.build.assembly import build_models
from cellvpp.model.build.network_import import import_network
from cellvpp.study.refinement import allocate_study
from checks.envelopes.ac_admitted import check_admitted_boxes, draw_admitted_box
from checks.workloads.public_networks import OPENDSS_PATHS, export_without_large_loads
from tests.envelopes.model_support import (
    build_single_cell,
    create_demand,
    create_planning,
    list_indices,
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
def test_every_vertex_is_safe_for_demands_outside_the_calibration_set(seed):
    rng = np.random.default_rng(seed)
    grid = build_unbalanced_cell(rng)
    planning = create_planning(
        policy=("proportional", "max-total")[seed % 2], load_kw=0.2 * (seed % 3)
    )
    models, worst_slack_pu = build_models(grid, planning), 1.0
    for _ in range(5):
        demand = create_demand(grid, 30_000 * rng.random((2, HOME_COUNT)) ** 3)
        voltage_pu = solve_vertices_pu(grid.lv, allocate_hierarchy(*models, demand)[0], planning)
        worst_slack_pu = min(worst_slack_pu, voltage_pu.min() - 0.94, 1.10 - voltage_pu.max())
    assert 0 <= worst_slack_pu < 0.02


@pytest.mark.parametrize("seed", range(12))
def test_every_vertex_is_safe_for_random_boxes_that_just_fit(seed):
    rng = np.random.default_rng(seed)
    grid, planning = build_unbalanced_cell(rng), create_planning(load_kw=0.2 * (seed % 3))
    models = build_models(grid, planning)
    for _ in range(12):
        voltage_pu = solve_vertices_pu(grid.lv, draw_admitted_box(grid, models, rng), planning)
        assert 0.94 <= voltage_pu.min() <= voltage_pu.max() <= 1.10


@pytest.mark.parametrize("seed", range(6))
def test_every_vertex_of_a_refined_study_is_safe_and_one_is_near_a_limit(seed):
    grid = build_unbalanced_cell(np.random.default_rng(seed))
    planning = create_planning(policy="max-total", load_kw=0.2, thermal_limits=seed % 2 == 0)
    models, request_w = build_models(grid, planning, 0), create_demand(grid, 30_000).request_w
    limits_w = allocate_study(Tiers(grid, planning), models, request_w).limits_w
    voltage_pu = solve_vertices_pu(grid.lv, limits_w, planning)
    assert 0 <= min(voltage_pu.min() - 0.94, 1.10 - voltage_pu.max()) < 0.002


@pytest.mark.parametrize(
    ("name", "load_kw", "diversity_kw"),
    [("csiro-J", 0.5, 0), ("csiro-M", 0.85, 3.6), ("csiro-Q", 0.5, 0)],
)
def test_boxes_that_a_cluster_admits_are_safe_in_opendss(name, load_kw, diversity_kw, tmp_path):
    if not OPENDSS_PATHS[name].exists():
        pytest.skip(f"public data is absent: {OPENDSS_PATHS[name]}")
    planning = Planning(load_kw=load_kw, load_diversity_kw=diversity_kw)
    path = export_without_large_loads(name, tmp_path)
    low_pu, high_pu, _ = check_admitted_boxes(
        path, planning, random_count=3, climb_count=1, step_count=150
    ).T
    assert 0 <= min(low_pu.min() - 0.94, 1.10 - high_pu.max()) < 0.01


def test_voltage_slack_covers_a_box_that_the_calibration_misses(monkeypatch):
    path, planning = OPENDSS_PATHS["melbourne"], Planning(load_kw=0.3, load_diversity_kw=0.0)
    if not path.exists():
        pytest.skip(f"public data is absent: {path}")
    grid = import_network(read_network(path), planning, ImportOptions(), climb_count=0).source.grid
    feeder_model, with_slack = build_models(grid, planning)
    monkeypatch.setattr(calibration, "_VOLTAGE_SLACK_PU", 0.0)
    without_slack = build_models(grid, planning)[1]
    terminal_pu = np.sqrt(abs(feeder_model.arrays.source_squares[:, 0]))
    # One exporter and 37 importers. Few hill climbs reach it.
    box_w = np.loadtxt(Path(__file__).with_name("rare_melbourne_box.csv"), np.int32, delimiter=",")

    padded, unpadded = (
        compute_extremes(model.arrays.network, 0, box_w, terminal_pu).deviation[EXPORT]
        for model in (with_slack, without_slack)
    )
    no_load_pu = float(np.sqrt(planning.voltage_max_pu**2 - unpadded.max()))
    search, deviation = CornerSearch(grid.lv, 0, planning), np.empty_like(padded)
    for node in np.ndindex(padded.shape):
        target = Target(EXPORT, *node)
        deviation[node] = search.find_worst_corner(box_w, no_load_pu, target, []).deviation
    is_near_limit = deviation > 0.9 * deviation.max()
    assert (deviation > unpadded)[is_near_limit].any()
    assert (deviation < padded)[is_near_limit].all()


def test_voltage_slack_admits_a_cell_with_less_headroom_than_the_slack():
    grid = build_unbalanced_cell(np.random.default_rng(0))
    models = build_models(grid, create_planning(source_voltage_pu=(1.0, 1.0995)))
    limits_w, _ = allocate_hierarchy(*models, create_demand(grid, 30_000))
    assert limits_w[EXPORT].sum() > 0


def test_some_vertex_is_unsafe_without_the_unbalance_margin():
    planning, unsafe_count = create_planning(policy="max-total"), 0
    for seed in range(12):
        grid = build_unbalanced_cell(np.random.default_rng(seed))
        models = build_models(grid, planning, climb_count=0)
        models[1].arrays.network.unbalance_margin[:] = 0
        limits_w, _ = allocate_hierarchy(*models, create_demand(grid, 30_000))
        voltage_pu = solve_vertices_pu(grid.lv, limits_w, planning)
        unsafe_count += voltage_pu.min() < 0.94 or voltage_pu.max() > 1.10
    assert unsafe_count > 0


def test_three_phase_least_grant_is_monotone():
    rng = np.random.default_rng(1)
    cell_model = build_models(build_unbalanced_cell(rng), create_planning(load_kw=0.2))[1]
    limits_w, grants = np.zeros((2, HOME_COUNT), np.int32), []
    for _ in range(500):
        limits_w[rng.integers(2), rng.integers(HOME_COUNT)] += rng.integers(1, 500)
        grants.append(cell_model.compute_least_grants(limits_w, list_indices(1)))
    assert (np.diff(grants, axis=0) >= 0).all()
