"""Polled homes that read several phases."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import estimate_state, run_steps
from cellvpp.envelopes.safety.estimation import Readings, StateEstimator
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.unconfirmed import UnconfirmedReadings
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
    """Return the room that a round has in both tiers, after three samples of the same voltages."""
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
    gap_pu = estimator.compute_unconfirmed_gaps_pu()
    state = UnconfirmedReadings(tiers).restrict_state(state, gap_pu) or state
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


def estimate_with_two_violating_homes(voltage_pu, fresh_count):
    """Return the estimator and the least room of their buses. All other homes read 1.02 pu."""
    tiers = Tiers(build_coupled_feeder(), Planning())
    homes, voltages_pu = [28, 29], np.full(90, 1.02, np.float32)
    voltages_pu[homes] = voltage_pu
    readings = Readings.from_load(tiers, LIGHT_LOAD_W)._replace(
        voltage_pu=voltages_pu, is_stale=np.arange(90) >= fresh_count
    )
    estimator = StateEstimator(tiers)
    state = run_steps(estimator.estimate_state(readings))
    buses = tiers.grid.lv.connection_bus[homes]
    return estimator, state.cells.voltage_room_pu[buses].min(axis=1)


VIOLATIONS = [(IMPORT, 0.6), (IMPORT, 0.93), (EXPORT, 1.11)]


@pytest.mark.parametrize(("side", "voltage_pu"), VIOLATIONS)
def test_mean_of_polled_homes_does_not_dilute_the_voltage_of_a_few(side, voltage_pu):
    _, room_pu = estimate_with_two_violating_homes(voltage_pu, fresh_count=0)

    assert room_pu[:, side].max() < 0


@pytest.mark.parametrize("fresh_count", [0, 3])
@pytest.mark.parametrize(("side", "voltage_pu"), VIOLATIONS)
def test_voltage_of_a_few_polled_homes_is_an_excursion(side, voltage_pu, fresh_count):
    estimator, _ = estimate_with_two_violating_homes(voltage_pu, fresh_count)

    assert np.argwhere(estimator.excursions.is_outside).tolist() == [[0, side]]


def test_fresh_readings_do_not_hide_the_low_voltage_of_polled_homes():
    _, room_pu = estimate_with_two_violating_homes(0.93, fresh_count=3)

    assert room_pu[:, IMPORT].max() < 0
