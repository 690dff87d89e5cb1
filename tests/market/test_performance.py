import numpy as np
import pytest

from cellvpp.market.performance import compute_performance_score, sum_window

SIGNAL_MW = np.random.default_rng(1).uniform(-800, 800, 360)


def test_exact_response_scores_one():
    assert compute_performance_score(SIGNAL_MW, SIGNAL_MW, 4) == pytest.approx((1, 1, 1))


def test_half_response_loses_only_precision():
    score = compute_performance_score(SIGNAL_MW, SIGNAL_MW / 2, 4)
    assert (*score, score.composite) == pytest.approx((0.5, 1, 1, 2.5 / 3))


def test_response_60_s_late_loses_a_fifth_of_the_delay_score():
    score = compute_performance_score(SIGNAL_MW, np.roll(SIGNAL_MW, 15), 4)
    assert (score.correlation, score.delay) == pytest.approx((1, 0.8))


def test_response_that_follows_only_the_slow_trend_loses_the_correlation_score():
    trend_mw = np.repeat([-700, -200, 300, 800], 75)
    score = compute_performance_score(trend_mw + SIGNAL_MW[:300] / 8, trend_mw, 4)
    assert score.correlation < 0.2
    assert score.precision == pytest.approx(0.9, abs=0.01)


def test_short_last_window_counts_by_its_length():
    score = compute_performance_score(SIGNAL_MW[:40], [*SIGNAL_MW[:30], *[0] * 10], 10)
    assert (score.correlation, score.delay) == pytest.approx((0.75, 0.75))


def test_no_response_scores_zero():
    assert compute_performance_score(SIGNAL_MW, 0 * SIGNAL_MW, 4) == (0, 0, 0)


def test_constant_signal_is_scored_by_precision_alone():
    score = compute_performance_score([-800] * 30, [-600] * 30, 4)
    assert (*score, score.composite) == (0.75, None, None, 0.75)


@pytest.mark.parametrize("targets_mw", [[], [0, 0, 0]])
def test_empty_or_zero_signal_has_no_score(targets_mw):
    assert compute_performance_score(targets_mw, targets_mw, 4) is None


def test_samples_without_a_response_do_not_count():
    response_mw = np.where(np.arange(360) % 7, SIGNAL_MW, np.nan)
    assert compute_performance_score(SIGNAL_MW, response_mw, 10) == pytest.approx((1, 1, 1))


def test_two_measured_samples_are_not_correlated_at_a_later_shift():
    signal_mw = np.array([5, 3, 0, np.nan])
    assert sum_window(signal_mw, np.array([np.nan, 3, 0, 1])).compute_score() == (1, None, None)
