"""The closed loop of a battery and a meter, in steps of 1 s, with a noisy load."""

import random

import numpy as np
import pytest

from cellvpp.gateways.sunspec.meter_trust import MAX_UNCONFIRMED_W, MeterTrust
from cellvpp.gateways.sunspec.planning import Limits, Sample, plan_powers

EXPORT_LIMIT_W = 1500
STEP_COUNT = 3600


def run_loop(seed, read_meter, change_w, lag_count=0):
    """Return the true net export, and whether the meter is trusted, in each step."""
    rng, trust = random.Random(seed), MeterTrust(False, 1.0, 0.0)
    base_w, battery_w, exports_w, is_trusted = 800.0, 0.0, [0.0] * lag_count, []
    for time_s in range(STEP_COUNT):
        base_w = rng.uniform(200, 3000) if rng.random() < 1 / 60 else base_w + rng.gauss(0, 10)
        exports_w.append(battery_w - max(base_w + rng.gauss(0, 20), 0))
        reading_w = read_meter(time_s, exports_w[-1 - lag_count])
        load_w = trust.credit_load_w(time_s, battery_w, reading_w, EXPORT_LIMIT_W)
        credit_w = max(np.nan_to_num(load_w), 0)
        sample = Sample(credit_w, 0, 0, battery_w, -9000, 9000, trust.get_probe_w(time_s))
        target_w = plan_powers(sample, Limits(EXPORT_LIMIT_W, 0), change_w).battery_w
        battery_w += (target_w - battery_w) / (1 + 2 * lag_count)
        is_trusted.append(trust.is_trusted)
    return np.array(exports_w[lag_count:]), np.array(is_trusted)


@pytest.mark.parametrize("lag_count", [0, 1])
@pytest.mark.parametrize("change_w", [0, 1000])
@pytest.mark.parametrize("seed", range(3))
def test_working_meter_is_trusted(seed, change_w, lag_count):
    exports_w, is_trusted = run_loop(seed, lambda _, export_w: export_w, change_w, lag_count)
    assert is_trusted.mean() > 0.97
    assert np.median(exports_w) == pytest.approx(change_w, abs=20)


@pytest.mark.parametrize("change_w", [0, 5000])
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fault", ["reversed", "frozen", "no current sensor"])
def test_meter_that_fails_cannot_hold_a_home_outside_its_limit(seed, change_w, fault):
    readings = []

    def read_meter(time_s, export_w):
        if time_s < 600:
            readings.append(export_w)
        elif fault != "frozen":
            readings.append(-export_w if fault == "reversed" else time_s % 7 - 3)
        return readings[-1]

    exports_w, is_trusted = run_loop(seed, read_meter, change_w)
    assert is_trusted[599]
    assert (exports_w[680:] > EXPORT_LIMIT_W + MAX_UNCONFIRMED_W).sum() == 0
