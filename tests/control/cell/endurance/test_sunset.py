"""A downward hold that ends at sunset, when nearly full batteries and chargers must carry it."""

import numpy as np

from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.requests import GetCapacity
from cellvpp.protocol.views import Capacity
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.cell.endurance.test_estimator import hold_target
from tests.simulator.virtual.clusters import CELL_GROUP

HORIZON_S = 1800


def start_cluster(start_time):
    """Return a cluster and the values of its daily profile."""
    field = FieldSettings(battery_state_of_charge=0.9)
    scenario = Scenario(seed=3, grid=GridSpec(homes=3000), start_time=start_time, field=field)
    cluster = VirtualCluster(
        scenario, consensus_timing=ConsensusTiming(heartbeat_s=4), physics_step_s=4, shard_count=1
    )
    cluster.wait_until_ready()
    cluster.start_scenario()
    return cluster, cluster.list_heads(CELL_GROUP)[-1].envelopes.offering._endurance._profile.values


def test_downward_capacity_lasts_until_sunset_with_the_profile_of_an_equal_day():
    previous_day, previous_values = start_cluster("17:55")
    previous_day.run_for(HORIZON_S + 660)
    cluster, values = start_cluster("17:59")
    values[:] = previous_values
    last_slot = np.flatnonzero(~np.isnan(values[:, 0]))[-1]
    values[last_slot : last_slot + 24] = values[last_slot]  # a profile must cover two hours
    cluster.run_for(60)

    capacity_mw = cluster.send_request(GetCapacity(HORIZON_S), Capacity).down_mw
    report = hold_target(cluster, -capacity_mw, HORIZON_S)

    assert -report.delivered_mw >= 0.99 * capacity_mw
