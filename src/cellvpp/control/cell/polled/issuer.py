"""Turns the dispatcher's orders into the block terms of polled homes' leases.

Invariant: a lease has terms only from an order that has not expired, and whose parts the cell group
has logged. They lie inside the lease's envelope, which the ledger charges in full.
"""

from collections.abc import Iterable
from itertools import groupby
from typing import Final

import numpy as np
from msgspec.structs import replace

from cellvpp.control.cell.polled.capacity import BlockCapacity
from cellvpp.control.cell.polled.estimator import PolledEstimator
from cellvpp.control.cell.polled.terms import BlockTerms, create_terms, select_terms
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import Gateway, TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.control.shard_model import ShardModel
from cellvpp.leases.terms import LeaseId, LeaseRequest
from cellvpp.market.offers import DOWN, HORIZONS_S, UP, Offers, map_fields
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.numerics.arrays import (
    BATTERY,
    UNKNOWN,
    BoolArray,
    Int32Array,
)
from cellvpp.protocol.entries import AcceptedBlocks
from cellvpp.protocol.gateway_frames import BLOCK_FIELDS, Envelopes
from cellvpp.protocol.messages import BlockOrder, BlockRequest
from cellvpp.protocol.schedule import LIMIT_LEVEL_COUNT, BlockOffers, BlockPart, BlockPeriod

_GOLDEN_RATIO: Final = (1 + 5**0.5) / 2
_MAX_TIME_MS: Final = 86_400_000  # no lease is longer
_MAX_SAMPLED_HOME_COUNT: Final = 2048  # for offers to about 2%, which direct homes make up


class BlockIssuer:
    def __init__(
        self,
        context: HeadContext,
        state: CellState,
        model: ShardModel,
        telemetry: TelemetryStore,
        estimator: PolledEstimator,
    ) -> None:
        self._context, self._state, self._shard_id = context, state, model.shard.id
        self._telemetry, self._estimator, self._devices = telemetry, estimator, estimator.devices
        register, homes = model.register, self._devices.homes
        self._is_dispatchable = ~register.is_opted_out[homes]
        self._installed_w, self._battery_wh = (
            register.installed_w[:, homes],
            register.battery_wh[homes],
        )
        self._total_battery_wh = int(register.battery_wh.sum())
        # Each home's position in a ramp, from 0 to 1.
        self._phases = np.asarray(model.shard.homes)[homes] * _GOLDEN_RATIO % 1
        cell_start = model.grid.mv.connection_start
        self._feeder_ids = np.asarray(model.shard.feeders)
        self._feeders = cell_start.searchsorted(self._devices.cells, "right") - 1  # of each home
        self._order: BlockOrder | None = None  # the newest whose parts are committed
        self._newest_token_s = -np.inf
        self._proposed_parts = state.blocks.parts if state.blocks else ()
        self._offers: BlockOffers | None = None
        self._is_eligible = np.zeros((2, len(homes)), np.bool_)  # up and down
        self._no_terms = estimator.no_terms
        self._lease_id, self._terms = LeaseId(0, 0), self._no_terms  # of the newest round
        self._capacity: BlockCapacity | None = None
        self._request_first_order()

    def update_offers(
        self, limits_w: Int32Array, is_offering: BoolArray, is_withdrawn: BoolArray, offers: Offers
    ) -> None:
        """Offer what the homes would do inside `limits_w`, the envelopes that they fetch next."""
        devices, estimator = self._devices, self._estimator
        is_capable = devices.has_block_control & (estimator.fetched_s > -np.inf)
        is_allowed = (~is_withdrawn.T).repeat(np.diff(devices.start), axis=1)
        self._is_eligible = is_allowed & (is_capable & self._is_dispatchable)
        self._capacity = self._measure_capacity(limits_w)
        stride = -(-len(devices.homes) // _MAX_SAMPLED_HOME_COUNT)
        sample, cells = self._capacity.select_homes(np.s_[::stride]), devices.cells[::stride]
        # An unreachable home keeps its terms, so its offer stays in the order. Otherwise the first
        # round after a gateway's outage would end the block.
        is_offering = is_offering[devices.homes[::stride]]
        is_counted = is_offering | estimator.find_block_holders(np.s_[::stride])
        weights = self._is_eligible[:, ::stride] * is_counted * estimator.responses.gains[::stride]
        weights = weights * len(devices.homes) / len(cells)
        periods = self._order.periods if self._order else ()
        is_on_feeder = np.arange(len(self._feeder_ids))[:, None] == self._feeders[::stride]
        battery_w, limit_w = (
            np.zeros((len(is_on_feeder), 2, count))
            for count in (len(HORIZONS_S), LIMIT_LEVEL_COUNT)
        )
        for side in (UP, DOWN):
            sustained_w, change_w = sample.compute_offers_w(
                side, periods[0].end_s if periods else 0
            )
            feeder_weights = is_on_feeder * weights[side]
            battery_w[:, side] = feeder_weights @ sustained_w.T
            limit_w[:, side] = feeder_weights @ change_w.T
            total_w = (sustained_w[0] + change_w[-1].clip(0)) * weights[side]
            total_w *= is_offering
            offers.polled_w[:, side] = np.bincount(cells, total_w, len(offers.polled_w))
        if is_capable.any():
            self._offers = BlockOffers(battery_w.astype(np.int64), limit_w.astype(np.int64))
        self._plan_next_round()
        self._request_order()
        self._log_held_blocks()

    def handle_order(self, order: BlockOrder) -> None:
        if self._context.is_own_token(order.token) and order.token.time_s > self._newest_token_s:
            self._newest_token_s, self._proposed_parts = order.token.time_s, order.parts

            def accept_order() -> None:
                self._order = order
                self._plan_next_round()

            entry = AcceptedBlocks(order.parts, self._estimator.describe_held_blocks())
            self._context.commit(entry, accept_order)

    def add_terms(
        self, frame: Envelopes, gateway: Gateway, request: LeaseRequest, limits_w: Int32Array
    ) -> Envelopes:
        """Return `frame`, whose round has `limits_w`, with the terms of the present order."""
        homes = self._devices.homes
        if frame.lease_id != self._lease_id:
            self._lease_id = frame.lease_id
            if self._capacity:
                self._capacity = self._capacity._replace(limits_w=limits_w.take(homes, axis=1))
            self._estimator.sent_terms = self._terms = self._compute_terms(self._context.now_s)
        if self._terms is self._no_terms:
            return frame
        times_ms = (
            (1000 * (time_s - request.received_s)).clip(-_MAX_TIME_MS, _MAX_TIME_MS)
            for time_s in self._terms[:2]
        )
        arrays = {}
        for names, *block in zip(BLOCK_FIELDS, *times_ms, *self._terms[2:], strict=True):
            for name, values in zip(names, block, strict=True):
                if not np.isnan(values).all():
                    row = np.full(len(self._telemetry.status), UNKNOWN, np.int32)
                    row[homes] = np.nan_to_num(values, nan=UNKNOWN)
                    arrays[name] = row[gateway.homes]
        return replace(frame, **arrays)

    def _compute_terms(self, time_s: float) -> BlockTerms:
        """Return each home's terms for the first two blocks that have not ended at `time_s`."""
        order, capacity, terms = self._order, self._capacity, self._no_terms
        if not (order and capacity and time_s < order.token.time_s + order.validity_s):
            return terms
        pairs = zip(order.parts, order.periods, strict=True)
        for feeder_ids, group in groupby(pairs, lambda pair: pair[0].feeder_ids):
            own = self._compute_resource_terms(group, capacity, order.token.time_s, time_s)
            if feeder_ids is not None:
                own = select_terms(np.isin(self._feeder_ids, feeder_ids)[self._feeders], own, terms)
            terms = own
        return terms

    def _compute_resource_terms(
        self,
        pairs: Iterable[tuple[BlockPart, BlockPeriod]],
        capacity: BlockCapacity,
        origin_s: float,
        time_s: float,
    ) -> BlockTerms:
        """Return the terms of one resource's parts, as if it had all homes."""
        terms = create_terms(len(BLOCK_FIELDS) + 1, len(self._phases))
        for row, (part, period) in enumerate(pairs):
            side = UP if part.battery_fraction + part.limit_level > 0 else DOWN
            is_eligible = self._is_eligible[side]
            if part.limit_level:
                limits_w = capacity.compute_limits_w(side, abs(part.limit_level))
                terms.export_limit_w[row], terms.import_limit_w[row] = limits_w
            horizon_s = period.end_s - max(period.start_s, 0)
            battery_w = np.rint(
                part.battery_fraction * capacity.compute_sustained_w(side, horizon_s)
            )
            np.copyto(terms.battery_w[row], battery_w, where=battery_w != 0)
            terms.start_s[row] = origin_s + period.start_s + period.start_ramp_s * self._phases
            terms.end_s[row] = origin_s + period.end_s + period.end_ramp_s * self._phases
            has_terms = is_eligible & ((battery_w != 0) | bool(part.limit_level))
            for values in terms:
                values[row, ~has_terms] = np.nan
        first, last = (
            map_fields(lambda rows: rows[:-1], terms),
            map_fields(lambda rows: rows[1:], terms),
        )
        return select_terms(terms.end_s[0] > time_s, first, last)

    def _measure_capacity(self, limits_w: Int32Array) -> BlockCapacity:
        """Telemetry has the owners' reserves only as sums, so all batteries have the mean one."""
        telemetry, devices, homes = self._telemetry, self._devices, self._devices.homes
        usable_wh = int(telemetry.stored_wh.sum() + telemetry.storable_wh.sum())
        return BlockCapacity(
            self._estimator.powers,
            limits_w.take(homes, axis=1),
            self._installed_w,
            devices.get_preferred_w(BATTERY),
            devices.gather_batteries(telemetry.battery_energy_wh),
            self._battery_wh,
            usable_wh / max(self._total_battery_wh, 1),
        )

    def _plan_next_round(self) -> None:
        limits_w = (self._capacity or self._estimator.powers).limits_w
        self._estimator.update_terms(self._compute_terms(self._context.now_s), limits_w)

    def _log_held_blocks(self) -> None:
        """Each order logs them too, but none arrives once the block has been removed."""
        if (logged := self._state.blocks) and logged.held and not logged.parts:
            held = self._estimator.describe_held_blocks()
            self._context.commit(AcceptedBlocks(self._proposed_parts, held), lambda: None)

    def _request_order(self) -> None:
        logged, token = self._state.blocks, self._context.create_token()
        self._context.send_to_head(
            BlockRequest(
                DISPATCHER_GROUP,
                self._shard_id,
                token,
                self._offers,
                logged.parts if logged else (),
            )
        )

    def _request_first_order(self) -> None:
        """Without it, the first rounds of a new head would end the block at the homes that poll."""
        if self._order is None and self._state.blocks and self._state.blocks.parts:
            self._request_order()
            self._context.call_later(self._context.timing.retry_s, self._request_first_order)
