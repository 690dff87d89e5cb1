"""Readings beyond a limit lower the leases, even if the rows are wrong."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.rows import Gains
from cellvpp.simulator.field_settings import FieldSettings
from tests.control.cell.leasing.plant import CELL_GROUP, Plant

PLANNING = Planning(thermal_limits=False, minimum_headroom_fraction=1)


def get_error_pu(plant):
    return plant.cluster.list_heads(CELL_GROUP)[-1].envelopes.row_errors.error_pu


@pytest.mark.parametrize("polled_fraction", [0.0, 1.0], ids=["direct", "polled"])
@pytest.mark.parametrize(("target_mw", "start_time"), [(1.0, "12:00"), (-1.0, "19:00")])
def test_readings_lower_rows_that_understate_the_devices(
    monkeypatch, target_mw, start_time, polled_fraction
):
    monkeypatch.setattr(Gains, "calibrate_cells", lambda gains, *_: gains.values.fill(0.2))
    field = FieldSettings(polled_fraction=polled_fraction, poll_interval_s=10)
    plant = Plant(start_time=start_time, planning=PLANNING, field=field)
    plant.run_for(12, target_mw)
    plant.step_source_to(1.11 if target_mw > 0 else 0.93)

    plant.run_for(120, target_mw)

    lowest_pu, highest_pu = np.transpose(plant.network.extremes_pu[-40:])
    assert lowest_pu.min() >= 0.938 and highest_pu.max() <= 1.102
    assert abs(plant.network.net_export_w[-1].sum()) > 10_000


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
