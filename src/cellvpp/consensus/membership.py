"""Which processes form a group, and how many of them make a quorum."""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec
from msgspec.structs import replace


class Member(NamedTuple):
    """A restarted node is a different member, unless it proves that its log is complete."""

    node: int
    incarnation: int


class Membership(msgspec.Struct, frozen=True, array_like=True):
    """A group's configuration. It takes effect as soon as it is in a replica's log.

    Every node in `nodes` receives the log. One whose present incarnation is not in `voters` is a
    learner. `is_unanimous` marks the first configuration after a re-formation.

    The voters of a configuration that `is_sealed` cannot change. Every commit is then on at least
    one undamaged disk of theirs, so their nodes may re-form without the learners.
    """

    nodes: tuple[int, ...] = ()
    voters: tuple[Member, ...] = ()
    is_unanimous: bool = False
    is_sealed: bool = False

    @property
    def reformation_nodes(self) -> tuple[int, ...]:
        """The nodes that must all take part in a re-formation."""
        return tuple(voter.node for voter in self.voters) if self.is_sealed else self.nodes

    def prepare_reformation(self, candidate_node: int) -> "Membership":
        """A learner needs all nodes. Its log can be the longest, if the seal never committed."""
        return self if candidate_node in self.reformation_nodes else replace(self, is_sealed=False)

    def may_lack_entries(self, last_term: int, served_term: int, blank_count: int) -> bool:
        """Return whether the best log of a re-formation may lack a committed entry.

        It ends in `last_term`, and `blank_count` of the nodes have lost their logs.
        """
        return served_term > 0 and (last_term < served_term or 2 * blank_count >= len(self.nodes))

    @property
    def quorum_size(self) -> int:
        """A majority of the voters, and at least half of the nodes while there are enough voters.

        The second bound keeps an entry on 3 of 5 disks while two restarted voters are replaced.
        """
        voter_count = len(self.voters)
        if self.is_unanimous:
            return voter_count
        return max(voter_count // 2 + 1, min((len(self.nodes) + 1) // 2, voter_count))


def create_unanimous_membership(members: Iterable[Member]) -> Membership:
    """Return the configuration with which `members` re-form a group that has lost its quorum."""
    voters = tuple(sorted(members))
    return Membership(tuple(voter.node for voter in voters), voters, is_unanimous=True)


def create_reformed_membership(previous: Membership, members: Iterable[Member]) -> Membership:
    """Like `create_unanimous_membership`, but a sealed group keeps its seal and its learners."""
    if previous.is_sealed:
        return Membership(previous.nodes, tuple(sorted(members)), is_unanimous=True, is_sealed=True)
    return create_unanimous_membership(members)
