import pytest

from cellvpp.audit.true_power import list_true_intervals
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_events import CutCells
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun


@pytest.mark.parametrize("events", [(), (CutCells(at_s=1, cells=1),)])
def test_only_cut_homes_are_uncontrolled_under_a_feasible_target(events):
    grid, desk = GridSpec(homes=60, cells=3, feeders=1), DeskTable(targets=(Target(0, -0.001),))
    scenario = Scenario(name="cut", duration_s=8, grid=grid, desk=desk, events=events)
    interval = list_true_intervals(VirtualRun(VirtualCluster(scenario)).play_to_end())[1]
    assert interval.uncontrolled_home_count == interval.tracking.cut_off_home_count
    assert bool(interval.uncontrolled_home_count) == bool(events)
