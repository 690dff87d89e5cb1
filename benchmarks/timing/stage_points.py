"""The calls that end each stage of a dispatch. A stage ends when its last shard gets there."""

from collections.abc import Callable
from typing import NamedTuple

MAX_SEQUENCE = 4096


class Point(NamedTuple):
    stage: str
    method: str
    get_sequence: Callable[..., int]  # from the method's arguments


POINTS = [
    Point(
        "clear and commit the plan",
        "control.dispatcher.sequencer.Sequencer._execute_plan",
        lambda plan, *_: plan.sequence,
    ),
    Point(
        "shares to feeders",
        "control.feeder.dispatch_loop.DispatchLoop.handle_shares",
        lambda shares: shares.sequence,
    ),
    Point(
        "shares to cells",
        "control.cell.dispatch_loop.DispatchLoop.handle_shares",
        lambda shares: shares.sequence,
    ),
    Point(
        "commit the shares",
        "control.cell.dispatch_loop.DispatchLoop._start_dispatch",
        lambda shares, *_: shares.sequence,
    ),
    Point(
        "setpoints to gateways",
        "simulator.fleet.gateway.ShardGateway._receive_setpoints",
        lambda _, frame: frame.lease_id.sequence,
    ),
    Point(
        "clamp and acknowledge",
        "control.cell.dispatch_loop.DispatchLoop.handle_acknowledgement",
        lambda _, frame: frame.lease_id.sequence,
    ),
    Point(
        "outcomes to the dispatcher",
        "control.dispatcher.sequencer.Sequencer._commit_report",
        lambda execution, *_: execution.plan.sequence,
    ),
    Point(
        "build and commit the report",
        "control.dispatcher.sequencer._Target.respond",
        lambda response: getattr(response, "sequence", 0),
    ),
]
