"""A watched cluster of one shard, whose feeder head and cell head are on different nodes."""

from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.checkers.promises import watch_promises
from cellvpp.simulator.virtual.cluster import VirtualCluster

FEEDER_GROUP, CELL_GROUP = 1, 2
CELL_COUNT = 3
EXTENSION_S = Timing().lease_extension_s
GRID = GridSpec(homes=30, cells=CELL_COUNT, feeders=1)


def start_cluster(*events, **options):
    scenario = Scenario(
        grid=GRID, cluster=ClusterTable(separate_heads=True), events=events, **options
    )
    cluster = VirtualCluster(scenario)
    watch_promises(cluster)
    cluster.wait_until_ready()
    cluster.run_for(10)
    cluster.start_scenario()
    return cluster


def hold_packets(cluster, matches):
    """Add a drop rule that collects its packets, for a later `deliver_packet`."""
    held = []

    def hold_if_matching(packet):
        if is_match := matches(packet):
            held.append(packet)
        return is_match

    cluster.network.drop_rules.append(hold_if_matching)
    return held


def record_messages(cluster, message_type):
    messages = []
    cluster.network.add_observer(message_type, lambda packet: messages.append(packet.message))
    return messages
