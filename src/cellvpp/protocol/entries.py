"""The log entries and snapshots of the three roles. These structs are stored formats."""

import math
from datetime import datetime
from typing import Any, Final, NamedTuple

import msgspec

from cellvpp.grid.ids import GridIds
from cellvpp.leases.terms import LeaseId
from cellvpp.market.shortfall import PlanTerms
from cellvpp.numerics.arrays import (
    GRANT_ROW_COUNT,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
    IntegerArray,
    UInt8Array,
)
from cellvpp.protocol.limits import OperatorLimit
from cellvpp.protocol.log_time import LogTime
from cellvpp.protocol.model_change import (
    FIRST_MODEL,
    AssumedCharges,
    BlockingHome,
    ChangeOptions,
    ModelId,
    MovedHomes,
    Stage,
)
from cellvpp.protocol.operator_log import Operation
from cellvpp.protocol.requests import PostTarget
from cellvpp.protocol.schedule import DEFAULT_RESOURCE, Block, BlockPart, BlockPower, Commitment
from cellvpp.protocol.views import Report

HISTORY_LENGTH: Final = 4096  # of `CellSnapshot.history`


class Entry(msgspec.Struct, frozen=True, array_like=True):
    """A log entry."""


class LeaseRound(Entry, frozen=True, tag=1):
    """A round of grants or envelopes, encoded by `cellvpp.leases.image`."""

    change: bytes
    retired_conditions: Any = None  # stored by 0.3.0
    grant_row_count: int = GRANT_ROW_COUNT  # for a feeder group; 0.3.0 and earlier had no others
    peak_sunlight: float = 1.0  # for a cell group, see `DemandTracker`; 0.4.0 stored none
    sent_id: LeaseId | None = None  # for a cell group; `NO_LEASE_ID` if it goes to no gateway


class UnreachableChildren(NamedTuple):
    """Stored by 0.5.0 and earlier; `ChildEvidence` replaces it."""

    indices: Int64Array
    unreachable_for_s: Float64Array
    retired_offers: tuple[Int64Array, Int64Array] | None  # stored before 0.4.0
    setpoint_range_w: Int64Array


class HomeDigest(Entry, frozen=True, tag=12):
    """Changes nothing. Only the logs of 0.5.0 and earlier contain it."""


class LoggedRelief(NamedTuple):
    """The cells whose offers a voltage outside the band reduces; see `evidence/relief.py`."""

    model_version: int
    age_s: float  # of the offers that last used its sample, at the time of the entry
    cells: Int32Array  # positions in the shard
    fractions: Float32Array  # (cells, 2)


class HomeEvidence(Entry, frozen=True, tag=70):
    """What a cell head knows of its homes. `evidence/memory.py` defines the packed columns."""

    logged_at: LogTime  # the times in the columns count from it
    sent_id: LeaseId | None  # of the newest round of envelopes that they include
    group_keys: Int64Array  # (groups,) sorted; each names a cell, a gateway and a lease class
    group_columns: bytes  # on the reachable homes of those groups
    home_ids: Int32Array  # of the other homes, if their columns have changed
    home_columns: bytes
    returned_ids: Int32Array | None  # of the homes that leave the table; None for all others
    observed_churn: tuple[float, float] = (0.0, 0.0)  # `UsualLapses.observed`
    relief: LoggedRelief | None = None  # None before a sample, and from 0.6.0


class ChildEvidence(Entry, frozen=True, tag=71):
    """Replaces what a head knows of its feeders or cells. `OfferTable` defines the columns."""

    logged_at: LogTime  # the times in the columns count from it
    ids: Int32Array
    columns: bytes


class Pulse(NamedTuple):
    """The commands that homes follow first. Each home ends them by itself."""

    band_w: Int32Array  # (cells, kinds)
    duration_s: float


class CommandTerms(NamedTuple):
    """What a new cell head needs to resume a command."""

    logged_at: LogTime
    duration_s: float  # from then to the expiry of its setpoints
    addressed: BoolArray  # (cells,)
    share_w: int  # of the shard, as of the dispatcher's `correction`
    stranded_w: int  # the setpoints of unreachable homes that the correction has counted
    correction: int
    pulse: Pulse | None = None


class AcceptedShares(Entry, frozen=True, tag=2):
    """The cells' shares of one dispatch. They are accepted when this commits."""

    sequence: int
    addressed: BoolArray  # (cells,)
    share_w: Int32Array  # (cells,) zero where not addressed
    retired_digest: tuple[int, float] | None = None  # stored by 0.2.0
    offered_w: Int32Array | None = None  # stored before 0.4.0: `share_w` up to the offers
    terms: PlanTerms = PlanTerms()
    band_w: Int32Array | None = None  # (cells, kinds) the commands; optional before 0.4.0
    added_homes: Int32Array | None = None  # positions of those that a later model brought in
    accepted_at: datetime | None = None  # by the head's wall clock; only 0.5.0 stored it
    has_prompt_answers: bool = False  # homes have answered an earlier dispatch in time
    command: CommandTerms | None = None  # 0.5.0 stored none
    resource: str = DEFAULT_RESOURCE
    members: BoolArray | None = None  # (cells,) those of `resource`; None for all
    has_moved_homes: bool = False  # a later model moved homes to a feeder of the shard


class AcceptedRevision(Entry, frozen=True, tag=14):
    """New commands for a resource's newest dispatch. No home gets them before this commits."""

    sequence: int
    revision: int
    band_w: Int32Array  # (cells, kinds)
    command: CommandTerms | None = None  # 0.5.0 stored none
    resource: str = DEFAULT_RESOURCE


class TrackingState(Entry, frozen=True, tag=15):
    """What a new cell head needs to continue learning. Ages count from this entry."""

    response: Float64Array  # (kinds, knots)
    retired_covariance: Float64Array | None = None  # stored by 0.3.0
    link_delay_s: float = 0.0
    retired_residual_w: float = 0.0  # stored by 0.5.0 and earlier, as are the next two
    retired_command_age_s: Float64Array | None = None
    retired_commands_w: Float64Array | None = None
    recent_shares: list[tuple[float, float]] = []  # (age_s, share_w)
    logged_at: LogTime | None = None  # 0.5.0 stored none of the fields from here on
    posterior: bytes | None = None  # see `ResponseModel.encode_posterior`
    samples: Float64Array | None = None  # see `PlantObserver.describe_samples`
    probe_remaining_s: float = -math.inf
    answer_samples: dict[int, tuple[int, int, float]] = {}  # an `AnswerSample` by gateway id
    resource: str = DEFAULT_RESOURCE


class OpenLoop(Entry, frozen=True, tag=17):
    """Discards the `TrackingState`, because the field is exact or has answered in time."""

    resource: str = DEFAULT_RESOURCE


class UnresponsiveDevices(Entry, frozen=True, tag=16):
    """Replaces the set of devices that do not follow their setpoints."""

    home_flags: UInt8Array  # (homes,) with a bit per kind


class Derate(Entry, frozen=True, tag=3):
    """A new rating factor for one feeder, by its index in the shard."""

    feeder: int
    factor: float
    rating_version: int  # the entry changes nothing unless the feeder still has this version
    next_version: int | None = None  # 0.6.0 and earlier stored none, and added 1


class PlanOrigin(NamedTuple):
    """What a plan's target consists of."""

    posted: PostTarget | None = None  # the desk's target
    is_scheduled: bool = False  # the dispatcher made the plan without a new post
    block: Block | None = None
    committed_until: datetime | None = None  # see `Report`


class Plan(Entry, frozen=True, tag=4):
    """A target, its sequence number and its division among the feeders."""

    sequence: int
    request: PostTarget
    target_w: int
    share_w: IntegerArray  # (feeders,)
    retired_totals: Int64Array | None = None  # stored before 0.4.0, as is the next
    retired_allowance_w: int = 0
    polled_w: int = 0  # the change expected from blocks that polled homes have fetched
    retired_cap_fraction: float = 0.0  # stored by 0.5.0
    offset_w: int = 0  # the change that it assumes of unreachable homes
    resource: str = DEFAULT_RESOURCE
    logged_at: LogTime | None = None  # 0.5.0 stored none
    duration_s: float = 0.0  # from then to the expiry of the target
    origin: PlanOrigin | None = None  # None if `request` is only a post
    sun_swing_w: int = 0  # of `OfferTrend`, which outlasts a head
    home_count: int = 0  # of its resource; 0.5.0 stored none
    rebound_w: int = 0  # the change expected from batteries whose energy dispatches have moved

    def get_origin(self) -> PlanOrigin:
        return self.origin or PlanOrigin(self.request)


class Schedule(Entry, frozen=True, tag=80):
    """Replaces the blocks of one resource."""

    resource: str
    version: int
    blocks: tuple[Block, ...]  # disjoint, in the order of their starts
    request_id: str = ""  # of the change
    confirmed_version: int = 0  # the newest that a desk has set as a whole
    commitment: Commitment | None = None
    minimum_stored_mwh: float = 0.0
    # Where the ramp of the first block starts, if that block has replaced a running one.
    ramp_start: BlockPower = BlockPower()
    logged_at: LogTime | None = None  # 0.6.0 stored none


class ResourceChange(Entry, frozen=True, tag=82):
    """Replaces the feeders of one resource. Neither it nor the default one has an open plan."""

    name: str
    version: int  # from `compute_first_version`, so it also grows after a loss
    feeder_ids: tuple[int, ...] | None  # None deletes the resource
    request_id: str


# The sorted ids of some of a shard's feeders, or None for all of its homes.
FeederSet = tuple[int, ...] | None


class ShardMembers(NamedTuple):
    shard: int
    feeder_ids: FeederSet
    home_count: int


class Membership(NamedTuple):
    """A resource's homes from `start_s` until its next membership."""

    start_s: float  # Unix time
    model_version: int
    shards: tuple[ShardMembers, ...]  # none without a feeder
    first_sequence: int = 0  # of the head that logged it; earlier plans may be of another model
    interval_s: float = 4.0  # the `dispatch_interval_s` of `model_version`

    @property
    def home_count(self) -> int:
        return sum(each.home_count for each in self.shards)


class MembershipChange(Entry, frozen=True, tag=96):
    """Dates a change of resources or of the model, at one time for all that it affects."""

    memberships: list[tuple[str, Membership]]  # each with its resource
    clock_step_s: float = 0.0  # by which the starts of all earlier ones move

    def update_memberships(self, resource: str, earlier: list[Membership]) -> list[Membership]:
        moved = (each._replace(start_s=each.start_s + self.clock_step_s) for each in earlier)
        return [*moved, *(each for name, each in self.memberships if name == resource)]


class HeldBlocks(NamedTuple):
    """The block terms that a shard's polled homes hold, as sums by cell."""

    logged_at: LogTime
    duration_s: float  # from then to the mean end of the running terms
    change_w: Int32Array  # (cells,) that those make
    committed_w: Int32Array  # (cells,) see `Offers`


class AcceptedBlocks(Entry, frozen=True, tag=81):
    """The parts of blocks for a shard's polled homes. No lease has them before this commits."""

    parts: tuple[BlockPart, ...]
    held: HeldBlocks | None


class Reported(Entry, frozen=True, tag=5):
    """Closes the open plan of the report's resource."""

    report: Report
    unreachable_feeders: UnreachableChildren | None = None
    baselines_w: Int64Array | None = None  # (feeders, fields); stored by 0.5.0 and earlier


class Metered(Entry, frozen=True, tag=6):
    """Adds metered power to a report."""

    sequence: int
    change_mw: float
    net_export_mw: float  # NaN if unknown
    home_fraction: float | None = None


class Finalised(Entry, frozen=True, tag=41):
    """Adds its final value to a report, unless it has one."""

    sequence: int
    final_mw: float
    range_mw: tuple[float, float]
    end_mw: float | None = None


class Settled(Entry, frozen=True, tag=95):
    """Adds consecutive samples of 10 s to a resource's settlement."""

    resource: str
    start_s: int  # Unix time
    samples: Float32Array  # (samples, `SampleColumn`s)


class Barrier(Entry, frozen=True, tag=7):
    """Changes nothing. Only the logs of versions 0.1.0 and 0.2.0 contain it."""


class UnreachableCells(Entry, frozen=True, tag=8):
    """Stored by 0.5.0 and earlier; `ChildEvidence` replaces it."""

    cells: UnreachableChildren | None
    baselines_w: Int64Array | None = None  # (cells, fields) of `OfferTable`, if they have moved


class EpochStart(Entry, frozen=True, tag=9):
    """A dispatcher head's first entry. After a loss of entries it skips sequence numbers."""

    epoch: int
    last_sequence: int


class PrepareModel(Entry, frozen=True, tag=20):
    """From here on, the cells' rounds also fit `model`. With `arrivals`, so do their charges.

    A feeder group logs it to refuse derates. Its `rating_factor` is the lowest that it accepts.
    """

    change_id: int
    model: ModelId
    are_removed_homes_disconnected: bool
    rating_factor: Float32Array  # (feeders,)
    arrivals: MovedHomes | None = None  # the charges of the homes that change shard


class AbortModel(Entry, frozen=True, tag=21):
    """Ends a preparation."""

    change_id: int


class ActivateModel(Entry, frozen=True, tag=22):
    """Reorders a group's arrays by id. It is the last entry of its term, and needs no bundle."""

    model: ModelId
    old_ids: GridIds
    ids: GridIds
    old_lease_s: float  # for which leases of another timing may stay live
    arrivals: MovedHomes  # for a cell group
    grant_ledger: bytes  # for a feeder group: its whole new image
    grant_row_count: int = GRANT_ROW_COUNT
    assumed_charges: AssumedCharges | None = None  # for a cell group that has not prepared
    feeder_moves: tuple[tuple[int, int], ...] = ()  # see `count_feeder_moves`
    retired_moved_home_counts: tuple[int, ...] = ()  # stored by 0.6.0


class RenumberModel(Entry, frozen=True, tag=25):
    """Activates a model in which the group's shard is unchanged, so its head may continue."""

    model: ModelId


class OldLeasesExpired(Entry, frozen=True, tag=23):
    """No lease of an earlier model's timing is live any more."""


class ModelChange(Entry, frozen=True, tag=24):
    """Replaces the dispatcher's record of the newest change."""

    id: int  # from `compute_first_version`, so it also grows after a loss
    request_id: str
    model: ModelId
    options: ChangeOptions
    stage: Stage = "distributing"
    error: str | None = None
    blocking_home_count: int = 0
    blocking_homes: list[BlockingHome] = []

    @property
    def is_open(self) -> bool:
        return self.stage not in ("active", "aborted")

    @property
    def is_decided(self) -> bool:
        return self.stage in ("activating", "active")


class LimitTable(Entry, frozen=True, tag=30):
    """Replaces the operator limits. They name ids, so they hold in every model version."""

    version: int = 0  # from `compute_first_version`, so it also grows after a loss
    limits: dict[int, OperatorLimit] = {}  # by the version that set each
    deletion_version: int = 0  # the newest that lifted one
    repeat_versions: dict[int, int] = {}  # by key of `limits`: the newest that set it unchanged
    lift_versions: dict[str, int] = {}  # by name, of the newest lifts, oldest first
    unnamed_lift_version: int = 0  # the newest that `lift_versions` omits, unless that is empty


class LimitTimers(Entry, frozen=True, tag=62):
    """Replaces the time that each timed operator limit had left at `time`."""

    time: LogTime
    remaining_s: dict[int, float]  # by key of `LimitTable.limits`


class OfflineLoads(Entry, frozen=True, tag=32):
    """The last loads of the homes that have no reading, and bounds on the others' large loads."""

    ids: Int32Array
    load_w: Int32Array  # in an update, `UNKNOWN` removes the home
    is_update: bool = False  # it replaces only the homes that it names


class UnmeteredRound(Entry, frozen=True, tag=36):
    """One round's estimate of a shard's offline and polled homes; see `ChangeReporter`."""

    logged_at: LogTime
    model_version: int
    columns: bytes  # (12, feeders) from `pack_columns`


class FrozenReadings(Entry, frozen=True, tag=34):
    """Replaces the homes whose voltage readings are frozen, and the values that they repeat."""

    ids: Int32Array
    voltage_pu: Float32Array
    residual_pu: Float32Array | None = None  # when each last changed; 0.5.0 stored none


class FalseIds(Entry, frozen=True, tag=35):
    """Changes nothing. Only the logs of version 0.5.0 contain it."""


class SampleTime(Entry, frozen=True, tag=40):
    """The shard's newest history sample. The next one counts from its Unix time."""

    time_s: int
    gap_s: tuple[int, int] = (0, 0)  # the last interval between samples that exceeded a period


class LoggedOperation(Entry, frozen=True, tag=60):
    """Adds an operator's request, or its outcome, to the operator log."""

    operation: Operation


class Drains(Entry, frozen=True, tag=61):
    """Replaces the nodes that an operator has drained."""

    version: int = 0
    node_ids: frozenset[int] = frozenset()


class CurtailmentDigest(Entry, frozen=True, tag=31):
    """The share of its solar energy that each home has lately lost to the network."""

    available_s: float  # the energy that the shares refer to, in seconds at the rating
    shares: UInt8Array  # (homes,) of 255


class EnergyDigest(Entry, frozen=True, tag=18):
    """What a shard's capacity over a horizon is computed from."""

    daily_profile: Float32Array  # (slots, columns); see `DailyProfile`
    retired_deficits_wh: Float32Array | None = None  # stored by 0.6.0 and earlier


class UndispatchedEnergy(Entry, frozen=True, tag=19):
    """Replaces the state of a shard's batteries; see `ReboundEstimator`."""

    logged_at: LogTime
    age_s: float  # of the state, at that time
    home_ids: Int32Array  # of all batteries; empty if no dispatch has left any trace
    columns: bytes  # the first fields of `States`, from `pack_columns`
    taper_h: float
    room_factor: float


class ModelState(NamedTuple):
    """The model that a group's arrays belong to, and the change that it prepares."""

    active: ModelId = FIRST_MODEL
    pending: PrepareModel | None = None
    old_lease_s: float = 0.0  # a new head counts its inherited charges for this much longer


ModelEntry = PrepareModel | AbortModel | ActivateModel | RenumberModel | OldLeasesExpired
TrackingEntry = AcceptedRevision | TrackingState | OpenLoop | UnresponsiveDevices
CellEntry = (
    ModelEntry
    | LimitTable
    | OfflineLoads
    | UnmeteredRound
    | FrozenReadings
    | FalseIds
    | SampleTime
    | CurtailmentDigest
    | EnergyDigest
    | UndispatchedEnergy
    | LeaseRound
    | AcceptedShares
    | TrackingEntry
    | HomeDigest
    | HomeEvidence
    | AcceptedBlocks
)
FeederEntry = ModelEntry | LeaseRound | Derate | UnreachableCells | ChildEvidence
DispatcherEntry = (
    ModelEntry
    | ModelChange
    | LimitTable
    | LimitTimers
    | Plan
    | Reported
    | Metered
    | Finalised
    | Settled
    | Barrier
    | EpochStart
    | ChildEvidence
    | LoggedOperation
    | Drains
    | Schedule
    | ResourceChange
    | MembershipChange
)


class DispatchLog(msgspec.Struct):
    """What a cell group has logged of one resource's dispatches."""

    members: BoolArray | None = None  # (cells,) those of the resource; None for all
    sequence: int = 0  # of its newest dispatch
    shares: AcceptedShares | None = None  # of that dispatch, until another resource claims a cell
    commands: list[tuple[CommandTerms, Int32Array]] = []  # each with its `band_w`; oldest first
    tracking: TrackingState | None = None


class CellSnapshot(msgspec.Struct, frozen=True):
    """The only part of a cell group's snapshot."""

    ledger: bytes
    shares: AcceptedShares | None
    history: list[tuple[int, int]]  # (sequence, total_w) of recent dispatches, in applied order
    curtailment: CurtailmentDigest | None = None
    limit_table: LimitTable = LimitTable()
    model: ModelState = ModelState()
    home_count: int | None = None  # None in the snapshots of 0.2.0 and earlier
    tracking: TrackingState | None = None  # `dispatch_logs` replaces it, and `commands`
    unresponsive: UnresponsiveDevices | None = None
    energy: EnergyDigest | None = None
    peak_sunlight: float = 1.0
    offline_loads: OfflineLoads | None = None
    unmetered_rounds: list[UnmeteredRound] = []  # oldest first
    sent_id: LeaseId | None = None
    sample_time: SampleTime | None = None
    frozen_readings: FrozenReadings | None = None
    commands: list[tuple[CommandTerms, Int32Array]] | None = None  # None from 0.5.0 and earlier
    homes: HomeEvidence | None = None
    blocks: AcceptedBlocks | None = None
    dispatch_logs: dict[str, DispatchLog] | None = None  # by resource
    history_resources: list[str] = []  # of the newest elements of `history`
    undispatched: UndispatchedEnergy | None = None
    target_times: list[tuple[LogTime, BoolArray]] = []  # see `TargetTimes`


class FeederSnapshot(msgspec.Struct, frozen=True):
    """The only part of a feeder group's snapshot."""

    ledger: bytes
    rating_factor: Float32Array
    rating_version: Int64Array
    unreachable_cells: UnreachableChildren | None = msgspec.field(default=None, name="silent_cells")
    baselines_w: Int64Array | None = None
    model: ModelState = ModelState()
    cell_count: int | None = None  # None in the snapshots of 0.2.0 and earlier
    grant_row_count: int = GRANT_ROW_COUNT
    cells: ChildEvidence | None = None


class ResourceSnapshot(msgspec.Struct, frozen=True):
    """One resource's state. Its parts are its client segments, and then those of its archive."""

    open_plan: Plan | None
    reported_plan: Plan | None
    client_sequences: dict[str, int]
    client_segment_count: int
    part_count: int
    last_post: tuple[str, int] | None  # its client and sequence; None from 0.5.0 and earlier
    previous_client_sequence: int
    unmetered_sequences: list[int] | None  # None from 0.4.0 and earlier
    first_sequence: int = 0  # earlier dispatches had other feeders
    settled: Settled | None = None  # its recent samples. With them, the last part has its rows
    min_resend_sequence: int = 0
    memberships: list[Membership] = []  # 0.6.0 stored none


class DispatcherSnapshot(msgspec.Struct, frozen=True):
    """The first part of the dispatcher's snapshot. The parts of each of `resources` follow.

    Without `resources`, the fields that `ResourceSnapshot` also has are the default resource's.
    """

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
    model: ModelState = ModelState()
    change: ModelChange | None = None
    limit_table: LimitTable = LimitTable()
    operations: list[Operation] = []
    change_ids: dict[str, int] = {}  # by the id of each request that started or joined a change
    previous_client_sequence: int = 0
    unmetered_sequences: list[int] | None = None  # None from 0.4.0 and earlier
    drains: Drains = Drains()
    feeders: ChildEvidence | None = None
    schedules: dict[str, Schedule] = {}  # by resource
    last_post: tuple[str, int] | None = None  # its client and sequence; None from 0.5.0 and earlier
    limit_timers: LimitTimers | None = None
    resources: dict[str, ResourceSnapshot] | None = None
    resource_changes: dict[str, ResourceChange] = {}  # the newest of each name, oldest first
