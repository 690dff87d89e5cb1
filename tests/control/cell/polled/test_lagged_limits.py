"""The envelopes that the range of a block allows for while devices settle."""

import numpy as np

from cellvpp.control.cell.polled.kernels import LaggedLimits, advance_lagged_limits


def test_each_lower_limit_takes_effect_one_settling_time_after_its_fetch():
    lagged = LaggedLimits(
        np.full((2, 1), 3000.0), np.zeros((2, 1), np.int32), np.full((2, 1), np.inf)
    )
    limits_w = []

    for now_s in range(1, 30, 4):
        fetched_s, limit_w = (0.0, 1000) if now_s < 8 else (8.0, -2000)
        fetched_w, times_s = np.full((2, 1), limit_w, np.int32), (float(now_s), 15.0)
        advance_lagged_limits(lagged, fetched_w, np.array([fetched_s]), times_s, 0.25)
        limits_w.append(lagged.limits_w[0, 0])

    assert limits_w == [3000] * 4 + [1000] * 2 + [-2000] * 2
