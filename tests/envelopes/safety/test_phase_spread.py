"""Polled homes that read several phases."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import estimate_state
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT, IMPORT
from tests.envelopes.safety.test_voltage_band import LIGHT_LOAD_W, build_coupled_feeder


def estimate_room_pu(tiers, highest_pu, lowest_pu):
    readings = Readings.from_load(tiers, LIGHT_LOAD_W)._replace(
        voltage_pu=highest_pu,
        phase_spread_pu=np.nan_to_num(highest_pu - lowest_pu),
        is_stale=np.ones(90, bool),
    )
    state = estimate_state(tiers, readings)
    return np.stack([state.cells.voltage_room_pu, *state.possible_rooms_pu])


@pytest.mark.parametrize("reading_count", [1, 30], ids=["disputed", "undisputed"])
def test_each_side_has_the_room_of_its_own_extreme(reading_count):
    grid = build_coupled_feeder()
    tiers, highest_pu = Tiers(grid, Planning()), np.full(90, 1.02, np.float32)
    highest_pu[reading_count : grid.lv.connection_start[1]] = np.nan
    lowest_pu = highest_pu.copy()
    lowest_pu[: grid.lv.connection_start[1]] -= 0.1

    room_pu = estimate_room_pu(tiers, highest_pu, lowest_pu)

    assert room_pu[0, 0, :, IMPORT].max() < 0
    for side, voltage_pu in ((EXPORT, highest_pu), (IMPORT, lowest_pu)):
        expected_pu = estimate_room_pu(tiers, voltage_pu, voltage_pu)[..., side]
        assert abs(room_pu[..., side] - expected_pu).max() < 1e-4


@pytest.mark.parametrize(("side", "voltage_pu"), [(IMPORT, 0.92), (EXPORT, 1.12)])
def test_single_phase_homes_do_not_hide_the_voltage_of_another_phase(side, voltage_pu):
    grid = build_coupled_feeder()
    voltages_pu = np.where(grid.lv.connection_phases == 1, voltage_pu, 1.02).astype(np.float32)

    room_pu = estimate_room_pu(Tiers(grid, Planning()), voltages_pu, voltages_pu)[0, :, :, side]

    assert room_pu[:, 0].max() < 0 < room_pu[:, 1:].min()
