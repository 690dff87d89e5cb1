"""A new cell head trusts no frozen voltage meter that its predecessor would have ignored."""

import pytest

from cellvpp.audit.records import IntervalSample
from cellvpp.control.cell.state import CellState
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_events import FieldLink, SourceVoltage, VoltageReadingFault
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.model_change.support import list_faults
from tests.simulator.virtual.clusters import CELL_GROUP

HOME_COUNT, WORKING_HOME = 60, 30


def run_overvoltage(failover_times_s, *events):
    """Freeze all meters but one at 10 s, raise the source at 48 s, and return the cluster."""
    faults = [
        VoltageReadingFault(at_s=10, home=home)
        for home in range(HOME_COUNT)
        if home != WORKING_HOME
    ]
    events = [*events, SourceVoltage(at_s=48, feeders=1, step_pu=0.045), *faults]
    grid = GridSpec(homes=HOME_COUNT, cells=1, feeders=1)
    cluster = VirtualCluster(Scenario(seed=2, duration_s=200, grid=grid, events=events))
    cluster.wait_until_ready()
    cluster.start_scenario()
    for time_s in range(0, 160, 4):
        if time_s in failover_times_s:
            node_id = cluster.find_head_node(CELL_GROUP)
            cluster.kill_node(node_id)
            cluster.nodes[node_id].start()
        cluster.submit_request(time_s % 3, cluster.create_target(5.0), lambda _: None)
        cluster.run_for(4)
    return cluster


@pytest.mark.parametrize(
    ("failover_times_s", "events"),
    [([28], [FieldLink(at_s=20, duration_s=32, offline=0.2)]), ([72, 92, 112], [])],
    ids=["first readings after the rise", "failovers after the relief"],
)
def test_overvoltage_among_frozen_meters_stays_relieved_after_a_failover(failover_times_s, events):
    samples = list_faults(run_overvoltage(failover_times_s, *events), IntervalSample)
    assert max(each.voltage_max_pu for each in samples) > 1.12
    assert max(each.voltage_max_pu for each in samples if 4 * each.interval >= 68) <= 1.1


def test_snapshot_keeps_the_frozen_readings():
    (head,) = run_overvoltage([]).list_heads(CELL_GROUP)
    state = CellState(head.model.shard)
    state.restore_snapshot(head.state.create_snapshot())
    ids = state.frozen_readings.ids
    assert len(ids) > HOME_COUNT / 2 and WORKING_HOME not in ids
