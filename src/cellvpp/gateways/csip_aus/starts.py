"""Records which limits a home follows. Only reports use them, so no capacity is released here.

served --"started" response--> started
       --no response---------> overdue: the lower of its caps and the previous ones may apply
"""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from cellvpp.gateways.csip_aus.homes import (
    HomeTable,
    compute_least_rise_w,
    get_followed_limits_w,
    record_replaced_limits,
)
from cellvpp.numerics.arrays import UNKNOWN, BoolArray, Int64Array

RESPONSE_TIMEOUT_S: Final = 2.0


def record_started_limits(
    row: NDArray[np.void], limits_w: NDArray[Any], start_s: float, expiry_s: float, ramp_s: float
) -> None:
    """Make `limits_w`, of shape (4,), the started limits of `row`, of shape (1,)."""
    # A home's first control arrives with its first default. Until then its limits were 0.
    followed_w, start_w = get_followed_limits_w(row, start_s), row["ramp_start_w"]
    ramped_w = start_w.clip(0) + compute_least_rise_w(row, start_s, ramp_s)
    row["previous_limits_w"] = np.minimum(followed_w, start_w)
    is_first = row["started_s"][0] == -np.inf
    row["ramp_start_w"] = np.minimum(followed_w, start_w if is_first else ramped_w)
    new_w = limits_w[:2]
    if (old_expiry_s := row["started_expiry_s"][0]) <= start_s:
        record_replaced_limits(row, row["started_limits_w"][0, :2], new_w, old_expiry_s, ramp_s)
    record_replaced_limits(row, followed_w[0, :2], new_w, start_s, ramp_s)
    row["started_s"], row["started_expiry_s"], row["started_limits_w"] = start_s, expiry_s, limits_w
    if (get_followed_limits_w(row, start_s) != followed_w)[0, 2:].any():
        row["cap_changed_s"] = start_s


def find_overdue_responses(rows: NDArray[np.void], now_s: float) -> BoolArray:
    """Mark the homes whose newest control is live, and should have had its response by now."""
    is_due = (rows["pending_s"] + RESPONSE_TIMEOUT_S <= now_s) | (
        rows["pending_s"] < rows["newest_reading_s"]
    )
    return np.asarray(is_due & (now_s < rows["pending_expiry_s"]))


def assume_overdue_caps(homes: HomeTable, indices: Int64Array, now_s: float) -> None:
    """Add the caps of each overdue control to the started limits, if they are lower.

    The export and import limits stay as they were, and last no longer than they would have.
    """
    indices = indices[homes.rows["pending_expiry_s"][indices] > now_s]
    rows = homes.rows[indices]
    limits_w = get_followed_limits_w(rows, now_s)
    caps_w = np.where(rows["pending_caps_w"] == UNKNOWN, np.inf, rows["pending_caps_w"])
    is_assumed = find_overdue_responses(rows, now_s) & (caps_w < limits_w[:, 2:]).any(axis=1)
    limits_w[:, 2:] = np.minimum(limits_w[:, 2:], caps_w)
    limits_w[np.isinf(limits_w)] = UNKNOWN
    for home, assumed_w in zip(indices[is_assumed], limits_w[is_assumed], strict=True):
        row = homes.rows[home : home + 1]
        start_s, expiry_s = row["pending_s"][0], row["started_expiry_s"][0]
        if expiry_s <= now_s:
            start_s, expiry_s = max(start_s, expiry_s), row["pending_expiry_s"][0]
        record_started_limits(row, assumed_w, start_s, expiry_s, homes.terms.settle_s)
        if row["pending_s"][0] < start_s:  # the caps also applied before the lapse
            previous_w = row["previous_limits_w"][0, 2:]
            np.minimum(previous_w, get_followed_limits_w(row, start_s)[0, 2:], out=previous_w)
