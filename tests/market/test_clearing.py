import numpy as np
import pytest

from cellvpp.market.clearing import clear_offers
from cellvpp.market.offers import DOWN, UP

AVAILABLE_W = np.array([[[100, 0, 0], [300, 50, 1000]], [[300, 40, 0], [100, 150, 3000]]])


@pytest.mark.parametrize(
    ("change_w", "expected_w"),
    [(0, [0, 0]), (200, [50, 150]), (-200, [-150, -50]), (-1000, [-450, -550]), (9999, [100, 340])],
)
def test_cheapest_band_clears_first_and_pro_rata(change_w, expected_w):
    share_w = clear_offers(np.array([change_w]), AVAILABLE_W, np.array([0, 2], np.int32))
    assert share_w.tolist() == expected_w


def test_shares_sum_exactly_for_each_parent_and_stay_inside_offers():
    rng = np.random.default_rng(3)
    child_start = np.arange(0, 3001, 30, dtype=np.int32)
    available_w = rng.integers(0, 10**7, (3000, 2, 3)) * (rng.random((3000, 2, 3)) < 0.8)
    change_w = rng.integers(-5 * 10**8, 5 * 10**8, 100)
    share_w = clear_offers(change_w, available_w, child_start)
    up_w, down_w = available_w[:, UP].sum(axis=1), available_w[:, DOWN].sum(axis=1)
    assert ((-down_w <= share_w) & (share_w <= up_w)).all()
    total_w, lowest_w, highest_w = np.reshape([share_w, -down_w, up_w], (3, 100, 30)).sum(axis=2)
    assert total_w.tolist() == change_w.clip(lowest_w, highest_w).tolist()
