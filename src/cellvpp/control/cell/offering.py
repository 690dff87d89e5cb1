"""The offers of a shard's cells, with an estimate for the homes that have fallen silent."""

import numpy as np

from cellvpp.arrays import BoolArray, Int16Array, Int32Array, Int64Array
from cellvpp.control.cell.field import Field
from cellvpp.market import offers as column
from cellvpp.market.flexibility import HomeLimits, compute_flexibility, create_flexibility
from cellvpp.market.offers import create_offers
from cellvpp.market.setpoints import compute_remainder_w, compute_setpoints, spread_remainder
from cellvpp.market.silence import SilenceTimeline, estimate_silent_change


class CellOffering:
    """`offers` always holds the sums of `flexibility`, and is replaced rather than changed."""

    def __init__(
        self, field: Field, default_limits_w: Int32Array, timeline: SilenceTimeline
    ) -> None:
        home_count = len(field.status)
        self._field = field
        self._default_limits_w = default_limits_w
        self._timeline = timeline
        self._updated_s = 0.0
        self.is_offering: BoolArray = np.zeros(home_count, np.bool_)
        self._silent_since_s = np.zeros(home_count)
        self._silent_setpoint_w = np.zeros(home_count, np.int64)
        self.flexibility = create_flexibility(field.table)
        self.offers = create_offers(len(field.home_counts))
        self.setpoints_w: Int16Array = np.zeros(len(field.table.home), np.int16)  # the newest

    def update(self, limits_w: Int32Array, is_offering: BoolArray, now_s: float) -> None:
        """Recompute the offers from the newest telemetry and the envelopes that homes hold."""
        field, is_offering = self._field, is_offering.copy()
        for gateway in field.gateways.values():
            if not gateway.is_responsive:
                is_offering[gateway.homes] = False
        self._record_newly_silent(self.is_offering & ~is_offering)
        self.is_offering, self._updated_s = is_offering, now_s
        self.offers = create_offers(len(field.home_counts))
        homes = HomeLimits(is_offering, field.load_w, limits_w, self._default_limits_w)
        compute_flexibility(field.table, field.powers, homes, self.flexibility, self.offers)
        totals = self.offers.totals
        totals[:, column.STORED_WH] = field.stored_wh
        totals[:, column.STORABLE_WH] = field.storable_wh
        has_no_lease = totals[:, column.LEASED_HOME_COUNT] == 0
        totals[:, column.UNAVAILABLE_CELL_COUNT] = has_no_lease & (field.home_counts > 0)
        if not is_offering.all():
            self._add_silent_homes(np.flatnonzero(~is_offering), now_s)

    def divide_shares(self, share_w: Int64Array) -> tuple[Int16Array, Int16Array]:
        """Return the devices' setpoints for `share_w`, and the part of them that is on offer."""
        table, available_w = self._field.table, self.offers.available_w
        offered_w = compute_setpoints(
            share_w, available_w, table.band_start, self.flexibility.device_w
        )
        remainder_w = compute_remainder_w(share_w, available_w)
        return spread_remainder(remainder_w, offered_w, table, self.is_offering), offered_w

    def _record_newly_silent(self, is_newly_silent: BoolArray) -> None:
        if is_newly_silent.any():
            up_w, down_w = self.flexibility.device_w
            offered_w = self.setpoints_w.clip(-down_w, up_w)
            home_w = np.bincount(self._field.table.home, offered_w, len(is_newly_silent))
            self._silent_setpoint_w[is_newly_silent] = home_w[is_newly_silent]
            self._silent_since_s[is_newly_silent] = self._updated_s

    def _add_silent_homes(self, homes: Int64Array, now_s: float) -> None:
        setpoint_w = self._silent_setpoint_w[homes]
        change = estimate_silent_change(
            now_s - self._silent_since_s[homes],
            (setpoint_w, setpoint_w),
            self.flexibility.lapse_change_w[homes].astype(np.int64),
            self._timeline,
        )
        cells = np.searchsorted(self._field.table.home_start, homes, side="right") - 1
        totals = self.offers.totals
        np.add.at(totals[:, column.BASELINE_W], cells, change.baseline_shift_w)
        np.add.at(totals[:, column.FALLBACK_W], cells, change.fallback_w)
        np.add.at(totals[:, column.SILENT_LOW_W], cells, change.low_w)
        np.add.at(totals[:, column.SILENT_HIGH_W], cells, change.high_w)
        # Silent homes would offer about as much as their neighbours do.
        leased_count = np.maximum(totals[:, column.LEASED_HOME_COUNT], 1)
        lost_w = self.offers.available_w.sum(axis=2).T * (
            self._field.home_counts / leased_count - 1
        )
        totals[:, column.LOST_UP_W], totals[:, column.LOST_DOWN_W] = lost_w
