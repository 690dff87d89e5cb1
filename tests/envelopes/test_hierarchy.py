import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.model.build.assembly import build_models
from cellvpp.numerics.arrays import EXPORT
from checks.reference.central_lp import solve_central_lp
from checks.workloads.envelope_demand import draw_demand
from tests.envelopes.model_support import (
    build_preset,
    build_single_cell,
    create_demand,
    create_planning,
    list_indices,
    plan_limits,
)

CELLS, FEEDERS = list_indices(16), list_indices(2)


@pytest.fixture(scope="module")
def grid():
    return build_preset(seed=41)


@pytest.fixture(scope="module")
def models(grid):
    return build_models(grid, Planning())


@pytest.mark.parametrize("policy", ["proportional", "equal", "max-total"])
def test_any_demand_gets_limits_between_default_and_request(policy):
    for seed in range(10):
        grid, rng = build_preset(seed), np.random.default_rng(seed)
        planning = Planning(policy=policy, thermal_limits=seed % 2 == 0)
        shape, defaults_w = (2, grid.home_count), build_models(grid, planning)[1].default_limits_w
        request_w = rng.uniform(0, 32_000, shape) * (rng.random(shape) < rng.random((2, 1)) ** 2)
        demand = create_demand(grid, request_w, request_w * (rng.random(shape) < rng.random()))
        limits_w = plan_limits(grid, planning, demand)
        assert (limits_w >= defaults_w).all() and limits_w.sum() > defaults_w.sum()
        assert (limits_w <= np.maximum(defaults_w, demand.request_w)).all()


@pytest.mark.parametrize(
    ("policy", "case", "min_share"),
    [
        ("max-total", "noon", 0.91),
        ("proportional", "noon", 0.88),
        ("max-total", "evening", 0.97),
        ("proportional", "evening", 0.92),
    ],
)
def test_hierarchy_is_near_the_highs_optimum(grid, policy, min_share, case):
    planning, demand = Planning(policy=policy), draw_demand(grid.homes, case, seed=1)
    limits_w = plan_limits(grid, planning, demand)
    optimum_w = np.hstack([solve_central_lp(grid, planning, demand, feeder) for feeder in FEEDERS])
    assert (optimum_w < demand.request_w - 1000).any()
    shares = limits_w.sum(axis=1) / optimum_w.sum(axis=1)
    assert min_share <= shares.min() <= shares.max() <= 1.002


@pytest.mark.parametrize(
    ("policy", "expected_w"),
    [("proportional", [13_750, 6875]), ("equal", [9167, 9167]), ("max-total", [27_500, 0])],
)
def test_policies_match_their_closed_forms(policy, expected_w):
    """The far bus limits export: 4e-6 * (near + 2 * far) / 1.1 <= 0.1."""
    grid = build_single_cell([-1, 0], [4e-6, 4e-6], home_bus=[0, 1])
    planning = create_planning(policy=policy, default_export_kw=0)
    limits_w = plan_limits(grid, planning, create_demand(grid, 30_000))
    assert limits_w[EXPORT] == pytest.approx(expected_w, abs=300)
    near_w, far_w = limits_w[EXPORT]
    near_pu = 1.1 - 4e-6 * far_w / 1.1
    source_pu = near_pu - 4e-6 * (near_w / near_pu + far_w / 1.1)  # that gives the far bus 1.1 pu
    assert source_pu >= 1


def test_check_of_defaults_is_monotone_and_refuses_a_multiple(models):
    feeder_model, cell_model = models
    defaults_w, grants = cell_model.default_limits_w, cell_model.default_grants
    rng = np.random.default_rng(2)
    for probability in np.geomspace(0.002, 1, 40):
        smaller_w = defaults_w * (rng.random(defaults_w.shape) > probability)
        smaller = cell_model.compute_least_grants(smaller_w, CELLS).astype(np.int32)
        assert (smaller <= grants).all() and feeder_model.evaluate_fit(smaller, FEEDERS).all()
    larger = cell_model.compute_least_grants(20 * defaults_w, CELLS).astype(np.int32)
    assert not feeder_model.evaluate_fit(larger, FEEDERS).any()


def test_need_is_served_before_flexibility():
    grid = build_single_cell([-1], [1e-8], home_bus=[0, 0, 0], rating_va=9000)
    demand = create_demand(grid, 7000, need_w=[7000, 0, 0])

    limits_w = plan_limits(grid, create_planning(default_export_kw=0), demand)

    assert limits_w[EXPORT] == pytest.approx([7000, 1000, 1000], abs=200)


def test_small_change_of_demand_moves_the_allocation_little(grid):
    demand = draw_demand(grid.homes, "noon", seed=1)
    limits_w = plan_limits(grid, Planning(), demand)

    new_limits_w = plan_limits(grid, Planning(), demand._make(w + w // 200 for w in demand))

    assert abs(new_limits_w - limits_w).sum() < 0.02 * limits_w.sum()
