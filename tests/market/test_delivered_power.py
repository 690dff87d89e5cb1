import numpy as np

from cellvpp.market.shortfall import compute_delivered_w


def test_delivered_power_is_continuous_at_zero():
    discounts_w, late_w = np.full(2, 10e6), np.zeros(2)

    above_w, below_w = (
        compute_delivered_w(5_000_000, power_w, discounts_w, late_w, False) for power_w in (1, -1)
    )

    assert abs(above_w - below_w) <= 1000
