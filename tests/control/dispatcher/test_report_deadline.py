import pytest
from msgspec.structs import astuple

from cellvpp.grid.spec import GridSpec
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.views import Report
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster


@pytest.mark.parametrize("failure_at_s", [-0.5, 1.2])
def test_report_of_slow_homes_is_timely_after_the_loss_of_the_dispatcher_head(failure_at_s):
    field = FieldSettings("realistic", battery_state_of_charge=0.6)
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=600, cells=3, feeders=3), field=field))
    cluster.wait_until_ready()
    for _ in range(3):
        cluster.post_target(-0.05)
        cluster.run_for(2)
    head_id = cluster.find_head_node(DISPATCHER_GROUP)
    cluster.loop.call_later(1 + failure_at_s, cluster.kill_node, head_id)
    cluster.run_for(1)
    report = cluster.post_target(-0.05, node_id=(head_id + 1) % 3)
    assert isinstance(report, Report)
    assert sum(astuple(report.planned_by_kind_mw)) == pytest.approx(-0.05, rel=0.2)
