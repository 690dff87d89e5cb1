"""What a cell or a feeder offers, as columns that add exactly from one tier to the next."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import KIND_COUNT, Int32Array, Int64Array

UP: Final = 0  # more export
DOWN: Final = 1

BAND_NAMES: Final = ("battery", "ev_charger", "solar")
HORIZONS_S: Final = (300, 600, 1200, 2400, 4200, 7200)

# Columns of `Offers.totals`. Log entries store them, so new ones go last.
BASELINE_W: Final = 0  # net export without a dispatch, of all but the unknown homes
LAPSE_CHANGE_W: Final = 1  # how export would change if the remaining leases lapsed
FALLBACK_W: Final = 2  # how export has changed through leases that have certainly lapsed
UNREACHABLE_LOW_W: Final = 3  # in a plan: the range of the change that unreachable homes make
UNREACHABLE_HIGH_W: Final = 4
LOST_UP_W: Final = 5  # what unreachable homes would offer
LOST_DOWN_W: Final = 6
STORED_WH: Final = 7
STORABLE_WH: Final = 8
LEASED_HOME_COUNT: Final = 9
UNAVAILABLE_CELL_COUNT: Final = 10
UNKNOWN_HOME_COUNT: Final = 11  # homes without a baseline
SUSTAINED_W: Final = slice(12, 24)  # lasting power, up and then down, for each of `HORIZONS_S`
POLLED_UP_W: Final = 24  # what polled homes offer through caps, within one poll interval
POLLED_DOWN_W: Final = 25
RECOVERY_WH: Final = 26  # what batteries would store without past dispatches, less what they store
POLLED_LAPSE_CHANGE_W: Final = 27  # the polled homes' part of `LAPSE_CHANGE_W`
UNREACHABLE_LAPSE_CHANGE_W: Final = 28  # the unreachable homes' part of it
TOTAL_COUNT: Final = 29


class Offers(NamedTuple):
    """The offers of a range of cells or feeders."""

    available_w: Int64Array  # (offers, 2, KIND_COUNT) magnitudes, up and down, by price band
    totals: Int64Array  # (offers, TOTAL_COUNT)


def create_offers(offer_count: int) -> Offers:
    """Return offers of nothing."""
    return Offers(
        np.zeros((offer_count, 2, KIND_COUNT), np.int64),
        np.zeros((offer_count, TOTAL_COUNT), np.int64),
    )


def sum_by_parent(values: Int64Array, child_start: Int32Array) -> Int64Array:
    """Sum the rows of each parent's children. Every parent has at least one child."""
    return np.add.reduceat(values, child_start[:-1])


def sum_spans(values: Int32Array, start: Int32Array) -> Int64Array:
    """Sum `values` from each element of `start` to the next. A span may be empty."""
    sums = np.add.reduceat(np.append(values, np.int32(0)), start, dtype=np.int64)
    return np.where(np.diff(start), sums[:-1], 0)
