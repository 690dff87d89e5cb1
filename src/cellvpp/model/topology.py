"""How the grid divides into shards, Raft groups and gateways.

A shard is a contiguous range of whole feeders. It has two Raft groups: one for its feeders and
one for its cells. Group 0 is the dispatcher.
"""

import math
from bisect import bisect_right
from collections.abc import Sequence
from itertools import pairwise
from typing import Final, Literal, NamedTuple

import msgspec
import numpy as np

from cellvpp.grid.model import Layout

DISPATCHER_GROUP: Final = 0
DEFAULT_CELLS_PER_GROUP: Final = 1250
MAX_MEAN_SHARD_HOMES: Final = 500_000  # keeps a telemetry frame well below the transport's limit
_GOLDEN_RATIO: Final = (1 + math.sqrt(5)) / 2

Role = Literal["dispatcher", "feeder", "cell"]


class GatewayRange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The cells that one gateway speaks for."""

    id: int
    first_cell: int
    cell_count: int


class Shard(NamedTuple):
    """Global indices of what one shard holds."""

    id: int
    feeders: range
    cells: range
    homes: range
    device_count: int

    @property
    def feeder_group(self) -> int:
        return 2 * self.id + 1

    @property
    def cell_group(self) -> int:
        return 2 * self.id + 2

    @property
    def stagger(self) -> float:
        """The phase of periodic work, from 0 to 1. Any number of shards spreads evenly."""
        return self.id * _GOLDEN_RATIO % 1


def get_role(group: int) -> Role:
    if group == DISPATCHER_GROUP:
        return "dispatcher"
    return "feeder" if group % 2 else "cell"


def choose_shard_count(
    layout: Layout, node_count: int, cells_per_group: int = DEFAULT_CELLS_PER_GROUP
) -> int:
    """Return a multiple of `node_count`, so that heads balance, but at most one per feeder."""
    shards_per_node = max(
        round(len(layout.device_counts) / cells_per_group / node_count),
        math.ceil(layout.home_start[-1] / MAX_MEAN_SHARD_HOMES / node_count),
    )
    return min(shards_per_node * node_count, len(layout.cell_start) - 1)


def split_into_shards(layout: Layout, shard_count: int) -> list[Shard]:
    """Divide the feeders into `shard_count` non-empty ranges of about equal home count."""
    first_homes = layout.home_start[layout.cell_start]
    feeder_count = len(first_homes) - 1
    bounds = [0]
    for remaining in range(shard_count, 1, -1):
        first_home = first_homes[bounds[-1]]
        ideal = first_home + (first_homes[-1] - first_home) / remaining
        nearest = int(np.abs(first_homes - ideal).argmin())
        bounds.append(min(max(nearest, bounds[-1] + 1), feeder_count - remaining + 1))
    shards = []
    for shard_id, (start, stop) in enumerate(pairwise([*bounds, feeder_count])):
        cells = range(layout.cell_start[start], layout.cell_start[stop])
        homes = range(first_homes[start], first_homes[stop])
        device_count = int(layout.device_counts[cells.start : cells.stop].sum())
        shards.append(Shard(shard_id, range(start, stop), cells, homes, device_count))
    return shards


class Topology:
    """The fixed division of one grid, which every process derives for itself."""

    def __init__(self, layout: Layout, shard_count: int, gateways: Sequence[GatewayRange]) -> None:
        self.layout = layout
        self.shards = split_into_shards(layout, shard_count)
        self.gateways = gateways
        self.group_count = 1 + 2 * shard_count

    def get_shard(self, group: int) -> Shard:
        return self.shards[(group - 1) // 2]

    def list_child_groups(self, group: int) -> list[int]:
        """Return the groups that send their summaries to `group`."""
        if group == DISPATCHER_GROUP:
            return [shard.feeder_group for shard in self.shards]
        return [self.get_shard(group).cell_group] if get_role(group) == "feeder" else []

    def find_shard(self, axis: Literal["feeders", "cells", "homes"], index: int) -> Shard | None:
        """Return the shard that holds feeder, cell or home `index`, if it exists."""
        position = bisect_right(self.shards, index, key=lambda shard: getattr(shard, axis).start)
        shard = self.shards[position - 1]
        return shard if index in getattr(shard, axis) else None

    def list_gateways(self, shard: Shard) -> list[GatewayRange]:
        """Return the part of each gateway's range that lies in `shard`."""
        parts = []
        for gateway in self.gateways:
            start = max(gateway.first_cell, shard.cells.start)
            stop = min(gateway.first_cell + gateway.cell_count, shard.cells.stop)
            if start < stop:
                parts.append(GatewayRange(gateway.id, start, stop - start))
        return parts
