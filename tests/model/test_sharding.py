import pytest

from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.sharding import choose_shard_count


@pytest.mark.parametrize(
    ("phase_count", "cells_per_group", "expected"), [(1, None, 9), (3, None, 18), (3, 1250, 9)]
)
def test_default_shards_are_smaller_with_three_phases(phase_count, cells_per_group, expected):
    layout = open_grid(GridSpec(preset="ruvela")).layout
    assert len(layout.device_counts) == 15_000
    assert choose_shard_count(layout, phase_count, 9, cells_per_group) == expected
