"""The frames between a cell's head and a gateway. `docs/gateway-protocol.md` is the reference.

    head                      gateway
    Poll        ------------>
                <------------ Telemetry         the homes' lease request, with a token
    Envelopes   ------------>                   echoes that token
    Setpoints   ------------>                   echoes the newest token
                <------------ Acknowledgement   one or more, cumulative
                <------------ MeterReading      at the end of the interval
                <------------ ChangeNotice      at any time

A gateway connects to every node and answers the node that asked, so it needs no head discovery.
Each frame covers a contiguous range of cells: those of one gateway in one shard. Per-home arrays
are in home order, and per-device arrays in the order of `cellvpp.market.devices`. Power is in
watts and export is positive.
"""

from collections.abc import Iterator
from typing import Any, Final, Literal

import msgspec
from numpy.typing import NDArray

from cellvpp.arrays import Float32Array, Int16Array, Int32Array, UInt8Array
from cellvpp.leases.terms import LeaseId, Token

# Values of `Telemetry.status`.
OFFLINE: Final = 0  # did not answer; its other values are ignored
LAPSED: Final = 1  # holds no lease and follows its default
LEASED: Final = 2  # holds a lease
SETTLED: Final = 3  # holds `Telemetry.lease_id`, has settled inside it, and releases older leases

NO_LEASE: Final = -1  # in `Envelopes.export_limit_w`: the frame has nothing for this home
REVISION_COUNT: Final = 16
NO_ANSWER: Final = -32_768  # in `Acknowledgement.confirmed_w`


class GatewayFrame(msgspec.Struct, frozen=True, tag=True):
    """The range of cells that a frame covers."""

    first_cell: int
    cell_count: int


class Poll(GatewayFrame, frozen=True):
    """Asks for `Telemetry`."""


class Telemetry(GatewayFrame, frozen=True):
    """The homes' state and their request for a lease.

    `token` stands for the tokens of the homes that answered, none of which is newer than it.
    Device powers ignore both the envelope and the dispatch.
    """

    token: Token
    lease_id: LeaseId  # of the newest `Envelopes` that the gateway has; (0, 0) if none
    status: UInt8Array  # (homes,)
    load_w: Int16Array  # (homes,) uncontrolled load, not negative
    voltage_mpu: Int16Array  # (homes,) in 0.001 pu
    preferred_w: Int16Array  # (devices,) self-consumption, normal charging, all available solar
    minimum_w: Int16Array  # (devices,) the lowest power on offer
    maximum_w: Int16Array  # (devices,) the highest power on offer
    stored_wh: Int32Array  # (cells,) battery energy above the owners' reserves
    storable_wh: Int32Array  # (cells,) energy that the batteries can still take


class Envelopes(GatewayFrame, frozen=True):
    """A lease for each home that asked.

    A home keeps the sum of its device powers between `-import_limit_w` and `export_limit_w` plus
    its uncontrolled load.
    """

    token: Token
    lease_id: LeaseId
    duration_s: Float32Array  # (cells,)
    export_limit_w: Int16Array  # (homes,)
    import_limit_w: Int16Array  # (homes,)


class Setpoints(GatewayFrame, frozen=True):
    """Each device's change from its baseline. `lease_id.sequence` is the dispatch's sequence."""

    token: Token
    lease_id: LeaseId
    duration_s: float
    meter_after_s: float
    addressed: UInt8Array  # (cells,) 0 where the frame has nothing for the cell
    change_w: Int16Array  # (devices,)
    revision: int = 0  # orders frames of one `lease_id`; below `REVISION_COUNT`


class Acknowledgement(GatewayFrame, frozen=True):
    """The change that each home confirmed, after it clamped the setpoints to its envelope."""

    lease_id: LeaseId
    is_final: bool  # every home has answered, or the gateway has stopped retrying
    confirmed_w: Int16Array  # (homes,)


class MeterReading(GatewayFrame, frozen=True):
    """Sums over the reachable homes, `meter_after_s` after a dispatch or when it was replaced."""

    sequence: int
    change_w: Int32Array  # (cells,) net export minus baseline
    net_export_w: Int32Array  # (cells,)
    home_count: Int32Array | None = None  # (cells,) by default, those online in the telemetry


class ChangeNotice(GatewayFrame, frozen=True):
    """Says that available solar power or EV demand has moved since the previous notice."""

    changed_home_count: Int32Array  # (cells,)


HeadFrame = Poll | Envelopes | Setpoints
FieldFrame = Telemetry | Acknowledgement | MeterReading | ChangeNotice

Axis = Literal["cells", "homes", "devices"]

ARRAY_AXES: Final[dict[type[GatewayFrame], dict[str, Axis]]] = {
    Poll: {},
    Telemetry: {
        **dict.fromkeys(("status", "load_w", "voltage_mpu"), "homes"),
        **dict.fromkeys(("preferred_w", "minimum_w", "maximum_w"), "devices"),
        **dict.fromkeys(("stored_wh", "storable_wh"), "cells"),
    },
    Envelopes: {"duration_s": "cells", "export_limit_w": "homes", "import_limit_w": "homes"},
    Setpoints: {"addressed": "cells", "change_w": "devices"},
    Acknowledgement: {"confirmed_w": "homes"},
    MeterReading: dict.fromkeys(("change_w", "net_export_w", "home_count"), "cells"),
    ChangeNotice: {"changed_home_count": "cells"},
}


def iterate_arrays(frame: GatewayFrame) -> Iterator[tuple[str, Axis, NDArray[Any]]]:
    """Yield the field name, the axis and the values of each array that `frame` has."""
    for name, axis in ARRAY_AXES[type(frame)].items():
        if (values := getattr(frame, name)) is not None:
            yield name, axis, values
