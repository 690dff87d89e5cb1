"""Chooses the next step from a group's configuration towards its target nodes.

Each step adds or removes at most one voter, so the quorums of consecutive configurations
intersect. A restarted node therefore takes two steps: its old incarnation leaves, and then its
new one joins. Swapping them in one step would let a deposed leader commit with the new one alone.

Sealing and unsealing are steps of their own, which change no voter. So a sealed configuration in
any log proves that its voters were committed, and all of them store its end before another joins.
"""

from collections.abc import Collection, Iterator, Sequence

from msgspec.structs import replace

from cellvpp.consensus.membership import Member, Membership


def list_steps(
    membership: Membership,
    target: Sequence[int],
    leader: int,
    current_followers: Sequence[Member],
    reachable_nodes: Collection[int],
    down_nodes: Collection[int] = (),
) -> Iterator[Membership]:
    """Yield the configurations that may follow `membership`, the most urgent first.

    `down_nodes` have been unreachable for `seal_after_s`.
    """
    for step in _list_moves(membership, target, leader, current_followers, reachable_nodes):
        if not membership.is_sealed:
            yield step
        elif step.voters == membership.voters:
            yield replace(step, is_sealed=True)
        else:
            yield replace(membership, is_sealed=False)
    if down_nodes and not membership.is_sealed:
        yield from _list_sealing_steps(membership, down_nodes)


def _list_sealing_steps(
    membership: Membership, down_nodes: Collection[int]
) -> Iterator[Membership]:
    """If the other voters are the smallest majority, demote `down_nodes` and then seal."""
    nodes, voters = membership.nodes, membership.voters
    down_voters = [node for node, _ in voters if node in down_nodes]
    if len(voters) - len(down_voters) != len(nodes) // 2 + 1:
        return
    for node in down_voters:
        yield Membership(nodes, _remove_voter(voters, node))
    if not down_voters:
        yield replace(membership, is_sealed=True)


def _list_moves(
    membership: Membership,
    target: Sequence[int],
    leader: int,
    current_followers: Sequence[Member],
    reachable_nodes: Collection[int],
) -> Iterator[Membership]:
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
    learners = [node for node in target if node in nodes and node not in incarnations]
    if len(nodes) < len(target) and any(node in reachable_nodes for node in learners):
        return  # a growing group adds one learner at a time, because several raise its quorum
    for node in target:
        if len(nodes) <= len(target) and node not in nodes and node in reachable_nodes:
            yield Membership((*nodes, node), voters)


def _remove_voter(voters: tuple[Member, ...], node: int) -> tuple[Member, ...]:
    return tuple(voter for voter in voters if voter.node != node)
