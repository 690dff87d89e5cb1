"""The kernels with which a new head divides the logged sums of each group among its homes."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.evidence.arrays import Commands, Evidence, create_evidence
from cellvpp.market.offers import DOWN, UP
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    KIND_COUNT,
    SOLAR,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel, kernel

_LEASE_MARGIN: Final = 1.1  # of a lease over its lapse change, so that weather can raise that

_Ratings = tuple[Int32Array, Int32Array, Int32Array]  # by kind, each of shape (homes,)


class Groups(NamedTuple):
    """Shapes are (groups,)."""

    is_known: BoolArray  # the log has its sums
    earliest_expiry_s: Float64Array
    expected_expiry_s: Float64Array
    latest_expiry_s: Float64Array
    lapse_change_w: Float64Array


def compile_restoration_kernels() -> None:
    """Only a head with a predecessor needs them."""
    groups, flags, zeros = np.zeros(0, np.int32), np.zeros(0, np.bool_), np.zeros(0)
    limits_w = np.zeros((2, 0), np.int32)
    evidence, ratings_w = create_evidence(limits_w), (limits_w[0],) * 3
    restore_leases(
        groups, Groups(flags, zeros, zeros, zeros, zeros), flags, (limits_w,) * 4, evidence
    )
    sum_ratings(groups, 0, ratings_w, flags)
    fractions = np.zeros((3, 0, KIND_COUNT))
    restore_commands(
        (groups, flags, flags), ratings_w, fractions, (zeros, zeros), evidence.commands
    )


@kernel
def restore_leases(
    home_groups: Int32Array,
    groups: Groups,
    is_listed: BoolArray,
    limits: tuple[Int32Array, Int32Array, Int32Array, Int32Array],
    evidence: Evidence,
) -> None:
    """Give each home a lease, and a reading with its part of its group's lapse change.

    `limits` has the sent limits, the defaults, the charges and the installed powers, each of shape
    (2, homes). A home that `is_listed` is logged on its own, and has no part.
    """
    (limits_w, defaults_w, charges_w, installed_w), (_, leases, readings, _) = limits, evidence
    weights, totals = np.empty(len(home_groups), np.int32), np.zeros(len(groups.is_known), np.int64)
    for home, group in enumerate(home_groups):
        leases.earliest_expiry_s[home] = groups.earliest_expiry_s[group]
        leases.expected_expiry_s[home] = groups.expected_expiry_s[group]
        leases.latest_expiry_s[home] = groups.latest_expiry_s[group]
        for direction, side in ((UP, IMPORT), (DOWN, EXPORT)):
            range_w, margin_w = (
                installed_w[side, home],
                charges_w[side, home] - defaults_w[side, home],
            )
            leases.lapse_range_w[direction, home] = (
                min(margin_w, range_w) if groups.is_known[group] else range_w
            )
        direction = DOWN if groups.lapse_change_w[group] < 0 else UP
        weights[home] = max(leases.lapse_range_w[direction, home], 1) * (not is_listed[home])
        totals[group] += weights[home]
    for home, group in enumerate(home_groups):
        change_w = groups.lapse_change_w[group] * weights[home] / max(totals[group], 1)
        for side, sign in ((EXPORT, -1), (IMPORT, 1)):
            readings.default_w[side, home] = default_w = max(defaults_w[side, home], 0)
            needed_w = sign * _LEASE_MARGIN * change_w
            leases.margin_w[side, home] = max(limits_w[side, home] - default_w, needed_w, 0)
        export_w, import_w = readings.default_w[EXPORT, home], readings.default_w[IMPORT, home]
        readings.preferred_w[SOLAR, home] = np.rint(
            (-import_w if change_w > 0 else export_w) - change_w
        )


@kernel
def sum_ratings(
    home_groups: Int32Array, group_count: int, ratings_w: _Ratings, is_counted: BoolArray
) -> Int64Array:
    """Return the sums in shape (groups, kinds)."""
    sums_w = np.zeros((group_count, KIND_COUNT), np.int64)
    for home, group in enumerate(home_groups):
        for kind in range(KIND_COUNT):
            sums_w[group, kind] += ratings_w[kind][home] * is_counted[home]
    return sums_w


@borrowing_kernel
def restore_commands(
    homes: tuple[Int32Array, BoolArray, BoolArray],
    ratings_w: _Ratings,
    fractions: Float64Array,
    expiries_s: tuple[Float64Array, Float64Array],
    commands: Commands,
) -> None:
    """`homes` has each home's group, and marks those that may hold setpoints, and the unlisted.

    `fractions` (3, groups, kinds) of the ratings are held, and are the two ends of the range.
    `expiries_s` has each group's expiry of the held setpoints, and of the newest.
    """
    (home_groups, may_hold, is_unlisted), (held_s, sent_s) = homes, expiries_s
    for home, group in enumerate(home_groups):
        if is_unlisted[home]:
            commands.held_w[home] = _scale_ratings(ratings_w, home, fractions[0, group])
            commands.held_expiry_s[home] = held_s[group]
        if may_hold[home]:
            low_w = _scale_ratings(ratings_w, home, fractions[1, group])
            high_w = _scale_ratings(ratings_w, home, fractions[2, group])
            commands.low_w[home] = min(commands.low_w[home], low_w)
            commands.high_w[home] = max(commands.high_w[home], high_w)
            commands.sent_expiry_s[home] = max(commands.sent_expiry_s[home], sent_s[group])


@inline_kernel
def _scale_ratings(ratings_w: _Ratings, home: int, fractions: Float64Array) -> int:
    power_w = 0.0
    for kind in range(KIND_COUNT):
        power_w += fractions[kind] * ratings_w[kind][home]
    return int(np.rint(power_w))
