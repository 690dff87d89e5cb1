"""One resource's view of its feeders' offers, and the plan that it makes from them."""

from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from cellvpp.control.dispatcher.plant_market import PlantMarket
from cellvpp.control.dispatcher.regions import NO_RESERVE, Region, RegionOffers, Reserve
from cellvpp.control.estimation.children import estimate_baselines_w
from cellvpp.control.estimation.trend import SUN, OfferTrend
from cellvpp.control.formatting import convert_to_mega
from cellvpp.control.host.context import HeadContext
from cellvpp.control.share_link import Deadlines
from cellvpp.market.clearing import CORRECTION_PERIOD_S, clear_offers
from cellvpp.market.endurance import add_rebound, limit_to_horizon
from cellvpp.market.offers import (
    BAND_NAMES,
    DOWN,
    UP,
    sum_rows,
)
from cellvpp.market.ramp import Ramp
from cellvpp.market.shortfall import PlanTerms, compute_offset_w
from cellvpp.model.topology import Shard
from cellvpp.numerics.arrays import BoolArray, Float64Array, Int64Array
from cellvpp.protocol.entries import Plan
from cellvpp.protocol.messages import MeteredBaseline, Summary
from cellvpp.protocol.requests import PostTarget
from cellvpp.protocol.views import BandCapacity, Capacity

_METERED_BASELINE_VALIDITY_S: Final = 2.5  # so that one may be lost


class Clearing(NamedTuple):
    """A target, divided between the feeders and the homes that take no setpoints."""

    target_w: int  # as a change from `baseline_w`
    baseline_w: int
    share_w: Int64Array  # (feeders,)
    offset_w: int  # assumed of unreachable homes
    polled_w: int  # expected from blocks
    rebound_w: int  # and from batteries whose energy dispatches have moved


class Market:
    """Rows are the resource's feeders, and a shard is an index into `shards`."""

    def __init__(
        self,
        context: HeadContext,
        plant: PlantMarket,
        region: Region,
        reserve: Reserve = NO_RESERVE,
    ) -> None:
        self._context, self.plant, self.region = context, plant, region
        self.home_count, self.shards, self.feeders = (
            region.home_count,
            region.shards,
            region.feeders,
        )
        self.offers = RegionOffers(plant.offers, region, reserve, context.timing.target_validity_s)
        self.trend = OfferTrend(len(self.offers.cell_counts), context.timing.renewal_s)
        self._feeder_bounds = np.array([0, len(self.offers.cell_counts)], np.int32)
        # By shard, with the arrival time.
        self._metered_baselines: dict[int, tuple[MeteredBaseline, float]] = {}
        self.links = plant.links  # by the plant's shard ids

    def record_summary(self, shard: int, summary: Summary) -> None:
        """Follow the trend of a `summary` that the plant has stored."""
        if (members := self.region.shard_members[shard]) is not None:
            offers = self.region.select_shard_rows(shard, summary.offers)
            summary = replace(summary, present=summary.present[members], offers=offers)
        self.trend.record_summary(self.feeders[shard], summary, self._context.now_s)

    def store_baseline(self, baseline: MeteredBaseline) -> None:
        self._metered_baselines[baseline.shard] = baseline, self._context.now_s

    def find_metered_feeders(self) -> BoolArray:
        """Mark the feeders whose shards send a baseline from their meters every second."""
        is_metered = np.zeros(len(self.offers.cell_counts), np.bool_)
        for baseline, _ in self._list_metered_baselines():
            is_metered[self.feeders[baseline.shard]] = True
        return is_metered

    def has_heard_from_all(self) -> bool:
        return all(self.links[shard.id].request for shard in self.shards)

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
        fallback_w, low_w, high_w, expired_w, polled_w, rebound_w = (
            round(float(steps_w.sum()))
            for steps_w in self.offers.compute_forecast(now_s, times_s, is_prediction)
        )
        baseline_w = (
            int(estimate_baselines_w(offers, self.home_count).sum()) + expired_w - rebound_w
        )
        for baseline, age_s in baselines:
            baseline_w += baseline.baseline_w - int(
                offers.baseline_w[self.feeders[baseline.shard]].sum()
            )
            baseline_w += round(_predict_step_w(baseline, age_s + baseline.response_s))
        if request.net_export_mw is None:
            target_w = round(1e6 * (request.export_change_mw or 0))
        else:
            target_w = round(1e6 * request.net_export_mw) - baseline_w
        direct_w = target_w - polled_w - rebound_w
        offset_w = compute_offset_w(direct_w, fallback_w, low_w, high_w)
        change_w = np.array([direct_w - offset_w])
        share_w = clear_offers(change_w, offers.available_w, self._feeder_bounds)
        return Clearing(target_w, baseline_w, share_w, offset_w, polled_w, rebound_w)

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

    def bound_edge_w(self, time_s: float) -> Float64Array:
        """Return the movement by `time_s`, up and down, if a cloud reaches the largest cell now."""
        baselines = [item for item, _ in self._list_metered_baselines()]
        edge_w_per_s = np.max([(0, 0), *(item.edge_w_per_s for item in baselines)], axis=0)
        home_count = max((item.largest_home_count for item in baselines), default=0)
        return np.asarray(edge_w_per_s * home_count * (time_s - self._context.now_s))

    def create_plan(self, sequence: int, request: PostTarget) -> Plan:
        now_s = self._context.now_s
        target_w, _, share_w, offset_w, polled_w, rebound_w = self.clear_target(request, now_s)
        narrow_w = share_w.astype(np.int32)  # which halves the entry
        return Plan(
            *(sequence, request, target_w, narrow_w if (narrow_w == share_w).all() else share_w),
            polled_w=polled_w,
            offset_w=offset_w,
            rebound_w=rebound_w,
            resource=self.region.name,
            sun_swing_w=round(self.trend.compute_swings_w(now_s)[SUN]),
            home_count=self.home_count,
        )

    def send_shares(
        self, shard: int, plan: Plan, share_w: Int64Array, deadlines: Deadlines, correction: int = 0
    ) -> None:
        """Send `shard` its part of `share_w`, which is in doubt once it has a head to go to."""
        context, region, shard_id = self._context, self.region, self.shards[shard].id
        if context.get_head(self.shards[shard].feeder_group) is None:
            return
        feeders, plant_feeders = self.feeders[shard], self.plant.feeders[shard_id]
        self.offers.record_shares(feeders, share_w[feeders], deadlines.expiry_s, context.now_s)
        terms = PlanTerms(
            is_absolute=plan.request.net_export_mw is not None,
            is_zero_target=plan.request.net_export_mw is None and not plan.request.export_change_mw,
            correction=correction,
            surroundings=self.plant.offers.describe_surroundings(plant_feeders, context.now_s),
            home_count=self.home_count,
            battery_fraction=self.offers.compute_battery_fraction(context.now_s),
        )
        self.links[shard_id].send_shares(
            *(plan.sequence, deadlines, region.members[plant_feeders]),
            *(region.expand_rows(share_w)[plant_feeders], terms),
            *(region.name, region.shard_members[shard]),
        )

    def estimate_baseline_w(self) -> int:
        offers = self.offers.get_offers(self._context.now_s)
        return int(estimate_baselines_w(offers, self.home_count).sum()) - self._estimate_rebound_w()

    def describe_capacity(self, horizon_s: float = 0.0) -> Capacity:
        now_s = self._context.now_s
        totals = sum_rows(self.offers.get_offers(now_s))
        available_w = add_rebound(limit_to_horizon(totals, horizon_s), self._estimate_rebound_w())
        forecast = self.offers.compute_forecast(now_s, np.array([now_s]))
        health, polled = self.plant.health.get_health(now_s), self._context.timing.polled
        rows = self.region.rows
        return Capacity(
            baseline_mw=convert_to_mega(self.estimate_baseline_w()),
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
            leased_home_count=int(health.leased_home_count[rows].sum()),
            lapsed_home_count=int(health.lapsed_home_count[rows].sum()),
            alarm_cell_count=int(health.alarm_cell_count[rows].sum()),
            unavailable_cell_count=int(totals.unavailable_cell_count),
            polled_mw=convert_to_mega(forecast.polled_w.sum()),
            polled_up_mw=convert_to_mega(totals.polled_w[UP]),
            polled_down_mw=convert_to_mega(totals.polled_w[DOWN]),
            polled_delay_s=polled.renewal_s if polled else 0.0,
        )

    def _estimate_rebound_w(self) -> int:
        now_s = self._context.now_s
        return round(float(self.offers.compute_forecast(now_s, np.array([now_s])).rebound_w.sum()))

    def _list_metered_baselines(self) -> list[tuple[MeteredBaseline, float]]:
        """Return the valid ones of available shards, each with its age."""
        if not self._metered_baselines:
            return []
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
