"""How a model version divides into Raft groups.

Each shard has two groups: one for its feeders and one for its cells. Group 0 is the dispatcher.
"""

from typing import Final, Literal

import numpy as np

from cellvpp.model.index import GatewayRange, ModelIndex, Shard

__all__ = ["DISPATCHER_GROUP", "GatewayRange", "Role", "Shard", "Topology", "get_role"]

DISPATCHER_GROUP: Final = 0

Role = Literal["dispatcher", "feeder", "cell"]


def get_role(group: int) -> Role:
    if group == DISPATCHER_GROUP:
        return "dispatcher"
    return "feeder" if group % 2 else "cell"


def get_shard_id(group: int) -> int:
    return (group - 1) // 2


class Topology:
    """The groups, which are the same in every version, and their shards in that of `index`."""

    def __init__(self, index: ModelIndex) -> None:
        self.index = index
        self.layout, self.shards, self.gateways = index.layout, index.shards, index.gateways
        self.find_shard = index.find_shard
        self.group_count = 1 + 2 * len(index.shards)

    def get_shard(self, group: int) -> Shard:
        return self.shards[get_shard_id(group)]

    def list_child_groups(self, group: int) -> list[int]:
        """Return the groups that send their summaries to `group`."""
        if group == DISPATCHER_GROUP:
            return [shard.feeder_group for shard in self.shards]
        return [self.get_shard(group).cell_group] if get_role(group) == "feeder" else []

    def count_gateway_cells(self, shard: Shard) -> dict[int, int]:
        """Return how many of the shard's cells each of its gateways' ranges has, but at least 1."""
        cell_ids, counts = np.asarray(shard.cells), dict.fromkeys(shard.gateway_ids, 1)
        for gateway in self.gateways:
            if gateway.id in counts:
                offsets = cell_ids - gateway.first_cell
                counts[gateway.id] = max(
                    int(((offsets >= 0) & (offsets < gateway.cell_count)).sum()), 1
                )
        return counts
