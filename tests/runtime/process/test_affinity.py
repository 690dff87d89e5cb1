import sys

import pytest

from cellvpp.runtime.process.affinity import divide_cores


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has CPU affinity")
@pytest.mark.parametrize(
    ("minimum_counts", "expected"),
    [([2, 1], [[2, 3, 4, 5], [8, 9]]), ([2, 2, 2, 1], [[], [], [], []])],
)
def test_cores_are_divided_only_if_there_are_enough(monkeypatch, minimum_counts, expected):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: {2, 3, 4, 5, 8, 9})
    assert divide_cores(minimum_counts) == expected
