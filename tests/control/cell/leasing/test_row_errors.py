"""Readings beyond a limit lower the leases, even if the rows are wrong."""

import numpy as np
import pytest

from cellvpp.envelopes.assumed_errors import METER_ERROR_PU
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import estimate_state
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.excursions import Excesses
from cellvpp.envelopes.safety.row_errors import RowErrors
from cellvpp.envelopes.safety.rows import CellRows, Gains
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT, IMPORT
from cellvpp.simulator.field_settings import FieldSettings
from tests.control.cell.leasing.plant import CELL_GROUP, Plant
from tests.envelopes.model_support import build_single_cell

PLANNING = Planning(thermal_limits=False, minimum_headroom_fraction=1)


def get_error_pu(plant):
    return plant.cluster.list_heads(CELL_GROUP)[-1].envelopes.row_errors.error_pu


@pytest.mark.parametrize("polled_fraction", [0.0, 1.0], ids=["direct", "polled"])
def test_readings_lower_rows_that_understate_the_devices(monkeypatch, polled_fraction):
    monkeypatch.setattr(Gains, "calibrate_cells", lambda gains, *_: gains.values.fill(0.2))
    field = FieldSettings(polled_fraction=polled_fraction, poll_interval_s=10)
    plant = Plant(start_time="12:00", planning=PLANNING, field=field)
    plant.run_for(12, 1.0)
    plant.step_source_to(1.11)

    plant.run_for(100, 1.0)
    first_step = len(plant.network.extremes_pu)

    plant.run_for(120, 1.0)

    assert max(highest_pu for _, highest_pu in plant.network.extremes_pu[first_step:]) <= 1.102
    assert np.sum(plant.network.net_export_w[first_step:], axis=1).mean() > 150_000


@pytest.mark.parametrize("side", [EXPORT, IMPORT])
def test_confirmed_excess_leaves_a_row_less_room_than_its_usage(side):
    tiers = Tiers(build_single_cell([-1], [1e-6], [0] * 3), PLANNING)
    state = estimate_state(tiers, Readings.from_load(tiers, np.zeros(3, np.int32)))
    charges_w, errors = np.full((2, 3), 10_000, np.int32), RowErrors(tiers.cells.trees)
    excesses = Excesses(np.array([0]), np.array([side]), np.float32([0.01]))
    gains, rooms_pu = Gains(tiers), {}

    for now_s in 0, 8, 12, 14, 16:
        restricted = errors.restrict_state(state)
        rows = CellRows(tiers, restricted, np.float32(charges_w), gains)
        errors.add_sample(rows, charges_w, excesses, now_s)
        rooms_pu[now_s] = restricted.cells.voltage_room_pu[0, 0]

    np.testing.assert_array_equal(rooms_pu[12], rooms_pu[0])
    expected_pu = rooms_pu[0].copy()
    expected_pu[side] = 0.03 * gains.values[0, 0, side] - 0.01 - METER_ERROR_PU
    np.testing.assert_allclose([rooms_pu[14], rooms_pu[16]], [expected_pu] * 2, atol=2e-4)


@pytest.mark.parametrize("voltage_pu", [0.90, 0.935, 1.105, 1.2])
def test_step_of_the_source_refutes_no_row(voltage_pu):
    plant = Plant(start_time="12:00", planning=PLANNING)
    plant.step_source_to(voltage_pu)

    assert plant.run_for(32) > 0

    assert not get_error_pu(plant).any()


def test_false_meters_refute_no_row():
    plant = Plant(start_time="12:00", planning=PLANNING)
    plant.network.reading_error_mpu[:2] = 100

    plant.run_for(32)

    assert plant.network.measure_home_voltages_mpu()[:2].min() > 1100
    assert not get_error_pu(plant).any()
