import numpy as np
import pytest

from cellvpp.control.cell.endurance.daily_profile import (
    COLUMN_COUNT,
    IRRADIANCE,
    LOAD,
    DailyProfile,
)

LEADS_H = np.array([0, 0.5, 1, 2])


def compute_irradiance(hour):
    return np.maximum(0.85 * np.cos(np.pi * (hour / 12 - 1)), 0)


def forecast_irradiance(hour, history_h, present_factor=1):
    profile = DailyProfile()
    for age_min in range(round(60 * history_h), -1, -1):
        time_h = hour - age_min / 60
        irradiance = compute_irradiance(time_h) * (1 if age_min else present_factor)
        profile.record_sample(np.full(COLUMN_COUNT, irradiance), 3600 * time_h)
    return profile.compute_forecast(3600 * LEADS_H)[:, IRRADIANCE]


@pytest.mark.parametrize(("hour", "history_h"), [(5, 24), (16.02, 50), (8, 0.5), (16, 0.5)])
def test_forecast_follows_previous_days_or_else_the_trend(hour, history_h):
    expected = compute_irradiance(hour + LEADS_H)
    assert forecast_irradiance(hour, history_h) == pytest.approx(expected, abs=0.02)


def test_cloud_scales_the_profile():
    expected = compute_irradiance(14 + LEADS_H) / 2
    assert forecast_irradiance(14, 24, present_factor=0.5) == pytest.approx(expected, abs=0.03)


@pytest.mark.parametrize("hour", [8, 12, 16])
def test_forecast_without_history_does_not_overstate_solar(hour):
    assert (forecast_irradiance(hour, 0) <= compute_irradiance(hour + LEADS_H) + 1e-6).all()


@pytest.mark.parametrize("history_s", [310, 620, 3000])
def test_step_of_a_dispatch_is_not_extended_over_hours(history_s):
    profile = DailyProfile()
    for time_s in range(0, history_s, 15):
        sample = np.full(COLUMN_COUNT, 0.5 if time_s > history_s - 40 else 0.9)
        sample[[IRRADIANCE, LOAD]] = 0.8, 500 + 20 * (time_s > history_s - 40)
        profile.record_sample(sample, time_s)
    forecast = profile.compute_forecast(3600 * LEADS_H[:3])
    assert forecast[:, LOAD + 1 :] == pytest.approx(0.5)
    assert forecast[:, LOAD] == pytest.approx(520, rel=0.1)
