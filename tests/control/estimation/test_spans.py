"""The spans against holders whose true expiry, settle time and setpoints are drawn at random."""

import numpy as np
import pytest

from cellvpp.control.estimation.spans import Holders, estimate_holders
from cellvpp.market.offers import DOWN, UP, sum_rows
from cellvpp.market.shortfall import combine_spans_w
from cellvpp.protocol.timing import Timing

TIMING = Timing().extend_settle_time(15)


def create_holders(count, **fields):
    """Each holds +500 W or -800 W until 10 s, and loses 2 kW at a lapse between 20 and 28 s."""
    defaults = Holders(
        *(np.arange(count), 500.0, 10.0, -800.0, 500.0, 10.0, -2000.0, -2000.0, -2000.0),
        *(20.0, 24.0, 28.0, np.inf, 0.0, False, False, False, False),
    )
    return Holders._make(np.full(count, value) for value in defaults._replace(**fields))


def compute_range_w(holders, time_s):
    total = sum_rows(estimate_holders(holders, len(holders.rows), TIMING, time_s))
    doubt_w = total.common_w + combine_spans_w(total.squared_spans_w2, total.independent_w)
    return total.expected_w - doubt_w[DOWN], total.expected_w + doubt_w[UP]


@pytest.mark.parametrize(
    ("time_s", "fields", "expected_w"),
    [
        (5, {}, (-800, 500)),
        (5, {"may_have_rebooted": True}, (-2000, 500)),
        (15, {}, (-800, 500)),  # devices take up to 15 s to follow the expiry
        (15, {"range_expiry_s": -5.0}, (0, 0)),
        (5, {"low_w": 0.0, "high_w": 0.0}, (0, 500)),
        (40, {}, (-2000, 0)),
        (60, {}, (-2000, -2000)),
        (60, {"return_s": 90.0}, (-2000, 0)),
        (60, {"lapse_low_w": -3000.0, "lapse_high_w": 100.0}, (-3000, 100)),
        (324, {}, (-2000, 0)),
        (340, {"may_have_rebooted": True, "lapse_low_w": -3000.0}, (0, 0)),
    ],
)
def test_range_of_one_home_is_its_span(time_s, fields, expected_w):
    assert compute_range_w(create_holders(1, **fields), time_s) == pytest.approx(expected_w)


def test_range_is_narrow_for_independent_homes_and_whole_for_common_ones():
    count, rng = 10_000, np.random.default_rng(1)
    true_w = -2000 * np.sum(rng.uniform(20, 28, count) + rng.uniform(0, 15, count) < 32)
    low_w, high_w = compute_range_w(create_holders(count), 32)
    assert low_w < true_w < high_w < low_w + 0.04 * 2000 * count
    common_w = compute_range_w(create_holders(count, is_common=True), 32)
    assert common_w == pytest.approx((-2000 * count, 0), abs=1)
