"""A polled battery's readings, and its power in a block.

A block's term is a change from the baseline, but a control states an absolute power. So a battery
serves blocks only once its client has shown a setpoint mode, its state of charge, and the battery's
own power. The baseline is that power outside a block. Inside one it is self-consumption, if the
battery followed that before, and otherwise its last free power.
"""

import math
import zlib
from collections.abc import Mapping
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from cellvpp.gateways.csip_aus.homes import POWER_TOLERANCE_W, find_block_readings
from cellvpp.leases.terms import LeaseClass
from cellvpp.numerics.arrays import EXPORT, IMPORT, UNKNOWN, Float64Array

# Values of the column `battery_mode`.
NO_MODE: Final = 0
FIXED_POWER_MODE: Final = 1  # `opModFixedW`
STORAGE_TARGET_MODE: Final = 2  # `opModStorageTargetW`

DEFAULT_RESERVE_FRACTION: Final = 0.1  # of a battery that has sent no `setMinWh`
_MIN_POWER_W: Final = 200  # above a meter's error and an inverter's own consumption
_HEADROOM_W: Final = (
    2 * POWER_TOLERANCE_W
)  # so that a reading shows that no limit hides solar power
_MIN_CHARGE_TIMEOUT_S: Final = 660.0  # clients send their status every 5 minutes
_NO_METER: Final = -1


def select_battery_power_w(row: np.void, powers_w: Mapping[str, float]) -> float:
    """Return the battery's part of `powers_w`, which is by device meter, or NaN.

    Beside solar power, the battery's meter is the only one that has drawn power. After a client
    has drawn new mRIDs, it is also the only one that shows the power of a block that it holds.
    """
    rating_w, installed_w = row["battery_rating_w"], row["installed_w"]
    if not rating_w or installed_w[IMPORT] > rating_w:  # a charger draws power too
        return math.nan
    if installed_w[EXPORT] == rating_w:
        return sum(powers_w.values())
    by_id = {zlib.crc32(mrid.encode()): power_w for mrid, power_w in powers_w.items()}
    if drawing_ids := [meter_id for meter_id, power_w in by_id.items() if power_w < -_MIN_POWER_W]:
        row["battery_meter_id"] = drawing_ids[0] if len(drawing_ids) == 1 else _NO_METER
    elif row["battery_meter_id"] not in (_NO_METER, *by_id):
        is_held = row["served_block_spans_s"][:, 1] > row["reading_s"]
        targets_w = row["served_block_battery_w"][is_held]
        targets_w = targets_w[targets_w > 2 * _MIN_POWER_W]
        ids = [key for key, each_w in by_id.items() if any(abs(targets_w - each_w) <= _MIN_POWER_W)]
        if len(ids) == 1 < len(by_id):
            row["battery_meter_id"] = ids[0]
    return by_id.get(int(row["battery_meter_id"]), math.nan) if len(by_id) > 1 else math.nan


def compute_energies_wh(rows: NDArray[np.void] | np.void) -> tuple[Any, Any]:
    """Return the energy above the reserve, and the room for more. Both are NaN if unknown."""
    energy_wh = rows["charge_fraction"] * rows["battery_capacity_wh"]
    return np.maximum(energy_wh - rows["reserve_wh"], 0), rows["battery_capacity_wh"] - energy_wh


def compute_range_w(rows: NDArray[np.void] | np.void) -> Float64Array:
    """Return the fastest charge, which is negative, and the fastest discharge."""
    stored_wh, storable_wh = compute_energies_wh(rows)
    rates_w = rows["battery_rates_w"]
    return np.array(
        [-rates_w[..., IMPORT] * (storable_wh > 0), rates_w[..., EXPORT] * (stored_wh > 0)], float
    )


def record_baseline(row: np.void, terms: LeaseClass) -> None:
    """Update the baseline from the reading in `row`, and drop an outdated state of charge."""
    # `reading_s` can be that of an older voltage.
    battery_w, end_s = row["battery_w"], max(row["reading_s"], row["newest_reading_s"])
    if math.isnan(battery_w):
        return
    timeout_s = max(2 * terms.renewal_s, _MIN_CHARGE_TIMEOUT_S)
    if abs(battery_w) > _MIN_POWER_W and end_s > row["charge_fraction_s"] + timeout_s:
        row["charge_fraction"] = math.nan
    range_w = compute_range_w(row)
    site_w = row["site_export_w"] if row["is_reading_complete"] else math.nan
    self_consumption_w = np.clip(battery_w - site_w, *range_w)
    if not find_block_readings(row, row["reading_s"] - row["reading_duration_s"], end_s):
        row["is_self_consuming"] = abs(self_consumption_w - battery_w) <= _MIN_POWER_W
        row["baseline_battery_w"] = battery_w
    elif row["is_self_consuming"] and not math.isnan(self_consumption_w):
        row["baseline_battery_w"] = self_consumption_w
    else:
        row["baseline_battery_w"] = np.clip(row["baseline_battery_w"], *range_w)


def compute_sustained_w(
    row: np.void, span_s: tuple[float, float], earlier_blocks: list[tuple[float, float, float]]
) -> float:
    """Return the highest discharge that keeps the reserve until the end of `span_s`.

    From its state of charge until that span, the battery is taken to discharge at its last reading.
    From the first to the last of the blocks that it holds and `earlier_blocks` (start, end, power),
    it is taken to discharge at their highest power.
    """
    start_s, end_s = span_s
    spans_s, charge_s = row["served_block_spans_s"], row["charge_fraction_s"]
    # A control that replaces a running block starts at its fetch, but `block_period_s` does not.
    held_blocks = [
        (min(span[0], row["block_period_s"][0]), span[1], power_w)
        for span, power_w in zip(spans_s, row["served_block_battery_w"], strict=True)
        if span[0] < start_s and span[1] > charge_s
    ]
    free_w = np.nanmax([0, row["battery_w"]])
    used_ws = free_w and free_w * (start_s - charge_s)
    if blocks := [block for block in (*held_blocks, *earlier_blocks) if block[2] > free_w]:
        starts_s, ends_s, powers_w = zip(*blocks, strict=True)
        duration_s = min(max(ends_s), start_s) - max(min(starts_s), charge_s)
        used_ws += (max(powers_w) - free_w) * max(duration_s, 0)
    return float(max(3600 * compute_energies_wh(row)[0] - used_ws, 0) / max(end_s - start_s, 1))


def plan_target_w(
    row: np.void, change_w: int, export_w: int, import_w: int, sustained_w: float
) -> int | None:
    """Return the battery's power for `change_w`, as far as the last reading leaves room for it."""
    baseline_w = row["baseline_battery_w"]
    if change_w == UNKNOWN or row["battery_mode"] == NO_MODE or math.isnan(baseline_w):
        return None
    solar_w, load_w = np.nan_to_num([row["device_export_w"] - row["battery_w"], row["last_load_w"]])
    headroom_w = _HEADROOM_W * (row["installed_w"][EXPORT] > row["battery_rating_w"])
    minimum_w, maximum_w = compute_range_w(row)
    lowest_w = max(minimum_w, -max(import_w - load_w, 0) - solar_w)
    highest_w = min(maximum_w, sustained_w, export_w + load_w - solar_w - headroom_w)
    target_w = np.clip(baseline_w + change_w, lowest_w, highest_w)
    return round(target_w) if (target_w - baseline_w) * change_w > 0 else None
