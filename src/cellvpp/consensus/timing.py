"""The periods and timeouts of replication."""

import math
from typing import Final

import msgspec

from cellvpp.errors import InputError

_DEFAULT_MISSED_HEARTBEAT_LIMIT: Final = 5


class ConsensusTiming(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Every node of a cluster must use the same values. Safety depends on none of them.

    Timeouts are counted in ticks of `heartbeat_s`. A stalled process does not tick, so its own
    stall never counts against a peer.
    """

    heartbeat_s: float = 0.05
    # A peer that misses more in a row is unreachable.
    missed_heartbeat_limit: int = _DEFAULT_MISSED_HEARTBEAT_LIMIT
    election_timeout_s: float = 0.75  # doubles after each failed election
    disk_timeout_s: float = 10.0  # a node whose write takes longer withdraws until it completes
    head_return_s: float = 5.0  # how long a node must be reachable before heads move to it
    head_move_interval_s: float = 0.2
    seal_after_s: float = 2.0  # how long a group must have no spare voter before it is sealed
    replace_after_s: float = 60.0  # how long a node must be down before its replicas move

    def __post_init__(self) -> None:
        for name, value in msgspec.structs.asdict(self).items():
            if not 0 < value <= 86_400:
                raise InputError(f"{name} must be above 0 and at most 86400, not {value}")
        if self.missed_heartbeat_limit < 2:
            raise InputError("missed_heartbeat_limit must be at least 2, not 1")

    @property
    def stall_allowance_s(self) -> float:
        """What a raised `missed_heartbeat_limit` adds to every timeout that moves a head."""
        extra_count = self.missed_heartbeat_limit - _DEFAULT_MISSED_HEARTBEAT_LIMIT
        return max(extra_count, 0) * self.heartbeat_s

    def count_ticks(self, duration_s: float) -> int:
        return math.ceil(duration_s / self.heartbeat_s)
