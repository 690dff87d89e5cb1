"""Carries a cell head's estimate through a failover, in a log entry of bounded size.

The digest keeps totals by cell and the distribution of expiries, but not which home has which.
"""

from typing import Final

import numpy as np

from cellvpp.arrays import Float64Array, Int32Array, Int64Array
from cellvpp.protocol.entries import HomeDigest
from cellvpp.protocol.forecast import Holders

MAX_COHORT_COUNT: Final = 64
# Baselines are logged again once they have moved by this fraction.
MATERIAL_BASELINE_CHANGE: Final = 0.02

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
    has_moved = (
        np.abs(totals_w - logged_w).sum() > MATERIAL_BASELINE_CHANGE * np.abs(totals_w).sum()
    )
    return bool(has_moved or (digest.expired_counts != logged.expired_counts).any())


def divide_lapse_change_w(
    digest: HomeDigest, home_counts: Int32Array, solar_w: Int32Array
) -> Float64Array:
    """Divide each cell's lapse change among its homes: by solar rating if it lowers export."""
    cells = np.repeat(np.arange(len(home_counts)), home_counts)
    weights = np.where(digest.lapse_change_w[cells] < 0, np.maximum(solar_w, 1), 1)
    return digest.lapse_change_w[cells] * (weights / np.bincount(cells, weights)[cells])


def expand_digest(
    digest: HomeDigest,
    holders: Holders,
    homes: Int64Array,
    cells: Int64Array,
    home_change_w: Float64Array,
    logged_s: float,
    lease_duration_s: Float64Array,
) -> None:
    """Set the leases of the unreachable `homes`, which are in the sorted `cells`.

    In a cell with fewer than were logged, the recent ones have returned. Any more were leased.
    """
    homes = homes[np.lexsort((homes * _GOLDEN_RATIO % 1, cells))]
    ranks = np.arange(len(homes)) - cells.searchsorted(cells) - digest.expired_counts[cells]
    is_leased = ranks >= digest.recent_counts[cells]
    is_recent = (ranks >= 0) & ~is_leased
    recent, expired, leased = homes[is_recent], homes[ranks < 0], homes[is_leased]
    cells, divided_w = cells[is_recent], home_change_w[recent]
    mean_w = digest.recent_lapse_change_w[cells] / digest.recent_counts[cells]
    weights = np.abs(divided_w) + 1
    weights /= np.bincount(cells, weights)[cells]
    recent_w = divided_w + np.bincount(cells, mean_w - divided_w)[cells] * weights
    # Homes that were cut off together lapse in the order of their lease durations.
    expiry_s = np.empty(len(recent))
    expiry_s[np.lexsort((recent * _GOLDEN_RATIO % 1, lease_duration_s[recent]))] = (
        logged_s + digest.expiry_s[_assign_cohorts(len(recent), len(digest.expiry_s))]
    )
    for group, confirmed_s, sent_s, change_w in (
        (recent, expiry_s, expiry_s, recent_w),
        (expired, -np.inf, -np.inf, 0),
        (leased, logged_s, logged_s + lease_duration_s[leased], home_change_w[leased]),
    ):
        holders.lapse_change_w[group] = np.round(change_w)
        holders.confirmed_lease_expiry_s[group] = confirmed_s
        holders.sent_lease_expiry_s[group] = sent_s


def _assign_cohorts(home_count: int, cohort_count: int) -> Int64Array:
    return np.arange(home_count) * cohort_count // max(home_count, 1)
