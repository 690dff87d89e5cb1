"""The only owner of the batteries' undispatched energy, and of the *rebound* that follows from it.

    change from the baseline = the change that the homes count themselves + the rebound

Invariant: a battery's undispatched energy is its real one, and its rebound is 0, except from its
first change after a target that is not zero until `baseline_memory_s` after the last such target.

A head logs the state in every second round, and when many batteries start or any cell ends. The
next head advances it over the gap. Nothing waits for these entries: losing one costs only accuracy.
"""

from collections import deque
from typing import Any, Final, NamedTuple

import numpy as np

from cellvpp.control.cell.evidence.record import EvidenceRecord
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.cell.undispatched.kernels import (
    LOGGED_COLUMN_COUNT,
    MAX_TAPER_H,
    Batteries,
    Inputs,
    States,
    Sums,
    Terms,
    Totals,
    advance_batteries,
)
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.control.host.shedding import Priority
from cellvpp.control.shard_model import ShardModel
from cellvpp.grid.ids import ABSENT, IdList
from cellvpp.market.endurance import TAPER_H
from cellvpp.market.offers import sum_by_parent, sum_spans
from cellvpp.market.shortfall import combine_spans_w
from cellvpp.numerics.arrays import (
    BATTERY,
    KIND_COUNT,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
)
from cellvpp.numerics.packing import pack_columns, unpack_columns
from cellvpp.protocol.entries import UndispatchedEnergy
from cellvpp.protocol.forecast import Estimate, compute_leads_s

_LOG_PERIOD_S: Final = 7.0  # every second round; a new head does not know the weather since then
_IDLE_LOG_PERIOD_S: Final = 900.0  # while only earlier deficits remain
_MATERIAL_START_FRACTION: Final = 0.1  # of the moved batteries, that the log does not have yet
_MIN_TAPER_H: Final = 10 / 3600
_TAPER_MEMORY: Final = 0.8  # the weight that earlier readings keep in a round with new ones
_MIN_USABLE_FRACTION: Final = 0.5
_ROOM_FACTOR_RANGE: Final = 0.02, 1.25
_ROUND_COUNT: Final = 64
_GAP_ERROR: Final = 0.25  # of the rebound, far from any round
_GAP_S: Final = 12.0  # the distance from a round at which that applies in full


class _Round(NamedTuple):
    time_s: float
    sums: Float64Array  # (3, feeders) `rebound_w`, `doubt_w` and `squared_spans_w2` of `Sums`


class ReboundEstimator:
    """`batteries`, `states` and `sums` are read-only for all others, and as of the newest round."""

    def __init__(
        self,
        context: HeadContext,
        state: CellState,
        model: ShardModel,
        telemetry: TelemetryStore,
        record: EvidenceRecord,
    ) -> None:
        self._context, self._state, self._shard = context, state, model.shard
        self._telemetry, self._record = telemetry, record
        self.batteries = _list_batteries(model, telemetry)
        self.states = _create_states(len(self.batteries.home))
        self._capacity_wh = sum_spans(model.register.battery_wh, telemetry.table.home_start)
        self.sums = Sums(*np.zeros((len(Sums._fields), len(telemetry.home_counts))))
        # `_ends_s` of the cells that have come from another shard, until their next target.
        self._arrival_ends_s = np.full(len(telemetry.home_counts), -np.inf)
        self.taper_h, self._taper_sums = TAPER_H, np.zeros(2)
        self._room_factor, self._imputed_deficit_h = 1.0, 0.0
        self._lead_s = context.timing.renewal_s + context.timing.dispatch_interval_s
        self._round_s = self._logged_s = context.now_s
        self._logged_count = 0  # of the moved batteries
        self._is_logging = self._has_logged_rows = False
        self._rounds: deque[_Round] = deque(maxlen=_ROUND_COUNT)
        self._ends_s = self._compute_ends_s()  # (cells,) of the undispatched states
        if state.undispatched:
            self._restore_states(state.undispatched)

    def record_round(self, changes_w: Int32Array) -> None:
        """Call this after `EvidenceRecord.record_round`, with each device's present change."""
        now_s, timing, record = self._context.now_s, self._context.timing, self._record
        previous, previous_ends_s = self.sums, self._ends_s
        self._ends_s = self._compute_ends_s()
        # A cell whose state has ended since the previous round starts again from the real one.
        has_restarted = self._ends_s - timing.baseline_memory_s > previous_ends_s
        has_ended = (self._round_s < previous_ends_s) & (has_restarted | (self._ends_s <= now_s))
        if has_ended.any():
            self._end_states(has_ended[self.batteries.cell])
        inputs = Inputs(
            readings=record.evidence.readings,
            leases=record.evidence.leases,
            has_reading=record.has_reading,
            has_usual_lapse=record.usual_lapses.is_usual,
            read_s=self._telemetry.compute_reading_times_s(),
            energy_wh=self._telemetry.battery_energy_wh,
            storable_wh=self._telemetry.battery_storable_wh,
            change_w=changes_w,
            is_active=self._ends_s > now_s,
            charge_fractions=self._telemetry.stored_wh / self._capacity_wh.clip(1),
            has_pulses=bool(record.link_delay_s),
        )
        times_s = now_s, now_s - self._round_s, self._lead_s, timing.baseline_memory_s
        learnt = self.taper_h, self._compute_usable_fraction(), self._room_factor
        terms = Terms(*map(float, (*times_s, *learnt, self._imputed_deficit_h)))
        self.sums, self._round_s = Sums._make(map(np.zeros_like, previous)), now_s
        self._learn_terms(advance_batteries(self.batteries, self.states, inputs, terms, self.sums))
        self.sums.doubt_w[:] += np.abs(previous.rebound_w) * has_ended
        self._append_round(now_s)
        self._log_states(bool(has_ended.any()))

    def predict_rebounds_w(self, time_s: float | Float64Array) -> Float64Array:
        """Return the rebounds in shape (cells,), or (times, cells) for a column of times."""
        steps = np.minimum((time_s - self._round_s) / self._lead_s, 2)
        return np.asarray(
            (self.sums.rebound_w + steps * self.sums.step_w) * (time_s < self._ends_s)
        )

    def forecast_rebounds_w(self) -> Float64Array:
        """Return `Forecast.rebound_w`."""
        times_s = self._round_s + compute_leads_s(self._context.timing)
        return self.predict_rebounds_w(times_s[:, None]).T

    def add_estimate(self, estimate: Estimate, time_s: float, members: BoolArray) -> None:
        """Add the rebound of the cells `members` at `time_s`."""
        rebound_w = self.predict_rebounds_w(time_s) * members
        offline_w = self.sums.offline_w * (time_s < self._ends_s) * members
        estimate.expected_w[:] += rebound_w
        estimate.rebound_w[:] += rebound_w - offline_w
        estimate.fallback_w[:] += offline_w
        squared_spans_w2 = self.sums.squared_spans_w2 * members
        doubt_w = squared_spans_w2 / max(total_w2 := squared_spans_w2.sum(), 1)
        doubt_w = doubt_w * combine_spans_w(total_w2) + self._compute_doubts_w(time_s) * members
        estimate.hidden_w[:] += doubt_w[:, None]

    def interpolate_rebound_w(self, members: BoolArray, times_s: Float64Array) -> Float64Array:
        """Return the mean, lowest and highest rebound of the feeders `members` at `times_s`."""
        if not self._rounds:  # nor has any predecessor logged a rebound
            return np.zeros((3, len(times_s)))
        rounds_s = np.array([each.time_s for each in self._rounds])
        rebound_w, doubt_w, squares_w2 = (np.array([s for _, s in self._rounds]) @ members).T
        doubt_w = doubt_w + combine_spans_w(squares_w2)
        sides = rounds_s.searchsorted(times_s) + np.array([[-1], [0]])
        distance_s = np.abs(rounds_s.take(sides, mode="clip") - times_s).min(axis=0)
        gap_w = _GAP_ERROR * np.abs(rebound_w).take(sides, mode="clip").max(axis=0)
        gap_w *= ((distance_s - self._context.timing.renewal_s) / _GAP_S).clip(0, 1)
        return np.array(
            [
                np.interp(times_s, rounds_s, rebound_w),
                (rebound_w - doubt_w).take(sides, mode="clip").min(axis=0) - gap_w,
                (rebound_w + doubt_w).take(sides, mode="clip").max(axis=0) + gap_w,
            ]
        )

    def list_home_rebounds_w(self) -> Int32Array | None:
        """Return each home's rebound, or None if no battery has any."""
        return self._expand_to_homes(self.states.rebound_w)

    def list_need_shifts_w(self) -> Int32Array | None:
        """Return what each home's need for export would gain without the dispatch, or None."""
        return self._expand_to_homes(self.states.need_shift_w)

    def compute_deficits_wh(self) -> Float32Array:
        """Return each battery's undispatched energy, less its real one."""
        states = self.states
        deficits_wh = np.fmin(states.undispatched_wh, states.full_wh) - states.energy_wh
        return np.where(states.is_moved & np.isfinite(deficits_wh), deficits_wh, np.float32(0))

    def _expand_to_homes(self, powers_w: Float32Array) -> Int32Array | None:
        if not powers_w.any():
            return None
        home_powers_w = np.zeros(len(self._telemetry.status), np.int32)
        home_powers_w[self.batteries.home] = np.rint(powers_w)
        return home_powers_w

    def _end_states(self, is_ended: BoolArray) -> None:
        deficits_wh = self.compute_deficits_wh()
        self.states.earlier_deficit_wh[:] += deficits_wh * (is_ended & (np.abs(deficits_wh) >= 1))
        self.states.is_moved[is_ended] = False

    def _compute_ends_s(self) -> Float64Array:
        ends_s, context = self._arrival_ends_s.copy(), self._context
        for time, cells in self._state.target_times:
            target_s = context.convert_log_time(time).expected_s
            ends_s[cells] = target_s + context.timing.baseline_memory_s
        return ends_s

    def _compute_doubts_w(self, time_s: float) -> Float64Array:
        """A fault can keep the last target from the homes, or delay it, which moves the end."""
        is_ending = np.abs(time_s - self._ends_s) < self._context.timing.dispatch_interval_s
        return np.asarray(self.sums.doubt_w + np.abs(self.sums.rebound_w) * is_ending)

    def _compute_usable_fraction(self) -> float:
        total_wh = self._telemetry.stored_wh + self._telemetry.storable_wh
        fraction = total_wh.sum() / max(self._capacity_wh @ (total_wh > 0), 1)
        return float(np.clip(fraction, _MIN_USABLE_FRACTION, 1))

    def _learn_terms(self, totals: Totals) -> None:
        """The cells' `storable_wh` gives the mean room of the batteries that have not tapered."""
        telemetry = self._telemetry
        if totals.room_wh and len(telemetry.list_requests()) == len(telemetry.gateways):
            factor = (telemetry.storable_wh.sum() - totals.least_vacancy_wh) / totals.room_wh
            self._room_factor = float(np.clip(factor, *_ROOM_FACTOR_RANGE))
        if totals.taper_w:
            self._taper_sums = _TAPER_MEMORY * self._taper_sums + totals[:2]
            self.taper_h = float(np.divide(*self._taper_sums).clip(_MIN_TAPER_H, MAX_TAPER_H))

    def _append_round(self, time_s: float) -> None:
        cell_sums = self.sums.rebound_w, self._compute_doubts_w(time_s), self.sums.squared_spans_w2
        sums = sum_by_parent(np.column_stack(cell_sums), self._record.cell_start)
        self._rounds.append(_Round(time_s, sums.T))

    def _log_states(self, has_ended: bool) -> None:
        count, now_s = int(np.count_nonzero(self.states.is_moved)), self._context.now_s
        if has_ended and self._logged_count:
            self._logged_s = -np.inf
        period_s = _LOG_PERIOD_S if count else _IDLE_LOG_PERIOD_S
        is_due = self._has_logged_rows and now_s >= self._logged_s + period_s
        is_due = is_due or count - self._logged_count > _MATERIAL_START_FRACTION * count
        if is_due and not self._is_logging:
            self._is_logging = True
            self._context.start_task(self._commit_states(), Priority.RENEWAL)

    def _commit_states(self) -> Task:
        """This follows the round's summary. A head without a quorum has one entry open at most."""

        def end_logging() -> None:
            self._is_logging = False

        yield
        self._logged_count = int(np.count_nonzero(self.states.is_moved))
        self._has_logged_rows = bool(self._logged_count or self.states.earlier_deficit_wh.any())
        self._logged_s, count = self._round_s, len(self.batteries.home) * self._has_logged_rows
        columns = np.array([each[:count] for each in self.states[:LOGGED_COLUMN_COUNT]], np.float32)
        entry = UndispatchedEnergy(
            self._context.create_log_time(),
            self._context.now_s - self._round_s,
            self._shard.homes.select_ids(self.batteries.home[:count]),
            pack_columns(np.rint(columns)),
            self.taper_h,
            self._room_factor,
        )
        self._context.commit(entry, end_logging)

    def _restore_states(self, entry: UndispatchedEnergy) -> None:
        """An entry can outlast its state only if no head has had a round since the end."""
        context, batteries, states = self._context, self.batteries, self.states
        logged_s = context.convert_log_time(entry.logged_at).expected_s - entry.age_s
        self.taper_h, self._room_factor = entry.taper_h, entry.room_factor
        if not len(entry.home_ids):
            return
        home_ids = self._shard.homes.select_ids(batteries.home)
        rows = IdList.from_array(entry.home_ids).find_positions(home_ids)
        columns, is_kept = unpack_columns(entry.columns, LOGGED_COLUMN_COUNT), rows != ABSENT
        for values, column in zip(states, columns, strict=False):
            np.copyto(np.asarray(values), column.take(rows), casting="unsafe", where=is_kept)
        self._logged_count = int(np.count_nonzero(columns[States._fields.index("is_moved")]))
        self._round_s, self._logged_s, self._has_logged_rows = logged_s, logged_s, True
        if context.now_s > logged_s + context.timing.baseline_memory_s + _LOG_PERIOD_S:
            self._end_states(states.is_moved.copy())
        if states.is_moved.any():
            self._impute_arrivals(~is_kept & ~batteries.is_polled)
        self.sums.rebound_w[:] = np.bincount(batteries.cell, states.rebound_w, len(self._ends_s))
        self._append_round(logged_s)
        self.sums.doubt_w[:] = np.abs(self.sums.rebound_w)  # until the first round

    def _impute_arrivals(self, is_arrival: BoolArray) -> None:
        """A battery that a model change has brought may have been dispatched in another shard."""
        batteries, states = self.batteries, self.states
        deficit_wh = float(self.compute_deficits_wh().sum())
        self._imputed_deficit_h = deficit_wh / max(float(batteries.rating_w @ states.is_moved), 1)
        states.is_moved[is_arrival] = states.is_imputed[is_arrival] = True
        cells = np.unique(batteries.cell[is_arrival])
        cells = cells[self._ends_s[cells] == -np.inf]
        self._arrival_ends_s[cells] = self._ends_s[cells] = self._ends_s.max()


def _list_batteries(model: ShardModel, telemetry: TelemetryStore) -> Batteries:
    table, register = telemetry.table, model.register
    starts = table.band_start[BATTERY:-1:KIND_COUNT]
    counts = np.diff(table.band_start)[BATTERY::KIND_COUNT]
    cells = np.arange(len(counts), dtype=np.int32).repeat(counts)
    devices = np.arange(len(cells)) + (starts - counts.cumsum() + counts)[cells]
    homes, inverter_kw = table.home[devices], model.grid.site_ratings.inverter_kw
    inverter_w = 1000 * inverter_kw[homes] if inverter_kw.size else np.zeros(len(homes))
    return Batteries(
        devices.astype(np.int32),
        homes,
        cells,
        register.battery_w[homes].astype(np.float32),
        np.where(inverter_w > 0, inverter_w, np.inf).astype(np.float32),
        register.battery_wh[homes].astype(np.float32),
        register.solar_w[homes] > 0,
        register.is_polled[homes],
    )


def _create_states(count: int) -> States:
    unknown = "undispatched_wh", "energy_wh", "nearest_wh", "vacancy_wh", "usable_wh", "full_wh"
    zero = "wish_w", "nearest_w", "peak_wh", "rebound_w", "earlier_deficit_wh", "need_shift_w"
    fields: dict[str, Any] = {name: np.full(count, np.nan, np.float32) for name in unknown}
    fields |= {name: np.zeros(count, np.float32) for name in zero}
    fields |= {name: np.zeros(count, np.bool_) for name in ("is_moved", "has_energy", "is_imputed")}
    return States(**fields, read_s=np.full(count, -np.inf))
