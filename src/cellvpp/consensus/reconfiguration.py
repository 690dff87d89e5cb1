"""Chooses the next step from a group's configuration towards its target nodes.

Each step adds or removes at most one voter, so the quorums of consecutive configurations
intersect. A restarted node therefore takes two steps: its old incarnation leaves, and then its
new one joins. Swapping them in one step would let a deposed leader commit with the new one alone.

Sealing and unsealing are steps of their own, which change no voter. So a sealed configuration in
any log proves that its voters were committed, and a quorum stores its end before they change.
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

    `down_nodes` have been unreachable for long enough to lose their votes.
    """
    moves = _list_moves(membership, target, leader, current_followers, reachable_nodes)
    may_seal = bool(down_nodes) and count_spare_voters(membership, down_nodes) >= 0
    demotions = [
        Membership(membership.nodes, _remove_voter(membership.voters, node))
        for node, _ in membership.voters
        if may_seal and node in down_nodes
    ]
    for step in (*moves, *demotions):
        if not membership.is_sealed:
            yield step
        elif step.voters == membership.voters:
            yield replace(step, is_sealed=True)
        else:
            yield replace(membership, is_sealed=False)
    if may_seal and not (demotions or membership.is_sealed):
        yield replace(membership, is_sealed=True)


def count_spare_voters(membership: Membership, down_nodes: Collection[int]) -> int:
    """Return by how many the voters outside `down_nodes` exceed the smallest majority of nodes."""
    voter_count = sum(node not in down_nodes for node, _ in membership.voters)
    return voter_count - (len(membership.nodes) // 2 + 1)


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
