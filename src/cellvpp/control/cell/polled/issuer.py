"""Turns the dispatcher's orders into the block terms of polled homes' leases.

Invariant: a lease has terms only from an order that has not expired, and whose parts the cell group
has logged. They lie inside the lease's envelope, which the ledger charges in full.

A limit is a fraction of the home's envelope or rating, so it depends on no reading that it hides.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from cellvpp.control.cell.polled.estimator import PolledEstimator
from cellvpp.control.cell.polled.terms import BlockTerms, create_terms, select_terms
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import Gateway, TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.control.shard_model import ShardModel
from cellvpp.leases.terms import LeaseId, LeaseRequest
from cellvpp.market.endurance import BATTERY_EFFICIENCY
from cellvpp.market.offers import DOWN, HORIZONS_S, UP, Offers, map_fields
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.numerics.arrays import (
    BATTERY,
    EXPORT,
    IMPORT,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
)
from cellvpp.protocol.entries import AcceptedBlocks
from cellvpp.protocol.gateway_frames import BLOCK_FIELDS, Envelopes
from cellvpp.protocol.messages import BlockOrder, BlockRequest
from cellvpp.protocol.schedule import LIMIT_LEVEL_COUNT, BlockOffers

_GOLDEN_RATIO: Final = (1 + 5**0.5) / 2
_MAX_TIME_MS: Final = 86_400_000  # no lease is longer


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
        self._installed_w, self._battery_wh = register.installed_w[:, homes], register.battery_wh
        # Each home's position in a ramp, from 0 to 1.
        self._phases = np.asarray(model.shard.homes)[homes] * _GOLDEN_RATIO % 1
        self._order: BlockOrder | None = None  # the newest whose parts are committed
        self._newest_token_s = -np.inf
        self._proposed_parts = state.blocks.parts if state.blocks else ()
        self._offers: BlockOffers | None = None
        self._is_eligible = np.zeros((2, len(homes)), np.bool_)  # up and down
        self._energy_ws = np.zeros((2, len(homes)))  # that each battery can deliver and take
        self._lease_id, self._terms = LeaseId(0, 0), create_terms(0, len(homes))  # of a round
        self._limits_w = np.zeros((2, len(homes)), np.int32)  # of the newest round
        self._request_first_order()

    def update_offers(
        self, limits_w: Int32Array, is_offering: BoolArray, is_withdrawn: BoolArray, offers: Offers
    ) -> None:
        """Offer what the homes would do inside `limits_w`, the envelopes that they fetch next."""
        devices, estimator = self._devices, self._estimator
        self._limits_w = limits_w.take(devices.homes, axis=1)
        is_capable = devices.has_block_control & np.isfinite(
            self._telemetry.fetched_s[devices.homes]
        )
        self._is_eligible = is_capable & self._is_dispatchable & ~is_withdrawn[devices.cells].T
        self._update_energy()
        weights = self._is_eligible * is_offering[devices.homes] * estimator.responses.gains
        next_powers = estimator.powers._replace(limits_w=self._limits_w)
        levels = np.linspace(0, 1, LIMIT_LEVEL_COUNT)[:, None]
        horizons_s = np.array(HORIZONS_S)[:, None]
        battery_w, limit_w = np.zeros((2, len(HORIZONS_S))), np.zeros((2, LIMIT_LEVEL_COUNT))
        for side, sign in ((UP, 1), (DOWN, -1)):
            sustained_w = self._compute_sustained_w(side, horizons_s)
            battery_w[side] = sustained_w @ weights[side]
            # Limits apply only once batteries give all that they can.
            held_w = sign * self._compute_sustained_w(side, self._get_horizon_s())
            limited_w = next_powers.clip_power_w(
                next_powers.compute_power_w(held_w), *self._compute_limits_w(side, levels)
            )
            change_w = sign * (limited_w - estimator.powers.compute_power_w(held_w))
            limit_w[side] = change_w @ weights[side]
            total_w = (sustained_w[0] + change_w[-1].clip(0)) * weights[side]
            offers.polled_w[:, side] = devices.sum_by_cell(total_w)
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
            self._lease_id, self._limits_w = frame.lease_id, limits_w.take(homes, axis=1)
            self._estimator.sent_terms = self._terms = self._compute_terms(self._context.now_s)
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
        order, slot_count = self._order, len(BLOCK_FIELDS)
        if not (order and order.parts and time_s < order.token.time_s + order.validity_s):
            return create_terms(slot_count, len(self._phases))
        terms, origin_s = create_terms(slot_count + 1, len(self._phases)), order.token.time_s
        for row, (part, period) in enumerate(zip(order.parts, order.periods, strict=True)):
            side = UP if part.battery_fraction + part.limit_level > 0 else DOWN
            is_eligible = self._is_eligible[side]
            if part.limit_level:
                limits_w = self._compute_limits_w(side, abs(part.limit_level))
                terms.export_limit_w[row], terms.import_limit_w[row] = limits_w
            horizon_s = period.end_s - max(period.start_s, 0)
            battery_w = np.rint(part.battery_fraction * self._compute_sustained_w(side, horizon_s))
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

    def _compute_limits_w(self, side: int, level: Float64Array | float) -> list[Float64Array]:
        """Return the export and the import limit that remove `level` for a change to `side`."""
        powers, (export_w, import_w) = self._estimator.powers, self._limits_w
        if side == DOWN:
            limit_w = np.rint((1 - level) * np.minimum(export_w, self._installed_w[EXPORT]).clip(0))
            return [limit_w, limit_w * np.nan]
        largest_w = np.minimum(import_w, self._installed_w[IMPORT] + powers.counted_load_w)
        limit_w = np.minimum(
            powers.raise_import_limit_w(np.rint((1 - level) * largest_w)), import_w
        )
        return [limit_w * np.nan, limit_w.clip(0)]

    def _compute_sustained_w(self, side: int, horizon_s: Float64Array | float) -> Float64Array:
        """Return the magnitude of the change that each battery can hold for `horizon_s`."""
        powers, sign = self._estimator.powers, 1 if side == UP else -1
        power_w = self._energy_ws[side] / np.clip(horizon_s, HORIZONS_S[0], None)
        # The baseline's own power uses the same energy.
        power_w = (power_w - sign * self._devices.get_preferred_w(BATTERY)).clip(0)
        power_w *= self._energy_ws[side] > 0
        return sign * (powers.compute_power_w(sign * power_w) - powers.compute_power_w())

    def _update_energy(self) -> None:
        """Telemetry has the owners' reserves only as sums, so all batteries have the mean one."""
        telemetry, homes = self._telemetry, self._devices.homes
        stored_wh = self._devices.gather_devices(telemetry.battery_energy_wh)[BATTERY]
        usable_wh = telemetry.stored_wh.sum(dtype=np.int64) + telemetry.storable_wh.sum()
        capacity_wh = self._battery_wh[homes] * usable_wh / max(self._battery_wh.sum(), 1)
        storable_wh = (capacity_wh - stored_wh).clip(0) * (stored_wh != UNKNOWN)
        self._energy_ws[UP] = 3600.0 * stored_wh.clip(0) * BATTERY_EFFICIENCY
        self._energy_ws[DOWN] = 3600.0 * storable_wh

    def _get_horizon_s(self) -> float:
        return self._order.periods[0].end_s if self._order and self._order.periods else 0.0

    def _plan_next_round(self) -> None:
        self._estimator.update_terms(self._compute_terms(self._context.now_s))

    def _log_held_blocks(self) -> None:
        """Each order logs them too, but none arrives once the block has been removed."""
        logged, held = self._state.blocks, self._estimator.describe_held_blocks()
        if logged and not logged.parts and (held or logged.held):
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
