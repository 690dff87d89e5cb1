"""Limits that only the shards still have, after a recovery of the dispatcher."""

import pytest

from cellvpp.control.limits.recovery import find_lost_limits
from cellvpp.leases.terms import LeaseId
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.entries import LimitTable
from cellvpp.protocol.limits import OperatorLimit
from tests.control.limits.test_enforcement import lift_limit, list_limits, set_limit, start_cluster

STORM = OperatorLimit(name="storm", feeders=(1,), export_limit_mw=0)


def lose_dispatcher_table(cluster):
    """Start a head without a table, as after a recovery."""
    [head] = cluster.list_heads(DISPATCHER_GROUP)
    for node in cluster.nodes:
        node.process.machine.role_replicas[DISPATCHER_GROUP].state.limit_table = LimitTable()
    replicas = cluster.nodes[cluster.find_head_node(DISPATCHER_GROUP)].process.machine.replicas
    for node in cluster.nodes:
        high_water = node.process.machine.replicas.high_water
        high_water.record_reformation(DISPATCHER_GROUP, 0, head.context.epoch + 1, is_forced=True)
    replicas.step_down(DISPATCHER_GROUP, head.context.epoch)
    while not cluster.list_heads(DISPATCHER_GROUP):
        cluster.run_for(0.001)


def list_names_by_group(cluster):
    groups = [DISPATCHER_GROUP, *(shard.cell_group for shard in cluster.topology.shards)]
    tables = [cluster.list_heads(group)[0].state.limit_table for group in groups]
    return {tuple(sorted(limit.name for limit in table.limits.values())) for table in tables}


def test_first_commands_after_a_recovery_see_the_limits_of_the_shards():
    cluster = start_cluster()
    set_limit(cluster, feeders=(1,), export_limit_mw=0)
    set_limit(cluster, "lifted", cells=(0,), export_limit_mw=1)
    cluster.run_for(2)
    lose_dispatcher_table(cluster)

    assert [limit.name for limit in lift_limit(cluster, "lifted").limits] == ["storm"]
    set_limit(cluster, "other", cells=(0,), export_limit_mw=1)
    cluster.run_for(2)
    assert list_names_by_group(cluster) == {("other", "storm")}


def test_shards_that_answer_late_block_no_command_and_keep_their_limits():
    cluster = start_cluster()
    set_limit(cluster, feeders=(1,), export_limit_mw=0)
    cluster.run_for(2)
    [head] = cluster.list_heads(DISPATCHER_GROUP)
    with pytest.MonkeyPatch.context() as patch:  # also drops the messages within one node
        patch.setattr(type(head._limits), "_handle_progress", lambda *_: None)
        lose_dispatcher_table(cluster)
        cluster.run_for(cluster.scenario.timing.renewal_s + 1)
        assert set_limit(cluster, "other", cells=(0,), export_limit_mw=1).name == "other"
        cluster.run_for(2)
    cluster.run_for(3)

    assert list_names_by_group(cluster) == {("other", "storm")}
    assert [limit.name for limit in list_limits(cluster).limits] == ["other", "storm"]
    lift_limit(cluster)
    cluster.run_for(2)
    assert list_names_by_group(cluster) == {("other",)}


def test_limit_counts_as_lost_only_by_a_newer_table_and_if_no_later_command_covers_it():
    earlier, key, later = (LeaseId(1, number).pack() for number in (1, 2, 3))
    recovered, older = LeaseId(2, 1).pack(), LimitTable(key, {key: STORM})

    assert find_lost_limits(older, LimitTable(recovered)) == {key: STORM}
    assert find_lost_limits(older, LimitTable(recovered, {earlier: STORM})) == {key: STORM}
    for newer in (
        LimitTable(earlier),
        LimitTable(recovered, {key: STORM}),
        LimitTable(recovered, {recovered: STORM}),
        LimitTable(recovered, {earlier: STORM}, repeat_versions={earlier: recovered}),
        LimitTable(recovered, deletion_version=later),
    ):
        assert find_lost_limits(older, newer) == {}


@pytest.mark.parametrize(("lifted_name", "expected"), [("other", ("storm",)), ("storm", ())])
def test_lift_before_the_shards_answer_ends_only_its_own_limit(lifted_name, expected):
    cluster = start_cluster()
    set_limit(cluster, feeders=(1,), export_limit_mw=0)
    cluster.run_for(2)
    [head] = cluster.list_heads(DISPATCHER_GROUP)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(type(head._limits), "_handle_progress", lambda *_: None)
        lose_dispatcher_table(cluster)
        cluster.run_for(cluster.scenario.timing.renewal_s + 1)
        set_limit(cluster, lifted_name, cells=(0,), export_limit_mw=1)
        lift_limit(cluster, lifted_name)
        cluster.run_for(2)
    cluster.run_for(3)

    assert list_names_by_group(cluster) == {expected}
