"""Seeds that each reach one rare state in which a lease, a rating or a voltage is at risk."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.audit.network.feeder_step import FeederStep
from cellvpp.simulator.virtual.seeds import runner

SEEDS = {
    "residual-of-a-cut-cell-under-a-derate": 7201349,
    "readings-of-different-ages": 7200104,
    "new-home-on-a-three-phase-grid": 8001444,
    "import-beside-a-feeder-phase-that-load-fills": 8002744,
    "new-home-with-a-large-load": 8001746,
    "grant-from-before-the-first-load-reading": 8030877,
    "default-that-moves-under-a-derate": 8032464,
    "cell-below-its-default-grant-in-a-model-change": 8031022,
    "lapsed-homes-after-an-outage": 8120052,
    "load-near-a-voltage-collapse": 8052539,
    "export-beside-an-importing-feeder-phase": 8050983,
    "first-generator-of-a-home": 8052485,
    "absorption-from-the-previous-model": 8120453,
    "old-default-beside-slow-leases": 8120866,
}
VOLT_VAR_SEEDS = {
    "volt-var-response-that-outlasts-its-export": 8003384,
    "volt-var-response-on-another-phase": 7013082,
    "export-beside-an-overloaded-conductor": 9650604,
    "transformer-that-devices-keep-overloaded": 9771005,
    "first-curve-of-an-offline-home": 63000574,
    "volt-var-response-of-polled-homes": 26000132,
    "volt-var-response-without-a-power-flow-solution": 27000189,
}


def list_safety_failures(seed):
    kinds = "at ", "voltage:", "overload:", "headroom:", "expired_lease:"
    return [failure for failure in runner.run_seed(seed).failures if failure.startswith(kinds)]


@pytest.mark.parametrize("seed", SEEDS.values(), ids=SEEDS)
def test_seed_keeps_the_lease_and_headroom_promises(seed):
    assert list_safety_failures(seed) == []


@pytest.mark.parametrize("seed", VOLT_VAR_SEEDS.values(), ids=VOLT_VAR_SEEDS)
def test_seed_is_safe_with_a_disabled_volt_var_response(seed, monkeypatch):
    trial = runner.draw_trial(seed)
    field = replace(trial.scenario.field, fixed_volt_var_fraction=0.0)
    trial = trial._replace(scenario=replace(trial.scenario, field=field))
    monkeypatch.setattr(runner, "draw_trial", lambda _: trial)

    assert list_safety_failures(seed) == []


def test_fixed_response_that_outlasts_its_export_breaks_only_one_true_voltage(monkeypatch):
    """At each step beyond a limit, that cell's devices have stopped. Only their vars remain."""
    powered_home_counts, initialise_step = [], FeederStep.__init__

    def count_powered_homes(step, network, feeder, injections):
        initialise_step(step, network, feeder, injections)
        load_w = network.history.get_present(feeder).load_alone.active_w
        has_power = feeder.select_injections(injections).active_w != load_w
        home_counts = np.diff(feeder.grid.lv.connection_start)
        is_violating = feeder.find_cells(step.is_violated).repeat(home_counts)
        powered_home_counts.append((has_power & is_violating).sum())

    monkeypatch.setattr(FeederStep, "__init__", count_powered_homes)
    failures = list_safety_failures(VOLT_VAR_SEEDS["volt-var-response-that-outlasts-its-export"])

    assert len(failures) <= 1
    assert all(each.startswith("voltage:") and "worst case" not in each for each in failures)
    assert len(powered_home_counts) >= len(failures)
    assert not any(powered_home_counts)


@pytest.mark.parametrize("seed", VOLT_VAR_SEEDS.values(), ids=VOLT_VAR_SEEDS)
def test_seed_is_safe_with_a_fixed_volt_var_response(seed):
    assert list_safety_failures(seed) == []


@pytest.mark.parametrize("seed", [47000125, 44000656])
def test_first_envelopes_of_a_cluster_are_safe(seed):
    assert list_safety_failures(seed) == []


def test_newest_grants_cover_the_defaults_of_a_cell_that_was_always_cut_off():
    assert list_safety_failures(35100148) == []


def test_home_with_an_unread_load_does_not_take_a_bus_beyond_its_limit():
    assert list_safety_failures(17002437) == []


def test_limits_add_no_current_to_the_worst_of_three_overloaded_conductors():
    assert list_safety_failures(17004810) == []


def test_model_changes_while_a_polled_home_is_de_energised():
    failures = runner.run_seed(50002075, has_blocks=True).failures

    assert [failure for failure in failures if failure.startswith("at ")] == []


@pytest.mark.parametrize("seed", [44000025, 50002023])
def test_reserve_of_a_weak_bus_leaves_its_feeder_a_decrease_to_offer(seed):
    assert runner.run_seed(seed).failures == []
