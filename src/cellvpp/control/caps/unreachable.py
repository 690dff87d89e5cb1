"""Estimates the polled homes of a cell or feeder whose head is unreachable."""

import numpy as np

from cellvpp.arrays import Float64Array, Int64Array
from cellvpp.leases.terms import LeaseClass
from cellvpp.protocol import forecast
from cellvpp.protocol.forecast import EXPECTED, HIGH, LOW


def estimate_polled_homes(
    cap_change_w: Int64Array,
    lapse_change_w: Int64Array,
    last_round_s: tuple[Float64Array, Float64Array],
    cap_expiry_s: Float64Array,
    terms: LeaseClass,
    horizon: forecast.Horizon,
) -> Int64Array:
    """Return an estimate for each child, whose last round was between the two `last_round_s`.

    Caps end over the poll interval after `cap_expiry_s`. Leases end with that of the last round,
    or up to one poll interval sooner if the homes cannot fetch it.
    """
    holders, rows = forecast.create_holders(len(cap_change_w)), np.arange(len(cap_change_w))
    holders.lapse_change_w[:] = lapse_change_w
    holders.confirmed_lease_expiry_s[:] = last_round_s[0] + terms.lease_s - terms.renewal_s
    holders.sent_lease_expiry_s[:] = last_round_s[1] + terms.lease_s
    estimate_w = forecast.sum_estimates(holders, rows, rows, len(rows), horizon)
    elapsed_s = np.subtract.outer([horizon.latest_end_s, horizon.start_s], cap_expiry_s)
    expected_w, largest_w = cap_change_w * (1 - elapsed_s / terms.renewal_s).clip(0, 1)
    caps_w = np.array([expected_w, largest_w.clip(max=0), largest_w.clip(min=0)], np.int64)
    estimate_w[:, [EXPECTED, LOW, HIGH]] += caps_w.T
    return estimate_w
