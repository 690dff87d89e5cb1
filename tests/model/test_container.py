from typing import NamedTuple

import numpy as np
import pytest

from cellvpp.model.container import decode_container, encode_container


class OldRecord(NamedTuple):
    removed: np.ndarray
    values: np.ndarray


class NewRecord(NamedTuple):
    values: np.ndarray
    added: tuple[int, ...] = (1,)


@pytest.mark.parametrize("align", [False, True])
def test_fields_are_matched_by_name_and_arrays_are_aligned_views(align):
    values = np.zeros((2, 3), np.dtype([("count", "u1"), ("matrix", "f8", (2, 2))], align=align))
    values["matrix"] = np.arange(24).reshape(2, 3, 2, 2)
    content = memoryview(bytearray(encode_container(OldRecord(np.ones(3, "u1"), values.T))))
    record = decode_container(content, NewRecord)
    assert record.added == (1,)
    assert record.values.dtype.isalignedstruct == align
    np.testing.assert_array_equal(record.values, values.T, strict=True)
    assert (record.values.ctypes.data - np.asarray(content).ctypes.data) in range(
        0, len(content), 64
    )
