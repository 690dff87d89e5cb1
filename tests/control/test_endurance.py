import pytest

from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.requests import GetCapacity
from cellvpp.protocol.views import Capacity
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster

TOO_LOW = pytest.mark.xfail(strict=True, reason="this hold can be over 25% above the estimate")


@pytest.mark.parametrize(
    ("factor", "is_held"), [(0.9, True), pytest.param(1.1, False, marks=TOO_LOW)]
)
def test_capacity_brackets_the_largest_hold(factor, is_held):
    horizon_s = 1200
    grid = GridSpec(homes=600, cells=3, feeders=1)
    cluster = VirtualCluster(Scenario(grid=grid, start_time="03:00"))
    cluster.wait_until_ready()
    cluster.run_for(40)
    target_mw = factor * cluster.send_request(GetCapacity(horizon_s), Capacity).up_mw
    report = cluster.post_target(target_mw)
    kinds = report.planned_by_kind_mw
    assert kinds.battery + kinds.ev_charger == pytest.approx(target_mw, abs=1e-5)
    assert (report.exhaustion_s > horizon_s) == is_held
    for _ in range(horizon_s // 10):
        cluster.run_for(10)
        report = cluster.post_target(target_mw)
    assert (report.delivered_mw > 0.99 * target_mw) == is_held
    assert report.recovery_mwh == pytest.approx(target_mw * horizon_s / 3600, rel=0.2)
