import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import estimate_state
from cellvpp.envelopes.plans.planner import CellPlanner
from cellvpp.envelopes.plans.requests import Requests
from cellvpp.envelopes.safety import sweeps
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.rows import CellRows, Gains
from cellvpp.envelopes.safety.sweeps import VOLTAGE, compute_usage
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT
from tests.envelopes.model_support import build_preset
from tests.envelopes.safety.test_voltage_band import estimate_load_state
from tests.grid.support import build_whole_grid

REQUEST_W = 8000


@pytest.fixture(scope="module")
def tiers():
    return Tiers(build_preset(seed=41), Planning(minimum_headroom_fraction=1.0))


def create_planner(tiers):
    return CellPlanner(tiers, np.zeros((2, tiers.grid.home_count), np.int32))


def plan_least_slack_pu(tiers, planner, doubt_pu):
    """Plan once, and return the least slack of the upper rows under the power of all cells."""
    zero_w = np.zeros_like(planner.limits_w)
    request_w, weights = zero_w + np.int32([[REQUEST_W], [0]]), np.ones(zero_w.shape, np.float32)
    state = estimate_state(tiers, Readings.from_load(tiers, zero_w[EXPORT]))
    rows = CellRows(tiers, state._replace(doubt_pu=doubt_pu), REQUEST_W * weights, Gains(tiers))
    requests = Requests(zero_w - 1, zero_w, request_w, request_w, zero_w, weights)
    planner.discard_plans(rows.trees.list_trees())
    list(planner.plan_cells(rows, requests, zero_w))
    usage_pu = compute_usage(rows.trees, planner.limits_w, reach=rows.reach)[VOLTAGE]
    shared_pu = rows.compute_terminal_effect_pu(planner.limits_w)
    return (rows.compute_tolerance_pu(usage_pu) - shared_pu)[..., EXPORT].min() * tiers.ratio[0]


@pytest.mark.parametrize("doubt_pu", [0.0, 0.008])
def test_first_plan_fills_both_tiers_up_to_the_margin_of_growth(tiers, doubt_pu):
    slack_pu = plan_least_slack_pu(tiers, create_planner(tiers), doubt_pu)
    assert doubt_pu - 0.0003 < slack_pu < doubt_pu + 0.0015


def test_new_margin_lowers_limits_only_in_its_second_plan(tiers):
    planner = create_planner(tiers)
    _, first_pu, second_pu = (plan_least_slack_pu(tiers, planner, pu) for pu in (0.0, 0.02, 0.02))
    assert first_pu < 0.0015 and second_pu > 0.02


def test_plan_of_a_large_shard_yields_between_its_sweeps(monkeypatch):
    grid = build_whole_grid(seed=1, homes=600, cells=6, feeders=2, phases=3)
    tiers, zero_w = Tiers(grid, Planning()), np.zeros((2, 600), np.int32)
    weights, sweep_counts = np.ones(zero_w.shape, np.float32), [0]
    requests = Requests(zero_w, zero_w, zero_w + 3000, zero_w + 7000, zero_w, weights)
    rows = CellRows(tiers, estimate_load_state(tiers, zero_w[0]), 7000 * weights, Gains(tiers))
    sweep_trees = sweeps._sweep_trees

    def count_sweep(trees, *arguments):
        sweep_counts[-1] += len(trees.connection_slot) == 600
        return sweep_trees(trees, *arguments)

    monkeypatch.setattr(sweeps, "_sweep_trees", count_sweep)
    monkeypatch.setattr("cellvpp.envelopes.plans.planner._HOMES_PER_STEP", 600)
    for _ in CellPlanner(tiers, zero_w).plan_cells(rows, requests, zero_w):
        sweep_counts.append(0)

    assert sum(sweep_counts) > 3 * 10
    assert max(sweep_counts) <= 10
