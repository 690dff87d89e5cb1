import numpy as np
import pytest

from cellvpp.audit.records import Violation
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.requests import GetCapacity
from cellvpp.protocol.views import Capacity
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster


@pytest.mark.parametrize("is_silent", [False, True])
def test_run_starts_without_the_homes_that_have_no_device(is_silent):
    scenario = Scenario(grid=GridSpec(homes=400), field=FieldSettings(silent_homes=is_silent))
    cluster = VirtualCluster(scenario, shard_count=1)
    cluster.wait_until_ready()
    cluster.start_scenario()
    cluster.run_for(12)

    [shard] = cluster.fleet.machine.simulations.values()
    homes = shard.grid.homes
    device_home_count = np.count_nonzero(homes.solar_w + homes.battery_w + homes.ev_charger_w)
    capacity = cluster.send_request(GetCapacity(), Capacity)
    assert device_home_count < 400
    assert capacity.leased_home_count == (device_home_count if is_silent else 400)
    records = cluster.environment.field_records
    assert [record for _, record in records if isinstance(record, Violation)] == []
