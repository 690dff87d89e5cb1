"""The dispatcher's view of the feeders' offers, and the plan that it makes from them."""

from typing import Final

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, BoolArray, Int64Array
from cellvpp.control.caps.planner import CapPlanner
from cellvpp.control.estimation.children import OfferTable, estimate_baselines_w
from cellvpp.control.estimation.staggered_cells import StaggeredCells
from cellvpp.control.formatting import convert_to_mega
from cellvpp.control.host.context import HeadContext
from cellvpp.control.share_link import ShareLink
from cellvpp.market import offers as column
from cellvpp.market.clearing import clear_offers, compute_allowance_w
from cellvpp.market.endurance import limit_to_horizon
from cellvpp.market.offers import BAND_NAMES, DOWN, UP
from cellvpp.market.shortfall import (
    PlanTerms,
    compute_deferred_w,
    compute_doubt_fraction,
    compute_offset_w,
)
from cellvpp.model.topology import Shard
from cellvpp.protocol.entries import Plan
from cellvpp.protocol.forecast import EXPIRED, FALLBACK, HIGH, LOW, PENDING, POLLED
from cellvpp.protocol.grid_health import HealthTable
from cellvpp.protocol.messages import MeteredBaseline, Summary
from cellvpp.protocol.requests import PostTarget
from cellvpp.protocol.views import BandCapacity, Capacity, FeederTable

_METERED_BASELINE_VALIDITY_S: Final = 2.5


class Market:
    """Offers and their validity. The grid's health passes through here for display only."""

    def __init__(self, context: HeadContext) -> None:
        topology, timing = context.topology, context.timing
        self._context = context
        self.cell_counts = np.diff(topology.layout.cell_start).astype(np.int64)
        home_counts = np.diff(topology.layout.home_start[topology.layout.cell_start])
        self.home_count = int(home_counts.sum())
        self._device_count = int(topology.layout.device_counts.sum())
        self._feeder_bounds = np.array([0, len(self.cell_counts)], np.int32)
        self._health = HealthTable(len(self.cell_counts), timing)
        cells = StaggeredCells.from_index(topology.index, slice(None), self.cell_counts)
        self.offers = OfferTable(cells, home_counts.astype(np.int64), timing)
        self.caps = CapPlanner(timing)
        self._newest_fallback = 0, np.zeros(0, np.int64)  # a plan's sequence, and (feeders,)
        self._deferred_w = np.zeros(len(self.cell_counts), np.int64)  # of the same plan
        # By shard, with the arrival time.
        self._metered_baselines: dict[int, tuple[MeteredBaseline, float]] = {}
        self.links = [ShareLink(context, shard.feeder_group) for shard in topology.shards]
        self.feeders = [topology.index.get_positions(shard, "feeders") for shard in topology.shards]

    def store_summary(self, summary: Summary) -> None:
        if self.links[summary.shard].accept_summary(summary):
            feeders = self.feeders[summary.shard]
            self.offers.update_offers(feeders, summary, self._context.now_s)
            self._health.update_rows(
                feeders.start, summary.health, summary.present, self._context.now_s
            )

    def store_baseline(self, baseline: MeteredBaseline) -> None:
        self._metered_baselines[baseline.shard] = baseline, self._context.now_s

    def has_metered_baselines(self) -> bool:
        """Return whether any shard runs in closed loop, and so takes corrections."""
        return bool(self._metered_baselines)

    def has_heard_from_all(self) -> bool:
        return all(link.request for link in self.links)

    def has_heads(self, shard: Shard) -> bool:
        get_head = self._context.get_head
        return get_head(shard.feeder_group) is not None and get_head(shard.cell_group) is not None

    def find_feeders_with_heads(self) -> tuple[BoolArray, BoolArray]:
        """Mark the feeders whose shard has a feeder head, and those whose shard has a cell head."""
        shards, get_head = self._context.topology.shards, self._context.get_head
        has_head = [
            [get_head(group) is not None for group in (shard.feeder_group, shard.cell_group)]
            for shard in shards
        ]
        flags = np.repeat(has_head, [len(shard.feeders) for shard in shards], axis=0)
        return flags[:, 0], flags[:, 1]

    def has_created(self, plan: Plan) -> bool:
        """Return False for the open plan of a previous head."""
        return self._newest_fallback[0] == plan.sequence

    def find_addressed_shards(self, plan: Plan) -> set[int]:
        """Return the shards that are reachable or have a share of `plan`."""
        is_addressed = self.offers.find_reachable(self._context.now_s) | (plan.share_w != 0)
        first_feeders = [feeders.start for feeders in self.feeders]
        return set(np.flatnonzero(np.logical_or.reduceat(is_addressed, first_feeders)).tolist())

    def create_plan(self, sequence: int, request: PostTarget) -> Plan:
        """Clear the target, less the offset for unreachable homes, against the valid offers."""
        available_w, feeder_totals = self.offers.get_offers(self._context.now_s)
        totals = self._sum_totals(feeder_totals)
        feeder_estimate_w = self.offers.estimate_for_plan(self._context.now_s)
        estimate_w = feeder_estimate_w.sum(axis=0)
        self._newest_fallback = sequence, feeder_estimate_w[:, FALLBACK]
        totals[column.BASELINE_W] += estimate_w[EXPIRED] + self._compute_drift_w(feeder_totals)
        totals[column.FALLBACK_W] = estimate_w[FALLBACK]
        totals[column.UNREACHABLE_LOW_W] = estimate_w[LOW]
        totals[column.UNREACHABLE_HIGH_W] = estimate_w[HIGH]
        if request.net_export_mw is None:
            target_w = round(1e6 * (request.export_change_mw or 0))
        else:
            target_w = round(1e6 * request.net_export_mw) - int(totals[column.BASELINE_W])
        polled_w = int(estimate_w[POLLED])
        change_w = np.array([target_w - polled_w - compute_offset_w(target_w - polled_w, totals)])
        share_w = clear_offers(change_w, available_w, self._feeder_bounds)
        self._deferred_w = np.zeros_like(share_w)
        if estimate_w[PENDING] and not self.has_metered_baselines():  # slow devices start at once
            change_w -= compute_deferred_w(target_w - polled_w, totals, int(estimate_w[PENDING]))
            final_w, share_w = share_w, clear_offers(change_w, available_w, self._feeder_bounds)
            self._deferred_w = final_w - share_w
        allowance_w = compute_allowance_w(int(change_w[0] - share_w.sum()), self._device_count)
        cap_fraction = self.caps.plan_fraction(
            target_w, available_w.sum(axis=0), totals, self._context.now_s
        )
        return Plan(
            sequence,
            request,
            target_w,
            share_w.astype(np.int32),
            totals,
            allowance_w,
            polled_w,
            cap_fraction,
        )

    def get_deferred_w(self, plan: Plan, feeders: slice | BoolArray = np.s_[:]) -> int:
        """Return the power that `feeders` add to their shares of `plan` late in its interval."""
        return int(self._deferred_w[feeders].sum()) if self.has_created(plan) else 0

    def create_terms(self, plan: Plan, shard: int) -> PlanTerms:
        sequence, fallback_w = self._newest_fallback
        return PlanTerms(
            compute_doubt_fraction(plan.direct_target_w, plan.totals),
            plan.request.net_export_mw is not None,
            int(fallback_w[self.feeders[shard]].sum()) if sequence == plan.sequence else None,
            cap_fraction=plan.cap_fraction,
            deferred_w=self.get_deferred_w(plan, self.feeders[shard]),
        )

    def describe_capacity(self, horizon_s: float = 0.0) -> Capacity:
        offers = self.offers.get_offers(self._context.now_s)
        sums = self._sum_totals(offers.totals)
        available_w = limit_to_horizon(offers.available_w.sum(axis=0), sums, horizon_s)
        totals = sums.tolist()
        health = self._health.get_health(self._context.now_s)
        return Capacity(
            baseline_mw=convert_to_mega(totals[column.BASELINE_W]),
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
            stored_mwh=convert_to_mega(totals[column.STORED_WH]),
            storable_mwh=convert_to_mega(totals[column.STORABLE_WH]),
            home_count=self.home_count,
            horizon_s=horizon_s,
            leased_home_count=int(health.leased_home_count.sum()),
            lapsed_home_count=int(health.lapsed_home_count.sum()),
            alarm_cell_count=int(health.alarm_cell_count.sum()),
            unavailable_cell_count=totals[column.UNAVAILABLE_CELL_COUNT],
            polled_mw=convert_to_mega(
                self.offers.estimate_for_plan(self._context.now_s)[:, POLLED].sum()
            ),
            polled_up_mw=convert_to_mega(totals[column.POLLED_UP_W]),
            polled_down_mw=convert_to_mega(totals[column.POLLED_DOWN_W]),
            polled_delay_s=self.caps.poll_interval_s,
        )

    def describe_feeders(self) -> FeederTable:
        now_s, planning = self._context.now_s, self._context.settings.planning
        health = self._health.get_health(now_s)
        totals = self.offers.get_offers(now_s).totals
        baseline_w = estimate_baselines_w(totals, self.home_count)
        net_export_w = (
            baseline_w + totals[:, column.FALLBACK_W] + self.offers.get_setpoints_w(now_s)
        )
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
            unavailable_cell_count=totals[:, column.UNAVAILABLE_CELL_COUNT][order].tolist(),
            lapsed_home_count=health.lapsed_home_count[order].tolist(),
            alarm_cell_count=health.alarm_cell_count[order].tolist(),
            alarms=health.alarms,
            voltage_limits_pu=(planning.voltage_min_pu, planning.voltage_max_pu),
        )

    def _compute_drift_w(self, feeder_totals: Int64Array) -> int:
        """Return how far the baseline will be from the offers' when new shares take effect."""
        drift_w = 0.0
        for shard, (baseline, received_s) in self._metered_baselines.items():
            age_s, feeders = self._context.now_s - received_s, self.feeders[shard]
            is_reachable = self.offers.find_available(self._context.now_s)[feeders].any()
            if age_s < _METERED_BASELINE_VALIDITY_S and is_reachable:
                drift_w += baseline.baseline_w - feeder_totals[feeders, column.BASELINE_W].sum()
                drift_w += baseline.slope_w_per_s * (age_s + baseline.response_s)
        return round(drift_w)

    def _sum_totals(self, feeder_totals: Int64Array) -> Int64Array:
        """Return the totals of all feeders' offers, with estimates for unknown baselines."""
        totals: Int64Array = feeder_totals.sum(axis=0)
        totals[column.BASELINE_W] = estimate_baselines_w(feeder_totals, self.home_count).sum()
        return totals
