import numpy as np

from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import LAPSED
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster


def test_home_that_lapses_between_polls_returns_one_poll_after_its_last_fetch():
    field = FieldSettings(polled_fraction=1.0, poll_interval_s=60)
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=60, cells=3, feeders=1), field=field))
    cluster.wait_until_ready()
    cluster.run_for(30)
    head = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]
    homes = np.flatnonzero(head.model.register.is_polled)
    head.telemetry.status[homes] = LAPSED
    list(head.envelopes._publish_offers())
    return_s = head.envelopes.estimator._holders.return_s[homes]
    assert len(homes)
    np.testing.assert_allclose(return_s - head.telemetry.fetched_s[homes], 60)
