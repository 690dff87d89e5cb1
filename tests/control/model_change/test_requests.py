"""Requests for a change that arrive again, meet an open change, or would orphan a limit."""

import polars as pl
import pytest

from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.model_change import ChangeOptions, ModelView
from cellvpp.protocol.requests import ApplyModel, DecideChange
from cellvpp.simulator.virtual.model_player import upload_model
from tests.control.limits.test_enforcement import set_limit
from tests.control.model_change.support import (
    compile_change,
    compile_tables,
    get_model,
    start_change,
    start_cluster,
    wait_for_stage,
)
from tests.control.support import restart_every_node

HOLD = ChangeOptions(activation="on_confirmation")


@pytest.mark.parametrize("delayed_id", ["started", "joined"])
def test_delayed_request_does_not_restart_an_aborted_change(delayed_id):
    cluster = start_cluster()
    first, second = (compile_change(cluster, added_homes=count) for count in (1, 2))
    for index, request_ids in ((first, ["started", "joined"]), (second, ["second"])):
        upload_model(cluster, index)
        for request_id in request_ids:
            view = cluster.send_request(ApplyModel(index.digest, request_id, HOLD), ModelView)
        cluster.send_request(DecideChange(view.change.id, is_confirmed=False), ModelView)
    restart_every_node(cluster)
    cluster.wait_until_ready()

    refusal = cluster.send_request(ApplyModel(first.digest, delayed_id, HOLD), ModelView)

    assert refusal.reason == "conflict"
    change = get_model(cluster).change
    assert (change.digest, change.stage) == (second.digest, "aborted")
    restored = DispatcherState()
    restored.restore_snapshot(cluster.list_heads(DISPATCHER_GROUP)[-1].state.create_snapshot())
    assert restored.change_ids.keys() == {"started", "joined", "second"}


@pytest.mark.parametrize("activation", ["when_prepared", "at_once"])
def test_request_with_other_options_does_not_restart_a_prepared_change(activation):
    cluster = start_cluster()
    index = compile_change(cluster, removed_homes=1)
    start_change(cluster, index, activation="on_confirmation", are_removed_homes_disconnected=True)
    change = wait_for_stage(cluster, "prepared")
    assert start_change(cluster, index, activation=activation).reason == "conflict"

    view = start_change(cluster, index, activation=activation, are_removed_homes_disconnected=True)

    if activation == "when_prepared":
        assert view.reason == "conflict"
        view = cluster.send_request(DecideChange(change.id, is_confirmed=True), ModelView)
    assert view.change.stage in ("prepared", "activating")
    assert wait_for_stage(cluster, "active").id == change.id


@pytest.mark.parametrize("is_prepared", [False, True])
def test_request_without_a_hold_does_not_end_a_hold(is_prepared):
    cluster = start_cluster()
    index = compile_change(cluster, moved_cells=1)
    change = start_change(cluster, index, activation="on_confirmation").change
    if is_prepared:
        wait_for_stage(cluster, "prepared")

    assert "is held; confirm it or abort it" in start_change(cluster, index).message
    assert wait_for_stage(cluster, "prepared").id == change.id
    cluster.run_for(15)
    assert get_model(cluster).change.stage == "prepared"


def test_change_that_may_rename_a_limited_home_is_refused():
    cluster = start_cluster()
    set_limit(cluster, homes=(3,), export_limit_mw=0)
    start_change(cluster, compile_tables(cluster, homes=[pl.col("name").replace("home-3", "oak")]))
    assert "limit storm names home 3" in wait_for_stage(cluster, "aborted").error
    start_change(cluster, compile_tables(cluster, homes=[pl.col("name").replace("home-4", "oak")]))
    wait_for_stage(cluster, "active")


def test_limit_on_a_home_that_a_held_change_may_rename_is_refused():
    cluster = start_cluster()
    index = compile_tables(cluster, homes=[pl.col("name").replace("home-3", "oak")])
    start_change(cluster, index, activation="on_confirmation")
    wait_for_stage(cluster, "prepared")

    assert "limit storm names home 3" in set_limit(cluster, homes=(3,), export_limit_mw=0).message
    assert set_limit(cluster, homes=(4,), export_limit_mw=0).home_count == 1


def test_unprepared_change_removes_a_home_only_if_it_is_disconnected():
    cluster = start_cluster()
    index = compile_change(cluster, removed_homes=1)
    start_change(cluster, index, activation="at_once")
    assert "would keep their defaults" in wait_for_stage(cluster, "aborted").error
    start_change(cluster, index, activation="at_once", are_removed_homes_disconnected=True)
    wait_for_stage(cluster, "active")
