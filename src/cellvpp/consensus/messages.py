"""What replicas and their hosts send. Any message may be lost, delayed, repeated or reordered."""

from typing import NamedTuple

import msgspec

from cellvpp.consensus.blobs import BlobReference
from cellvpp.consensus.log import Entry, Position
from cellvpp.consensus.membership import Membership
from cellvpp.consensus.snapshots import Chunk
from cellvpp.consensus.storage import DrainFlags, HighWaterMarks


class GroupMessage(msgspec.Struct, frozen=True, tag=True, array_like=True, gc=False):
    """A message between two replicas. `term` is the sender's current term, in a pre-vote too."""

    group: int
    term: int


class Append(GroupMessage, frozen=True):
    """The leader's entries after the given one. Without entries it is a probe."""

    previous_term: int
    previous_index: int
    entries: tuple[Entry, ...]
    commit_index: int
    is_catch_up: bool = False


class AppendAccepted(GroupMessage, frozen=True):
    """The sender's disk holds the leader's log up to `match_index`."""

    incarnation: int
    match_index: int


class AppendRejected(GroupMessage, frozen=True):
    """The `Append` with `previous_index` does not fit the sender's log."""

    incarnation: int
    previous_index: int
    last: Position
    committed: Position


class InstallChunk(GroupMessage, frozen=True):
    """A chunk of the leader's snapshot. `AppendAccepted` answers the last one.

    That one is repeated until the receiver has fetched the snapshot's blobs.
    """

    chunk: Chunk


class ChunkReceived(GroupMessage, frozen=True):
    """The sender holds the first `chunk_count` chunks of the snapshot at `position`."""

    position: Position
    chunk_count: int


class BlobRequest(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """Asks any node for a blob."""

    reference: BlobReference


class BlobReply(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """A blob's bytes from `offset`, or None if the sender has no intact copy."""

    reference: BlobReference
    offset: int
    content: bytes | None


class VoteRequest(GroupMessage, frozen=True):
    """Only the process with `voter_incarnation` may answer."""

    candidate_boot_id: int
    voter_incarnation: int
    last: Position
    is_pre_vote: bool
    is_forced: bool = False  # an operator has accepted the loss of entries below a vote floor
    is_unanimous: bool = False  # the campaign needs every voter


class VoteGranted(GroupMessage, frozen=True):
    """A vote. A refusal is not sent."""

    candidate_boot_id: int
    is_pre_vote: bool
    is_blank: bool  # as `Replica.is_blank`
    term_floor: int = 0  # by the voter's clock


class TimeoutNow(GroupMessage, frozen=True):
    """The leader has stepped down, and asks the receiver to campaign without a pre-vote."""


class StaleTerm(GroupMessage, frozen=True):
    """The receiver has acted in a term below `term`."""


class TermQuery(GroupMessage, frozen=True):
    """The leader asks whether `term` is still the receiver's."""

    query_id: int


class TermConfirmed(GroupMessage, frozen=True):
    """The process with `incarnation` had no higher term when it received `query_id`."""

    incarnation: int
    query_id: int


class Claim(msgspec.Struct, frozen=True, array_like=True):
    """A node leads `group`. `membership_index` is None until `membership` is committed."""

    group: int
    term: int
    is_serving: bool
    membership: Membership
    membership_index: int | None


class NodeLoad(msgspec.Struct, frozen=True, array_like=True):
    """What a node has measured of its own load."""

    has_spare_capacity: bool = True
    shed_count: int = 0  # of its work's priorities


class LogSummary(msgspec.Struct, frozen=True, array_like=True):
    """The log of a replica that has no leader."""

    last: Position
    membership: Membership
    is_blank: bool  # as `Replica.is_blank`
    is_suspended: bool  # as `Replica.is_suspended`


class Survey(msgspec.Struct, frozen=True, array_like=True):
    """What a node contributes to the recovery of groups without a leader."""

    logs: dict[int, LogSummary]  # by group
    live_nodes: frozenset[int]  # which it hears, or has only just lost
    lease_expiry_s: float  # the longest of the models that it knows
    removals: dict[int, Position]  # its tombstones, of the groups for which it has heard no claim


class HeadRank(NamedTuple):
    """How many nodes precede a node in its own target of a group.

    A restarted node's target still has the nodes that the others have replaced. It has not heard
    those, so `heard_count` compares first.
    """

    heard_count: int
    node_count: int


class Announcement(msgspec.Struct, frozen=True, array_like=True):
    """All that a node tells the cluster. It replaces the node's lower versions."""

    version: int
    claims: list[Claim]
    is_stopping: bool
    drains: DrainFlags
    declined_groups: dict[int, int] = {}  # costs; a replica with a lower one should lead instead
    load: NodeLoad = NodeLoad()
    survey: Survey | None = None
    head_ranks: dict[int, HeadRank] = {}  # by group
    groups_without_model: frozenset[int] = frozenset()  # hosted or not


class ProgressBound(NamedTuple):
    """The least heartbeat sequence and clock time that the process with `boot_id` can have."""

    boot_id: int
    sequence: int
    clock_s: float


class LinkReport(NamedTuple):
    """The peers whose direct links to a node have failed."""

    silent_nodes: frozenset[int] = frozenset()  # whose direct heartbeats are overdue
    bypassed_nodes: frozenset[int] = frozenset()  # recently heard only through a relay


class Heartbeat(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """One for each peer, whatever the number of groups."""

    incarnation: int
    sequence: int
    period_ticks: int
    heard_incarnation: int | None  # the receiver's, if the sender hears it
    heard_version: int  # of the receiver's announcement
    announcement: Announcement | None  # repeated until the receiver confirms its version
    high_water_marks: HighWaterMarks | None = None  # with each announcement; may omit known ones
    takeover_ticks: int = 0  # the sender is slow or starting heads, and may be silent for this long
    boot_id: int = 0  # sequences and versions restart with it
    clock_s: float = 0.0
    receiver_bound: ProgressBound | None = None
    link_report: LinkReport = LinkReport()


ReplicaMessage = (
    Append
    | AppendAccepted
    | AppendRejected
    | InstallChunk
    | ChunkReceived
    | VoteRequest
    | VoteGranted
    | TimeoutNow
    | StaleTerm
    | TermQuery
    | TermConfirmed
)
CreatingMessage = Append | InstallChunk | VoteRequest  # creates a missing replica on its receiver
ConsensusMessage = ReplicaMessage | Heartbeat | BlobRequest | BlobReply


def is_bulk(message: ConsensusMessage) -> bool:
    """Return whether `message` is catch-up traffic, which every other message should overtake."""
    if type(message) is Append:
        return message.is_catch_up
    return type(message) is InstallChunk or type(message) is BlobReply
