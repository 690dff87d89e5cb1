"""The health of a shard's cells: voltage extremes, lease counts and alarms."""

from collections.abc import Iterator
from itertools import chain, islice
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.alarms import AlarmTable
from cellvpp.control.cell.load_bound import find_excess_load
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.envelopes.hierarchy import CellModel
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.rows import sum_limits
from cellvpp.numerics.arrays import (
    UNKNOWN,
    BoolArray,
    Float32Array,
    Int32Array,
    Int64Array,
    UInt8Array,
)
from cellvpp.numerics.compiler import kernel
from cellvpp.protocol.gateway_frames import LAPSED, OFFLINE
from cellvpp.protocol.grid_health import MAX_LISTED_ALARM_COUNT, GridHealth

_VOLTAGE_RESOLUTION_PU: Final = 0.001


class CellHealth(NamedTuple):
    """One row per cell."""

    voltage_pu: Float32Array  # (cells, 2) lowest and highest; NaN if no home is online
    leased_w: Int64Array  # (cells, 2) the sums of the limits
    alarms: dict[str, BoolArray]


def assess_cells(
    telemetry: TelemetryStore,
    limits_w: Int32Array,
    model: CellModel,
    planning: Planning,
    cell: int | None = None,
) -> CellHealth:
    """Assess every cell of the shard, or only `cell`."""
    start, stop = (0, len(telemetry.home_counts)) if cell is None else (cell, cell + 1)
    home_start = telemetry.table.home_start[start : stop + 1]
    lowest_mpu, highest_mpu = telemetry.compute_voltage_range_mpu()
    voltage_pu = compute_voltage_extremes_pu(home_start, telemetry.status, highest_mpu)
    if lowest_mpu is not highest_mpu:
        lowest_pu = compute_voltage_extremes_pu(home_start, telemetry.status, lowest_mpu)
        voltage_pu[:, 0] = lowest_pu[:, 0]
    bound_kw = (
        float(planning.load_kw),
        float(planning.load_diversity_kw),
        float(planning.load_appliance_kw),
    )
    has_excess_load = find_excess_load(
        model.arrays.network, (start, stop), telemetry.status, telemetry.load_w, bound_kw
    )
    tolerance_pu = _VOLTAGE_RESOLUTION_PU / 2
    alarms = {
        "voltage is below the limit": voltage_pu[:, 0] < planning.voltage_min_pu - tolerance_pu,
        "voltage is above the limit": voltage_pu[:, 1] > planning.voltage_max_pu + tolerance_pu,
        "uncontrolled load is above the planning bound": has_excess_load,
    }
    leased_w = sum_limits(home_start, limits_w).T.astype(np.int64, order="C")
    return CellHealth(voltage_pu, leased_w, alarms)


def summarise_health(
    health: CellHealth, telemetry: TelemetryStore, alarms: AlarmTable, budget_w: Int64Array
) -> GridHealth:
    """Return the figures that a cell head sends to its feeders."""
    has_alarm = np.any([*health.alarms.values(), alarms.find_affected_cells()], axis=0)

    def describe_alarms() -> Iterator[str]:
        yield from alarms.describe_gateway_alarms()
        for cell in np.flatnonzero(has_alarm).tolist():
            texts = (text for text, is_raised in health.alarms.items() if is_raised[cell])
            for text in chain(texts, alarms.describe_cell_alarms(cell)):
                yield f"cell {alarms.shard.cells[cell]}: {text}"

    offline_count, lapsed_count = (
        telemetry.count_homes(telemetry.status == status).astype(np.int64)
        for status in (OFFLINE, LAPSED)
    )
    return GridHealth(
        health.voltage_pu,
        budget_w,
        health.leased_w,
        leased_home_count=telemetry.home_counts - offline_count - lapsed_count,
        lapsed_home_count=lapsed_count,
        alarm_cell_count=has_alarm.astype(np.int64),
        alarms=list(islice(describe_alarms(), MAX_LISTED_ALARM_COUNT)),
    )


@kernel
def compute_voltage_extremes_pu(
    home_start: Int32Array, status: UInt8Array, voltage_mpu: Int32Array
) -> Float32Array:
    """Return each cell's lowest and highest voltage, over the homes that are online."""
    cell_count = len(home_start) - 1
    extremes_pu = np.empty((cell_count, 2), np.float32)
    for cell in range(cell_count):
        lowest, highest = 32_767, 0
        for home in range(np.uint32(home_start[cell]), np.uint32(home_start[cell + 1])):
            voltage = voltage_mpu[home]
            is_known = (status[home] != OFFLINE) & (voltage != UNKNOWN)
            lowest = min(lowest, voltage if is_known else 32_767)
            highest = max(highest, voltage * is_known)
        scale = _VOLTAGE_RESOLUTION_PU if highest else np.nan
        extremes_pu[cell, 0], extremes_pu[cell, 1] = lowest * scale, highest * scale
    return extremes_pu
