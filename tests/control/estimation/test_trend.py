from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.control.estimation.trend import BASELINE, SUN, OfferTrend
from cellvpp.market.offers import create_offers


def record_rounds(baselines_w, weather_sums=None, period_s=4):
    """Each row of `baselines_w` has one summary's baseline for each feeder."""
    feeder_count = len(baselines_w[0])
    trend, present = OfferTrend(feeder_count, 4), np.ones(feeder_count, np.bool_)
    for index, baseline_w in enumerate(baselines_w):
        offers = create_offers(feeder_count)
        offers.baseline_w[:] = baseline_w
        offers.weather_sums[:, 0] = weather_sums[index] if weather_sums else 0
        summary = SimpleNamespace(offers=offers, present=present, age_s=0)
        trend.record_summary(slice(None), summary, period_s * index)
    return trend


@pytest.mark.parametrize(
    ("baselines_w", "expected_w"),
    [
        ([[500], [500], [500]], [0, 0]),
        ([[500], [400], [300]], [0, 100]),
        ([[500], [490], [460]], [0, 50]),  # the step of 30 W grows by 20 W again
        ([[500], [100], [100]], [0, 0]),  # the end of a step predicts no reversal
        ([[500, 500], [500, 500], [600, 400]], [0, 0]),
    ],
)
def test_movement_of_one_round_continues_the_plant_s_steps(baselines_w, expected_w):
    trend = record_rounds(baselines_w)
    assert trend.bound_movement_w(np.ones(len(baselines_w[0])))[BASELINE].tolist() == expected_w


def test_repeated_summary_keeps_the_step():
    trend = record_rounds([[500], [400], [400]], period_s=0)
    assert trend.bound_movement_w(np.ones(1))[BASELINE, 1] >= 100


def test_swing_of_the_sun_outlasts_that_of_the_baseline():
    trend = record_rounds([[900], [900], [500]], [(900, 1000), (900, 1000), (500, 1000)])
    assert trend.compute_swings_w(8)[[BASELINE, SUN]] == pytest.approx([400, 400])
    assert trend.compute_swings_w(128)[[BASELINE, SUN]] == pytest.approx([0, 327], abs=1)


def test_homes_that_go_offline_do_not_move_the_sun():
    trend = record_rounds([[900]] * 3, [(900, 1000), (900, 1000), (450, 500)])
    assert trend.compute_swings_w(8)[SUN] == 0
