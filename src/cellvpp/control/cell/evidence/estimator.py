"""Turns the evidence on a shard's homes into an estimate per cell. It changes no evidence."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.evidence.arrays import ACKNOWLEDGED, TIMED_OUT, UNACKNOWLEDGED, Commands
from cellvpp.control.cell.evidence.record import EvidenceRecord
from cellvpp.control.cell.evidence.weather import DEFAULT_EXPORT
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.estimation.spans import Holders, estimate_holders, forecast_holders
from cellvpp.market.offers import (
    DOWN,
    EXPIRY_BIN_COUNT,
    UP,
    Offers,
    compute_baseline_range_w,
    sum_spans,
)
from cellvpp.numerics.arrays import BoolArray, Float64Array, Int32Array, Int64Array
from cellvpp.numerics.compiler import borrowing_kernel
from cellvpp.numerics.vectorisation import get_span
from cellvpp.protocol.forecast import Estimate, Forecast, compute_leads_s
from cellvpp.protocol.gateway_frames import LAPSED, OFFLINE
from cellvpp.protocol.timing import Timing

_LOAD_ERROR: Final = 0.5  # relative, of the sum of many loads without a reading
_UNKNOWN_LOAD_W: Final = 2000  # the largest mean of loads that have no estimate
_COMMON_LOAD_ERROR: Final = 0.2  # by which the loads of many offline homes may move together


class Answers(NamedTuple):
    """How the homes have answered the newest setpoints. Sums have shape (cells,)."""

    is_reachable: BoolArray  # (homes,) it offers, and has acknowledged them or still may
    is_addressed: BoolArray
    reachable_count: Int64Array
    unacknowledged_count: Int64Array  # among those
    reachable_w: Int64Array  # what those homes have acknowledged, or else were sent
    confirmed_w: Int64Array
    unacknowledged_w: Int64Array


class HomeEstimator:
    def __init__(
        self,
        record: EvidenceRecord,
        telemetry: TelemetryStore,
        is_polled: BoolArray,
        timing: Timing,
    ) -> None:
        self._record, self._telemetry = record, telemetry
        self._is_polled, self._timing = is_polled, timing

    def complete_offers(self, offers: Offers, now_s: float) -> Forecast:
        """Add the unreachable homes to `offers`, which cover the others.

        Such a home's baseline is its export on its defaults, less its lapse change. Without a
        recent reading of its own, that export is its neighbours'.
        """
        telemetry, leases = self._telemetry, self._record.evidence.leases
        weather = self._record.weather
        cell_count, leased_counts = len(telemetry.home_counts), offers.leased_home_count
        holders, own_w = self._list_holders(
            ~self._record.is_offering, self._record.is_offering, now_s
        )
        times_s = now_s + compute_leads_s(self._timing)
        # Link delays differ between homes, so no plan assumes that all leases end that early.
        earliest_s = holders.earliest_expiry_s + self._record.compute_status_delay_s()
        np.minimum(earliest_s, holders.expected_expiry_s, out=holders.earliest_expiry_s)
        forecast = forecast_holders(holders, cell_count, self._timing, times_s)
        self._add_slow_homes(forecast, now_s)
        unreachable_counts, mean = (
            telemetry.home_counts - leased_counts,
            self._record.default_export_w,
        )
        offers.weather_sums[:], outside_w = weather.sums, weather.surroundings[DEFAULT_EXPORT]
        # A few homes do not represent many, unless no earlier mean is known.
        is_sample = (leased_counts**2 >= unreachable_counts) | ~mean.is_known
        sums_w = (offers.baseline_w + offers.lapse_change_w) * is_sample
        mean.update_values(sums_w, leased_counts * is_sample, outside_w)
        if leased_counts.any() or len(holders.rows):
            excess_w = np.nan_to_num(own_w - mean.values[holders.rows])
            export_w = unreachable_counts * mean.values + np.bincount(
                holders.rows, excess_w, cell_count
            )
            offers.baseline_w[:] += export_w.astype(np.int64)
        else:
            offers.unknown_home_count[:] = unreachable_counts
        change_w = np.bincount(holders.rows, holders.lapse_change_w, cell_count).astype(np.int64)
        offers.baseline_w[:] -= change_w
        offers.fallback_w[:] = forecast.fallback_w[:, 0]
        offers.unreachable_lapse_change_w[:] = change_w - offers.fallback_w
        offers.lapse_change_w[:] += offers.unreachable_lapse_change_w
        self._bin_pending_lapses(offers, holders, now_s)
        is_recent = self._find_recent(now_s)
        for side, range_w in enumerate(leases.lapse_range_w):
            offers.lapse_range_w[:, side] = sum_spans(
                range_w * is_recent, telemetry.table.home_start
            )
        offers.sun_range_w[:] = weather.compute_sun_range_w(self._record.evidence.readings)
        is_unobserved = (self._record.observer_counts == 0)[:, None]
        offers.unobserved_range_w[:] = offers.sun_range_w * is_unobserved
        offers.unobserved_baseline_w[:] = compute_baseline_range_w(offers) * is_unobserved
        self._add_unread_power(offers)
        return forecast

    def estimate_leased_w(
        self, is_offline: BoolArray, max_counts: Int64Array, now_s: float
    ) -> Float64Array:
        """Return the export that live leases add to the defaults of each cell's offline homes.

        If a cell has only `max_counts` left, the homes with the newest leases have returned.
        """
        telemetry, is_offering = self._telemetry, self._record.is_offering
        is_listed, cell_count = is_offline & ~is_offering, len(max_counts)
        has_returns = telemetry.count_homes(is_listed) > max_counts
        homes = np.flatnonzero(is_listed & telemetry.expand_to_homes(has_returns))
        cells, expiry_s = telemetry.find_cells(homes), self._record.evidence.leases.latest_expiry_s
        ranks = np.arange(len(homes)) - cells.searchsorted(cells)
        is_listed[homes[np.lexsort((expiry_s[homes], cells))]] = ranks < max_counts[cells]
        holders, _ = self._list_holders(is_listed, is_offering, now_s)
        forecast = forecast_holders(holders, cell_count, self._timing, np.array([now_s]))
        change_w = np.bincount(holders.rows, holders.lapse_change_w, cell_count)
        return np.asarray(forecast.fallback_w[:, 0] - change_w)

    def estimate_homes(self, is_listed: BoolArray, now_s: float) -> Estimate:
        """Return the present change of the homes `is_listed`, as if all were unreachable."""
        holders, _ = self._list_holders(is_listed, ~is_listed, now_s)
        return estimate_holders(holders, len(self._telemetry.home_counts), self._timing, now_s)

    def sum_answers(self, is_addressed: BoolArray) -> Answers:
        """Homes outside the cells `is_addressed` keep older setpoints, so they are unreachable."""
        record, home_start = self._record, self._telemetry.table.home_start
        is_reachable = record.is_offering & self._telemetry.expand_to_homes(is_addressed)
        answers = Answers(is_reachable, is_addressed, *np.zeros((5, len(is_addressed)), np.int64))
        _sum_answers(home_start, record.evidence.commands, answers)
        return answers

    def sum_stranded_w(self, expiry_s: float, members: BoolArray) -> int:
        """Sum the setpoints until `expiry_s` that homes may hold although they no longer offer."""
        commands = self._record.evidence.commands
        homes = np.flatnonzero(members > self._record.is_offering)
        homes = homes[commands.sent_expiry_s[homes] >= expiry_s]
        return int(commands.low_w[homes].sum() + commands.high_w[homes].sum())

    def estimate_unreachable(
        self, answers: Answers, now_s: float, end_s: float, members: BoolArray | bool = True
    ) -> Estimate:
        """A reachable home may lapse too, if it reports so or its leases arrive too late."""
        record, is_reachable = self._record, answers.is_reachable
        may_lapse = self._find_late_leases() | (record.evidence.readings.status == LAPSED)
        may_lapse |= self._find_expiring_before_poll(is_reachable, now_s, end_s)
        is_listed = (~is_reachable | may_lapse) & self._find_recent(now_s) & members
        holders, _ = self._list_holders(is_listed, is_reachable, now_s)
        # A home that has timed out is offline, although no telemetry has said so yet.
        has_timed_out = record.evidence.commands.state[is_listed] == TIMED_OUT
        has_timed_out &= record.is_offering[is_listed] & answers.is_addressed[holders.rows]
        holders.may_have_rebooted[has_timed_out] = True
        # After its expected lapse, only its own link's delay can keep a home on its lease.
        settled_s = end_s - holders.expected_expiry_s - self._timing.margins.settle_s
        is_independent = (settled_s > 0) & (settled_s < record.compute_status_delay_s())
        holders.is_common[is_independent & holders.may_have_rebooted] = False
        estimate = estimate_holders(holders, len(self._telemetry.home_counts), self._timing, end_s)
        # A load moves the baseline of a lapsed home, but not the export that its default limits.
        is_limited = (holders.lapse_change_w < 0) & (holders.common_weather < 1)
        is_limited &= holders.is_common & holders.may_have_rebooted
        is_limited |= (
            record.find_gateway_dependents(np.flatnonzero(is_listed)) & holders.may_have_rebooted
        )
        load_w = record.evidence.readings.load_w[is_listed] * is_limited
        sums_w = np.bincount(holders.rows, load_w, len(estimate.common_w))
        estimate.common_w[:] += _COMMON_LOAD_ERROR * sums_w[:, None]
        estimate.expected_w[:] += (unreported_w := self._estimate_unreported_w(now_s))
        estimate.fallback_w[:] += unreported_w
        return estimate

    def estimate_failing_w(self, now_s: float) -> Float64Array:
        """Return the change from the lapses that each cell's failing homes have reported."""
        if (is_failing := self._record.series.is_failing).any():
            return self.estimate_homes(is_failing, now_s).fallback_w
        return np.zeros(len(self._telemetry.home_counts))

    def _find_late_leases(self) -> BoolArray:
        """Mark the homes whose lease may end before the next one arrives."""
        record = self._record
        due_s: Float64Array | float = record.round_s + self._timing.renewal_s
        if record.link_delay_s:  # a home's round trip is at most twice the age of its reading
            due_s = record.round_s + self._telemetry.reading_age_ms.clip(0) * ~self._is_polled / 500
        return np.asarray(record.evidence.leases.latest_expiry_s < due_s)

    def _add_slow_homes(self, forecast: Forecast, now_s: float) -> None:
        """Add the lapses that no status shows. A plan also allows for late leases."""
        unreported_w = self._estimate_unreported_w(now_s)
        for steps_w in (forecast.fallback_w, forecast.low_w, forecast.high_w):
            steps_w += unreported_w[:, None]
        is_late = self._record.is_offering & self._find_late_leases()
        if self._record.link_delay_s and is_late.any():
            holders, _ = self._list_holders(is_late, is_late, now_s)
            change_w = np.bincount(holders.rows, holders.lapse_change_w, len(unreported_w))[:, None]
            forecast.low_w[:] += change_w.clip(max=0)
            forecast.high_w[:] += change_w.clip(min=0)

    def _estimate_unreported_w(self, now_s: float) -> Float64Array:
        return self._record.series.unreported_ratio * self.estimate_failing_w(now_s)

    def _add_unread_power(self, offers: Offers) -> None:
        """Bound the loads that online homes do not read, and the weather since polled homes did."""
        telemetry, readings = self._telemetry, self._record.evidence.readings
        homes = np.flatnonzero((readings.status != OFFLINE) > telemetry.has_load_reading)
        cells, load_w = telemetry.find_cells(homes), readings.load_w[homes]
        error_w = _LOAD_ERROR * load_w
        for side, range_w in ((UP, error_w), (DOWN, np.where(load_w, error_w, _UNKNOWN_LOAD_W))):
            offers.unread_range_w[:, side] = np.bincount(cells, range_w, len(offers.baseline_w))
        if self._timing.polled:
            stale_w = self._record.weather.estimate_stale_power_w()
            offers.unread_range_w[:] += stale_w.astype(np.int64)[:, None]

    def _find_expiring_before_poll(
        self, is_reachable: BoolArray, now_s: float, end_s: float
    ) -> BoolArray:
        """Mark the reachable polled homes whose leases end before `end_s` and their next poll."""
        telemetry, is_expiring = self._telemetry, is_reachable & self._is_polled
        if len(homes := np.flatnonzero(is_expiring)):
            fetched_s, expiry_s = telemetry.fetched_s[homes], telemetry.fetched_expiry_s[homes]
            due_s = np.minimum(self._timing.predict_polls_s(fetched_s, now_s), end_s)
            # A fetch of unknown time or duration has `expiry_s == fetched_s`.
            is_expiring[homes] = (fetched_s < expiry_s) & (expiry_s < due_s)
        return is_expiring

    def _bin_pending_lapses(self, offers: Offers, holders: Holders, now_s: float) -> None:
        """The first bin also has the rest of lapses in progress. A longer polled lease has none."""
        bin_s = self._timing.longest_envelope_lease_s / EXPIRY_BIN_COUNT
        bins = (np.ceil((holders.latest_expiry_s - now_s) / bin_s) - 1).clip(0, EXPIRY_BIN_COUNT)
        change_w = np.zeros((len(offers.fallback_w), EXPIRY_BIN_COUNT + 1))
        np.add.at(change_w, (holders.rows, bins.astype(np.int64)), holders.lapse_change_w)
        change_w[:, 0] -= offers.fallback_w
        offers.pending_lapse_w[:] = change_w[:, :-1]

    def _find_recent(self, now_s: float) -> BoolArray:
        """Mark the homes whose baseline may still differ from their default."""
        expiry_s = self._record.evidence.leases.latest_expiry_s
        return expiry_s > now_s - self._timing.baseline_memory_s

    def _list_holders(
        self, is_listed: BoolArray, is_reachable: BoolArray, now_s: float
    ) -> tuple[Holders, Float64Array]:
        """Also return each holder's export on its defaults, or NaN if it has no reading.

        The setpoints of a reachable home are left to the tracker.
        """
        record, telemetry, timing = self._record, self._telemetry, self._timing
        commands, leases, readings, is_common = evidence = record.evidence
        homes = np.flatnonzero(is_listed & self._find_recent(now_s))
        cells, status = telemetry.find_cells(homes), readings.status[homes]
        is_offering, weights = record.is_offering[homes], 1.0 - is_reachable[homes]
        online_counts = self._record.observer_counts
        # An online home can accept a lease at any time, even if it has refused the last one.
        return_s = np.where(is_offering, now_s, now_s + timing.baseline_memory_s)
        if len(polled := np.flatnonzero(self._is_polled[homes])):
            return_s[polled] = timing.predict_polls_s(telemetry.fetched_s[homes[polled]], now_s)
        is_deferred = record.returns.due_s[homes] > -np.inf
        is_lapsed = (status == LAPSED) | (telemetry.status[homes] == LAPSED)
        is_awaiting = (status == LAPSED) & ~is_offering & ~self._is_polled[homes]
        is_awaiting &= ~(record.series.is_failing[homes] | is_deferred)
        return_s[is_deferred] = record.returns.due_s[homes[is_deferred]]
        leased_w, default_w = record.weather.estimate_powers_w(evidence, homes, cells)
        # These may all have lost their gateway, which ends their leases at once.
        is_dependent = record.find_gateway_dependents(homes) & ~is_reachable[homes]
        is_dependent &= (status == OFFLINE) | is_offering
        holders = Holders(
            rows=cells,
            setpoint_w=commands.held_w[homes] * weights,
            setpoint_expiry_s=commands.held_expiry_s[homes],
            low_w=commands.low_w[homes] * weights,
            high_w=commands.high_w[homes] * weights,
            range_expiry_s=commands.sent_expiry_s[homes],
            lapse_change_w=default_w - leased_w,
            lapse_low_w=-leases.lapse_range_w[DOWN, homes].astype(np.float64),
            lapse_high_w=leases.lapse_range_w[UP, homes].astype(np.float64),
            earliest_expiry_s=np.minimum(
                leases.earliest_expiry_s[homes], np.where(weights, np.inf, now_s)
            ),
            expected_expiry_s=leases.expected_expiry_s[homes],
            latest_expiry_s=leases.latest_expiry_s[homes],
            return_s=np.where(is_lapsed | is_reachable[homes], return_s, np.inf),
            # The rule of succession: the chance of weather that none of its neighbours has.
            common_weather=np.where(is_dependent, 1, 1 / (1 + online_counts[cells])),
            is_common=is_common[homes] | is_offering | (online_counts[cells] == 0),
            may_have_rebooted=(status == OFFLINE) | is_dependent,
            is_awaiting_lease=is_awaiting,
        )
        return holders, np.where(record.has_reading[homes], default_w, np.nan)


@borrowing_kernel
def _sum_answers(home_start: Int32Array, commands: Commands, answers: Answers) -> None:
    """Fill the sums of `answers`, and clear `is_reachable` where the state contradicts it."""
    for cell, is_addressed in enumerate(answers.is_addressed):
        count = unacknowledged_count = reachable_w = confirmed_w = total_w = 0
        for home in get_span(home_start, cell):
            state, held_w, sent_w = (
                commands.state[home],
                commands.held_w[home],
                commands.sent_w[home],
            )
            is_reachable = answers.is_reachable[home] & (state >= UNACKNOWLEDGED)
            answers.is_reachable[home] = is_reachable
            change_w = held_w if state == ACKNOWLEDGED else sent_w
            count += is_reachable
            unacknowledged_count += state == UNACKNOWLEDGED
            reachable_w += change_w * is_reachable
            confirmed_w += change_w * (state == ACKNOWLEDGED)
            total_w += change_w
        if is_addressed:
            answers.reachable_count[cell], answers.reachable_w[cell] = count, reachable_w
            answers.unacknowledged_count[cell] = unacknowledged_count
            answers.confirmed_w[cell] = confirmed_w
            answers.unacknowledged_w[cell] = total_w - confirmed_w
