"""Asks the gateways whether a shard that is silent to the dispatcher still renews its leases.

Such a shard does not fall to its defaults, so the other cells must not compensate for that.
"""

from cellvpp.control.context import HeadContext
from cellvpp.control.dispatcher.market import Market
from cellvpp.control.gateway_protocol import Poll, Telemetry
from cellvpp.control.topology import Shard
from cellvpp.leases.terms import LeaseId


class LeaseProbe:
    """Starts one grant lease into the silence. Until then a renewal may end with its grant."""

    def __init__(self, context: HeadContext, market: Market) -> None:
        self._context = context
        self._market = market
        self._started_s = context.now_s
        # By shard and gateway: the time of the oldest unanswered poll, and of the last answered.
        self._polled_s: dict[tuple[int, int], float] = {}
        self._answers: dict[tuple[int, int], tuple[float, LeaseId]] = {}
        self._poll_silent_shards()

    def handle_telemetry(self, shard: Shard, gateway_id: int, frame: Telemetry) -> None:
        key = shard.id, gateway_id
        if key not in self._polled_s:
            return
        previous_s, previous_id = self._answers.get(key, (0.0, frame.lease_id))
        self._answers[key] = self._polled_s.pop(key), frame.lease_id
        if frame.lease_id > previous_id:
            # The new lease began after the previous poll, and a plan must hold for an interval.
            timing = self._context.timing
            until_s = previous_s + timing.envelope_lease_s - timing.dispatch_interval_s
            self._market.board.postpone_lapse(self._market.feeders[shard.id], until_s)

    def _poll_silent_shards(self) -> None:
        context = self._context
        for shard, link in zip(context.topology.shards, self._market.links, strict=True):
            heard_s = link.request.received_s if link.request else self._started_s
            if context.now_s > heard_s + context.timing.grant_lease_s:
                for gateway in context.topology.list_gateways(shard):
                    self._polled_s.setdefault((shard.id, gateway.id), context.now_s)
                    context.send_to_gateway(
                        gateway.id, Poll(gateway.first_cell, gateway.cell_count)
                    )
        context.call_later(context.timing.renewal_s / 2, self._poll_silent_shards)
