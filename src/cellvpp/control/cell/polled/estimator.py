"""Estimates what polled homes have done since their last reading: their baseline and their blocks.

    previous terms --last fetch--> held terms --next fetch--> the terms at the gateway
                                              --lease expiry--> none

Invariant: the range holds the change of every block that a home may follow. Gateways repeat the
held terms to each head. For a home that no gateway has described, the log has the sum by cell.
The evidence code estimates the homes' known lapses.
"""

import numpy as np

from cellvpp.control.cell.evidence.record import EvidenceRecord
from cellvpp.control.cell.evidence.weather import IRRADIANCE
from cellvpp.control.cell.poll_prediction import create_poll_times
from cellvpp.control.cell.polled import kernels
from cellvpp.control.cell.polled.devices import PolledDevices
from cellvpp.control.cell.polled.fetched_limits import FetchedLimits
from cellvpp.control.cell.polled.ramps import (
    BlockHomes,
    apply_active_terms,
    create_ramps,
    forecast_cells_w,
    sum_outcomes,
    weigh_changes_w,
)
from cellvpp.control.cell.polled.responses import ResponseMonitor
from cellvpp.control.cell.polled.terms import (
    BlockTerms,
    PolledPowers,
    create_terms,
    join_terms,
    select_terms,
)
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.leases.terms import LeaseClass
from cellvpp.market.flexibility import Flexibility, HomeLimits
from cellvpp.market.offers import Offers, map_fields, split_by_side
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import (
    BATTERY,
    EV_CHARGER,
    SOLAR,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.masks import count_marked
from cellvpp.protocol.entries import HeldBlocks
from cellvpp.protocol.forecast import Estimate, Forecast, compute_leads_s
from cellvpp.protocol.gateway_frames import BLOCK_FIELDS, LAPSED, OFFLINE


class PolledEstimator:
    """Arrays have one column per polled home, unless they are by cell."""

    def __init__(
        self,
        context: HeadContext,
        record: EvidenceRecord,
        telemetry: TelemetryStore,
        register: Register,
        lease_class: LeaseClass,
        inherited: HeldBlocks | None,
    ) -> None:
        self._context, self._record, self._telemetry = context, record, telemetry
        self._class, self.devices = lease_class, PolledDevices(telemetry, register)
        self.responses = ResponseMonitor(self.devices, lease_class, context.timing.margins.settle_s)
        count = len(self.devices.homes)
        self.no_terms = BlockTerms(*np.broadcast_to(np.nan, (*np.shape(BLOCK_FIELDS)[::-1], count)))
        self._previous_terms = self._held_terms = self.no_terms
        self.sent_terms: BlockTerms | None = None  # of this head's newest round
        self.fetched_s, self._polls_s = np.full((2, count), -np.inf)
        self._fetch_leads_s = np.zeros((2, count))  # of those two, for `add_movement`
        self._direct_homes = np.flatnonzero(~register.is_polled)
        self._replaced_s = np.full(count, -np.inf)  # the fetch that ended the previous terms
        self._is_online = np.zeros(count, np.bool_)
        self._lapse_change_w, self._reboot_probabilities, self._expected_reboots = np.zeros(
            (3, count)
        )
        none_w, zeros_w = np.zeros(count, np.int32), np.zeros((2, count), np.int32)
        # In the present weather, and as reported.
        self.powers = self._reported = PolledPowers(
            none_w, none_w, none_w, zeros_w, zeros_w, none_w
        )
        self._terms = create_terms(0, count)  # all that a home has followed lately or is due to
        self._changes_w = np.zeros((0, count))  # of each of those
        # The later rows are fetched at the next poll, and are unsent if that follows this time.
        self._held_row_count, self._next_round_s = 0, np.inf
        self._ramps = create_ramps(self._terms, context.timing.margins.settle_s)
        self._fetched_limits = FetchedLimits(self.devices, context.timing, lease_class.renewal_s)
        # (cells,) by which the baseline moves with each watt of the direct homes' available solar.
        self.sun_gains = np.zeros(len(telemetry.home_counts))
        self.sun_read_s = context.now_s  # when direct homes measured the sun of `powers`
        self._is_leased, self._sent_limits_w = np.zeros(count, np.bool_), zeros_w
        due_s, self._lagged_s = np.full((2, count), np.inf), -np.inf
        self._lagged = kernels.LaggedLimits(np.zeros((2, count)), zeros_w.copy(), due_s)
        self.device_changes_w = np.zeros(len(telemetry.table.home), np.int32)  # of the held terms
        self._direct_device_count = int((~register.is_polled[telemetry.table.home]).sum())
        self._direct_home_count = len(register.is_polled) - count
        self._inherited = inherited
        self._inherited_s = context.convert_log_time(inherited.logged_at) if inherited else None

    def update_offers(
        self, limits: HomeLimits, flexibility: Flexibility, unresponsive_count: int, offers: Offers
    ) -> None:
        """Take the newest telemetry, and move the baselines in `offers` to the present weather."""
        devices, homes, now_s = self.devices, self.devices.homes, self._context.now_s
        self._reported = devices.record_readings(limits, flexibility)
        self.powers = devices.apply_weather(self._reported, self._record.weather.values[IRRADIANCE])
        self._is_leased = limits.is_offering.take(homes)
        rating_w = kernels.add_baselines(
            (devices.start, homes, devices.solar_rating_w, self._is_leased),
            *(self.powers, flexibility, offers, self._lapse_change_w),
        )
        self._update_sun_gains(rating_w, limits.is_offering)
        restarts, reboots = (
            self._record.restarts,
            (self._expected_reboots, self._reboot_probabilities),
        )
        probabilities = restarts.compute_probabilities(self._record.evidence, now_s)
        expected, highest = map(float, restarts.compute_restart_probabilities())
        kernels.store_reboot_probabilities(
            probabilities, self._is_leased, expected, highest, *reboots
        )
        is_overdue = self._record_fetches()
        self._update_lagged_limits(now_s)
        self.responses.record_gaps(is_overdue | (self._reboot_probabilities > 0), now_s)
        self.responses.update_gains(1 - unresponsive_count / max(self._direct_device_count, 1))
        if self._telemetry.fetched_blocks is None:
            return
        read_s = self._telemetry.compute_reading_times_s()[homes]
        held = self._held_terms.clip_period(self.fetched_s, np.inf)
        terms = join_terms(self._previous_terms, held)
        is_before_fetch = self.responses.compute_last_times_s(read_s) < self.fetched_s
        limits_w = self._fetched_limits.select_limits_w(is_before_fetch)
        self.responses.record_readings(self._reported._replace(limits_w=limits_w), terms, read_s)
        self._update_device_changes()

    def find_block_holders(self) -> BoolArray:
        """Mark the homes whose fetched terms have not ended, also if they are unreachable."""
        if self._held_terms is self.no_terms:
            return np.zeros(len(self.fetched_s), np.bool_)
        return np.asarray((self._held_terms.end_s > self._context.now_s).any(axis=0))

    def update_terms(self, planned: BlockTerms, limits_w: Int32Array) -> None:
        """Expect `planned` at the homes that poll after the next round, inside `limits_w`."""
        self._sent_limits_w = limits_w
        if self._telemetry.fetched_blocks is None and (
            planned is self.no_terms or np.isnan(planned.end_s).all()
        ):
            self._terms, self._changes_w = create_terms(0, len(self.fetched_s)), self._changes_w[:0]
            return
        next_round_s = self._record.round_s + self._context.timing.renewal_s
        sent = self.sent_terms or self._held_terms
        following = select_terms(self._polls_s < next_round_s, sent, planned)
        following = following.clip_period(self._polls_s, np.inf)
        held = self._held_terms.clip_period(-np.inf, self._polls_s)
        self._terms = join_terms(self._previous_terms, held, following)
        held_count = len(self._terms.end_s) - len(following.list_used_rows())
        changes_w = (
            self.powers.compute_changes_w(self._terms.select_rows(np.s_[:held_count])),
            self.powers._replace(limits_w=limits_w).compute_changes_w(
                self._terms.select_rows(np.s_[held_count:])
            ),
        )
        self._held_row_count, self._next_round_s = held_count, next_round_s
        self._changes_w = np.concatenate(changes_w) * self.responses.gains
        self._ramps = create_ramps(self._terms, self._context.timing.margins.settle_s)

    def add_blocks(self, offers: Offers, forecast: Forecast) -> None:
        if len(self._changes_w) or self._inherited:
            times_s = self._context.now_s + compute_leads_s(self._context.timing)
            forecast.polled_w[:] = self._predict_cells_w(times_s)
            offers.committed_w[:] = self._compute_committed_w()
        self._fetched_limits.add_movement(
            forecast.expired_w, self.powers, self._sent_limits_w, self._fetch_leads_s
        )
        early_w = self._fetched_limits.estimate_early_polls_w(
            self.powers, self._sent_limits_w, self._is_leased
        )
        offers.unread_range_w[:] += split_by_side(early_w).astype(np.int64)
        # A plan counts expected reboots as possible lapses, so it errs towards too little.
        reboot_w = self.devices.sum_by_cell(self._lapse_change_w * self._expected_reboots)[:, None]
        forecast.low_w[:] += reboot_w.clip(max=0)
        forecast.high_w[:] += reboot_w.clip(min=0)

    def apply_blocks(self, preferred_w: Float32Array) -> None:
        """Move `preferred_w`, (homes of the shard,), as the terms in the newest telemetry do.

        A new head needs this before its first offers.
        """
        telemetry, homes, now_s = self._telemetry, self.devices.homes, self._context.now_s
        if telemetry.fetched_blocks is None:
            return
        terms = join_terms(self._read_fetched_terms(-np.inf, telemetry.fetched_expiry_s[homes]))
        if len(terms.start_s):
            load_w = telemetry.compute_expected_load_w()[homes]
            counted_w = load_w * telemetry.import_limit_includes_load[homes]
            powers = self.powers._replace(load_w=load_w, counted_load_w=counted_w)
            apply_active_terms(powers, terms, float(now_s), homes, preferred_w)

    def describe_held_blocks(self) -> HeldBlocks | None:
        """Return what a new head needs to estimate the homes whose gateway it cannot reach."""
        now_s, committed_w = self._context.now_s, self._compute_committed_w()
        if not committed_w.any():
            return None
        weights = np.abs(self._changes_w) * self._terms.find_active(now_s)
        held = self._held_terms
        end_s = np.fmax.reduce(held.end_s, initial=now_s) - now_s
        duration_s = float(weights.sum(axis=0) @ end_s / max(weights.sum(), 1))
        if not weights.any() and self._inherited and self._inherited_s:
            duration_s = self._inherited_s.expected_s + self._inherited.duration_s - now_s
        change_w, committed_w = np.rint(
            [self._predict_cells_w(np.array([now_s]))[:, 0], committed_w]
        )
        return HeldBlocks(
            self._context.create_log_time(),
            duration_s,
            change_w.astype(np.int32),
            committed_w.astype(np.int32),
        )

    def add_estimate(self, estimate: Estimate, time_s: float) -> None:
        """Add the change at `time_s`. A start or an end may be one interval early or late."""
        change_w = weigh_changes_w(self._ramps, self._changes_w, float(time_s))
        record, reachable = self._record, np.empty(len(change_w))
        reboots = kernels.Reboots(
            *(self.devices.start, self.devices.homes, self._is_leased),
            *(self._expected_reboots, self._reboot_probabilities, record.estimate_departures()),
            *(self._lapse_change_w, change_w, record.evidence.leases.lapse_range_w),
            record.observer_counts,
        )
        kernels.add_reboots(reboots, max(self._direct_home_count, 1), reachable, estimate)
        inherited_w, committed_w = self._compute_inherited_w(time_s)
        estimate.expected_w[:] += inherited_w
        estimate.common_w[:] += _span_outcomes_w(inherited_w, 0 * committed_w, committed_w)
        if len(self._changes_w):
            self._add_block_outcomes(estimate, time_s, change_w, reachable)
            self._add_unseen_fetches(estimate, time_s, change_w)
            self._add_unsent_terms(estimate, time_s, reachable)

    def _add_block_outcomes(
        self, estimate: Estimate, time_s: float, change_w: Float64Array, reachable: Float64Array
    ) -> None:
        homes = BlockHomes(
            *(self.devices.start, self._terms, self._changes_w, change_w),
            *(self.responses.gains, self.responses.is_verified, reachable),
        )
        lagged = self.powers._replace(limits_w=self._lagged.limits_w.astype(np.int32))
        variants = self._reported, *self.devices.list_hidden_extremes(self._reported), lagged
        times_s = float(time_s), float(self._context.timing.dispatch_interval_s)
        sums = sum_outcomes(self._ramps, homes, variants, times_s)
        estimate.expected_w[:] += sums.expected_w
        estimate.polled_w[:] += sums.reachable_w
        estimate.saturation_w2[:] += sums.independent_w2 + sums.timing_w2
        estimate.bias_w[:] += sums.common_w[:, None]
        estimate.bias_w[:] += _span_outcomes_w(sums.expected_w, sums.early_w, sums.late_w)
        # A span is two standard deviations.
        common_w, independent_w = sums.common_w.sum(), sums.independent_w2.sum() ** 0.5
        error_w = np.hypot(common_w, kernels.DEVIATION_COUNT * independent_w / 2)
        hidden_w = np.column_stack([sums.hidden_up_w, sums.hidden_down_w])
        estimate.hidden_w[:] += hidden_w
        estimate.polled_error_w[:] += (error_w * sums.common_w / max(common_w, 1))[:, None]
        estimate.polled_error_w[:] += _span_outcomes_w(sums.expected_w, sums.slow_w) + hidden_w

    def _add_unseen_fetches(
        self, estimate: Estimate, time_s: float, change_w: Float64Array
    ) -> None:
        """A home that seems offline may still fetch its gateway's last round."""
        homes = np.flatnonzero(~self._is_online)
        sent_w = self._compute_active_changes_w(self.sent_terms or self.no_terms, homes, time_s)
        for side, span_w in enumerate(split_by_side(sent_w - change_w[homes]).T):
            estimate.common_w[:, side] += np.bincount(
                self.devices.cells[homes], span_w, len(estimate.common_w)
            )

    def _add_unsent_terms(self, estimate: Estimate, time_s: float, reachable: Float64Array) -> None:
        """Add the change that planned terms make beyond that of the terms at the gateway."""
        homes = np.flatnonzero((self._polls_s >= self._next_round_s) & (self._polls_s < time_s))
        if not len(homes) or self._held_row_count == len(self._changes_w):
            return
        rows = np.s_[self._held_row_count :]
        terms = map_fields(lambda values: values[rows].take(homes, axis=1), self._terms)
        ramps = create_ramps(terms, self._ramps.settle_s)
        ramps = ramps._replace(has_limit=self._ramps.has_limit[homes])
        planned_w = weigh_changes_w(ramps, self._changes_w[rows].take(homes, axis=1), float(time_s))
        # Like the planned terms, those that have just ended still act while the devices settle.
        sent, times_s = self.sent_terms or self._held_terms, (time_s, time_s - ramps.settle_s)
        sent_w = np.array([self._compute_active_changes_w(sent, homes, each) for each in times_s])
        range_w = sent_w.min(axis=0, initial=0), sent_w.max(axis=0, initial=0)
        unsent_w = planned_w - planned_w.clip(*range_w)
        estimate.unsent_w[:] += np.bincount(
            self.devices.cells[homes], unsent_w * reachable[homes], len(estimate.unsent_w)
        )

    def _compute_active_changes_w(
        self, terms: BlockTerms, homes: Int64Array, time_s: float
    ) -> Float64Array:
        """Return the change that `terms` make at `time_s` in each of the columns `homes`."""
        terms = map_fields(lambda values: np.ascontiguousarray(values[:, homes]), terms)
        powers = map_fields(lambda values: values.take(homes, axis=-1), self.powers)
        return np.asarray((powers.compute_changes_w(terms) * terms.find_active(time_s)).sum(axis=0))

    def _compute_committed_w(self) -> Float64Array:
        """Return `Offers.committed_w`, from the largest change that each home may still make."""
        _, inherited_w = self._compute_inherited_w(self._context.now_s)
        if not len(self._changes_w):
            return np.asarray(inherited_w)
        changes_w = self._changes_w * (self._terms.end_s > self._context.now_s)
        highest_w, lowest_w = changes_w.max(axis=0, initial=0), changes_w.min(axis=0, initial=0)
        committed_w = self.devices.sum_by_cell(np.where(highest_w > -lowest_w, highest_w, lowest_w))
        return np.asarray(committed_w + inherited_w)

    def _update_device_changes(self) -> None:
        held, indices = join_terms(self._held_terms), self.devices.indices
        is_active = held.find_active(self._context.now_s)
        total_w = (self.powers.compute_changes_w(held) * is_active).sum(axis=0)
        changes_w = np.zeros(len(self.device_changes_w) + 1, np.int32)  # the last is for no device
        changes_w[indices[BATTERY]] = battery_w = np.nansum(held.battery_w * is_active, axis=0)
        changes_w[indices[EV_CHARGER]] = (total_w - battery_w).clip(min=0)
        changes_w[indices[SOLAR]] = (total_w - battery_w).clip(max=0)
        self.device_changes_w = changes_w[:-1]

    def _update_lagged_limits(self, now_s: float) -> None:
        """Under a block's limit, a new envelope moves the change as slowly as devices settle."""
        settle_s = max(self._context.timing.margins.settle_s, 1e-3)
        fraction = -np.expm1((self._lagged_s - now_s) / settle_s)
        times_s = float(now_s), float(settle_s)
        kernels.advance_lagged_limits(
            self._lagged, self.powers.limits_w, self.fetched_s, times_s, fraction
        )
        self._lagged_s = now_s

    def _update_sun_gains(self, rating_w: Int64Array, is_offering: BoolArray) -> None:
        """`rating_w` (cells,) is that of the solar systems whose sun moves the baseline."""
        direct_rating_w = self._record.weather.sums[:, IRRADIANCE, 1]
        self.sun_gains = rating_w / np.where(direct_rating_w, direct_rating_w, np.inf)
        read_s = self._telemetry.compute_reading_times_s().take(self._direct_homes)
        read_s = read_s.compress(is_offering.take(self._direct_homes) & np.isfinite(read_s))
        self.sun_read_s = float(read_s.mean()) if len(read_s) else self._context.now_s

    def _record_fetches(self) -> BoolArray:
        """Return the homes that have missed a poll, or are offline."""
        telemetry, status = self._telemetry, self._record.evidence.readings.status
        count, previous_s = len(self.fetched_s), self.fetched_s
        self.fetched_s, self._is_online = (
            np.empty(count),
            status.take(self.devices.homes) != OFFLINE,
        )
        has_fetched, is_overdue = np.empty((2, count), np.bool_)
        kernels.store_fetches(
            (self.devices.homes, self._is_online, self._is_leased),
            *(telemetry.fetched_s, previous_s),
            create_poll_times(self._context.timing, self._context.now_s),
            kernels.Fetches(
                self.fetched_s, self._polls_s, self._fetch_leads_s, has_fetched, is_overdue
            ),
        )
        new = np.flatnonzero(has_fetched)
        gaps_s = self.fetched_s[new] - previous_s[new]
        self._fetched_limits.record_limits(self.powers.limits_w, new, gaps_s)
        if self._held_terms is not self.no_terms:
            self._replace_terms(has_fetched)
        new = new[previous_s[new] > -np.inf]
        self._replaced_s[new] = self.fetched_s[new]
        if telemetry.fetched_blocks is not None:
            homes, now_s = self.devices.homes, self._context.now_s
            lapsed_s = np.where(status[homes] == LAPSED, now_s, np.inf)
            expiry_s = np.minimum(telemetry.fetched_expiry_s[homes], lapsed_s)
            self._held_terms = self._read_fetched_terms(self._replaced_s, expiry_s)
        return np.asarray(is_overdue)

    def _replace_terms(self, has_fetched: BoolArray) -> None:
        """Earlier terms are forgotten, so those that took over from them count as settled."""
        replaced = self._held_terms.clip_period(-np.inf, self.fetched_s)
        is_settled = replaced.start_s <= self._replaced_s
        is_settled &= self._previous_terms.find_active(self._replaced_s - 1e-3).any(axis=0)
        replaced.start_s[is_settled] = -np.inf
        self._previous_terms = select_terms(has_fetched, replaced, self._previous_terms)

    def _read_fetched_terms(
        self, from_s: Float64Array | float, until_s: Float64Array
    ) -> BlockTerms:
        if (blocks := self._telemetry.fetched_blocks) is None:
            return self.no_terms
        terms = BlockTerms(*blocks.take(self.devices.homes, axis=2))
        return terms.clip_period(from_s, until_s)

    def _predict_cells_w(self, times_s: Float64Array) -> Float64Array:
        change_w = forecast_cells_w(self._ramps, self._changes_w, self.devices.start, times_s)
        change_w += np.column_stack([self._compute_inherited_w(each)[0] for each in times_s])
        return change_w

    def _compute_inherited_w(self, time_s: float) -> Float64Array:
        """Return the expected and the largest change, by cell, of homes with no known fetch."""
        held, logged = self._inherited, self._inherited_s
        timing = self._context.timing
        lifetime_s = timing.target_validity_s + timing.compute_lifetime_s(self._class)
        if not (held and logged and time_s < logged.latest_s + lifetime_s):
            return np.zeros((2, len(self._telemetry.home_counts)))
        fractions = count_marked(np.isinf(self.fetched_s), self.devices.start) / np.diff(
            self.devices.start
        ).clip(1)
        is_active = time_s < logged.expected_s + held.duration_s
        return np.asarray(fractions * [held.change_w * is_active, held.committed_w])


def _span_outcomes_w(expected_w: Float64Array, *outcomes_w: Float64Array) -> Float64Array:
    """Return how far `outcomes_w` reach above and below `expected_w`, in shape (rows, 2)."""
    return np.asarray(np.max([split_by_side(each - expected_w) for each in outcomes_w], axis=0))
