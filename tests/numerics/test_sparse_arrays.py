import numpy as np
import pytest

from cellvpp.numerics.sparse_arrays import create_sparse_zeros


@pytest.mark.parametrize("column_count", [0, 3, 100_000])
def test_sparse_zeros_are_writable_and_independent(column_count):
    first, second = (create_sparse_zeros((2, column_count), np.float32) for _ in range(2))

    first[1] += 1

    assert first.dtype == np.float32 and first.flags.c_contiguous
    assert first.sum(axis=1).tolist() == [0, column_count]
    assert not second.any()
