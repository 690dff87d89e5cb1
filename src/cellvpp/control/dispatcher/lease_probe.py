"""Asks the gateways whether a shard that the dispatcher cannot reach still renews its leases.

Such a shard does not fall to its defaults, so the other cells must not compensate for that. Each
answer narrows the bounds on the base expiry of the shard's leases.
"""

from dataclasses import dataclass, field
from typing import Final

import numpy as np

from cellvpp.control.estimation.children import OfferTable
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.shedding import Priority
from cellvpp.leases.terms import LeaseId
from cellvpp.market.clearing import CORRECTION_PERIOD_S
from cellvpp.model.topology import Shard
from cellvpp.protocol.gateway_frames import ANY_VERSION, LAPSED, LEASED, Poll, Telemetry

_MIN_LAPSED_FRACTION: Final = 0.05  # fewer homes may have lapsed for reasons of their own


@dataclass
class _Outage:
    """What the gateways have said of a shard since its last offers."""

    offered_s: float
    polled_s: float = -np.inf
    lease_id: LeaseId | None = None  # the newest that a gateway has
    renewed_after_s: float = -np.inf  # the bounds on the time of that round
    renewed_before_s: float = np.inf
    answered_s: float = -np.inf
    lapsed_counts: dict[int, int] = field(default_factory=dict)  # by gateway
    unleased_counts: dict[int, int] = field(default_factory=dict)  # likewise, with offline homes
    lease_ends_s: dict[int, float] = field(default_factory=dict)  # likewise, of the newest round


class LeaseProbe:
    """Polls an unreachable shard's gateways twice in each renewal period."""

    def __init__(self, context: HeadContext, offers: OfferTable) -> None:
        self._context, self._offers = context, offers
        self._outages: dict[int, _Outage] = {}  # by shard
        context.call_later(context.timing.report_cutoff_s, self._poll_unreachable_shards)

    def handle_telemetry(self, shard: Shard, gateway_id: int, frame: Telemetry) -> None:
        context, timing, now_s = self._context, self._context.timing, self._context.now_s
        feeders = context.topology.index.get_positions(shard, "feeders")
        outage = self._outages.get(shard.id)
        if not outage or outage.offered_s != self._offers.offered_s[feeders.start]:
            return
        if gateway_id not in shard.gateway_ids or frame.status.size > len(shard.homes):
            return  # no cell head has validated this frame
        if outage.lease_id is None or frame.lease_id > outage.lease_id:
            outage.lease_id = frame.lease_id
            outage.renewed_after_s, outage.renewed_before_s = outage.answered_s, now_s
        outage.answered_s = now_s
        outage.lapsed_counts[gateway_id] = int(np.count_nonzero(frame.status == LAPSED))
        has_lapsed = sum(outage.lapsed_counts.values()) > _MIN_LAPSED_FRACTION * len(shard.homes)
        outage.unleased_counts[gateway_id] = int(np.count_nonzero(frame.status != LEASED))
        # A round does not reach the offline homes. The last offers allow for the earlier ones.
        lost_count = sum(outage.unleased_counts.values())
        if leased_count := self._offers.count_leased_homes(feeders):
            lost_count -= len(shard.homes) - leased_count
        is_leased = not has_lapsed and lost_count <= _MIN_LAPSED_FRACTION * len(shard.homes)
        extension_s = context.topology.index.get_lease_extensions_s(shard).min()
        earliest_s = self._offers.earliest_expiry_s[feeders.start]
        # Until the last known grant has ended, a round may only repeat leases that end with it.
        if (
            is_leased
            and outage.renewed_after_s > outage.offered_s + timing.grant_lease_s + extension_s
        ):
            earliest_s = outage.renewed_after_s + timing.envelope_lease_s
        if frame.lease_end_s is not None and (left_s := frame.lease_end_s - frame.token.time_s) > 0:
            outage.lease_ends_s[gateway_id] = now_s + left_s
        # The shortest lease of all gateways is that of the cell with the least extension.
        if is_leased and outage.lease_ends_s.keys() >= set(shard.gateway_ids):
            stated_s = min(outage.lease_ends_s.values()) - extension_s
            earliest_s = max(earliest_s, min(stated_s, now_s + timing.envelope_lease_s))
        latest_s = outage.renewed_before_s + timing.envelope_lease_s
        if has_lapsed:
            latest_s = min(self._offers.latest_expiry_s[feeders.start], now_s - extension_s)
        self._offers.set_expiries(feeders, earliest_s, max(earliest_s, latest_s))
        # The first poll after the expiry will show the lapse, and the next correction offsets it.
        period_s = timing.renewal_s / 2
        shown_s = earliest_s + (now_s - earliest_s - extension_s) % period_s
        self._offers.predicted_expiry_s[feeders] = shown_s + CORRECTION_PERIOD_S

    def _poll_unreachable_shards(self) -> None:
        context, now_s = self._context, self._context.now_s
        context.call_later(context.timing.retry_s, self._poll_unreachable_shards)
        is_reachable = self._offers.find_reachable(now_s)
        for shard in context.topology.shards if not is_reachable.all() else ():
            feeder = context.topology.index.get_positions(shard, "feeders").start
            offered_s = self._offers.offered_s[feeder]
            if is_reachable[feeder] or offered_s == -np.inf:
                continue
            is_late = now_s < offered_s + context.timing.envelope_lease_s
            if is_late and (context.is_shed(Priority.METER_FEEDBACK) or context.is_renewal_late):
                continue  # the shard is probably overloaded too
            if not (outage := self._outages.get(shard.id)) or outage.offered_s != offered_s:
                outage = self._outages[shard.id] = _Outage(offered_s)
            if now_s >= outage.polled_s + context.timing.renewal_s / 2:
                outage.polled_s = now_s
                for gateway_id in shard.gateway_ids:
                    context.send_to_gateway(gateway_id, Poll(gateway_id, shard.id, ANY_VERSION))
