import numpy as np
from numpy.testing import assert_equal

from cellvpp.leases.image import (
    NO_CEILING,
    Arrivals,
    LedgerImage,
    apply_change,
    create_empty_image,
    decode_image,
    encode_change,
    encode_image,
    is_empty,
    remap_image,
)

SHAPE = (2, 20_000)


def test_replica_follows_a_series_of_changes():
    rng = np.random.default_rng(1)
    replica = create_empty_image(SHAPE)
    assert is_empty(replica)
    limits = np.zeros(SHAPE, np.int32)
    for changed_fraction in [1.0, 0.1, 0.0, 0.0, 0.5]:
        new_limits = rng.integers(-1_100_000, 1_100_000, SHAPE, np.int32)
        limits = np.where(rng.random(SHAPE) < changed_fraction, new_limits, limits)
        charges = limits + (rng.random(SHAPE) < 0.01) * np.int32(700)
        ceilings = np.where(rng.random(SHAPE) < changed_fraction, new_limits // 50, NO_CEILING)
        slow = (limits // 3, charges // 3) if changed_fraction else (None, None)
        expected = LedgerImage(limits, charges, ceilings, limits // 7, charges // 7, *slow)
        replica = apply_change(replica, encode_change(replica, expected))
        assert_equal(replica, expected)
        assert_equal(decode_image(encode_image(replica), SHAPE), expected)
    assert not is_empty(replica)


def test_unchanged_renewal_takes_a_few_bytes():
    limits = np.random.default_rng(2).integers(1500, 10_000, SHAPE, np.int32)
    image = LedgerImage(limits, limits, limits, limits // 4, limits // 3, limits, limits * 2)
    assert len(encode_change(image, image)) < 16


def test_remapped_image_keeps_charges_and_gives_new_holders_their_default():
    image = LedgerImage(*np.arange(15, dtype=np.int32).reshape(5, 1, 3))
    remapped = remap_image(image, np.array([2, -1, 0]), Arrivals(*np.full((2, 1, 3), 99, np.int32)))
    expected = [[2, 99, 0], [5, 99, 3], [8, NO_CEILING, 6], [11, 99, 9], [14, 99, 12]]
    assert np.concatenate(remapped[:5]).tolist() == expected
    assert_equal(decode_image(encode_image(remapped), (1, 3)), remapped)
