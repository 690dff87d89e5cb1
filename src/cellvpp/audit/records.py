"""What the field-side checkers record about the true state of the homes.

Each record covers one shard. `time_s` is scenario time: seconds since the first dispatch, and
not positive before it. Indices are global, and export is positive.
"""

import math
from typing import Final, Literal, NamedTuple

import msgspec

from cellvpp.numerics.arrays import BoolArray, Float32Array, Float64Array, Int32Array, Int64Array

CURTAILMENT_BIN_COUNT: Final = 10
CURTAILMENT_CAUSES: Final = ("network", "dispatch", "lapse")
RESERVE_CASES: Final = ("step", "coincidence")

ViolationKind = Literal["voltage", "overload", "expired_lease", "dispatch_order"]


class ShardRecord(msgspec.Struct, frozen=True, tag=True):
    shard: int
    time_s: float


class Violation(ShardRecord, frozen=True):
    """One failed check. `count` is in cells or feeders for the network, and otherwise in homes."""

    kind: ViolationKind
    count: int
    detail: str


class ExcursionEvent(msgspec.Struct, frozen=True):
    """One cell's time beyond the normal band. Voltages are at its deepest bus, phase and step."""

    cell: int
    cell_name: str
    start_s: float
    duration_s: float
    relievable_s: float  # the part of `duration_s` in which lower limits would have helped
    depth_pu: float  # beyond the limit
    voltage_pu: float
    load_alone_pu: float  # the same voltage with no device power
    is_violation: bool


class VoltageExcursion(ShardRecord, frozen=True):
    """Recorded at its end, and with each `CellSummary` until then. The newest record counts."""

    event: ExcursionEvent


class Lapses(ShardRecord, frozen=True):
    """Envelope leases that expired. A lapse is forced if the scenario impaired the home's links."""

    forced_count: int
    unforced_count: int


class SubstationRating(msgspec.Struct, frozen=True):
    """The transformer above the feeders of one busbar."""

    name: str
    feeders: list[int]  # positions in the shard
    export_w: float
    import_w: float


class FeederRatings(ShardRecord, frozen=True):
    """Recorded at start-up, and at the instant at which a derate starts or ends."""

    first_feeder: int
    rating_w: Float64Array  # (feeders,) before any derate; infinite without thermal limits
    rating_factor: Float32Array  # (feeders,)
    default_w: Int64Array  # (2, feeders) the sum of the defaults, which no derate reduces
    substations: list[SubstationRating] = []


class HeldEnvelopes(ShardRecord, frozen=True):
    """Recorded whenever a sum changes. A home without a lease counts with its default."""

    first_feeder: int
    held_w: Int64Array  # (2, feeders)
    unleased_w: Int64Array | None = None  # the part of that from homes without a lease


class Confirmation(ShardRecord, frozen=True):
    """Recorded with each `Acknowledgement`, and cumulative like it."""

    epoch: int
    sequence: int
    unaddressed_cell_count: int  # among the cells whose links the scenario has not impaired


class Tracking(msgspec.Struct, frozen=True):
    """Sums of changes from baseline.

    A home is *cut off* while the scenario has it offline, rebooting or in a cut cell, and for one
    envelope lease afterwards. Every other home is *reachable*.
    """

    true_w: int  # of all homes
    reachable_w: int
    reachable_minimum_w: int  # the feasible range of reachable homes; polled ones stay as they are
    reachable_maximum_w: int
    cut_off_home_count: int
    undispatched_w: int = 0  # of the direct homes out of reach that lack the newest setpoints
    lapsed_w: int = 0  # of the other homes that have no lease
    # Of reachable polled homes: the true change, and the range of a block of each kind.
    polled_w: int = 0
    polled_change_minimum_w: int = 0
    polled_change_maximum_w: int = 0
    polled_net_export_minimum_w: int = 0
    polled_net_export_maximum_w: int = 0


class DeviceTotals(msgspec.Struct, frozen=True):
    """Sums over all homes. Every field adds across shards."""

    load_w: int
    solar_available_w: int
    solar_w: int
    battery_w: int
    ev_charger_w: int
    battery_energy_wh: float
    battery_capacity_wh: float
    ev_connected_count: int
    ev_required_wh: float  # what the connected vehicles still need before departure
    ev_departure_count: int  # since the start
    ev_undercharged_count: int  # departures before the required energy was delivered
    ev_requested_wh: float = 0.0  # since the start: the chargers' power without limit or dispatch
    ev_delivered_wh: float = 0.0
    ev_withheld_wh: float = 0.0  # summed per charger, so optional charging offsets none of it

    @property
    def net_export_w(self) -> int:
        return self.solar_w + self.battery_w + self.ev_charger_w - self.load_w


class ResourceSample(msgspec.Struct, frozen=True):
    """The part of an `IntervalSample` that is one resource's. The first two replace its own."""

    sequence: int
    tracking: Tracking
    net_export_w: int
    home_count: int


class StepSample(ShardRecord, frozen=True, gc=False):
    """Sums over all homes at one physics step."""

    change_w: int  # from baseline
    net_export_w: int
    resources: dict[str, tuple[int, int]] | None = None  # the same by resource, if any is defined


class IntervalSample(ShardRecord, frozen=True):
    """The state just before dispatch `interval + 1` is due. The first interval is 0."""

    interval: int
    sequence: int  # of the newest setpoints that the gateway has received; 0 if none
    tracking: Tracking
    devices: DeviceTotals
    voltage_min_pu: float  # since the previous sample
    voltage_max_pu: float
    resources: dict[str, ResourceSample] | None = None  # those with homes here, if any is defined


class CellLabels(NamedTuple):
    """Who each cell of a shard is, in the model version of the record."""

    ids: Int32Array
    names: list[str]
    feeder_ids: Int32Array
    feeder_names: list[str]
    home_counts: Int32Array


class CellSummary(ShardRecord, frozen=True):
    """Totals since the start, of shape (cells,). A shard's newest record replaces older ones."""

    cells: CellLabels
    voltage_min_pu: Float32Array
    voltage_max_pu: Float32Array
    solar_available_wh: Float64Array
    curtailed_wh: Float64Array  # by every cause
    most_curtailed_home: Int32Array
    most_curtailed_wh: Float32Array
    binding_element: list[str]  # nearest to its limit when every home uses its export limit
    curtailment_histogram: Int64Array  # solar homes by curtailed share, in equal bins from 0 to 1
    worst_case_min_pu: float  # over every corner of the held envelopes that was checked
    worst_case_max_pu: float
    excused_voltage_count: int  # cell-steps of excursions that were no violation by then
    longest_voltage_excursion_s: float = 0.0
    peak_loading: float = 0.0  # current over rating, in any physics step
    diverged_step_count: int = 0  # feeder-steps whose power flow did not converge
    diverged_corner_count: int = 0  # the same, in corners of the held envelopes
    skipped_step_count: int = 0  # physics steps that an overloaded fleet did not run
    curtailed_wh_by_cause: dict[str, float] = {}  # of the whole shard
    load_window_count: int = 0  # periods of the change bound, times cells
    change_bound_exit_count: int = 0  # at most one for each of those
    dispatch_curtailed_wh: list[float] = []  # the part of `curtailed_wh` that dispatch caused
    skipped_worst_case_count: int = 0  # lease rounds that an overloaded fleet did not check
    due_step_count: int = 0  # run or skipped
    due_worst_case_count: int = 0  # checked or skipped
    mean_range_pu: tuple[float, float] = (math.inf, -math.inf)  # of 10-minute means
    reserve_ranges_pu: dict[str, tuple[float, float]] = {}  # by each of `RESERVE_CASES`


class FeederSample(ShardRecord, frozen=True):
    """One feeder's homes at the end of an interval, for comparison with a central optimum."""

    feeder: int
    is_leased: BoolArray  # (homes,)
    limits_w: Int32Array  # (2, homes) the envelope held, or the default
    load_w: Int32Array  # (homes,)
    preferred_w: Int32Array  # (KIND_COUNT, homes), as are the following; 0 for an absent device
    minimum_w: Int32Array
    maximum_w: Int32Array
    power_w: Int32Array
    source_voltage_pu: float


class LimitSample(ShardRecord, frozen=True):
    """One physics step of the homes under a scenario's operator limit."""

    name: str
    power_w: Int64Array  # `cellvpp.audit.operator_limits` names its rows and columns


class HomeNames(ShardRecord, frozen=True):
    """Recorded at the start of a traced run."""

    names: list[str]


class TraceStep(ShardRecord, frozen=True):
    """One physics step of a traced run. Arrays have shape (homes,)."""

    row_time_s: float  # the step's time, rounded up to a multiple of the physics step
    load_w: Int32Array
    solar_available_w: Int32Array
    net_export_w: Float32Array
    net_export_var: Float32Array
    export_limit_w: Int32Array
    taps: Float64Array  # (3, regulators)
    voltage_pu: Float32Array


class ModelSwitch(ShardRecord, frozen=True):
    """The true network has changed. The shard's later records are for these feeders."""

    model_version: int
    feeder_ids: Int32Array


FieldRecord = (
    Violation
    | VoltageExcursion
    | Lapses
    | FeederRatings
    | HeldEnvelopes
    | Confirmation
    | StepSample
    | IntervalSample
    | CellSummary
    | FeederSample
    | HomeNames
    | LimitSample
    | TraceStep
    | ModelSwitch
)
