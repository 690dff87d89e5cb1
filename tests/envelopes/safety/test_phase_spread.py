"""Polled homes that read several phases."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import estimate_state, run_steps
from cellvpp.envelopes.safety.estimation import Readings, StateEstimator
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


def estimate_polled_rooms_pu(highest_pu, lowest_pu, is_repolled=True):
    """Return the room of both tiers after three samples of the same voltages."""
    tiers = Tiers(build_coupled_feeder(), Planning())
    estimator = StateEstimator(tiers)
    for time_s in (0, 10, 20):
        readings = Readings.from_load(tiers, LIGHT_LOAD_W)._replace(
            voltage_pu=highest_pu,
            phase_spread_pu=np.nan_to_num(highest_pu - lowest_pu),
            is_stale=np.ones(90, bool),
            read_s=np.full(90, time_s * is_repolled),
        )
        state = run_steps(estimator.estimate_state(readings, now_s=time_s))
    return state.cells.voltage_room_pu, state.feeders.voltage_room_pu


@pytest.mark.parametrize(("high_pu", "low_pu"), [(1.02, 0.6), (1.25, 1.02), (1.25, 1.25)])
def test_false_voltage_of_one_home_is_not_averaged_into_others(high_pu, low_pu):
    grid, true_pu = build_coupled_feeder(), np.full(90, 1.02, np.float32)
    homes = np.flatnonzero(grid.lv.connection_phases[: grid.lv.connection_start[1]] == 1)
    true_pu[homes[2:]] = np.nan
    highest_pu, lowest_pu = true_pu.copy(), true_pu.copy()
    highest_pu[homes[0]], lowest_pu[homes[0]] = high_pu, low_pu

    rooms_pu = estimate_polled_rooms_pu(highest_pu, lowest_pu)

    expected_rooms_pu = estimate_polled_rooms_pu(true_pu, true_pu)
    for room_pu, expected_pu in zip(rooms_pu, expected_rooms_pu, strict=True):
        assert abs(room_pu - expected_pu).max() < 0.01


@pytest.mark.parametrize(("home_count", "is_repolled"), [(9, True), (1, False)])
def test_low_phase_counts_unless_new_readings_contradict_its_only_home(home_count, is_repolled):
    highest_pu = np.full(90, 1.02, np.float32)
    lowest_pu = np.where(np.arange(90) < home_count, np.float32(0.6), highest_pu)

    room_pu, _ = estimate_polled_rooms_pu(highest_pu, lowest_pu, is_repolled)

    assert room_pu[..., IMPORT].min() < 0
