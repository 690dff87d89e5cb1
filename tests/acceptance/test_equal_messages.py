"""Where equal messages have different truths, a report holds them all, and little more."""

from functools import partial

import numpy as np
import pytest

from cellvpp.audit.true_power import compute_tolerance_w
from tests.acceptance import histories
from tests.acceptance.comparison import (
    CALM_INTERVAL_COUNT,
    MAX_WIDTH_FACTOR,
    check_equal_messages,
    compute_distance_mw,
    list_too_wide_intervals,
    list_uncovered_intervals,
)

FAMILIES = {
    "cut-cells": histories.play_cut_cells,
    "cut-cells-upward": partial(histories.play_cut_cells, 0.3),
    "polled-restarts": histories.play_polled_restarts,
    "lost-acknowledgement": histories.play_lost_acknowledgement,
    "partitioned-shard": histories.play_partitioned_shard,
    "offline-loads": histories.play_offline_loads,
    "missing-site-meters": histories.play_missing_site_meters,
}


def parametrize_families(names=FAMILIES):
    return pytest.mark.parametrize("family", list(names))


@pytest.mark.parametrize(
    ("family", "indices", "name"),
    [
        pytest.param("cut-cells", (0, 1), "true_baseline_mw", id="weather-in-the-baseline"),
        pytest.param("cut-cells", (0, 1), "true_shortfall_mw", id="weather-in-the-shortfall"),
        pytest.param("cut-cells-upward", (0, 1), "true_overshoot_mw", id="weather-in-the-offset"),
        pytest.param("cut-cells", (0, 2), "true_mw", id="reboot-or-lost-link"),
        pytest.param("polled-restarts", (0, 2), "true_mw", id="polled-reboot-or-lost-link"),
        pytest.param("lost-acknowledgement", (0, 1), "true_mw", id="lost-acknowledgement"),
        pytest.param("partitioned-shard", (0, 1), "true_mw", id="dead-or-partitioned"),
        pytest.param("offline-loads", (0, 1), "true_mw", id="offline-loads"),
        pytest.param("missing-site-meters", (0, 1), "true_net_export_mw", id="unmetered-loads"),
    ],
)
def test_equal_messages_have_truths_that_no_point_value_meets(family, indices, name):
    pair = [FAMILIES[family]()[index] for index in indices]
    check_equal_messages(FAMILIES[family]())
    largest_w = 1e6 * abs(pair[0].series["target_mw"]).max()
    tolerance_w = compute_tolerance_w(largest_w, histories.GRID.homes)
    assert 1e6 * compute_distance_mw(pair, name).max() > 2 * tolerance_w


@parametrize_families()
def test_range_holds_every_true_change(family):
    assert list_uncovered_intervals(FAMILIES[family]()) == []


@parametrize_families()
def test_shortfall_is_not_understated_in_any_history(family):
    for history in FAMILIES[family]():
        assert np.flatnonzero(history.series["understated_shortfall"]).tolist() == []


@parametrize_families(name for name in FAMILIES if name != "missing-site-meters")
def test_range_is_little_wider_than_the_distance_of_the_truths(family):
    assert list_too_wide_intervals(FAMILIES[family]()) == []


@parametrize_families(["cut-cells", "partitioned-shard"])
def test_shortfall_is_little_more_than_that_of_the_worst_history(family):
    played = FAMILIES[family]()
    series, distance_mw = played[0].series, compute_distance_mw(played)[-1]
    worst_mw = max(history.series["true_shortfall_mw"][-1] for history in played)
    usual_mw = series["range_width_mw"][:CALM_INTERVAL_COUNT].max()
    assert series["shortfall_mw"][-1] <= worst_mw + (MAX_WIDTH_FACTOR - 1) * distance_mw + usual_mw


def test_plant_does_not_pass_its_target_whether_a_shard_is_dead_or_partitioned():
    """The possible lapse is smaller than the target, so no history needs a reversal either."""
    for history in histories.play_partitioned_shard():
        assert history.series["true_overshoot_mw"].max() < 0.02
        assert not history.series["wrong_sign"].any()


@pytest.mark.parametrize(
    ("family", "range_name", "name"),
    [
        ("cut-cells", "baseline_range_mw", "true_baseline_mw"),
        ("missing-site-meters", "net_export_range_mw", "true_net_export_mw"),
    ],
)
def test_range_of_an_absolute_power_holds_every_truth_and_little_more(family, range_name, name):
    assert list_uncovered_intervals(FAMILIES[family](), range_name, name) == []
    assert list_too_wide_intervals(FAMILIES[family](), range_name, name) == []


def test_paused_cluster_reports_nothing_and_its_setpoints_end_whatever_the_baseline_does():
    """The cloud takes more than the devices have, so no command could hold the net export."""
    clear, cloudy = played = histories.play_paused_cluster()
    count = CALM_INTERVAL_COUNT + 1
    reported = [history._replace(reports=history.reports[:count]) for history in played]
    check_equal_messages(reported)
    last = clear.reports[count - 1]
    assert clear.series["true_net_export_mw"][count] == pytest.approx(3.5, abs=0.05)
    assert cloudy.series["true_baseline_mw"][count] < -abs(last.target_mw)
    for history in played:
        change_mw, low_mw, high_mw = history.series["true_mw"], *last.net_export_range_mw
        assert low_mw <= history.series["true_net_export_mw"][count - 1] <= high_mw
        assert history.reports[count:] == [None] * 3
        assert ((last.expected_range_mw[0] < change_mw[count:]) & (change_mw[count:] <= 0)).all()
        assert change_mw[-1] == 0
