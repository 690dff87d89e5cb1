"""A fleet without spare capacity, on links with up to 2 s of delay."""

import pytest

from cellvpp.audit.records import Lapses
from cellvpp.control.host.shedding import LoadShedder
from cellvpp.protocol.gateway_frames import Acknowledgement, Poll, Telemetry
from cellvpp.simulator.field_events import FieldLink
from cellvpp.simulator.fleet.shard import ShardSimulation
from cellvpp.simulator.model_edits import compile_event
from cellvpp.simulator.model_events import ApplyModelEvent
from tests.simulator.fleet.scripted_head import ScriptedHead


@pytest.fixture
def head(monkeypatch):
    monkeypatch.setattr(LoadShedder, "has_spare_capacity", False)
    head = ScriptedHead(FieldLink(at_s=0, delay_s=2))
    head.run_for(1)
    for _ in range(2):
        head.poll_homes(wait_s=5)
    head.frames.clear()
    return head


def test_setpoints_are_acknowledged_before_an_overdue_poll_is_answered(head):
    head.send_frame(Poll(*head.header))
    head.now_s += 1.5

    head.send_frame(head.create_setpoints((0, 0, -100)), wait_s=1)

    frame_types = list(map(type, head.list_frames(Acknowledgement | Telemetry)))
    assert frame_types.index(Acknowledgement) < frame_types.index(Telemetry)


def test_poll_that_is_repeated_during_a_stall_is_answered_once(head):
    head.send_frame(Poll(*head.header))
    head.now_s += 1.5

    head.send_frame(Poll(*head.header), wait_s=3)

    assert len(head.list_frames(Telemetry)) == 1


@pytest.mark.parametrize(("previous_lease_s", "expected_pass_count"), [(30, 2), (11, 3)])
def test_deliveries_between_skipped_steps_are_merged_unless_a_lease_would_lapse(
    head, monkeypatch, previous_lease_s, expected_pass_count
):
    head.poll_homes(wait_s=1.1)
    head.send_frame(head.create_envelopes(duration_s=previous_lease_s), wait_s=4)
    monkeypatch.setattr(ShardSimulation, "_run_step", lambda _: iter(()))
    head.poll_homes(wait_s=1.1)
    masks, deliver_envelopes = [], head.homes.deliver_envelopes
    head.homes.deliver_envelopes = lambda *items: (masks.append(items), deliver_envelopes(*items))

    head.send_frame(head.create_envelopes(extra_w=1, duration_s=30))
    masks.clear()  # of the homes with almost no delay
    head.run_for(6)

    assert len(masks) == expected_pass_count
    assert (head.state.held_w[0] == head.state.default_w[0] + 1).all()
    assert head.list_records(Lapses) == []


def test_leases_that_have_arrived_between_skipped_steps_survive_a_model_switch(head):
    settings, frame = head.settings, head.create_envelopes(duration_s=30)
    index = compile_event(ApplyModelEvent(at_s=0), settings.index, settings.store, seed=0)
    head.fleet.successor = head.fleet.build_successor(index, head.now_s)
    head.send_frame(frame)

    head.fleet.switch_model(head.now_s + 2.2)

    assert head.fleet.simulations[0].homes.leases.state.is_leased.all()
