import numpy as np

from cellvpp.market.charger_rotation import ROTATION_PERIOD_S, rotate_setpoints
from cellvpp.market.devices import DeviceTable
from cellvpp.market.flexibility import create_flexibility
from cellvpp.market.offers import DOWN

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
