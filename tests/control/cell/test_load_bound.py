import pytest

from cellvpp.protocol.requests import GetCell
from cellvpp.protocol.views import CellView
from tests.control.support import start_cluster

ALARM = "uncontrolled load is above the planning bound"


@pytest.mark.parametrize(("home_load_w", "has_alarm"), [(3000, False), (20_000, True)])
def test_excess_load_below_one_branch_raises_an_alarm(monkeypatch, home_load_w, has_alarm):
    cluster = start_cluster()
    equipment = cluster.fleet.machine.simulations[0].homes.equipment
    monkeypatch.setattr("cellvpp.simulator.fleet.load.Loads.compute_power", lambda *_: None)
    load_w = equipment.powers.load_w[: equipment.table.home_start[1]]
    load_w[-5:] = home_load_w
    assert load_w.sum() < cluster.settings.planning.compute_load_bound_w(len(load_w))
    cluster.run_for(5)
    assert (ALARM in cluster.send_request(GetCell(0), CellView).alarms) == has_alarm
    assert ALARM not in cluster.send_request(GetCell(1), CellView).alarms
