"""Chooses the next step from a group's configuration towards its target nodes.

Each step adds or removes at most one voter, so the quorums of consecutive configurations
intersect. A restarted node therefore takes two steps: its old incarnation leaves, and then its
new one joins. Swapping them in one step would let a deposed leader commit with the new one alone.
"""

from collections.abc import Collection, Iterator, Sequence

from cellvpp.consensus.membership import Member, Membership


def list_steps(
    membership: Membership,
    target: Sequence[int],
    leader: int,
    current_followers: Sequence[Member],
    reachable_nodes: Collection[int],
) -> Iterator[Membership]:
    """Yield the configurations that may follow `membership`, the most urgent first."""
    nodes, voters = membership.nodes, membership.voters
    incarnations = dict(voters)
    for member in current_followers:
        if member.node not in incarnations:
            yield Membership(nodes, tuple(sorted([*voters, member])))
    has_spare_voter = 2 * (len(voters) - 1) >= len(nodes)  # else a minority of disks could commit
    for node, incarnation in current_followers:
        if has_spare_voter and incarnations.get(node, incarnation) != incarnation:
            yield Membership(nodes, _remove_voter(voters, node))
    surplus_nodes = [node for node in nodes if node not in target and node != leader]
    for node in sorted(surplus_nodes, key=reachable_nodes.__contains__):
        if len(voters if node in incarnations else nodes) > len(target):
            remaining_nodes = tuple(other for other in nodes if other != node)
            yield Membership(remaining_nodes, _remove_voter(voters, node))
    for node in target:
        if len(nodes) <= len(target) and node not in nodes and node in reachable_nodes:
            yield Membership((*nodes, node), voters)


def _remove_voter(voters: tuple[Member, ...], node: int) -> tuple[Member, ...]:
    return tuple(voter for voter in voters if voter.node != node)
