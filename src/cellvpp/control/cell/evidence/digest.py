"""Carries a cell head's estimate through a failover, in a log entry of bounded size.

The digest keeps totals by cell and the distribution of expiries, but not which home has which.
"""

from typing import Final

import numpy as np

from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.market.clearing import RELATIVE_TOLERANCE
from cellvpp.numerics.arrays import Float64Array, Int32Array, Int64Array
from cellvpp.protocol.entries import HomeDigest

MAX_COHORT_COUNT: Final = 64  # about one for each round of `baseline_memory_s`
_GOLDEN_RATIO: Final = (1 + 5**0.5) / 2


def create_digest(
    default_export_w: Int64Array,
    lapse_change_w: Int64Array,
    unreachable_columns: list[Int64Array],
    expiry_s: Float64Array,
) -> HomeDigest:
    """The recent homes' `expiry_s` become cohorts of equal size, in the order of their lapse."""
    cohorts = _assign_cohorts(len(expiry_s), min(len(expiry_s), MAX_COHORT_COUNT))
    expired_counts, recent_counts, recent_change_w = np.array(unreachable_columns, np.int32)
    return HomeDigest(
        default_export_w.astype(np.int32),
        lapse_change_w.astype(np.int32),
        expired_counts,
        recent_counts,
        recent_change_w,
        np.bincount(cohorts, np.sort(expiry_s)) / np.bincount(cohorts),
    )


def has_changed(digest: HomeDigest, logged: HomeDigest | None) -> bool:
    if logged is None or digest.recent_counts.any() or logged.recent_counts.any():
        return True
    totals_w, logged_w = np.array(
        [(entry.default_export_w, entry.lapse_change_w) for entry in (digest, logged)]
    )
    has_moved = np.abs(totals_w - logged_w).sum() > RELATIVE_TOLERANCE * np.abs(totals_w).sum()
    return bool(has_moved or (digest.expired_counts != logged.expired_counts).any())


def expand_digest(
    digest: HomeDigest,
    telemetry: TelemetryStore,
    solar_w: Int32Array,
    lease_s: Float64Array,
    homes: Int64Array,
) -> tuple[Float64Array, Float64Array, Float64Array]:
    """Return the lapse change of the unreachable `homes`, and their earliest and latest expiry.

    In a cell with fewer than were logged, the recent ones have returned. Any more were leased, for
    at most the cell's `lease_s`. Times count from the digest.
    """
    # A lapse that lowers export is divided by solar rating.
    cells = np.arange(len(lease_s)).repeat(telemetry.home_counts)
    weights = np.where(digest.lapse_change_w[cells] < 0, np.maximum(solar_w, 1), 1)
    change_w = digest.lapse_change_w[cells] * weights / np.bincount(cells, weights)[cells]
    change_w, cells = change_w[homes], cells[homes]
    ranks = np.lexsort((homes * _GOLDEN_RATIO % 1, cells)).argsort()
    ranks -= cells.searchsorted(cells) + digest.expired_counts[cells]
    earliest_s, latest_s = np.where(ranks < 0, -np.inf, [np.zeros(len(homes)), lease_s[cells]])
    recent = np.flatnonzero((ranks >= 0) & (ranks < digest.recent_counts[cells]))
    # Homes that were cut off together lapse in the order of their lease durations.
    recent = recent[np.lexsort((homes[recent] * _GOLDEN_RATIO % 1, latest_s[recent]))]
    cohorts = _assign_cohorts(len(recent), len(digest.expiry_s))
    earliest_s[recent] = latest_s[recent] = digest.expiry_s[cohorts]
    cells, weights = cells[recent], np.abs(change_w[recent]) + 1
    error_w = digest.recent_lapse_change_w[cells] / digest.recent_counts[cells] - change_w[recent]
    change_w[recent] += (
        weights * np.bincount(cells, error_w)[cells] / np.bincount(cells, weights)[cells]
    )
    return change_w * (ranks >= 0), earliest_s, latest_s


def _assign_cohorts(home_count: int, cohort_count: int) -> Int64Array:
    return np.arange(home_count) * cohort_count // max(home_count, 1)
