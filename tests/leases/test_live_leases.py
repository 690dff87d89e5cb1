"""The slots of `LiveLeases` against a list of every round."""

import numpy as np
import pytest

from cellvpp.leases.live_leases import SLOT_COUNT, LiveLeases

SHAPE = (2, 50)


def compute_charges(live, shape=SHAPE):
    return live.raise_charges(np.zeros(shape, np.int32))


@pytest.mark.parametrize("lifetime_s", [SLOT_COUNT, 40])
def test_charges_cover_every_live_lease_and_are_exact_while_the_slots_suffice(lifetime_s):
    rng, live = np.random.default_rng(1), LiveLeases(SHAPE)
    rounds, held = {}, np.zeros(SHAPE[1], np.int32)
    for sequence in range(1, 200):
        live.expire_rounds(now_s=sequence)
        rounds.pop(sequence - lifetime_s, None)
        limits = rng.integers(0, 100, SHAPE, np.int32) + np.int32(20 * (-sequence % 30))
        is_leased = rng.random(SHAPE[1]) < 0.8
        live.add_round(sequence, limits, is_leased, expiry_s=sequence + lifetime_s)
        rounds[sequence] = limits * is_leased
        released = sequence - rng.integers(0, 200, SHAPE[1], np.int32)
        live.release(released, 0)
        held = np.maximum(held, released)

        expected = np.max([leased * (index >= held) for index, leased in rounds.items()], axis=0)

        assert (compute_charges(live) >= expected).all()
        assert lifetime_s > SLOT_COUNT or (compute_charges(live) == expected).all()


def test_merged_slots_at_most_double_the_delay_of_a_release():
    live, delay = LiveLeases((1, 1)), 20
    for sequence in range(1, 200):
        live.add_round(sequence, np.array([[1000 - sequence]], np.int32), np.ones(1, bool))
        live.release(np.array([sequence - delay], np.int32), 0)
        assert compute_charges(live, (1, 1)) <= 1000 - (sequence - 2 * delay)


def test_charges_follow_each_kind_of_change_since_they_were_last_read():
    live, is_leased = LiveLeases((1, 1)), np.ones(1, bool)
    steps = [
        (lambda: live.add_round(1, np.int32([[90]]), is_leased, expiry_s=10), 90),
        (lambda: live.add_round(2, np.int32([[70]]), is_leased, expiry_s=20), 90),
        (lambda: live.add_round(3, np.int32([[50]]), is_leased, expiry_s=30), 90),
        (lambda: live.cap_rounds(np.int32([2]), np.int32([[80]])), 80),
        (lambda: live.expire_rounds(now_s=10), 70),
        (lambda: live.release(np.int32([3]), 0), 50),
        (lambda: live.add_round(4, np.int32([[60]]), is_leased, expiry_s=40), 60),
        (lambda: live.discard_leases(np.int32([0])), 0),
    ]
    for change_leases, expected in steps:
        change_leases()
        assert compute_charges(live, (1, 1)) == expected


def test_maxima_that_rounds_have_raised_equal_those_of_the_slots():
    shape, rng = (2, 5000), np.random.default_rng(2)  # more than one block of the kernels
    kept, recomputed = LiveLeases(shape), LiveLeases(shape)
    for sequence in range(1, 60):
        limits = rng.integers(0, 100, shape, np.int32) + np.int32(20 * (-sequence % 15))
        is_leased = rng.random(shape[1]) < 0.7
        released = sequence - rng.integers(1, 40, shape[1], np.int32)
        for live in kept, recomputed:
            live.release(released, 0)
            live.expire_rounds(now_s=sequence)
        compute_charges(kept, shape)

        for live in kept, recomputed:
            live.add_round(sequence, limits, is_leased, expiry_s=sequence + 12)

        charges = compute_charges(kept, shape)
        assert (charges >= limits * is_leased).all()
        np.testing.assert_array_equal(charges, compute_charges(recomputed, shape))
