"""Asks the gateways whether a shard that the dispatcher cannot reach still renews its leases.

Such a shard does not fall to its defaults, so the other cells must not compensate for that.
"""

import numpy as np

from cellvpp.control.estimation.children import OfferTable
from cellvpp.control.host.context import HeadContext
from cellvpp.leases.terms import LeaseId
from cellvpp.model.topology import Shard
from cellvpp.protocol.gateway_frames import ANY_VERSION, LAPSED, LEASED, Poll, Telemetry


class LeaseProbe:
    """Starts when a lapse becomes possible: at the latest, one lease after the last offers."""

    def __init__(self, context: HeadContext, offers: OfferTable) -> None:
        self._context = context
        self._offers = offers
        self._next_poll_s = np.full_like(offers.get_offer_times_s(), -np.inf)  # (feeders,)
        # By shard and gateway: the time of the oldest unanswered poll, and of the last answered.
        self._polled_s: dict[tuple[int, int], float] = {}
        self._answers: dict[tuple[int, int], tuple[float, LeaseId]] = {}
        context.call_later(2 * context.timing.retry_s, self._poll_unreachable_shards)

    def handle_telemetry(self, shard: Shard, gateway_id: int, frame: Telemetry) -> None:
        key = shard.id, gateway_id
        if key not in self._polled_s:
            return
        previous_s, previous_id = self._answers.get(key, (0.0, frame.lease_id))
        polled_s = self._polled_s.pop(key)
        self._answers[key] = polled_s, frame.lease_id
        now_s = self._context.now_s
        feeders = self._context.topology.index.get_positions(shard, "feeders")
        lapsed_count, leased_count = (frame.status == LAPSED).sum(), (frame.status == LEASED).sum()
        offered_s = self._offers.get_offer_times_s()[feeders].max()
        # Until the last known grant has expired, a renewal may end with it.
        grant_expiry_s = offered_s + self._context.timing.grant_lease_s
        if frame.lease_id > previous_id and leased_count > lapsed_count and now_s > grant_expiry_s:
            self._offers.record_renewal(feeders, previous_s, now_s)
        elif lapsed_count or leased_count:
            has_lapsed = lapsed_count >= leased_count
            lapsed_s = max(polled_s, now_s - self._context.timing.report_cutoff_s)
            self._offers.record_lease_status(feeders, has_lapsed, lapsed_s if has_lapsed else now_s)

    def _poll_unreachable_shards(self) -> None:
        context, offers = self._context, self._offers
        timing, now_s = context.timing, context.now_s
        context.call_later(timing.retry_s / 2, self._poll_unreachable_shards)
        expiry_s = offers.get_offer_times_s() + timing.envelope_lease_s
        is_due = now_s > np.minimum(expiry_s, offers.get_earliest_lapses_s())
        is_due &= (
            np.isfinite(expiry_s) & ~offers.find_reachable(now_s) & (now_s >= self._next_poll_s)
        )
        if not is_due.any():
            return
        self._next_poll_s[is_due] = now_s + timing.renewal_s / 2
        for shard in context.topology.shards:
            if is_due[context.topology.index.get_positions(shard, "feeders")].any():
                for gateway_id in shard.gateway_ids:
                    self._polled_s.setdefault((shard.id, gateway_id), now_s)
                    context.send_to_gateway(gateway_id, Poll(gateway_id, shard.id, ANY_VERSION))
