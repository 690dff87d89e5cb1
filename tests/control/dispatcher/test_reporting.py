import pytest

from cellvpp.simulator.field_events import CutCells
from tests.control.support import start_cluster


def test_shortfall_includes_the_opposing_setpoints_of_cells_that_were_just_cut_off():
    cluster = start_cluster([CutCells(at_s=0.2, cells=1, link="devices")])
    cluster.post_target(-2.0)
    for _ in range(2):
        cluster.run_for(2)
        report = cluster.post_target(0.3)
        assert report.shortfall_mw == pytest.approx(0.3 - report.expected_mw)
        assert report.shortfall_mw > 0.3 - report.delivered_mw + 0.1


def test_fallback_excludes_offline_homes_until_their_sent_lease_has_expired():
    cluster = start_cluster([CutCells(at_s=0, cells=3, link="devices")])
    cluster.run_for(4.5)
    for shard in cluster.topology.shards:  # as after a round that older telemetry did not confirm
        estimator = cluster.list_heads(shard.cell_group)[-1].envelopes.estimator
        estimator._holders.confirmed_lease_expiry_s[:] -= 4
    assert cluster.post_target(-2.0).fallback_mw == 0
