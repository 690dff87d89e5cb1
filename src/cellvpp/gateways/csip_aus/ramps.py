"""Bounds the limits that applied during a home's reading, while its client ramps between them.

Only reports use these bounds, so no capacity is released here. Limits are export and import.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cellvpp.gateways.csip_aus.homes import POWER_TOLERANCE_W, find_block_readings
from cellvpp.numerics.arrays import EXPORT, Float64Array


def get_followed_limits_w(rows: NDArray[np.void], now_s: float) -> Float64Array:
    """Return the limits of each home's started control, or else of its default, (homes, 2)."""
    is_lapsed = (rows["started_expiry_s"] <= now_s)[:, None]
    default_w = rows["served_default_w"].astype(float)
    default_w[~rows["served_is_energised"], EXPORT] = -1
    return np.where(is_lapsed, default_w, rows["started_limits_w"])


def record_started_limits(
    row: NDArray[np.void], limits_w: NDArray[Any], start_s: float, expiry_s: float, ramp_s: float
) -> None:
    """Make `limits_w`, of shape (2,), the started limits of `row`, of shape (1,)."""
    # A home's first control arrives with its first default. Until then its limits were 0.
    followed_w, start_w = get_followed_limits_w(row, start_s), row["ramp_start_w"]
    ramped_w = start_w.clip(0) + _compute_least_rise_w(row, start_s, ramp_s)
    row["previous_limits_w"] = np.minimum(followed_w, start_w)
    is_first = row["started_s"][0] == -np.inf
    row["ramp_start_w"] = np.minimum(followed_w, start_w if is_first else ramped_w)
    if (old_expiry_s := row["started_expiry_s"][0]) <= start_s:
        record_replaced_limits(row, row["started_limits_w"][0], limits_w, old_expiry_s, ramp_s)
    record_replaced_limits(row, followed_w[0], limits_w, start_s, ramp_s)
    row["started_s"], row["started_expiry_s"], row["started_limits_w"] = start_s, expiry_s, limits_w
    if (abs(limits_w - followed_w) > POWER_TOLERANCE_W).any():
        row["limit_changed_s"] = start_s


def record_replaced_limits(
    row: NDArray[np.void], old_w: NDArray[Any], new_w: NDArray[Any], end_s: float, ramp_s: float
) -> None:
    """Append `old_w` to the history in `row`, of shape (1,), unless `new_w` is at least as high.

    The oldest entry is merged into the next while it can affect the reading.
    """
    if (new_w >= old_w).all():
        return
    limits_w, times_s = row["replaced_limits_w"][0], row["replaced_s"][0]
    if _compute_settled_s(row, ramp_s).item() < times_s[0]:
        limits_w[1], times_s[1] = limits_w[:2].max(axis=0), times_s[:2].max()
    limits_w[:], times_s[:] = np.vstack([limits_w[1:], old_w]), np.append(times_s[1:], end_s)


def record_fetched_blocks(
    row: np.void, blocks_w: list[tuple[int, int, float]], replaced_s: float
) -> None:
    """End the earlier entries of `fetched_blocks_w` by `replaced_s`, and append one for `blocks_w`.

    The oldest entry is merged into the next while it can affect the reading.
    """
    entries_w, times_s = row["fetched_blocks_w"], row["fetched_blocks_s"]
    times_s[:] = times_s.clip(max=replaced_s)
    if not blocks_w:
        return
    if row["reading_s"] - row["reading_duration_s"] < times_s[0]:
        entries_w[1] = entries_w[:2].min(axis=0)
    entries_w[:] = np.vstack([entries_w[1:], np.min(blocks_w, axis=0)])
    times_s[:] = np.append(times_s[1:], np.inf)


def compute_lowest_blocks_w(rows: NDArray[np.void]) -> Float64Array:
    """Return the minimum of `fetched_blocks_w` since each home's reading began, (homes, 3)."""
    start_s = rows["reading_s"] - rows["reading_duration_s"]
    is_recent = start_s[:, None] < rows["fetched_blocks_s"]
    return np.asarray(np.where(is_recent[..., None], rows["fetched_blocks_w"], np.inf).min(axis=1))


def compute_peak_limits_w(rows: NDArray[np.void], now_s: float, ramp_s: float) -> Float64Array:
    """Return the highest limits since each home's reading began, (homes, 2).

    A limit applies until the ramp to a lower one has ended, `ramp_s` after the change.
    """
    settled_s = _compute_settled_s(rows, ramp_s)
    replaced_w = rows["replaced_limits_w"] * (settled_s < rows["replaced_s"])[..., None]
    started_w = rows["started_limits_w"] * (settled_s < rows["started_expiry_s"][:, None])
    followed_w = get_followed_limits_w(rows, now_s)
    return np.asarray(np.max([replaced_w.max(axis=1), started_w, followed_w], axis=0))


def compute_lowest_limits_w(
    rows: NDArray[np.void], no_generation_w: Float64Array, now_s: float, ramp_s: float
) -> Float64Array:
    """Return the lowest limits during the period of each home's reading, (homes, 2).

    A reading is an average, so a home at or above these may have been curtailed. A negative export
    limit is served as no generation, so it becomes `no_generation_w`, the net export without any.
    """
    end_s = np.maximum(rows["reading_s"], rows["newest_reading_s"])
    start_s = rows["reading_s"] - rows["reading_duration_s"]
    previous_w, ramp_start_w, followed_w, block_w = limits_w = np.array(
        [
            rows["previous_limits_w"],
            rows["ramp_start_w"],
            get_followed_limits_w(rows, now_s),
            compute_lowest_blocks_w(rows)[:, :2],
        ]
    )
    np.copyto(limits_w[..., EXPORT], no_generation_w, where=limits_w[..., EXPORT] < 0)
    with np.errstate(invalid="ignore"):  # a home may have had neither a reading nor a control
        rise_w = _compute_least_rise_w(rows, start_s, ramp_s)
    ramped_w = np.minimum(followed_w, ramp_start_w + rise_w)
    ramped_w[end_s < rows["started_s"]] = np.inf
    previous_w[~(start_s < rows["started_s"])] = np.inf
    block_w[~find_block_readings(rows, start_s, end_s)] = np.inf
    return np.asarray(np.min([previous_w, ramped_w, block_w], axis=0))


def _compute_settled_s(rows: NDArray[np.void], ramp_s: float) -> Float64Array:
    """Return the time after which a limit must have ended to affect each reading, (homes, 1)."""
    return np.asarray(rows["reading_s"] - rows["reading_duration_s"] - ramp_s)[:, None]


def _compute_least_rise_w(
    rows: NDArray[np.void], time_s: Float64Array | float, ramp_s: float
) -> Float64Array:
    """Return how far each home's limits have ramped up since `started_s`, (homes, 1)."""
    ramp_fraction = np.nan_to_num((time_s - rows["started_s"]) / max(ramp_s, 1)).clip(0, 2)
    span_w = np.minimum(rows["installed_w"].max(axis=1), rows["ramp_span_w"])
    return np.asarray(span_w * ramp_fraction)[:, None]
