"""P1: after every step of the fleet, no home acts on more than its live envelopes allow."""

from cellvpp.errors import SafetyError
from cellvpp.simulator.virtual.checkers.live_envelopes import LiveEnvelopes
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import GATEWAY


def watch_leases(cluster: VirtualCluster, live: LiveEnvelopes) -> None:
    def check_homes(address: int, _output: object) -> None:
        if address != GATEWAY or not live.is_current:
            return
        live.homes.expire_leases()
        is_beyond = live.homes.leases.state.applied_w > live.compute_limits_w()
        if is_beyond.any():
            home = live.shard.homes[is_beyond.any(axis=0).argmax()]
            raise SafetyError(f"P1: home {home} acts on an envelope that is expired or released")

    cluster.environment.step_observers.append(check_homes)
