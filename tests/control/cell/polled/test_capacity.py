"""The battery term of one polled home, whose battery supplies its load of 1 kW."""

import numpy as np
import pytest

from cellvpp.control.cell.polled.capacity import (
    BlockCapacity,
    BlockRow,
    store_terms,
    sum_offers_w,
)
from cellvpp.control.cell.polled.terms import PolledPowers, create_terms
from cellvpp.market.offers import DOWN
from cellvpp.numerics.arrays import DE_ENERGISED_W

USABLE_WH = 8000


def create_capacity(held_w, next_w, stored_wh):
    """`held_w` and `next_w` are (export limit, import limit)."""
    load_w, rating_w = np.int32([1000]), np.int32([[5000], [5000]])
    held_w, next_w = (np.int32(each).reshape(2, 1) for each in (held_w, next_w))
    powers = PolledPowers(load_w, load_w, 0 * load_w, held_w, rating_w, rating_w[0])
    energies_wh = np.int32([stored_wh]), np.int32([10_000])
    return BlockCapacity(powers, next_w, rating_w, load_w, *energies_wh, USABLE_WH / 10_000)


@pytest.mark.parametrize(
    ("held_w", "next_w", "stored_wh", "expected_w"),
    [
        pytest.param((0, 500), (0, 500), 4000, -1500, id="constant envelope"),
        pytest.param((0, 500), (0, 2000), 4000, -3000, id="higher import limit"),
        pytest.param((0, 2000), (0, 500), 4000, -1500, id="lower import limit"),
        pytest.param((DE_ENERGISED_W, 0), (0, 0), 4000, -1000, id="first lease"),
        pytest.param((0, 500), (0, 500), USABLE_WH + 100, -1000, id="no storable energy"),
    ],
)
def test_term_and_offer_are_the_change_inside_the_envelope_of_the_same_lease(
    held_w, next_w, stored_wh, expected_w
):
    capacity, terms = create_capacity(held_w, next_w, stored_wh), create_terms(2, 1)
    block = BlockRow(0, DOWN, -1.0, 0.0, 300.0, 0.0, 0.0, 300.0, 0.0)
    store_terms(capacity, block, (np.ones(1, bool), np.zeros(1)), 0.0, np.ones(1, bool), terms)
    assert terms.battery_w[0, 0] == expected_w
    assert sum_offers_w(capacity, DOWN, 300.0, np.ones(1), np.arange(2))[0][0, 0] == -expected_w
