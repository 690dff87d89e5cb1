"""Everything that a head can do to the world outside it, for the length of one epoch."""

import dataclasses
import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import datetime
from functools import partial
from typing import Any, Final, cast

from msgspec.structs import replace

from cellvpp.codec import ENCODER
from cellvpp.consensus.host import ReplicaHost
from cellvpp.control.host.log_clock import LogClock
from cellvpp.control.host.model_catalog import ModelCatalog
from cellvpp.control.host.outbox import Outbox
from cellvpp.control.host.scheduler import Callback, Scheduler, Stage, Task
from cellvpp.control.host.settings import NodeSettings
from cellvpp.control.host.shedding import SHED_PERIOD_FACTOR, Priority
from cellvpp.errors import SafetyError
from cellvpp.leases.terms import LeaseRequest, Token
from cellvpp.model.index import ModelIndex
from cellvpp.model.topology import Topology
from cellvpp.numerics.arrays import BoolArray, Float64Array
from cellvpp.protocol.entries import Entry
from cellvpp.protocol.log_time import LogTime
from cellvpp.protocol.messages import HeadToken, RoleMessage, Summary
from cellvpp.protocol.requests import Refusal
from cellvpp.protocol.views import View

Respond = Callable[[View | Refusal], None]

_MAX_RANKED_LEASE_COUNT: Final = 2  # about the shortest extended lease of a shard


class HeadContext:
    """When the epoch ends, no timer, task or commit callback of the head runs again."""

    def __init__(
        self,
        settings: NodeSettings,
        scheduler: Scheduler,
        outbox: Outbox,
        replicas: ReplicaHost,
        catalog: ModelCatalog,
        clock: LogClock,
        convert_to_dispatcher_time: Callable[[float], Token | None],
        group: int,
        epoch: int,
    ) -> None:
        self.settings = settings
        self.timing = settings.timing
        self.topology = settings.topology
        self.group = group
        self.epoch = epoch
        self.boot_id = settings.boot_id ^ epoch  # each epoch is a new boot of the holder
        clock.register_head(group, self.boot_id)
        self._clock = clock
        # The dispatcher sets this, so that its successor learns the median of the wall clocks.
        self.read_shared_time: Callable[[], datetime] | None = None
        self.convert_log_time = partial(clock.convert_time, group)
        self.convert_to_dispatcher_time = convert_to_dispatcher_time
        self.get_head = outbox.get_head
        self.send_to_head: Callable[[RoleMessage | HeadToken], None] = self._send_versioned
        self.catalog = catalog
        self.list_nodes = replicas.list_nodes
        self.is_node_reachable = replicas.peers.is_reachable
        self.high_water = replicas.high_water
        self.send_to_node = outbox.send_to_node
        self.send_to_gateway = outbox.send_to_gateway
        self.broadcast = outbox.broadcast
        self.publish = outbox.publish
        self.child_tokens: dict[int, LeaseRequest] = {}  # by group, from its last `HeadToken`
        self.is_closed = False
        self._frame_version = self.topology.index.version  # the model of a cell head's frames
        self._scheduler = scheduler
        self._outbox = outbox
        self._replicas = replicas
        self._commit_callbacks: dict[int, Callable[[], None]] = {}

    @property
    def now_s(self) -> float:
        return self._scheduler.now_s

    def adopt_index(self, index: ModelIndex) -> None:
        """Continue in a version that has the same settings, and the same shard for this head."""
        self.topology = Topology(index)
        self.settings = dataclasses.replace(self.settings, topology=self.topology)

    def create_token(self) -> Token:
        return Token(self.boot_id, self.now_s)

    def create_log_time(self) -> LogTime:
        time = self._clock.create_time(self.boot_id)
        read_time = self.read_shared_time
        return time._replace(unix_s=read_time().timestamp()) if read_time else time

    def is_own_token(self, token: Token) -> bool:
        return token.boot_id == self.boot_id

    def commit(self, entry: Entry, on_commit: Callable[[], None]) -> None:
        """Log `entry`, and call `on_commit` once a majority has it and it has been applied."""
        index = self._replicas.propose(self.group, ENCODER.encode(entry))
        self._commit_callbacks[index] = on_commit

    def confirm_leadership(self, on_confirmed: Callable[[], None]) -> None:
        """Call `on_confirmed` once a majority has confirmed that no newer head exists.

        A model change may have stopped this head by then, which `is_closed` shows.
        """
        self._replicas.confirm_leadership(self.group, on_confirmed)

    @contextmanager
    def guard_read(self, respond: Respond) -> Iterator[None]:
        """Refuse a read if the block or decorated function raises. It must not commit an entry."""
        try:
            yield
        except SafetyError:
            raise
        except Exception as error:
            self.settings.report_read_error(error)
            respond(Refusal("unavailable", f"the read failed in group {self.group}: {error!r}"))

    def answer_confirmed_read(
        self, respond: Respond, create_view: Callable[[], View | Refusal]
    ) -> None:
        """Respond with a view that has every entry committed before this call, or not at all."""
        self.confirm_leadership(self.guard_read(respond)(lambda: respond(create_view())))

    def confirm_commit(self, index: int) -> None:
        if on_commit := self._commit_callbacks.pop(index, None):
            on_commit()

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        self._scheduler.call_at(self.now_s + delay_s, self.group, callback)

    def call_after_pause(self, callback: Callback) -> None:
        self._scheduler.call_after_pause(self.group, callback)

    def start_task(
        self, task: Task, priority: Priority = Priority.RENEWAL, stage: Stage = Stage.RUNNING
    ) -> None:
        self._scheduler.start_task(self.group, task, priority, stage)

    def is_shed(self, priority: Priority) -> bool:
        """Return whether the node is so overloaded that work of `priority` must run less often."""
        return self._scheduler.load.is_shed(priority)

    @property
    def is_renewal_late(self) -> bool:
        return self._scheduler.is_renewal_late

    def scale_period_s(self, period_s: float, priority: Priority) -> float:
        """Return `period_s`, lengthened while `priority` is shed."""
        return period_s * SHED_PERIOD_FACTOR if self.is_shed(priority) else period_s

    def compute_backoff_s(self, retry_count: int) -> float:
        """Return the delay after `retry_count` retries: `retry_s`, doubling up to `renewal_s`.

        It doubles once more while any node is busy: an answer is then more likely late than lost.
        """
        peers = self._replicas.peers
        nodes = filter(peers.is_reachable, self._outbox.node_ids)
        retry_count += not all(peers.get_load(node).has_spare_capacity for node in nodes)
        return min(math.ldexp(self.timing.retry_s, min(retry_count, 32)), self.timing.renewal_s)

    def record_round(self, expiry_s: Float64Array, is_leased: BoolArray) -> None:
        """Rank the next round by its earliest lease. Offers need rounds too, which sets a limit."""
        latest_s = self.now_s + _MAX_RANKED_LEASE_COUNT * self.timing.envelope_lease_s
        earliest_s = expiry_s.min(initial=latest_s, where=is_leased & (expiry_s > self.now_s))
        self._scheduler.record_round(self.group, float(earliest_s), self._frame_version)

    def discount_recent_round(self) -> None:
        """Call this when the head changes the model version of its frames."""
        version = self._frame_version = self.topology.index.version
        self._scheduler.discount_recent_round(self.group, self.timing.offer_validity_s, version)

    def close(self) -> None:
        self.is_closed = True
        self._scheduler.cancel_group(self.group)

    def _send_versioned(self, message: RoleMessage | HeadToken) -> None:
        if isinstance(message, Summary):
            self._scheduler.urgent_groups.discard(self.group)
        self._outbox.send_to_head(replace(message, model_version=self.topology.index.version))


class ChildContext:
    """The context of a part of a head. After `close`, none of its callbacks runs again."""

    def __init__(self, parent: HeadContext) -> None:
        self._parent, self._is_closed = parent, False
        self.timing = parent.timing  # `__getattr__` is slow, and this and `now_s` are read most

    def __getattr__(self, name: str) -> Any:
        return getattr(self._parent, name)

    @property
    def now_s(self) -> float:
        return self._parent.now_s

    def commit(self, entry: Entry, on_commit: Callable[[], None]) -> None:
        self._parent.commit(entry, partial(self._run_callback, on_commit))

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        self._parent.call_later(delay_s, partial(self._run_callback, callback))

    def close(self) -> None:
        self._is_closed = True

    def _run_callback(self, callback: Callable[[], None]) -> None:
        if not self._is_closed:
            callback()


def create_child_context(parent: HeadContext) -> HeadContext:
    return cast("HeadContext", ChildContext(parent))
