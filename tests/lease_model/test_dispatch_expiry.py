"""A target's deadline passes from the dispatcher to a feeder, a cell and a home."""

from itertools import product

from cellvpp.leases.holder import accept_lease, create_holders
from cellvpp.leases.terms import LeaseMargins, LeaseRequest, Token

VALIDITY_S = 12.0
RATES = (0.99, 1.01)
DELAYS_S = (0.0, 2.0)


def compute_excess_s(margins, dispatcher_rate, hops):
    """Return by how much a setpoint outlives its target. Every clock reads 0 at the post."""
    rate, deadline_s, now_s = dispatcher_rate, VALIDITY_S, 0.0
    for receiver_rate, token_age_s, token_delay_s, delay_s in hops:
        received_s = now_s - token_age_s
        token = Token(0, (received_s - token_delay_s) * receiver_rate)
        duration_s = margins.compute_duration_s(LeaseRequest(token, received_s * rate), deadline_s)
        holders = create_holders(1)
        accept_lease(holders, 0, 1, True, token.time_s, duration_s)
        rate, deadline_s, now_s = receiver_rate, holders.expiry_s[0], now_s + delay_s
    return deadline_s / rate - VALIDITY_S / dispatcher_rate


def compute_worst_excess_s(margins):
    hops = list(product(RATES, DELAYS_S, DELAYS_S, DELAYS_S))
    paths = product(RATES, product(hops, repeat=3))
    return max(compute_excess_s(margins, *path) for path in paths)


def test_setpoint_never_outlives_its_target():
    assert compute_worst_excess_s(LeaseMargins()) <= 0


def test_setpoint_outlives_its_target_without_the_drift_margin():
    assert compute_worst_excess_s(LeaseMargins(clock_drift=0)) > 0.1
