"""The direct homes' baseline in a cell that also has polled homes."""

from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.control.cell.tracking.readings import merge_readings
from cellvpp.numerics.arrays import UNKNOWN


def create_frame(net_export_w, age_ms=500, polled_w=None):
    """The direct homes, if `age_ms` shows any, have changed their batteries by -100 W."""
    change_w = np.array([-100 * (age_ms != UNKNOWN), 0, 0])
    return SimpleNamespace(
        change_w=change_w[:1],
        net_export_w=np.array([net_export_w]),
        home_count=np.array([5]),
        mean_age_ms=np.array([age_ms]),
        kind_power_w=change_w,
        kind_change_w=change_w,
        polled_net_export_w=None if polled_w is None else np.array([polled_w]),
        available_solar_w=None,
    )


@pytest.mark.parametrize(
    ("frames", "has_polled_homes", "expected_w"),
    [
        ([create_frame(900)], False, 1000),
        ([create_frame(900, polled_w=700)], True, 300),
        ([create_frame(900)], True, np.nan),
        ([create_frame(900, polled_w=UNKNOWN)], True, np.nan),
        ([create_frame(900, polled_w=0), create_frame(700, age_ms=UNKNOWN)], True, 1000),
    ],
)
def test_polled_readings_never_count_as_direct(frames, has_polled_homes, expected_w):
    readings = [(SimpleNamespace(cells=slice(None)), frame, 0.0) for frame in frames]
    reading = merge_readings(readings, np.array([has_polled_homes]), 0.0)
    assert reading.direct_baseline_w == pytest.approx([expected_w], nan_ok=True)
