"""Asks the gateways whether a shard that the dispatcher cannot reach still renews its leases.

Such a shard does not fall to its defaults, so the other cells must not compensate for that. Each
answer narrows the bounds on the base expiry of the shard's leases, and counts the offline homes,
which no renewal reaches.
"""

from dataclasses import dataclass, field
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.estimation.children import OfferTable
from cellvpp.control.estimation.offline_homes import OfflineHomes
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.shedding import Priority
from cellvpp.leases.terms import LeaseId
from cellvpp.market.clearing import CORRECTION_PERIOD_S
from cellvpp.model.topology import Shard
from cellvpp.protocol.gateway_frames import ANY_VERSION, LAPSED, LEASED, OFFLINE, Poll, Telemetry

_MIN_LAPSED_FRACTION: Final = 0.05  # fewer homes may have lapsed for reasons of their own


class _Counts(NamedTuple):
    """The homes in a gateway's newest answer."""

    received_s: float
    online_count: int
    leased_count: int
    has_polled_homes: bool


@dataclass
class _Outage:
    """What the gateways have said of a shard since its last offers."""

    offered_s: float
    offline_homes: OfflineHomes
    started_s: float
    polled_s: float = -np.inf
    lease_id: LeaseId | None = None  # the newest that a gateway has
    renewed_after_s: float = -np.inf  # the bounds on the time of that round
    renewed_before_s: float = np.inf
    answered_s: float = -np.inf
    lapsed_counts: dict[int, int] = field(default_factory=dict)  # by gateway
    counts: dict[int, _Counts] = field(default_factory=dict)  # likewise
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
        is_online, has_lease = frame.status != OFFLINE, frame.status == LEASED
        outage.counts[gateway_id] = _Counts(
            now_s, int(is_online.sum()), int(has_lease.sum()), frame.fetch_age_ms is not None
        )
        self._count_offline_homes(shard, outage, feeders)
        extension_s = context.topology.index.get_lease_extensions_s(shard).min()
        earliest_s = self._offers.earliest_expiry_s[feeders.start]
        # Until the last known grant has ended, a round may only repeat leases that end with it.
        if (
            not has_lapsed
            and outage.renewed_after_s > outage.offered_s + timing.grant_lease_s + extension_s
        ):
            earliest_s = outage.renewed_after_s + timing.envelope_lease_s
        if frame.lease_end_s is not None and (left_s := frame.lease_end_s - frame.token.time_s) > 0:
            outage.lease_ends_s[gateway_id] = now_s + left_s
        # The shortest lease of all gateways is that of the cell with the least extension.
        if not has_lapsed and outage.lease_ends_s.keys() >= set(shard.gateway_ids):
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

    def _count_offline_homes(self, shard: Shard, outage: _Outage, feeders: slice) -> None:
        """The homes of a gateway that has not answered for `renewal_s` count as offline.

        Their lapse is never certain. Nor is any beside polled homes, which lapse much later.
        """
        now_s, timing = self._context.now_s, self._context.timing
        oldest_s = now_s - timing.renewal_s
        answers = [each for each in outage.counts.values() if each.received_s > oldest_s]
        is_complete = len(answers) == len(shard.gateway_ids)
        if not is_complete and outage.started_s > oldest_s:
            return
        is_certain = is_complete and not any(each.has_polled_homes for each in answers)
        outage.offline_homes.record_counts(
            sum(each.online_count for each in answers),
            sum(each.leased_count for each in answers),
            float(self._offers.earliest_expiry_s[feeders.start]) - timing.renewal_s,
            now_s + timing.envelope_lease_s if is_certain else np.inf,
        )
        self._offers.set_offline_homes(feeders, outage.offline_homes)

    def _poll_unreachable_shards(self) -> None:
        context, now_s = self._context, self._context.now_s
        context.call_later(context.timing.retry_s, self._poll_unreachable_shards)
        is_reachable = self._offers.find_reachable(now_s)
        for shard in context.topology.shards if not is_reachable.all() else ():
            feeders = context.topology.index.get_positions(shard, "feeders")
            offered_s = self._offers.offered_s[feeders.start]
            if is_reachable[feeders.start] or offered_s == -np.inf:
                continue
            is_late = now_s < offered_s + context.timing.envelope_lease_s
            if is_late and (context.is_shed(Priority.METER_FEEDBACK) or context.is_renewal_late):
                continue  # the shard is probably overloaded too
            if not (outage := self._outages.get(shard.id)) or outage.offered_s != offered_s:
                homes = self._offers.get_offline_homes(feeders)
                outage = self._outages[shard.id] = _Outage(offered_s, homes, now_s)
            if now_s >= outage.polled_s + context.timing.renewal_s / 2:
                outage.polled_s = now_s
                for gateway_id in shard.gateway_ids:
                    context.send_to_gateway(gateway_id, Poll(gateway_id, shard.id, ANY_VERSION))
