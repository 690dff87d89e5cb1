"""What `benchmarks.stages` traces: the calls that end each phase, and a process's activities."""

from collections.abc import Callable
from enum import IntEnum
from typing import Any, NamedTuple

import numpy as np

# `code` is an `Activity`, or the index of a point after them. An event at `time_s` 0 is unused.
EVENT = np.dtype(
    [("time_s", "f8"), ("cpu_s", "f8"), ("code", "i4"), ("home_count", "i4"), ("key", "i8")]
)
MAX_EVENT_COUNT = 1 << 24


class Activity(IntEnum):
    """What the event loop does from an event until the next."""

    IDLE = 0
    MESSAGES = 1  # handles input and timers
    BACKGROUND = 2  # runs a slice of a round, a plan or a physics step
    SOCKETS = 3  # encodes, sends, receives or decodes
    LOG_WRITE = 4  # on the log's own thread; `cpu_s` is the duration of the write, which just ended


ACTIVITY_METHODS = {
    "runtime.driver.Driver.deliver_input": Activity.MESSAGES,
    "runtime.driver.Driver._run_step": Activity.MESSAGES,
    "control.node.ControlNode.run_background": Activity.BACKGROUND,
    "simulator.fleet.fleet.Fleet.run_background": Activity.BACKGROUND,
    "runtime.transport.connection.Connection.send_messages": Activity.SOCKETS,
    "runtime.transport.connection.Connection.buffer_updated": Activity.SOCKETS,
}


class Point(NamedTuple):
    """The first call of `method` with a key, on each object, ends that object's `phase`."""

    phase: str
    awaited: str  # what an idle process waits for in this phase
    method: str
    get_key: Callable[..., int]  # from the method's arguments; 0 for a call that does not count
    shard_path: str | None = None  # the object's attribute that is its `Shard`
    is_task_end: bool = False  # `method` is a generator, and the phase ends when that does


def _get_sequence(_: Any, message: Any, *__: Any) -> int:
    return getattr(message, "sequence", 0)


def _get_lease_sequence(_: Any, __: Any, frame: Any) -> int:
    return frame.lease_id.sequence


def _get_round_key(loop: Any, *_: Any) -> int:
    """Return the time at which the running refresh was requested, in microseconds."""
    return int(1e6 * loop.refresh.requested_s)


DISPATCH_POINTS = [
    Point(
        "plan logged",
        "the desk and the replicas",
        "control.dispatcher.sequencer.Sequencer._execute_plan",
        _get_sequence,
    ),
    Point(
        "shares received",
        "the dispatcher",
        "control.cell.dispatch_loop.DispatchLoop.handle_shares",
        _get_sequence,
        "_shard",
    ),
    Point(
        "shares logged",
        "the replicas",
        "control.cell.dispatch_loop.DispatchLoop._start_dispatch",
        lambda _, active, __: active.shares.sequence,
        "_shard",
    ),
    Point(
        "setpoints at gateways",
        "the heads",
        "simulator.fleet.gateway.ShardGateway._receive_setpoints",
        _get_lease_sequence,
    ),
    Point(
        "first answers",
        "the gateways",
        "control.cell.dispatch_loop.DispatchLoop.handle_acknowledgement",
        _get_lease_sequence,
        "_shard",
    ),
    Point(
        "outcomes",
        "slow homes",
        "control.feeder.dispatch_loop.DispatchLoop.handle_outcome",
        _get_sequence,
        "_shard",
    ),
    Point(
        "report logged",
        "the last shard and the replicas",
        "control.dispatcher.sequencer._Target.respond",
        _get_sequence,
    ),
]
ROUND_POINTS = [
    Point(
        phase,
        awaited,
        f"control.cell.envelope_loop.EnvelopeLoop.{method}",
        _get_round_key,
        "_model.shard",
        is_task_end=method == "_take_sample",
    )
    for phase, awaited, method in [
        ("state and rows", "a dispatch's pause", "_take_sample"),
        ("plan, or its timeout", "a dispatch's pause", "_renew_leases"),
        ("leases sent", "a pause or the replicas", "_request_grants"),
    ]
]
POINTS = DISPATCH_POINTS + ROUND_POINTS
