import numpy as np
import pytest

from cellvpp.market import offers as column
from cellvpp.market.shortfall import (
    attribute_shortfall,
    compute_deviation,
    compute_doubt_fraction,
    compute_offset_w,
)


@pytest.mark.parametrize(
    ("target_w", "fallback_w", "range_w", "expected"),
    [
        (-800, 0, (-300, 100), (-300, -1)),
        (200, 0, (-300, 0), (0, 0)),
        (-150, 0, (-300, 0), (-150, -0.5)),
        (200, -300, (-300, -300), (-300, 0)),
        (-100, -300, (-400, -300), (-300, 0)),
        (0, -100, (-300, 50), (-100, 0)),
    ],
    ids=["helping", "opposing", "never reversed", "certain", "certain and beyond", "zero target"],
)
def test_plan_offsets_certain_lapses_and_helping_doubt(target_w, fallback_w, range_w, expected):
    totals = np.zeros(column.TOTAL_COUNT, np.int64)
    totals[column.FALLBACK_W] = fallback_w
    totals[[column.UNREACHABLE_LOW_W, column.UNREACHABLE_HIGH_W]] = range_w
    assert (
        compute_offset_w(target_w, totals),
        compute_doubt_fraction(target_w, totals),
    ) == expected


@pytest.mark.parametrize(
    ("target_w", "counted_w", "expected_w", "expected"),
    [
        (-800, -500, -800, (300, 0)),
        (200, 200, 500, (0, 300)),
        (-100, 0, -300, (100, 200)),
        (0, 40, -60, (0, 60)),
        (100, 0, -300, (400, 0)),
    ],
)
def test_unreachable_setpoints_never_lower_the_shortfall(target_w, counted_w, expected_w, expected):
    assert compute_deviation(target_w, counted_w, expected_w) == expected


def test_causes_sum_to_the_shortfall():
    limits_w = {"unreachable": -5, "capacity": 70, "unconfirmed": 50}
    assert list(attribute_shortfall(100, limits_w, "stale").values()) == [0, 70, 30, 0]
    assert list(attribute_shortfall(150, limits_w, "stale").values()) == [0, 70, 50, 30]
