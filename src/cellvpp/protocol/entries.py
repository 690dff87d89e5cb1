"""The log entries and snapshots of the three roles. These structs are stored formats."""

from typing import Final, NamedTuple

import msgspec

from cellvpp.arrays import BoolArray, Float32Array, Float64Array, Int32Array, Int64Array
from cellvpp.market.offers import Offers
from cellvpp.market.shortfall import PlanTerms
from cellvpp.protocol.requests import PostTarget
from cellvpp.protocol.views import Report

HISTORY_LENGTH: Final = 4096  # of `CellSnapshot.history`


class Entry(msgspec.Struct, frozen=True, array_like=True):
    """A log entry."""


class LeaseRound(Entry, frozen=True, tag=1):
    """A round of grants or envelopes, encoded by `cellvpp.leases.image`."""

    change: bytes


class UnreachableChildren(NamedTuple):
    """What a head last knew of its unreachable children, which a new head cannot ask again."""

    indices: Int64Array
    unreachable_for_s: Float64Array
    offers: Offers
    setpoint_range_w: Int64Array


class HomeDigest(Entry, frozen=True, tag=12):
    """What a new cell head needs to estimate the homes that it cannot reach."""

    default_export_w: Int32Array  # (cells,) net export if every home were on its default limits
    lapse_change_w: Int32Array  # (cells,) that, less the baseline
    expired_count: int  # unreachable homes whose baseline has become their default
    recent_count: int  # the other unreachable homes
    recent_lapse_change_w: int  # their sum
    expiry_s: Float64Array  # (cohorts,) of their leases, from the time of this entry


class AcceptedShares(Entry, frozen=True, tag=2):
    """The cells' shares of one dispatch. They are accepted when this commits."""

    sequence: int
    addressed: BoolArray  # (cells,)
    share_w: Int32Array  # (cells,) zero where not addressed
    retired_digest: tuple[int, float] | None = None  # stored by 0.2.0; `HomeDigest` replaces it
    offered_w: Int32Array | None = None  # (cells,) `share_w` without its allowance
    terms: PlanTerms = PlanTerms()


class Derate(Entry, frozen=True, tag=3):
    """A new rating factor for one feeder, by its index in the shard."""

    feeder: int
    factor: float
    rating_version: int  # the entry changes nothing unless the feeder still has this version


class Plan(Entry, frozen=True, tag=4):
    """A target, its sequence number and its division among the feeders."""

    sequence: int
    request: PostTarget
    target_w: int
    share_w: Int32Array  # (feeders,)
    totals: Int64Array  # (TOTAL_COUNT,) of the offers that it was cleared against
    allowance_w: int = 0  # per device: its part of the target that the offers could not cover


class Reported(Entry, frozen=True, tag=5):
    """Closes the open plan."""

    report: Report
    unreachable_feeders: UnreachableChildren | None = None
    baselines_w: Int64Array | None = None  # (feeders, 3) if they have moved


class Metered(Entry, frozen=True, tag=6):
    """Adds metered power to a report."""

    sequence: int
    change_mw: float
    net_export_mw: float  # NaN if unknown
    home_fraction: float | None = None


class Barrier(Entry, frozen=True, tag=7):
    """Changes nothing. Only the logs of versions 0.1.0 and 0.2.0 contain it."""


class UnreachableCells(Entry, frozen=True, tag=8):
    """Replaces what a shard's feeders last knew of their unreachable cells."""

    cells: UnreachableChildren | None
    baselines_w: Int64Array | None = None  # (cells, 3) if they have moved


class EpochStart(Entry, frozen=True, tag=9):
    """A dispatcher head's first entry. After a loss of entries it skips sequence numbers."""

    epoch: int
    last_sequence: int


CellEntry = LeaseRound | AcceptedShares | HomeDigest
FeederEntry = LeaseRound | Derate | UnreachableCells
DispatcherEntry = Plan | Reported | Metered | Barrier | EpochStart


class CellSnapshot(msgspec.Struct, frozen=True):
    """The only part of a cell group's snapshot."""

    ledger: bytes
    shares: AcceptedShares | None
    history: list[tuple[int, int]]  # (sequence, total_w) of recent dispatches, in applied order
    digest: HomeDigest | None = None


class FeederSnapshot(msgspec.Struct, frozen=True):
    """The only part of a feeder group's snapshot."""

    ledger: bytes
    rating_factor: Float32Array
    rating_version: Int64Array
    unreachable_cells: UnreachableChildren | None = msgspec.field(default=None, name="silent_cells")
    baselines_w: Int64Array | None = None


class DispatcherSnapshot(msgspec.Struct, frozen=True):
    """The first part of the dispatcher's snapshot. Client segments follow, then the archive."""

    last_sequence: int
    open_plan: Plan | None
    client_sequences: dict[str, int]
    client_segment_count: int = 0
    last_epoch: int = 0
    reported_plan: Plan | None = None
    unreachable_feeders: UnreachableChildren | None = msgspec.field(
        default=None, name="silent_feeders"
    )
    baselines_w: Int64Array | None = None
