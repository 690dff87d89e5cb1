import numpy as np
import pytest

from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.simulator.fleet.actuation import actuate_devices

# Preferred, minimum and maximum power of the battery, the EV charger and the solar system.
SUNNY = [(-3000, 0, 8000), (-4000, 0, 0), (4000, 0, 8000)]
CHARGING = [(0, -7000, 0), (0, -7000, 0), (0, -2000, 0)]


@pytest.mark.parametrize(
    ("devices_w", "limits_w", "setpoint_w", "expected_w"),
    [
        pytest.param(SUNNY, (9000, 0), (0, 0, 0), [-3000, 0, 8000], id="preferred"),
        pytest.param(SUNNY, (1500, 0), (0, 0, 0), [-4000, 0, 6000], id="charges-then-curtails"),
        pytest.param(SUNNY, (9000, 0), (0, 0, -700), [-3000, 0, 7300], id="follows-per-device"),
        pytest.param(SUNNY, (9000, 0), (-2500, 0, 0), [-4000, 0, 6500], id="passes-the-rest-on"),
        pytest.param(SUNNY, (5000, 0), (3000, 0, 0), [-2500, 0, 8000], id="clamps-to-export"),
        pytest.param(CHARGING, (0, 5000), (0, 9000, 0), [0, -2000, 0], id="keeps-the-departure"),
        pytest.param(CHARGING, (0, 800), (0, -500, 0), [0, -800, 0], id="import-limit-overrides"),
    ],
)
def test_device_powers(devices_w, limits_w, setpoint_w, expected_w):
    powers = HomePowers(
        np.int32([500]), *np.int32([*devices_w, (0, 0, 0)])[:, :, None], np.zeros((2, 1), np.int32)
    )
    limits = [np.int32(limits_w)[:, None]] * 4
    state = ControllerState(np.ones(1, bool), *limits, np.int32(setpoint_w)[:, None])

    actuate_devices(powers, state)

    assert powers.actual_w.ravel().tolist() == expected_w
