import msgspec
import numpy as np
import pytest

from cellvpp.audit.records import Confirmation, Violation
from cellvpp.errors import ProtocolError
from cellvpp.leases.terms import LeaseId
from cellvpp.protocol.gateway_frames import (
    COUNTER_FIELDS,
    NO_ANSWER,
    OFFLINE,
    Acknowledgement,
    ChangeNotice,
    MeterReading,
    Poll,
    Telemetry,
)
from cellvpp.simulator.field_events import CloudEdge, CutCells, FieldLink
from cellvpp.simulator.fleet.home_leases import HomeLeases
from tests.simulator.fleet.scripted_head import ScriptedHead

CURTAILMENT_W = (0, 0, -100)


def test_telemetry_lists_devices_in_protocol_order():
    head = ScriptedHead()
    head.run_for(1)

    telemetry = head.poll_homes()

    kinds = head.create_setpoints((0, 1, 2)).change_w
    assert np.array_equal(telemetry.preferred_w, head.powers.preferred_w[kinds, head.table.home])
    assert (telemetry.minimum_w <= telemetry.preferred_w).all()
    assert (telemetry.preferred_w <= telemetry.maximum_w).all()
    assert 1000 < telemetry.voltage_mpu.min() < telemetry.voltage_mpu.max() < 1100
    assert telemetry.stored_wh.min() > 0 and telemetry.storable_wh.min() > 0


def test_repeated_setpoints_are_acknowledged_again_and_metered_once():
    head = ScriptedHead()
    head.renew_leases()
    frame = head.create_setpoints(CURTAILMENT_W)

    first, second = head.send_setpoints(frame), head.send_setpoints(frame)
    head.run_for(5)

    (reading,) = head.list_frames(MeterReading)
    assert first.is_final and first is not second
    assert np.array_equal(first.confirmed_w, second.confirmed_w)
    assert reading.change_w.sum() == pytest.approx(first.confirmed_w.sum(), rel=0.005)
    assert first.confirmed_w.sum() == pytest.approx(-100 * 960, rel=0.02)


def test_replaced_dispatch_is_metered_before_its_successor_acts():
    head = ScriptedHead()
    head.renew_leases()

    first = head.send_setpoints(head.create_setpoints(CURTAILMENT_W))
    head.send_setpoints(head.create_setpoints((0, 0, -500)))

    (reading,) = head.list_frames(MeterReading)
    assert (reading.sequence, reading.change_w.sum()) == (1, first.confirmed_w.sum())


def test_homes_confirm_zero_for_setpoints_that_they_cannot_accept():
    head = ScriptedHead()
    head.poll_homes()
    assert not head.send_setpoints(head.create_setpoints(CURTAILMENT_W)).confirmed_w.any()
    head.renew_leases()
    accepted = head.send_setpoints(head.create_setpoints(CURTAILMENT_W, lease_id=LeaseId(1, 5)))
    newer = head.create_setpoints((0, 0, -900), lease_id=LeaseId(1, 6))

    for change in (
        {"lease_id": LeaseId(1, 4)},
        {"duration_s": 0.1},
        {"token": head.token._replace(boot_id=1)},
    ):
        assert not head.send_setpoints(msgspec.structs.replace(newer, **change)).confirmed_w.any()

    assert accepted.confirmed_w.min() == head.state.setpoint_w.min() == -100


def test_unaddressed_cells_keep_their_setpoints_and_do_not_answer():
    head = ScriptedHead()
    head.renew_leases()
    head.send_setpoints(head.create_setpoints(CURTAILMENT_W))
    frame = head.create_setpoints((0, 0, -500))
    frame.addressed[0] = 0

    acknowledgement = head.send_setpoints(frame)
    head.run_for(1)

    is_first_cell = np.arange(1200) < head.table.home_start[1]
    assert np.array_equal(acknowledgement.confirmed_w == NO_ANSWER, is_first_cell)
    assert head.state.setpoint_w[:, is_first_cell].min() == -100
    assert [item.unaddressed_cell_count for item in head.list_records(Confirmation)] == [0, 1]


def test_retries_reach_every_online_home_and_acknowledgements_accumulate():
    head = ScriptedHead(FieldLink(at_s=0, loss=0.1, offline=0.03))
    head.renew_leases()
    is_offline = head.poll_homes().status == OFFLINE

    head.send_frame(head.create_setpoints(CURTAILMENT_W), wait_s=0.07)

    acknowledgements = head.list_frames(Acknowledgement)
    is_silent = np.array([item.confirmed_w == NO_ANSWER for item in acknowledgements])
    assert is_offline.mean() == pytest.approx(0.03, abs=0.015)
    assert is_silent[0, ~is_offline].mean() == pytest.approx(1 - 0.9**2, abs=0.04)
    assert (is_silent[1:] <= is_silent[:-1]).all()
    assert np.array_equal(is_silent[-1], is_offline)
    assert [item.is_final for item in acknowledgements] == [False, False, True]


def test_late_gateway_merges_the_overdue_ticks_of_an_exchange():
    punctual, late = (ScriptedHead(FieldLink(at_s=1, loss=0.1, delay_s=0.05)) for _ in range(2))
    for head, stall_s in ((punctual, 0), (late, 0.2)):
        head.renew_leases()
        head.run_for(1)
        head.fleet.receive(0, head.create_setpoints(CURTAILMENT_W), head.now_s)
        head.now_s += stall_s
        head.run_for(0.2)

    expected = punctual.list_frames(Acknowledgement)
    assert [item.is_final for item in expected] == [False, False, False, True]
    (merged,) = late.list_frames(Acknowledgement)
    assert merged.is_final
    assert np.array_equal(merged.confirmed_w, expected[-1].confirmed_w)


def test_homes_delay_a_frame_only_until_they_are_known_to_be_offline():
    head = ScriptedHead(CutCells(at_s=1, cells=2))
    head.renew_leases()
    head.run_for(1)

    head.send_frame(head.create_setpoints(CURTAILMENT_W), wait_s=0)
    assert [item.is_final for item in head.list_frames(Acknowledgement)] == [False]
    head.poll_homes()
    head.send_frame(head.create_setpoints(CURTAILMENT_W), wait_s=0)

    assert [item.is_final for item in head.list_frames(Acknowledgement)] == [False, True, True]
    assert head.poll_homes(wait_s=0).token.time_s == head.now_s


def play_impaired_link(**impairments):
    head = ScriptedHead(FieldLink(at_s=0, cells=4, **impairments))
    head.poll_homes(wait_s=1.1)
    for step in range(10):
        head.poll_homes(wait_s=0.3)
        head.send_frame(head.create_envelopes(extra_w=step % 3 * 100, duration_s=4))
        head.send_frame(head.create_setpoints((-100 * step, 0, -50), duration_s=3), wait_s=1.5)
    head.run_for(8)
    return head


@pytest.mark.parametrize(
    "impairments", [{"loss": 0.5}, {"loss": 0.3, "duplicate": 0.5, "delay_s": 3.0}]
)
def test_early_acknowledgement_equals_the_one_after_the_bookkeeping(monkeypatch, impairments):
    early = play_impaired_link(**impairments)
    monkeypatch.setattr(HomeLeases, "will_accept_setpoints", lambda *_: False)
    late = play_impaired_link(**impairments)

    answers = [
        [item.confirmed_w for item in head.list_frames(Acknowledgement)] for head in (early, late)
    ]
    assert len(answers[0]) >= 30
    assert np.array_equal(*answers)
    assert early.list_records(Violation) == late.list_records(Violation) == []


def test_change_notices_go_to_the_node_that_polled_last():
    head = ScriptedHead(CloudEdge(at_s=2, solar_systems=1, ramp_s=3))
    head.send_frame(Poll(*head.header), node_id=1)
    head.send_frame(Poll(*head.header), node_id=2, wait_s=6)

    notices = [item for item in head.frames if isinstance(item[2], ChangeNotice)]
    assert {node_id for _, node_id, _ in notices} == {2}
    assert np.count_nonzero(sum(frame.changed_home_count for *_, frame in notices) > 5) == 1


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("shard", 1),
        ("gateway", 5),
        ("change_w", np.zeros(3, np.int32)),
        ("duration_s", float("nan")),
    ],
)
def test_malformed_frame_is_refused_with_the_field_named(field, value):
    head = ScriptedHead()
    head.poll_homes()
    frame = msgspec.structs.replace(head.create_setpoints(CURTAILMENT_W), **{field: value})

    with pytest.raises(ProtocolError, match=field):
        head.send_frame(frame)


@pytest.mark.parametrize("revision", [0, 1])
def test_acknowledgements_stay_cumulative_when_the_head_repeats_or_revises_a_frame(revision):
    head = ScriptedHead(FieldLink(at_s=1, delay_s=0.5))
    head.renew_leases()
    head.run_for(1)
    frame = head.create_setpoints(CURTAILMENT_W)

    head.send_frame(frame, wait_s=0.5)
    head.send_frame(msgspec.structs.replace(frame, revision=revision), wait_s=1.5)

    counts = [(each.confirmed_w != NO_ANSWER).sum() for each in head.list_frames(Acknowledgement)]
    assert counts == sorted(counts) and counts[0] < counts[-1] == 1200


def test_homes_on_a_link_that_has_become_slow_are_not_reported_offline():
    head = ScriptedHead(FieldLink(at_s=1, delay_s=0.4))
    head.renew_leases()
    head.run_for(1)

    assert (head.poll_homes(wait_s=1.1).status != OFFLINE).all()
    assert len(head.list_frames(Telemetry)) == 2


def test_change_series_counts_setpoints_from_their_arrival_after_an_earlier_command():
    head = ScriptedHead(physics_step_s=4.0)
    head.renew_leases(extra_w=2000)
    head.run_for(1)
    arrival_s = head.now_s
    head.send_setpoints(head.create_setpoints([-500, 0, 0]))
    head.run_for(4)

    points = head.poll_homes().change_series

    assert sum(each.change_ws for each in points if each.time_s < arrival_s + 0.01) == 0
    power_w = head.homes.counters.power_w[COUNTER_FIELDS.index("change_ws")].sum()
    energy_ws = power_w * (points[-1].time_s - arrival_s)
    assert sum(each.change_ws for each in points) == pytest.approx(energy_ws, rel=0.02)
    assert power_w < -10_000
