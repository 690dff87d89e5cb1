import pytest

from cellvpp.simulator.field_events import CloudEdge, CutCells
from tests.control.estimation.test_estimates import measure_change_mw
from tests.control.support import start_cluster


def test_shortfall_includes_the_opposing_setpoints_of_cells_that_were_just_cut_off():
    cluster = start_cluster([CutCells(at_s=0.2, cells=1, link="devices")])
    cluster.post_target(-2.0)
    for _ in range(2):
        cluster.run_for(2)
        report = cluster.post_target(0.3)
        assert report.shortfall_mw == pytest.approx(0.3 - report.expected_range_mw[0], abs=0.02)
        assert report.shortfall_mw > 0.3 - report.delivered_mw + 0.1


def test_fallback_excludes_offline_homes_until_their_sent_lease_has_expired():
    cluster = start_cluster([CutCells(at_s=0, cells=3, link="devices")])
    cluster.run_for(4.5)
    for shard in cluster.topology.shards:  # as after a round that older telemetry did not confirm
        leases = cluster.list_heads(shard.cell_group)[-1].envelopes.offering.record.evidence.leases
        leases.earliest_expiry_s[:] -= 60
    assert cluster.post_target(-2.0).fallback_mw == 0


def test_shortfall_covers_a_cloud_over_lapsed_cells():
    cloud = CloudEdge(at_s=55, solar_systems=1440, ramp_s=0, irradiance=0.1)
    cluster = start_cluster([CutCells(at_s=0, cells=9, link="devices"), cloud])
    cluster.run_for(60)
    report = cluster.post_target(-2.0)
    assert report.fallback_mw < -2.0
    assert report.shortfall_mw >= 2.0 + measure_change_mw(cluster) > 1.9


def test_healthy_plant_has_no_shortfall():
    assert start_cluster().post_target(-2.0).shortfall_mw < 0.001
