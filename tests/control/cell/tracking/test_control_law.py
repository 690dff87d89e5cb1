import numpy as np
import pytest

from cellvpp.control.cell.tracking.control_law import ControlLaw, FrameTimes
from cellvpp.control.cell.tracking.observer import PlantObserver
from cellvpp.control.cell.tracking.readings import ShardReading

HOME_COUNT, SHARE_W = 1000, 100_000
AVAILABLE_W = np.array([[10**7, 0, 0], [10**7, 0, 0]])


@pytest.mark.parametrize("meter_gain", [0, -1])
def test_undetected_meter_fault_has_a_bounded_effect(meter_gain):
    observer = PlantObserver(1)
    law, zeros = ControlLaw(observer, HOME_COUNT), np.zeros(1)
    for now_s in range(200):
        law.record_share(SHARE_W, now_s)
        times = FrameTimes(now_s, now_s + 4, now_s + 12)
        commands = law.compute_commands(SHARE_W, AVAILABLE_W, np.ones(3), times)
        for kind_w in (commands.held_w, commands.pulse_w):
            assert abs(kind_w.sum()) <= 2 * SHARE_W + 20 * HOME_COUNT
        band_w = commands.held_w[None]
        observer.commands.record_command(band_w, now_s)
        change_w = meter_gain * band_w
        total_w = change_w.sum(axis=1)
        sums = total_w, zeros, zeros + HOME_COUNT, zeros, change_w, change_w
        reading = ShardReading(now_s + 1, *sums, total_w, zeros, zeros)
        observer.record_reading(reading, np.array([True]), 0.0, HOME_COUNT, np.array([-np.inf]))
