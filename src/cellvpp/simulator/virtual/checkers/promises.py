"""Attaches the checkers of P1 to P4 to a cluster that has not run yet."""

from cellvpp.simulator.virtual.checkers.headroom import HeadroomChecker
from cellvpp.simulator.virtual.checkers.lease import watch_leases
from cellvpp.simulator.virtual.checkers.live_envelopes import LiveEnvelopes
from cellvpp.simulator.virtual.checkers.log import LogChecker
from cellvpp.simulator.virtual.checkers.shortfall import ShortfallChecker
from cellvpp.simulator.virtual.cluster import VirtualCluster


def watch_promises(cluster: VirtualCluster) -> ShortfallChecker:
    """Return the P4 checker, which also needs the desks' reports."""
    tracked: list[LiveEnvelopes] = []

    def follow_model(*_: object) -> None:
        if not (tracked and tracked[0].is_current):
            shards = cluster.fleet.machine.index.shards
            tracked[:] = [LiveEnvelopes(cluster, shard, tracked) for shard in shards]
            for live in tracked:
                watch_leases(cluster, live)
                HeadroomChecker(cluster, live)

    follow_model()
    cluster.environment.step_observers.append(follow_model)
    for shard in cluster.topology.shards:
        LogChecker(cluster, shard)
    return ShortfallChecker(cluster)
