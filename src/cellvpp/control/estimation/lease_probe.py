"""Asks the gateways whether a shard that the dispatcher cannot reach still renews its leases.

Such a shard does not fall to its defaults, so the other cells must not compensate for that.
"""

from cellvpp.control.estimation.children import OfferTable
from cellvpp.control.host.context import HeadContext
from cellvpp.control.share_link import ShareLink
from cellvpp.leases.terms import LeaseId
from cellvpp.model.topology import Shard
from cellvpp.protocol.gateway_frames import ANY_VERSION, LAPSED, LEASED, Poll, Telemetry


class LeaseProbe:
    """Starts one envelope lease after the last summary, when a lapse becomes possible."""

    def __init__(self, context: HeadContext, offers: OfferTable, links: list[ShareLink]) -> None:
        self._context = context
        self._offers = offers
        self._links = links
        self._started_s = context.now_s
        # By shard and gateway: the time of the oldest unanswered poll, and of the last answered.
        self._polled_s: dict[tuple[int, int], float] = {}
        self._answers: dict[tuple[int, int], tuple[float, LeaseId]] = {}
        self._poll_unreachable_shards()

    def handle_telemetry(self, shard: Shard, gateway_id: int, frame: Telemetry) -> None:
        key = shard.id, gateway_id
        if key not in self._polled_s:
            return
        previous_s, previous_id = self._answers.get(key, (0.0, frame.lease_id))
        self._answers[key] = self._polled_s.pop(key), frame.lease_id
        now_s = self._context.now_s
        feeders = self._context.topology.index.get_positions(shard, "feeders")
        lapsed_count, leased_count = (frame.status == LAPSED).sum(), (frame.status == LEASED).sum()
        # Until the last known grant has expired, a renewal may end with it.
        grant_expiry_s = self._get_summary_time_s(shard) + self._context.timing.grant_lease_s
        if frame.lease_id > previous_id and leased_count > lapsed_count and now_s > grant_expiry_s:
            self._offers.record_renewal(feeders, previous_s, now_s)
        elif lapsed_count or leased_count:
            self._offers.record_lease_status(feeders, lapsed_count >= leased_count, now_s)

    def _get_summary_time_s(self, shard: Shard) -> float:
        request = self._links[shard.id].request
        return request.received_s if request else self._started_s

    def _poll_unreachable_shards(self) -> None:
        context = self._context
        for shard in context.topology.shards:
            if context.now_s > self._get_summary_time_s(shard) + context.timing.envelope_lease_s:
                for gateway_id in shard.gateway_ids:
                    self._polled_s.setdefault((shard.id, gateway_id), context.now_s)
                    context.send_to_gateway(gateway_id, Poll(gateway_id, shard.id, ANY_VERSION))
        context.call_later(context.timing.renewal_s / 2, self._poll_unreachable_shards)
