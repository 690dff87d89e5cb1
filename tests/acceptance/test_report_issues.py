"""Open issues of reports, each in a short scenario that is compared with true power."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_events import CloudEdge, FieldLink, RebootDevices
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.limit_events import OperatorLimitEvent
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, ScenarioBlock, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from checks.acceptance.measures import compute_series
from tests.known_issues import mark_known_issue

GRID = GridSpec(homes=600, cells=3, feeders=1)
REALISTIC = FieldSettings(model="realistic")


def create_desk(targets_mw, **options):
    return DeskTable(targets=tuple(Target(*each) for each in targets_mw.items()), **options)


def play_scenario(desk, duration_s, *events, grid=GRID, **options):
    """Return the series of `compute_series`, and the stored reports that have a final value."""
    scenario = Scenario(grid=grid, duration_s=duration_s, desk=desk, events=events, **options)
    records = VirtualRun(VirtualCluster(scenario, physics_step_s=1)).play_to_end()
    reports = [each for each in records.stored_reports if each.final_mw is not None]
    return compute_series(records), reports


def test_metered_change_of_an_idle_polled_plant_is_near_zero():
    _, reports = play_scenario(
        create_desk({0: 0}), 40, field=replace(REALISTIC, polled_fraction=0.9)
    )

    assert np.mean([each.metered_mw for each in reports]) == pytest.approx(0, abs=0.012)


@mark_known_issue("a polled home's voltage from before a step is compared with the model after it")
def test_steps_of_a_target_leave_the_baseline_of_cells_with_polled_homes():
    """Steps 4.3 s apart take every phase in a round of leases."""
    desk = create_desk({4.3 * index: -0.8 * (index % 2) for index in range(16)}, interval_s=4.3)
    field = FieldSettings(polled_fraction=0.3, poll_interval_s=20)

    baseline_mw = play_scenario(desk, 68, field=field)[0]["true_baseline_mw"]

    assert baseline_mw.min() >= 0.9 * baseline_mw[0]


@mark_known_issue("O31: the estimator assumes that polled devices follow their terms at once")
def test_block_on_slow_polled_devices_leaves_their_baseline():
    series, _ = play_scenario(
        DeskTable(blocks=(ScenarioBlock(20, net_export_mw=0.03),)),
        64,
        grid=GridSpec(homes=60, cells=1, feeders=1, batteries=0, ev_chargers=0),
        field=FieldSettings(model="realistic", polled_fraction=1, poll_interval_s=16),
    )

    assert series["true_baseline_mw"].min() >= 0.8 * series["true_baseline_mw"][0]


@mark_known_issue("the first range includes changes against the target, which no setpoint causes")
def test_shortfall_of_the_first_dispatch_does_not_exceed_its_target():
    series, _ = play_scenario(create_desk({0: 0.1}), 8, field=REALISTIC)

    assert series["shortfall_mw"][0] <= 0.1


def test_first_range_counts_a_missing_response_once():
    series, _ = play_scenario(create_desk({0: 0.1}), 8, field=REALISTIC)

    assert -0.03 < series["range_low_mw"][0] <= series["true_mw"][0]


@mark_known_issue("K10: homes that reboot and stay offline count as if they kept their leases")
def test_final_values_sum_to_the_true_change_after_devices_reboot_and_stay_offline():
    reboot = RebootDevices(at_s=12.5, devices=150, duration_s=60)
    series, reports = play_scenario(create_desk({0: -0.3}), 48, reboot)

    final_mw = sum(each.final_mw for each in reports)
    assert final_mw == pytest.approx(series["true_mw"][: len(reports)].sum(), rel=0.05)


@mark_known_issue("R2: the shortfall comes from the end of a range that slow links widen")
def test_shortfall_is_not_overstated_on_slow_links():
    series, _ = play_scenario(create_desk({0: -0.3}), 48, FieldLink(at_s=0, delay_s=4.5))

    assert series["overstated_shortfall"][5:].mean() <= 0.1


@mark_known_issue("R45: the shortfall comes from the end of a range that a moving cloud widens")
def test_shortfall_of_an_absolute_target_is_not_overstated_under_a_moving_cloud():
    desk = DeskTable(targets=(Target(0, net_export_mw=0.3),))
    series, _ = play_scenario(desk, 40, CloudEdge(at_s=8, solar_systems=200, ramp_s=30))

    assert series["overstated_shortfall"].mean() <= 0.1


@mark_known_issue("R56: the reported baseline lags the fall of limits beside offline homes")
def test_baseline_is_accurate_after_scattered_homes_go_offline():
    series, reports = play_scenario(create_desk({0: -0.2}), 36, FieldLink(at_s=8.5, offline=0.5))

    errors_mw = [each.baseline_mw for each in reports] - series["true_baseline_mw"][: len(reports)]
    assert 1e6 * abs(errors_mw).max() / GRID.homes <= 100


@mark_known_issue("R57: a report does not allow for a limit that is set later in its interval")
def test_baseline_range_holds_a_limit_that_is_set_after_the_report():
    limit = OperatorLimitEvent(at_s=12.5, name="storm", feeders=(0,), export_limit_mw=0)
    series, _ = play_scenario(create_desk({0: -0.2}), 20, limit)

    assert series["baseline_covered"].all()


@mark_known_issue("R63: the range includes battery power that the reserve withholds")
def test_range_omits_batteries_that_are_below_their_reserve():
    """It is night and no home has a charger, so no device may add power."""
    series, _ = play_scenario(
        create_desk({0: 0, 8: 0.3}, minimum_stored_mwh=100),
        24,
        grid=replace(GRID, ev_chargers=0),
        start_time="20:00",
        field=REALISTIC,
    )

    assert series["range_high_mw"].max() <= 0.03
