import pytest

from cellvpp.audit.true_power import list_true_intervals
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import Setpoints
from cellvpp.simulator.field_events import CutCells
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun


@pytest.mark.parametrize("events", [(), (CutCells(at_s=1, cells=1),)])
def test_only_a_cut_cell_s_old_setpoints_are_undispatched_power(events):
    grid, desk = GridSpec(homes=60, cells=3, feeders=1), DeskTable(targets=(Target(0, -0.001),))
    scenario = Scenario(name="cut", duration_s=8, grid=grid, desk=desk, events=events)
    interval = list_true_intervals(VirtualRun(VirtualCluster(scenario)).play_to_end())[1]
    assert bool(interval.tracking.undispatched_w) == bool(events)
    assert -1000 < interval.tracking.undispatched_w <= interval.tracking.lapsed_w == 0


@pytest.mark.parametrize("cut_gateways", [(0,), (0, 1)])
def test_old_setpoints_behind_a_gateway_without_the_dispatch_are_undispatched(cut_gateways):
    grid, desk = GridSpec(homes=60, cells=4, feeders=1), DeskTable(targets=(Target(0, -0.05),))
    cluster = VirtualCluster(Scenario(duration_s=8, grid=grid, desk=desk), gateway_count=2)
    run = VirtualRun(cluster)
    cluster.run_for(3.5)
    cluster.network.drop_rules.append(
        lambda packet: (
            isinstance(packet.message, Setpoints) and packet.message.gateway in cut_gateways
        )
    )
    tracking = list_true_intervals(run.play_to_end())[1].tracking
    assert tracking.undispatched_w < -5000
    assert (tracking.undispatched_w == tracking.true_w) == (len(cut_gateways) == 2)
