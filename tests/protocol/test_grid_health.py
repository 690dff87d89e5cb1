import pytest
from msgspec.structs import replace

from cellvpp.protocol.requests import GetCapacity, ListFeeders
from cellvpp.protocol.views import Capacity, FeederTable, Report
from cellvpp.simulator.field_events import CutCells
from tests.control.support import start_cluster


def test_net_export_of_the_feeders_sums_to_the_held_target():
    cluster = start_cluster()
    for _ in range(4):
        target = replace(cluster.create_target(0), export_change_mw=None, net_export_mw=0.0)
        report = cluster.send_request(target, Report)
        cluster.run_for(4)
    table = cluster.send_request(ListFeeders(), FeederTable)
    assert sum(table.net_export_mw) == pytest.approx(0, abs=0.02 * report.baseline_mw)
    assert sum(table.baseline_mw) == pytest.approx(report.baseline_mw, rel=0.02)
    cluster.run_for(16)
    table = cluster.send_request(ListFeeders(), FeederTable)
    assert table.net_export_mw == table.baseline_mw


@pytest.mark.parametrize("link", ["feeder", "devices"])
def test_unreachable_homes_count_as_neither_leased_nor_lapsed(link):
    cuts = [CutCells(at_s=0, cells=9, link=link)]
    cluster = start_cluster(cuts)
    cluster.feeder_links.set_cuts(cuts if link == "feeder" else [])
    cluster.run_for(30)
    capacity = cluster.send_request(GetCapacity(), Capacity)
    assert (capacity.leased_home_count, capacity.lapsed_home_count) == (0, 0)
