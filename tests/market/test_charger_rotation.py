import numpy as np
import pytest

from cellvpp.market.charger_rotation import ROTATION_PERIOD_S, locate_charging, rotate_setpoints
from cellvpp.market.devices import DeviceTable, build_device_table, expand_to_devices
from cellvpp.market.flexibility import create_flexibility
from cellvpp.market.offers import DOWN, sum_spans
from cellvpp.numerics.arrays import EV_CHARGER, KIND_COUNT

TABLE = DeviceTable(np.array([0, 4]), np.array([0, 1, 5, 5]), np.array([0, 0, 1, 2, 3]))


def test_setpoints_keep_their_sum_and_every_charger_gets_power_in_some_period():
    flexibility, setpoints_w = create_flexibility(TABLE), np.full(5, 6200)
    flexibility.device_baseline_w[:] = -7000
    charging_w = []
    for start_s in ROTATION_PERIOD_S * np.arange(12):
        rotated_w = rotate_setpoints(TABLE, setpoints_w, flexibility, start_s)
        assert (rotated_w == rotate_setpoints(TABLE, setpoints_w, flexibility, start_s + 296)).all()
        assert rotated_w[0] == 6200  # the battery
        charging_w.append(7000 - rotated_w[1:])
        assert sorted(charging_w[-1]) == [0, 0, 1600, 1600]
    assert np.any(charging_w, axis=0).all()


def test_additional_charging_goes_to_as_few_chargers_as_possible():
    flexibility = create_flexibility(TABLE)
    flexibility.device_w[DOWN] = 2500
    rotated_w = rotate_setpoints(TABLE, np.full(5, -1000), flexibility, 0.0)
    assert rotated_w[0] == -1000  # the battery
    assert sorted(rotated_w[1:]) == [-2500, -1500, 0, 0]


@pytest.mark.parametrize("seed", range(8))
def test_located_charging_equals_that_of_masked_setpoints(seed):
    rng = np.random.default_rng(seed)
    home_start = np.append(0, rng.integers(0, 9, 12).cumsum()).astype(np.int32)
    table = build_device_table(home_start, *rng.integers(0, 2, (3, home_start[-1]), np.int32))
    cells = rng.random(12) < 0.6
    setpoints_w = rng.integers(-7000, 7000, len(table.home), np.int32)
    band_w = rng.integers(-20_000, 20_000, (12, KIND_COUNT), np.int32) * cells[:, None]
    masked_w = (setpoints_w * expand_to_devices(table, cells)).clip(max=0)
    sums_w = sum_spans(masked_w, table.band_start)[EV_CHARGER::KIND_COUNT].cumsum()
    total_w, expected_w = band_w[:, EV_CHARGER].clip(max=0).sum(), band_w.copy()
    charging_w = np.diff(np.rint(total_w * (sums_w / sums_w[-1])), prepend=0)
    expected_w[:, EV_CHARGER] = band_w[:, EV_CHARGER].clip(min=0) + charging_w
    assert total_w < 0
    assert (locate_charging(table, band_w, setpoints_w, cells) == expected_w).all()
