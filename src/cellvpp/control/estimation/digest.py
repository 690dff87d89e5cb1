"""Carries a cell head's estimate through a failover, in a log entry of bounded size.

The digest keeps totals and the distribution of lease expiries, but not which home has which.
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
    holders: Holders,
    homes: Int64Array,
    default_export_w: Int64Array,
    lapse_change_w: Int64Array,
    now_s: float,
    baseline_memory_s: float,
) -> HomeDigest:
    """Describe the unreachable `homes`, in cohorts of equal size in the order of their lapse."""
    recent = homes[holders.sent_lease_expiry_s[homes] + baseline_memory_s > now_s]
    recent = recent[np.argsort(holders.sent_lease_expiry_s[recent], kind="stable")]
    cohorts = _assign_cohorts(len(recent), min(len(recent), MAX_COHORT_COUNT))
    expiry_sums_s = np.bincount(cohorts, holders.sent_lease_expiry_s[recent] - now_s)
    return HomeDigest(
        default_export_w.astype(np.int32),
        lapse_change_w.astype(np.int32),
        len(homes) - len(recent),
        len(recent),
        int(holders.lapse_change_w[recent].sum()),
        expiry_sums_s / np.bincount(cohorts),
    )


def has_changed(digest: HomeDigest, logged: HomeDigest | None) -> bool:
    if logged is None or digest.recent_count or logged.recent_count:
        return True
    totals_w, logged_w = np.array(
        [(entry.default_export_w, entry.lapse_change_w) for entry in (digest, logged)]
    )
    has_moved = (
        np.abs(totals_w - logged_w).sum() > MATERIAL_BASELINE_CHANGE * np.abs(totals_w).sum()
    )
    return bool(has_moved) or digest.expired_count != logged.expired_count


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
    home_change_w: Float64Array,
    logged_s: float,
    lease_duration_s: Float64Array,
) -> None:
    """Set the leases of the unreachable `homes`. Any beyond the digest's count were leased."""
    homes = homes[np.argsort(homes * _GOLDEN_RATIO % 1)]  # spreads each cohort over the cells
    logged_count = digest.expired_count + digest.recent_count
    fraction = min(len(homes) / max(logged_count, 1), 1)
    recent, expired, leased = np.split(homes, [round(fraction * digest.recent_count), logged_count])
    expiry_s = logged_s + digest.expiry_s[_assign_cohorts(len(recent), len(digest.expiry_s))]
    total_w, divided_w = fraction * digest.recent_lapse_change_w, home_change_w[recent]
    weights = np.abs(divided_w) + 1
    recent_w = divided_w + (total_w - divided_w.sum()) * weights / max(weights.sum(), 1)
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
