import numpy as np
import pytest

from cellvpp.market.shortfall import (
    attribute_shortfall,
    compute_delivered_w,
    compute_deviation,
    compute_discounts_w,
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
    assert compute_deviation(target_w, counted_w, expected_w, np.zeros(2), False) == expected


@pytest.mark.parametrize(("target_w", "expected_w"), [(-800, 30), (800, 200)])
def test_shortfall_takes_the_discount_against_the_target(target_w, expected_w):
    deviation = compute_deviation(target_w, target_w, target_w, np.array([30.0, 200.0]), False)
    assert deviation == (expected_w, 0)


@pytest.mark.parametrize(
    ("target_w", "expected_w", "expected"),
    [(-800, -800, (200, 0)), (-800, -700, (130, 0)), (-800, -900, (200, 100)), (0, 0, (200, 0))],
)
def test_shortfall_of_a_net_export_takes_the_farther_end(target_w, expected_w, expected):
    discounts_w = np.array([30.0, 200.0])
    assert compute_deviation(target_w, expected_w, expected_w, discounts_w, True) == expected


@pytest.mark.parametrize(("power_w", "expected_w"), [(1000, [0, 4600]), (-100_000, [0, 3000])])
def test_precision_is_the_larger_of_a_power_per_home_and_2_percent(power_w, expected_w):
    assert compute_discounts_w(power_w, np.array([300, 5000]), 30) == pytest.approx(expected_w)


@pytest.mark.parametrize(
    ("target_w", "power_w", "late_w", "expected_w"),
    [(900, 800, 0, 500), (900, 100, 0, 0), (900, 100, 50, -50), (900, -100, 0, -200), (0, 9, 0, 9)],
)
def test_only_earlier_setpoints_reverse_the_delivered_power(target_w, power_w, late_w, expected_w):
    discounts_w = np.array([7.0, 300.0])
    assert (
        compute_delivered_w(target_w, power_w, discounts_w, np.array([0, late_w]), False)
        == expected_w
    )


def test_exact_field_opposes_the_target_by_no_more_than_its_setpoints():
    assert compute_delivered_w(900, -100, np.array([7.0, 300.0]), np.zeros(2), True) == -100


def test_causes_sum_to_the_shortfall():
    limits_w = {"unreachable": -5, "capacity": 70, "unconfirmed": 50}
    assert list(attribute_shortfall(100, limits_w, "stale").values()) == [0, 70, 30, 0]
    assert list(attribute_shortfall(150, limits_w, "stale").values()) == [0, 70, 50, 30]
