import numpy as np

from cellvpp.market.charger_rotation import ROTATION_PERIOD_S, rotate_setpoints
from cellvpp.market.devices import DeviceTable


def test_setpoints_keep_their_sum_and_every_charger_gets_power_in_some_period():
    table = DeviceTable(np.array([0, 4]), np.array([0, 1, 5, 5]), np.array([0, 0, 1, 2, 3]))
    baseline_w, setpoints_w = np.full(5, -7000), np.full(5, 6200)
    charging_w = []
    for start_s in ROTATION_PERIOD_S * np.arange(12):
        rotated_w = rotate_setpoints(table, setpoints_w, baseline_w, start_s)
        assert (rotated_w == rotate_setpoints(table, setpoints_w, baseline_w, start_s + 296)).all()
        assert rotated_w[0] == 6200  # the battery
        charging_w.append(7000 - rotated_w[1:])
        assert sorted(charging_w[-1]) == [0, 0, 1600, 1600]
    assert np.any(charging_w, axis=0).all()
