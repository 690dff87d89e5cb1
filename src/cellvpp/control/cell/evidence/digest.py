"""Carries a cell head's estimate through a failover, in a log entry of bounded size.

The digest keeps totals by cell and the distribution of expiries, but not which home has which.
"""

from typing import Final

import numpy as np
from numpy.typing import ArrayLike

from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.estimation.spans import Holders
from cellvpp.market.clearing import RELATIVE_TOLERANCE
from cellvpp.market.offers import DOWN, UP, Offers, compute_default_export_w, sum_spans
from cellvpp.numerics.arrays import Float64Array, Int32Array, Int64Array
from cellvpp.protocol.entries import HomeDigest

MAX_COHORT_COUNT: Final = 64  # about one for each round of `baseline_memory_s`
_GOLDEN_RATIO: Final = (1 + 5**0.5) / 2


def create_digest(
    offers: Offers, unreachable_counts: Int64Array, recent: Holders, now_s: float
) -> HomeDigest:
    """The expiries of the `recent` homes become cohorts of equal size, in ascending order."""
    expiry_s = np.sort(recent.expected_expiry_s) - now_s
    cohorts = _assign_cohorts(len(expiry_s), min(len(expiry_s), MAX_COHORT_COUNT))
    counts, change_w = (
        np.bincount(recent.rows, weights, len(unreachable_counts)).astype(np.int32)
        for weights in (None, recent.lapse_change_w)
    )
    range_w = np.zeros((len(counts), 2))
    np.maximum.at(range_w[:, UP], recent.rows, recent.lapse_high_w)
    np.maximum.at(range_w[:, DOWN], recent.rows, -recent.lapse_low_w)
    return HomeDigest(
        default_export_w=compute_default_export_w(offers).astype(np.int32),
        lapse_change_w=(offers.lapse_change_w + offers.fallback_w).astype(np.int32),
        expired_counts=(unreachable_counts - counts).astype(np.int32),
        recent_counts=counts,
        recent_lapse_change_w=change_w,
        expiry_s=np.bincount(cohorts, expiry_s) / np.bincount(cohorts),
        recent_range_w=range_w.astype(np.int32),
    )


def has_changed(digest: HomeDigest, logged: HomeDigest | None) -> bool:
    if logged is None or digest.recent_counts.any() or logged.recent_counts.any():
        return True
    entries = digest, logged
    has_moved = _has_moved(*([each.default_export_w, each.lapse_change_w] for each in entries))
    return bool(has_moved or (digest.expired_counts != logged.expired_counts).any())


def expand_digest(
    digest: HomeDigest,
    telemetry: TelemetryStore,
    installed_w: Int32Array,
    margin_w: Int32Array,
    lease_s: Float64Array,
    homes: Int64Array,
) -> tuple[Float64Array, Int32Array, Float64Array, Float64Array]:
    """Return the lapse change of the unreachable `homes`, its range, and the ends of their expiry.

    In a cell with fewer than were logged, the recent ones have returned. Any more were leased, for
    at most the cell's `lease_s` and `margin_w` beyond their defaults. That and `installed_w` are
    up and down, for every home of the shard. Times count from the digest.
    """
    cells, range_w = telemetry.find_cells(homes), np.minimum(margin_w, installed_w)
    ranks = np.lexsort((homes * _GOLDEN_RATIO % 1, range_w[:, homes].any(axis=0), cells)).argsort()
    ranks -= cells.searchsorted(cells) + digest.expired_counts[cells]
    earliest_s, latest_s = np.where(ranks < 0, -np.inf, [np.zeros(len(homes)), lease_s[cells]])
    recent = np.flatnonzero((ranks >= 0) & (ranks < digest.recent_counts[cells]))
    # Homes that were cut off together lapse in the order of their lease durations.
    recent = recent[np.lexsort((homes[recent] * _GOLDEN_RATIO % 1, latest_s[recent]))]
    cohorts = _assign_cohorts(len(recent), len(digest.expiry_s))
    earliest_s[recent] = latest_s[recent] = digest.expiry_s[cohorts]
    leased_w = (digest.lapse_change_w - digest.recent_lapse_change_w).repeat(telemetry.home_counts)
    weights = np.where(leased_w < 0, range_w[DOWN], range_w[UP]).clip(1)
    weights[homes[recent]] = 1
    fractions = weights[homes] / sum_spans(weights, telemetry.table.home_start)[cells]
    change_w, range_w = leased_w[homes] * fractions, range_w[:, homes]
    counts = digest.recent_counts[cells := cells[recent]]
    change_w[recent] = digest.recent_lapse_change_w[cells] / counts
    range_w[:, recent] = installed_w[:, homes[recent]]
    if digest.recent_range_w is not None:  # since 0.4.0
        # Each has its part of the largest range, because another home may be the recent one.
        largest_w = digest.recent_range_w[cells].T
        range_w[:, recent] = range_w[:, recent].clip(largest_w // counts, largest_w)
    return change_w * (ranks >= 0), range_w * (ranks >= 0), earliest_s, latest_s


def _has_moved(powers_w: ArrayLike, logged_w: ArrayLike) -> bool:
    change_w = np.abs(np.subtract(powers_w, logged_w)).sum()
    return bool(change_w > RELATIVE_TOLERANCE * np.abs(powers_w).sum())


def _assign_cohorts(home_count: int, cohort_count: int) -> Int64Array:
    return np.arange(home_count) * cohort_count // max(home_count, 1)
