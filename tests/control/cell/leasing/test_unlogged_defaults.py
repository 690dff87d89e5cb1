import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import EXPORT
from cellvpp.simulator.field_events import CutCells
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.simulator.virtual.clusters import CELL_GROUP


def test_largest_earlier_default_is_charged_until_its_home_acknowledges_a_new_one():
    scenario = Scenario(
        grid=GridSpec(homes=600, cells=3, feeders=1),
        planning=Planning(default_export_kw=3),
        events=[CutCells(at_s=0, cells=1, link="devices")],
    )
    cluster = VirtualCluster(scenario)
    cluster.topology.index.has_unlogged_defaults = True
    cluster.start_scenario()
    cluster.run_for(30)
    cluster.kill_node(cluster.find_head_node(CELL_GROUP))
    cluster.run_for(40)

    head = cluster.list_heads(CELL_GROUP)[0]
    ledger, register = head.envelopes.issuer.ledger, head.model.register
    is_offline = head.telemetry.status == 0
    earlier_w = np.minimum(register.solar_w + register.battery_w, 3000)
    new_w = head.model.cells.default_limits_w[EXPORT]
    assert (earlier_w > new_w)[is_offline].any() and (earlier_w > new_w)[~is_offline].any()
    expected_w = np.where(is_offline, earlier_w, new_w)
    np.testing.assert_array_equal(ledger.default_charges[EXPORT], expected_w)
    assert ledger.limits[EXPORT, ~is_offline].sum() > new_w[~is_offline].sum()
