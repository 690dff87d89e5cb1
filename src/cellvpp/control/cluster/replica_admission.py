"""When a node loads the shard of a replica that it is to gain.

A load takes about 4 µs a home, in a thread that meanwhile halves the event loop's speed. After a
site's loss, each survivor gains replicas just when it takes over heads, and leases depend on those.

Invariant: a requested load starts at once on an idle node, and one starts per `LOAD_INTERVAL_S` on
any other. So takeovers come first, and no overload stops a replacement.
"""

import math
from typing import Final

from cellvpp.consensus.messages import CreatingMessage, VoteRequest
from cellvpp.consensus.peers import Peers
from cellvpp.control.host.model_catalog import ModelCatalog
from cellvpp.control.host.scheduler import Scheduler
from cellvpp.model.topology import DISPATCHER_GROUP, get_shard_id
from cellvpp.protocol.model_change import ModelId

LOAD_INTERVAL_S: Final = 4.0  # a renewal period, in which every head of the node needs a round


class ReplicaAdmission:
    """A message that is not admitted is dropped, and its sender repeats it."""

    def __init__(self, catalog: ModelCatalog, scheduler: Scheduler, peers: Peers) -> None:
        self._catalog = catalog
        self._scheduler = scheduler
        self._peers = peers
        self._requested_s = self._next_load_s = -math.inf

    def admit_message(self, message: CreatingMessage, model: ModelId) -> bool:
        """Return whether `message` may create its replica, whose part of `model` must be loaded."""
        if message.group == DISPATCHER_GROUP:
            return self._catalog.poll_index(model) is not None
        shard_id = get_shard_id(message.group)
        may_poll = (
            isinstance(message, VoteRequest)  # its group has no head until this node votes
            or self._catalog.has_started_load(model, shard_id)
            or self._admit_load()
        )
        return may_poll and self._catalog.poll_shard(model, shard_id) is not None

    def _admit_load(self) -> bool:
        scheduler, now_s = self._scheduler, self._scheduler.now_s
        if now_s > self._requested_s + LOAD_INTERVAL_S:  # the first request of a series
            self._next_load_s = now_s + LOAD_INTERVAL_S
        self._requested_s = now_s
        is_taking_over = scheduler.starting_groups or self._peers.takeover_ticks > 1
        is_busy = (
            is_taking_over or self._catalog.is_loading or not scheduler.load.has_spare_capacity
        )
        if is_busy and now_s < self._next_load_s:
            return False
        self._next_load_s = now_s + LOAD_INTERVAL_S
        return True
