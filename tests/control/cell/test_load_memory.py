import shutil
from pathlib import Path

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.gateway_frames import OFFLINE, Telemetry
from cellvpp.simulator.field_events import FieldLink
from cellvpp.simulator.fleet.load import Loads
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.cell.test_validation import alter_frames, set_values
from tests.simulator.virtual.clusters import CELL_GROUP, start_cluster


def test_new_head_continues_from_the_last_loads_of_offline_homes():
    cluster = start_cluster(FieldLink(at_s=4, offline=0.3))
    cluster.run_for(24)
    old_head = cluster.list_heads(CELL_GROUP)[-1]
    old_sample = old_head.envelopes.sample
    assert old_sample.is_offline.any()

    cluster.kill_node(cluster.find_head_node(CELL_GROUP))
    cluster.run_for(8)

    head = cluster.list_heads(CELL_GROUP)[-1]
    assert head.context.epoch > old_head.context.epoch
    np.testing.assert_allclose(
        head.envelopes.sample.readings.unknown_load_w[old_sample.is_offline],
        old_sample.readings.unknown_load_w[old_sample.is_offline],
        atol=100,
    )


def test_unconfirmed_load_is_not_logged_for_later_heads():
    cluster, reported_w = start_cluster(), 30_000
    head = cluster.list_heads(CELL_GROUP)[-1]
    alter_frames(cluster, Telemetry, lambda frame: set_values(frame, 0, load_w=reported_w))
    cluster.run_for(6)
    assert head.telemetry.load_w[0] == reported_w

    reported_w = UNKNOWN
    cluster.run_for(6)

    assert 0 <= head.state.offline_loads.load_w[0] < 20_000
    assert head.envelopes.sample.readings.unknown_load_w[0] < 20_000


def test_new_head_reserves_the_last_load_of_a_home_that_went_offline_with_the_old_one(monkeypatch):
    def set_constant_load(_loads, _time_s, load_w):
        load_w[:], load_w[0] = 400, 7000

    monkeypatch.setattr(Loads, "compute_power", set_constant_load)
    cluster = start_cluster()

    alter_frames(cluster, Telemetry, lambda frame: set_values(frame, 0, status=OFFLINE))
    cluster.kill_node(cluster.find_head_node(CELL_GROUP))
    cluster.run_for(8)

    assert cluster.list_heads(CELL_GROUP)[-1].envelopes.sample.readings.unknown_load_w[0] >= 7000


def measure_export_beside_farm_w(grid, *events):
    """Return the net export of the first 30 homes, and the indices of the offline homes."""
    cluster = VirtualCluster(Scenario(start_time="12:00", grid=grid, events=events))
    cluster.start_scenario()  # before the first reading
    cluster.run_for(40)
    head = cluster.list_heads(CELL_GROUP)[-1]
    offline_homes = np.flatnonzero(head.envelopes.sample.is_offline).tolist()
    return head.telemetry.net_export_w[:30].sum(), offline_homes


def test_offline_home_that_was_never_read_leaves_export_in_other_cells(tmp_path):
    network = shutil.copytree(Path(__file__).parents[3] / "examples/network", tmp_path / "network")
    for table, rows in {
        "buses": "farm-0,0.415,,,\nfarm-1,0.415,,,\n",
        "branches": "farm-transformer,crossroads,farm-0,0.0207,0.0654,100,0.0207,0.0654\n"
        "farm-line,farm-0,farm-1,0.4,0.32,130,1.2,0.96\n",
        "homes": "Farm,farm-1,A,5,,,\n",
    }.items():
        with (network / f"{table}.csv").open("a") as file:
            file.write(rows)
    grid = prepare_grid(GridSpec(network=str(network)), Planning(), tmp_path)[0]
    online_w, _ = measure_export_beside_farm_w(grid)

    export_w, offline_homes = measure_export_beside_farm_w(
        grid, FieldLink(at_s=0, offline=1, cells=1)
    )

    if offline_homes != [30]:
        pytest.fail(f"the event must select only the farm, but selected {offline_homes}")
    assert export_w > 0.8 * online_w
