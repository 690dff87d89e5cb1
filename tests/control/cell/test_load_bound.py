from itertools import product

import numpy as np
import pytest

from cellvpp.control.cell.load_bound import find_excess_load
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.network import build_network
from cellvpp.grid.source import GeneratedGrid
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import LEASED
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


def list_excess_cells(forest, load_w, planning):
    """Compare every bus and every set of phases with the bound."""
    is_over = np.zeros(len(forest.bus_start) - 1, np.bool_)
    for cell, mask in product(range(len(is_over)), range(1, 8)):
        parents = forest.parent[forest.bus_start[cell] : forest.bus_start[cell + 1]]
        sums = np.zeros((len(parents) + 1, 2))
        for home in range(*forest.connection_start[cell : cell + 2]):
            if forest.connection_phases[home] | mask == mask:
                sums[forest.connection_bus[home]] += load_w[home], 1
        for bus in reversed(range(len(parents))):
            sums[parents[bus]] += sums[bus]
        total_w, counts = sums[sums[:, 1] > 0].T
        is_over[cell] |= (total_w > planning.compute_load_bound_w(counts)).any()
    return is_over


def test_every_branch_and_set_of_phases_is_compared_with_the_bound():
    forest = GeneratedGrid(GridSpec(homes=1200, cells=40, feeders=1, phases=3)).build(range(1)).lv
    planning, random = Planning(), np.random.default_rng(3)
    load_w = random.exponential(2200, len(forest.connection_bus)).astype(np.int32)
    bound_kw = planning.load_kw, planning.load_diversity_kw, planning.load_appliance_kw
    status = np.full(len(load_w), LEASED, np.uint8)

    network = build_network(forest, None, np.ones(40), planning)
    is_over = find_excess_load(network, (0, 40), status, load_w, tuple(map(float, bound_kw)))

    assert 5 < is_over.sum() < 35
    assert is_over.tolist() == list_excess_cells(forest, load_w, planning).tolist()
