"""Which nodes hold each group's replicas, in the order in which they should lead it.

A shard's two groups share their nodes, so each node builds only the grid of its own shards. All
functions are deterministic: nodes that agree on their arguments need no coordinator.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import Final, Protocol

from cellvpp.errors import InputError
from cellvpp.model.topology import DISPATCHER_GROUP, Shard

Placement = dict[int, tuple[int, ...]]

REPLICA_COUNTS: Final = (3, 5)
MAX_DISPATCHER_REPLICA_COUNT: Final = 9  # three in each of three sites
DISPATCHER_WEIGHT: Final = 1  # it has no devices, so it goes to the least loaded nodes


class Location(Protocol):
    """A node and its failure domains."""

    @property
    def id(self) -> int: ...
    @property
    def site(self) -> str: ...
    @property
    def host(self) -> str: ...


class _Balancer:
    """Tracks the devices that each node replicates and heads while replicas are assigned."""

    def __init__(self, nodes: Sequence[Location]) -> None:
        self.sites = {node.id: node.site for node in nodes}
        self.hosts = {node.id: (node.site, node.host) for node in nodes}
        self.replica_loads: Counter[int] = Counter()
        self.head_loads: Counter[int] = Counter()

    def choose_nodes(self, members: list[int], count: int, weight: int) -> list[int]:
        """Extend `members` to `count` nodes: other sites first, then other hosts, then by load."""
        members = members.copy()
        while len(members) < min(count, len(self.sites)):
            node = self.choose_node(sorted(self.sites), members)
            members.append(node)
            self.replica_loads[node] += weight
        return members

    def choose_node(self, options: Sequence[int], members: Sequence[int]) -> int:
        """Return the first of `options` with the least overlap with `members`, then least load."""
        return min(
            (node for node in options if node not in members),
            key=lambda node: (self.count_overlaps(node, members), self.replica_loads.get(node, 0)),
        )

    def count_overlaps(self, node: int, members: Sequence[int]) -> tuple[int, int]:
        """Return how many of `members` share the site of `node`, and how many its host."""
        sites, hosts = self.sites, self.hosts
        site_count = sum(sites[member] == sites[node] for member in members)
        return site_count, site_count and sum(hosts[member] == hosts[node] for member in members)

    def separate_replicas(self, members: list[int], weight: int) -> None:
        """Replace members by any other nodes, but only where that improves the spread."""
        for index, member in reversed(list(enumerate(members))):
            others = [node for node in members if node != member]
            if any(overlaps := self.count_overlaps(member, others)):
                node = self.choose_node(sorted(self.sites), others)
                if self.count_overlaps(node, others) < overlaps:
                    members[index] = node
                    self.replica_loads.update({member: -weight, node: weight})

    def move_replicas(self, members: list[int], weight: int, new_nodes: list[int]) -> None:
        """Replace members by `new_nodes` where that improves the spread, or else the balance."""
        loads = self.replica_loads
        for index, member in reversed(list(enumerate(members))):
            others = [node for node in members if node != member]
            loads[member] -= weight
            members[index] = self.choose_node([member, *new_nodes], others)
            loads[members[index]] += weight

    def choose_head(self, options: Iterable[int], weight: int, site: str | None) -> int:
        """Return the option that heads the fewest devices, in `site` if any is there."""
        head = min(options, key=lambda node: (self.sites[node] != site, self.head_loads[node]))
        self.head_loads[head] += weight
        return head

    def move_head(self, members: list[int], weight: int, site: str | None) -> None:
        """Put first the member that `choose_head` prefers."""
        self.head_loads[members[0]] -= weight
        head = self.choose_head(members, weight, site)
        members.insert(0, members.pop(members.index(head)))


def place_groups(
    shards: Sequence[Shard],
    nodes: Sequence[Location],
    replica_count: int,
    separate_heads: bool = False,
    head_sites: Sequence[str] = (),
) -> Placement:
    """Return the first placement. With three sites or more, none holds a group's majority.

    `head_sites` is empty, or has the preferred site of each group's head.
    """
    if replica_count not in REPLICA_COUNTS:
        raise InputError(f"replicas must be 3 or 5, not {replica_count}")
    if len(nodes) < replica_count:
        raise InputError(f"{replica_count} replicas need {replica_count} nodes, not {len(nodes)}")
    _check_sites(nodes, replica_count)
    balancer, weights = _Balancer(nodes), _get_weights(shards)
    sites = dict(enumerate(head_sites))
    heads = {
        group: balancer.choose_head(balancer.sites, weight, sites.get(group))
        for group, weight in weights.items()
    }
    balancer.replica_loads.update(balancer.head_loads)
    members = _choose_successors(balancer, heads, weights)
    for group, weight in weights.items():
        members[group] = balancer.choose_nodes(members[group], replica_count, weight)
    return _add_feeder_groups(members, shards, separate_heads)


def adapt_placement(
    initial: Mapping[int, Sequence[int]],
    shards: Sequence[Shard],
    nodes: Sequence[Location],
    head_sites: Sequence[str] = (),
    down_nodes: Sequence[int] = (),
) -> Placement:
    """Return `initial` with few changes: off the nodes not in `nodes`, and on to the new ones.

    A group that `nodes` cannot fill takes `down_nodes`, and only then keeps a drained node.
    """
    balancer, weights = _Balancer(nodes), _get_weights(shards)
    members = {
        group: [node for node in initial[group] if node in balancer.sites] for group in weights
    }
    for group, weight in weights.items():
        balancer.replica_loads.update(dict.fromkeys(members[group], weight))
    new_nodes = sorted(balancer.sites.keys() - balancer.replica_loads.keys())
    for group, weight in weights.items():
        members[group] = balancer.choose_nodes(members[group], len(initial[group]), weight)
    if new_nodes:
        sites = dict(enumerate(head_sites))
        for group, weight in weights.items():
            balancer.move_replicas(members[group], weight, new_nodes)
            balancer.separate_replicas(members[group], weight)
            balancer.head_loads[members[group][0]] += weight
        for group, weight in [*weights.items()] * 2:  # the second pass corrects the first's order
            balancer.move_head(members[group], weight, sites.get(group))
    for group, chosen in members.items():
        absent_nodes = sorted(
            (node for node in dict.fromkeys([*initial[group], *down_nodes]) if node not in chosen),
            key=lambda node: node not in down_nodes,
        )
        chosen += absent_nodes[: len(initial[group]) - len(chosen)]
    separate_heads = initial[shards[0].feeder_group][0] != initial[shards[0].cell_group][0]
    return _add_feeder_groups(members, shards, separate_heads)


def extend_dispatcher_group(
    members: Sequence[int], nodes: Sequence[Location], down_nodes: Sequence[Location]
) -> tuple[int, ...]:
    """Extend `members` until a majority survives the loss of any site and one more node.

    Every shard depends on the dispatcher. If no replica count achieves that, return `members`.
    """
    all_nodes = _Balancer([*nodes, *down_nodes])
    live_nodes = _Balancer(nodes)
    for count in range(len(members), MAX_DISPATCHER_REPLICA_COUNT + 1, 2):
        site_counts = Counter(all_nodes.sites[n] for n in all_nodes.choose_nodes([], count, 0))
        if site_counts.total() == count and max(site_counts.values()) < count // 2:
            kept = [node for node in members if node in live_nodes.sites]
            return tuple(all_nodes.choose_nodes(live_nodes.choose_nodes(kept, count, 0), count, 0))
    return tuple(members)


def _choose_successors(
    balancer: _Balancer, heads: dict[int, int], weights: dict[int, int]
) -> dict[int, list[int]]:
    """Return each group's head and successor. A lost node's or site's heads spread evenly.

    A stall of the dispatcher delays every shard. So the node that succeeds it takes shards of its
    site only once all others have their quota, which is the least possible maximum.
    """
    sites, hosts, dispatcher_head = balancer.sites, balancer.hosts, heads[DISPATCHER_GROUP]
    node_takeovers: Counter[tuple[int, int]] = Counter()  # by lost node and successor
    site_takeovers: defaultdict[tuple[str, int], float] = defaultdict(float)  # by lost site
    members, dispatcher_site = {}, sites[dispatcher_head]
    if remote_nodes := [node for node in sites if sites[node] != dispatcher_site]:
        successor = min(remote_nodes, key=balancer.head_loads.__getitem__)
        shard_count = sum(sites[head] == dispatcher_site for head in heads.values()) - 1
        quota = math.ceil(shard_count / len(remote_nodes))
        site_takeovers[dispatcher_site, successor] = quota - 0.5
        members[DISPATCHER_GROUP] = [dispatcher_head, successor]
    for group, head in heads.items():
        if group in members:
            continue
        *_, successor = min(
            (
                sites[node] == sites[head],
                hosts[node] == hosts[head],
                node_takeovers[head, node],
                site_takeovers[sites[head], node],
                balancer.replica_loads[node],
                node,
            )
            for node in sites
            if node != head
        )
        node_takeovers[head, successor] += 1
        site_takeovers[sites[head], successor] += sites[successor] != sites[head]
        balancer.replica_loads[successor] += weights[group]
        members[group] = [head, successor]
    return members


def _check_sites(nodes: Sequence[Location], replica_count: int) -> None:
    site_counts = Counter(node.site for node in nodes)
    capacity = sum(min(count, replica_count // 2) for count in site_counts.values())
    if len(site_counts) >= 3 and capacity < replica_count:
        [(site, _)] = site_counts.most_common(1)
        raise InputError(
            f"site {site!r} would hold a majority of {replica_count} replicas; "
            "add a node in another site, or set replicas = 3"
        )


def _get_weights(shards: Sequence[Shard]) -> dict[int, int]:
    """Return the weights of the cell groups and the dispatcher, the heaviest first."""
    ordered = sorted(shards, key=lambda shard: -shard.device_count)
    weights = {shard.cell_group: shard.device_count + 1 for shard in ordered}
    return weights | {DISPATCHER_GROUP: DISPATCHER_WEIGHT}


def _add_feeder_groups(
    members: dict[int, list[int]], shards: Sequence[Shard], separate_heads: bool
) -> Placement:
    placement = {group: tuple(nodes) for group, nodes in members.items()}
    for shard in shards:
        nodes = placement[shard.cell_group]
        placement[shard.feeder_group] = (*nodes[1:], nodes[0]) if separate_heads else nodes
    return dict(sorted(placement.items()))
