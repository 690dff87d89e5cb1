"""Properties of the rows, against an AC power flow that shares no code with them."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import converge_limits, estimate_state
from cellvpp.envelopes.safety.box import Reach, limit_growth
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.grants import Demand
from cellvpp.envelopes.safety.rows import NO_POWER_W
from cellvpp.envelopes.safety.sweeps import FLOW
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT, IMPORT, UNKNOWN
from checks.promises.physics import locate_connections, solve_voltages
from tests.grid.support import build_whole_grid

RATING_W = 15_000


def plan_limits(grid, load_w, **planning):
    tiers = Tiers(grid, Planning(**planning))
    state = estimate_state(tiers, Readings.from_load(tiers, np.int32(load_w)))
    rating_w = np.full((2, grid.home_count), RATING_W, np.int32)
    defaults_w = NO_POWER_W.repeat(grid.home_count, axis=1)
    return converge_limits(tiers, state, Demand(rating_w, rating_w), defaults_w, rating_w).limits_w


@pytest.mark.parametrize("seed", range(6))
def test_worst_vertex_of_every_bus_is_safe_without_a_reserve(seed):
    grid = build_whole_grid(seed=seed, homes=90, cells=3, feeders=1, phases=3, size_skew=1.0)
    load_w = np.random.default_rng(seed).exponential(700, grid.home_count).round()
    limits_w = plan_limits(grid, load_w, minimum_headroom_fraction=1, thermal_limits=False)
    upper_w, lower_w = (limits_w[EXPORT] + load_w).clip(0, RATING_W), -limits_w[IMPORT]
    load_va = load_w * (1 + 1j * Planning().reactive_ratio)

    def solve_pu(device_w):
        return solve_voltages(grid, locate_connections(grid.mv), device_w - load_va, 0).ravel()

    is_raising = np.array([*map(solve_pu, 100 * np.eye(grid.home_count))]) > solve_pu(0)
    vertices = np.unique(is_raising.T, axis=0)
    highest_pu = max(solve_pu(np.where(each, upper_w, lower_w)).max() for each in vertices)
    lowest_pu = min(solve_pu(np.where(each, lower_w, upper_w)).min() for each in vertices)

    assert 0.94 <= lowest_pu < 0.96 and 1.08 < highest_pu <= 1.10


def test_unknown_load_gets_no_more_import_than_the_planned_load():
    grid = build_whole_grid(seed=1, homes=400, cells=2, feeders=1)
    light_w, planned_w, unknown_w = (
        plan_limits(grid, np.full(400, load_w))[IMPORT].sum() for load_w in (300, 1700, UNKNOWN)
    )

    assert unknown_w <= planned_w < 0.8 * light_w


def test_load_beyond_the_planning_bound_stops_import_but_not_generation():
    grid = build_whole_grid(seed=1, homes=400, cells=2, feeders=1)

    light_w, heavy_w = (plan_limits(grid, np.full(400, w)).mean(axis=1) for w in (500, 6000))

    assert heavy_w[IMPORT] == 0
    assert heavy_w[EXPORT] + 6000 > 0.95 * (light_w[EXPORT] + 500)


def test_full_row_stops_neither_the_other_direction_nor_another_cell():
    grid = build_whole_grid(seed=1, homes=20, cells=2, feeders=1)
    trees, homes = Tiers(grid, Planning()).cells.trees, [1, grid.home_count - 1]
    room = np.ones((2, len(trees.branches), 1, 2), np.float32)
    room[FLOW] = 1000
    reach = Reach(np.zeros((2, 20), np.float32), np.full((2, 20), RATING_W, np.float32))
    charges_w, desired_w = np.zeros((2, 2, 20), np.int32)
    charges_w[EXPORT, 0], desired_w[:, homes] = 2000, 500

    limits_w = limit_growth(trees, room, reach, (charges_w, charges_w), desired_w, is_gradual=False)

    assert limits_w[:, homes].tolist() == [[0, 500], [500, 500]]
