"""A polled or frozen voltage reading keeps its restriction, and adds no room."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import run_steps
from cellvpp.envelopes.safety.estimation import Readings, StateEstimator
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT
from tests.envelopes.safety.test_voltage_band import LIGHT_LOAD_W, build_coupled_feeder

HOME_COUNT = 90
IS_HELD = np.arange(HOME_COUNT) < 6


@pytest.fixture(scope="module")
def tiers():
    return Tiers(build_coupled_feeder(), Planning())


def estimate_export_room_pu(estimator, tiers, held_pu, fresh_pu, is_polled=True):
    readings = Readings.from_load(tiers, LIGHT_LOAD_W)._replace(
        voltage_pu=np.where(IS_HELD, held_pu, fresh_pu).astype(np.float32),
        is_stale=IS_HELD & is_polled,
    )
    return run_steps(estimator.estimate_state(readings)).cells.voltage_room_pu[..., EXPORT]


def test_polled_reading_below_its_cell_adds_no_room(tiers):
    room_pu, unread_pu = (
        estimate_export_room_pu(StateEstimator(tiers), tiers, held_pu, 1.05)
        for held_pu in (1.0, np.nan)
    )

    assert (room_pu <= unread_pu).all()


def test_polled_reading_inside_the_band_restricts_only_if_it_was_seen_when_new(tiers):
    estimator = StateEstimator(tiers)
    assert estimate_export_room_pu(estimator, tiers, 1.09, 1.04).min() > 0.03

    assert estimate_export_room_pu(estimator, tiers, 1.091, 1.04).min() < 0.015


def test_polled_reading_does_not_prolong_a_step_of_the_source(tiers):
    estimator = StateEstimator(tiers)
    assert estimate_export_room_pu(estimator, tiers, 1.11, 1.11).max() < 0

    assert estimate_export_room_pu(estimator, tiers, 1.11, 1.04).min() > 0.03


def test_new_estimator_keeps_the_restriction_of_frozen_readings(tiers):
    previous, estimator = StateEstimator(tiers), StateEstimator(tiers)
    expected_pu = estimate_export_room_pu(previous, tiers, 1.09, 1.04, is_polled=False).min()
    homes = np.flatnonzero(IS_HELD)
    estimator.mark_frozen(homes, np.full(len(homes), 1.09, np.float32), previous.residual_pu[homes])

    room_pu = estimate_export_room_pu(estimator, tiers, 1.09, 1.04, is_polled=False)

    assert np.isnan(estimator.residual_pu[homes]).all()
    assert room_pu.min() == pytest.approx(expected_pu, abs=0.001) and expected_pu < 0.015
