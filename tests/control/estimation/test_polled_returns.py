import numpy as np

from cellvpp.arrays import EXPORT
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import LAPSED
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster


def create_head_with_lapsed_homes():
    field = FieldSettings(polled_fraction=1.0, poll_interval_s=60)
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=60, cells=3, feeders=1), field=field))
    cluster.wait_until_ready()
    cluster.run_for(30)
    head = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]
    homes = np.flatnonzero(head.model.register.is_polled)
    head.telemetry.status[homes] = LAPSED
    return head, homes


def test_home_that_lapses_between_polls_returns_one_poll_after_its_last_fetch():
    head, homes = create_head_with_lapsed_homes()
    list(head.envelopes._publish_offers())
    return_s = head.envelopes.estimator._holders.return_s[homes]
    assert len(homes)
    np.testing.assert_allclose(return_s - head.telemetry.fetched_s[homes], 60)


def test_lapse_change_uses_the_reported_default_if_the_ledger_charges_more():
    head, homes = create_head_with_lapsed_homes()
    lapse_change_w = head.envelopes.estimator._holders.lapse_change_w
    list(head.envelopes._publish_offers())
    home = homes[lapse_change_w[homes].argmin()]
    previous_w, default_w = lapse_change_w[home], head.telemetry.default_w[EXPORT, home]
    assert previous_w < 0 < default_w
    head.telemetry.default_w[EXPORT, home] = 0
    list(head.envelopes._publish_offers())
    assert lapse_change_w[home] == previous_w - default_w
