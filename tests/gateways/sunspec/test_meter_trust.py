"""The closed loop of a battery and a meter, in steps of 1 s, with a noisy load."""

import random

import numpy as np
import pytest

from cellvpp.gateways.sunspec.meter_trust import MAX_UNCONFIRMED_W, PROBE_W, MeterTrust
from cellvpp.gateways.sunspec.planning import Limits, Sample, plan_powers
from tests.known_issues import mark_known_issue

EXPORT_LIMIT_W = 1500
STEP_COUNT = 3600


def step_battery(trust, time_s, battery_w, reading_w, export_limit_w, change_w, time_constant_s):
    """Return the battery's power 1 s later."""
    load_w = trust.credit_load_w(time_s, battery_w, reading_w, export_limit_w)
    credit_w = trust.compute_probe_load_w(export_limit_w) if np.isnan(load_w) else max(load_w, 0)
    sample = Sample(credit_w, 0, 0, battery_w, -9000, 9000, trust.get_probe_w())
    target_w = plan_powers(sample, Limits(export_limit_w, 0), change_w).battery_w
    battery_w += (target_w - battery_w) / time_constant_s
    trust.estimate.record_settings([(battery_w, target_w)])
    return battery_w


def run_loop(seed, read_meter, change_w, lag_count=0, time_constant_s=1):
    """Return the true net export, and whether the meter is trusted, in each step."""
    rng, trust = random.Random(seed), MeterTrust(False, 1.0, 0.0)
    base_w, battery_w, exports_w, is_trusted = 800.0, 0.0, [0.0] * lag_count, []
    for time_s in range(STEP_COUNT):
        base_w = rng.uniform(200, 3000) if rng.random() < 1 / 60 else base_w + rng.gauss(0, 10)
        exports_w.append(battery_w - max(base_w + rng.gauss(0, 20), 0))
        reading_w = read_meter(time_s, exports_w[-1 - lag_count])
        battery_w = step_battery(
            trust, time_s, battery_w, reading_w, EXPORT_LIMIT_W, change_w, time_constant_s
        )
        is_trusted.append(trust.is_trusted)
    return np.array(exports_w[lag_count:]), np.array(is_trusted)


@pytest.mark.parametrize("time_constant_s", [1, 3])
@pytest.mark.parametrize("lag_count", range(4))
@pytest.mark.parametrize("change_w", [0, 1000])
@pytest.mark.parametrize("seed", range(3))
def test_working_meter_is_trusted(seed, change_w, lag_count, time_constant_s):
    exports_w, is_trusted = run_loop(
        seed, lambda _, export_w: export_w, change_w, lag_count, time_constant_s
    )
    assert is_trusted.mean() > 0.97
    assert np.median(exports_w) == pytest.approx(change_w, abs=20)


@pytest.mark.parametrize("time_constant_s", [1, 3])
@pytest.mark.parametrize("lag_count", range(4))
@pytest.mark.parametrize("export_limit_w", [0, 1500])
def test_battery_settles_at_its_limit_without_overshoot(export_limit_w, lag_count, time_constant_s):
    loads_w = np.repeat([2000, 4000, 500, 3000], 90)
    trust, battery_w, exports_w = MeterTrust(False, 1.0, 0.0), 0.0, [-2000.0] * lag_count
    for time_s, load_w in enumerate(loads_w):
        exports_w.append(battery_w - load_w)
        battery_w = step_battery(
            trust, time_s, battery_w, exports_w[time_s], export_limit_w, 9000, time_constant_s
        )
    excess_w = np.reshape(exports_w[lag_count:], (4, -1)) - export_limit_w
    assert excess_w[[0, 1, 3]].max() <= 1  # the load has risen
    assert excess_w[2, lag_count + 5 * time_constant_s :].max() <= 50
    assert abs(np.median(excess_w[:, 30:], axis=1)).max() <= 5
    assert excess_w[:, 40:].min() >= -PROBE_W - 1


@pytest.mark.parametrize(("lag_count", "time_constant_s"), [(0, 1), (3, 1), (3, 3)])
@pytest.mark.parametrize("change_w", [0, 5000])
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fault", ["reversed", "frozen", "no current sensor"])
def test_meter_that_fails_cannot_hold_a_home_outside_its_limit(
    seed, change_w, fault, lag_count, time_constant_s
):
    readings = []

    def read_meter(time_s, export_w):
        if time_s < 600:
            readings.append(export_w)
        elif fault != "frozen":
            readings.append(-export_w if fault == "reversed" else time_s % 7 - 3)
        return readings[-1]

    exports_w, is_trusted = run_loop(seed, read_meter, change_w, lag_count, time_constant_s)
    assert is_trusted[599]
    assert (exports_w[680:] > EXPORT_LIMIT_W + MAX_UNCONFIRMED_W).sum() == 0


def run_solar_loop(loads_w, sunshine_w, rating_w, stuck_s=np.inf, inverter_lag_count=0):
    """Return the net exports under a limit of 0, with solar power and a battery of `rating_w`."""
    trust, battery_w, solar_limit_w = MeterTrust(False, 1.0, 0.0), 0.0, 0.0
    powers_w, exports_w = [(0.0, 0.0)] * inverter_lag_count, []
    for time_s, (load_w, available_w) in enumerate(zip(loads_w, sunshine_w, strict=True)):
        powers_w.append((min(solar_limit_w, available_w), battery_w))
        exports_w.append(sum(powers_w[-1]) - load_w)
        solar_w, read_battery_w = powers_w[time_s]
        reading_w = exports_w[min(time_s, stuck_s)]
        trust.estimate.record_settings([(solar_w, solar_limit_w), (read_battery_w, battery_w)])
        credit_w = trust.credit_load_w(time_s, solar_w + read_battery_w, reading_w, 0)
        credit_w = trust.compute_probe_load_w(0) if np.isnan(credit_w) else max(credit_w, 0)
        battery_powers_w = read_battery_w, -rating_w, rating_w
        sample = Sample(credit_w, solar_w, 5000, *battery_powers_w, trust.get_probe_w())
        battery_w, solar_limit_w, _ = plan_powers(sample, Limits(0, 0), 0)
    return np.array(exports_w)


@pytest.mark.parametrize("period_s", [7, 13, 20])
@pytest.mark.parametrize("amplitude_w", [0, 500, 1500])
def test_stuck_meter_hides_a_fall_for_at_most_70_s_under_varying_sunshine(period_s, amplitude_w):
    times_s = np.arange(400)
    sunshine_w = 2500 + amplitude_w * np.sin(2 * np.pi * times_s / period_s)
    for stuck_s in range(59, 89, 3):
        loads_w = np.where(times_s <= stuck_s, 3000, 500)
        exports_w = run_solar_loop(loads_w, sunshine_w, 5000, stuck_s)
        assert exports_w[stuck_s + 1] > MAX_UNCONFIRMED_W
        assert exports_w[stuck_s + 70 :].max() <= MAX_UNCONFIRMED_W + 50


@pytest.mark.parametrize("rating_w", [0, 5000])
@pytest.mark.parametrize("lag_count", [1, 2, 3])
def test_inverter_that_is_later_than_the_meter_stays_inside_its_limit(rating_w, lag_count):
    exports_w = run_solar_loop([2000] * 900, [4000] * 900, rating_w, inverter_lag_count=lag_count)
    assert exports_w.max() <= MAX_UNCONFIRMED_W


@pytest.mark.parametrize("rating_w", [0, 5000])
@pytest.mark.parametrize("lag_count", [1, 2])
def test_inverter_that_is_later_than_the_meter_supplies_its_home(rating_w, lag_count):
    exports_w = run_solar_loop([2000] * 900, [4000] * 900, rating_w, inverter_lag_count=lag_count)
    assert exports_w[60:].mean() > -PROBE_W


@mark_known_issue("a cloud that the meter shows before 701.W counts as a rise of the load")
def test_inverter_that_is_later_than_the_meter_stays_inside_its_limit_after_a_cloud():
    sunshine_w = [4000] * 100 + [500] * 2 + [4000] * 20
    exports_w = run_solar_loop([2000] * len(sunshine_w), sunshine_w, 0, inverter_lag_count=2)
    assert exports_w.max() <= MAX_UNCONFIRMED_W
