"""Reports in the realistic field, where most homes answer after a second or more."""

from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import GatewayFrame
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.support import hold_messages


def start_cluster(**options):
    grid, field = GridSpec(homes=1800, cells=9, feeders=3), FieldSettings(model="realistic")
    cluster = VirtualCluster(Scenario(grid=grid, field=field, **options))
    cluster.wait_until_ready()
    cluster.run_for(12)
    cluster.start_scenario()
    return cluster


def test_report_of_a_huge_target_calls_no_healthy_cell_unavailable():
    assert start_cluster().post_target(10_000).unavailable_cell_count == 0


def test_fallback_excludes_the_homes_of_a_silent_gateway_while_their_leases_live():
    cluster = start_cluster(
        timing=Timing(envelope_lease_s=24, grant_lease_s=48, lease_extension_s=0)
    )
    cluster.post_target(-2.0)
    cluster.run_for(8)
    hold_messages(cluster, GatewayFrame)
    cluster.run_for(16)
    assert cluster.post_target(-2.0).fallback_mw > -0.02
