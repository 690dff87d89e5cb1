"""A home whose battery cannot charge fully at a low voltage."""

from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.audit.true_state import ControllerState
from cellvpp.numerics.arrays import BATTERY
from cellvpp.simulator.fleet.actuation import actuate_devices
from cellvpp.simulator.fleet.voltage_response import REDUCE_CHARGING, VoltageResponse
from tests.simulator.fleet.scripted_head import ScriptedHead


@pytest.mark.parametrize(
    ("setpoint_w", "expected_w"), [(-400, [-2500, 0, 2600]), (0, [-2500, 0, 4000])]
)
def test_solar_takes_over_blocked_charging_only_under_a_setpoint(setpoint_w, expected_w):
    homes = ScriptedHead().homes
    powers = type(homes.equipment.powers)(*(a[..., :1].copy() for a in homes.equipment.powers))
    state = ControllerState(*(values[..., :1].copy() for values in homes.leases.state))
    powers.load_w[:], powers.preferred_w[:, 0] = 500, (-3500, 0, 4000)
    powers.minimum_w[:, 0], powers.maximum_w[:, 0] = (-5000, 0, 0), (5000, 0, 4000)
    state.applied_w[:], state.setpoint_w[BATTERY] = 5000, setpoint_w
    rating_w = np.full(1, 5000, np.int32)
    register = SimpleNamespace(solar_w=rating_w, battery_w=rating_w, charger_step_w=rating_w)
    response = VoltageResponse(register, np.zeros(1, np.bool_), has_volt_watt=True)
    response.state.effects[REDUCE_CHARGING] = 0.5
    actuate_devices(powers, state)

    response.limit_powers(powers, state, has_ev_steps=False)

    assert powers.actual_w[:, 0].tolist() == expected_w
