"""A change restarts only the heads of the shards that it touches."""

import polars as pl
import pytest

from cellvpp.protocol.gateway_frames import Envelopes
from tests.control.limits.test_enforcement import set_limit
from tests.control.model_change.support import (
    apply_change,
    compile_tables,
    list_faults,
    start_change,
    start_cluster,
    wait_for_stage,
)
from tests.simulator.virtual.clusters import record_messages

TARGET_MW = -0.02
IS_CHANGED = pl.int_range(pl.len()) < 9  # these homes are in shard 0
ADD_CHARGERS = [pl.when(IS_CHANGED).then(3.6).otherwise("ev_charger_kw").alias("ev_charger_kw")]


def list_heads(cluster, shard_id):
    shard = cluster.topology.shards[shard_id]
    return [*cluster.list_heads(shard.feeder_group), *cluster.list_heads(shard.cell_group)]


def apply_tables(cluster, **changes):
    index = compile_tables(cluster, **changes)
    start_change(cluster, index)
    wait_for_stage(cluster, "active")
    return index


def assert_serves_version(cluster, version):
    frames = record_messages(cluster, Envelopes)
    report = cluster.post_target(TARGET_MW)
    cluster.run_for(40)
    assert report.delivered_mw == pytest.approx(TARGET_MW, rel=0.05)
    assert report.unavailable_cell_count == 0
    assert {(frame.shard, frame.model_version) for frame in frames} == {(0, version), (1, version)}
    assert list_faults(cluster) == []


def test_unchanged_shard_keeps_its_heads_and_its_loaded_model():
    cluster = start_cluster()
    changed, unchanged = list_heads(cluster, 0), list_heads(cluster, 1)

    index = apply_tables(cluster, homes=ADD_CHARGERS)

    assert_serves_version(cluster, index.version)
    assert all(head.context.is_closed for head in changed)
    assert list_heads(cluster, 1) == unchanged
    for head in unchanged:
        assert head.state.model.active.version == index.version and not head.state.model.pending
        assert head.context.catalog.poll_shard(head.state.model.active, 1) is head.model


def test_successor_of_a_continued_head_starts_in_the_new_version():
    cluster = start_cluster()
    index = apply_tables(cluster, homes=ADD_CHARGERS)

    cluster.kill_node(cluster.find_head_node(cluster.topology.shards[1].cell_group))
    cluster.run_for(8)

    assert_serves_version(cluster, index.version)


@pytest.mark.parametrize(("feeders", "is_continued"), [((0,), True), ((1,), True), ((0, 1), False)])
def test_cell_head_continues_unless_its_part_of_a_limit_changes(feeders, is_continued):
    cluster = start_cluster()
    set_limit(cluster, feeders=feeders, import_limit_mw=1)
    _, cell_head = list_heads(cluster, 1)

    index = apply_tables(cluster, homes=ADD_CHARGERS)

    assert_serves_version(cluster, index.version)
    assert cell_head.context.is_closed != is_continued


def test_new_timing_restarts_every_head():
    cluster = start_cluster()
    heads = list_heads(cluster, 1)

    apply_change(cluster, timing={"envelope_lease_s": 9})

    assert all(head.context.is_closed for head in heads)
