import numpy as np
import pytest

from cellvpp.control.cell.tracking.frozen_meters import FrozenMeterDetector
from cellvpp.control.cell.tracking.readings import ShardReading

POWER_W = np.array([[4000.0, -2000.0, 0.0]])
COMMAND_W = np.array([[3000.0, 0.0, 0.0]])


def create_reading(time_s):
    net_export_w, home_counts = np.array([1200.0]), np.array([4.0])
    return ShardReading(time_s, None, net_export_w, home_counts, None, POWER_W, *[None] * 4)


@pytest.mark.parametrize(
    ("measured_w", "measured_s", "command_w", "is_steady"),
    [
        (POWER_W, 5, COMMAND_W, True),
        (POWER_W + 500, 5, COMMAND_W, False),
        (POWER_W, -1, COMMAND_W, False),
        (POWER_W, 5, COMMAND_W + 500, False),
    ],
    ids=["confirmed", "contradicted", "older telemetry", "new command"],
)
def test_repeated_reading_counts_only_if_telemetry_confirms_it_under_the_same_command(
    measured_w, measured_s, command_w, is_steady
):
    detector = FrozenMeterDetector(1, lambda: measured_w)
    assert detector.record_reading(create_reading(0), COMMAND_W).all()
    reading = create_reading(10)
    assert not detector.record_reading(reading, command_w).any()
    assert detector.find_steady_cells(reading, command_w, measured_s).tolist() == [is_steady]
