"""What the heads tell users. The HTTP API returns these structs as JSON."""

from datetime import datetime
from typing import Final

import msgspec

from cellvpp.protocol.schedule import DEFAULT_RESOURCE, Block


class View(msgspec.Struct, frozen=True, kw_only=True):
    """A response body."""


class ShortfallByCause(View, frozen=True):
    """Magnitudes in MW that sum to the shortfall."""

    capacity: float = 0.0  # homes cannot do more inside their envelopes
    stale: float = 0.0  # an offer or a lease was out of date
    unreachable: float = 0.0  # cells or homes are cut off
    no_quorum: float = 0.0  # a group has no head, or could not commit
    unconfirmed: float = 0.0  # power that may have moved, but that no home confirmed
    overload: float = 0.0  # a node is too busy to raise its homes' limits
    reserve: float = 0.0  # batteries keep the schedule's `minimum_stored_mwh`


class PowerByKind(View, frozen=True):
    """Changes in MW. Export is positive."""

    battery: float
    ev_charger: float
    solar: float


class Report(View, frozen=True):
    """The outcome of one dispatch. Export is positive."""

    sequence: int
    request_id: str
    issued_at: datetime
    valid_for_s: float
    target_mw: float  # change from the baseline
    target_net_export_mw: float | None  # the absolute target, if the desk posted one
    accepted_mw: float
    delivered_mw: float  # the part of `expected_mw` that comes from reachable homes
    unconfirmed_mw: float
    fallback_mw: float  # the part of `expected_mw` that comes from certain lapses
    shortfall_mw: float
    overshoot_mw: float
    shortfall_by_cause_mw: ShortfallByCause
    unavailable_cell_count: int
    affected_feeders: list[int]
    baseline_mw: float
    latency_ms: float
    metered_mw: float | None = None
    metered_net_export_mw: float | None = None
    # The following are null in reports stored before 0.3.0.
    metered_home_fraction: float | None = None  # of all homes, those in `metered_mw`
    confirmed_mw: float | None = None  # the sum of the homes' acknowledgements
    expected_mw: float | None = None  # the estimated change of all homes at the interval's end
    expected_range_mw: tuple[float, float] | None = None
    planned_by_kind_mw: PowerByKind | None = None  # as the market cleared it
    exhaustion_s: float | None = None  # for which the plan can be held; null from 2 hours
    recovery_mwh: float | None = None  # net energy that earlier dispatches took from batteries
    client_id: str | None = None  # of the request
    polled_mw: float | None = None  # the part of `delivered_mw` from blocks that homes have fetched
    capped_mw: float | None = None  # the change from all blocks that polled homes may hold
    resource: str = DEFAULT_RESOURCE
    # The following are null in reports stored by 0.5.0 or earlier.
    baseline_range_mw: tuple[float, float] | None = None
    net_export_range_mw: tuple[float, float] | None = None  # for an absolute target
    final_mw: float | None = None  # the interval's mean change of all homes, from energy counters
    final_range_mw: tuple[float, float] | None = None
    is_scheduled: bool = False  # the dispatcher issued it from the schedule, without a post
    block_starts_at: datetime | None = None  # of the block that the target includes
    posted_change_mw: float | None = None  # the posted change that was added to that block
    committed_until: datetime | None = None  # polled homes may hold a block that this target omits
    final_end_mw: float | None = None  # the change at the interval's end; null if not measured
    # The part of `delivered_mw` that batteries prefer only because dispatches have moved their
    # energy. Null in reports stored by 0.6.0 or earlier.
    rebound_mw: float | None = None


# The fields of a `Report` that are added after its interval.
METERED_FIELDS: Final = (
    *("metered_mw", "metered_net_export_mw", "metered_home_fraction"),
    *("final_mw", "final_range_mw", "final_end_mw"),
)


class ReportPage(View, frozen=True):
    """Reports in the order that was asked for."""

    dispatches: list[Report]
    next_cursor: int | None


class ScheduleView(View, frozen=True):
    """A resource's blocks that have not ended, in the order of their starts."""

    resource: str
    version: int
    blocks: list[Block]
    is_confirmed: bool  # false after a restore or a recovery: no block runs until it is set again
    committed_until: datetime | None  # polled homes may hold a removed block until then
    minimum_stored_mwh: float = 0.0


class BandCapacity(View, frozen=True):
    """One price band. Up is more export."""

    band: str
    up_mw: float
    down_mw: float


class Capacity(View, frozen=True):
    """What the reachable homes offer inside their envelopes."""

    baseline_mw: float
    up_mw: float
    down_mw: float
    bands: list[BandCapacity]
    stored_mwh: float
    storable_mwh: float
    home_count: int
    leased_home_count: int  # by their own telemetry
    lapsed_home_count: int  # online, and on their default limits
    unavailable_cell_count: int
    alarm_cell_count: int
    horizon_s: float = 0.0  # for which `up_mw`, `down_mw` and `bands` can be held
    # Polled homes are in none of those. They serve blocks, fetched within `polled_delay_s`.
    polled_mw: float = 0.0
    polled_up_mw: float = 0.0
    polled_down_mw: float = 0.0
    polled_delay_s: float = 0.0


class FeederTable(View, frozen=True):
    """Every feeder's newest figures, as columns in the order of the feeders' ids."""

    id: list[int]
    name: list[str]
    is_fresh: list[bool]
    baseline_mw: list[float]
    net_export_mw: list[float]  # with the dispatch in force
    export_headroom_mw: list[float]
    import_headroom_mw: list[float]
    export_leased_mw: list[float]
    import_leased_mw: list[float]
    voltage_min_pu: list[float | None]
    voltage_max_pu: list[float | None]
    unavailable_cell_count: list[int]
    lapsed_home_count: list[int]
    alarm_cell_count: list[int]  # cells whose telemetry is invalid or outside the planning bounds
    voltage_limits_pu: tuple[float, float]
    alarms: list[str]  # the first few of the whole grid; a cell's view has all of its own


class GrantView(View, frozen=True):
    """A cell's budgets and the terminal voltage band that its feeder guarantees."""

    export_budget_w: int
    import_budget_w: int
    voltage_min_pu: float
    voltage_max_pu: float


class LeaseView(View, frozen=True):
    """The newest lease, as the head that answers knows it."""

    epoch: int
    sequence: int
    remaining_s: float


class FeederCellView(View, frozen=True):
    """A cell as its feeder sees it."""

    id: int
    name: str
    home_count: int
    lapsed_home_count: int
    is_reachable: bool
    has_alarm: bool
    grant: GrantView
    voltage_min_pu: float | None
    voltage_max_pu: float | None
    binding_constraint: str = ""  # the feeder's ratings that bound the grant, if any do


class FeederView(View, frozen=True):
    """A feeder. The pending headroom is set while live grants exceed a reduced rating."""

    id: int
    name: str
    head: int
    epoch: int
    rating_factor: float
    rating_version: int  # rises with each derate: by 1, except after a recovery
    export_headroom_mw: float
    import_headroom_mw: float
    pending_export_headroom_mw: float | None
    pending_import_headroom_mw: float | None
    default_export_mw: float  # permanently reserved: no derate goes below it
    default_import_mw: float
    cells: list[FeederCellView]


class EnvelopeView(View, frozen=True):
    """A home's limits. A negative export limit keeps it from covering its own load."""

    export_limit_w: int
    import_limit_w: int


class RegisterView(View, frozen=True):
    """A home's devices and the terms of its connection. A rating of 0 means no such device."""

    solar_w: int
    battery_w: int
    battery_wh: int
    ev_charger_w: int
    export_cap_w: int | None
    import_cap_w: int | None
    is_opted_out: bool
    lease_class: str
    gateway: int


class HomeView(View, frozen=True):
    """A home as its cell's head knows it."""

    id: int
    name: str
    cell: int
    cell_name: str
    feeder: int
    feeder_name: str
    bus: str
    phases: str
    register: RegisterView
    is_online: bool
    voltage_pu: float | None
    path_resistance_ohm: float  # from the cell's terminal: the x axis of a voltage profile
    load_w: int | None  # None if its gateway has no reading
    net_export_w: int | None
    curtailed_w: int | None  # solar power, by any cause
    envelope: EnvelopeView
    default: EnvelopeView  # the largest that it may have stored
    lease: LeaseView | None
    binding_constraint: str
    setpoints_w: dict[str, int]  # by device kind: the change from its baseline
    confirmed_w: int | None
    is_estimated: bool = False  # `net_export_w` and `curtailed_w` rest on no present reading


class CellView(View, frozen=True):
    """A cell. Without a lease, `grant` is its default grant."""

    id: int
    name: str
    feeder: int
    feeder_name: str
    head: int
    epoch: int
    grant: GrantView
    lease: LeaseView | None
    export_charged_w: int
    import_charged_w: int
    lacks_reserve: bool  # the minimum headroom takes part of the reserve for the change bound
    dispatch_sequence: int
    share_w: int
    alarms: list[str]
    homes: list[HomeView]


class GroupStatus(View, frozen=True):
    """One Raft group, as the answering node knows it."""

    id: int
    role: str
    head: int | None
    epoch: int
    replicas: list[int]
    state: str  # healthy, degraded, electing, recovering or waiting
    detail: str  # what the group waits for, and what an operator can do


class NodeStatus(View, frozen=True):
    """One node, as the answering node knows it."""

    id: int
    pid: int | None
    url: str
    site: str
    state: str  # up, catching_up, draining, drained or down
    head_count: int
    replica_count: int
    host: str = ""  # its name in the cluster file


class Status(View, frozen=True):
    """The cluster, as the answering node knows it. This needs no quorum."""

    node: int
    dispatcher_head: int | None
    nodes: list[NodeStatus]
    groups: list[GroupStatus]
    # By reachable node, the work that it runs less often because it is overloaded.
    load_shedding: dict[int, list[str]] = {}
