"""Defaults and slow leases, for two holders with a budget on their sum."""

import numpy as np

from cellvpp.leases.image import encode_change
from tests.leases.test_ledger import create_ledger, get_limits, issue_round, release, start_round

LATER_S = 1e6
MOVED = (4, 16)


def to_limits(*values):
    return np.array([values], np.int32)


def issue_direct(ledger, now_s, desired=(0, 0), **options):
    return issue_round(ledger, desired, now_s, **options)


def issue_mixed(ledger, now_s, desired):
    """Holder 0 is polled, and holder 1 is direct."""
    return issue_round(ledger, desired, now_s, is_slow=(True, False))


def start_moving_default():
    ledger = create_ledger()
    return ledger, issue_direct(ledger, 0.0, defaults=MOVED)


def test_default_rises_only_after_its_neighbour_has_acknowledged_a_lower_one():
    ledger, lowered = start_moving_default()
    assert issue_direct(ledger, LATER_S, defaults=MOVED).image.defaults.tolist() == [[4, 10]]
    release(ledger, lowered, [True, False])
    assert issue_direct(ledger, LATER_S, defaults=MOVED).image.defaults.tolist() == [[4, 16]]


def test_lease_from_before_a_lower_default_does_not_acknowledge_it():
    ledger = create_ledger()
    earlier = issue_direct(ledger, 0.0)
    issue_direct(ledger, 4.0, defaults=(4, 10))
    release(ledger, earlier, [True, True])
    assert ledger.default_charges.tolist() == [[10, 10]]


def test_lease_id_that_this_head_has_not_issued_releases_nothing():
    ledger, lowered = start_moving_default()
    for offset in (1, 1 << 32, -1 << 32):
        ledger.release(np.full(2, lowered.lease_id.pack() + offset))
    assert ledger.default_charges.tolist() == [[10, 10]]


def test_new_head_charges_an_unacknowledged_default_without_expiry():
    ledger = create_ledger(epoch=2, defaults=[[4, 16]])
    ledger.inherit(start_moving_default()[1].image, 0.0)
    assert issue_direct(ledger, LATER_S, defaults=MOVED).image.default_charges.tolist() == [
        [10, 10]
    ]


def test_confirmed_disconnection_releases_an_old_default():
    ledger, _ = start_moving_default()
    ledger.confirm_disconnection(np.array([0], np.int32))
    assert issue_direct(ledger, 4.0, defaults=MOVED).image.default_charges.tolist() == [[4, 16]]


def test_reported_default_is_charged_until_a_round_that_starts_later_is_acknowledged():
    ledger = create_ledger()
    proposal = start_round(ledger, (0, 0), 0.0)
    ledger.charge_reported_defaults(to_limits(40), first_holder=1)
    release(ledger, ledger.finish_round(proposal, np.zeros(2, bool), 0.0), [True, True])

    later = issue_direct(ledger, 4.0, desired=(90, 0))

    assert get_limits(later) == [60, 10]
    release(ledger, later, [True, True])
    assert ledger.default_charges.tolist() == [[10, 10]]


def test_default_does_not_rise_without_a_lease():
    ledger = create_ledger(defaults=[[2, 2]])
    lease_round = issue_direct(ledger, 0.0, is_requesting=(False, True), defaults=(10, 10))
    assert lease_round.image.defaults.tolist() == [[2, 10]]


def test_slow_lease_is_charged_for_its_own_lifetime():
    ledger = create_ledger()
    assert get_limits(issue_mixed(ledger, 0.0, (50, 50))) == [50, 50]
    assert ledger.compute_charges(599.0).tolist() == [[50, 10]]
    assert ledger.compute_charges(601.0).tolist() == [[10, 10]]


def test_slow_lease_grows_only_into_what_fast_leases_have_released():
    ledger = create_ledger()
    issue_mixed(ledger, 0.0, (10, 90))
    shrunk = issue_mixed(ledger, 4.0, (50, 50))
    assert get_limits(shrunk) == [10, 50]
    release(ledger, shrunk, [False, True])
    assert get_limits(issue_mixed(ledger, 8.0, (50, 50))) == [50, 50]


def test_new_head_charges_slow_leases_for_a_full_slow_lifetime():
    ledger = create_ledger(epoch=2)
    ledger.inherit(issue_mixed(create_ledger(), 0.0, (50, 50)).image, 1000.0)
    assert ledger.compute_charges(1599.0).tolist() == [[50, 10]]
    assert issue_direct(ledger, 1601.0).image.slow_charges is None


def test_lasting_charges_are_logged_once():
    ledger, _ = start_moving_default()
    issue_mixed(ledger, 4.0, (50, 50))
    images = [issue_mixed(ledger, now_s, (20, 50)).image for now_s in (20.0, 24.0)]
    settled = issue_direct(create_ledger(), 0.0).image
    assert encode_change(*images) == encode_change(settled, settled)
