"""A small cluster in virtual time, for directed tests of the roles."""

from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.simulator.virtual.clusters import hold_packets


def start_cluster(events=(), timing=None, field=None, **cluster_options):
    """Return a cluster of 1,800 homes in 9 cells on 3 feeders, with converged envelopes."""
    scenario = Scenario(
        grid=GridSpec(homes=1800, cells=9, feeders=3),
        cluster=ClusterTable(**cluster_options),
        timing=timing or Timing(),
        field=field or FieldSettings(),
        events=list(events),
    )
    cluster = VirtualCluster(scenario)
    cluster.wait_until_ready()
    cluster.run_for(12)
    cluster.start_scenario()
    return cluster


def hold_messages(cluster, message_type):
    return hold_packets(cluster, lambda packet: isinstance(packet.message, message_type))


def release_packets(cluster, packets):
    cluster.network.drop_rules.clear()
    for packet in packets:
        cluster.network.deliver_packet(packet)


def restart_every_node(cluster):
    for node_id, node in enumerate(cluster.nodes):
        cluster.kill_node(node_id)
        node.start()
    cluster.run_for(10)
