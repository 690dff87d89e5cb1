"""A limit or a derate stays with its equipment, or the change is refused."""

import polars as pl
import pytest

from cellvpp.control.cluster.model_activation import ModelActivator
from cellvpp.control.feeder.head import FeederHead
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import StoredGrid
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.model.compiler import load_whole_grid
from cellvpp.model.proposal import Proposal, compile_proposal, read_proposal, update_settings
from cellvpp.model.tables.assembly import assemble_grid
from cellvpp.model.tables.tabulation import tabulate_grid
from cellvpp.protocol.model_change import ModelView
from cellvpp.protocol.requests import DecideChange, DerateFeeder, GetFeeder
from cellvpp.protocol.views import FeederView
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.limits.test_enforcement import lift_limit, list_limits, set_limit
from tests.control.model_change.support import (
    compile_change,
    get_model,
    start_change,
    start_cluster,
    wait_for_stage,
)

GRID = GridSpec(homes=160, cells=8, feeders=4, size_skew=0.0)


def derate_feeder(cluster, feeder_id, factor):
    version = cluster.send_request(GetFeeder(feeder_id), FeederView).rating_version
    return cluster.send_request(DerateFeeder(feeder_id, factor, version), FeederView)


def constrain_feeder(cluster, feeder_id, kind):
    """Return the text with which a change is refused."""
    if kind == "derate":
        derate_feeder(cluster, feeder_id, 0.5)
        return f"feeder {feeder_id} would lose its derate"
    set_limit(cluster, feeders=(feeder_id,), export_limit_mw=0.02)
    return f"limit storm names feeder {feeder_id}"


def compile_merge(cluster):
    """Switch every cell of feeder 1 to feeder 0."""
    active, store = cluster.topology.index, cluster.settings.store
    tables, is_moved = tabulate_grid(load_whole_grid(active, store)), pl.col("feeder") == "feeder-1"
    tables = tables._replace(
        feeders=tables.feeders.filter(pl.col("name") != "feeder-1"),
        feeder_buses=tables.feeder_buses.filter(~is_moved),
        cells=tables.cells.with_columns(
            pl.col("feeder").replace("feeder-1", "feeder-0"),
            bus=pl.when(is_moved).then(pl.lit("bus-0")).otherwise("bus"),
        ),
    )
    proposal = Proposal(StoredGrid(assemble_grid(tables)), update_settings(active, {}))
    return compile_proposal(active, proposal, active.gateways, store)


def write_substation(directory, cell_lines):
    """`cell_lines` has the number of each cell's line, or `-` for a cell on the busbar."""
    buses, branches, homes = ["grid,66,1", "bar,11,"], ["zone,grid,bar,2,3,10000"], []
    for line in sorted(set(cell_lines) - {"-"}):
        buses.append(f"end{line},11,")
        branches.append(f"f{line},bar,end{line},1,1,200")
    for cell, line in enumerate(cell_lines):
        buses.append(f"cell{cell},0.41,")
        bus = "bar" if line == "-" else f"end{line}"
        branches.append(f"t{cell},{bus},cell{cell},0.004,0.004,300")
        homes += [f"home{cell}-{index},cell{cell},10" for index in range(3)]
    directory.mkdir()
    for name, rows in {
        "buses": ["name,voltage_kv,source_voltage_pu", *buses],
        "branches": ["name,from_bus,to_bus,resistance_ohm,reactance_ohm,rating_kva", *branches],
        "homes": ["name,bus,solar_kw", *homes],
    }.items():
        (directory / f"{name}.csv").write_text("\n".join(rows))
    return directory


def start_substation(directory, old_lines, new_lines):
    """Return a cluster, the id of the feeder with line f1, and the next model."""
    old = write_substation(directory / "old", old_lines)
    grid = prepare_grid(GridSpec(network=str(old)), Planning(), directory)[0]
    cluster = VirtualCluster(Scenario(grid=grid))
    cluster.wait_until_ready()
    active, new = cluster.topology.index, write_substation(directory / "new", new_lines)
    proposal = read_proposal(new, update_settings(active, {}))
    index = compile_proposal(active, proposal, active.gateways, cluster.settings.store)
    return cluster, find_line_id(active), index


def find_line_id(index):
    names = index.feeder_names
    return index.ids.feeders[names.index("f1" if "f1" in names else "grid")]


@pytest.mark.parametrize("kind", ["limit", "derate"])
@pytest.mark.parametrize(("old_lines", "new_lines"), [("-1", "-12"), ("-12", "-1"), ("11", "12")])
def test_change_that_puts_a_line_in_another_feeder_is_refused(tmp_path, old_lines, new_lines, kind):
    cluster, feeder_id, index = start_substation(tmp_path, old_lines, new_lines)
    expected_error = constrain_feeder(cluster, feeder_id, kind)

    start_change(cluster, index, are_removed_homes_disconnected=True)

    assert expected_error in wait_for_stage(cluster, "aborted").error


@pytest.mark.parametrize("kind", ["limit", "derate"])
@pytest.mark.parametrize(
    ("old_lines", "new_lines"), [("112", "122"), ("112", "132"), ("12", "11"), ("-12", "112")]
)
def test_cells_switch_to_and_from_a_line_that_keeps_its_id(tmp_path, old_lines, new_lines, kind):
    cluster, feeder_id, index = start_substation(tmp_path, old_lines, new_lines)
    constrain_feeder(cluster, feeder_id, kind)

    start_change(cluster, index)

    wait_for_stage(cluster, "active")
    assert find_line_id(index) == feeder_id


@pytest.mark.parametrize("kind", ["limit", "derate"])
@pytest.mark.parametrize("activation", ["when_prepared", "at_once"])
def test_feeder_is_removed_only_without_a_limit_or_a_derate(kind, activation):
    cluster = start_cluster(grid=GRID)
    expected_error, index = constrain_feeder(cluster, 1, kind), compile_merge(cluster)

    start_change(cluster, index, activation=activation)
    assert expected_error in wait_for_stage(cluster, "aborted").error

    set_limit(cluster, "cells", cells=(2, 3), export_limit_mw=0.02)
    lift_limit(cluster)
    derate_feeder(cluster, 1, 1.0)
    start_change(cluster, index, activation=activation)
    wait_for_stage(cluster, "active")
    assert list_limits(cluster).limits[0].home_count > 0


def test_derate_of_a_feeder_that_a_held_change_removes_is_refused():
    cluster = start_cluster(grid=GRID)
    start_change(cluster, compile_merge(cluster), activation="on_confirmation")
    change = wait_for_stage(cluster, "prepared")

    assert "feeder 1 would lose its derate" in derate_feeder(cluster, 1, 0.5).message
    assert derate_feeder(cluster, 2, 0.5).rating_factor == 0.5

    cluster.send_request(DecideChange(change.id, is_confirmed=False), ModelView)
    cluster.run_for(3)
    assert derate_feeder(cluster, 1, 0.5).rating_factor == 0.5


def test_new_head_refuses_the_derate_before_any_query_reaches_it(monkeypatch):
    cluster = start_cluster(grid=GRID)
    group = cluster.topology.index.find_shard("feeders", 1).feeder_group
    start_change(cluster, compile_merge(cluster), activation="on_confirmation")
    wait_for_stage(cluster, "prepared")
    monkeypatch.setattr(ModelActivator, "_answer_query", lambda *_: None)

    cluster.kill_node(cluster.find_head_node(group))
    cluster.run_for(3)

    assert "feeder 1 would lose its derate" in derate_feeder(cluster, 1, 0.5).message


def test_prepared_change_waits_for_a_derate_that_an_earlier_release_has_accepted(monkeypatch):
    monkeypatch.setattr(FeederHead, "_is_refused", lambda *_: False)
    cluster = start_cluster(grid=GRID)
    start_change(cluster, compile_merge(cluster), activation="on_confirmation")
    change = wait_for_stage(cluster, "prepared")
    derate_feeder(cluster, 1, 0.5)
    cluster.run_for(0.5)

    cluster.send_request(DecideChange(change.id, is_confirmed=True), ModelView)
    cluster.run_for(20)

    change = get_model(cluster).change
    assert change.stage == "prepared" and "feeder 1 would lose its derate" in change.error
    derate_feeder(cluster, 1, 1.0)
    wait_for_stage(cluster, "active")


def test_limit_whose_homes_are_all_removed_is_not_met():
    cluster = start_cluster()
    index = compile_change(cluster, removed_homes=1)
    removed_ids = set(cluster.topology.index.ids.homes) - set(index.ids.homes)
    set_limit(cluster, homes=tuple(removed_ids), export_limit_mw=0)

    start_change(cluster, index)
    wait_for_stage(cluster, "active")

    view = list_limits(cluster).limits[0]
    assert (view.home_count, view.is_met) == (0, False)
