"""The error of feeders that have no reachable neighbours to take their weather from."""

import numpy as np

from cellvpp.arrays import Int64Array
from cellvpp.control.dispatcher.market import Market
from cellvpp.control.estimation.prediction_error import compute_correlated_errors_w
from cellvpp.control.host.context import HeadContext
from cellvpp.market.offers import UNKNOWN_HOME_COUNT


def estimate_unobserved_errors_w(context: HeadContext, market: Market) -> Int64Array:
    """Return what each feeder adds to either end of a report's range."""
    offers, now_s, layout = market.offers, context.now_s, context.topology.layout
    is_available = offers.find_available(now_s)
    if is_available.all():
        return np.zeros(len(is_available), np.int64)
    # The lapse of a home without a baseline no longer counts as a change.
    is_unobserved = offers.get_offers(now_s).totals[:, UNKNOWN_HOME_COUNT] == 0
    for feeders in market.feeders:
        is_unobserved[feeders] &= not is_available[feeders].any()
    lapse_s = offers.estimate_unavailable_since_s()
    lapsed_for_s = now_s + context.timing.dispatch_interval_s - lapse_s
    device_counts = np.add.reduceat(layout.device_counts, layout.cell_start[:-1], dtype=np.int64)
    errors_w = compute_correlated_errors_w(device_counts, lapsed_for_s)
    return np.asarray(errors_w * is_unobserved, np.int64)
