"""Divides the feeders of a first model version into shards."""

import math
from itertools import pairwise
from typing import Final

import numpy as np

from cellvpp.grid.ids import IdList
from cellvpp.grid.model import Layout
from cellvpp.model.index import Shard
from cellvpp.numerics.arrays import Int32Array

# Each shard has a fixed cost, but a node's longest step follows its shard's work. After rounding,
# a three-phase shard has at most 1,250 cells, whose steps take under 50 ms.
_BALANCED_CELLS_PER_GROUP: Final = 1250
_THREE_PHASE_CELLS_PER_GROUP: Final = 833
MAX_MEAN_SHARD_HOMES: Final = 500_000  # keeps a telemetry frame well below the transport's limit


def choose_shard_count(
    layout: Layout, phase_count: int, node_count: int, cells_per_group: int | None = None
) -> int:
    """Return a multiple of `node_count`, so that heads balance, but at most one per source."""
    default_count = _BALANCED_CELLS_PER_GROUP if phase_count == 1 else _THREE_PHASE_CELLS_PER_GROUP
    cells_per_group = cells_per_group or default_count
    shards_per_node = max(
        round(len(layout.device_counts) / cells_per_group / node_count),
        math.ceil(layout.home_start[-1] / MAX_MEAN_SHARD_HOMES / node_count),
    )
    return min(shards_per_node * node_count, len(_get_source_start(layout)) - 1)


def split_into_shards(layout: Layout, shard_count: int) -> list[Shard]:
    """Return non-empty ranges of sources with about equal home counts, and no bundles yet."""
    source_start = _get_source_start(layout)
    first_homes = layout.home_start[layout.cell_start[source_start]]
    source_count = len(first_homes) - 1
    bounds = [0]
    for remaining in range(shard_count, 1, -1):
        first_home = first_homes[bounds[-1]]
        ideal = first_home + (first_homes[-1] - first_home) / remaining
        nearest = int(np.abs(first_homes - ideal).argmin())
        bounds.append(min(max(nearest, bounds[-1] + 1), source_count - remaining + 1))
    shards = []
    for shard_id, sources in enumerate(pairwise([*bounds, source_count])):
        feeders = source_start.take(sources).tolist()
        cells, homes = layout.cell_start.take(feeders), first_homes.take(sources)
        shard = Shard(
            shard_id,
            IdList.from_range(*feeders),
            IdList.from_range(*cells),
            IdList.from_range(*homes),
            device_count=int(layout.device_counts[slice(*cells)].sum()),
        )
        shards.append(shard)
    return shards


def _get_source_start(layout: Layout) -> Int32Array:
    if not len(layout.source_start):
        return np.arange(len(layout.cell_start), dtype=np.int32)
    return layout.source_start
