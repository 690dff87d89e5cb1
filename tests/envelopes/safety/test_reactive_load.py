"""N, the voltage with no device power, when a meter adds the load's and the inverter's var."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.trees import ABSORBED_VAR_PER_W
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.gateway_frames import REACTIVE_CONTROL, VOLT_VAR_DISABLED
from tests.envelopes.safety.test_estimation import HOME_COUNT, Shard

LOAD_W, EXPORT_W = 500, 1500


def estimate_state(load_var, is_absorbing, is_exporting):
    shard = Shard()
    shard.measure_homes()
    shard.tiers.is_absorbing[:] = is_absorbing
    telemetry, has_solar = shard.telemetry, shard.grid.homes.solar_w >= LOAD_W + EXPORT_W
    device_va = LOAD_W + EXPORT_W - 1j * ABSORBED_VAR_PER_W * EXPORT_W * is_absorbing
    net_va = device_va * has_solar * is_exporting - complex(LOAD_W, load_var)
    telemetry.capabilities[:], telemetry.voltage_mpu[:] = REACTIVE_CONTROL, UNKNOWN
    telemetry.net_export_w[:], telemetry.net_export_var[:] = net_va.real, net_va.imag
    return shard.estimate_state(limits_w=np.full((2, HOME_COUNT), EXPORT_W, np.int32))


def estimate_rooms_pu(load_var, is_absorbing, is_exporting):
    """Return the voltage room of both tiers."""
    state = estimate_state(load_var, is_absorbing, is_exporting)
    return np.vstack([state.cells.voltage_room_pu, state.feeders.voltage_room_pu])


@pytest.mark.parametrize(("load_var", "is_absorbing"), [(-400, True), (300, True), (800, False)])
def test_reactive_load_of_an_exporting_home_makes_no_room(load_var, is_absorbing):
    idle_pu, exporting_pu = (estimate_rooms_pu(load_var, is_absorbing, each) for each in (0, 1))

    assert (exporting_pu - idle_pu).max() < 1e-4


@pytest.mark.parametrize("is_absorbing", [False, True])
def test_load_at_the_planned_power_factor_loses_no_room(is_absorbing):
    load_var = LOAD_W * Planning().reactive_ratio
    idle_pu, exporting_pu = (estimate_rooms_pu(load_var, is_absorbing, each) for each in (0, 1))

    np.testing.assert_allclose(exporting_pu, idle_pu, atol=1e-4)


def test_inductive_load_of_an_exporting_home_stays_in_the_rows_of_the_ratings():
    idle, exporting = (estimate_state(800, False, each) for each in (0, 1))

    for tier in "cells", "feeders":
        idle_var, exporting_var = (getattr(each, tier).flow_var for each in (idle, exporting))
        assert (abs(exporting_var) >= 0.99 * abs(idle_var)).all()


@pytest.mark.parametrize(
    ("load_var", "voltage_mpu"),
    [(0, 1000), (0, 950), (-400, 1000), (600, 1038)],
    ids=["resistive", "resistive-where-curves-export", "capacitive", "inductive"],
)
def test_reactive_load_that_is_taken_for_a_curve_makes_no_room(load_var, voltage_mpu):
    rooms_pu = []
    for capabilities in 0, VOLT_VAR_DISABLED:
        shard = Shard(solar_w=[5000] * HOME_COUNT)
        shard.measure_homes()
        telemetry = shard.telemetry
        telemetry.capabilities[:], telemetry.voltage_mpu[:] = capabilities, voltage_mpu
        telemetry.net_export_var[:] = -load_var
        rooms_pu.append(shard.estimate_state().cells.voltage_room_pu)

    assert (rooms_pu[0] - rooms_pu[1]).max() < 5e-4  # the two divisions differ in their AC losses
