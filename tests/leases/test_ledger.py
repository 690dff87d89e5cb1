"""One parent with two holders, a default of 10 each, and a budget on their sum."""

from functools import cache

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.box import Reach, limit_growth, reduce_to_fit
from cellvpp.envelopes.safety.sweeps import FLOW
from cellvpp.envelopes.safety.trees import build_cell_tier
from cellvpp.grid.minimal import MinimalGrid
from cellvpp.leases.ledger import Ledger, Lifetimes

EXPIRY_S = 13.25


def create_ledger(epoch=1, defaults=((10, 10),), holder_start=(0, 2)):
    defaults, holder_start = np.array(defaults, np.int32), np.array(holder_start, np.int32)
    return Ledger(defaults, holder_start, Lifetimes(600.0, EXPIRY_S), epoch)


@cache
def build_trees():
    grid = MinimalGrid(1).build(range(1))
    lv = grid.lv._replace(
        connection_start=np.int32([0, 2]),
        connection_bus=np.int32([0, 0]),
        connection_phases=np.uint8([1, 1]),
    )
    return build_cell_tier(grid._replace(lv=lv), Planning()).trees


def apply_budget(proposal, budget):
    """Apply rule 6 to one flow row."""
    trees = build_trees()
    limits, defaults, *held = (np.vstack([rows, 0 * rows]) for rows in proposal[:4])
    room = np.ones((2, len(trees.branches), 1, 2), np.float32)
    room[FLOW] = budget + 0.2  # a step aims just inside its row
    reach = Reach(np.zeros((2, 2), np.float32), np.full((2, 2), 1e6, np.float32))
    floor = np.where(proposal.is_leased, defaults, held[0])
    limits = reduce_to_fit(trees, room, reach, [floor], limits)
    return proposal._replace(
        limits=limit_growth(trees, room, reach, held, limits, is_gradual=False)[:1]
    )


def start_round(ledger, desired, now_s, is_requesting=(True, True), defaults=None):
    """The defaults have a budget of 20."""
    target = ledger.defaults if defaults is None else np.int32([defaults]), np.int32([desired])
    return ledger.start_round(
        target, np.array(is_requesting), lambda rows, parents: parents + rows.sum() <= 20, now_s
    )


def issue_round(ledger, desired, now_s, budget=100, is_slow=(False, False), **options):
    proposal = apply_budget(start_round(ledger, desired, now_s, **options), budget)
    return ledger.finish_round(proposal, np.array(is_slow), now_s)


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


def test_rule_7_residual_is_charged_until_the_released_lease_expires():
    ledger = create_ledger()
    issue_round(ledger, [90, 10], 0.0)
    held_ids = np.full(2, issue_round(ledger, [20, 10], 4.0).lease_id.pack())
    ledger.release(held_ids, residuals=np.int32([[60, 0]]))
    image = issue_round(ledger, [20, 10], 8.0).image
    assert image.limits.tolist() == [[20, 10]] and image.charges.tolist() == [[60, 10]]
    assert ledger.compute_charges(EXPIRY_S - 0.01).tolist() == [[60, 10]]
    assert ledger.compute_charges(EXPIRY_S).tolist() == [[20, 10]]


def test_limit_below_the_default_lowers_it_but_is_charged_the_old_one_until_released():
    ledger = create_ledger()
    proposal = start_round(ledger, [50, 50], 0.0)._replace(limits=np.int32([[-5, 50]]))
    lease_round = ledger.finish_round(proposal, np.zeros(2, bool), 0.0)
    assert lease_round.image.defaults.tolist() == [[-5, 10]]
    assert ledger.compute_charges(1000.0).tolist() == [[10, 10]]
    release(ledger, lease_round, [True, True])
    assert ledger.compute_charges(1000.0).tolist() == [[-5, 10]]
