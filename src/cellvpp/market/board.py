"""One slot per child for its newest offer, so that nothing queues however fast offers change."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import BoolArray, Float64Array, Int64Array
from cellvpp.market import offers as column
from cellvpp.market.offers import DOWN, UP, Offers, create_offers
from cellvpp.market.silence import SilenceTimeline, estimate_silent_change

# Baselines are logged again once they have moved by this fraction in all.
_MATERIAL_BASELINE_CHANGE: Final = 0.02
_BASELINE_COLUMNS: Final = slice(column.BASELINE_W, column.FALLBACK_W + 1)


class SilentChildren(NamedTuple):
    """What a board last knew of its silent children, which a new head cannot ask again."""

    indices: Int64Array
    silent_for_s: Float64Array
    offers: Offers
    setpoint_range_w: Int64Array


class OfferBoard:
    """A feeder's view of its cells, or the dispatcher's view of the feeders."""

    def __init__(
        self, cell_counts: Int64Array, validity_s: float, timeline: SilenceTimeline
    ) -> None:
        child_count = len(cell_counts)
        self._cell_counts = cell_counts
        self._validity_s = validity_s
        self._timeline = timeline
        self._offers = create_offers(child_count)
        self._received_s = np.full(child_count, -np.inf)
        self._valid_until_s = np.full(child_count, -np.inf)
        self._requested_w = np.zeros(child_count, np.int64)
        # The least and the greatest change that a child's setpoints may be making.
        self._range_w = np.zeros((2, child_count), np.int64)
        self._addressed_s = np.full(child_count, -np.inf)

    def post(self, children: slice, offers: Offers, is_offering: BoolArray, now_s: float) -> None:
        """Replace the offers of the marked children, and treat the others in range as silent."""
        rows = slice(None) if is_offering.all() else is_offering  # a slice copies much faster
        self._offers.available_w[children][rows] = offers.available_w[rows]
        self._offers.totals[children][rows] = offers.totals[rows]
        self._received_s[children][is_offering] = now_s
        self._valid_until_s[children] = np.where(is_offering, now_s + self._validity_s, -np.inf)

    def withdraw(self, children: slice) -> None:
        """Treat `children` as silent until they post again."""
        self._valid_until_s[children] = -np.inf

    def postpone_lapse(self, children: slice, until_s: float) -> None:
        """Note that the leases of the silent `children` cannot lapse in a plan before `until_s`."""
        received_s = self._received_s[children]
        np.maximum(received_s, until_s - self._timeline.earliest_lapse_s, out=received_s)

    def record_shares(self, share_w: Int64Array, is_addressed: BoolArray, now_s: float) -> None:
        """Note what children were asked for, in case they fall silent."""
        np.copyto(self._requested_w, share_w, where=is_addressed)
        self._range_w[:, now_s >= self._addressed_s + self._timeline.setpoint_end_s] = 0
        self._widen_range(share_w, is_addressed, now_s)

    def record_delivery(
        self, delivered_w: Int64Array, has_answered: BoolArray, now_s: float
    ) -> None:
        """Note what children confirmed, in case they fall silent."""
        self._range_w *= ~has_answered
        self._widen_range(self._requested_w, has_answered, now_s)
        self._widen_range(delivered_w, has_answered, now_s)

    def get_residual_w(self, has_failed: BoolArray, now_s: float) -> Int64Array:
        """Return the (children, 2) range of the marked children's unexpired setpoints."""
        may_follow = has_failed & (now_s < self._addressed_s + self._timeline.setpoint_end_s)
        return np.where(may_follow, self._range_w, 0).T

    def describe_silent_children(self, now_s: float) -> SilentChildren | None:
        """Return None unless a child that once offered is silent."""
        indices = np.flatnonzero(~self.check_validity(now_s) & np.isfinite(self._received_s))
        if not len(indices):
            return None
        return SilentChildren(
            indices,
            now_s - self._received_s[indices],
            Offers(self._offers.available_w[indices], self._offers.totals[indices]),
            self._range_w[:, indices],
        )

    def describe_moved_baselines(self, logged_w: Int64Array | None) -> Int64Array | None:
        """Return each child's baseline, lapse change and fallback, unless `logged_w` is close.

        A new head needs them for the children that fell silent before the old one noticed.
        """
        baselines_w = self._offers.totals[:, _BASELINE_COLUMNS].copy()
        change_w = baselines_w if logged_w is None else baselines_w - logged_w
        has_moved = np.abs(change_w).sum() > _MATERIAL_BASELINE_CHANGE * np.abs(baselines_w).sum()
        return baselines_w if has_moved else None

    def inherit(
        self, baselines_w: Int64Array | None, children: SilentChildren | None, now_s: float
    ) -> None:
        """Continue a previous head's estimates. The time since it logged them counts as zero."""
        if baselines_w is not None:
            self._offers.totals[:, _BASELINE_COLUMNS] = baselines_w
            self._received_s[baselines_w.any(axis=1)] = now_s
        if children:
            indices = children.indices
            self._received_s[indices] = now_s - children.silent_for_s
            self._offers.available_w[indices], self._offers.totals[indices] = children.offers
            self._range_w[:, indices] = children.setpoint_range_w
            self._addressed_s[indices] = self._received_s[indices]

    def check_validity(self, now_s: float) -> BoolArray:
        return self._valid_until_s > now_s

    def get_offers(self, now_s: float) -> Offers:
        """Return the valid offers, with an estimate in place of each silent child's."""
        is_valid = self.check_validity(now_s)
        if is_valid.all():
            return self._offers
        available_w, totals = self._offers.available_w.copy(), self._offers.totals.copy()
        totals[~is_valid] = self._estimate_totals(~is_valid, now_s)
        available_w[~is_valid] = 0
        return Offers(available_w, totals)

    def _widen_range(self, change_w: Int64Array, is_marked: BoolArray, now_s: float) -> None:
        low_w, high_w = self._range_w
        np.minimum(low_w, change_w, out=low_w, where=is_marked)
        np.maximum(high_w, change_w, out=high_w, where=is_marked)
        self._addressed_s[is_marked] = now_s

    def _estimate_totals(self, is_silent: BoolArray, now_s: float) -> Int64Array:
        totals = self._offers.totals[is_silent]
        lost_w = self._offers.available_w[is_silent].sum(axis=2)
        change = estimate_silent_change(
            now_s - self._received_s[is_silent],
            self._range_w[:, is_silent],
            totals[:, column.LAPSE_CHANGE_W] + totals[:, column.FALLBACK_W],
            self._timeline,
        )
        estimate = np.zeros_like(totals)
        estimate[:, column.BASELINE_W] = totals[:, column.BASELINE_W] * ~change.is_forgotten
        earlier_w = totals[:, column.FALLBACK_W] * ~change.is_forgotten  # lapsed before the silence
        estimate[:, column.FALLBACK_W] = np.where(change.fallback_w, change.fallback_w, earlier_w)
        estimate[:, column.SILENT_LOW_W] = np.minimum(change.low_w, earlier_w)
        estimate[:, column.SILENT_HIGH_W] = np.maximum(change.high_w, earlier_w)
        estimate[:, column.LOST_UP_W] = totals[:, column.LOST_UP_W] + lost_w[:, UP]
        estimate[:, column.LOST_DOWN_W] = totals[:, column.LOST_DOWN_W] + lost_w[:, DOWN]
        estimate[:, column.UNAVAILABLE_CELL_COUNT] = self._cell_counts[is_silent]
        return estimate
