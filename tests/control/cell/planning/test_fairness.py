import numpy as np

from cellvpp.control.cell.planning import fairness
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.support import restart_every_node


def compute_worst_loss(cluster):
    """Return the mean share of available solar power that the ten worst homes lose."""
    powers = cluster.fleet.machine.simulations[0].homes.equipment.powers
    shares = (powers.maximum_w - powers.actual_w)[-1] / powers.maximum_w[-1].clip(1)
    return np.sort(shares)[-10:].mean()


def test_most_curtailed_homes_gain_and_keep_that_through_a_restart(monkeypatch):
    for name, value_s in (("_SAMPLE_PERIOD_S", 3.5), ("_LOG_PERIOD_S", 10), ("_PRIOR_S", 30)):
        monkeypatch.setattr(fairness, name, value_s)
    grid, planning = GridSpec(homes=200, cells=1, feeders=1), Planning(voltage_max_pu=1.085)
    cluster = VirtualCluster(Scenario(grid=grid, planning=planning))
    cluster.wait_until_ready()
    cluster.run_for(8)
    initial_loss = compute_worst_loss(cluster)
    cluster.run_for(60)
    monkeypatch.setattr(fairness, "_SAMPLE_PERIOD_S", 1000)  # the next head can only inherit
    restart_every_node(cluster)
    cluster.run_for(20)
    assert compute_worst_loss(cluster) < 0.9 * initial_loss
