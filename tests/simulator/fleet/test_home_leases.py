import msgspec
import numpy as np
import pytest

from cellvpp.audit.records import IntervalSample, Violation
from cellvpp.leases.terms import LeaseId
from cellvpp.numerics.arrays import EXPORT, NO_GENERATION_W, UNKNOWN
from cellvpp.protocol.gateway_frames import LAPSED, NO_LEASE, MeterReading
from cellvpp.simulator.field_events import CutCells, RebootDevices
from tests.simulator.fleet.scripted_head import ScriptedHead


def test_lease_is_timed_from_the_token_on_each_homes_own_clock():
    head = ScriptedHead()
    head.poll_homes(wait_s=10)
    head.send_frame(head.create_envelopes(extra_w=100), wait_s=1.87)

    lapsed_shares = [(head.poll_homes(wait_s=0.13).status == LAPSED).mean() for _ in range(3)]

    assert lapsed_shares[0] == 0 and 0.4 < lapsed_shares[1] < 0.6 and lapsed_shares[2] == 1
    assert np.array_equal(head.state.held_w, head.state.default_w)


def test_home_that_missed_a_poll_times_the_lease_from_its_older_token():
    head = ScriptedHead(CutCells(at_s=1, duration_s=5, cells=6))
    head.poll_homes(wait_s=5)
    head.poll_homes(wait_s=2)
    head.send_frame(head.create_envelopes())
    assert head.state.is_leased.all()

    head.run_for(6)

    assert not head.state.is_leased.any()


@pytest.mark.parametrize("has_later_poll", [False, True])
def test_setpoints_are_timed_from_a_request_that_preceded_their_token(has_later_poll):
    """The homes miss the poll at 5 s, whose token the setpoints carry, so they count from 0 s."""
    head = ScriptedHead(CutCells(at_s=1, duration_s=5, cells=6))
    head.renew_leases(duration_s=30)
    head.run_for(5 - head.time_s)
    head.poll_homes(wait_s=2)
    frame = head.create_setpoints([-100, 0, 0], duration_s=12)
    if has_later_poll:
        head.poll_homes()
    head.send_frame(frame, wait_s=1)
    assert head.state.setpoint_w.any()

    head.run_for(13 - head.time_s)

    assert not head.state.setpoint_w.any()


def test_homes_ignore_lower_ids_foreign_tokens_and_absent_leases():
    head = ScriptedHead()
    head.poll_homes()
    head.send_frame(head.create_envelopes(extra_w=100, lease_id=LeaseId(2, 5)))
    expected_w = head.state.held_w.copy()
    newer = head.create_envelopes(extra_w=300, lease_id=LeaseId(3, 1))

    head.send_frame(head.create_envelopes(extra_w=300, lease_id=LeaseId(1, 9)))
    head.send_frame(head.create_envelopes(extra_w=300, lease_id=LeaseId(2, 5)))
    head.send_frame(msgspec.structs.replace(newer, token=head.token._replace(boot_id=1)))
    head.send_frame(
        msgspec.structs.replace(newer, export_limit_w=np.full(1200, NO_LEASE, np.int32))
    )

    assert np.array_equal(head.state.held_w, expected_w)


def test_home_releases_a_larger_lease_only_after_it_has_settled():
    head = ScriptedHead()
    head.renew_leases(extra_w=300)
    assert (head.poll_homes().settled_sequence == 1).all()

    head.send_frame(head.create_envelopes(), wait_s=0.5)
    halfway = head.poll_homes(wait_s=0.5).settled_sequence

    assert set(halfway) == {1, 2}
    assert (head.poll_homes().settled_sequence == 2).all()
    assert head.list_records(Violation) == []


def test_home_keeps_the_defaults_of_its_newest_lease_through_a_lapse_and_a_reboot():
    head = ScriptedHead()
    head.poll_homes()
    older, newer = (
        msgspec.structs.replace(
            head.create_envelopes(), default_export_w=np.full(1200, default_w, np.int32)
        )
        for default_w in (900, 700)
    )
    head.send_frame(newer)
    head.send_frame(older, wait_s=15)
    head.homes.reboot_homes(np.arange(600, dtype=np.int32))

    telemetry = head.poll_homes()
    assert set(telemetry.status) == {LAPSED}
    assert set(telemetry.default_export_w) == set(head.state.applied_w[0]) == {700}
    assert head.list_records(Violation) == []


def test_settling_to_a_lower_limit_is_no_change_from_baseline():
    head = ScriptedHead()
    head.renew_leases(extra_w=300)
    head.run_for(0.9 - head.time_s)
    head.send_setpoints(head.create_setpoints((0, 0, 0)))
    head.run_for(3.7 - head.time_s)

    head.send_frame(head.create_envelopes(), wait_s=0.3)

    assert (head.state.applied_w > head.state.held_w).any()
    (reading,), (sample,) = head.list_frames(MeterReading), head.list_records(IntervalSample)
    assert reading.change_w.sum() == sample.tracking.true_w == 0
    assert sample.tracking.reachable_maximum_w >= 0


@pytest.mark.parametrize("has_reboot", [True, False], ids=["reboot", "expiry"])
def test_baseline_keeps_the_last_lease_if_it_ends_before_the_devices_settle(has_reboot):
    head = ScriptedHead()
    head.renew_leases(extra_w=300)
    head.renew_leases(extra_w=100, duration_s=12 if has_reboot else 0.4)
    last_limits_w = head.state.held_w.copy()
    if has_reboot:
        assert (head.state.applied_w > last_limits_w).any()
        head.homes.reboot_homes(np.arange(1200, dtype=np.int32))
    else:
        head.poll_homes(wait_s=0.25)
        head.homes.expire_leases()
        is_settling = head.state.applied_w > last_limits_w
        assert is_settling.any() and not head.state.is_leased.any()
        assert np.array_equal(head.state.remembered_w > last_limits_w, is_settling)

    head.run_for(2)
    head.homes.reboot_homes(np.arange(600, dtype=np.int32))  # of homes without a lease

    assert np.array_equal(head.state.applied_w, head.state.default_w)
    assert np.array_equal(head.state.remembered_w, last_limits_w)


def test_rebooted_home_drops_everything_and_refuses_a_token_of_its_previous_boot():
    head = ScriptedHead(RebootDevices(at_s=1, devices=100))
    head.renew_leases(extra_w=100)
    head.send_setpoints(head.create_setpoints((-100, 0, -100)))
    head.run_for(1)
    is_rebooted = ~head.state.is_leased
    assert 90 < is_rebooted.sum() <= 100
    assert not head.state.setpoint_w[:, is_rebooted].any()

    head.send_frame(head.create_envelopes(extra_w=100))
    assert np.array_equal(~head.state.is_leased, is_rebooted)

    head.renew_leases(extra_w=100)
    assert head.state.is_leased.all()
    assert head.list_records(Violation) == []


def test_setpoints_expire_while_the_envelope_is_live():
    head = ScriptedHead()
    head.renew_leases()
    head.send_setpoints(head.create_setpoints((0, 0, -100), duration_s=3))
    head.run_for(2)
    assert head.state.setpoint_w.any()

    head.run_for(1.5)

    assert head.state.is_leased.all() and not head.state.setpoint_w.any()


def test_homes_order_setpoints_whose_sequences_exceed_32_bits():
    head = ScriptedHead()
    head.renew_leases()
    cases = [
        (LeaseId(1, 2**32 - 1), True),
        (LeaseId(1, 2**32), True),
        (LeaseId(1, 2**32 - 1), False),
        (LeaseId(2, 2**50 + 1), True),
        (LeaseId(2, 2**50), False),
        (LeaseId(1, 2**51), False),
        (LeaseId(3, 7), True),
    ]
    for change_w, (lease_id, is_accepted) in enumerate(cases, start=100):
        head.send_frame(head.create_setpoints((0, 0, -change_w), lease_id=lease_id), wait_s=1)
        assert (head.state.setpoint_w.min() == -change_w) == is_accepted, lease_id


def test_new_lease_does_not_revive_setpoints_dropped_at_a_lapse():
    head = ScriptedHead(physics_step_s=60)
    head.renew_leases(duration_s=1)
    frame = head.create_setpoints((0, 0, -100))
    assert head.send_setpoints(frame).confirmed_w.any()
    head.run_for(0.72)

    head.renew_leases()

    assert not head.state.setpoint_w.any()
    assert not head.send_setpoints(frame).confirmed_w.any()


def test_lapsed_home_follows_a_negative_default_and_ignores_an_unknown_one():
    head = ScriptedHead()
    head.poll_homes()
    expected_w = head.state.default_w[EXPORT].copy()
    expected_w[::2] = NO_GENERATION_W
    sent_w = np.int32([NO_GENERATION_W, UNKNOWN] * 600)

    head.send_frame(msgspec.structs.replace(head.create_envelopes(), default_export_w=sent_w))
    head.run_for(15)

    assert np.array_equal(head.state.applied_w[EXPORT], expected_w)
