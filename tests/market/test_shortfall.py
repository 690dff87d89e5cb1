import numpy as np
import pytest

from cellvpp.market.offers import SILENT_HIGH_W, SILENT_LOW_W, TOTAL_COUNT
from cellvpp.market.shortfall import attribute_shortfall, compute_deviation


@pytest.mark.parametrize(
    ("target_w", "delivered_w", "silent_range_w", "expected"),
    [
        (-800, -800, (0, 0), (0, 0)),
        (-800, -500, (-300, 0), (300, 0)),
        (200, 500, (-300, 0), (0, 300)),
        (200, 200, (-300, 0), (300, 0)),
        (-100, 0, (-300, 0), (100, 200)),
        (0, 40, (0, 0), (0, 40)),
        (0, 140, (-300, 0), (0, 160)),
    ],
)
def test_silent_power_never_counts_as_delivered(target_w, delivered_w, silent_range_w, expected):
    totals = np.zeros(TOTAL_COUNT, np.int64)
    totals[[SILENT_LOW_W, SILENT_HIGH_W]] = silent_range_w
    assert compute_deviation(target_w, delivered_w, totals) == expected


def test_causes_sum_to_the_shortfall():
    limits_w = {"unreachable": -5, "capacity": 70, "unconfirmed": 50}
    assert list(attribute_shortfall(100, limits_w, "stale").values()) == [0, 70, 30, 0]
    assert list(attribute_shortfall(150, limits_w, "stale").values()) == [0, 70, 50, 30]
