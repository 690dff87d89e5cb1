"""A refused write never takes effect, whichever copies of it are delayed or lost."""

import msgspec
import pytest
from msgspec.structs import replace

from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import Telemetry
from cellvpp.protocol.limits import LimitList, LimitView, OperatorLimit
from cellvpp.protocol.messages import Call, Reply
from cellvpp.protocol.requests import (
    ConfirmDisconnection,
    DeleteLimit,
    DerateFeeder,
    DrainNode,
    ListLimits,
    Refusal,
    SetLimit,
)
from cellvpp.protocol.views import FeederView, HomeView, Report, Status
from tests.control.support import hold_messages, release_packets, restart_every_node, start_cluster
from tests.simulator.virtual.clusters import hold_packets

LIMIT = OperatorLimit(name="storm", cells=(0,), export_limit_mw=8)
ZERO_LIMIT = replace(LIMIT, export_limit_mw=0)


def list_limits(cluster):
    return cluster.send_request(ListLimits(), LimitList)


def submit_at_follower(cluster, group, request):
    responses = []
    cluster.submit_request((cluster.find_head_node(group) + 1) % 3, request, responses.append)
    return responses


@pytest.mark.parametrize(
    ("group", "first", "create_second"),
    [
        (0, SetLimit(LIMIT, 0), lambda version: SetLimit(ZERO_LIMIT, version)),
        (0, SetLimit(LIMIT, 0), lambda version: DeleteLimit("storm", version)),
        (0, DeleteLimit("storm", 0), lambda version: SetLimit(ZERO_LIMIT, version)),
        (1, DerateFeeder(0, 0.9), lambda _: DerateFeeder(0, 0.2, rating_version=1)),
    ],
)
def test_write_whose_reply_is_lost_is_not_reported_as_refused(group, first, create_second):
    cluster = start_cluster()
    replies = hold_messages(cluster, Reply)
    responses = submit_at_follower(cluster, group, first)
    cluster.wait_until(lambda: replies)
    cluster.network.drop_rules.clear()
    assert isinstance(cluster.send_request(create_second(list_limits(cluster).version), dict), dict)
    cluster.wait_until(lambda: responses)
    assert responses[0].reason == "outcome_unknown"


@pytest.mark.parametrize("is_lost", [False, True])
def test_write_is_refused_only_once_every_copy_is_refused(is_lost):
    cluster = start_cluster()
    calls = hold_messages(cluster, Call)
    responses = submit_at_follower(cluster, 1, DerateFeeder(0, 0.5, rating_version=7))
    cluster.wait_until(lambda: len(calls) == 2)
    release_packets(cluster, [calls[0], calls[0]])
    cluster.run_for(1)
    assert not responses
    release_packets(cluster, [] if is_lost else calls[1:])
    cluster.wait_until(lambda: responses)
    assert responses[0].reason == ("outcome_unknown" if is_lost else "conflict")


def test_delayed_request_does_not_undo_a_limit_that_was_set_again_unchanged():
    cluster = start_cluster()
    cluster.send_request(SetLimit(ZERO_LIMIT, 0), LimitView)
    version = list_limits(cluster).version
    assert cluster.send_request(SetLimit(ZERO_LIMIT, version), LimitView).export_limit_mw == 0
    cluster.send_request(DeleteLimit("other", version), LimitList)
    restart_every_node(cluster)
    for delayed in (SetLimit(LIMIT, version), DeleteLimit("storm", version)):
        assert cluster.send_request(delayed, dict).reason == "conflict"
    current = SetLimit(LIMIT, list_limits(cluster).version)
    assert cluster.send_request(current, LimitView).export_limit_mw == 8


def test_outdated_rating_version_conflicts_even_with_the_factor_in_force():
    cluster = start_cluster()
    for version, factor in enumerate((0.9, 0.5)):
        cluster.send_request(DerateFeeder(0, factor, version), FeederView)
    assert cluster.send_request(DerateFeeder(0, 0.5, 0), FeederView).reason == "conflict"


def test_refused_renewal_stays_refused_after_its_client_posts_and_after_a_failover():
    cluster = start_cluster()
    cluster.send_request(cluster.create_target(-0.1, client_id="other"), Report)
    renewal = replace(cluster.create_target(-0.2), client_sequence=None, seen_sequence=0)
    refusal = Refusal("conflict", "another client has posted dispatch 1")
    assert cluster.send_request(renewal, Report) == refusal
    for _ in range(2):
        assert cluster.post_target(0).target_mw == 0
        assert cluster.send_request(renewal, Report) == refusal
        restart_every_node(cluster)
    restored = DispatcherState()
    restored.restore_snapshot(cluster.list_heads(DISPATCHER_GROUP)[-1].state.create_snapshot())
    resource = restored.resources["default"]
    assert [resource.get_other_client_sequence(name) for name in ("desk", "other")] == [1, 3]
    assert cluster.send_request(replace(renewal, seen_sequence=1), Report).sequence == 4


def test_request_id_conflicts_only_with_a_target_that_is_dispatched():
    cluster = start_cluster()
    node_id, responses = cluster.find_head_node(DISPATCHER_GROUP), []
    outdated = cluster.create_target(-0.1)
    other_target = replace(outdated, export_change_mw=-0.2, client_sequence=None)
    for request in (cluster.create_target(0), outdated, other_target):
        cluster.submit_request(node_id, request, responses.append)
    cluster.wait_until(lambda: len(responses) == 3)
    assert [type(response) for response in responses] == [bytes, Refusal, bytes]
    assert "client_sequence" in responses[1].message


def test_new_head_does_not_take_an_unpolled_home_for_disconnected():
    cluster, responses = start_cluster(), []
    cell_group = cluster.topology.shards[0].cell_group
    node_id = cluster.find_head_node(cell_group)
    hold_messages(cluster, Telemetry)
    cluster.kill_node(node_id)
    cluster.submit_request(
        cluster.find_head_node(cell_group), ConfirmDisconnection(3), responses.append
    )
    cluster.run_for(0.1)
    cluster.network.drop_rules.clear()
    cluster.wait_until(lambda: responses)
    assert "home 3 is online" in responses[0].message


def test_home_of_a_gateway_that_is_slow_to_answer_a_new_head_is_not_disconnected():
    cluster, responses = start_cluster(), []
    cell_group = cluster.topology.shards[0].cell_group
    hold_messages(cluster, Telemetry)
    cluster.kill_node(cluster.find_head_node(cell_group))
    node_id = cluster.find_head_node(cell_group)
    cluster.run_for(3)
    cluster.submit_request(node_id, ConfirmDisconnection(3), responses.append)
    cluster.run_for(1)
    cluster.network.drop_rules.clear()
    cluster.wait_until(lambda: responses)
    assert isinstance(responses[0], Refusal)

    hold_messages(cluster, Telemetry)
    cluster.run_for(20)
    assert isinstance(cluster.send_request(ConfirmDisconnection(3), HomeView), HomeView)


def test_delayed_drain_does_not_undo_a_newer_request_that_changed_nothing():
    cluster = start_cluster(nodes=4)
    hold_packets(cluster, lambda packet: packet.source == 0)
    assert cluster.send_request(DrainNode(3), Status, 0).reason == "outcome_unknown"
    assert isinstance(cluster.send_request(DrainNode(3, is_drained=False), Status, 1), Status)
    cluster.network.drop_rules.clear()
    cluster.run_for(5)
    assert not any(node.process.machine.replicas.peers.is_drained(3) for node in cluster.nodes)


def test_drain_that_applied_and_was_reversed_is_not_reported_as_refused():
    cluster, responses = start_cluster(nodes=4), []
    for is_drained in (True, False):
        cluster.submit_request(0, DrainNode(3, is_drained), responses.append)
    cluster.wait_until(lambda: len(responses) == 2)
    states = [msgspec.json.decode(each, type=Status).nodes[3].state for each in responses]
    assert states == ["draining", "up"]
