"""What reports say of the weather over cells that have no online home."""

import pytest

from cellvpp.audit.scoring import score_intervals
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator import field_events
from cellvpp.simulator.field_events import CloudEdge, CutCells
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from tests.known_issues import mark_known_issue

SMALL_GRID = GridSpec(homes=1800, cells=9, feeders=3)


def play_events(target, duration_s, *events, grid=SMALL_GRID):
    """Return the last interval's score and report."""
    desk = DeskTable(targets=(target,))
    scenario = Scenario(grid=grid, duration_s=duration_s, desk=desk, events=events)
    records = VirtualRun(VirtualCluster(scenario, physics_step_s=4)).play_to_end()
    return score_intervals(records)[-1], records.stored_reports[-1]


def confine_clouds(monkeypatch, cut):
    """Make every cloud cover exactly the cells of `cut`."""
    monkeypatch.setattr(
        field_events, "select_area", lambda _, *others: field_events.select_cells(cut, *others)
    )


def test_cloud_over_the_cut_cells_alone_changes_the_truth_but_not_the_report(monkeypatch):
    """So no report can have both an exact baseline or shortfall, and no understated shortfall."""
    cut, cloud = CutCells(at_s=8, cells=3), CloudEdge(at_s=48, solar_systems=1, ramp_s=4)
    confine_clouds(monkeypatch, cut)
    clear, clear_report = play_events(Target(0, -1), 64, cut)
    cloudy, cloudy_report = play_events(Target(0, -1), 64, cut, cloud)
    for name in ("baseline_mw", "expected_mw", "shortfall_mw"):
        assert getattr(cloudy_report, name) == pytest.approx(getattr(clear_report, name), abs=0.03)
    assert clear.true_shortfall_mw < 0.03
    assert 0.85 * cloudy_report.shortfall_mw < cloudy.true_shortfall_mw < cloudy_report.shortfall_mw


def play_cloud_after_a_long_cut(monkeypatch, link):
    """After 300 s the lapses are part of the baseline, so their range covers no cloud."""
    cut = CutCells(at_s=4, cells=4, link=link)
    confine_clouds(monkeypatch, cut)
    cloud = CloudEdge(at_s=340, solar_systems=1, ramp_s=4, irradiance=0)
    return play_events(Target(0, net_export_mw=2), 356, cut, cloud)


@pytest.mark.parametrize("link", ["devices", "feeder"])
def test_absolute_target_allows_for_a_cloud_after_a_long_cut(monkeypatch, link):
    score, report = play_cloud_after_a_long_cut(monkeypatch, link)
    low_mw, high_mw = (report.baseline_mw + change_mw for change_mw in report.expected_range_mw)
    error_mw = 2 - score.true_net_export_mw
    assert low_mw <= score.true_net_export_mw <= high_mw
    assert error_mw <= report.shortfall_mw


WIDE_TREND = mark_known_issue("lapses that enter the baseline count as a trend that may continue")


@pytest.mark.parametrize("link", ["feeder", pytest.param("devices", marks=WIDE_TREND)])
def test_shortfall_is_near_the_truth_under_a_cloud_after_a_long_cut(monkeypatch, link):
    score, report = play_cloud_after_a_long_cut(monkeypatch, link)
    assert 0.7 * report.shortfall_mw < 2 - score.true_net_export_mw


def test_range_and_shortfall_hold_a_cloud_over_many_scattered_cells(monkeypatch):
    cut, cloud = CutCells(at_s=4, cells=100), CloudEdge(at_s=50, solar_systems=1, ramp_s=0)
    confine_clouds(monkeypatch, cut)
    grid = GridSpec(homes=6000, cells=200, feeders=4)
    score, report = play_events(Target(0, -3), 56, cut, cloud, grid=grid)
    assert 0.85 * report.shortfall_mw < score.true_shortfall_mw <= report.shortfall_mw
    assert report.expected_range_mw[0] < score.true_mw < report.expected_range_mw[1]
    assert report.expected_range_mw[1] >= report.expected_mw - report.fallback_mw
