import pytest

from cellvpp.audit.records import FeederSample
from cellvpp.envelopes.planning import Planning
from cellvpp.protocol.gateway_frames import OFFLINE, Acknowledgement
from cellvpp.simulator.field_events import CutCells
from tests.simulator.fleet.scripted_head import ScriptedHead


@pytest.mark.parametrize("at_s", [1, 3])
def test_event_added_during_a_run_is_played_even_if_it_is_late(at_s):
    head = ScriptedHead()
    head.run_for(2)

    head.fleet.add_event(CutCells(at_s=at_s, duration_s=4, cells=6))
    head.run_for(2)

    assert (head.poll_homes(wait_s=4).status == OFFLINE).all()
    assert not (head.poll_homes().status == OFFLINE).any()


def test_source_moves_into_a_planning_band_that_excludes_its_setpoint():
    head = ScriptedHead(planning=Planning(source_voltage_pu=(0.99, 1.0)), sampled_feeders=[0])
    head.run_for(4)

    assert [sample.source_voltage_pu for sample in head.list_records(FeederSample)] == [1.0]


def test_setpoints_are_answered_at_once_and_postpone_the_background_work():
    head = ScriptedHead()
    head.renew_leases()
    now_s = head.now_s + 0.6

    head.fleet.receive(2, head.create_setpoints((0, 0, -100)), now_s)
    output = head.fleet.advance(now_s)

    assert [(node_id, type(frame)) for node_id, frame in output.frames] == [(2, Acknowledgement)]
    assert not output.has_background_work
    assert head.fleet.advance(output.wake_at_s).has_background_work
