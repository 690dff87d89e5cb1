"""Numbers the plans of all resources, and limits how many start at once in each shard.

Invariant: a plan waits only for its own shards, and at each only for the plans that came before it.
It holds a shard's slot until that shard's outcome, its report or `_SLOT_TIMEOUT_S`. So a burst of
targets keeps all shards busy in short steps, and a failed shard delays no resource outside it.

A waiting plan holds no slot. So one that was last admitted by another shard can exceed the count.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from typing import Final

from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.host.context import HeadContext

# These admit 64 plans a second to a shard that never answers. 200 resources need 50.
MAX_SLOT_COUNT: Final = 8
_SLOT_TIMEOUT_S: Final = 0.125


@dataclass
class _Request:
    """One resource's request for slots, from its first attempt until its report."""

    shard_ids: list[int]
    on_grant: Callable[[], None]
    queue_count: int = 0  # of the shards that have yet to admit it


class PlanStarter:
    """One for each head. A resource holds at most one slot in a shard."""

    def __init__(self, context: HeadContext, state: DispatcherState) -> None:
        self._context, self._state, self._proposed_sequence = context, state, 0
        self._requests: dict[str, _Request] = {}  # by resource
        # By shard id, the resources that hold a slot, and those that wait for one, oldest first.
        self._holders: list[set[str]] = [set() for _ in context.topology.shards]
        self._queues: list[list[str]] = [[] for _ in context.topology.shards]

    def allocate_sequence(self) -> int:
        self._proposed_sequence = max(self._proposed_sequence, self._state.last_sequence) + 1
        return self._proposed_sequence

    def try_acquire_slots(
        self, resource: str, shard_ids: Iterable[int], on_grant: Callable[[], None]
    ) -> bool:
        """Return whether `resource` has its slots. Otherwise call `on_grant` once it has them."""
        if request := self._requests.get(resource):
            request.on_grant = on_grant
            return not request.queue_count
        request = self._requests[resource] = _Request(list(shard_ids), on_grant)
        for shard_id in request.shard_ids:
            if len(self._holders[shard_id]) >= MAX_SLOT_COUNT:
                self._queues[shard_id].append(resource)
                request.queue_count += 1
        if not request.queue_count:
            self._grant_slots(resource, request)
        return not request.queue_count

    def release_slot(self, resource: str, shard_id: int) -> None:
        holders, queue = self._holders[shard_id], self._queues[shard_id]
        holders.discard(resource)
        while queue and len(holders) < MAX_SLOT_COUNT:
            request = self._requests[oldest := queue.pop(0)]
            request.queue_count -= 1
            if not request.queue_count:
                self._grant_slots(oldest, request)
                request.on_grant()

    def release_slots(self, resource: str) -> None:
        """A resource that is waiting stays in its queues."""
        if (request := self._requests.get(resource)) and not request.queue_count:
            del self._requests[resource]
            for shard_id in request.shard_ids:
                self.release_slot(resource, shard_id)

    def _grant_slots(self, resource: str, request: _Request) -> None:
        for shard_id in request.shard_ids:
            self._holders[shard_id].add(resource)
        self._context.call_later(_SLOT_TIMEOUT_S, partial(self._expire_slots, resource, request))

    def _expire_slots(self, resource: str, request: _Request) -> None:
        if self._requests.get(resource) is request:
            self.release_slots(resource)
