"""The offers of a shard's cells, and the setpoints that are drawn from them."""

import numpy as np

from cellvpp.arrays import EV_CHARGER, UNKNOWN, BoolArray, Float64Array, Int32Array, Int64Array
from cellvpp.control.caps.dispatch import CapDispatch
from cellvpp.control.cell.battery_energy import EnduranceEstimator
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.estimation.compliance import ComplianceMonitor
from cellvpp.control.estimation.homes import HomeEstimator, RoundState
from cellvpp.leases.image import NO_CEILING
from cellvpp.market import offers as column
from cellvpp.market.charger_rotation import rotate_setpoints
from cellvpp.market.flexibility import HomeLimits, compute_flexibility, create_flexibility
from cellvpp.market.offers import create_offers
from cellvpp.market.setpoints import (
    compute_remainder_w,
    compute_setpoints,
    divide_bands,
    spread_remainder,
)
from cellvpp.model.register import Register
from cellvpp.protocol.gateway_frames import LAPSED


class CellOffering:
    """`offers` always holds the sums of `flexibility`, and is replaced rather than changed."""

    def __init__(
        self,
        telemetry: TelemetryStore,
        default_limits_w: Int32Array,
        register: Register,
        estimator: HomeEstimator,
        caps: CapDispatch | None = None,
    ) -> None:
        self.caps = caps
        self._is_dispatchable = ~(register.is_polled | register.is_opted_out)
        self._telemetry, self._is_polled = telemetry, register.is_polled
        self._default_limits_w = default_limits_w
        self.is_offering: BoolArray = np.zeros(len(telemetry.status), np.bool_)
        self.ceilings_w: Int32Array = np.full_like(default_limits_w, NO_CEILING)
        self.flexibility = create_flexibility(telemetry.table)
        self.estimator = estimator
        self.compliance = ComplianceMonitor(telemetry.table)
        self.endurance = EnduranceEstimator(telemetry, register)
        self._updated_s = 0.0
        self._mean_offer_w = np.zeros((2, len(telemetry.home_counts)))  # per home, up and down
        self.offers = create_offers(len(telemetry.home_counts))
        self.setpoints_w: Int32Array = np.zeros(len(telemetry.table.home), np.int32)  # the newest
        self._prepared: tuple[Int32Array, Int32Array, Int32Array] | None = None

    def set_ceilings(self, ceilings_w: Int32Array) -> None:
        """Bound the dispatch from the next `update` on, also below zero, where no lease can."""
        self.ceilings_w = ceilings_w

    def set_defaults(self, default_limits_w: Int32Array) -> None:
        """Set the limits that homes fall back to, from the next `update` on."""
        self._default_limits_w = default_limits_w

    def update(
        self,
        limits_w: Int32Array,
        is_leased: BoolArray,
        lease_expiry_s: Float64Array,
        lease_lag_s: Float64Array,
        now_s: float,
    ) -> None:
        """Recompute the offers from the newest telemetry and the envelopes that homes hold."""
        telemetry, sent_limits_w = self._telemetry, limits_w
        is_lapsed, default_w = telemetry.status == LAPSED, self._default_limits_w
        # A polled home stays on its default until it fetches the lease that it was sent.
        is_offering = is_leased & ~(is_lapsed & self._is_polled)
        if self._is_polled.any():  # it then keeps that lease through many newer rounds
            fetched_w, fetched_expiry_s = telemetry.fetched_limits_w, telemetry.fetched_expiry_s
            limits_w = np.where(self._is_polled & (fetched_w != UNKNOWN), fetched_w, limits_w)
            # The ledger charges an upper bound, and a lapsed home reports the default in force.
            default_w = np.where(self._is_polled & is_lapsed, telemetry.default_w, default_w)
            has_fetched = self._is_polled & np.isfinite(fetched_expiry_s) & ~is_lapsed
            lease_expiry_s = np.where(has_fetched, fetched_expiry_s, lease_expiry_s)
            lease_lag_s = lease_lag_s * ~has_fetched
            is_offering &= ~has_fetched | (fetched_expiry_s > now_s)
        for gateway in telemetry.gateways.values():
            if not gateway.is_responsive:
                is_offering[gateway.homes] = False
        self.is_offering, self._updated_s = is_offering, now_s
        self.offers, self._prepared = create_offers(len(telemetry.home_counts)), None
        dispatch_limits_w = np.minimum(limits_w, self.ceilings_w)
        homes = HomeLimits(
            is_offering,
            telemetry.load_w,
            limits_w,
            default_w,
            dispatch_limits_w,
            self._is_dispatchable,
        )
        compute_flexibility(telemetry.table, telemetry.powers, homes, self.flexibility, self.offers)
        self.compliance.choose_test_setpoints(self.flexibility, now_s)
        self.withdraw_unresponsive()
        self.endurance.update_offers(self.offers, self.flexibility, is_offering, now_s)
        totals = self.offers.totals
        totals[:, column.STORED_WH] = telemetry.stored_wh
        totals[:, column.STORABLE_WH] = telemetry.storable_wh
        has_no_lease = totals[:, column.LEASED_HOME_COUNT] == 0
        totals[:, column.UNAVAILABLE_CELL_COUNT] = has_no_lease & (telemetry.home_counts > 0)
        if self.caps:
            unresponsive = self.compliance.unresponsive
            sent = homes._replace(
                limits_w=sent_limits_w, dispatch_limits_w=np.minimum(sent_limits_w, self.ceilings_w)
            )
            self.caps.update_offers(homes, sent, self.flexibility, unresponsive, totals, now_s)
        state = RoundState(
            homes,
            self.flexibility,
            telemetry.powers,
            lease_expiry_s,
            is_lapsed,
            lease_lag_s,
            telemetry.fetched_s if self._is_polled.any() else np.zeros(0),
        )
        self.estimator.record_round(state, totals, now_s)
        if not is_offering.all():
            self._estimate_lost_offers()

    def create_forecast(self) -> Int64Array:
        forecast_w = self.estimator.forecast_w
        return self.caps.add_forecast(forecast_w) if self.caps else forecast_w

    def list_changes_w(self, has_setpoints: bool, devices: slice = np.s_[:]) -> Int32Array:
        """Return the change that setpoints, if they are in force, or a cap ask of each device."""
        setpoints_w: Int32Array = self.setpoints_w[devices] * has_setpoints
        return setpoints_w + self.caps.device_change_w[devices] if self.caps else setpoints_w

    def withdraw_unresponsive(self) -> None:
        self.offers = self.compliance.withdraw_offers(self.flexibility, self.offers)

    def divide_commands(self, band_w: Int32Array) -> Int32Array:
        """Return the devices' setpoints for the closed loop's `band_w`, of shape (cells, kinds)."""
        band_start, available_w = self._telemetry.table.band_start, self.offers.available_w
        setpoints_w = divide_bands(
            band_w.astype(np.int64), available_w, band_start, self.flexibility.device_w
        )
        if band_w[:, EV_CHARGER].any():
            table, baseline_w = self._telemetry.table, self.flexibility.device_baseline_w
            setpoints_w = rotate_setpoints(table, setpoints_w, baseline_w, self._updated_s)
        self.compliance.add_test_setpoints(setpoints_w)
        return setpoints_w

    def prepare_setpoints(self, share_w: Int32Array) -> tuple[Int32Array, Int32Array]:
        """Return `divide_shares(share_w)`, which is cached until the offers change."""
        if self._prepared is None or self._prepared[0] is not share_w:
            self._prepared = share_w, *self.divide_shares(share_w.astype(np.int64))
        return self._prepared[1:]

    def replace_setpoints(self, share_w: Int32Array) -> Int32Array:
        """Set `setpoints_w` for a new dispatch, and return the part of them that is on offer."""
        self.setpoints_w, offered_w = self.prepare_setpoints(share_w)
        return offered_w

    def divide_shares(self, share_w: Int64Array) -> tuple[Int32Array, Int32Array]:
        """Return the devices' setpoints for `share_w`, and the part of them that is on offer."""
        table, available_w = self._telemetry.table, self.offers.available_w
        offered_w = compute_setpoints(
            share_w, available_w, table.band_start, self.flexibility.device_w
        )
        remainder_w = compute_remainder_w(share_w, available_w)
        if not remainder_w.any():
            return offered_w, offered_w
        # A home clamps the remainder only to its lease, which may be above its ceiling.
        is_uncapped = self.is_offering & (self.ceilings_w.min(axis=0) == NO_CEILING)
        return spread_remainder(
            remainder_w, offered_w, table, is_uncapped & self._is_dispatchable
        ), offered_w

    def _estimate_lost_offers(self) -> None:
        """Unreachable homes would offer about as much as their neighbours do."""
        available_w, totals = self.offers
        leased_counts, offered_w = totals[:, column.LEASED_HOME_COUNT], available_w.sum(axis=2).T
        shard_mean_w = offered_w.sum(axis=1, keepdims=True) / max(leased_counts.sum(), 1)
        if leased_counts.any():
            self._mean_offer_w = np.where(
                leased_counts, offered_w / np.maximum(leased_counts, 1), shard_mean_w
            )
        lost_w = self._mean_offer_w * (self._telemetry.home_counts - leased_counts)
        totals[:, column.LOST_UP_W], totals[:, column.LOST_DOWN_W] = lost_w
