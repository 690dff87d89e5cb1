"""Chooses what polled homes contribute to each block, for the orders to their cell heads.

Invariant: an order names only blocks of the schedule that this head had committed while a majority
still confirmed it, and it expires `target_validity_s` after its request. So `compute_commitment`
bounds how long any home follows a removed block.

Polled batteries share a block with the direct ones. Limits take only what the others cannot
deliver, and only of a net export, because a limit hides the baseline that a change counts from.
"""

from datetime import datetime
from itertools import zip_longest
from typing import Final

import numpy as np

from cellvpp.control.dispatcher.market import Market
from cellvpp.control.dispatcher.schedule.blocks import find_preceding_block
from cellvpp.control.dispatcher.schedule.store import ScheduleStore, compute_reserve_wh
from cellvpp.control.dispatcher.schedule.targets import TargetCombiner
from cellvpp.control.host.context import HeadContext
from cellvpp.market.endurance import (
    compute_discharged_wh,
    compute_spare_energy_wh,
    compute_spare_power_w,
    limit_to_horizon,
)
from cellvpp.market.offers import DOWN, HORIZONS_S, UP, map_fields, sum_rows
from cellvpp.numerics.arrays import BATTERY
from cellvpp.protocol.requests import PostTarget
from cellvpp.protocol.schedule import (
    Block,
    BlockOffers,
    BlockPart,
    BlockPeriod,
)

_MAX_DIRECT_FRACTION: Final = 0.8  # of their offers; the rest closes the gap that polled ones leave
_MAX_PART_COUNT: Final = 3  # one that a ramp is ending, the running one and the next
_FRACTION_DIGITS: Final = 3  # so that a steady block gives steady terms


class PartPlanner:
    """Plans one resource's parts. A shard is an index into its market's."""

    def __init__(
        self, context: HeadContext, store: ScheduleStore, combiner: TargetCombiner, market: Market
    ) -> None:
        self._context, self._store, self._combiner, self._market = context, store, combiner, market
        self._offers: dict[int, tuple[BlockOffers, float]] = {}  # by shard, with the arrival time
        # Until every shard has had the time to offer, each keeps the parts that it has logged.
        self._ready_s = context.now_s + context.timing.offer_validity_s
        self._parts: dict[Block, BlockPart] = {}
        self._discharged_wh: dict[
            Block, float
        ] = {}  # that the battery terms of each part will take
        self._planned_s = -np.inf

    def record_offers(self, shard: int, offers: BlockOffers) -> None:
        own = sum_rows(self._market.region.select_shard_rows(shard, offers))
        self._offers[shard] = own, self._context.now_s

    def has_periods(self) -> bool:
        return bool(self._list_periods())

    def list_parts(
        self, shard: int, logged_parts: tuple[BlockPart, ...]
    ) -> list[tuple[BlockPart, BlockPeriod]]:
        """Return the resource's parts for `shard`, whose cell group has `logged_parts`."""
        context, region, feeder_ids = self._context, self._market.region, None
        if region.shard_members[shard] is not None:
            feeder_ids = tuple(region.feeder_ids[region.feeders[shard]].tolist())
        logged = {
            part.block: part
            for part in logged_parts
            if not (feeder_ids and part.feeder_ids and set(feeder_ids).isdisjoint(part.feeder_ids))
        }
        if context.now_s >= self._planned_s + context.timing.renewal_s / 2:
            self._parts, self._discharged_wh, self._planned_s = {}, {}, context.now_s
        return [
            (part._replace(feeder_ids=feeder_ids), period)
            for block, period in self._list_periods().items()
            if (
                part := self._get_part(block)
                if context.now_s >= self._ready_s
                else logged.get(block)
            )
            and (part.battery_fraction or part.limit_level)
        ]

    def _list_periods(self) -> dict[Block, BlockPeriod]:
        """Return the blocks that a lease can reach, with their times from the present."""
        terms, now = self._context.timing.polled, self._store.read_time()
        if not terms or self._combiner.is_overridden:
            return {}
        blocks = self._store.get_active(self._market.region.name).blocks
        periods: dict[Block, BlockPeriod] = {}
        drift_s = self._context.timing.margins.clock_drift * terms.lease_s / 2  # so none is early
        for block, following in zip_longest(blocks, blocks[1:]):
            start_s = (block.starts_at - now).total_seconds()
            if start_s >= terms.lease_s or len(periods) == _MAX_PART_COUNT:
                break
            ramp_s = following.ramp_s if following and following.starts_at == block.ends_at else 0.0
            if (end_s := start_s + block.duration_s) + ramp_s > 0:
                start_s += 0 if find_preceding_block(blocks, block) else drift_s
                periods[block] = BlockPeriod(start_s, block.ramp_s, end_s, ramp_s)
        return periods

    def _get_part(self, block: Block) -> BlockPart:
        if block not in self._parts:
            self._parts[block] = self._plan_part(block, self._store.read_time())
        return self._parts[block]

    def _plan_part(self, block: Block, now: datetime) -> BlockPart:
        """An unreachable shard's homes keep their terms for a lease, so its offers stay too."""
        now_s, terms = self._context.now_s, self._context.timing.polled
        offers = [
            each
            for each, time_s in self._offers.values()
            if terms and now_s < time_s + terms.lease_s
        ]
        if not offers:
            return BlockPart(block, 0.0, 0.0)
        polled = map_fields(lambda *values: np.sum(values, axis=0), *offers)
        request = PostTarget("", now, block.export_change_mw, block.net_export_mw)
        target_w = self._market.clear_target(request).target_w
        sign, side = (1, UP) if target_w > 0 else (-1, DOWN)
        remaining_s = (block.ends_at - max(block.starts_at, now)).total_seconds()
        horizon_s = float(np.clip(remaining_s, HORIZONS_S[0], HORIZONS_S[-1]))
        totals = sum_rows(self._market.offers.get_unreserved_offers(now_s))
        direct_w = _MAX_DIRECT_FRACTION * limit_to_horizon(totals, horizon_s)[side]
        battery_w = np.interp(horizon_s, HORIZONS_S, polled.battery_w[side])
        fraction = min(abs(target_w) / (direct_w[BATTERY] + battery_w), 1) if battery_w else 0
        schedule, spare_fraction = self._store.get_active(self._market.region.name), 1.0
        if side == UP and battery_w and (reserve_wh := compute_reserve_wh(schedule, block)):
            earlier_wh = sum(
                energy_wh
                for other, energy_wh in self._discharged_wh.items()
                if other.starts_at < block.starts_at
            )
            spare_wh = compute_spare_energy_wh(totals, reserve_wh + earlier_wh)
            spare_w = float(compute_spare_power_w(spare_wh, horizon_s))
            spare_fraction = min(spare_w / (direct_w[BATTERY] + battery_w), 1)
        fraction = min(fraction, spare_fraction)
        if side == UP:
            self._discharged_wh[block] = compute_discharged_wh(
                fraction * battery_w, max(remaining_s, 0)
            )
        direct_w[BATTERY] *= spare_fraction
        uncovered_w, level = abs(target_w) - direct_w.sum() - spare_fraction * battery_w, 0.0
        if block.net_export_mw is not None and uncovered_w > 0:
            # Beyond the offers the level is 1, also if unreachable homes leave no offer at all.
            levels = np.linspace(0, 1, polled.limit_w.shape[1])
            level = float(np.interp(uncovered_w, polled.limit_w[side], levels))
        fraction, level = (
            sign * round(float(each), _FRACTION_DIGITS) for each in (fraction, level)
        )
        return BlockPart(block, fraction, level)
