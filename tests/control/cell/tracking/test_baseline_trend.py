"""The baseline's extrapolation, from readings whose link delays are uniform from 0 to 2 s."""

from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.control.cell.tracking.baseline_trend import BaselineTrend

DELAYS_S = np.linspace(0, 2, 100)


def create_reading(time_s, solar_w):
    """One direct home exports all of its available `solar_w`."""
    reading = SimpleNamespace(time_s=time_s, direct_baseline_w=solar_w)
    reading.home_count = np.ones(1)
    reading.kind_power_w = reading.kind_change_w = np.full((1, 3), np.nan)
    reading.available_solar_w = solar_w
    return reading


def predict_baselines_w(compute_baseline_w, times_s, sun_gain=0):
    """Return the prediction for one home, 2 s after each of `times_s`."""
    trend, predictions_w = BaselineTrend(np.array([1])), []
    trend.record_polled_homes(np.array([sun_gain]), read_s=0)
    for time_s in times_s:
        net_export_w = compute_baseline_w(time_s - DELAYS_S).mean(keepdims=True)
        reading = create_reading(time_s, net_export_w)
        trend.record_reading(reading, np.array([True]), DELAYS_S.mean())
        predictions_w.append(trend.compute_drift_w(np.zeros(1), time_s + 2))
    return np.array(predictions_w)


@pytest.mark.parametrize("step_w", [1000, -1000])
@pytest.mark.parametrize("step_time_s", [5.0, 5.3, 5.7])
def test_step_is_not_extrapolated_as_a_ramp(step_w, step_time_s):
    predicted_w = predict_baselines_w(lambda time_s: step_w * (time_s > step_time_s), range(15))
    assert (predicted_w / step_w).max() < 1.1
    assert predicted_w[-1] == pytest.approx(step_w, rel=0.001)


@pytest.mark.parametrize(("slope_w_per_s", "from_s"), [(20, 4), (-150, 7)])
def test_sustained_ramp_is_extrapolated(slope_w_per_s, from_s):
    times_s = np.arange(15.0)
    predicted_w = predict_baselines_w(lambda time_s: slope_w_per_s * time_s.clip(0), times_s)
    assert predicted_w[from_s:] == pytest.approx(slope_w_per_s * (times_s[from_s:] + 2), rel=0.01)


@pytest.mark.parametrize("sign", [1, -1])
def test_decelerating_ramp_is_extrapolated_to_its_end(sign):
    def compute_baseline_w(time_s):
        return sign * (400 - (20 - time_s.clip(0, 20)) ** 2)

    times_s = np.arange(26.0)
    predicted_w = predict_baselines_w(compute_baseline_w, times_s)
    # A linear extrapolation has an error of 12 W.
    assert predicted_w[10:] == pytest.approx(compute_baseline_w(times_s[10:] + 2), abs=3.5)


def test_polled_homes_move_with_the_available_solar_power_of_direct_homes():
    times_s = np.arange(10.0)
    predicted_w = predict_baselines_w(lambda time_s: 2 * time_s, times_s, sun_gain=3)
    assert predicted_w[4:] == pytest.approx((1 + 3) * 2 * (times_s[4:] + 2), rel=0.01)


def test_alternating_noise_is_not_extrapolated():
    times_s = np.arange(10.0)
    predicted_w = predict_baselines_w(lambda time_s: time_s.max(keepdims=True) % 2, times_s)
    assert predicted_w == pytest.approx(times_s % 2)


@pytest.mark.parametrize(
    ("available_kw", "expected_kw"),
    [
        ([900, 900, 890], [0, 120]),
        ([900, 890, 880], [0, 0]),
        ([900, 880, 875], [0, 0]),
        ([900, 900, 893], [0, 0]),  # one solar system
        ([900, 898, 891], [0, 60]),
    ],
)
def test_only_a_steepening_ramp_of_the_sun_is_an_onset(available_kw, expected_kw):
    trend = BaselineTrend(np.array([1]))
    for time_s, power_kw in enumerate(available_kw):
        trend.record_reading(
            create_reading(time_s, np.array([1000.0 * power_kw])), np.array([True]), 0
        )
    assert trend.compute_onset_w(2 + 4) / 1000 == pytest.approx(expected_kw)
