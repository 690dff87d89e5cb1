"""A model change leaves no block in a resource without a feeder, where it would get no report."""

import polars as pl

from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import StoredGrid
from cellvpp.model.compiler import load_whole_grid
from cellvpp.model.proposal import Proposal, compile_proposal, update_settings
from cellvpp.model.tables.assembly import assemble_grid
from cellvpp.model.tables.tabulation import tabulate_grid
from tests.control.dispatcher.resources.support import set_schedule, start_cluster
from tests.control.dispatcher.schedule.support import create_block
from tests.control.model_change.support import start_change, wait_for_stage

GRID = GridSpec(homes=120, cells=8, feeders=4)


def compile_without_first_feeder(cluster):
    """Its cells move to the second feeder."""
    active, store = cluster.topology.index, cluster.settings.store
    tables = tabulate_grid(load_whole_grid(active, store))
    removed, kept = tables.feeders["name"][:2]
    bus = tables.feeder_buses.filter(feeder=kept)["name"][0]
    moved = tables.cells.filter(feeder=removed).select("name", feeder=pl.lit(kept), bus=pl.lit(bus))
    tables = tables._replace(
        feeders=tables.feeders.remove(name=removed),
        feeder_buses=tables.feeder_buses.remove(feeder=removed),
        cells=tables.cells.update(moved, on="name"),
    )
    proposal = Proposal(StoredGrid(assemble_grid(tables)), update_settings(active, {}))
    return compile_proposal(active, proposal, active.gateways, store)


def test_change_that_removes_the_last_feeder_of_a_block_is_aborted():
    cluster = start_cluster(grid=GRID, resources={"north": [0]})
    set_schedule(cluster, "north", create_block(cluster, 600, export_change_mw=-0.01))

    start_change(cluster, compile_without_first_feeder(cluster))

    error = wait_for_stage(cluster, "aborted").error
    assert "resource north would have no feeder for its blocks" in error


def test_block_is_refused_while_a_change_removes_the_last_feeder_of_its_resource():
    cluster = start_cluster(grid=GRID, resources={"north": [0]})
    start_change(cluster, compile_without_first_feeder(cluster), activation="on_confirmation")
    wait_for_stage(cluster, "prepared")
    block = create_block(cluster, 600, export_change_mw=-0.01)

    assert "removes the last feeder" in set_schedule(cluster, "north", block).message
    assert set_schedule(cluster, "default", block).blocks == [block]
