import numpy as np
import pytest

from cellvpp.market.shortfall import (
    attribute_shortfall,
    compute_deviation,
    compute_offset_w,
)


@pytest.mark.parametrize(
    ("target_w", "fallback_w", "range_w", "expected"),
    [
        (-800, 0, (-300, 100), -300),
        (200, 0, (-300, 0), 0),
        (-150, 0, (-300, 0), -150),
        (200, -300, (-300, -300), -300),
        (-100, -300, (-400, -300), -300),
        (0, -100, (-300, 50), -100),
    ],
    ids=["helping", "opposing", "never reversed", "certain", "certain and beyond", "zero target"],
)
def test_plan_offsets_certain_lapses_and_helping_doubt(target_w, fallback_w, range_w, expected):
    assert compute_offset_w(target_w, fallback_w, *range_w) == expected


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
    assert compute_deviation(target_w, counted_w, expected_w, np.zeros(2)) == expected


@pytest.mark.parametrize(("target_w", "expected_w"), [(-800, 30), (800, 200)])
def test_shortfall_takes_the_common_doubt_against_the_target(target_w, expected_w):
    deviation = compute_deviation(target_w, target_w, target_w, np.array([30.0, 200.0]))
    assert deviation == (expected_w, 0)


def test_causes_sum_to_the_shortfall():
    limits_w = {"unreachable": -5, "capacity": 70, "unconfirmed": 50}
    assert list(attribute_shortfall(100, limits_w, "stale").values()) == [0, 70, 30, 0]
    assert list(attribute_shortfall(150, limits_w, "stale").values()) == [0, 70, 50, 30]
