"""An abort reaches a shard that issues no leases, because it is cut off from its feeders."""

from cellvpp.protocol.model_change import ModelView
from cellvpp.protocol.requests import DecideChange
from cellvpp.simulator.field_events import CutCells
from tests.control.model_change.support import (
    GRID,
    compile_change,
    start_change,
    start_cluster,
    wait_for_stage,
)


def test_aborted_model_activates_at_once_while_no_shard_has_a_grant():
    cluster = start_cluster()
    index = compile_change(cluster, added_solar_systems=1)
    start_change(cluster, index, activation="on_confirmation")
    change = wait_for_stage(cluster, "prepared")
    cluster.feeder_links.set_cuts([CutCells(at_s=0, cells=GRID.cells, link="feeder")])
    cluster.run_for(cluster.topology.index.timing.longest_grant_lease_s + 4)
    cluster.send_request(DecideChange(change.id, is_confirmed=False), ModelView)
    wait_for_stage(cluster, "aborted")

    start_change(cluster, index, activation="at_once")

    assert wait_for_stage(cluster, "active").stage == "active"
