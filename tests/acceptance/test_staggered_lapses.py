"""The plant follows the target through a mass lapse, and does not pass it between two targets."""

import numpy as np
import pytest

from cellvpp.audit.true_power import list_true_intervals
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_events import FieldLink
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.checkers.promises import watch_promises
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from checks.acceptance.measures import compute_series


def play_cut(target_mw, duration_s, at_s=2, *events):
    """Return the excess over the target in kW, 14 s after the cut: by interval, and by step."""
    scenario = Scenario(
        duration_s=at_s + 54,
        grid=GridSpec(homes=3600, cells=18, feeders=3),
        desk=DeskTable(targets=(Target(0, target_mw),)),
        events=(FieldLink(at_s=at_s, duration_s=duration_s, offline=0.2), *events),
    )
    cluster = VirtualCluster(scenario)
    watch_promises(cluster)
    intervals = list_true_intervals(VirtualRun(cluster).play_to_end())[at_s // 4 + 4 :]
    end_w = np.array([interval.tracking.true_w for interval in intervals])
    step_w = np.concatenate([interval.change_w for interval in intervals])
    return [np.sign(target_mw) * (true_w / 1000 - 1000 * target_mw) for true_w in (end_w, step_w)]


@pytest.mark.parametrize("duration_s", [27, 60])
def test_opposing_lapses_are_offset_within_their_interval_but_not_before(duration_s):
    """About 120 kW lapse in each interval."""
    end_kw, step_kw = play_cut(0.2, duration_s)
    assert np.abs(end_kw).max() < 25
    assert step_kw.max() < 50


def test_helping_lapses_leave_a_shortfall_while_the_last_lease_is_in_doubt():
    end_kw, step_kw = play_cut(-3, 60)
    assert end_kw.min() > -130
    assert max(end_kw.max(), step_kw.max()) < 25


def test_earlier_slow_link_does_not_bring_the_offset_forward():
    slow_link = FieldLink(at_s=2, duration_s=14, cells=3, delay_s=2)
    _, step_kw = play_cut(0.2, 27, 42, slow_link)
    assert step_kw.max() < play_cut(0.2, 27, 42)[1].max() + 10


def test_homes_that_go_offline_do_not_date_their_own_lapses_as_slow_links_would():
    """The inflated delay gave an error of 1.4 MW, which is a lead of several seconds."""
    scenario = Scenario(
        duration_s=88,
        grid=GridSpec(homes=3600, cells=18, feeders=3),
        field=FieldSettings(model="realistic"),
        events=(FieldLink(at_s=36, offline=0.8),),
    )
    series = compute_series(VirtualRun(VirtualCluster(scenario)).play_to_end(), from_s=44)
    assert series["true_mw"].min() < -3
    assert series["expected_error_mw"].max() < 0.6
