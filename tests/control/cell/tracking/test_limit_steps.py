import numpy as np
import pytest

from cellvpp.control.cell.tracking.limit_steps import LimitSteps
from cellvpp.market.flexibility import HomeLimits


def record_export_limits(*exports_w):
    """Send one round every 4 s to a home with 3 kW of solar power and no load."""
    is_offering, load_w = np.ones(1, np.bool_), np.zeros(1, np.int32)
    steps = LimitSteps(is_offering, renewal_s=4.0)
    for index, export_w in enumerate(exports_w):
        limits_w = np.array([[export_w], [0]], np.int32)
        limits = HomeLimits(is_offering, load_w, limits_w, 0 * limits_w)
        steps.record_limits(limits, limits_w[0].clip(max=3000), 4.0 * index)
    return steps


def test_higher_limit_is_a_step_that_readings_show_after_the_round_trip():
    steps = record_export_limits(1000, 5000)
    assert steps.predict_sum_w(6.0) == 2000
    assert [steps.sum_metered_w(time_s, 2.0) for time_s in (4, 6, 9)] == [0, 1000, 2000]


def test_lower_limit_is_no_step():
    assert record_export_limits(2000, 1000).predict_sum_w(6.0) == 0


@pytest.mark.parametrize(("exports_w", "sum_w"), [((0, 100, 200, 300), 400), ((0, 0, 0, 300), 300)])
def test_only_sustained_growth_is_expected_of_the_next_round(exports_w, sum_w):
    assert record_export_limits(*exports_w).predict_sum_w(18.0) == sum_w
