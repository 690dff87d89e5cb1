import pytest

from cellvpp.control.cell.tracking.doubt import discount_single_device
from cellvpp.market.offers import DOWN, UP
from cellvpp.protocol.forecast import create_estimate


@pytest.mark.parametrize(
    ("cell_w", "up_w", "down_w", "expected_w"),
    [
        (6000, 100, 400, 11_200),
        (-6000, 100, 400, -11_800),
        (1e6, 1e5, 1e5, 1_995_000),
        (300, 0, 400, 0),
    ],
)
def test_delivered_power_loses_its_bias_up_to_one_device(cell_w, up_w, down_w, expected_w):
    estimate = create_estimate(2)
    estimate.delivered_w[:], estimate.bias_w[:, UP], estimate.bias_w[:, DOWN] = cell_w, up_w, down_w
    discount_single_device(estimate)
    assert estimate.delivered_w.sum() == pytest.approx(expected_w)
