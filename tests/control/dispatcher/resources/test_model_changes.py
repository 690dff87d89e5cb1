"""Resources name feeder ids, so they follow model changes."""

import polars as pl
import pytest
from msgspec.structs import replace

from cellvpp.control.dispatcher.regions import find_split_resource
from cellvpp.grid.stored import StoredGrid
from cellvpp.model.compiler import load_whole_grid
from cellvpp.model.proposal import Proposal, compile_proposal, update_settings
from cellvpp.model.tables.assembly import assemble_grid
from cellvpp.model.tables.tabulation import tabulate_grid
from cellvpp.model.topology import DISPATCHER_GROUP
from tests.control.dispatcher.resources.support import (
    delete_resource,
    hold_targets,
    list_feeders,
    measure_change_mw,
    post_targets,
    set_schedule,
    start_cluster,
)
from tests.control.dispatcher.schedule.support import create_block
from tests.control.model_change.support import (
    apply_change,
    compile_tables,
    start_change,
    wait_for_stage,
)


def test_blocks_continue_while_a_feeder_is_added_and_cells_move():
    cluster = start_cluster(resources={"north": [0, 3]})
    changes_mw = {"north": 0.04, "default": -0.2}
    for name, change_mw in changes_mw.items():
        set_schedule(cluster, name, create_block(cluster, 0, export_change_mw=change_mw))
    apply_change(cluster, added_feeders=1, moved_cells=2)
    cluster.run_for(14)
    assert list_feeders(cluster) == {"default": [1, 2, 4, 5, 6], "north": [0, 3]}
    for name, change_mw in changes_mw.items():
        assert measure_change_mw(cluster, name) == pytest.approx(change_mw, abs=0.005)


def test_renamed_feeder_keeps_its_resource():
    cluster = start_cluster(resources={"north": [3]})
    names, columns = (pl.col(each).replace("feeder-3", "new") for each in ("name", "feeder"))
    index = compile_tables(cluster, feeders=[names], feeder_buses=[columns], cells=[columns])
    start_change(cluster, index)
    wait_for_stage(cluster, "active")
    assert "new" in index.feeder_names
    assert list_feeders(cluster)["north"] == [3]
    assert hold_targets(cluster, 3, north=-0.05)["north"].shortfall_mw < 0.001
    changes = cluster.list_heads(DISPATCHER_GROUP)[-1].state.resource_changes.values()
    assert find_split_resource(changes, replace(index, split_feeder_ids=(2,))) is None
    assert "north has feeder 3" in find_split_resource(
        changes, replace(index, split_feeder_ids=(3,))
    )


def test_resource_that_loses_its_only_feeder_refuses_targets():
    cluster = start_cluster(resources={"north": [3]})
    hold_targets(cluster, 1, north=-0.05, default=0.05)
    store, active = cluster.settings.store, cluster.topology.index
    tables, is_removed = (
        tabulate_grid(load_whole_grid(active, store)),
        pl.col("feeder") == "feeder-3",
    )
    cells = tables.cells.with_columns(
        pl.col("feeder").replace("feeder-3", "feeder-4"),
        bus=pl.when(is_removed).then(pl.lit("bus-0")).otherwise("bus"),
    )
    tables = tables._replace(
        feeders=tables.feeders.filter(pl.col("name") != "feeder-3"),
        feeder_buses=tables.feeder_buses.filter(~is_removed),
        cells=cells,
    )
    proposal = Proposal(StoredGrid(assemble_grid(tables)), update_settings(active, {}))
    index = compile_proposal(active, proposal, active.gateways, store)
    start_change(cluster, index)
    wait_for_stage(cluster, "active")
    assert list_feeders(cluster)["north"] == []
    assert "has no feeder" in post_targets(cluster, north=-0.05)["north"].message
    assert len(delete_resource(cluster, "north").resources) == 1
