"""A cell head's estimate of its shard's homes."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import (
    EXPORT,
    KIND_COUNT,
    MAX_HOME_POWER_W,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.compiler import borrowing_kernel
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.estimation.acknowledgements import (
    Allowances,
    Answers,
    ReportedLeases,
    SentSetpoints,
    Tally,
    record_allowances,
    record_answers,
    tally_acknowledgement,
)
from cellvpp.control.estimation.digest import (
    create_digest,
    divide_lapse_change_w,
    expand_digest,
    has_changed,
)
from cellvpp.control.estimation.unacknowledged import HomeSetpoints, UnacknowledgedSetpoints
from cellvpp.control.estimation.unconfirmed_rounds import UnconfirmedRounds
from cellvpp.control.estimation.weather import LapseModel, NeighbourMean
from cellvpp.control.shard_model import ShardModel
from cellvpp.leases.extension import compute_extensions_s
from cellvpp.market import offers as column
from cellvpp.market.devices import DeviceRanges
from cellvpp.market.flexibility import Flexibility, HomeLimits
from cellvpp.market.shortfall import PlanTerms
from cellvpp.model.gateway_scope import GatewayScope
from cellvpp.protocol import forecast
from cellvpp.protocol.entries import HomeDigest
from cellvpp.protocol.gateway_frames import LEASED, NO_ANSWER, OFFLINE
from cellvpp.protocol.messages import ESTIMATE, OUTCOME_COLUMN_COUNT
from cellvpp.protocol.timing import Timing

_MAX_UNCONFIRMED_ROUND_COUNT: Final = 1.5  # above which a home is lagging
_STATUS_DELAY: Final = 2.5  # in renewal periods, until a gateway with slow links reports a cut


class RoundState(NamedTuple):
    """A shard's homes after a round of envelopes. Those that do not offer are unreachable."""

    limits: HomeLimits
    flexibility: Flexibility
    powers: DeviceRanges
    lease_expiry_s: Float64Array  # (homes,) -inf before this head's first lease
    is_lapsed: BoolArray  # (homes,) by its own telemetry
    lease_lag_s: Float64Array  # (homes,) from the lease that it has reported to the newest round
    fetched_s: Float64Array  # (homes,) a polled home's last fetch, or -inf; empty without any


class HomeEstimator:
    """The only writer of the per-home state. `forecast_w` is replaced rather than changed."""

    def __init__(self, shard: ShardModel, timing: Timing, state: CellState, now_s: float) -> None:
        self._table, self._timing, ratings = shard.devices, timing, shard.grid.homes
        self._home_counts = np.diff(self._table.home_start)
        home_count, cell_count = len(ratings.solar_w), len(self._home_counts)
        self._solar_w = ratings.solar_w
        solar_counts = np.diff(self._table.band_start)[SOLAR::KIND_COUNT]
        extension_s = compute_extensions_s(solar_counts, timing.lease_extension_s)
        self._cell_lease_s = timing.envelope_lease_s + extension_s
        up_w = 2 * ratings.battery_w + ratings.ev_charger_w
        rated_w = np.minimum([up_w, up_w + ratings.solar_w], MAX_HOME_POWER_W).astype(np.int32)
        self._allowances = Allowances(np.zeros_like(rated_w), rated_w)
        self._work_w = np.empty((2, self._home_counts.max()), np.int32)
        self._holders = forecast.create_holders(home_count)
        self._reported = ReportedLeases(
            np.full(home_count, np.inf),
            shard.register.is_polled,
            _MAX_UNCONFIRMED_ROUND_COUNT * timing.renewal_s,
        )
        self._lapse_model = LapseModel(self._table, ratings.solar_w)
        self.unconfirmed = UnconfirmedRounds(
            self._holders.lapse_change_w, self._lapse_model.margin_w
        )
        self._default_export_w = NeighbourMean(cell_count)
        self._is_offering: BoolArray = np.zeros(home_count, np.bool_)
        self._is_reachable = self._is_offering  # and not delayed
        self._was_ever_reachable = np.zeros(home_count, np.bool_)
        # By gateway, with their expiry. They are stored later, off the critical path.
        self._pending_answers: dict[int | None, tuple[Answers, float]] = {}
        self._has_incomplete_answers = False  # among those pending
        self._unacknowledged: dict[int, tuple[SentSetpoints, Int64Array]] = {}  # with its homes
        self._awaiting_readings: dict[int, UnacknowledgedSetpoints] = {}  # once they are stored
        self._has_slow_links: dict[int, bool] = {}  # as of its newest acknowledgement
        self._pending_setpoints_w: Int32Array | None = None  # if they have an allowance
        self._dispatch_horizon: forecast.Horizon | None = None
        self._terms = PlanTerms()
        self._returned_fallback_w = np.zeros(cell_count, np.int64)  # in the newest round with any
        self._started_s = self._updated_s = self._returned_s = now_s
        self._inherited_digest = self._logged_digest = self._digest = state.digest
        if state.digest:
            mean_w = state.digest.default_export_w / np.maximum(self._home_counts, 1)
            self._default_export_w.restore_values(mean_w)
        if state.shares and state.shares.offered_w is not None:
            self._inherit_setpoints(state.shares.offered_w, state.shares.added_homes)
        self.forecast_w = self._compute_forecast(np.zeros(0, np.int64))
        # (cells,) the change that the newest plan assumed of homes that have since returned. For
        # an absolute target, it also undoes what new envelopes have done to the baseline.
        self.share_correction_w = np.zeros(cell_count, np.int64)

    def get_lease_expiries_s(self, homes: slice) -> Float64Array:
        """Return the expiry of the last lease that each of `homes` was sent."""
        return self._holders.sent_lease_expiry_s[homes]

    def record_round(self, state: RoundState, totals: Int64Array, now_s: float) -> None:
        """Update the forecast, and add the unreachable homes to the cells' offer `totals`."""
        self._store_answers()
        self._updated_s, is_reachable = now_s, state.limits.is_offering.copy()
        is_reachable[self._find_delayed_homes(state)] = False
        returned = np.flatnonzero(is_reachable & ~self._is_offering)
        if now_s > self._returned_s + self._timing.offer_validity_s:
            self._returned_fallback_w[:] = 0
        if len(returned):
            self._returned_s = now_s
            horizon = forecast.create_plan_horizon(self._timing, now_s, 0)
            self._returned_fallback_w = self._sum_estimates(returned, horizon)[:, forecast.FALLBACK]
        if self._dispatch_horizon:
            self.share_correction_w += self._sum_offsets(returned, self._dispatch_horizon)
            if self._terms.is_absolute:
                self.share_correction_w -= self._sum_baseline_changes(
                    state, np.flatnonzero(is_reachable), self._dispatch_horizon
                )
        has_slow_links = any(self._has_slow_links.values())
        self.unconfirmed.status_delay_s = has_slow_links * _STATUS_DELAY * self._timing.renewal_s
        self.unconfirmed.record_round(is_reachable, state.flexibility.lapse_change_w, now_s)
        self._record_leases(state, is_reachable)
        homes = np.flatnonzero(~state.limits.is_offering)
        # Gateways answer a new head one by one, so the set that the digest describes can shrink.
        if self._inherited_digest and now_s < self._started_s + self._timing.offer_validity_s:
            self._inherit_leases(self._inherited_digest)
        self._follow_weather(state, homes)
        expiry_s = self._holders.sent_lease_expiry_s[homes] + self._timing.baseline_memory_s
        recent = homes[expiry_s > now_s]
        self.forecast_w = self._compute_forecast(recent)
        self._add_baselines(homes, recent, totals)

    def start_dispatch(self, terms: PlanTerms, now_s: float) -> forecast.Horizon:
        """Return the horizon of a new dispatch. The same lapses are certain as in its plan."""
        self.store_incomplete_answers()
        self.clear_share_correction()
        self._terms = terms
        step = int(forecast.find_forecast_steps(self._timing, np.array(now_s - self._updated_s)))
        self._dispatch_horizon = forecast.create_plan_horizon(self._timing, self._updated_s, step)
        if terms.fallback_w is not None and (returned_w := self._returned_fallback_w.sum()):
            # The plan may be older than the round in which those homes returned.
            missing_w = terms.fallback_w - self.forecast_w[:, step, forecast.FALLBACK].sum()
            fraction = min(max(missing_w / returned_w, 0), 1)
            self.share_correction_w[:] = fraction * self._returned_fallback_w
        horizon = forecast.create_report_horizon(self._timing, now_s)
        return horizon._replace(start_s=self._dispatch_horizon.start_s)

    def clear_share_correction(self) -> None:
        self.share_correction_w[:] = 0

    def tally_answers(
        self, sent: SentSetpoints, gateway: GatewayScope, confirmed_w: Int32Array, is_waiting: bool
    ) -> Tally:
        answers, cell_count = Answers(confirmed_w, gateway.home_indices), gateway.lengths["cells"]
        if (
            sent.has_allowance
            or self.unconfirmed.error_w is not None
            or not sent.is_offering.all()
            or NO_ANSWER in confirmed_w
        ):
            self._prepare_incomplete_answers()
        self._pending_answers[gateway.id] = answers, sent.expiry_s
        self._unacknowledged.pop(gateway.id, None)
        self._awaiting_readings.pop(gateway.id, None)
        self._has_slow_links[gateway.id] = is_waiting
        if sent.has_allowance:
            self._pending_setpoints_w = sent.setpoints_w
        tally = Tally(
            np.zeros((cell_count, OUTCOME_COLUMN_COUNT), np.int64), np.empty(cell_count, np.bool_)
        )
        state = self._table, self._holders, self._allowances, self._reported
        homes = gateway.home_start, sent.is_offering[gateway.homes]
        tally_acknowledgement(*state, sent, answers, *homes, is_waiting, tally, self._work_w)
        if (error_w := self.unconfirmed.error_w) is not None:
            self._widen_ranges(tally, gateway, error_w, sent.horizon)
        return tally

    def record_missing_acknowledgement(self, sent: SentSetpoints, gateway: GatewayScope) -> None:
        """Count `sent` in later estimates, unless `tally_answers` for `gateway` comes first."""
        self._prepare_incomplete_answers()
        self._unacknowledged[gateway.id] = sent, gateway.home_indices

    def needs_readings(self) -> bool:
        """Return whether `record_telemetry` needs the homes' net export."""
        return bool(self._unacknowledged or self._awaiting_readings)

    def record_telemetry(
        self, gateway_id: int, telemetry: TelemetryStore, baseline_w: Int32Array, now_s: float
    ) -> None:
        """Decide which of the gateway's unconfirmed rounds and setpoints are in force."""
        scope = telemetry.gateways[gateway_id].homes
        self.unconfirmed.record_telemetry(scope, telemetry.status[scope] != OFFLINE, now_s)
        if gateway_id in self._unacknowledged:
            self._store_answers()
        if setpoints := self._awaiting_readings.get(gateway_id):
            homes = setpoints.homes
            export_w = telemetry.net_export_w[homes].astype(np.float64)
            is_known = (export_w != UNKNOWN) & (telemetry.status[homes] == LEASED)
            is_known &= ~self._reported.is_polled[homes]  # their readings can precede the frame
            change_w = np.where(is_known, export_w - baseline_w[homes], np.nan)
            setpoints.record_readings(change_w, now_s)

    def pop_changed_digest(self) -> HomeDigest | None:
        """Return the newest digest if it must be logged."""
        if self._digest and has_changed(self._digest, self._logged_digest):
            self._logged_digest = self._digest
            return self._digest
        return None

    def store_incomplete_answers(self) -> None:
        """Complete answers can wait, because the next complete ones replace them entirely."""
        if self._has_incomplete_answers:
            self._store_answers()

    def _prepare_incomplete_answers(self) -> None:
        """Store any complete answers, because a home that does not answer keeps its last."""
        if not self._has_incomplete_answers:
            self._store_answers()
        self._has_incomplete_answers = True

    def _store_answers(self) -> None:
        self._has_incomplete_answers = False
        while self._pending_answers:
            _, answers = self._pending_answers.popitem()
            record_answers(self._holders, self._allowances, self._reported, *answers)
        if self._pending_setpoints_w is not None:
            record_allowances(
                self._table, self._allowances, self._pending_setpoints_w, self._work_w[0]
            )
            self._pending_setpoints_w = None
        while self._unacknowledged:
            gateway_id, (sent, homes) = self._unacknowledged.popitem()
            if len(homes := homes[sent.is_offering[homes]]):
                sent_w = np.bincount(self._table.home, sent.offered_w, len(sent.is_offering))[homes]
                new = HomeSetpoints(sent_w.astype(np.int32), np.full(len(homes), sent.expiry_s))
                self._awaiting_readings[gateway_id] = UnacknowledgedSetpoints(
                    self._holders, homes, new, sent.horizon.start_s
                )

    def _widen_ranges(
        self, tally: Tally, gateway: GatewayScope, error_w: Int32Array, horizon: forecast.Horizon
    ) -> None:
        """Add `error_w` of the homes whose lapse may count in the interval."""
        may_count = self._holders.confirmed_lease_expiry_s < horizon.latest_end_s
        may_count &= self._holders.sent_lease_expiry_s + horizon.baseline_memory_s > horizon.start_s
        cell_w = np.add.reduceat((error_w * may_count)[gateway.homes], gateway.home_start[:-1])
        tally.power_w[:, ESTIMATE][:, [forecast.LOW, forecast.HIGH]] += np.outer(cell_w, (-1, 1))

    def _find_delayed_homes(self, state: RoundState) -> Int64Array:
        """Return the offering homes whose telemetry is so late that its lease has since ended."""
        if not any(self._has_slow_links.values()):
            return np.zeros(0, np.int64)
        timing = self._timing
        # A home that has stayed in contact may hold the next lease, and be settling inside it.
        margin_s = (timing.renewal_s / 2 + timing.margins.settle_s) * self._is_reachable
        margin_s += timing.retry_s  # lags are multiples of `renewal_s`, apart from this jitter
        reports_lease = state.limits.is_offering & ~(state.is_lapsed | self._reported.is_polled)
        lease_s = self._cell_lease_s.repeat(self._home_counts)
        return np.flatnonzero(reports_lease & (state.lease_lag_s > lease_s + margin_s))

    def _record_leases(self, state: RoundState, is_reachable: BoolArray) -> None:
        inherited_s = (self._started_s + self._cell_lease_s).repeat(self._home_counts)
        expiry_s = np.where(state.lease_expiry_s > -np.inf, state.lease_expiry_s, inherited_s)
        _store_leases(self._holders, state, is_reachable, expiry_s, self._reported, self._updated_s)
        self._is_offering, self._is_reachable = state.limits.is_offering, is_reachable
        self._was_ever_reachable |= state.limits.is_offering
        if self._timing.polled and len(state.fetched_s):
            self._predict_returns(state, self._timing.polled.renewal_s)

    def _predict_returns(self, state: RoundState, poll_interval_s: float) -> None:
        """A lapsed polled home fetches its lease at its next poll, in phase with its last."""
        now_s, renewal_s, return_s = self._updated_s, self._timing.renewal_s, self._holders.return_s
        is_waiting = self._reported.is_polled & state.is_lapsed & (state.lease_expiry_s > now_s)
        return_s[~is_waiting] = np.inf
        homes = np.flatnonzero(is_waiting & (return_s == np.inf))
        age_s = np.nan_to_num(now_s - state.fetched_s[homes], posinf=renewal_s / 2)
        return_s[homes] = now_s + poll_interval_s - age_s % poll_interval_s
        return_s[return_s < now_s - renewal_s] += poll_interval_s

    def _inherit_setpoints(self, offered_w: Int32Array, added_homes: Int32Array | None) -> None:
        """Assume that the previous head's last dispatch has just started."""
        was_present = np.ones(len(self._solar_w), np.int32)
        if added_homes is not None:
            was_present[added_homes] = 0
        counts = self._sum_by_cell(np.arange(len(was_present)), was_present).clip(1)
        setpoint_w = (offered_w // counts).astype(np.int32).repeat(self._home_counts) * was_present
        answers = Answers(setpoint_w, np.arange(len(setpoint_w)))
        self._pending_answers[None] = answers, self._started_s + self._timing.target_validity_s

    def _inherit_leases(self, digest: HomeDigest) -> None:
        """Continue the previous head's estimate. The time since it logged it counts as zero."""
        homes = np.flatnonzero(~self._was_ever_reachable)
        change_w = divide_lapse_change_w(digest, self._home_counts, self._solar_w)
        cells, holders = self._find_cells(homes), self._holders
        lease_s = self._cell_lease_s.repeat(self._home_counts)
        expand_digest(digest, holders, homes, cells, change_w, self._started_s, lease_s)
        self._lapse_model.restore_homes(homes, self._holders.lapse_change_w[homes])

    def _follow_weather(self, state: RoundState, homes: Int64Array) -> None:
        self._lapse_model.record_telemetry(state.limits, state.powers, state.flexibility.surplus_w)
        self._holders.lapse_change_w[homes] += self._lapse_model.apply_weather(
            homes, self._find_cells(homes), state.limits.default_limits_w[EXPORT]
        )
        # A lapsed polled home sends its own readings while it waits for its lease.
        online = homes[state.is_lapsed[homes] & self._reported.is_polled[homes]]
        # A new head knows its last lease only from the gateway's record of its fetch.
        online = online[self._was_ever_reachable[online] | np.isfinite(state.fetched_s[online])]
        self._holders.lapse_change_w[online] = state.flexibility.lapse_change_w[online]

    def _add_baselines(self, homes: Int64Array, recent: Int64Array, totals: Int64Array) -> None:
        """A baseline is the neighbours' export on their defaults, less the home's lapse change."""
        holders = self._holders
        leased_counts, mean = totals[:, column.LEASED_HOME_COUNT], self._default_export_w
        leased_change_w = totals[:, column.LAPSE_CHANGE_W]
        mean.update_values(totals[:, column.BASELINE_W] + leased_change_w, leased_counts)
        unreachable_counts = self._home_counts - leased_counts
        if leased_counts.any() or len(recent):
            totals[:, column.BASELINE_W] += (unreachable_counts * mean.values).astype(np.int64)
        else:
            totals[:, column.UNKNOWN_HOME_COUNT] = unreachable_counts
        change_w = self._sum_by_cell(recent, holders.lapse_change_w[recent])
        default_export_w = totals[:, column.BASELINE_W] + leased_change_w
        recent_counts = np.diff(recent.searchsorted(self._table.home_start))
        expired_counts = np.diff(homes.searchsorted(self._table.home_start)) - recent_counts
        self._digest = create_digest(
            default_export_w,
            leased_change_w + change_w,
            [expired_counts, recent_counts, change_w],
            holders.sent_lease_expiry_s[recent] - self._updated_s,
        )
        fallback_w = self.forecast_w[:, 0, forecast.FALLBACK]
        totals[:, column.BASELINE_W] -= change_w
        totals[:, column.LAPSE_CHANGE_W] += change_w - fallback_w
        totals[:, column.UNREACHABLE_LAPSE_CHANGE_W] = change_w - fallback_w
        totals[:, column.FALLBACK_W] = fallback_w

    def _compute_forecast(self, homes: Int64Array) -> Int64Array:
        cells, cell_count = self._find_cells(homes), len(self._home_counts)
        return forecast.compute_forecast(
            self._holders, homes, cells, cell_count, self._timing, self._updated_s
        )

    def _sum_estimates(self, homes: Int64Array, horizon: forecast.Horizon) -> Int64Array:
        cells, cell_count = self._find_cells(homes), len(self._home_counts)
        return forecast.sum_estimates(self._holders, homes, cells, cell_count, horizon)

    def _sum_offsets(self, homes: Int64Array, horizon: forecast.Horizon) -> Int64Array:
        estimate_w = self._sum_estimates(homes, horizon)
        far_end_w = estimate_w[:, forecast.HIGH if self._terms.doubt_fraction > 0 else forecast.LOW]
        fallback_w = estimate_w[:, forecast.FALLBACK]
        return (fallback_w + abs(self._terms.doubt_fraction) * (far_end_w - fallback_w)).astype(
            np.int64
        )

    def _sum_baseline_changes(
        self, state: RoundState, homes: Int64Array, horizon: forecast.Horizon
    ) -> Int64Array:
        """Return how far each cell's reachable baselines have moved from their defaults."""
        holders = self._holders
        expiry_s = holders.sent_lease_expiry_s + horizon.baseline_memory_s
        planned_w = holders.lapse_change_w * (expiry_s > horizon.expected_end_s)
        change_w = (planned_w - state.flexibility.lapse_change_w)[homes]
        return self._sum_by_cell(homes, change_w)

    def _sum_by_cell(self, homes: Int64Array, values_w: Int32Array) -> Int64Array:
        sums_w = np.bincount(self._find_cells(homes), values_w, len(self._home_counts))
        return sums_w.astype(np.int64)

    def _find_cells(self, homes: Int64Array) -> Int64Array:
        """`homes` must be sorted."""
        counts = np.diff(homes.searchsorted(self._table.home_start))
        return np.arange(len(counts)).repeat(counts)


@borrowing_kernel
def _store_leases(
    holders: forecast.Holders,
    state: RoundState,
    is_reachable: BoolArray,
    expiry_s: Float64Array,
    reported: ReportedLeases,
    now_s: float,
) -> None:
    """An offering home has its previous lease, and has been sent the newest.

    If it is polled, lapsed, delayed or offline, only the lease that it reported is certain.
    """
    confirmed_s = holders.confirmed_lease_expiry_s
    for home in range(len(expiry_s)):
        previous_s = holders.sent_lease_expiry_s[home]
        if state.limits.is_offering[home]:
            reported_s = reported.expiry_s[home] = expiry_s[home] - state.lease_lag_s[home]
            is_in_doubt = state.is_lapsed[home] or not is_reachable[home]
            direct_s = min(previous_s, reported_s if is_in_doubt else expiry_s[home])
            confirmed_s[home] = reported_s if reported.is_polled[home] else direct_s
            holders.sent_lease_expiry_s[home] = expiry_s[home]
            if is_reachable[home]:  # otherwise its lapse is from an older lease's limits
                holders.lapse_change_w[home] = state.flexibility.lapse_change_w[home]
        elif state.is_lapsed[home]:
            holders.sent_lease_expiry_s[home] = min(previous_s, now_s)
            # It is online and may accept a lease at any time, so its range includes zero.
            confirmed_s[home] = -np.inf
        else:
            confirmed_s[home] = min(confirmed_s[home], reported.expiry_s[home])
