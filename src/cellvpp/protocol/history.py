"""The 5-minute history of homes, cells and feeders: its columns, messages and view."""

from datetime import datetime
from enum import IntEnum
from typing import Final

import msgspec

from cellvpp.arrays import Int32Array, Int64Array
from cellvpp.grid.ids import Axis

PERIOD_S: Final = 300
RETENTION_S: Final = 31 * 86_400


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
    """The rows of a history array. In lower case they name the stored columns."""

    OBSERVED_S = 0
    EXPORT_LIMIT_W = 1  # the mean over the observed time
    IMPORT_LIMIT_W = 2
    EXPORT_CAUSE = 3  # the one that withheld over half of the energy, if any did
    IMPORT_CAUSE = 4
    VOLTAGE_MIN_MPU = 5  # 0 without a reading
    VOLTAGE_MAX_MPU = 6
    NET_EXPORT_WH = 7
    DISPATCHED_WH = 8
    CURTAILED_NETWORK_WH = 9
    CURTAILED_DISPATCH_WH = 10
    CURTAILED_LAPSE_WH = 11


COLUMN_NAMES: Final = [column.name.lower() for column in Column]
CAUSE_NAMES: Final = [cause.name.lower() for cause in Cause]
CAUSE_COLUMNS: Final = [Column.EXPORT_CAUSE, Column.IMPORT_CAUSE]
VOLTAGE_COLUMNS: Final = [Column.VOLTAGE_MIN_MPU, Column.VOLTAGE_MAX_MPU]


class HistoryRows(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """One finished period of some elements. A head sends it to each replica of its group."""

    axis: Axis
    start_s: int  # Unix time
    ids: Int64Array
    values: Int32Array  # (columns, elements)


class HistoryQuery(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Asks a node for the periods that start from `since_s` and before `until_s`."""

    query_id: int
    axis: Axis
    element_id: int
    since_s: int
    until_s: int


class HistoryReply(msgspec.Struct, frozen=True, array_like=True, tag=True):
    query_id: int
    start_s: Int64Array
    values: Int32Array  # (columns, periods)


HistoryMessage = HistoryRows | HistoryQuery | HistoryReply


class HistoryRow(msgspec.Struct, frozen=True):
    """One period. Its figures cover `observed_s` only, and are null in a gap."""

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


class HistoryView(msgspec.Struct, frozen=True):
    """One row for each finished period. A gap may be stored on one of `unreachable_nodes`."""

    rows: list[HistoryRow]
    unreachable_nodes: list[int]
