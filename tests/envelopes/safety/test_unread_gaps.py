"""One reading far below the others of its cell, beside homes whose load is not read."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import run_steps
from cellvpp.envelopes.safety.estimation import Readings, StateEstimator
from cellvpp.envelopes.safety.residuals import gather_voltages
from cellvpp.envelopes.safety.tier_flows import solve_tiers
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.grid.model import Homes
from cellvpp.numerics.arrays import IMPORT, UNKNOWN
from tests.envelopes.model_support import build_single_cell

TRUNK, SPUR, OTHER_SPUR = 0, 1, 2
SUSPECT, SILENT_COUNT = 0, 20


def estimate_spur(silent_bus, neighbour_bus, error_pu):
    """Return the estimator, and the spur's estimated and true room, after four changing samples."""
    buses = [SPUR, *[neighbour_bus] * 4, *[silent_bus] * SILENT_COUNT, *[TRUNK] * 100]
    grid = build_single_cell([-1, 0, 0], [1e-8, 7e-7, 7e-7], buses)
    homes = np.arange(len(buses))
    is_read = homes < 5
    grid = grid._replace(homes=Homes(*np.zeros((3, len(buses)), "i4"), np.int32(7400 * is_read)))
    tiers = Tiers(grid, Planning())
    load_w = np.int32(np.where(is_read | (homes >= 5 + SILENT_COUNT), 400, 3600))
    true_pu = solve_tiers(tiers, Readings.from_load(tiers, load_w).uncontrolled_va, 0.0).voltage_pu
    voltage_pu = gather_voltages(tiers.cells.trees, true_pu) + error_pu * (homes == SUSPECT)
    readings = Readings.from_load(tiers, np.int32(np.where(is_read, load_w, UNKNOWN)))
    readings = readings._replace(unread_load_w=readings.unknown_load_w, is_assumed=~is_read)
    estimator = StateEstimator(tiers)
    for step_pu in 0.0001, 0, 0.0001, 0:
        sample = readings._replace(voltage_pu=np.where(is_read, voltage_pu + step_pu, np.nan))
        state = run_steps(estimator.estimate_state(sample))
    return estimator, state.cells.voltage_room_pu[SPUR, 0, IMPORT], true_pu[SPUR, 0] - 0.94


def test_reading_that_silent_load_explains_bounds_its_bus():
    estimator, room_pu, true_pu = estimate_spur(SPUR, TRUNK, error_pu=0)

    assert estimator.is_outlier[SUSPECT]
    assert room_pu <= true_pu + 1e-4


@pytest.mark.parametrize(
    ("silent_bus", "neighbour_bus"),
    [(SPUR, SPUR), (OTHER_SPUR, TRUNK)],
    ids=["above-both-meters", "on-another-spur"],
)
def test_silent_load_that_is_not_between_the_meters_explains_nothing(silent_bus, neighbour_bus):
    estimator, _, _ = estimate_spur(silent_bus, neighbour_bus, error_pu=-0.05)

    assert np.isnan(estimator.phase_spread_pu[SUSPECT] + estimator.residual_pu[SUSPECT])
    assert not estimator.compute_unconfirmed_gaps_pu().any()
