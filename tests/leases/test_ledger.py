"""One parent with two holders, a default of 10 each, and a budget on their sum."""

import numpy as np

from cellvpp.leases.horizons import Horizon
from cellvpp.leases.image import NO_CEILING
from cellvpp.leases.ledger import Ledger, Lifetimes, Requests

EXPIRY_S = 13.25


def create_ledger(epoch=1, defaults=((10, 10),), holder_start=(0, 2)):
    defaults, holder_start = np.array(defaults, np.int32), np.array(holder_start, np.int32)
    return Ledger(defaults, holder_start, Lifetimes(600.0, EXPIRY_S), epoch)


def issue_round(ledger, desired, now_s, budget=100, is_requesting=(True, True)):
    def evaluate_fit(horizon, limits, parents):
        return np.full(len(parents), limits.sum() <= budget)

    desired = np.array([desired], np.int32)
    return ledger.issue_round(
        {Horizon.FAST: Requests(desired, np.array(is_requesting))}, evaluate_fit, now_s
    )


def release(ledger, lease_round, has_released, first_holder=0):
    ledger.release(lease_round.lease_id.pack() * np.array(has_released), first_holder)


def get_limits(lease_round):
    return lease_round.image.limits[0].tolist()


def test_rule_5_charge_is_the_maximum_of_default_and_live_leases():
    ledger = create_ledger()
    issue_round(ledger, [80, 0], 0.0)
    issue_round(ledger, [30, 0], 4.0)
    assert ledger.compute_charges(4.0).tolist() == [[80, 10]]
    assert ledger.compute_charges(EXPIRY_S - 0.01).tolist() == [[80, 10]]
    assert ledger.compute_charges(EXPIRY_S + 0.01).tolist() == [[30, 10]]
    assert ledger.compute_charges(EXPIRY_S + 4.01).tolist() == [[10, 10]]


def test_rule_5_release_restores_a_negative_default():
    ledger = create_ledger(defaults=[[-1050, -1050]])
    issue_round(ledger, [-1010, -1010], 0.0)
    wider = issue_round(ledger, [-1030, -1030], 4.0)
    release(ledger, wider, [True, False])
    assert ledger.compute_charges(5.0).tolist() == [[-1030, -1010]]


def test_rule_6_growth_waits_for_the_release():
    ledger = create_ledger()
    issue_round(ledger, [90, 10], 0.0)
    shrunk = issue_round(ledger, [10, 90], 4.0)
    assert get_limits(shrunk) == [10, 10]
    release(ledger, shrunk, [True, True])
    assert get_limits(issue_round(ledger, [10, 90], 8.0)) == [10, 90]


def test_rule_6_release_does_not_cover_the_held_lease_or_later_ones():
    ledger = create_ledger()
    held = issue_round(ledger, [50, 10], 0.0)
    release(ledger, held, [True, True])
    assert ledger.compute_charges(1.0).tolist() == [[50, 10]]
    issue_round(ledger, [90, 10], 4.0)
    release(ledger, held, [True, True])
    assert ledger.compute_charges(5.0).tolist() == [[90, 10]]


def test_rule_6_growth_takes_the_free_part_of_the_budget():
    ledger = create_ledger()
    issue_round(ledger, [60, 10], 0.0)
    assert get_limits(issue_round(ledger, [10, 90], 4.0)) == [10, 40]


def test_rule_6_round_fits_a_reduced_grant():
    ledger = create_ledger()
    issue_round(ledger, [50, 50], 0.0)
    reduced = issue_round(ledger, [50, 50], 4.0, budget=60)
    assert get_limits(reduced) == [30, 30]
    assert not reduced.fits[0]


def test_rule_6_no_holder_grows_while_charges_exceed_the_grant():
    ledger = create_ledger()
    issue_round(ledger, [50, 50], 0.0)
    issue_round(ledger, [50, 10], 4.0, budget=60)
    # [10, 50] fits 60 and raises no charge, but would be live together with [50, 10].
    assert get_limits(issue_round(ledger, [10, 50], 8.0, budget=60)) == [10, 10]


def test_holder_that_did_not_ask_is_charged_only_its_default():
    lease_round = issue_round(create_ledger(), [50, 50], 0.0, is_requesting=(True, False))
    assert lease_round.image.charges.tolist() == [[50, 10]]


def test_release_applies_from_the_first_holder_of_a_gateway():
    ledger = create_ledger()
    issue_round(ledger, [50, 50], 0.0)
    shrunk = issue_round(ledger, [20, 20], 4.0)
    release(ledger, shrunk, [True], first_holder=1)
    assert ledger.compute_charges(5.0).tolist() == [[50, 20]]


def test_rule_9_inherited_charges_last_a_full_lease_from_takeover():
    old_ledger = create_ledger()
    issue_round(old_ledger, [90, 10], 0.0)
    ledger = create_ledger(epoch=2)
    ledger.inherit(issue_round(old_ledger, [20, 10], 4.0).image, 1000.0)
    assert get_limits(issue_round(ledger, [10, 90], 1000.0 + EXPIRY_S - 0.01)) == [10, 10]
    assert get_limits(issue_round(ledger, [10, 90], 1000.0 + EXPIRY_S + 0.01)) == [10, 90]


def test_rule_9_new_head_keeps_to_the_inherited_round_while_charges_exceed_the_grant():
    old_ledger = create_ledger()
    issue_round(old_ledger, [50, 50], 0.0)
    ledger = create_ledger(epoch=2)
    ledger.inherit(issue_round(old_ledger, [50, 10], 4.0, budget=60).image, 0.0)
    assert get_limits(issue_round(ledger, [10, 50], 0.0, budget=60)) == [10, 10]


def test_blocked_parent_does_not_hold_back_another():
    ledger = create_ledger(defaults=[[10] * 4], holder_start=[0, 2, 4])

    def evaluate_fit(horizon, limits, parents):
        return limits.reshape(2, 2).sum(axis=1)[parents] <= 100

    for desired in [[90, 10, 10, 10], [10, 90, 10, 90]]:
        desired = np.array([desired], np.int32)
        lease_round = ledger.issue_round(
            {Horizon.FAST: Requests(desired, np.ones(4, bool))}, evaluate_fit, 0.0
        )
    assert get_limits(lease_round) == [10, 10, 10, 90]


def test_new_request_does_not_block_growth_that_has_been_released_for():
    ledger = create_ledger(defaults=[[10] * 4], holder_start=[0, 4])

    def check_both_circuits(horizon, limits, parents):
        return np.full(len(parents), limits.reshape(2, 2).sum(axis=1).max() <= 100)

    for desired in [[90, 10, 90, 10], [10, 90, 90, 10], [10, 90, 10, 90]]:
        desired = np.array([desired], np.int32)
        lease_round = ledger.issue_round(
            {Horizon.FAST: Requests(desired, np.ones(4, bool))}, check_both_circuits, 0.0
        )
        release(ledger, lease_round, [True] * 4)
    assert get_limits(lease_round) == [10, 90, 10, 10]


def test_lease_below_the_default_is_charged_as_the_default():
    ledger = create_ledger()
    ledger.ceilings = np.array([[-5, NO_CEILING]], np.int32)
    lease_round = issue_round(ledger, [50, 100], 0.0)
    assert get_limits(lease_round) == [0, 90]
    assert lease_round.image.charges.tolist() == [[10, 90]]
    assert ledger.compute_charges(0.0).tolist() == [[10, 90]]


def test_ceilings_survive_a_failover_until_they_are_replaced():
    old_ledger, ledger = create_ledger(), create_ledger(epoch=2)
    old_ledger.ceilings = np.array([[4, 30]], np.int32)
    ledger.inherit(issue_round(old_ledger, [50, 50], 0.0).image, 0.0)
    assert ledger.limits.tolist() == [[4, 30]]
    assert get_limits(issue_round(ledger, [50, 50], 1.0)) == [4, 30]
    ledger.ceilings = np.full((1, 2), NO_CEILING, np.int32)
    assert get_limits(issue_round(ledger, [50, 50], 2.0)) == [50, 50]
