import numpy as np
import pytest

from cellvpp.model.valid_ranges import MAX_LOAD_W, RatedRange
from cellvpp.numerics.arrays import UNKNOWN


@pytest.mark.parametrize("load_w", [0, MAX_LOAD_W])
def test_value_is_a_fault_beyond_a_tenth_of_the_rating_plus_100_w(load_w):
    values = np.int32([UNKNOWN, -load_w - 601, -load_w - 600, 0, 5000, 5600, 5601])
    minimum_w, maximum_w = np.full_like(values, -load_w), np.full_like(values, 5000)

    faults = RatedRange(minimum_w, maximum_w, -minimum_w if load_w else None).find_faults(values)

    assert faults.tolist() == [1, 6]
