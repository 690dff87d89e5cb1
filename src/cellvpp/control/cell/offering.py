"""The offers of a shard's cells, with an estimate for the homes that have fallen silent."""

import numpy as np

from cellvpp.arrays import BoolArray, Int16Array, Int32Array, Int64Array
from cellvpp.control.cell.field import Field
from cellvpp.control.cell.tally import SentSetpoints, narrow_ranges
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
        self._silent_since_s = np.full(home_count, -np.inf)
        # The least and the greatest change that each home's setpoints may be making.
        self._range_w: Int16Array = np.zeros((2, home_count), np.int16)
        # By gateway. They narrow the ranges later, off the critical path.
        self.pending_answers: dict[int, Int16Array] = {}
        self.flexibility = create_flexibility(field.table)
        self.offers = create_offers(len(field.home_counts))
        self.setpoints_w: Int16Array = np.zeros(len(field.table.home), np.int16)  # the newest

    def update(self, limits_w: Int32Array, is_offering: BoolArray, now_s: float) -> None:
        """Recompute the offers from the newest telemetry and the envelopes that homes hold."""
        field, is_offering = self._field, is_offering.copy()
        for gateway in field.gateways.values():
            if not gateway.is_responsive:
                is_offering[gateway.homes] = False
        self._apply_answers()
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

    def replace_setpoints(self, share_w: Int64Array, has_expired: bool) -> SentSetpoints:
        """Set `setpoints_w` for a new dispatch. `has_expired` refers to the previous one."""
        self._apply_answers()
        if has_expired:
            self._range_w[:] = 0
        self.setpoints_w, offered_w = self.divide_shares(share_w)
        return SentSetpoints(offered_w, self.is_offering, self._range_w)

    def divide_shares(self, share_w: Int64Array) -> tuple[Int16Array, Int16Array]:
        """Return the devices' setpoints for `share_w`, and the part of them that is on offer."""
        table, available_w = self._field.table, self.offers.available_w
        offered_w = compute_setpoints(
            share_w, available_w, table.band_start, self.flexibility.device_w
        )
        remainder_w = compute_remainder_w(share_w, available_w)
        if not remainder_w.any():
            return offered_w, offered_w
        return spread_remainder(remainder_w, offered_w, table, self.is_offering), offered_w

    def _apply_answers(self) -> None:
        while self.pending_answers:
            gateway_id, confirmed_w = self.pending_answers.popitem()
            narrow_ranges(confirmed_w, *self._range_w[:, self._field.gateways[gateway_id].homes])

    def _record_newly_silent(self, is_newly_silent: BoolArray) -> None:
        if is_newly_silent.any():
            up_w, down_w = self.flexibility.device_w
            offered_w = self.setpoints_w.clip(-down_w, up_w)
            home_w = np.bincount(self._field.table.home, offered_w, len(is_newly_silent))
            newest_w = (home_w * is_newly_silent).astype(np.int16)
            low_w, high_w = self._range_w
            np.minimum(low_w, newest_w, out=low_w)
            np.maximum(high_w, newest_w, out=high_w)
            self._silent_since_s[is_newly_silent] = self._updated_s

    def _add_silent_homes(self, homes: Int64Array, now_s: float) -> None:
        change = estimate_silent_change(
            now_s - self._silent_since_s[homes],
            self._range_w[:, homes].astype(np.int64),
            self.flexibility.lapse_change_w[homes].astype(np.int64),
            self._timeline,
        )
        cells = np.searchsorted(self._field.table.home_start, homes, side="right") - 1
        totals = self.offers.totals
        if change.is_forgotten.any():
            shift_w = self._estimate_lapsed_export_w() - self.flexibility.baseline_w[homes]
            np.add.at(
                totals[:, column.BASELINE_W],
                cells,
                np.where(change.is_forgotten, shift_w, np.int64(0)),
            )
        np.add.at(totals[:, column.FALLBACK_W], cells, change.fallback_w)
        np.add.at(totals[:, column.SILENT_LOW_W], cells, change.low_w)
        np.add.at(totals[:, column.SILENT_HIGH_W], cells, change.high_w)
        # Silent homes would offer about as much as their neighbours do.
        leased_count = np.maximum(totals[:, column.LEASED_HOME_COUNT], 1)
        lost_w = self.offers.available_w.sum(axis=2).T * (
            self._field.home_counts / leased_count - 1
        )
        totals[:, column.LOST_UP_W], totals[:, column.LOST_DOWN_W] = lost_w

    def _estimate_lapsed_export_w(self) -> int:
        """Return the mean net export that the offering homes would have on their default limits."""
        lapsed_w = self.flexibility.baseline_w + self.flexibility.lapse_change_w
        return int((lapsed_w * self.is_offering).sum() // max(self.is_offering.sum(), 1))
