"""Homes apply dispatches in order when a model change gives their cell another resource."""

from collections import Counter

import numpy as np
import polars as pl
import pytest
from msgspec import json
from msgspec.structs import replace

from cellvpp.audit.records import Violation
from cellvpp.control.cell.resource_loops import ResourceLoops
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.model_change.feeder_moves import count_feeder_moves
from cellvpp.model.compiler import load_whole_grid
from cellvpp.model.tables.tabulation import tabulate_grid
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.requests import GetCapacity
from cellvpp.protocol.views import Capacity, Report
from tests.control.dispatcher.resources.support import (
    hold_targets,
    measure_change_mw,
    post_targets,
    start_cluster,
)
from tests.control.model_change.support import (
    compile_change,
    compile_tables,
    list_faults,
    start_change,
    wait_for_stage,
)


def prepare_cell_move(cluster):
    """Prepare a move of cell-7 from feeder 3 in shard 1 to feeder 0 in shard 0."""
    is_moved = pl.col("name") == "cell-7"
    feeder = pl.when(is_moved).then(pl.lit("feeder-0")).otherwise("feeder").alias("feeder")
    bus = pl.when(is_moved).then(pl.lit("bus-0")).otherwise("bus").alias("bus")
    index = compile_tables(cluster, cells=[feeder, bus])
    assert len(index.shards[0].cells) == len(cluster.topology.shards[0].cells) + 1
    start_change(cluster, index, activation="on_confirmation")
    wait_for_stage(cluster, "prepared")
    return index


def assert_next_target_is_delivered_in_order(cluster):
    cluster.run_for(8)
    assert list_faults(cluster, Violation) == []
    hold_targets(cluster, 3, north=-0.05)
    assert measure_change_mw(cluster, "north") == pytest.approx(-0.05, abs=0.005)
    assert list_faults(cluster, Violation) == []


def test_correction_does_not_follow_a_higher_sequence_of_the_previous_resource():
    cluster = start_cluster(resources={"north": [0, 1]})
    index = prepare_cell_move(cluster)
    baseline_mw = cluster.send_request(GetCapacity(resource="north"), Capacity).baseline_mw
    target = replace(
        cluster.create_target(None), resource="north", net_export_mw=baseline_mw - 0.05
    )
    report = cluster.send_request(target, Report)
    assert post_targets(cluster, default=-0.1)["default"].sequence > report.sequence
    start_change(cluster, index, activation="at_once")
    wait_for_stage(cluster, "active")
    assert_next_target_is_delivered_in_order(cluster)


def test_retry_does_not_follow_a_higher_sequence_of_the_previous_resource(monkeypatch):
    """Shard 0 receives no shares in the old model, so it would accept the retry as new."""
    cluster = start_cluster(resources={"north": [0, 1]})
    index, responses = prepare_cell_move(cluster), []
    handle_shares = ResourceLoops.handle_shares

    def drop_old_model_shares(loops, message):
        if message.resource != "north" or message.model_version == index.version:
            handle_shares(loops, message)

    monkeypatch.setattr(ResourceLoops, "handle_shares", drop_old_model_shares)
    target = replace(cluster.create_target(-0.05), resource="north")
    cluster.submit_request(0, target, responses.append)
    cluster.run_for(0.1)
    default_sequence = post_targets(cluster, default=-0.1)["default"].sequence
    assert not responses
    start_change(cluster, index, activation="at_once")
    cluster.wait_until(lambda: responses)
    assert json.decode(responses[0], type=Report).sequence < default_sequence
    assert_next_target_is_delivered_in_order(cluster)


@pytest.mark.parametrize(("feeder_ids", "expected"), [([0, 1], 2), ([0, 3], 0)])
def test_snapshot_has_min_resend_sequence_only_if_cell_changes_resource(feeder_ids, expected):
    cluster = start_cluster(resources={"north": feeder_ids})
    index = prepare_cell_move(cluster)
    post_targets(cluster, north=-0.05, default=-0.1)
    start_change(cluster, index, activation="at_once")
    wait_for_stage(cluster, "active")
    state = DispatcherState()
    state.restore_snapshot(cluster.list_heads(DISPATCHER_GROUP)[-1].state.create_snapshot())
    sequences = {name: each.min_resend_sequence for name, each in state.resources.items()}
    assert sequences == {"default": 0, "north": expected}


def map_homes_to_feeders(index):
    home_counts = np.diff(index.layout.home_start[index.layout.cell_start])
    return dict(zip(index.ids.homes, np.repeat(index.ids.feeders, home_counts), strict=True))


def test_feeder_moves_equal_a_comparison_of_every_home():
    cluster = start_cluster()
    old = cluster.topology.index
    new = compile_change(cluster, moved_cells=3, added_feeders=1, added_homes=9, removed_homes=9)
    old_ids, new_ids = map_homes_to_feeders(old), map_homes_to_feeders(new)
    pairs = [(old_ids[home], new_ids[home]) for home in old_ids.keys() & new_ids.keys()]
    expected = Counter(pair for pair in pairs if pair[0] != pair[1])
    assert len(expected) > 1
    assert count_feeder_moves(old, new) == expected
    assert count_feeder_moves(old, old) == {}


def prepare_home_move(cluster, old_cell):
    """Prepare a move of the last home of `old_cell` to cell-0, in feeder 0 and shard 0."""
    homes = tabulate_grid(load_whole_grid(cluster.topology.index, cluster.settings.store)).homes
    is_moved = pl.col("name") == homes.filter(cell=old_cell)["name"][-1]
    values = {"cell": "cell-0", "bus": homes.filter(cell="cell-0")["bus"][0]}
    columns = [
        pl.when(is_moved).then(pl.lit(value)).otherwise(name).alias(name)
        for name, value in values.items()
    ]
    index = compile_tables(cluster, homes=columns)
    start_change(cluster, index, activation="on_confirmation")
    wait_for_stage(cluster, "prepared")
    return index


@pytest.mark.parametrize(
    ("old_cell", "feeder_ids"), [("cell-7", [0, 1]), ("cell-3", [0])], ids=["shards", "one shard"]
)
def test_home_that_moves_without_its_cell_applies_sequences_in_order(old_cell, feeder_ids):
    cluster = start_cluster(resources={"north": feeder_ids})
    index = prepare_home_move(cluster, old_cell)
    post_targets(cluster, gap_s=0.1, north=-0.05, default=-0.1)
    start_change(cluster, index, activation="at_once")
    wait_for_stage(cluster, "active")
    assert_next_target_is_delivered_in_order(cluster)


def test_moved_home_does_not_get_the_older_dispatch_of_a_shard_that_missed_one(monkeypatch):
    cluster = start_cluster(resources={})
    index, handle_shares = prepare_home_move(cluster, "cell-7"), ResourceLoops.handle_shares
    post_targets(cluster, default=-0.05)

    def drop_old_model_shares(loops, message):
        is_addressed = message.group == cluster.topology.shards[0].cell_group
        if not is_addressed or message.model_version == index.version:
            handle_shares(loops, message)

    monkeypatch.setattr(ResourceLoops, "handle_shares", drop_old_model_shares)
    post_targets(cluster, default=-0.1)
    start_change(cluster, index, activation="at_once")
    wait_for_stage(cluster, "active")
    cluster.run_for(8)
    assert list_faults(cluster, Violation) == []
