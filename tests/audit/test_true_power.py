import pytest

from cellvpp.audit.true_power import list_true_intervals
from cellvpp.grid.spec import GridSpec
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
