"""A feeder head's view of its cells, or the dispatcher's view of the feeders.

Each child has one slot for its newest offer and forecast, so nothing queues however fast they
change. A child without a valid offer is unreachable, and is estimated cell by cell: all cells of a
shard renew together, and each one's leases end its own extension after the child's *base* expiry.
"""

from operator import itemgetter
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from cellvpp.control.estimation.offline_homes import MAX_COHORT_COUNT, Cohort, OfflineHomes
from cellvpp.control.estimation.spans import Holders, estimate_holders, forecast_holders
from cellvpp.control.host.log_clock import Instant
from cellvpp.market.endurance import TAPER_H
from cellvpp.market.offers import (
    DOWN,
    EXPIRY_BIN_COUNT,
    UP,
    Offers,
    compute_baseline_range_w,
    compute_default_export_w,
    copy_rows,
    create_offers,
    map_fields,
    split_by_side,
    sum_by_parent,
)
from cellvpp.market.shortfall import combine_spans_w
from cellvpp.model.index import ModelIndex
from cellvpp.numerics.arrays import (
    SOLAR,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
    Selection,
)
from cellvpp.protocol.forecast import (
    FORECAST_STEP_COUNT,
    Estimate,
    Forecast,
    compute_leads_s,
    create_forecast,
)
from cellvpp.protocol.messages import Summary

TIME_COLUMN_COUNT: Final = 5 + 2 * MAX_COHORT_COUNT  # the first of `describe_columns`
_ALL_ROWS: Final = slice(None)
# An unreachable child's rebound is in doubt by this fraction, and by all of it after that time.
_REBOUND_ERROR: Final = 0.1
_REBOUND_DOUBT_S: Final = 90.0


class OfferTable:
    """The children's offers, with an estimate in place of each unreachable child's."""

    def __init__(self, index: ModelIndex, cells: slice, cell_start: Int32Array) -> None:
        """`cell_start` divides the positions `cells` among the children."""
        self._timing, self.cell_counts = index.timing, np.diff(cell_start)
        self.home_counts = sum_by_parent(np.diff(index.layout.home_start)[cells], cell_start)
        self._extension_s = index.lease_extensions_s[cells]
        # A child's power is divided among its cells by their numbers of solar systems.
        sizes = np.maximum(index.layout.device_counts[cells, SOLAR], 1.0)
        self._cell_weights = sizes / sum_by_parent(sizes, cell_start).repeat(self.cell_counts)
        first_s = np.minimum.reduceat(self._extension_s, cell_start[:-1]).repeat(self.cell_counts)
        is_first = self._extension_s == first_s
        first_weights = sum_by_parent(self._cell_weights * is_first, cell_start)
        self._range_factors = is_first / first_weights.repeat(self.cell_counts)
        child_count = len(self.cell_counts)
        self._offers, self._indices = create_offers(child_count), np.arange(child_count)
        self._forecast_w = np.array(create_forecast(child_count))  # (fields, children, steps)
        self._versions, self._update_count = np.zeros(child_count, np.int64), 0
        self._step_s = compute_leads_s(index.timing)[1]
        self._setpoint_w, self._low_w, self._high_w = np.zeros((3, child_count))
        self._share_w = np.zeros(child_count)  # the newest, which slow devices go on approaching
        self._doubt_w = np.zeros((child_count, 2))  # of the last outcome, up and down
        self._late_w = np.zeros((child_count, 2))  # likewise
        self._setpoint_expiry_s, self._range_expiry_s = np.full((2, child_count), -np.inf)
        self.offered_s, self._valid_until_s = np.full((2, child_count), -np.inf)
        self.earliest_expiry_s, self.latest_expiry_s = np.full((2, child_count), -np.inf)
        # The `latest_expiry_s` on which corrections will act, if a child lapses as expected.
        self.predicted_expiry_s = np.full(child_count, np.inf)
        # How much earlier and later than `offered_s` the offers may be, by the log clock.
        self._offered_error_s = np.zeros((2, child_count))
        self.resuming_until_s = -np.inf  # until then, any child may end its lapses unannounced
        # See `OfflineHomes`.
        self._returned_fractions = np.zeros(child_count)
        self._cohort_fractions = np.zeros((child_count, MAX_COHORT_COUNT))
        self._cohort_expiries_s = np.zeros((child_count, MAX_COHORT_COUNT, 2))  # earliest, latest

    @property
    def _forecast(self) -> Forecast:
        return Forecast._make(self._forecast_w)

    def update_offers(self, children: slice, summary: Summary, now_s: float) -> None:
        """Store `summary`. The `children` that it does not speak for become unreachable."""
        present = slice(None) if summary.present.all() else summary.present
        rows, offered_s = self._indices[children][present], now_s - summary.age_s
        self._update_count += 1
        self._versions[rows] = self._update_count
        copy_rows(self._offers, rows, map_fields(lambda values: values[present], summary.offers))
        copy_rows(self._forecast, rows, map_fields(lambda steps: steps[present], summary.forecast))
        # A summary follows a round of envelopes, and a cell can renew until its grant expires.
        self.offered_s[rows], self._offered_error_s[:, rows] = offered_s, 0
        self.earliest_expiry_s[rows] = offered_s + self._timing.envelope_lease_s
        self.latest_expiry_s[rows] = offered_s + self._timing.grant_lease_s
        self.predicted_expiry_s[rows] = np.inf
        self._returned_fractions[rows] = self._cohort_fractions[rows] = 0
        self.earliest_expiry_s[rows] -= summary.lease_age_s
        valid_until_s = offered_s + self._timing.offer_validity_s + summary.grace_s
        self._valid_until_s[children] = np.where(summary.present, valid_until_s, -np.inf)

    def withdraw_offers(self, children: Selection) -> None:
        """Treat `children` as unreachable until their next summary."""
        self._valid_until_s[children] = -np.inf

    def set_expiries(self, children: slice, earliest_s: float, latest_s: float) -> None:
        """Replace the bounds on the base expiry of the leases of unreachable `children`."""
        self.earliest_expiry_s[children], self.latest_expiry_s[children] = earliest_s, latest_s

    def set_offline_homes(self, children: slice, homes: OfflineHomes) -> None:
        """Divide the `homes` of a shard among its unreachable `children`, in equal fractions."""
        self._returned_fractions[children] = homes.returned_fraction
        self._cohort_fractions[children] = 0
        self._cohort_fractions[children, : len(homes.cohorts)] = homes.list_cohort_fractions()
        for index, (_, *expiries_s) in enumerate(homes.cohorts):
            self._cohort_expiries_s[children, index] = expiries_s

    def get_offline_homes(self, children: slice) -> OfflineHomes:
        """Return the homes of a shard as its offers or `set_offline_homes` have left them."""
        home_count, child = int(self.home_counts[children].sum()), children.start
        initial_count = max(home_count - int(self._offers.leased_home_count[children].sum()), 0)
        returned_count = round(initial_count * self._returned_fractions[child])
        counts = self._cohort_fractions[child] * (home_count - initial_count + returned_count)
        cohorts = [
            Cohort(round(count), *expiries_s)
            for count, expiries_s in zip(
                counts, self._cohort_expiries_s[child].tolist(), strict=True
            )
            if round(count)
        ]
        return OfflineHomes(home_count, initial_count, returned_count, cohorts)

    def record_shares(
        self, children: Selection, share_w: Int64Array, expiry_s: float, now_s: float
    ) -> None:
        """Widen the ranges of `children` to the shares that were sent to them."""
        is_live = self._range_expiry_s[children] > now_s
        self._low_w[children] = np.minimum(self._low_w[children] * is_live, share_w)
        self._high_w[children] = np.maximum(self._high_w[children] * is_live, share_w)
        self._range_expiry_s[children] = np.where(share_w, expiry_s, self._range_expiry_s[children])
        self._share_w[children] = share_w

    def complete_estimate(
        self,
        estimate: Estimate,
        has_answered: BoolArray,
        end_s: float,
        expiry_s: float,
        rows: Selection = _ALL_ROWS,
    ) -> None:
        """Store the `estimate` of the children `rows`, and fill in those that gave no outcome."""
        if not has_answered.all():
            is_silent = ~has_answered
            holders = self._list_holders(is_listed := self._mark_rows(rows, is_silent))
            count = int(is_silent.sum())
            copy_rows(estimate, is_silent, estimate_holders(holders, count, self._timing, end_s))
            rebound_w, error_w = self._estimate_rebounds_w(is_listed, np.array([end_s]))
            estimate.expected_w[is_silent] += rebound_w[:, 0]
            estimate.hidden_w[is_silent] += error_w
            is_late = is_silent & (self._setpoint_expiry_s[rows] > end_s)
            estimate.late_w[is_late] = self._late_w[rows][is_late]
            rows = self._indices[rows][has_answered]
            estimate = map_fields(lambda values: values[has_answered], estimate)
        setpoint_w = estimate.expected_w - estimate.fallback_w - estimate.polled_w
        setpoint_w -= estimate.rebound_w
        # Of the earlier shares, only what the child's unreachable homes may hold stays in doubt.
        spans_w, share_w = estimate.common_w + estimate.independent_w, self._share_w[rows]
        low_w = np.maximum(self._low_w[rows], setpoint_w - spans_w[:, DOWN])
        high_w = np.minimum(self._high_w[rows], setpoint_w + spans_w[:, UP])
        self._low_w[rows] = np.minimum(np.minimum(low_w, 0), np.minimum(setpoint_w, share_w))
        self._high_w[rows] = np.maximum(np.maximum(high_w, 0), np.maximum(setpoint_w, share_w))
        doubt_w = combine_spans_w(estimate.squared_spans_w2[:, None], estimate.independent_w)
        self._doubt_w[rows] = doubt_w + estimate.common_w + estimate.bias_w
        self._late_w[rows], self._setpoint_w[rows] = estimate.late_w, setpoint_w
        self._setpoint_expiry_s[rows] = self._range_expiry_s[rows] = expiry_s

    def find_reachable(self, now_s: float, rows: Selection = _ALL_ROWS) -> BoolArray:
        return np.asarray(self._valid_until_s[rows] > now_s)

    def find_available(self, now_s: float, rows: Selection = _ALL_ROWS) -> BoolArray:
        """Mark the reachable children that have a cell with a leased home."""
        has_lease = self._offers.unavailable_cell_count[rows] < self.cell_counts[rows]
        return self.find_reachable(now_s, rows) & has_lease

    def get_version(self, now_s: float, rows: Selection) -> int | None:
        """Return a number that changes with the offers of `rows`, or None if any is estimated."""
        return int(self._versions[rows].max()) if self.find_reachable(now_s, rows).all() else None

    def describe_surroundings(self, children: slice, now_s: float) -> tuple[float, ...] | None:
        """Return the weather of the other children, if no home of `children` reports any."""
        sums = self._offers.weather_sums
        if sums[children, 0][self.find_reachable(now_s, children)].any():
            return None
        if not (is_observed := self.find_reachable(now_s) & sums[:, 0].any(axis=1)).any():
            return None
        values, counts = sums[is_observed].T  # each of shape (2, children)
        export_w = compute_default_export_w(self._offers) @ is_observed
        return (
            *(values.sum(axis=1) / counts.sum(axis=1).clip(1)).tolist(),
            float(export_w / (self.home_counts @ is_observed)),
            float((values[0] / counts[0].clip(1)).std()),
        )

    def get_available_w(self, now_s: float, rows: Selection = _ALL_ROWS) -> Int64Array:
        return self._offers.available_w[rows] * self.find_reachable(now_s, rows)[:, None, None]

    def get_offers(self, now_s: float, rows: Selection = _ALL_ROWS) -> Offers:
        """An unreachable child offers nothing, and has no baseline once its lapse expires."""
        offers = map_fields(itemgetter(rows), self._offers)
        if (is_reachable := self.find_reachable(now_s, rows)).all():
            return offers
        is_unreachable = self._mark_rows(rows, ~is_reachable)
        holders, count = self._list_holders(is_unreachable), int(is_unreachable.sum())
        is_counting = holders.expected_expiry_s + self._timing.baseline_memory_s > now_s
        is_known = np.bincount(holders.rows, is_counting, count) > 0
        forecast = forecast_holders(holders, count, self._timing, np.array([now_s]))
        fallback_w, expired_w = np.array([forecast.fallback_w, forecast.expired_w], np.int64)[
            ..., 0
        ]
        last = map_fields(lambda values: values[is_unreachable], self._offers)
        lapse_change_w = (last.lapse_change_w + last.fallback_w - fallback_w - expired_w) * is_known
        estimate = create_offers(count)._replace(
            lost_w=last.lost_w + last.available_w.sum(axis=2),
            lapse_range_w=last.lapse_range_w * is_known[:, None],
            sun_range_w=last.sun_range_w,
            unobserved_range_w=last.sun_range_w,
            unobserved_baseline_w=compute_baseline_range_w(last) * is_known[:, None],
            unread_range_w=last.unread_range_w * is_known[:, None],
            overload_w=last.overload_w * is_known[:, None],
            baseline_w=(last.baseline_w + expired_w) * is_known,
            fallback_w=fallback_w,
            lapse_change_w=lapse_change_w,
            unreachable_lapse_change_w=lapse_change_w,
            committed_w=last.committed_w
            * (now_s < self._compute_block_expiries_s()[is_unreachable]),
            recovery_wh=last.recovery_wh,
            unknown_home_count=np.where(
                is_known, last.unknown_home_count, self.home_counts[is_unreachable]
            ),
            unavailable_cell_count=self.cell_counts[is_unreachable].astype(np.int64),
        )
        copy_rows(offers := map_fields(np.copy, offers), ~is_reachable, estimate)
        return offers

    def get_setpoints_w(self, now_s: float) -> Float64Array:
        """Return the change that each child's unexpired setpoints are expected to make."""
        return np.where(self._setpoint_expiry_s > now_s, self._setpoint_w, 0)

    def compute_forecast(
        self,
        now_s: float,
        times_s: Float64Array,
        is_prediction: bool = False,
        rows: Selection = _ALL_ROWS,
    ) -> Forecast:
        """Return the forecast at `times_s` that belongs to `get_offers(now_s, rows)`.

        With `is_prediction`, lapses are certain from `predicted_expiry_s`. No plan may use that.
        """
        last_step = FORECAST_STEP_COUNT - 1
        positions = (times_s - self.offered_s[rows, None]) / self._step_s
        positions = np.minimum(np.maximum(positions, 0), last_step)
        steps = np.minimum(positions.astype(np.int64), last_step - 1)
        weights = (positions - steps).astype(np.float32)
        steps += self._indices[rows, None] * FORECAST_STEP_COUNT
        values = self._forecast_w.reshape(len(Forecast._fields), -1)
        forecast = Forecast._make(
            values.take(steps, axis=1) * (1 - weights) + values.take(steps + 1, axis=1) * weights
        )
        if (is_unreachable := ~self.find_reachable(now_s, rows)).any():
            is_listed = self._mark_rows(rows, is_unreachable)
            holders = self._list_holders(is_listed, is_prediction)
            count = int(is_unreachable.sum())
            estimate = forecast_holders(holders, count, self._timing, np.append(times_s, now_s))
            estimate.expired_w[:] -= estimate.expired_w[:, -1:]
            estimate = map_fields(lambda rows: rows[:, :-1], estimate)
            estimate.rebound_w[:], error_w = self._estimate_rebounds_w(is_listed, times_s)
            estimate.low_w[:] -= error_w
            estimate.high_w[:] += error_w
            copy_rows(forecast, is_unreachable, estimate)
        if now_s < self.resuming_until_s:
            forecast.low_w.clip(max=0, out=forecast.low_w)
            forecast.high_w.clip(min=0, out=forecast.high_w)
        return forecast

    def describe_columns(self, now_s: float) -> Float32Array:
        """Return all that estimates an unreachable child. Times count from `now_s`."""
        columns = np.array(self._list_columns(), np.float64)
        # A reachable child may still be granted a whole lease.
        columns[2, self.find_reachable(now_s)] = now_s + self._timing.grant_lease_s
        columns[:TIME_COLUMN_COUNT] -= now_s
        return columns.astype(np.float32)

    def restore_columns(self, columns: Float64Array, logged: Instant, now_s: float) -> None:
        """Continue from what `describe_columns` returned at `logged`."""
        for values, column in zip(self._list_columns(), columns, strict=True):
            values[:] = column
        self._offered_error_s += np.abs(
            np.c_[[logged.earliest_s, logged.latest_s]] - logged.expected_s
        )
        self.offered_s += logged.expected_s
        self._setpoint_expiry_s += logged.expected_s
        self._range_expiry_s += logged.latest_s
        # A shard may have renewed its leases since then, for any length of time.
        self.latest_expiry_s += now_s
        self._cohort_expiries_s[..., 1] += logged.latest_s
        # A lapse is expected at its earliest time, so an unbounded one is any recent time.
        for expiry_s in (self.earliest_expiry_s, self._cohort_expiries_s[..., 0]):
            recent_s = np.minimum(
                expiry_s + logged.expected_s, now_s - self._timing.lease_extension_s
            )
            np.maximum(expiry_s + logged.earliest_s, recent_s, out=expiry_s)

    def _list_columns(self) -> list[NDArray[Any]]:
        """Return views of the table. Their order is a stored format, so new ones go last."""
        offers = self._offers
        return [
            *(self.offered_s, self.earliest_expiry_s, self.latest_expiry_s),
            *(self._setpoint_expiry_s, self._range_expiry_s),
            *self._cohort_expiries_s.reshape(len(self.offered_s), -1).T,
            *(offers.baseline_w, offers.lapse_change_w, offers.fallback_w),
            *(offers.polled_lapse_change_w, *offers.lapse_range_w.T, *offers.sun_range_w.T),
            *(offers.committed_w, offers.unreachable_lapse_change_w, offers.leased_home_count),
            *(offers.unknown_home_count, offers.recovery_wh, *offers.pending_lapse_w.T),
            *(*offers.lost_w.T, *offers.available_w.reshape(len(self.offered_s), -1).T),
            *(self._setpoint_w, self._low_w, self._high_w, self._share_w, *self._doubt_w.T),
            self._forecast.polled_w[:, -1],
            *(self._returned_fractions, *self._cohort_fractions.T),
            *self._offered_error_s,
            self._forecast.rebound_w[:, -1],
        ]

    def _mark_rows(self, rows: Selection, is_marked: BoolArray) -> BoolArray:
        """Return the marks of the children `rows` as a mask of all children."""
        mask = np.zeros(len(self._indices), np.bool_)
        mask[rows] = is_marked
        return mask

    def _estimate_rebounds_w(
        self, is_listed: BoolArray, times_s: Float64Array
    ) -> tuple[Float64Array, Float64Array]:
        """Return the rebound of unreachable children and its error, in shape (children, times).

        Their batteries recover once their setpoints expire, and no later target reaches them.
        """
        timing, last_w = self._timing, self._forecast.rebound_w[is_listed, -1:]
        ages_s = (times_s - self.offered_s[is_listed, None]).clip(0, 2 * timing.baseline_memory_s)
        recovery_s = (ages_s - timing.target_validity_s).clip(0)
        rebound_w = last_w * np.exp(-recovery_s / (3600 * TAPER_H))
        errors = (_REBOUND_ERROR + ages_s / _REBOUND_DOUBT_S).clip(max=1)
        errors *= ages_s < timing.baseline_memory_s + timing.grant_lease_s
        return rebound_w * (ages_s < timing.baseline_memory_s), np.abs(last_w) * errors

    def _compute_block_expiries_s(self) -> Float64Array:
        """A home that cannot poll keeps its block until its lease ends."""
        timing = self._timing
        lease_s = timing.polled.lease_s if timing.polled else 0
        return np.asarray(self.offered_s + timing.target_validity_s + lease_s)

    def _list_holders(self, is_listed: BoolArray, is_prediction: bool = False) -> Holders:
        """Return each listed child's cells as holders: of its leased, lapsed and polled homes.

        Offline homes have holders of their own, because no renewal postpones their lapses.
        """
        offers, timing = self._offers, self._timing
        cells, counts = is_listed.repeat(self.cell_counts), self.cell_counts[is_listed]
        children, weights = np.flatnonzero(is_listed).repeat(counts), self._cell_weights[cells]
        offered_s, zeros = self.offered_s[children], np.zeros(len(children))
        lapse_w, polled_w, fallback_w, block_w = weights * [
            offers.lapse_change_w[children],
            offers.polled_lapse_change_w[children],
            offers.fallback_w[children],
            self._forecast.polled_w[children, -1],
        ]
        # The doubt of the last outcome remains, and the rest of the range opens as leases expire.
        range_w = weights * offers.lapse_range_w[children].T - split_by_side(polled_w).T
        lapsed_w = weights * self._doubt_w[children].T + [fallback_w, -fallback_w]
        lapsed_w = np.maximum(np.minimum(lapsed_w, range_w), split_by_side(fallback_w).T)
        returned_w = fallback_w * self._returned_fractions[children]
        lapse_w, fallback_w = lapse_w + returned_w, fallback_w - returned_w
        rows = np.arange(len(counts)).repeat(counts)
        excess_w = (range_w - lapsed_w - split_by_side(lapse_w - polled_w).T).clip(0)
        pending, fractions = self._list_pending_lapses(
            is_listed, rows, lapse_w - polled_w, excess_w
        )
        lapse_w -= weights * np.bincount(pending.rows, pending.lapse_change_w, len(counts))[rows]
        # The weights are approximate, so the first cell to lapse has all range beyond the mean.
        range_w = split_by_side(lapse_w - polled_w).T
        range_w += excess_w * (1 - fractions[rows]) * self._range_factors[cells]
        earliest_s = self.earliest_expiry_s[children] + self._extension_s[cells]
        latest_s = self.latest_expiry_s.clip(max=self.predicted_expiry_s if is_prediction else None)
        leased = Holders(
            rows=rows,
            setpoint_w=self._setpoint_w[children] * weights,
            setpoint_expiry_s=self._setpoint_expiry_s[children],
            low_w=self._low_w[children] * weights,
            high_w=self._high_w[children] * weights,
            range_expiry_s=self._range_expiry_s[children],
            lapse_change_w=lapse_w - polled_w,
            lapse_low_w=-range_w[DOWN],
            lapse_high_w=range_w[UP],
            earliest_expiry_s=earliest_s,
            expected_expiry_s=earliest_s,
            latest_expiry_s=latest_s[children] + self._extension_s[cells],
            return_s=zeros + np.inf,
            common_weather=zeros + 1,
            is_common=zeros == 0,
            may_have_rebooted=zeros != 0,
            is_awaiting_lease=zeros != 0,
            is_usual=zeros != 0,
        )
        lapsed = _replace_lapse(leased, fallback_w, zeros)._replace(
            lapse_low_w=-lapsed_w[DOWN],
            lapse_high_w=lapsed_w[UP],
            earliest_expiry_s=offered_s - timing.baseline_memory_s,
            expected_expiry_s=offered_s - timing.margins.settle_s,
            latest_expiry_s=offered_s - timing.margins.settle_s,
        )
        parts = [*self._split_cohorts(leased, children, self._extension_s[cells]), lapsed, pending]
        if terms := timing.polled:
            # Each home fetches the last round, and drops its block, at a poll of its own.
            expiry_s = self.earliest_expiry_s[children] - timing.envelope_lease_s + terms.lease_s
            block_expiry_s = offered_s + timing.target_validity_s
            blocks_w = np.stack([block_w, weights * offers.committed_w[children], zeros])
            polled = _replace_lapse(leased, polled_w, block_w)._replace(
                setpoint_expiry_s=block_expiry_s + terms.renewal_s / 2,
                low_w=blocks_w.min(axis=0),
                high_w=blocks_w.max(axis=0),
                range_expiry_s=self._compute_block_expiries_s()[children],
                earliest_expiry_s=expiry_s - terms.renewal_s,
                expected_expiry_s=expiry_s,
                latest_expiry_s=leased.latest_expiry_s + terms.lease_s,
            )
            parts += self._split_cohorts(polled, children, self._extension_s[cells] + terms.lease_s)
        return map_fields(lambda *values: np.concatenate(values), *parts)

    def _list_pending_lapses(
        self, is_listed: BoolArray, rows: Int64Array, lapse_w: Float64Array, excess_w: Float64Array
    ) -> tuple[Holders, Float64Array]:
        """Return the lapses that the last offers had pending, and each child's fraction in them.

        The cells, at `rows`, have the change `lapse_w` and the range `excess_w` beyond it.
        """
        timing, bins_w = self._timing, self._offers.pending_lapse_w[is_listed].astype(np.float64)
        bins_w *= 1 - self._returned_fractions[is_listed, None]
        sums_w = np.array(
            [np.bincount(rows, each, len(bins_w)) for each in (lapse_w, *excess_w)], np.float64
        )
        total_w, excess_w = sums_w[0], sums_w[1:]
        fractions = np.abs(bins_w)
        fractions /= np.maximum(np.abs(total_w), fractions.sum(axis=1)).clip(1)[:, None]
        rows, bins = np.nonzero(bins_w)
        change_w, zeros = bins_w[rows, bins], np.zeros(len(rows))
        range_w = split_by_side(change_w).T + excess_w[:, rows] * fractions[rows, bins]
        bin_s = timing.longest_envelope_lease_s / EXPIRY_BIN_COUNT
        start_s = self.offered_s[is_listed][rows] + bins * bin_s
        early_s, late_s = self._offered_error_s[:, is_listed][:, rows]
        holders = Holders(
            rows,
            *(zeros, zeros - np.inf, zeros, zeros, zeros - np.inf),  # no setpoints
            lapse_change_w=change_w,
            lapse_low_w=-range_w[DOWN],
            lapse_high_w=range_w[UP],
            earliest_expiry_s=start_s - early_s - timing.renewal_s,  # the last round may be lost
            expected_expiry_s=start_s,
            latest_expiry_s=start_s + late_s + bin_s,
            return_s=zeros + np.inf,
            common_weather=zeros + 1,
            is_common=zeros == 0,
            may_have_rebooted=zeros != 0,
            is_awaiting_lease=zeros != 0,
            is_usual=zeros != 0,
        )
        return holders, fractions.sum(axis=1)

    def _split_cohorts(
        self, holders: Holders, children: Int64Array, extension_s: Float64Array
    ) -> list[Holders]:
        """Divide the lapses of `holders` between the online homes and each cohort, by size."""
        if not self._cohort_fractions.any():
            return [holders]
        fractions = self._cohort_fractions[children]
        parts = [_scale_lapse(holders, 1 - fractions.sum(axis=1))]
        indices, cohorts = fractions.nonzero()
        offline = map_fields(lambda values: values[indices], holders)
        children, zeros = children[indices], np.zeros(len(indices))
        earliest_s, latest_s = self._cohort_expiries_s[children, cohorts].T
        lead_s = self.earliest_expiry_s[children] - earliest_s
        offline = _scale_lapse(offline, fractions[indices, cohorts])._replace(
            setpoint_w=zeros,
            low_w=zeros,
            high_w=zeros,
            earliest_expiry_s=offline.earliest_expiry_s - lead_s,
            expected_expiry_s=offline.expected_expiry_s - lead_s,
            latest_expiry_s=np.minimum(offline.latest_expiry_s, latest_s + extension_s[indices]),
        )
        return [*parts, offline]


def estimate_baselines_w(offers: Offers, home_count: int) -> Int64Array:
    """Return the offers' baselines. An unknown home exports what the others would on defaults."""
    known_count = max(home_count - int(offers.unknown_home_count.sum()), 1)
    mean_w = int(compute_default_export_w(offers).sum()) // known_count
    return offers.baseline_w + offers.unknown_home_count * mean_w


def _replace_lapse(holders: Holders, change_w: Float64Array, setpoint_w: Float64Array) -> Holders:
    return holders._replace(
        setpoint_w=setpoint_w,
        low_w=setpoint_w.clip(max=0),
        high_w=setpoint_w.clip(min=0),
        lapse_change_w=change_w,
        lapse_low_w=change_w.clip(max=0),
        lapse_high_w=change_w.clip(min=0),
    )


def _scale_lapse(holders: Holders, factors: Float64Array) -> Holders:
    return holders._replace(
        lapse_change_w=holders.lapse_change_w * factors,
        lapse_low_w=holders.lapse_low_w * factors,
        lapse_high_w=holders.lapse_high_w * factors,
    )
