"""A new cell head dates the commands that it inherits."""

from datetime import timedelta

import pytest

from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.estimation.test_estimates import measure_change_mw


@pytest.mark.parametrize(
    ("idle_s", "target_mw", "clock_step_s"),
    [(45, 0, 0), (45, 0, -3600), (0, -2.4, 0), (0, -2.4, 3600)],
)
def test_failover_does_not_move_the_plant(monkeypatch, idle_s, target_mw, clock_step_s):
    read_wall_clock, steps_s = VirtualCluster.read_wall_clock, []
    monkeypatch.setattr(
        VirtualCluster,
        "read_wall_clock",
        lambda cluster: read_wall_clock(cluster) + timedelta(seconds=sum(steps_s)),
    )
    grid, field = GridSpec(homes=3000, cells=15, feeders=3), FieldSettings("realistic")
    cluster = VirtualCluster(Scenario(seed=11, grid=grid, field=field), shard_count=1)
    cluster.wait_until_ready()
    cluster.start_scenario()
    for _ in range(15):
        cluster.run_for(3.6)
        cluster.post_target(-2.4)
    cluster.run_for(idle_s)
    steps_s.append(clock_step_s)
    cluster.kill_node(cluster.find_head_node(cluster.topology.shards[0].cell_group))
    cluster.run_for(5)
    for _ in range(5):
        low_mw, high_mw = cluster.post_target(target_mw).expected_range_mw
        cluster.run_for(3.6)
        assert measure_change_mw(cluster) == pytest.approx(target_mw, abs=0.06)
        assert low_mw <= measure_change_mw(cluster) <= high_mw
