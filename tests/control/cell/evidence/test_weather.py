import pytest

from cellvpp.protocol.gateway_frames import GatewayFrame
from cellvpp.simulator.field_events import CloudEdge, CutCells, EvSurge, FieldLink
from tests.control.estimation.test_estimates import measure_change_mw, measure_net_export_mw
from tests.control.support import start_cluster
from tests.control.test_partial_results import drop_frames_of_first_shard


@pytest.mark.parametrize(
    "events",
    [
        [FieldLink(at_s=0, offline=0.3), EvSurge(at_s=50, ev_chargers=180)],
        [CutCells(at_s=10, cells=1), EvSurge(at_s=0, duration_s=50, ev_chargers=180)],
    ],
    ids=["start", "stop"],
)
def test_fallback_follows_the_ev_charging_of_reachable_neighbours(events):
    cluster = start_cluster(events)
    cluster.run_for(60)
    report = cluster.post_target(0)
    assert measure_change_mw(cluster) == pytest.approx(report.expected_mw, abs=0.02)


def test_shard_without_its_gateway_follows_a_cloud_over_the_other_shards():
    cluster = start_cluster([CloudEdge(at_s=20, solar_systems=1440, ramp_s=20, irradiance=0.3)])
    drop_frames_of_first_shard(cluster, GatewayFrame)
    for _ in range(15):
        cluster.run_for(4)
        report = cluster.post_target(0)
    assert report.baseline_mw == pytest.approx(measure_net_export_mw(cluster), abs=0.1)
    assert report.expected_mw == pytest.approx(measure_change_mw(cluster), abs=0.05)


@pytest.mark.parametrize("shard_id", range(3))
def test_shard_that_was_cut_off_under_partial_cloud_follows_a_clear_sky(shard_id):
    cloud = CloudEdge(at_s=0, duration_s=20, solar_systems=900, ramp_s=0, irradiance=0.2)
    cluster = start_cluster([cloud])
    cluster.run_for(10)
    cluster.network.drop_rules.append(
        lambda packet: isinstance(packet.message, GatewayFrame) and packet.message.shard == shard_id
    )
    for _ in range(15):
        cluster.run_for(4)
        report = cluster.post_target(0)
    assert report.expected_mw == pytest.approx(measure_change_mw(cluster), rel=0.2, abs=0.1)
