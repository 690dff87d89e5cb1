import numpy as np
import pytest

from cellvpp.control.cell.tracking.doubt import compute_battery_loss_w


@pytest.mark.parametrize(
    ("command_w", "sun_w", "expected_w"),
    [
        (-1000, 500, [100, 0]),
        (-500, 500, [25, 0]),
        (-1000, 9000, [1000, 0]),
        (1000, -500, [0, 100]),
        (-1000, -500, [0, 0]),
        (-1000, 0, [0, 0]),
    ],
)
def test_only_batteries_that_oppose_the_sun_may_lose_change(command_w, sun_w, expected_w):
    band_w, available_w = np.array([[command_w, 0, 0]]), np.full((1, 2, 3), 1000)
    assert compute_battery_loss_w(band_w, available_w, sun_w) == pytest.approx(expected_w)
