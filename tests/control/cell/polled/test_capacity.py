"""The battery term of one polled home, whose battery supplies its load of 1 kW."""

import numpy as np
import pytest

from cellvpp.control.cell.polled.capacity import (
    BlockCapacity,
    BlockRow,
    store_terms,
    sum_offers_w,
)
from cellvpp.control.cell.polled.terms import PolledPowers, compute_baselines_w, create_terms
from cellvpp.market.offers import DOWN, UP
from cellvpp.numerics.arrays import DE_ENERGISED_W
from cellvpp.protocol.schedule import LIMIT_LEVEL_COUNT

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


def create_random_capacity(random, home_count):
    def draw_values(low, high, *shape):
        return random.integers(low, high, (*shape, home_count), np.int32)

    def draw_limits_w():
        return draw_values(-500, 8000, 2) * (draw_values(0, 9, 2) > 0)

    load_w, has_battery = draw_values(0, 3000), draw_values(0, 4) == 0
    has_battery[: home_count // 2] = False  # so that whole batches have none
    powers = PolledPowers(
        *(draw_values(-7000, 9000), load_w, load_w * draw_values(0, 2), draw_limits_w()),
        *(draw_values(0, 5000, 2) * has_battery, draw_values(-3000, 9000)),
    )
    return BlockCapacity(
        *(powers, draw_limits_w(), draw_values(0, 9000, 2), draw_values(-2000, 2000) * has_battery),
        *(draw_values(0, 10_000), np.int32(10_000) * has_battery, 0.8),
    )


@pytest.mark.parametrize("side", [UP, DOWN])
@pytest.mark.parametrize("seed", range(3))
def test_offer_of_each_level_is_the_sum_of_the_changes_that_its_terms_make(seed, side):
    random, feeder_start = np.random.default_rng(seed), np.array([0, 0, 3, 1100, 2300])
    home_count, sign = feeder_start[-1], 1 if side == UP else -1
    capacity = create_random_capacity(random, home_count)
    weights = random.choice([0, 0.9, 1], home_count)
    _, limited_w, _ = sum_offers_w(capacity, side, 600.0, weights, feeder_start)
    powers, is_eligible = capacity.powers._replace(limits_w=capacity.limits_w), weights >= 0
    movement_w = compute_baselines_w(powers) - compute_baselines_w(capacity.powers)
    feeders = np.arange(len(feeder_start) - 1).repeat(np.diff(feeder_start))
    battery_counts = np.bincount(feeders, capacity.rated_wh > 0)

    def compute_changes_w(level):
        block, terms = (
            BlockRow(0, side, float(sign), level, 600.0, 0.0, 0.0, 600.0, 0.0),
            create_terms(1, home_count),
        )
        store_terms(capacity, block, (is_eligible, 0 * weights), 0.0, ~is_eligible, terms)
        return powers.compute_changes_w(terms)[0], np.nan_to_num(terms.battery_w[0])

    for column, level in list(enumerate(np.linspace(0, 1, LIMIT_LEVEL_COUNT)))[1:]:
        change_w, battery_w = compute_changes_w(level)
        expected_w = np.bincount(feeders, sign * weights * (change_w + movement_w - battery_w))
        # A battery's term is rounded to a watt, and its offer is not.
        assert (abs(limited_w[:, column] - expected_w) <= battery_counts + 1e-6).all()
