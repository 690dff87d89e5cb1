"""Logs a resource's requested, baseline and final energy for each 10 s of the wall clock.

Invariant: samples continue from the last logged one, whichever head logged it. They cover the time
between and without targets too, so a period's final energy is that of its whole 5 minutes.

The final energy comes from the counters that final values come from. Where no series reaches back,
the reports' logged final values stand in. Without those too, a sample is unmeasured.

A time without feeders has no energy. It gets samples only in a period that also has time with some.
"""

import math
import zlib
from collections.abc import Callable
from datetime import UTC, datetime
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.dispatcher.final_values import compute_verdict_delay_s
from cellvpp.control.dispatcher.measured_change import MeasuredChange
from cellvpp.control.dispatcher.report_clock import ReportClock
from cellvpp.control.dispatcher.resource_state import ResourceState, compute_period_end_s
from cellvpp.control.estimation.meters import HOME_BOUND_W
from cellvpp.control.host.context import HeadContext
from cellvpp.market.clearing import HOME_TOLERANCE_W, RELATIVE_TOLERANCE
from cellvpp.market.performance import SAMPLE_INTERVAL_S
from cellvpp.numerics.arrays import Float32Array, Float64Array
from cellvpp.protocol.entries import Settled
from cellvpp.protocol.history import PERIOD_S
from cellvpp.protocol.requests import ListReports
from cellvpp.protocol.settlement import SampleColumn
from cellvpp.protocol.views import Report

_TICK_S: Final = 7.0  # in which a new head has the shards' series and offers
_BATCH_S: Final = 30  # of one log entry
_MAX_BATCH_S: Final = 60  # after an outage
_TIMEOUT_S: Final = 30.0  # for which a batch waits for a shard, while the head runs
_BASELINE_VALIDITY_S: Final = 60.0
_BASELINE_COUNT: Final = 512  # of ticks, and of a change for each of 200 resources
_TIME_RESOLUTION_S: Final = 1e-3  # above the rounding of Unix times
_MAX_WIDTH_FRACTION: Final = 0.2  # of the range of homes of which nothing is known
_MIN_TILED_FRACTION: Final = 0.95  # of a sample, in reports' intervals; a desk's timer jitters


class SamplerMemory(NamedTuple):
    """What a head's samplers of one resource share, because the log does not have it."""

    started_s: float
    baselines_mw: dict[float, float]  # by Unix time


class SettlementSampler:
    def __init__(
        self,
        context: HeadContext,
        name: str,
        state: ResourceState,
        change: MeasuredChange,
        clock: ReportClock,
        memory: SamplerMemory,
        has_open_verdict: Callable[[float], bool],
        estimate_baseline_w: Callable[[], int | None],
    ) -> None:
        self._context, self._name, self._state = context, name, state
        self._change, self._clock, self._has_open_verdict = change, clock, has_open_verdict
        self._estimate_baseline_w = estimate_baseline_w
        self._started_s, self._baselines_mw = memory
        self._is_committing = False
        self._waiting_tick_count = 0
        end_s, recent = state.settlement.end_s, state.settlement.recent
        if end_s and recent and change.list_memberships()[0].start_s <= end_s - SAMPLE_INTERVAL_S:
            for last in recent.samples[-1:][recent.samples[-1:, SampleColumn.BASELINE_S] > 0]:
                baseline_mw = float(last[SampleColumn.BASELINE_MWS]) / SAMPLE_INTERVAL_S
                self._baselines_mw[end_s - SAMPLE_INTERVAL_S / 2] = baseline_mw
        # A batch takes about 3 ms, so 200 resources must not all log theirs in one step.
        phase = zlib.crc32(name.encode()) / 2**32
        context.call_later(_TICK_S * (1 + phase), self._handle_tick)

    def record_baseline(self) -> None:
        """Call this also at the start of a membership, which may end before the next tick."""
        if (baseline_w := self._estimate_baseline_w()) is not None:
            start_s = self._change.list_memberships()[-1].start_s
            self._baselines_mw[max(self._clock.read_unix_s(), start_s)] = baseline_w / 1e6
        for time_s in sorted(self._baselines_mw)[:-_BASELINE_COUNT]:
            del self._baselines_mw[time_s]

    def _handle_tick(self) -> None:
        self._context.call_later(_TICK_S, self._handle_tick)
        self.record_baseline()
        self._waiting_tick_count += 1
        self._log_batch()

    def _log_batch(self) -> None:
        """A report can be committed until `request_timeout_s` after its `issued_at`."""
        context, now_s = self._context, self._clock.read_unix_s()
        start_s, newest = self._find_start_s(now_s), self._change.list_memberships()[-1]
        ready_s = int(now_s - context.timing.request_timeout_s) // _BATCH_S * _BATCH_S
        end_s = min(ready_s, start_s // _BATCH_S * _BATCH_S + _MAX_BATCH_S)
        if not newest.shards:
            end_s = min(end_s, compute_period_end_s(newest.start_s))
        if self._is_committing or end_s <= start_s:
            self._waiting_tick_count = 0
            return
        offset_s = context.now_s - now_s
        is_overdue = self._waiting_tick_count * _TICK_S > _TIMEOUT_S
        if self._has_open_verdict(end_s + offset_s) or not (
            is_overdue or self._change.covers_period(start_s + offset_s, end_s + offset_s)
        ):
            return

        def continue_batches() -> None:
            self._is_committing = False
            self._log_batch()

        self._is_committing = True
        samples = self._create_samples(start_s, end_s, offset_s)
        context.commit(Settled(self._name, start_s, samples), continue_batches)

    def _find_start_s(self, now_s: float) -> int:
        """Skip whole periods without a feeder, and an outage's time without a target or series."""
        memberships, start_s = self._change.list_memberships(), self._state.settlement.end_s or 0.0
        if not start_s:
            is_new = not memberships[0].shards
            started_s = now_s - (self._context.now_s - self._started_s)
            start_s = memberships[0].start_s if is_new else started_s - _BATCH_S
        past = [each for each in memberships if each.start_s <= start_s]
        next_s = min((each.start_s for each in memberships[len(past) :]), default=now_s)
        if past and not past[-1].shards:
            if len(past) < len(memberships) and start_s % PERIOD_S == 0:
                start_s = next_s // PERIOD_S * PERIOD_S
        elif start_s < (oldest_s := now_s - self._change.reach_s):
            validity_s = self._context.timing.target_validity_s
            reports = self._list_reports(start_s - validity_s, now_s, limit=1)
            issued_s = reports[0].issued_at.timestamp() if reports else math.inf
            start_s = max(start_s, min(issued_s, next_s, oldest_s))
        return int(start_s) // SAMPLE_INTERVAL_S * SAMPLE_INTERVAL_S

    def _list_reports(self, since_s: float, until_s: float, limit: int = 0) -> list[Report]:
        """Return the first `limit` reports of that time, or else all."""
        since, until = (datetime.fromtimestamp(each, UTC) for each in (since_s, until_s))
        reports: list[Report] = []
        cursor = None
        while True:
            query = ListReports(limit or 1000, cursor, since=since, until=until)
            page = self._state.archive.list_page(query)
            reports, cursor = reports + page.dispatches, page.next_cursor
            if limit or cursor is None:
                return reports

    def _create_samples(self, start_s: int, end_s: int, offset_s: float) -> Float32Array:
        """`offset_s` converts Unix time to the head's clock."""
        timing = self._context.timing
        edges_s = np.arange(start_s, end_s + 1, SAMPLE_INTERVAL_S, dtype=np.float64)
        reports = self._list_reports(start_s - timing.target_validity_s, end_s)
        issued_s = np.array([each.issued_at.timestamp() for each in reports])
        replaced_s = np.minimum.accumulate(np.append(issued_s, math.inf)[::-1])[::-1][1:]

        def compute_overlaps_s(durations_s: list[float]) -> Float64Array:
            ends_s = np.minimum(issued_s + durations_s, replaced_s).clip(issued_s)
            return np.diff(edges_s[:, None].clip(issued_s, ends_s), axis=0)  # (samples, reports)

        columns = np.zeros((len(SampleColumn), len(edges_s) - 1))
        in_force_s = compute_overlaps_s([each.valid_for_s for each in reports])
        columns[SampleColumn.TARGET_S] = in_force_s.sum(axis=1)
        columns[SampleColumn.REQUESTED_MWS] = in_force_s @ [each.target_mw for each in reports]
        home_counts = self._change.count_homes(issued_s + offset_s)
        intervals_s = [self._change.find_interval_s(each.sequence) for each in reports]
        counted_s = issued_s + list(map(compute_verdict_delay_s, intervals_s))
        is_counted = np.diff(edges_s[:, None] > counted_s, axis=0)
        verdicts = np.reshape([*map(self._judge_report, reports, home_counts)], (-1, 3))
        columns[SampleColumn.REPORT_COUNT :] = (is_counted @ verdicts).T

        has_final = list(map(self._has_measured_final, reports, home_counts))
        finals_mw = [(each.final_mw or 0, *(each.final_range_mw or (0, 0))) for each in reports]
        tiled_s = compute_overlaps_s(intervals_s) * has_final
        for sample, time_s, weights_s in zip(columns.T, edges_s, tiled_s, strict=False):
            final_mw = self._measure_sample_mw(time_s + offset_s)
            if final_mw is None and weights_s.sum() >= _MIN_TILED_FRACTION * SAMPLE_INTERVAL_S:
                final_mw = np.average(finals_mw, axis=0, weights=weights_s)
            if final_mw is not None:
                sums = SAMPLE_INTERVAL_S * np.append(1, final_mw)
                sample[SampleColumn.MEASURED_S : SampleColumn.FINAL_HIGH_MWS + 1] = sums
        baselines_mw = dict(zip(issued_s, (each.baseline_mw for each in reports), strict=True))
        sums = self._sum_baselines(self._baselines_mw | baselines_mw, edges_s, offset_s)
        columns[SampleColumn.BASELINE_S : SampleColumn.BASELINE_MWS + 1] = sums
        return np.ascontiguousarray(columns.T, np.float32)

    def _measure_sample_mw(self, start_s: float) -> Float64Array | None:
        """Return the mean change and its range. A few unknown homes count as the others' mean."""
        measured = self._change.measure_period(start_s, start_s + SAMPLE_INTERVAL_S)
        if not measured.is_supported:
            return None
        share_w = measured.mean_w * measured.unknown_fraction
        low_w, high_w = measured.compute_full_range_w(share_w)
        mean_w, error_w = measured.mean_w + share_w, measured.baseline_error_w
        return np.asarray(np.divide([mean_w, low_w - error_w, high_w + error_w], 1e6))

    def _has_measured_final(self, report: Report, home_count: int) -> bool:
        """A final value that no counter or meter supports has the widest range of many homes."""
        if report.final_range_mw is None:
            return False
        low_mw, high_mw = report.final_range_mw
        widest_mw = 2 * HOME_BOUND_W * home_count / 1e6
        return report.final_end_mw is not None or high_mw - low_mw < _MAX_WIDTH_FRACTION * widest_mw

    def _judge_report(self, report: Report, home_count: int) -> tuple[int, int, int]:
        """Return its parts of the three counts of a sample. The tolerance is the audit's."""
        if report.final_end_mw is None:
            return 1, 0, 0
        home_tolerance_mw = HOME_TOLERANCE_W * home_count / 1e6
        tolerance_mw = max(RELATIVE_TOLERANCE * abs(report.target_mw), home_tolerance_mw)
        is_timely = report.latency_ms <= 1000 * self._change.find_interval_s(report.sequence)
        return 1, 1, is_timely and abs(report.final_end_mw - report.target_mw) <= tolerance_mw

    def _sum_baselines(
        self, baselines_mw: dict[float, float], edges_s: Float64Array, offset_s: float
    ) -> Float64Array:
        """Return each sample's time with a baseline, and its energy.

        A value of `baselines_mw` applies only to the membership of its Unix time.
        """
        edges_s, sums = edges_s + offset_s, np.zeros((2, len(edges_s) - 1))
        times_s, values_mw = np.array(sorted(baselines_mw.items()) or [(0.0, 0.0)]).T
        times_s += offset_s + _TIME_RESOLUTION_S
        for start_s, end_s, membership in self._change.list_tenures(edges_s[0], edges_s[-1]):
            parts_s, is_own = edges_s.clip(start_s, end_s), (start_s <= times_s) & (times_s < end_s)
            middles_s = (parts_s[1:] + parts_s[:-1]) / 2
            if membership and not membership.shards:
                sums[0] += np.diff(parts_s)
            elif is_own.any():
                distances_s = abs(middles_s[:, None] - times_s[is_own]).min(axis=1)
                known_s = np.diff(parts_s) * (distances_s <= _BASELINE_VALIDITY_S)
                sums += known_s, known_s * np.interp(middles_s, times_s[is_own], values_mw[is_own])
        is_known = sums[0] > SAMPLE_INTERVAL_S - _TIME_RESOLUTION_S
        return np.array([SAMPLE_INTERVAL_S * is_known, sums[1] * is_known])
