"""The 5-minute history of homes, cells and feeders: its samples, messages and views."""

from datetime import datetime
from enum import IntEnum
from typing import Final, Literal, NamedTuple

import msgspec
import numpy as np
import zstandard

from cellvpp.grid.ids import GridIds
from cellvpp.numerics.arrays import Float64Array, Int32Array, UInt8Array

PERIOD_S: Final = 300
RETENTION_S: Final = 31 * 86_400
MIN_SAMPLE_INTERVAL_S: Final = 10
MAX_SAMPLE_INTERVAL_S: Final = 30  # a longer interval is partly unobserved


class Cause(IntEnum):
    """What held a home below the power that it would have used."""

    NONE = 0
    CELL_NETWORK = 1  # a voltage limit or a rating below the cell's transformer
    FEEDER_BUDGET = 2
    MEASURED_VOLTAGE = 3
    OPERATOR_LIMIT = 4
    CONTRACT = 5
    LAPSED_LEASE = 6


class Column(IntEnum):
    """The first axis of a sample's values. Every value of an offline home is 0."""

    IS_OBSERVED = 0
    IS_ESTIMATED = 1  # the powers are derived from its limits and setpoints
    EXPORT_LIMIT_W = 2
    IMPORT_LIMIT_W = 3
    NET_EXPORT_W = 4
    DISPATCHED_W = 5
    CURTAILED_NETWORK_W = 6
    CURTAILED_OPERATOR_W = 7
    CURTAILED_DISPATCH_W = 8
    CURTAILED_LAPSE_W = 9
    VOLTAGE_MPU = 10  # 0 without a reading
    WITHHELD_EV_W = 11  # charging power, by the import limit
    WITHHELD_W = 12  # by the limit that binds; positive for the export limit
    CAUSE = 13  # of that limit: a `Cause`, or the negated key in `limit_names`. Set in any lapse


class CounterColumn(IntEnum):
    """The first axis of a sample's counters. All but the age may be `UNKNOWN`."""

    NET_EXPORT_WS = 0
    CHANGE_WS = 1
    CURTAILED_DISPATCH_WS = 2
    EPOCH = 3
    AGE_MS = 4  # of the reading, at `HistorySample.read_at_s`


# The powers that stand in for the counters, in their order.
COUNTED_COLUMNS: Final = [Column.NET_EXPORT_W, Column.DISPATCHED_W, Column.CURTAILED_DISPATCH_W]
CURTAILED_COLUMNS: Final = slice(Column.CURTAILED_NETWORK_W, Column.CURTAILED_LAPSE_W + 1)


class HistorySample(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """The state of a shard's homes. Its head sends it to each replica, which stores it."""

    shard: int
    time_s: int  # Unix time
    model_version: int
    ids: GridIds
    cell_start: Int32Array  # (feeders + 1,)
    home_start: Int32Array  # (cells + 1,)
    limit_names: dict[int, str]  # of operator limits
    parts: list[bytes]  # from `compress_values`, for consecutive homes
    # The time of the previous logged sample. None in a shard's first, and in those of 0.4.0.
    since_s: int | None = None
    is_provisional: bool = False  # unused; samples of 0.5.0 have it
    counter_parts: list[bytes] = []  # as `parts`, by `CounterColumn`; none up to 0.5.0
    read_at_s: float = 0.0  # Unix time
    model_since_s: int | None = None  # when `model_version` was decided; equal in all shards
    offline_change_w: Float64Array | None = None  # (cells,) estimated, from the baseline
    rebound_parts: list[
        bytes
    ] = []  # as `parts`, the change that the counters lack; none if it is 0


def compress_values(values: Int32Array) -> bytes:
    """Compress `values`, of shape (columns, homes), with bytes of equal significance together."""
    return compress_planes(np.ascontiguousarray(values.view(np.uint8).reshape(-1, 4).T))


def compress_planes(planes: UInt8Array) -> bytes:
    """Finish `compress_values` from the values' bytes, in shape (4, values), lowest first."""
    return zstandard.compress(planes.ravel().data, level=1)


def decompress_values(part: bytes, column_count: int = len(Column)) -> Int32Array:
    planes = np.frombuffer(zstandard.decompress(part), np.uint8).reshape(4, -1)
    return np.stack(list(planes), axis=1).view(np.int32).reshape(column_count, -1)


HistoryProcess = Literal["node", "reader", "writer"]


class HistoryAddress(NamedTuple):
    node_id: int
    process: HistoryProcess


class HistoryPacket(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """A call between history processes, or its reply. Nodes route it without decoding `payload`."""

    source: HistoryAddress
    destination: HistoryAddress
    call_id: int
    is_reply: bool
    payload: bytes | None  # None in the reply to a call that has failed


HistoryMessage = HistorySample | HistoryPacket

# The last three have no figures. A `gap` was not observed, a `pending` period has yet to be summed,
# and an `unavailable` one may be on an unreachable node or in a damaged file.
RowStatus = Literal["complete", "partial", "gap", "pending", "unavailable"]


class HistoryRow(msgspec.Struct, frozen=True):
    """One period. Its figures cover `observed_s` only, and are null if that is 0."""

    start: datetime
    observed_s: int = 0
    export_limit_w: int | None = None
    import_limit_w: int | None = None
    export_cause: str | None = None
    import_cause: str | None = None
    voltage_min_pu: float | None = None
    voltage_max_pu: float | None = None
    net_export_wh: int | None = None
    dispatched_wh: int | None = None
    curtailed_network_wh: int | None = None
    curtailed_dispatch_wh: int | None = None
    curtailed_lapse_wh: int | None = None
    curtailed_operator_wh: int | None = None
    export_operator_limit: str | None = None
    import_operator_limit: str | None = None
    estimated_s: int | None = None
    status: RowStatus = "gap"
    # What the counters showed in this period that earlier rows, or unobserved time, lack.
    backfill_net_export_wh: int | None = None
    backfill_dispatched_wh: int | None = None
    offline_dispatched_wh: int | None = None  # a cell's or feeder's estimate for its offline homes


class HistoryView(msgspec.Struct, frozen=True):
    """One row for each finished period."""

    rows: list[HistoryRow]
    unreachable_nodes: list[int]
    is_complete: bool = True  # no row is `pending` or `unavailable`
    observed_fraction: float = 0.0  # of the time of all rows


class HistoryFileList(msgspec.Struct, frozen=True):
    """One node's history files, relative to its history directory."""

    node: int
    paths: list[str]


class FailedPeriod(msgspec.Struct, frozen=True):
    """A node has failed to sum these samples. It keeps them, logs the error and retries."""

    shard: int
    start: datetime


class ReplicaRepair(msgspec.Struct, frozen=True):
    """The node has every history file of its shards that its peers had `age_s` ago."""

    node: int
    age_s: float | None  # null if it has completed no repair, or has not answered
    failed_periods: list[FailedPeriod] = []


class RepairStatus(msgspec.Struct, frozen=True):
    """One entry for each node that has a cell replica."""

    nodes: list[ReplicaRepair]
