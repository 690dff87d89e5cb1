import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans import joint_rows
from cellvpp.envelopes.plans.joint_rows import JointRows
from cellvpp.envelopes.plans.offline import estimate_state
from cellvpp.envelopes.plans.planner import CellPlanner
from cellvpp.envelopes.plans.requests import Requests
from cellvpp.envelopes.safety import box, sweeps
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.rows import CellRows, Gains
from cellvpp.envelopes.safety.sweeps import VOLTAGE, compute_usage
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import ALIGNED, OPPOSED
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


def create_uneven_inputs(phase_count):
    """Return the rows and requests of five feeders, in which some homes absorb."""
    grid = build_whole_grid(
        seed=1, homes=600, cells=12, feeders=5, phases=phase_count, size_skew=1.0
    )
    tiers, random = Tiers(grid, Planning()), np.random.default_rng(3)
    need_w, zero_w = random.integers(0, 6000, (2, 600), np.int32), np.zeros((2, 600), np.int32)
    weights = np.ones(zero_w.shape, np.float32)
    unabsorbed_w = random.choice(np.float32([1500, np.inf]), 600) if phase_count > 1 else None
    state = estimate_load_state(tiers, random.integers(0, 1500, 600))
    rows = CellRows(tiers, state, 9000 * weights, Gains(tiers), unabsorbed_w)
    return rows, Requests(zero_w, zero_w + 500, need_w, need_w + 3000, zero_w, weights)


def test_plan_of_a_large_shard_yields_between_its_sweeps(monkeypatch):
    (rows, requests), sweep_counts = create_uneven_inputs(3), [0]

    def count_sweeps(module, name):
        sweep = getattr(module, name)

        def count_sweep(trees, *arguments):
            sweep_counts[-1] += len(trees.connection_slot) == 600
            return sweep(trees, *arguments)

        monkeypatch.setattr(module, name, count_sweep)

    count_sweeps(sweeps, "_sweep_trees")
    count_sweeps(joint_rows, "_sweep_trees")
    count_sweeps(box, "_reduce_trees")
    monkeypatch.setattr("cellvpp.envelopes.plans.planner._HOMES_PER_STEP", 600)
    for _ in create_planner(rows.tiers).plan_cells(rows, requests, requests.lowest_w):
        sweep_counts.append(0)

    assert sum(sweep_counts) > 2 * 4
    assert max(sweep_counts) <= 4


@pytest.mark.parametrize("phase_count", [1, 3])
def test_plans_do_not_depend_on_their_batches(phase_count, monkeypatch):
    rows, requests = create_uneven_inputs(phase_count)
    whole, batched = create_planner(rows.tiers), create_planner(rows.tiers)
    list(whole.plan_cells(rows, requests, requests.lowest_w))
    monkeypatch.setattr("cellvpp.envelopes.plans.planner._HOMES_PER_BATCH", 200)
    list(batched.plan_cells(rows, requests, requests.lowest_w))

    assert (whole.limits_w < requests.request_w).any()
    np.testing.assert_array_equal(batched.limits_w, whole.limits_w)
    np.testing.assert_array_equal(batched.compute_binding_prices(), whole.compute_binding_prices())
    np.testing.assert_equal(*(each.describe_demand(rows, requests) for each in (batched, whole)))


@pytest.mark.parametrize("phase_count", [1, 3])
def test_copy_of_separate_trees_has_their_usage(phase_count):
    cells, requests = create_uneven_inputs(phase_count)
    shard = JointRows.from_cells(cells, requests.need_w)

    rows, selection = shard.select_trees(np.array([0, 2, 3]))

    usage = rows.compute_usage(selection.homes.gather(requests.request_w))
    expected = selection.rows.gather(shard.compute_usage(requests.request_w).rows)
    np.testing.assert_array_equal(usage.rows, expected)


def compute_effects(trees, power_w):
    """Return the aligned, the opposed and the flow effects, from a sweep of each direction."""
    (export_pu, export_w), (import_pu, import_w) = (
        compute_usage(trees, power_w * mask) for mask in np.eye(2, dtype="f4")[..., None]
    )
    is_upper = [True, False]
    aligned_pu, opposed_pu = np.where(is_upper, [export_pu, import_pu], [import_pu, export_pu])
    return np.stack([aligned_pu, opposed_pu, export_w + import_w])


def compute_tier_effects(cells, power_w):
    """Return the effects on both tiers, from one sweep of `safety` for each."""
    trees, port_w = cells.trees, cells.tiers.sum_ports(power_w)
    base_w = cells.tiers.sum_ports(np.minimum(power_w, trees.base_w))[EXPORT]
    feeders = cells.create_feeder_trees(power_w.astype(np.int32))._replace(base_w=base_w)
    return np.hstack([compute_effects(trees, power_w), compute_effects(feeders, port_w)])


@pytest.mark.parametrize("phase_count", [1, 3])
def test_joint_sweep_equals_separate_sweeps_for_each_kind_of_row(phase_count):
    cells, requests = create_uneven_inputs(phase_count)
    rows, limits_w = JointRows.from_cells(cells, requests.need_w), requests.request_w[:, ::-1] // 2
    power_w = cells.reach.compute_power_w(limits_w)

    def compute_step_pu(box_w):
        effects, needs = (
            compute_tier_effects(cells, each_w)
            for each_w in (box_w, np.minimum(box_w, requests.need_w, dtype=np.float32))
        )
        return effects[ALIGNED] + needs[OPPOSED] - (needs[ALIGNED] + needs[OPPOSED])[..., ::-1]

    usage = rows.compute_usage(limits_w)

    aligned_pu, opposed_pu, flow_w = compute_tier_effects(cells, power_w)
    upper_pu, lower_pu = (
        compute_step_pu(power_w * mask) for mask in np.eye(2, dtype="f4")[..., None]
    )
    dispatched_pu = np.where([True, False], upper_pu, lower_pu)
    expected = aligned_pu + opposed_pu, flow_w, compute_step_pu(power_w), dispatched_pu
    for usage_pu in expected[0], *expected[2:]:
        usage_pu += rows.expand_terminals(rows.trees.get_terminals(usage_pu))
    np.testing.assert_allclose(usage.rows, expected, rtol=1e-4, atol=1e-6)
    np.testing.assert_allclose(usage.sum_ports(), cells.tiers.sum_ports(power_w), rtol=1e-5)


@pytest.mark.parametrize("phase_count", [1, 3])
def test_sweep_that_reuses_unchanged_cells_equals_a_first_sweep(phase_count):
    (cells, requests), random = create_uneven_inputs(phase_count), np.random.default_rng(5)
    rows, history = JointRows.from_cells(cells, requests.need_w), [requests.request_w]
    for _ in range(40):
        limits_w = history[random.integers(len(history))].copy()
        limits_w[random.integers(2), random.integers(600, size=random.integers(9))] -= 700
        history.append(limits_w)

        usage = rows.compute_usage(limits_w)

        expected = JointRows.from_cells(cells, requests.need_w).compute_usage(limits_w)
        np.testing.assert_equal(usage, expected)


@pytest.mark.parametrize("added_load_w", [0, 400])
def test_grant_request_reuses_another_states_sweep_only_at_the_same_load(added_load_w):
    cells, requests = create_uneven_inputs(3)
    tiers, state, capacity_w = cells.tiers, cells.state, cells.reach.capacity_w
    rows, fresh = (CellRows(tiers, state, capacity_w, cells.gains) for _ in range(2))
    state = state._replace(load_w=state.load_w + np.float32(added_load_w))
    checked, held_w = CellRows(tiers, state, capacity_w, cells.gains), requests.defaults_w
    grant = fresh.compute_least_grant(held_w + 100)
    grant = grant._replace(allowance_pu=0 * grant.allowance_pu)
    list(checked.limit_growth(grant, held_w, held_w, held_w + (np.arange(600) < 50).astype("i4")))

    rows.take_sweep(checked)

    assert (rows._swept is None) == bool(added_load_w)
    np.testing.assert_equal(rows.compute_least_grant(held_w), fresh.compute_least_grant(held_w))
