"""Seeds with an imported network, leases without measured state, or a change of timing."""

import pytest

from cellvpp.grid.source import open_grid
from cellvpp.simulator.virtual.seeds.runner import run_seed
from cellvpp.simulator.virtual.seeds.scenarios import draw_trial
from cellvpp.simulator.virtual.seeds.variants import add_variants
from tests.known_issues import mark_known_issue


def run_variant(seed):
    return run_seed(seed, has_blocks=True, has_resources=seed % 2 == 0, has_variants=True)


def test_imported_network_has_what_no_generated_grid_has(tmp_path):
    trial = draw_trial(96200016)
    counts = trial.scenario.grid.resolve_counts()

    grid = open_grid(add_variants(trial.scenario, trial.repair_at_s, tmp_path).grid).grid

    assert grid.regulators.delay_s.max() >= 5
    assert grid.lv.metered_power.any()
    assert {1, 7} <= set(grid.lv.connection_phases)
    assert (grid.feeder_count, grid.cell_count) == (counts.feeders, counts.cells)
    assert (grid.homes.solar_w > 0).sum() == counts.solar_systems


def test_network_with_a_regulator_and_a_large_customer_keeps_every_promise():
    assert run_variant(96200011).failures == []


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(96200014, id="shorter target_validity_s"),
        pytest.param(96201123, id="longer target_validity_s for an open plan"),
        pytest.param(96201224, id="shorter target_validity_s beside an earlier post"),
        pytest.param(96200000, id="shorter dispatch_interval_s"),
    ],
)
def test_change_of_timing_keeps_every_promise(seed):
    result = run_variant(seed)

    assert result.failures == []
    assert result.counters["model change active"]


@pytest.mark.parametrize("seed", [96200043, 96200082, 96200101])
def test_leases_without_measured_state_energise_no_curve_that_the_bounds_forbid(seed):
    assert [each for each in run_variant(seed).failures if "planning bounds" in each] == []


def test_import_without_measured_state_leaves_room_for_the_current_of_the_planned_load():
    assert [each for each in run_variant(96200136).failures if "planning bounds" in each] == []


def test_silent_homes_need_no_lease_for_a_recovery():
    assert run_variant(96201242).failures == []


def test_polled_power_comes_only_from_terms_that_were_sent():
    assert [each for each in run_variant(96201201).failures if "polled_mw" in each] == []


def test_polled_power_that_opposes_the_target_stays_within_its_terms():
    result = run_seed(99320074, has_blocks=True, has_resources=True)
    assert [each for each in result.failures if "polled_mw" in each] == []


def test_final_range_is_for_the_interval_of_its_own_model():
    assert [each for each in run_variant(96201044).failures if "final_value" in each] == []


@pytest.mark.parametrize("seed", [98000081, 98000165], ids=["rating", "voltage"])
def test_held_envelopes_keep_the_limits_of_an_imported_network(seed):
    result = run_seed(seed, has_blocks=True, has_resources=True, has_variants=True)
    assert [each for each in result.failures if "P2: " in each] == []


@mark_known_issue("behind delta windings, MV rows bound the voltage between conductors")
def test_curves_keep_an_unbalanced_mv_conductor_inside_the_band():
    result = run_seed(99310075, has_blocks=True, has_resources=True, has_variants=True)
    assert [each for each in result.failures if "P2: " in each] == []


@mark_known_issue("E10: rebound_mw exceeds what the batteries allow")
def test_rebound_stays_near_the_true_one():
    for seed in (99500117, 99500236, 99500077):
        result = run_seed(seed, has_blocks=True, has_resources=True, has_variants=True)
        assert [each for each in result.failures if "rebound_mw" in each] == []


@mark_known_issue("E10: four final ranges miss by 0.15 kW")
def test_final_ranges_hold_on_a_small_plant_with_variants():
    result = run_seed(99500032, has_blocks=True, has_resources=True, has_variants=True)
    assert [each for each in result.failures if "final_value" in each] == []
