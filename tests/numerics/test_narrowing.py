import numpy as np
import pytest

from cellvpp.numerics.narrowing import split_bytes
from cellvpp.protocol.history import compress_planes, compress_values, decompress_values


@pytest.mark.parametrize("home_count", [1, 63, 1000])
def test_split_bytes_gives_the_stored_format_of_a_sample(home_count):
    values = np.random.default_rng(home_count).integers(-(2**31), 2**31, (5, home_count), np.int32)
    part = compress_planes(split_bytes(values.ravel()))
    assert part == compress_values(values)
    assert (decompress_values(part, 5) == values).all()
