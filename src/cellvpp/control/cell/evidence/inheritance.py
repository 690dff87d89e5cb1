"""Estimates the setpoints that previous heads have sent, from the cells' logged commands.

The log does not say which home had which part. Each is expected to hold a part in proportion to
its ratings, but one gateway's homes may hold all of a cell's command, up to their ratings.
"""

import math
from itertools import pairwise

import numpy as np

from cellvpp.control.cell.recent_commands import CommandRange
from cellvpp.control.cell.state import CellState
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import Float64Array, Int32Array, Int64Array
from cellvpp.protocol.timing import Timing


def estimate_setpoints_w(
    state: CellState, register: Register, home_counts: Int32Array, timing: Timing
) -> Float64Array:
    """Return each home's expected, lowest and highest setpoint, in shape (3, homes)."""
    ratings_w, recent = _compute_ratings_w(state, register), state.recent_commands
    cells = np.arange(len(home_counts)).repeat(home_counts)
    gateways = np.unique(register.gateway, return_inverse=True)[1]
    groups = np.unique(gateways * len(home_counts) + cells, return_inverse=True)[1]
    count = _count_unexpired_dispatches(recent.ranges, timing)
    ranges, setpoints_w = recent.ranges[-count:], np.zeros((3, len(cells)))
    if recent.band_w is not None:
        low_w = np.min([each.low_w for each in ranges], axis=0)
        high_w = np.max([each.high_w for each in ranges], axis=0)
        for kind, rating_w in enumerate(ratings_w):
            setpoints_w[0] += _divide_by_rating(recent.band_w[cells, kind], rating_w, cells)
            bounds_w = np.array([low_w[cells, kind], high_w[cells, kind]])
            setpoints_w[1:] += _divide_by_rating(bounds_w, rating_w, groups)
    if totals_w := [total_w for _, total_w in state.history][-count : -len(ranges) or None]:
        known_low_w = min((each.low_w.sum() for each in ranges), default=0)
        known_high_w = max((each.high_w.sum() for each in ranges), default=0)
        excess_w = [min(min(totals_w) - known_low_w, 0)], [max(max(totals_w) - known_high_w, 0)]
        setpoints_w[1:] += _divide_by_rating(np.array(excess_w), ratings_w.sum(axis=0), gateways)
    return setpoints_w


def _compute_ratings_w(state: CellState, register: Register) -> Int32Array:
    """Return the largest change of each device that may hold a setpoint: (kinds, homes)."""
    may_hold = ~register.is_polled
    if state.shares and state.shares.added_homes is not None:
        may_hold[state.shares.added_homes] = False  # any other home may have opted out since
    else:
        may_hold &= ~register.is_opted_out
    # A battery can go from charging at its rating to discharging at it.
    return np.array([2 * register.battery_w, register.ev_charger_w, register.solar_w]) * may_hold


def _count_unexpired_dispatches(ranges: list[CommandRange], timing: Timing) -> int:
    """Count the dispatches that devices may still follow, if the newest has just started.

    A retry renews a dispatch until its successor is accepted. Wall clocks may differ or step, so
    no gap between two dispatches counts for more than an interval, which an unknown gap does.
    """
    interval_s, count = timing.dispatch_interval_s, 2
    remaining_s = timing.target_validity_s + timing.margins.settle_s
    for newer, older in pairwise(each.accepted_at for each in reversed(ranges)):
        gap_s = (newer - older).total_seconds() if newer and older else interval_s
        remaining_s -= min(max(gap_s, 0), interval_s)
        if remaining_s <= 0:
            return count
        count += 1
    return count + math.ceil(remaining_s / interval_s) - 1


def _divide_by_rating(
    total_w: Int32Array, rating_w: Int32Array, groups: Int64Array
) -> Float64Array:
    """Return each home's part of its group's `total_w` (..., homes), up to its `rating_w`."""
    fractions = total_w / np.bincount(groups, rating_w).clip(1)[groups]
    return np.asarray(fractions.clip(-1, 1) * rating_w)
