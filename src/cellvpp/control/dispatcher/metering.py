"""Sums the shards' meter readings of a dispatch."""

import math
from typing import Final

import numpy as np

from cellvpp.control.dispatcher.market import Market
from cellvpp.control.entries import Metered, Plan
from cellvpp.control.formatting import convert_to_mega
from cellvpp.control.messages import Metering
from cellvpp.control.views import Report
from cellvpp.market.offers import UNAVAILABLE_CELL_COUNT

MAX_UNMETERED_FRACTION: Final = 0.05  # of the homes; above it the net export is unknown


def sum_readings(
    market: Market, sequence: int, readings: dict[int, Metering], excused_feeders: list[int]
) -> Metered | None:
    """Return the sums, if they lack only `excused_feeders`."""
    is_missing = np.ones(len(market.cell_counts), np.bool_)
    is_missing[excused_feeders] = False
    power_w, home_count = np.zeros(2, np.int64), 0
    for shard, reading in readings.items():
        is_missing[market.feeders[shard]] &= ~reading.present
        power_w += reading.power_w[:, :2].sum(axis=0)
        home_count += int(reading.power_w[:, 2:].sum())
    if is_missing.any():
        return None
    change_w, net_export_w = power_w.tolist()
    unmetered_count = int(market.home_counts.sum()) - home_count
    # During a rolling upgrade, heads of 0.1.0 send their homes' power without a count.
    lacks_count = any(reading.power_w.shape[1] == 2 for reading in readings.values())
    if lacks_count or unmetered_count > MAX_UNMETERED_FRACTION * (home_count + unmetered_count):
        return Metered(sequence, convert_to_mega(change_w), math.nan)
    home_w = (net_export_w - change_w) / home_count + market.compute_mean_lapse_change_w()
    net_export_w += round(unmetered_count * home_w)
    return Metered(sequence, convert_to_mega(change_w), convert_to_mega(net_export_w))


def find_excused_feeders(plan: Plan | None, report: Report | None) -> list[int]:
    """Return the feeders that were unavailable before the plan, and had no share."""
    # A share of zero is a setpoint too, so a cell that failed after the plan counts.
    if plan and report and report.unavailable_cell_count <= plan.totals[UNAVAILABLE_CELL_COUNT]:
        return [feeder for feeder in report.affected_feeders if not plan.share_w[feeder]]
    return []
