import numpy as np
import pytest

from cellvpp.arrays import EXPORT, IMPORT
from cellvpp.envelopes.models import CURVE_SIZE, Demand, allocate_hierarchy
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.grants import BAND
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.assembly import build_models
from checks.reference.central_lp import solve_central_lp
from checks.workloads.envelope_demand import draw_demand
from tests.envelopes.model_support import (
    build_preset,
    build_single_cell,
    create_demand,
    create_planning,
    list_indices,
)

CELLS, FEEDERS = list_indices(16), list_indices(2)
FULL_RATING = np.ones(2, np.float32)


@pytest.fixture(scope="module")
def grid():
    return build_preset(seed=41)


@pytest.fixture(scope="module")
def models(grid):
    return build_models(grid, Planning())


def compute_curves(cell_model, demand):
    curves = np.zeros((len(CELLS), CURVE_SIZE), np.float32)
    cell_model.compute_curves(demand, CELLS, curves)
    return curves


@pytest.mark.parametrize("thermal_limits", [True, False])
@pytest.mark.parametrize("policy", ["proportional", "equal", "max-total"])
def test_any_demand_gets_limits_that_fit_between_default_and_request(policy, thermal_limits):
    for seed in range(10):
        grid, rng = build_preset(seed), np.random.default_rng(seed)
        feeder_model, cell_model = build_models(
            grid, Planning(policy=policy, thermal_limits=thermal_limits)
        )
        shape = (2, grid.home_count)
        request_w = rng.uniform(0, 32_000, shape) * (rng.random(shape) < rng.random((2, 1)) ** 2)
        demand = create_demand(grid, request_w, request_w * (rng.random(shape) < rng.random()))
        limits_w, grants = allocate_hierarchy(feeder_model, cell_model, demand)
        assert feeder_model.evaluate_fit(grants, FULL_RATING, FEEDERS).all()
        assert cell_model.evaluate_fit(limits_w, grants, CELLS).all()
        assert (grants >= feeder_model.default_grants).all()
        assert (limits_w >= cell_model.default_limits_w).all()
        assert (limits_w <= np.maximum(cell_model.default_limits_w, demand.request_w)).all()
        assert limits_w.sum() > cell_model.default_limits_w.sum()


@pytest.mark.parametrize("case", ["noon", "evening"])
@pytest.mark.parametrize(("policy", "min_share"), [("max-total", 0.97), ("proportional", 0.92)])
def test_hierarchy_is_near_the_highs_optimum(grid, policy, min_share, case):
    planning, demand = Planning(policy=policy), draw_demand(grid.homes, case, seed=1)
    limits_w, _ = allocate_hierarchy(*build_models(grid, planning), demand)
    optimum_w = np.hstack([solve_central_lp(grid, planning, demand, feeder) for feeder in FEEDERS])
    assert (optimum_w < demand.request_w - 1000).any()
    shares = limits_w.sum(axis=1) / optimum_w.sum(axis=1)
    assert min_share <= shares.min() <= shares.max() <= 1.002


@pytest.mark.parametrize(
    ("policy", "expected_w"),
    [("proportional", [13_125, 6562]), ("equal", [8750, 8750]), ("max-total", [26_250, 0])],
)
def test_policies_match_their_closed_forms(policy, expected_w):
    """The far bus limits export: 2 * 4e-6 * (near + 2 * far) <= 1.1^2 - 1."""
    grid = build_single_cell([-1, 0], [4e-6, 4e-6], home_bus=[0, 1])
    planning = create_planning(policy=policy, default_export_kw=0)
    limits_w, _ = allocate_hierarchy(*build_models(grid, planning), create_demand(grid, 30_000))
    assert limits_w[EXPORT] == pytest.approx(expected_w, abs=1000)


def test_need_is_served_before_flexibility():
    grid = build_single_cell([-1], [1e-8], home_bus=[0, 0, 0], rating_va=9000)
    demand = create_demand(grid, 7000, need_w=[7000, 0, 0])
    limits_w, _ = allocate_hierarchy(
        *build_models(grid, create_planning(default_export_kw=0)), demand
    )
    assert limits_w[EXPORT] == pytest.approx([7000, 1000, 1000], abs=200)


def test_check_fit_is_monotone(grid, models):
    feeder_model, cell_model = models
    limits_w, grants = allocate_hierarchy(*models, create_demand(grid, 20_000))
    least_grants, rng = cell_model.compute_least_grants(limits_w, CELLS), np.random.default_rng(2)
    for probability in np.geomspace(0.002, 1, 40):
        is_lowered = rng.random(limits_w.shape) < probability
        smaller_w = np.where(is_lowered, cell_model.default_limits_w, limits_w)
        assert (cell_model.compute_least_grants(smaller_w, CELLS) <= least_grants).all()
        smaller = np.where(
            rng.random(grants.shape) < probability, feeder_model.default_grants, grants
        )
        assert feeder_model.evaluate_fit(smaller, FULL_RATING, FEEDERS).all()


@pytest.mark.parametrize("direction", [EXPORT, IMPORT])
def test_check_fit_refuses_growth_beyond_a_full_allocation(grid, models, direction):
    limits_w, grants = allocate_hierarchy(*models, create_demand(grid, 20_000))
    limits_w[direction] += limits_w[direction] // 10
    assert not models[1].evaluate_fit(limits_w, grants, CELLS).any()
    grants[direction] += grants[direction] // 10
    assert not models[0].evaluate_fit(grants, FULL_RATING, FEEDERS).any()


def test_zero_curves_get_the_default_grants(models):
    feeder_model, cell_model = models
    grants = np.zeros_like(feeder_model.default_grants)
    feeder_model.allocate(
        np.zeros((len(CELLS), CURVE_SIZE), np.float32), FULL_RATING, FEEDERS, grants
    )
    assert (grants == feeder_model.default_grants).all()
    assert cell_model.evaluate_fit(cell_model.default_limits_w, grants, CELLS).all()


@pytest.mark.parametrize("thermal_limits", [True, False])
@pytest.mark.parametrize("factor", [0.0, 0.5])
def test_derate_limits_budgets_but_not_defaults(grid, factor, thermal_limits):
    feeder_model, cell_model = build_models(grid, Planning(thermal_limits=thermal_limits))
    demand = draw_demand(grid.homes, "noon", seed=1)
    _, grants = allocate_hierarchy(feeder_model, cell_model, demand)
    assert not feeder_model.evaluate_fit(grants, factor * FULL_RATING, FEEDERS).any()
    feeder_model.allocate(compute_curves(cell_model, demand), factor * FULL_RATING, FEEDERS, grants)
    assert feeder_model.evaluate_fit(grants, factor * FULL_RATING, FEEDERS).all()
    total_w, default_w = np.add.reduceat(
        [grants[EXPORT], feeder_model.default_grants[EXPORT]], grid.mv.connection_start[:-1], axis=1
    )
    rating_va = factor * grid.mv.rating_va[grid.mv.bus_start[:-1]]
    assert (total_w <= np.maximum(rating_va, default_w)).all()


def test_new_ev_usually_needs_no_new_grant(grid, models):
    demand = create_demand(grid, 0)
    limits_w, grants = allocate_hierarchy(*models, demand)
    homes = np.random.default_rng(3).integers(
        grid.lv.connection_start[:-1], grid.lv.connection_start[1:]
    )
    demand.need_w[IMPORT, homes] = demand.request_w[IMPORT, homes] = 7400
    models[1].allocate(demand, grants, CELLS, limits_w)
    assert (limits_w[IMPORT, homes] == 7400).mean() > 0.9


def test_small_change_of_demand_moves_the_allocation_little(grid, models):
    demand = draw_demand(grid.homes, "noon", seed=1)
    limits_w, grants = allocate_hierarchy(*models, demand)
    new_limits_w, new_grants = allocate_hierarchy(
        *models, Demand(*(each + each // 200 for each in demand))
    )
    assert abs(new_limits_w - limits_w).sum() < 0.02 * limits_w.sum()
    assert abs(new_grants - grants)[:2].sum() < 0.02 * grants[:BAND].sum()


def test_repair_of_one_direction_leaves_little_of_the_other_unused():
    grid = open_grid(GridSpec(preset="town", seed=41, size_skew=1.0)).build(range(9))
    feeder_model, cell_model = build_models(grid, Planning())
    noon, evening = (np.array(draw_demand(grid.homes, case, 1)) for case in ("noon", "evening"))
    demand = Demand(*np.maximum(noon, evening))
    limits_w, grants = allocate_hierarchy(feeder_model, cell_model, demand)
    converged_w = limits_w.copy()
    cell_model.method = cell_model.method._replace(tolerance=0.002)
    cell_model.allocate(demand, grants, list_indices(grid.cell_count), converged_w)
    assert min(limits_w.sum(axis=1) / converged_w.sum(axis=1)) > 0.993


def test_result_of_a_cell_is_independent_of_other_calls(grid, models):
    demand = draw_demand(grid.homes, "noon", seed=1)
    expected_w, grants = allocate_hierarchy(*models, demand)
    limits_w = np.full_like(expected_w, -1)
    for cell in reversed(CELLS):
        assert (limits_w[:, : grid.lv.connection_start[cell + 1]] == -1).all()
        models[1].allocate(demand, grants, CELLS[cell : cell + 1], limits_w)
    assert (limits_w == expected_w).all()
