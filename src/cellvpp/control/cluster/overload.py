"""Finds the heads that get too little processor time to renew their leases.

Such a node can still answer every heartbeat, so no election replaces it.
"""

from collections.abc import Callable, Collection
from typing import Final

from cellvpp.consensus.messages import NodeLoad
from cellvpp.consensus.peers import Peers
from cellvpp.control.host.scheduler import Scheduler
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.timing import Timing

# A node without the head cannot tell whether it has recovered, so the head returns after this.
DECLINE_DURATION_S: Final = 60.0


class OverloadMonitor:
    """A group is overloaded once one of its tasks has used half the time that a renewal has."""

    def __init__(
        self, scheduler: Scheduler, timing: Timing, stall_allowance_s: float = 0.0
    ) -> None:
        self._scheduler = scheduler
        self._task_timeout_s = (timing.envelope_lease_s - timing.renewal_s) / 2 + stall_allowance_s
        self._overloaded_at_s: dict[int, float] = {}

    def announce_load(self, peers: Peers) -> None:
        load = self._scheduler.load
        peers.announce_load(
            NodeLoad(load.has_spare_capacity, load.shed_count), load.longest_stall_s
        )

    def find_overloaded_groups(
        self, now_s: float, may_decline: Callable[[int], bool]
    ) -> Collection[int]:
        """Return the groups that were overloaded within the last `DECLINE_DURATION_S`."""
        overdue_groups = self._scheduler.find_overdue_groups(self._task_timeout_s)
        overdue_groups.discard(DISPATCHER_GROUP)  # which issues no leases
        self._overloaded_at_s = {
            group: time_s
            for group, time_s in self._overloaded_at_s.items()
            if now_s < time_s + DECLINE_DURATION_S
        } | dict.fromkeys(filter(may_decline, overdue_groups), now_s)
        return self._overloaded_at_s.keys()
