"""The dispatch loop of a shard's feeders: divides shares among cells, and sums the outcomes."""

from dataclasses import dataclass
from typing import Final

import numpy as np

from cellvpp.arrays import KIND_COUNT, BoolArray, Int64Array
from cellvpp.control.estimation.children import OfferTable
from cellvpp.control.estimation.staggered_cells import StaggeredCells
from cellvpp.control.host.context import HeadContext
from cellvpp.control.shard_model import ShardModel
from cellvpp.control.share_link import Deadlines, ShareLink, read_deadlines
from cellvpp.market.clearing import clear_offers
from cellvpp.market.offers import sum_by_parent
from cellvpp.market.shortfall import PlanTerms
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.messages import (
    ACCEPTED,
    DELIVERED,
    ESTIMATE,
    UNCONFIRMED,
    UNREACHABLE,
    Outcome,
    Shares,
)

_MAX_SHARE_W: Final = np.iinfo(np.int32).max  # as cells log it


@dataclass
class _Division:
    sequence: int
    started_s: float
    deadlines: Deadlines
    addressed: BoolArray  # (cells,)
    cleared_w: Int64Array  # (cells,)
    share_w: Int64Array  # (cells,) `cleared_w` plus the allowance
    terms: PlanTerms


class DispatchLoop:
    """Logs nothing: after a failover, the cells keep whatever shares they had accepted."""

    def __init__(self, context: HeadContext, model: ShardModel) -> None:
        timing, cell_count = context.timing, len(model.shard.cells)
        self._context = context
        self._shard = model.shard
        self._cell_start = model.grid.mv.connection_start
        self._device_counts = np.diff(model.devices.band_start[::KIND_COUNT]).astype(np.int64)
        self._division: _Division | None = None
        self.all_feeders = np.ones(len(model.shard.feeders), np.bool_)
        self.link = ShareLink(context, model.shard.cell_group)
        home_counts = np.diff(model.devices.home_start).astype(np.int64)
        index = context.topology.index
        cells = StaggeredCells.from_index(
            index, index.get_positions(model.shard, "cells"), np.ones(cell_count, np.int64)
        )
        self.offers = OfferTable(cells, home_counts, timing)

    def handle_shares(self, message: Shares) -> None:
        deadlines = read_deadlines(self._context, message)
        if deadlines is None or (self._division and message.sequence < self._division.sequence):
            return
        previous = self._division
        if previous and message.sequence > previous.sequence:
            previous = None
        if previous and message.terms.correction <= previous.terms.correction:
            previous.deadlines = deadlines
        else:
            now_s = self._context.now_s
            available_w = self.offers.get_offers(now_s).available_w
            cleared_w = share_w = clear_offers(message.share_w, available_w, self._cell_start)
            if message.allowance_w:
                share_w = cleared_w + message.allowance_w * self._device_counts
                share_w = share_w.clip(-_MAX_SHARE_W, _MAX_SHARE_W)
            addressed = self.offers.find_available(now_s)
            self.offers.record_shares(cleared_w, now_s)
            self._division = _Division(
                message.sequence,
                previous.started_s if previous else now_s,
                deadlines,
                addressed,
                cleared_w,
                share_w,
                message.terms,
            )
        self.send_shares()

    def send_shares(self) -> None:
        division = self._division
        if division and self._context.now_s < division.deadlines.start_s:
            self.link.send_shares(
                division.sequence,
                division.deadlines,
                division.addressed,
                division.share_w,
                allowance_w=0,
                terms=division.terms,
            )

    def handle_outcome(self, message: Outcome) -> None:
        division = self._division
        if not division or message.sequence != division.sequence:
            return
        has_answered = message.present & (message.failed_cell_count == 0)
        power_w = message.power_w * message.present[:, None]
        power_w[:, UNREACHABLE] = division.cleared_w * (~has_answered & (power_w[:, ACCEPTED] == 0))
        if division.share_w is not division.cleared_w:
            _omit_unused_allowance(power_w, division.cleared_w)
        estimate_w = power_w[:, ESTIMATE]
        self.offers.record_outcome(estimate_w, message.present, division.started_s)
        if len(cells := np.flatnonzero(~message.present)):
            estimate_w[cells] = self.offers.estimate_for_report(cells, division.started_s)
        has_failed = division.addressed & ~has_answered
        self._context.send_to_head(
            Outcome(
                DISPATCHER_GROUP,
                self._shard.id,
                message.sequence,
                message.is_final,
                self.all_feeders,
                sum_by_parent(power_w, self._cell_start),
                sum_by_parent(has_failed.astype(np.int64), self._cell_start),
            )
        )


def _omit_unused_allowance(power_w: Int64Array, cleared_w: Int64Array) -> None:
    """Limit each cell's accepted and unconfirmed power to what it offered or has delivered."""
    limit_w = np.maximum(np.abs(cleared_w), np.abs(power_w[:, DELIVERED]))
    for column in (ACCEPTED, UNCONFIRMED):
        power_w[:, column] = power_w[:, column].clip(-limit_w, limit_w)
