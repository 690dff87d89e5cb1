"""Asks the gateways whether a shard that the dispatcher cannot reach still renews its leases.

Such a shard does not fall to its defaults, so the other cells must not compensate for that. If it
does fall, the fraction of lapsed homes tells which of its cells have reached their expiry.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import UNKNOWN, Float64Array
from cellvpp.control.estimation.children import OfferTable
from cellvpp.control.host.context import HeadContext
from cellvpp.leases.terms import LeaseId
from cellvpp.model.topology import Shard
from cellvpp.protocol.gateway_frames import ANY_VERSION, LAPSED, LEASED, Poll, Telemetry

_MIN_LAPSED_FRACTION: Final = 0.05  # fewer homes may have lapsed for reasons of their own


class _Answer(NamedTuple):
    polled_s: float
    lease_id: LeaseId
    home_count: int
    lapsed_count: int
    leased_count: int


class LeaseProbe:
    """Starts when a lapse becomes possible: at the latest, one lease after the last offers."""

    def __init__(self, context: HeadContext, offers: OfferTable) -> None:
        self._context = context
        self._offers = offers
        self._next_poll_s = np.full_like(offers.get_offer_times_s(), -np.inf)  # (feeders,)
        # By shard and gateway: the time of the oldest unanswered poll, and the last answer.
        self._polled_s: dict[tuple[int, int], float] = {}
        self._answers: dict[tuple[int, int], _Answer] = {}
        context.call_later(2 * context.timing.retry_s, self._poll_unreachable_shards)

    def handle_telemetry(self, shard: Shard, gateway_id: int, frame: Telemetry) -> None:
        key = shard.id, gateway_id
        if key not in self._polled_s:
            return
        statuses = frame.status
        if frame.fetch_age_ms is not None and UNKNOWN in frame.fetch_age_ms:
            statuses = statuses[frame.fetch_age_ms == UNKNOWN]  # polled homes lapse minutes later
        counts = (int(np.count_nonzero(statuses == status)) for status in (LAPSED, LEASED))
        answer = _Answer(self._polled_s.pop(key), frame.lease_id, len(frame.status), *counts)
        previous, self._answers[key] = self._answers.get(key, answer), answer
        if not (answer.lapsed_count or answer.leased_count):
            return
        now_s, timing = self._context.now_s, self._context.timing
        feeders = self._context.topology.index.get_positions(shard, "feeders")
        extension_s, thresholds = self._compute_lapse_thresholds(shard)
        fraction = answer.lapsed_count / (answer.lapsed_count + answer.leased_count)
        if len(extension_s) > 1:  # gateways may then serve cells of different durations
            fraction = self._estimate_lapsed_fraction(shard, answer.polled_s - timing.renewal_s)
        if (has_lapsed := thresholds <= fraction).any():
            lapsed_s = max(answer.polled_s, now_s - timing.report_cutoff_s)
            self._offers.record_lease_status(feeders, True, lapsed_s - extension_s[has_lapsed][-1])
            return
        leased_s = now_s - extension_s[thresholds == thresholds[0]][-1]
        # A slow home's status can be one renewal period old.
        self._offers.record_probable_expiry(feeders, leased_s - timing.renewal_s)
        if answer.lease_id > previous.lease_id:
            self._offers.record_probable_expiry(
                feeders, previous.polled_s + timing.envelope_lease_s
            )
        # Until the last known grant has expired, a renewal may end with it.
        grant_expiry_s = self._offers.get_offer_times_s()[feeders].max() + timing.grant_lease_s
        if answer.lease_id > previous.lease_id and leased_s > grant_expiry_s:
            self._offers.record_renewal(feeders, previous.polled_s, now_s)
        elif answer.leased_count > answer.lapsed_count:
            self._offers.record_lease_status(feeders, False, leased_s)

    def _compute_lapse_thresholds(self, shard: Shard) -> tuple[Float64Array, Float64Array]:
        """Return the distinct extensions, and the lapsed fraction at which each has ended."""
        index = self._context.topology.index
        extension_s, groups = np.unique(index.get_lease_extensions_s(shard), return_inverse=True)
        cells = index.get_positions(shard, "cells")
        home_counts = np.diff(index.layout.home_start[cells.start : cells.stop + 1])
        fractions = np.bincount(groups, home_counts) / len(shard.homes)
        thresholds = fractions.cumsum() - fractions / 2
        return extension_s, thresholds.clip(_MIN_LAPSED_FRACTION, 1 - _MIN_LAPSED_FRACTION)

    def _estimate_lapsed_fraction(self, shard: Shard, since_s: float) -> float:
        """The homes of a gateway that has answered no poll from `since_s` on count as leased."""
        answers = (self._answers.get((shard.id, gateway_id)) for gateway_id in shard.gateway_ids)
        return sum(
            answer.home_count * answer.lapsed_count / (answer.lapsed_count + answer.leased_count)
            for answer in answers
            if answer and answer.polled_s >= since_s and answer.lapsed_count
        ) / len(shard.homes)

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
