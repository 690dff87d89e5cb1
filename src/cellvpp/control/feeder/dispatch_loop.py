"""The dispatch loop of a shard's feeders: divides shares among cells, and sums the outcomes."""

from typing import NamedTuple

import numpy as np

from cellvpp.control.estimation.children import OfferTable
from cellvpp.control.host.context import HeadContext
from cellvpp.control.shard_model import ShardModel
from cellvpp.control.share_link import Deadlines, ShareLink, read_deadlines
from cellvpp.market.clearing import clear_offers
from cellvpp.market.offers import map_fields, scale_battery_offers, sum_children
from cellvpp.market.shortfall import PlanTerms
from cellvpp.model.gateway_scope import create_selection
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.numerics.arrays import BoolArray, Int32Array, Int64Array, Selection
from cellvpp.protocol.messages import Outcome, Shares


class _Division(NamedTuple):
    """The arguments of `ShareLink.send_shares`."""

    sequence: int
    deadlines: Deadlines
    addressed: BoolArray  # (cells,)
    share_w: Int64Array  # (cells,)
    terms: PlanTerms
    resource: str
    members: BoolArray | None  # (cells,)


class _Rows(NamedTuple):
    """A resource's part of the shard."""

    feeders: BoolArray  # (feeders,)
    cells: Selection
    cell_start: Int32Array  # divides `cells` among the marked `feeders`


class DispatchLoop:
    """Logs nothing: after a failover, the cells keep whatever shares they had accepted."""

    def __init__(self, context: HeadContext, model: ShardModel) -> None:
        index = context.topology.index
        self._context, self._shard = context, model.shard
        self._cell_start = model.grid.mv.connection_start
        self._cell_counts = np.diff(self._cell_start)
        self._divisions: dict[str, _Division] = {}  # by resource, the newest
        self._ends_s: dict[str, float] = {}  # of their intervals
        self._rows: dict[str, _Rows] = {}  # that they cover
        self._sequences = np.zeros(len(model.shard.feeders), np.int64)  # by feeder, the newest
        self.all_feeders = np.ones(len(model.shard.feeders), np.bool_)
        self.link = ShareLink(context, model.shard.cell_group)
        own_start = np.arange(len(model.shard.cells) + 1, dtype=np.int32)  # each cell is a child
        self.offers = OfferTable(index, index.get_positions(model.shard, "cells"), own_start)

    def handle_shares(self, message: Shares) -> None:
        now_s, resource = self._context.now_s, message.resource
        feeders = self.all_feeders if message.members is None else message.members
        deadlines, previous = read_deadlines(self._context, message), self._divisions.get(resource)
        if deadlines is None or message.sequence < self._sequences[feeders].max():
            return
        self._sequences[feeders] = message.sequence
        if not previous or message.sequence > previous.sequence:
            self._remove_old_divisions()
            previous = None
            self._ends_s[resource] = now_s + self._context.timing.dispatch_interval_s
        members = feeders.repeat(self._cell_counts)
        if previous and message.terms.correction <= previous.terms.correction:
            division = previous._replace(deadlines=deadlines)
        else:
            available_w = scale_battery_offers(
                self.offers.get_available_w(now_s), message.terms.battery_fraction
            )
            division = _Division(
                *(message.sequence, deadlines, self.offers.find_available(now_s) & members),
                clear_offers(message.share_w, available_w, self._cell_start),
                *(message.terms, resource, None if message.members is None else members),
            )
            cell_start = np.cumulative_sum(
                self._cell_counts[feeders], dtype=np.int32, include_initial=True
            )
            cells = create_selection(np.flatnonzero(members))
            self._rows[resource] = _Rows(feeders, cells, cell_start)
        self._divisions[resource], cells = division, self._rows[resource].cells
        self.offers.record_shares(cells, division.share_w[cells], deadlines.expiry_s, now_s)
        self._send_division(division)

    def send_shares(self) -> None:
        for division in self._divisions.values():
            self._send_division(division)

    def count_resources(self) -> int:
        return len(self._divisions)

    def _send_division(self, division: _Division) -> None:
        if self._context.now_s < division.deadlines.start_s:
            self.link.send_shares(*division)

    def _remove_old_divisions(self) -> None:
        """Remove those that newer dispatches have replaced at all of their feeders."""
        sequences = set(self._sequences.tolist())
        for resource, division in list(self._divisions.items()):
            if division.sequence not in sequences:
                del self._divisions[resource], self._ends_s[resource], self._rows[resource]

    def handle_outcome(self, message: Outcome) -> None:
        divisions = (each for each in self._divisions.values() if each.sequence == message.sequence)
        if not (division := next(divisions, None)):
            return
        feeders, cells, cell_start = self._rows[division.resource]
        present = message.present[cells]
        delivery = map_fields(lambda values: values[cells] * present, message.delivery)
        has_failed = division.addressed[cells] & (~present | (delivery.failed_cell_count > 0))
        delivery = delivery._replace(
            unreached_w=division.share_w[cells] * (has_failed & (delivery.accepted_w == 0)),
            failed_cell_count=has_failed.astype(np.int64),
        )
        estimate = map_fields(lambda values: values[cells].copy(), message.estimate)
        times_s = self._ends_s[division.resource], division.deadlines.expiry_s
        self.offers.complete_estimate(estimate, present, *times_s, cells)
        self._context.send_to_head(
            Outcome(
                *(DISPATCHER_GROUP, self._shard.id, message.sequence, feeders),
                message.goal_w + int(delivery.unreached_w.sum()),
                sum_children(delivery, cell_start),
                sum_children(estimate, cell_start),
            )
        )
