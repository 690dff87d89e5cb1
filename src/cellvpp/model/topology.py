"""How a model version divides into Raft groups.

Each shard has two groups: one for its feeders and one for its cells. Group 0 is the dispatcher.
"""

from typing import Final, Literal

from cellvpp.model.index import GatewayRange, ModelIndex, Shard

__all__ = ["DISPATCHER_GROUP", "GatewayRange", "Role", "Shard", "Topology", "get_role"]

DISPATCHER_GROUP: Final = 0

Role = Literal["dispatcher", "feeder", "cell"]


def get_role(group: int) -> Role:
    if group == DISPATCHER_GROUP:
        return "dispatcher"
    return "feeder" if group % 2 else "cell"


class Topology:
    """The groups, which are the same in every version, and their shards in that of `index`."""

    def __init__(self, index: ModelIndex) -> None:
        self.index = index
        self.layout, self.shards, self.gateways = index.layout, index.shards, index.gateways
        self.find_shard = index.find_shard
        self.group_count = 1 + 2 * len(index.shards)

    def get_shard(self, group: int) -> Shard:
        return self.shards[(group - 1) // 2]

    def list_child_groups(self, group: int) -> list[int]:
        """Return the groups that send their summaries to `group`."""
        if group == DISPATCHER_GROUP:
            return [shard.feeder_group for shard in self.shards]
        return [self.get_shard(group).cell_group] if get_role(group) == "feeder" else []

    def list_gateways(self, shard: Shard) -> list[GatewayRange]:
        """Return the part of each gateway's range that lies in `shard`."""
        parts = []
        for gateway in self.gateways:
            start = max(gateway.first_cell, shard.cells[0])
            stop = min(gateway.first_cell + gateway.cell_count, shard.cells[-1] + 1)
            if start < stop:
                parts.append(GatewayRange(gateway.id, start, stop - start))
        return parts
