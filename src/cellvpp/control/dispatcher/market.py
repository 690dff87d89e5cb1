"""The dispatcher's view of the feeders' offers, and the plan that it makes from them."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.estimation.children import OfferTable, estimate_baselines_w
from cellvpp.control.estimation.memory import TableMemory
from cellvpp.control.estimation.trend import OfferTrend
from cellvpp.control.formatting import convert_to_mega
from cellvpp.control.host.context import HeadContext
from cellvpp.control.share_link import Deadlines, ShareLink
from cellvpp.market.clearing import CORRECTION_PERIOD_S, clear_offers
from cellvpp.market.endurance import limit_to_horizon
from cellvpp.market.offers import (
    BAND_NAMES,
    DOWN,
    UP,
    sum_rows,
)
from cellvpp.market.ramp import Ramp
from cellvpp.market.shortfall import PlanTerms, compute_offset_w
from cellvpp.model.topology import Shard
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Int64Array
from cellvpp.protocol.entries import Plan
from cellvpp.protocol.grid_health import HealthTable
from cellvpp.protocol.messages import MeteredBaseline, Summary
from cellvpp.protocol.requests import PostTarget
from cellvpp.protocol.views import BandCapacity, Capacity, FeederTable

_METERED_BASELINE_VALIDITY_S: Final = 2.5  # so that one may be lost


class Clearing(NamedTuple):
    """A target, divided between the feeders and the homes that take no setpoints."""

    target_w: int  # as a change from `baseline_w`
    baseline_w: int
    share_w: Int64Array  # (feeders,)
    offset_w: int  # assumed of unreachable homes
    polled_w: int  # expected from blocks


class Market:
    """Offers and their validity. The grid's health passes through here for display only."""

    def __init__(self, context: HeadContext) -> None:
        topology, timing = context.topology, context.timing
        self._context = context
        self.home_count = int(topology.layout.home_start[-1])
        self.offers = OfferTable(topology.index, slice(None), topology.layout.cell_start)
        self.memory = TableMemory(context, self.offers, topology.index.ids.feeders)
        self.trend = OfferTrend(len(self.offers.cell_counts), timing.renewal_s)
        self._feeder_bounds = np.array([0, len(self.offers.cell_counts)], np.int32)
        self._health = HealthTable(len(self.offers.cell_counts), timing)
        # By shard, with the arrival time.
        self._metered_baselines: dict[int, tuple[MeteredBaseline, float]] = {}
        self.links = [ShareLink(context, shard.feeder_group) for shard in topology.shards]
        self.feeders = [topology.index.get_positions(shard, "feeders") for shard in topology.shards]

    def store_summary(self, summary: Summary) -> None:
        if self.links[summary.shard].accept_summary(summary):
            feeders = self.feeders[summary.shard]
            self.offers.update_offers(feeders, summary, self._context.now_s)
            self.trend.record_summary(feeders, summary, self._context.now_s)
            self._health.update_rows(
                feeders.start, summary.health, summary.present, self._context.now_s
            )

    def store_baseline(self, baseline: MeteredBaseline) -> None:
        self._metered_baselines[baseline.shard] = baseline, self._context.now_s

    def find_metered_feeders(self) -> BoolArray:
        """Mark the feeders whose shards send a baseline from their meters every second."""
        is_metered = np.zeros(len(self.offers.cell_counts), np.bool_)
        for baseline, _ in self._list_metered_baselines():
            is_metered[self.feeders[baseline.shard]] = True
        return is_metered

    def has_heard_from_all(self) -> bool:
        return all(link.request for link in self.links)

    def has_heads(self, shard: Shard) -> bool:
        get_head = self._context.get_head
        return get_head(shard.feeder_group) is not None and get_head(shard.cell_group) is not None

    def find_addressed_shards(self, share_w: Int64Array) -> set[int]:
        """Return the shards that are reachable or have a part of `share_w`."""
        is_addressed = self.offers.find_reachable(self._context.now_s) | (share_w != 0)
        first_feeders = [feeders.start for feeders in self.feeders]
        return set(np.flatnonzero(np.logical_or.reduceat(is_addressed, first_feeders)).tolist())

    def clear_target(
        self, request: PostTarget, time_s: float | None = None, is_prediction: bool = False
    ) -> Clearing:
        """Clear the target, less the offset for unreachable homes, against the valid offers.

        The offset is for `time_s`, by default that of `compute_effect_time_s` for the present.
        `is_prediction` is for reports only.
        """
        now_s, baselines = self._context.now_s, self._list_metered_baselines()
        offers = self.offers.get_offers(now_s)
        times_s = np.array([self.compute_effect_time_s(now_s) if time_s is None else time_s])
        fallback_w, low_w, high_w, expired_w, polled_w = (
            round(float(steps_w.sum()))
            for steps_w in self.offers.compute_forecast(now_s, times_s, is_prediction)
        )
        baseline_w = int(estimate_baselines_w(offers, self.home_count).sum()) + expired_w
        for baseline, age_s in baselines:
            baseline_w += baseline.baseline_w - int(
                offers.baseline_w[self.feeders[baseline.shard]].sum()
            )
            baseline_w += round(_predict_step_w(baseline, age_s + baseline.response_s))
        if request.net_export_mw is None:
            target_w = round(1e6 * (request.export_change_mw or 0))
        else:
            target_w = round(1e6 * request.net_export_mw) - baseline_w
        offset_w = compute_offset_w(target_w - polled_w, fallback_w, low_w, high_w)
        change_w = np.array([target_w - polled_w - offset_w])
        share_w = clear_offers(change_w, offers.available_w, self._feeder_bounds)
        return Clearing(target_w, baseline_w, share_w, offset_w, polled_w)

    def compute_effect_time_s(self, sent_s: float) -> float:
        """Return the middle of the period in which homes deliver the shares sent at `sent_s`."""
        response_s = max((item.response_s for item, _ in self._list_metered_baselines()), default=0)
        return sent_s + CORRECTION_PERIOD_S / 2 + response_s

    def predict_drift_w(self, time_s: float) -> int:
        """Return how far the baseline moves by `time_s` beyond that of `clear_target`."""
        lead_s, baselines = time_s - self._context.now_s, self._list_metered_baselines()
        drifts_w = (
            _predict_step_w(item, age_s + lead_s) - _predict_step_w(item, age_s + item.response_s)
            for item, age_s in baselines
        )
        return round(sum(drifts_w))

    def create_plan(self, sequence: int, request: PostTarget) -> Plan:
        now_s = self._context.now_s
        target_w, _, share_w, offset_w, polled_w = self.clear_target(request, now_s)
        return Plan(
            *(sequence, request, target_w, share_w.astype(np.int32)),
            polled_w=polled_w,
            offset_w=offset_w,
        )

    def send_shares(
        self, shard: int, plan: Plan, share_w: Int64Array, deadlines: Deadlines, correction: int = 0
    ) -> None:
        """Send `shard` its part of `share_w`, which is in doubt once it has a head to go to."""
        context, feeders = self._context, self.feeders[shard]
        if context.get_head(context.topology.shards[shard].feeder_group) is not None:
            self.offers.record_shares(feeders, share_w[feeders], deadlines.expiry_s, context.now_s)
            terms = PlanTerms(
                is_absolute=plan.request.net_export_mw is not None,
                correction=correction,
                surroundings=self.offers.describe_surroundings(feeders, context.now_s),
            )
            present = np.ones_like(share_w[feeders], np.bool_)
            self.links[shard].send_shares(
                plan.sequence, deadlines, present, share_w[feeders], terms, plan.resource, None
            )

    def describe_capacity(self, horizon_s: float = 0.0) -> Capacity:
        now_s = self._context.now_s
        totals = sum_rows(offers := self.offers.get_offers(now_s))
        available_w = limit_to_horizon(totals, horizon_s)
        forecast = self.offers.compute_forecast(now_s, np.array([now_s]))
        health, polled = self._health.get_health(now_s), self._context.timing.polled
        return Capacity(
            baseline_mw=convert_to_mega(estimate_baselines_w(offers, self.home_count).sum()),
            up_mw=convert_to_mega(available_w[UP].sum()),
            down_mw=convert_to_mega(available_w[DOWN].sum()),
            bands=[
                BandCapacity(
                    band=name,
                    up_mw=convert_to_mega(available_w[UP, band]),
                    down_mw=convert_to_mega(available_w[DOWN, band]),
                )
                for band, name in enumerate(BAND_NAMES)
            ],
            stored_mwh=convert_to_mega(totals.stored_wh),
            storable_mwh=convert_to_mega(totals.storable_wh),
            home_count=self.home_count,
            horizon_s=horizon_s,
            leased_home_count=int(health.leased_home_count.sum()),
            lapsed_home_count=int(health.lapsed_home_count.sum()),
            alarm_cell_count=int(health.alarm_cell_count.sum()),
            unavailable_cell_count=int(totals.unavailable_cell_count),
            polled_mw=convert_to_mega(forecast.polled_w.sum()),
            polled_up_mw=convert_to_mega(totals.polled_w[UP]),
            polled_down_mw=convert_to_mega(totals.polled_w[DOWN]),
            polled_delay_s=polled.renewal_s if polled else 0.0,
        )

    def describe_feeders(self) -> FeederTable:
        now_s, planning = self._context.now_s, self._context.settings.planning
        health = self._health.get_health(now_s)
        offers = self.offers.get_offers(now_s)
        baseline_w = estimate_baselines_w(offers, self.home_count)
        net_export_w = baseline_w + offers.fallback_w + self.offers.get_setpoints_w(now_s)
        headroom_mw, leased_mw = (
            (health.headroom_w / 1e6).round(3),
            (health.leased_w / 1e6).round(3),
        )
        voltage_pu = health.voltage_pu.astype(np.float64).round(3)  # JSON encodes NaN as null
        index = self._context.topology.index
        order = np.argsort(index.ids.feeders)
        return FeederTable(
            id=sorted(index.ids.feeders),
            name=[index.feeder_names[position] for position in order],
            is_fresh=self.offers.find_reachable(now_s)[order].tolist(),
            baseline_mw=(baseline_w / 1e6).round(3)[order].tolist(),
            net_export_mw=(net_export_w / 1e6).round(3)[order].tolist(),
            export_headroom_mw=headroom_mw[:, EXPORT][order].tolist(),
            import_headroom_mw=headroom_mw[:, IMPORT][order].tolist(),
            export_leased_mw=leased_mw[:, EXPORT][order].tolist(),
            import_leased_mw=leased_mw[:, IMPORT][order].tolist(),
            voltage_min_pu=voltage_pu[:, 0][order].tolist(),
            voltage_max_pu=voltage_pu[:, 1][order].tolist(),
            unavailable_cell_count=offers.unavailable_cell_count[order].tolist(),
            lapsed_home_count=health.lapsed_home_count[order].tolist(),
            alarm_cell_count=health.alarm_cell_count[order].tolist(),
            alarms=health.alarms,
            voltage_limits_pu=(planning.voltage_min_pu, planning.voltage_max_pu),
        )

    def _list_metered_baselines(self) -> list[tuple[MeteredBaseline, float]]:
        """Return the valid ones of available shards, each with its age."""
        now_s = self._context.now_s
        is_available = self.offers.find_available(now_s)
        return [
            (baseline, now_s - received_s)
            for baseline, received_s in self._metered_baselines.values()
            if now_s < received_s + _METERED_BASELINE_VALIDITY_S
            and is_available[self.feeders[baseline.shard]].any()
        ]


def _predict_step_w(baseline: MeteredBaseline, lead_s: float) -> float:
    return Ramp(baseline.slope_w_per_s, baseline.acceleration_w_per_s2).predict_step_w(lead_s)
