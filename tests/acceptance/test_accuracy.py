"""Reports compared with the true power of every interval, where they are known to be wrong."""

import numpy as np
import pytest

from cellvpp.audit.false_report import list_outcomes
from cellvpp.audit.scoring import score_intervals
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_events import CloudEdge, CutCells, FieldLink
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun


def play_target(target_mw, duration_s, *events, model="realistic", phases=None):
    """Return the audit's score and the stored report of each interval."""
    scenario = Scenario(
        grid=GridSpec(homes=1800, cells=9, feeders=3, phases=phases),
        duration_s=duration_s,
        field=FieldSettings(model),
        desk=DeskTable(targets=(Target(0, target_mw),)),
        events=events,
    )
    records = VirtualRun(VirtualCluster(scenario, physics_step_s=1)).play_to_end()
    return score_intervals(records), records.stored_reports


def compute_true_baselines_mw(scores):
    return np.array([score.true_net_export_mw - score.true_mw for score in scores])


def test_expected_power_is_accurate_in_deep_curtailment_under_a_cloud():
    scores, reports = play_target(-5, 60, CloudEdge(at_s=16, duration_s=30, solar_systems=1400))
    true_mw = np.array([score.true_mw for score in scores])
    errors = abs(true_mw / [report.expected_mw for report in reports] - 1)
    assert np.median(errors[4:]) <= 0.1
    assert ([report.expected_mw for report in reports] / true_mw).min() >= 0.45
    # The first two reports precede the readings that show the response.
    assert ([report.delivered_mw for report in reports] / true_mw)[2:].min() >= 0.45


@pytest.mark.parametrize("response_time_factor", [1, 2])
def test_delivered_power_is_not_overstated_while_the_response_is_learnt(response_time_factor):
    scenario = Scenario(
        grid=GridSpec(homes=1800, cells=9, feeders=3),
        duration_s=40,
        field=FieldSettings("realistic", response_time_factor=response_time_factor),
        desk=DeskTable(targets=(Target(0, -0.3), Target(20, -3))),
    )
    outcomes = list_outcomes(VirtualRun(VirtualCluster(scenario)).play_to_end())
    assert [each.inaccuracy for each in outcomes] == [None] * 10
    assert outcomes[-1].report.delivered_mw <= 0.6 * outcomes[-1].true_mw


def test_zero_target_offsets_no_usual_lapse():
    scores, reports = play_target(0, 160)
    report = next(report for report in reversed(reports) if report.metered_mw is not None)
    assert max(map(abs, (report.fallback_mw, report.metered_mw, scores[-1].true_mw))) <= 2e-6 * 1800


def test_zero_target_meters_no_change():
    """Offline homes have no reading, so the meters show only those that offset an excess lapse."""
    scores, reports = play_target(0, 160, FieldLink(at_s=20, offline=0.015), model="ideal")
    report = next(report for report in reversed(reports) if report.metered_mw is not None)
    tolerance_mw = 2e-6 * 1800  # the console's 2 W per home
    assert report.fallback_mw < -3 * tolerance_mw
    assert abs(report.metered_mw + report.fallback_mw) <= tolerance_mw
    assert abs(scores[-1].true_mw) <= tolerance_mw


def test_export_continues_after_a_cut_that_is_shorter_than_every_lease():
    scores, _ = play_target(0, 60, CutCells(at_s=14, duration_s=10, cells=9), phases=3)
    true_mw = compute_true_baselines_mw(scores)
    assert true_mw[3:].min() >= 0.9 * true_mw[2]


def test_shortfall_of_an_absolute_target_stays_within_the_range():
    scenario = Scenario(
        grid=GridSpec(homes=1800, cells=9, feeders=3),
        duration_s=32,
        field=FieldSettings("realistic"),
        desk=DeskTable(targets=(Target(0, net_export_mw=2),)),
        events=(CutCells(at_s=8, cells=4),),
    )
    reports = VirtualRun(VirtualCluster(scenario, physics_step_s=1)).play_to_end().stored_reports
    assert reports[-1].unavailable_cell_count == 4
    for report in reports:
        worst_mw = abs(np.array(report.net_export_range_mw) - 2).max()
        counted_mw = abs(report.target_mw - report.delivered_mw - report.fallback_mw)
        precision_mw = max(0.02 * abs(report.expected_mw), 1800 * 13.34e-6)
        assert report.shortfall_mw <= max(worst_mw, counted_mw) + 0.01
        assert report.shortfall_mw + report.overshoot_mw >= worst_mw - precision_mw - 1e-5
