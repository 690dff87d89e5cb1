"""Small bounds of the exhaustive search, and one weakened rule at a time."""

import pytest
from msgspec.structs import replace

from cellvpp.consensus import reconfiguration
from cellvpp.consensus.membership import Member, Membership, create_unanimous_membership
from checks.harness.consensus import ViolationError
from tests.consensus.model_check import Bounds, Model

SEALING = Bounds(3, 2, 1, 1, down_nodes=(2,), max_log_length=3)
UNSEALING = Bounds(3, 1, 1, 1, down_nodes=(2,), max_log_length=6, is_sealed=True)


@pytest.mark.parametrize(
    "bounds", [Bounds(3, 1, 2, 1), Bounds(3, 2, 1, 1, is_formed=False), Bounds(5, 1, 1, 0)]
)
def test_restart_rule_is_safe_in_every_state(bounds):
    assert Model(bounds).count_states() > 10_000


def test_trusting_the_disk_is_unsafe(monkeypatch):
    monkeypatch.setattr(Model, "create_identity", lambda _, previous: previous)
    with pytest.raises(ViolationError):
        Model(Bounds(3, 1, 1, 1, proposal_count=1)).count_states()


def test_replacing_an_incarnation_in_one_step_is_unsafe(monkeypatch):
    def list_swaps(membership, target, leader, followers, reachable_nodes, down_nodes):
        for member in set(followers).difference(membership.voters):
            voters = (member if voter.node == member.node else voter for voter in membership.voters)
            yield Membership(membership.nodes, tuple(voters))

    monkeypatch.setattr(reconfiguration, "list_steps", list_swaps)
    with pytest.raises(ViolationError):
        Model(Bounds(3, 1, 1, 1)).count_states()


def test_reformation_by_a_majority_is_unsafe(monkeypatch):
    def create_electorate(_, membership, members):
        return Membership((0, 1, 2), tuple(members))

    monkeypatch.setattr(Model, "create_electorate", create_electorate)
    with pytest.raises(ViolationError):
        Model(Bounds(3, 1, 2, 1, proposal_count=1, restarts_first=True)).count_states()


def test_sealing_and_unsealing_are_safe_in_every_state():
    assert Model(UNSEALING._replace(is_sealed=False)).count_states() > 5_000


def test_sealing_with_a_spare_voter_is_safe_in_every_state():
    assert Model(Bounds(4, 1, 1, 1, down_nodes=(3,), max_log_length=3)).count_states() > 5_000


def test_sealed_voter_that_continues_with_a_learner_is_unsafe(monkeypatch):
    create_electorate = Model.create_electorate

    def replace_voter(model, membership, members):
        if membership.is_sealed and members[0] in membership.voters:  # it has never restarted
            return create_unanimous_membership([members[0], Member(2, 0)])
        return create_electorate(model, membership, members)

    monkeypatch.setattr(Model, "create_electorate", replace_voter)
    with pytest.raises(ViolationError, match="'restart'"):
        Model(UNSEALING._replace(campaign_count=2)).count_states()


def seal_while_demoting(membership, step, followers):
    return replace(step, is_sealed=True) if len(step.voters) < len(membership.voters) else step


def promote_while_unsealing(membership, step, followers):
    learners = [member for member in followers if member.node not in dict(membership.voters)]
    return replace(step, voters=(*step.voters, *learners)) if membership.is_sealed else step


@pytest.mark.parametrize(
    ("mutate_step", "bounds"),
    [(seal_while_demoting, SEALING), (promote_while_unsealing, UNSEALING)],
)
def test_changing_the_seal_and_a_voter_in_one_step_is_unsafe(monkeypatch, mutate_step, bounds):
    list_steps = reconfiguration.list_steps

    def list_mutated_steps(membership, target, leader, followers, *arguments):
        for step in list_steps(membership, target, leader, followers, *arguments):
            yield mutate_step(membership, step, followers)

    monkeypatch.setattr(reconfiguration, "list_steps", list_mutated_steps)
    with pytest.raises(ViolationError):
        Model(bounds).count_states()


def test_keeping_the_incarnation_of_a_complete_log_is_safe_in_every_state():
    assert Model(Bounds(3, 1, 1, 1, defers_sync=True, has_marker=True)).count_states() > 1_000


def test_giving_a_crashed_candidate_its_old_votes_is_unsafe(monkeypatch):
    monkeypatch.setattr(Model, "create_boot_id", lambda *_: 0)
    bounds = Bounds(3, 2, 1, 0, defers_sync=True, max_log_length=0, has_marker=True)
    with pytest.raises(ViolationError, match="two leaders"):
        Model(bounds).count_states()


def test_majority_of_damaged_disks_is_outside_the_guarantee():
    with pytest.raises(ViolationError):
        Model(Bounds(3, 1, 2, 2, proposal_count=1, restarts_first=True)).count_states()
