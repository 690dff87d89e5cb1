"""Changes of the schedule: their validation, their order, and their confirmation."""

import pytest
from msgspec.structs import replace

from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.requests import CancelBlock, GetSchedule, SetSchedule
from cellvpp.protocol.views import ScheduleView
from tests.control.dispatcher.schedule.support import (
    cancel_block,
    create_block,
    get_schedule,
    sample_changes_mw,
    set_schedule,
)
from tests.control.limits.test_recovery import lose_dispatcher_table
from tests.simulator.virtual.clusters import start_cluster


@pytest.fixture
def cluster():
    cluster = start_cluster()
    cluster.run_for(5)
    return cluster


@pytest.mark.parametrize(
    ("starts_s", "expected_text"),
    [([0, 299], "overlaps"), ([-301], "has ended"), ([48 * 3600 - 299], "48 hours")],
)
def test_invalid_schedule_is_refused_and_keeps_the_stored_one(cluster, starts_s, expected_text):
    view = set_schedule(cluster, create_block(cluster, 600, export_change_mw=-0.01))
    blocks = [create_block(cluster, start_s, export_change_mw=0) for start_s in starts_s]
    refusal = set_schedule(cluster, *blocks)
    assert refusal.reason == "invalid_request"
    assert expected_text in refusal.message
    assert get_schedule(cluster) == view


def test_block_that_has_ended_since_it_was_read_may_be_repeated(cluster):
    view = set_schedule(cluster, create_block(cluster, -299, export_change_mw=-0.01))
    cluster.run_for(2)
    assert set_schedule(cluster, *view.blocks).blocks == []


def test_unknown_resource_is_not_found(cluster):
    assert cluster.send_request(GetSchedule("north"), ScheduleView).reason == "not_found"


def test_delayed_copy_neither_applies_twice_nor_undoes_a_later_change(cluster):
    first = create_block(cluster, -298, export_change_mw=-0.01)
    second = replace(first, starts_at=first.ends_at)
    request = SetSchedule("default", (first, second), 0, "set")
    view = cluster.send_request(request, ScheduleView)
    assert cluster.send_request(request, ScheduleView) == view

    cancellation = CancelBlock("default", view.version, "cancel")
    view = cluster.send_request(cancellation, ScheduleView)
    cluster.run_for(5)

    assert cluster.send_request(cancellation, ScheduleView) == view
    assert cluster.send_request(request, ScheduleView).reason == "conflict"
    assert get_schedule(cluster).blocks == [second]


def test_snapshot_keeps_the_schedule(cluster):
    set_schedule(cluster, create_block(cluster, 0, ramp_s=8, net_export_mw=0.01))
    cluster.post_target(0)
    cluster.run_for(10)
    (head,) = cluster.list_heads(DISPATCHER_GROUP)
    state = DispatcherState()
    state.restore_snapshot(head.state.create_snapshot())
    assert state.schedules == head.state.schedules != {}
    restored, original = (each.resources["default"] for each in (state, head.state))
    assert restored.get_other_client_sequence("other") == original.get_other_client_sequence(
        "other"
    )
    assert state.resources["default"].get_other_client_sequence("desk") == 0


def test_schedule_waits_for_confirmation_after_a_loss_of_entries(cluster):
    running = create_block(cluster, -200, export_change_mw=-0.01)
    following = replace(running, starts_at=running.ends_at)
    assert set_schedule(cluster, running, following).is_confirmed
    lose_dispatcher_table(cluster)
    cluster.run_for(13)

    assert sample_changes_mw(cluster, 20) == [0] * 20
    assert not get_schedule(cluster).is_confirmed
    view = cancel_block(cluster)
    assert (view.blocks, view.is_confirmed) == ([following], False)

    assert set_schedule(cluster, running, following).is_confirmed
    assert sample_changes_mw(cluster, 10)[1:] == pytest.approx([-0.01] * 9, abs=0.002)
