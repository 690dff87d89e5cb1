"""The frames between a cell's head and a gateway. `docs/gateway-protocol.md` is the reference.

    head                      gateway
    Poll         ------------>
                 <------------ RegisterRequest   only if it lacks the poll's model version
    HomeRegister ------------>
                 <------------ Telemetry         the homes' lease request, with a token
    Envelopes    ------------>                   echoes that token
    Setpoints    ------------>                   echoes the newest token
                 <------------ Acknowledgement   one or more, cumulative
                 <------------ MeterReading      at the end of the interval, and periodically
                 <------------ ChangeNotice      at any time

A gateway connects to every node and answers the node that asked, so it needs no head discovery.
Each frame covers the homes of one gateway in one shard, their devices, and the cells that contain
them, all in the shard's order. Power is in watts and export is positive.
"""

from collections.abc import Iterator, Mapping
from typing import Annotated, Any, Final, Literal, NamedTuple, get_args, get_type_hints

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellvpp.errors import ProtocolError
from cellvpp.leases.terms import NO_LEASE_ID, LeaseClass, LeaseId, Token
from cellvpp.numerics.arrays import UNKNOWN, Float32Array, Int32Array, Int64Array, UInt8Array

MAX_FRAME_BYTES: Final = 56 << 20  # to a node, from a gateway or another node
MAX_GATEWAY_FRAME_BYTES: Final = 32 << 20  # to a gateway

# Values of `Telemetry.status`.
OFFLINE: Final = 0  # did not answer; its other values are ignored
LAPSED: Final = 1  # holds no lease and follows its default
LEASED: Final = 2  # holds a lease

# Bits of `Telemetry.capabilities`.
REACTIVE_CONTROL: Final = 2  # follows `Envelopes.absorbed_var_per_kw`
VOLT_VAR_DISABLED: Final = 4  # with or without a lease; also valid for an offline home
ENERGISATION_CONTROL: Final = 8  # follows `Envelopes.is_energised`; also valid for an offline home
BLOCK_CONTROL: Final = 16  # a polled home that follows `Envelopes.block_*`
AVAILABILITY_READING: Final = 32  # its `preferred_w` is measured, even while a limit binds
PULSE_CONTROL: Final = 64  # a direct home that follows `Setpoints.pulse_w`
# Without its gateway, its battery idles and its default counts no load. Also valid while offline.
GATEWAY_DEPENDENCE: Final = 128

# The names of a polled home's terms for two blocks, of which the second starts no earlier than the
# first ends. The times count from the frame's token, and can be negative. Terms also end with the
# lease. The two limits are net, and apply where they are below the envelope. The battery's term is
# its change from its baseline. An `UNKNOWN` end means no block, and an `UNKNOWN` power no term.
BLOCK_TERMS: Final = ("start_ms", "end_ms", "export_limit_w", "import_limit_w", "battery_w")
BLOCK_FIELDS: Final = tuple(
    tuple(prefix + term for term in BLOCK_TERMS) for prefix in ("block_", "next_block_")
)


NO_LEASE: Final = UNKNOWN  # in `Envelopes.export_limit_w`: the frame has nothing for this home
NO_ANSWER: Final = UNKNOWN  # in `Acknowledgement.confirmed_w`
COUNTER_FIELDS: Final = ("net_export_ws", "change_ws", "curtailed_dispatch_ws")  # of `Telemetry`
COUNTER_MODULUS: Final = 1 << 31  # a counter is never negative, and so never `UNKNOWN`
# The time that `Telemetry.change_series` should cover: an outage of two minutes, the time that was
# not settled before it, and the recovery.
CHANGE_SERIES_S: Final = 180.0
FINE_SERIES_S: Final = 20.0  # the newest part of that, whose points are at most a second apart
COARSE_SPAN_S: Final = 4.0  # between its older points
MAX_CHANGE_POINT_COUNT: Final = 256
REVISION_COUNT: Final = 16
ANY_VERSION: Final = 0  # in `Poll.model_version`: the one in which the gateway last sent telemetry

# A band is one device kind in one cell. Its index is `cell * KIND_COUNT + kind`.
Axis = Literal["cells", "bands", "homes", "devices"]

PerCell = Annotated[Int32Array, "cells"]
PerHome = Annotated[Int32Array, "homes"]
PerDevice = Annotated[Int32Array, "devices"]
OptionalPerCell = Annotated[Int32Array | None, "cells"]
OptionalFlagPerHome = Annotated[UInt8Array | None, "homes"]  # 0 or 1
OptionalPerBand = Annotated[Int32Array | None, "bands"]
OptionalPerHome = Annotated[Int32Array | None, "homes"]
OptionalPerDevice = Annotated[Int32Array | None, "devices"]


class ChangePoint(NamedTuple):
    """What a gateway's reachable direct homes have done since the previous point."""

    time_s: float  # on the clock of the tokens
    change_ws: int  # the sum of the increments of their counters
    home_count: int


class GatewayFrame(msgspec.Struct, frozen=True, tag=True, omit_defaults=True):
    """Names the register that gives the frame's array positions their meaning."""

    gateway: int
    shard: int
    model_version: int


class RegisterRequest(GatewayFrame, frozen=True):
    """Answers a `Poll` whose model version the gateway lacks."""


class HomeRegister(GatewayFrame, frozen=True):
    """A gateway's homes. A home keeps its leases from one version to the next, by its id."""

    settle_s: float  # for direct homes
    cell_ids: PerCell
    home_counts: PerCell
    home_ids: PerHome
    names: bytes  # UTF-8, concatenated
    name_lengths: PerHome  # in bytes
    lease_class: Annotated[UInt8Array, "homes"]
    battery_w: PerHome  # 0 if there is no such device
    battery_wh: PerHome
    ev_charger_w: PerHome
    solar_w: PerHome
    # The default export limit of a home that has no stored default: 0, or negative. Absent: all 0.
    initial_export_w: OptionalPerHome = None
    polled_timing: LeaseClass | None = None  # only if the gateway has polled homes
    nominal_voltage_v: Annotated[Float32Array | None, "cells"] = None
    # 1: while the home keeps a volt-var curve, its default is de-energised, also before any lease.
    has_unsafe_curve: Annotated[UInt8Array | None, "homes"] = None
    feeder_ids: OptionalPerCell = None  # for `Telemetry.feeder_series`
    possible_load_w: OptionalPerHome = None  # a larger load is a false reading


class Poll(GatewayFrame, frozen=True):
    """Asks for `Telemetry`, and says which of its optional arrays the head will use."""

    needs_device_readings: bool = False  # `measured_w`, `battery_*_wh`, `reading_age_ms`
    needs_home_readings: bool = False  # `net_export_*`, `capabilities`, `reading_age_ms`
    meter_period_s: float = 0.0  # of periodic `MeterReading`; 0 for none
    is_urgent: bool = False  # a new head has no telemetry, and can start from the stored answers
    needs_feeder_series: bool = False  # the shard's feeders belong to several resources


class Telemetry(GatewayFrame, frozen=True):
    """The homes' state and their request for a lease. Any int32 value may be `UNKNOWN`.

    `token` stands for the tokens of the homes that answered, none of which is newer than it.
    The preferred power and the range ignore both the envelope and the dispatch.
    """

    token: Token
    lease_id: LeaseId  # of the newest `Envelopes` that the gateway has; (0, 0) if none
    status: Annotated[UInt8Array, "homes"]
    # The newest lease that the home has settled inside, which releases older ones; (0, 0) if none.
    settled_epoch: PerHome
    settled_sequence: PerHome
    default_export_w: PerHome  # as the home has stored it
    default_import_w: PerHome
    load_w: PerHome  # uncontrolled load, not negative
    voltage_mpu: PerHome  # in 0.001 pu
    preferred_w: PerDevice  # self-consumption, normal charging, all available solar
    minimum_w: PerDevice  # the lowest power on offer
    maximum_w: PerDevice  # the highest power on offer
    stored_wh: PerCell  # battery energy above the owners' reserves
    storable_wh: PerCell  # energy that the batteries can still take
    reading_age_ms: OptionalPerHome = None  # of all the home's measurements, at `token.time_s`
    measured_w: OptionalPerDevice = None
    battery_energy_wh: OptionalPerDevice = None  # above the owner's reserve; 0 for other kinds
    battery_storable_wh: OptionalPerDevice = None  # what it can still take; 0 for other kinds
    net_export_w: OptionalPerHome = None  # measured at the connection
    net_export_var: OptionalPerHome = None
    capabilities: Annotated[UInt8Array | None, "homes"] = None
    # When a polled home last fetched its lease, and the terms that it got. Also if it is offline.
    fetch_age_ms: OptionalPerHome = None
    fetched_duration_ms: OptionalPerHome = None  # from that fetch to the end of the lease
    export_limit_w: OptionalPerHome = None
    import_limit_w: OptionalPerHome = None
    import_limit_includes_load: Annotated[UInt8Array | None, "homes"] = None  # 0 or 1
    setpoints_id: LeaseId = NO_LEASE_ID  # the highest in any `Setpoints`
    lease_end_s: float | None = None  # `token.time_s` plus the least `duration_s` of `lease_id`
    estimated_load_w: OptionalPerHome = None  # replaces an unknown `load_w`, except in leases
    needs_defaults: bool = False  # asks for the defaults in each `Envelopes`, even if unchanged
    # Of a polled home's lowest and highest phase voltage, the one that is not `voltage_mpu`.
    opposite_voltage_mpu: OptionalPerHome = None
    # As they came in `Envelopes.checksum` and `Setpoints.checksum`; 0 if there was none.
    lease_checksum: int = 0
    setpoints_checksum: int = 0
    default_is_energised: OptionalFlagPerHome = None  # as the home has stored it; absent: all 1
    # Energy counters in watt-seconds modulo `COUNTER_MODULUS`, at the time of the home's readings.
    net_export_ws: OptionalPerHome = None
    change_ws: OptionalPerHome = None  # net export minus baseline
    curtailed_dispatch_ws: OptionalPerHome = None  # solar energy that setpoints or blocks withheld
    counter_epoch: OptionalPerHome = None  # two readings are comparable only if this is equal
    is_solar_hidden: OptionalFlagPerHome = None  # its solar `preferred_w` is only an assumption
    faults: Annotated[UInt8Array | None, "homes"] = None  # bits of `home_faults`
    # The block terms of the lease that the home fetched last: see `BLOCK_FIELDS`.
    block_start_ms: OptionalPerHome = None
    block_end_ms: OptionalPerHome = None
    block_export_limit_w: OptionalPerHome = None
    block_import_limit_w: OptionalPerHome = None
    block_battery_w: OptionalPerHome = None
    next_block_start_ms: OptionalPerHome = None
    next_block_end_ms: OptionalPerHome = None
    next_block_export_limit_w: OptionalPerHome = None
    next_block_import_limit_w: OptionalPerHome = None
    next_block_battery_w: OptionalPerHome = None
    change_series: list[ChangePoint] = []  # the first point is only a start
    feeder_series: list[tuple[int, list[ChangePoint]]] = []  # the same by feeder id

    def pack_settled_ids(self) -> Int64Array:
        """Return each home's settled lease id, as `LeaseId.pack` does."""
        return self.settled_epoch.astype(np.int64) << 32 | self.settled_sequence


class Envelopes(GatewayFrame, frozen=True):
    """A lease for each home that asked. In an optional array, `UNKNOWN` means no such term.

    A home keeps the sum of its device powers between `-import_limit_w` and `export_limit_w` plus
    its uncontrolled load, or zero if that is more: an export limit or default can be negative.
    """

    token: Token
    lease_id: LeaseId
    duration_s: Annotated[Float32Array, "cells"]  # for direct homes
    export_limit_w: PerHome
    import_limit_w: PerHome
    polled_duration_s: Annotated[Float32Array | None, "cells"] = None
    # Their version is `lease_id`. A home stores them before it reports that lease as settled.
    default_export_w: OptionalPerHome = None
    default_import_w: OptionalPerHome = None
    absorbed_var_per_kw: OptionalPerHome = None  # of net export; it has priority in the inverters
    checksum: int = 0  # of `lease_id`; the gateway stores it and echoes it in `Telemetry`
    # Whether the home's inverters may be connected. Absent: all 1.
    is_energised: OptionalFlagPerHome = None
    default_is_energised: OptionalFlagPerHome = None  # sent and stored with the other defaults
    # A polled home's parts of two blocks: see `BLOCK_FIELDS`.
    block_start_ms: OptionalPerHome = None
    block_end_ms: OptionalPerHome = None
    block_export_limit_w: OptionalPerHome = None
    block_import_limit_w: OptionalPerHome = None
    block_battery_w: OptionalPerHome = None
    next_block_start_ms: OptionalPerHome = None
    next_block_end_ms: OptionalPerHome = None
    next_block_export_limit_w: OptionalPerHome = None
    next_block_import_limit_w: OptionalPerHome = None
    next_block_battery_w: OptionalPerHome = None


class Setpoints(GatewayFrame, frozen=True):
    """Each device's change from its baseline. `lease_id.sequence` is the dispatch's sequence."""

    token: Token
    lease_id: LeaseId
    duration_s: float
    meter_after_s: float
    addressed: Annotated[UInt8Array, "cells"]  # 0 where the frame has nothing for the cell
    change_w: PerDevice
    revision: int = 0  # orders frames of one `lease_id`; below `REVISION_COUNT`
    checksum: int = 0  # of `lease_id`; the gateway stores it and echoes it in `Telemetry`
    # A home follows `pulse_w` for `pulse_s` from its first receipt, and only then `change_w`.
    pulse_w: OptionalPerDevice = None
    pulse_s: float = 0.0
    is_zero_target: bool = (
        False  # so `change_w` only offsets lapses and rebound; it needs no action
    )


class Acknowledgement(GatewayFrame, frozen=True):
    """The change that each home confirmed, after it clamped the setpoints to its envelope."""

    lease_id: LeaseId
    is_final: bool  # every home has answered, or the gateway has stopped retrying
    confirmed_w: PerHome
    remaining_s: float | None = None  # until its homes drop the setpoints, if before their expiry


class MeterReading(GatewayFrame, frozen=True):
    """Sums over the newest readings of the reachable homes."""

    sequence: int | None  # of the dispatch that it concludes; None if it is periodic
    change_w: PerCell  # net export minus baseline
    net_export_w: PerCell
    home_count: PerCell
    mean_age_ms: Annotated[Int32Array | None, "cells"] = None  # of the direct homes
    kind_power_w: OptionalPerBand = None
    kind_change_w: OptionalPerBand = None
    # Of `home_count`, the homes whose net export rests on an estimated load.
    estimated_home_count: Annotated[Int32Array | None, "cells"] = None
    polled_net_export_w: Annotated[Int32Array | None, "cells"] = None  # a part of `net_export_w`
    available_solar_w: Annotated[Int32Array | None, "cells"] = None  # of the direct homes


class ChangeNotice(GatewayFrame, frozen=True):
    """Says that available solar power or EV demand has moved since the previous notice."""

    changed_home_count: PerCell


HeadFrame = Poll | HomeRegister | Envelopes | Setpoints
FieldFrame = RegisterRequest | Telemetry | Acknowledgement | MeterReading | ChangeNotice

ARRAY_AXES: Final[dict[type[GatewayFrame], dict[str, Axis]]] = {
    frame_type: {
        name: annotation.__metadata__[0]
        for name, annotation in get_type_hints(frame_type, include_extras=True).items()
        if hasattr(annotation, "__metadata__")
    }
    for frame_type in get_args(HeadFrame | FieldFrame)
}
_POLLED_TELEMETRY: Final = (
    *BLOCK_FIELDS[0],
    *BLOCK_FIELDS[1],
    *("fetch_age_ms", "fetched_duration_ms", "export_limit_w", "import_limit_w"),
    "opposite_voltage_mpu",
)


def subtract_counters(later_ws: Int32Array, earlier_ws: Int32Array) -> Int32Array:
    """Return the difference of least magnitude, modulo `COUNTER_MODULUS`."""
    return (later_ws - earlier_ws) << 1 >> 1


def iterate_arrays(frame: GatewayFrame) -> Iterator[tuple[str, Axis, NDArray[Any]]]:
    """Yield the field name, the axis and the values of each array that `frame` has."""
    for name, axis in ARRAY_AXES[type(frame)].items():
        if (values := getattr(frame, name)) is not None:
            yield name, axis, values


def compute_max_array_bytes(
    frame_type: type[GatewayFrame], lengths: Mapping[Axis, int], has_polled_homes: bool
) -> int:
    """Return the size of a frame's arrays if it has every one that applies, and none is narrow."""
    types = get_type_hints(frame_type)
    return sum(
        lengths[axis] * (1 if UInt8Array in (types[name], *get_args(types[name])) else 4)
        for name, axis in ARRAY_AXES[frame_type].items()
        if has_polled_homes or name not in _POLLED_TELEMETRY
    )


def check_lengths(frame: GatewayFrame, lengths: Mapping[str, int]) -> None:
    """Raise `ProtocolError` unless each array has the length of its axis."""
    for name, axis, values in iterate_arrays(frame):
        if values.shape != (lengths[axis],):
            raise ProtocolError(
                f"{name} has shape {values.shape}, but {lengths[axis]} {axis} are registered"
            )
