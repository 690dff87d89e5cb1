"""A feeder head's view of its cells, or the dispatcher's view of the feeders.

Each child has one slot for its newest offer and forecast, so nothing queues however fast they
change. A child without a valid offer is unreachable, and is estimated here cell by cell.
Its stored lease expiries are those before its cells' extensions.
"""

from typing import Final

import numpy as np

from cellvpp.arrays import BoolArray, Float64Array, Int32Array, Int64Array
from cellvpp.control.caps.unreachable import estimate_polled_homes
from cellvpp.control.estimation.digest import MATERIAL_BASELINE_CHANGE
from cellvpp.control.estimation.prediction_error import compute_prediction_errors_w
from cellvpp.control.estimation.staggered_cells import CellHolders, StaggeredCells
from cellvpp.market import offers as column
from cellvpp.market.offers import DOWN, UP, Offers, create_offers
from cellvpp.protocol import forecast
from cellvpp.protocol.entries import UnreachableChildren
from cellvpp.protocol.forecast import EXPECTED, EXPIRED, FALLBACK, HIGH, LOW, POLLED
from cellvpp.protocol.messages import Summary
from cellvpp.protocol.timing import Timing

_BASELINE_COLUMNS: Final = slice(column.BASELINE_W, column.FALLBACK_W + 1)
_LOGGED_COLUMNS: Final[Int64Array] = np.r_[_BASELINE_COLUMNS, column.POLLED_LAPSE_CHANGE_W]
_LEASE_SAMPLE_COUNT: Final = 1000


class OfferTable:
    """The children's offers, with an estimate in place of each unreachable child's."""

    def __init__(self, cells: StaggeredCells, home_counts: Int64Array, timing: Timing) -> None:
        child_count = len(home_counts)
        self._cells, self._home_counts, self._timing = cells, home_counts, timing
        self._offers = create_offers(child_count)
        self._forecast_w = np.zeros(
            (child_count, forecast.FORECAST_STEP_COUNT, forecast.ESTIMATE_COLUMN_COUNT), np.int64
        )
        self._rows = np.arange(child_count)
        self._offered_s = np.full(child_count, -np.inf)
        self._valid_until_s = np.full(child_count, -np.inf)
        self._holders = forecast.create_holders(child_count)
        # As the gateways' answers suggest. Unlike the confirmed expiry, it bounds no range.
        self._probable_expiry_s = np.full(child_count, -np.inf)
        self._may_be_renewing = np.zeros(child_count, np.bool_)  # its homes report no lapse yet

    def update_offers(self, children: slice, summary: Summary, now_s: float) -> None:
        """Store `summary`. The `children` that it does not speak for become unreachable."""
        rows = slice(None) if summary.present.all() else summary.present  # a slice copies faster
        self._offers.available_w[children][rows] = summary.offers.available_w[rows]
        self._offers.totals[children][rows] = summary.offers.totals[rows]
        self._forecast_w[children][rows] = summary.forecast_w[rows]
        offered_s = now_s - summary.age_s
        self._record_contact(self._rows[children][rows], offered_s)
        self._holders.confirmed_lease_expiry_s[children][rows] -= summary.lease_age_s
        valid_until_s = offered_s + self._timing.offer_validity_s
        self._valid_until_s[children] = np.where(summary.present, valid_until_s, -np.inf)

    def withdraw_offers(self, children: slice) -> None:
        """Treat `children` as unreachable until their next summary."""
        self._valid_until_s[children] = -np.inf

    def record_renewal(self, children: slice, after_s: float, before_s: float) -> None:
        """Note that the homes of unreachable `children` got leases between the two times."""
        holders, lease_s = self._holders, self._timing.envelope_lease_s
        holders.confirmed_lease_expiry_s[children] = after_s + lease_s
        holders.sent_lease_expiry_s[children] = before_s + lease_s

    def record_probable_expiry(self, children: slice, expiry_s: float) -> None:
        self._probable_expiry_s[children] = self._probable_expiry_s[children].clip(expiry_s)
        self._may_be_renewing[children] = True

    def record_lease_status(self, children: slice, has_lapsed: bool, now_s: float) -> None:
        """Note what the homes of unreachable `children` say. It stands for one renewal period."""
        expiry_s = self._holders.sent_lease_expiry_s[children]
        self._may_be_renewing[children] = not has_lapsed
        if has_lapsed:
            np.minimum(expiry_s, now_s, out=expiry_s)
        else:
            np.maximum(expiry_s, now_s + self._timing.renewal_s, out=expiry_s)

    def record_shares(self, share_w: Int64Array, now_s: float) -> None:
        """Widen the children's ranges to the shares that were sent to them."""
        holders = self._holders
        is_live = holders.range_expiry_s > now_s
        holders.low_w[:] = np.minimum(holders.low_w * is_live, share_w)
        holders.high_w[:] = np.maximum(holders.high_w * is_live, share_w)
        holders.range_expiry_s[share_w != 0] = now_s + self._timing.target_validity_s

    def record_outcome(
        self, estimate_w: Int64Array, has_answered: BoolArray, started_s: float
    ) -> None:
        """Store the children's own estimates for the dispatch that began at `started_s`."""
        holders, expiry_s = self._holders, started_s + self._timing.target_validity_s
        setpoints_w = estimate_w - estimate_w[:, [FALLBACK]] - estimate_w[:, [POLLED]]
        np.copyto(holders.setpoint_w, setpoints_w[:, EXPECTED], where=has_answered)
        np.minimum(setpoints_w[:, LOW], 0, out=holders.low_w, where=has_answered)
        np.maximum(setpoints_w[:, HIGH], 0, out=holders.high_w, where=has_answered)
        holders.setpoint_expiry_s[has_answered] = holders.range_expiry_s[has_answered] = expiry_s

    def find_reachable(self, now_s: float) -> BoolArray:
        return self._valid_until_s > now_s

    def find_available(self, now_s: float) -> BoolArray:
        """Mark the reachable children that have a cell with a leased home."""
        unavailable_counts = self._offers.totals[:, column.UNAVAILABLE_CELL_COUNT]
        return self.find_reachable(now_s) & (unavailable_counts < self._cells.counts)

    def get_offers(self, now_s: float) -> Offers:
        is_reachable = self.find_reachable(now_s)
        if is_reachable.all():
            return self._offers
        available_w, totals = self._offers.available_w.copy(), self._offers.totals.copy()
        totals[~is_reachable] = self._estimate_totals(np.flatnonzero(~is_reachable), now_s)
        available_w[~is_reachable] = 0
        return Offers(available_w, totals)

    def get_setpoints_w(self, now_s: float) -> Int64Array:
        """Return the change that each child's unexpired setpoints are expected to make."""
        holders = self._holders
        return holders.setpoint_w.astype(np.int64) * (holders.setpoint_expiry_s > now_s)

    def get_offer_times_s(self) -> Float64Array:
        return self._offered_s

    def get_earliest_lapses_s(self) -> Float64Array:
        return self._holders.confirmed_lease_expiry_s

    def estimate_unavailable_since_s(self) -> Float64Array:
        """Return the earliest lapses, or -inf if a child's last summary had no available cell.

        A summary does not say since when its cells are unavailable.
        """
        was_available = self._offers.totals[:, column.UNAVAILABLE_CELL_COUNT] < self._cells.counts
        return np.where(was_available, self.get_earliest_lapses_s(), -np.inf)

    def estimate_for_plan(self, now_s: float, step: int | None = None) -> Int64Array:
        """Estimate each child's unreachable homes, for a plan now or within a forecast `step`."""
        steps = forecast.find_forecast_steps(self._timing, now_s - self._offered_s) + (step or 0)
        estimate_w = self._forecast_w[
            self._rows, np.minimum(steps, forecast.FORECAST_STEP_COUNT - 1)
        ]
        if len(children := np.flatnonzero(~self.find_reachable(now_s))):
            horizon = forecast.create_plan_horizon(self._timing, now_s, step or 0)
            if step is None:
                horizon = forecast.create_report_horizon(self._timing, now_s)
                horizon = horizon._replace(includes_errors=False)
            estimate_w[children] = self._estimate_children(children, horizon)
            estimate_w[children[self._find_expired_baselines(children, now_s)]] = 0
        return estimate_w

    def compute_forecast(self, now_s: float) -> Int64Array:
        if (self._offered_s == now_s).all():
            return self._forecast_w
        steps = range(forecast.FORECAST_STEP_COUNT)
        return np.stack([self.estimate_for_plan(now_s, step) for step in steps], axis=1)

    def estimate_for_report(self, children: Int64Array, started_s: float) -> Int64Array:
        """Return the estimates of `children` that gave no outcome of a dispatch."""
        horizon = forecast.create_report_horizon(self._timing, started_s)
        return self._estimate_children(children, horizon)

    def compute_errors_w(
        self, delivered_w: Int64Array, has_answered: BoolArray, now_s: float
    ) -> Int64Array:
        """Return what each child adds to either end of a report's range."""
        available_w, totals = self._offers
        counts = totals[:, column.LEASED_HOME_COUNT] * (has_answered & self.find_reachable(now_s))
        return compute_prediction_errors_w(delivered_w, available_w, counts, self._home_counts)

    def estimate_unrenewed_w(self, children: Int64Array, started_s: float) -> Int64Array:
        """Return the expected change of `children` if their last known leases were not renewed."""
        horizon = forecast.create_report_horizon(self._timing, started_s)
        cells = self._cells.expand_holders(self._holders, children)
        expiry_s = self._estimate_expiries_s(children).clip(started_s - horizon.settle_s)
        sent_s = cells.holders.sent_lease_expiry_s
        np.minimum(sent_s, expiry_s, out=sent_s)
        return self._estimate_children(children, horizon, cells)[:, EXPECTED]

    def describe_unreachable(self, now_s: float) -> UnreachableChildren | None:
        """Return None unless a child that once offered is unreachable."""
        indices = np.flatnonzero(~self.find_reachable(now_s) & np.isfinite(self._offered_s))
        if not len(indices):
            return None
        holders = self._holders
        range_w = np.array([holders.low_w[indices], holders.high_w[indices]], np.int64)
        return UnreachableChildren(
            indices,
            now_s + self._timing.grant_lease_s - holders.sent_lease_expiry_s[indices],
            Offers(self._offers.available_w[indices], self._offers.totals[indices]),
            range_w * (holders.range_expiry_s[indices] > now_s),
        )

    def describe_moved_baselines(self, logged_w: Int64Array | None) -> Int64Array | None:
        """Return each child's `_LOGGED_COLUMNS`, unless `logged_w` is close.

        A new head needs them for the children that became unreachable before the old one noticed.
        """
        baselines_w = self._offers.totals.take(_LOGGED_COLUMNS, axis=1)
        change_w = baselines_w.copy()
        if logged_w is not None:
            change_w[:, : logged_w.shape[1]] -= logged_w  # 0.2.0 logged fewer columns
        has_moved = np.abs(change_w).sum() > MATERIAL_BASELINE_CHANGE * np.abs(baselines_w).sum()
        return baselines_w if has_moved else None

    def inherit_estimates(
        self, baselines_w: Int64Array | None, children: UnreachableChildren | None, now_s: float
    ) -> None:
        """Continue a previous head's estimates. The time since it logged them counts as zero."""
        holders, (available_w, totals) = self._holders, self._offers
        if baselines_w is not None:
            totals[:, _LOGGED_COLUMNS[: baselines_w.shape[1]]] = baselines_w
            self._record_contact(np.flatnonzero(baselines_w.any(axis=1)), now_s)
        if children:
            indices, logged_totals = children.indices, children.offers.totals
            available_w[indices] = children.offers.available_w
            totals[indices, : logged_totals.shape[1]] = logged_totals  # 0.2.0 logged fewer columns
            self._record_contact(indices, now_s - children.unreachable_for_s)
            holders.low_w[indices], holders.high_w[indices] = children.setpoint_range_w
            holders.range_expiry_s[indices] = now_s + self._timing.target_validity_s
        # The outage before this head may have been of any length.
        confirmed_s = holders.confirmed_lease_expiry_s
        np.minimum(confirmed_s, now_s - self._timing.lease_extension_s, out=confirmed_s)

    def inherit_lease_expiries(self, earliest_lapse_s: Float64Array) -> None:
        holders = self._holders
        holders.confirmed_lease_expiry_s[:] = earliest_lapse_s.clip(
            holders.confirmed_lease_expiry_s, holders.sent_lease_expiry_s
        )

    def inherit_shares(self, share_w: Int64Array, now_s: float) -> None:
        """Assume that the previous head's last dispatch has just started."""
        self.record_shares(share_w, now_s)
        self._holders.setpoint_w[:] = share_w
        self._holders.setpoint_expiry_s[:] = now_s + self._timing.target_validity_s

    def _record_contact(self, children: Int64Array, offered_s: float | Float64Array) -> None:
        """A summary follows a round of envelopes, and a cell can renew until its grant expires."""
        holders, timing = self._holders, self._timing
        self._offered_s[children], self._may_be_renewing[children] = offered_s, False
        holders.lapse_change_w[children] = self._offers.totals[children, column.LAPSE_CHANGE_W]
        holders.lapse_change_w[children] -= self._get_polled_lapse_change_w(children)
        holders.confirmed_lease_expiry_s[children] = offered_s + timing.envelope_lease_s
        holders.sent_lease_expiry_s[children] = offered_s + timing.grant_lease_s

    def _estimate_children(
        self,
        children: Int64Array,
        horizon: forecast.Horizon,
        cells: CellHolders | None = None,
    ) -> Int64Array:
        """The fallback in a child's last offer stays certain for `baseline_memory_s`."""
        cells = cells or self._cells.expand_holders(self._holders, children)
        estimate_w = self._sum_cell_estimates(children, cells, horizon)
        is_recent = self._offered_s[children] + horizon.baseline_memory_s > horizon.start_s
        fallback_w = self._offers.totals[children, column.FALLBACK_W]
        estimate_w[:, [EXPECTED, LOW, HIGH, FALLBACK]] += (fallback_w * is_recent)[:, None]
        estimate_w[:, EXPIRED] += fallback_w * ~is_recent
        if horizon.includes_errors:
            error_w = (forecast.LAPSE_CHANGE_ERROR * np.abs(fallback_w)).astype(np.int64)
            error_w = error_w * is_recent + cells.compute_errors_w(horizon.start_s)
            estimate_w[:, [LOW, HIGH]] += np.outer(error_w, (-1, 1))
        if terms := self._timing.polled:
            estimate_w += estimate_polled_homes(
                self._forecast_w[children, -1, POLLED],
                self._get_polled_lapse_change_w(children),
                (
                    self._holders.confirmed_lease_expiry_s[children]
                    - self._timing.envelope_lease_s,
                    self._get_latest_lapses_s(children),
                ),
                self._offered_s[children] + self._timing.target_validity_s,
                terms,
                horizon,
            )
        return estimate_w

    def _estimate_expiries_s(self, children: Int64Array) -> Float64Array:
        """Return the most probable lease expiry of each cell of `children`."""
        expiry_s = np.maximum(self._holders.confirmed_lease_expiry_s, self._probable_expiry_s)
        holders = self._holders._replace(sent_lease_expiry_s=expiry_s)
        return self._cells.expand_holders(holders, children).holders.sent_lease_expiry_s

    def _sum_cell_estimates(
        self, children: Int64Array, cells: CellHolders, horizon: forecast.Horizon
    ) -> Int64Array:
        """Slow homes report a lapse up to a renewal period late, so it settles from before that."""
        may_be_renewing = self._may_be_renewing[children][cells.rows]

        def sum_estimates(holders: forecast.Holders) -> Int64Array:
            sums_w = np.zeros((len(children), forecast.ESTIMATE_COLUMN_COUNT), np.int64)
            for flag, lookahead_s in ((True, 0.0), (False, horizon.lookahead_s)):
                indices = np.flatnonzero(may_be_renewing == flag)
                selection = indices, cells.rows[indices], len(children)
                sums_w += forecast.sum_estimates(
                    holders, *selection, horizon._replace(lookahead_s=lookahead_s)
                )
            return sums_w

        sent_s = cells.holders.sent_lease_expiry_s
        is_settling = sent_s <= horizon.start_s
        is_settling &= sent_s > horizon.earliest_end_s - horizon.settle_s
        earliest_s = sent_s - self._timing.renewal_s * is_settling
        expiry_s = self._estimate_expiries_s(children).clip(earliest_s, sent_s)
        estimate_w = sum_estimates(cells.holders._replace(sent_lease_expiry_s=expiry_s))
        if horizon.includes_errors:
            estimate_w[:, [LOW, HIGH]] = sum_estimates(cells.holders)[:, [LOW, HIGH]]
        return estimate_w

    def _get_polled_lapse_change_w(self, children: Int64Array) -> Int64Array:
        return np.asarray(self._offers.totals[children, column.POLLED_LAPSE_CHANGE_W])

    def _get_latest_lapses_s(self, children: Int64Array) -> Float64Array:
        return (self._holders.sent_lease_expiry_s + self._cells.longest_extension_s)[children]

    def _find_expired_baselines(self, children: Int64Array, now_s: float) -> BoolArray:
        expiry_s = self._get_latest_lapses_s(children)
        if terms := self._timing.polled:
            expiry_s += terms.lease_s * (self._get_polled_lapse_change_w(children) != 0)
        return np.asarray(expiry_s + self._timing.baseline_memory_s <= now_s)

    def _estimate_totals(self, children: Int64Array, now_s: float) -> Int64Array:
        totals, lost_w = self._offers.totals[children], self._offers.available_w[children].sum(2)
        is_baseline_expired = self._find_expired_baselines(children, now_s)
        estimate = np.zeros_like(totals)
        estimate[:, _BASELINE_COLUMNS] = totals[:, _BASELINE_COLUMNS]
        horizon = forecast.create_plan_horizon(self._timing, now_s, 0)
        fallback_w = self._estimate_children(children, horizon)[:, FALLBACK]
        estimate[:, column.LAPSE_CHANGE_W] += totals[:, column.FALLBACK_W] - fallback_w
        estimate[:, column.FALLBACK_W] = fallback_w
        estimate[is_baseline_expired] = 0
        estimate[:, column.UNREACHABLE_LAPSE_CHANGE_W] = estimate[:, column.LAPSE_CHANGE_W]
        estimate[:, column.UNKNOWN_HOME_COUNT] = np.where(
            is_baseline_expired, self._home_counts[children], totals[:, column.UNKNOWN_HOME_COUNT]
        )
        estimate[:, column.RECOVERY_WH] = totals[:, column.RECOVERY_WH]
        estimate[:, column.LOST_UP_W] = totals[:, column.LOST_UP_W] + lost_w[:, UP]
        estimate[:, column.LOST_DOWN_W] = totals[:, column.LOST_DOWN_W] + lost_w[:, DOWN]
        estimate[:, column.UNAVAILABLE_CELL_COUNT] = self._cells.counts[children]
        return estimate


def estimate_lease_age_s(
    expiry_s: Float64Array, is_leased: BoolArray, new_expiry_s: Float64Array, home_start: Int32Array
) -> float:
    """Return by how much a sample of leases ends before the `new_expiry_s` of their cells."""
    homes = np.arange(0, len(expiry_s), len(expiry_s) // _LEASE_SAMPLE_COUNT + 1)
    homes = homes[is_leased[homes]]
    cells = home_start.searchsorted(homes, side="right") - 1
    ages_s = np.maximum(new_expiry_s[cells] - expiry_s[homes], 0)
    return float(ages_s.sum() / max(len(ages_s), 1))


def estimate_baselines_w(totals: Int64Array, home_count: int) -> Int64Array:
    """Return the offers' baselines. An unknown home exports what the others would on defaults."""
    unknown_counts = totals[:, column.UNKNOWN_HOME_COUNT]
    if not unknown_counts.any():
        return totals[:, column.BASELINE_W]
    mean_w = int(totals[:, _BASELINE_COLUMNS].sum() // max(home_count - unknown_counts.sum(), 1))
    return totals[:, column.BASELINE_W] + unknown_counts * mean_w
