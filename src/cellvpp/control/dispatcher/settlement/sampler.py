"""Logs a resource's requested, baseline and final energy for each 10 s of the wall clock.

Invariant: samples continue from the last logged one, whichever head logged it. They cover the time
between and without targets too, so a period's final energy is that of its whole 5 minutes.

The final energy comes from the counters that final values come from. Where no series reaches back,
the reports' logged final values stand in. Without those too, a sample is unmeasured.
"""

import math
import zlib
from datetime import UTC, datetime
from typing import Final

import numpy as np

from cellvpp.control.dispatcher.final_values import FinalValues
from cellvpp.control.dispatcher.market import Market
from cellvpp.control.dispatcher.resource_state import ResourceState
from cellvpp.control.estimation.meters import HOME_BOUND_W
from cellvpp.control.host.context import HeadContext
from cellvpp.market.clearing import HOME_TOLERANCE_W, RELATIVE_TOLERANCE
from cellvpp.market.performance import SAMPLE_INTERVAL_S
from cellvpp.numerics.arrays import Float32Array, Float64Array
from cellvpp.protocol.entries import Settled
from cellvpp.protocol.gateway_frames import CHANGE_SERIES_S
from cellvpp.protocol.requests import ListReports
from cellvpp.protocol.settlement import SampleColumn
from cellvpp.protocol.views import Report

_TICK_S: Final = 7.0  # in which a new head has the shards' series and offers
_BATCH_S: Final = 30  # of one log entry
_MAX_BATCH_S: Final = 60  # after an outage
_TIMEOUT_S: Final = 30.0  # for which a batch waits for a shard, while the head runs
_BASELINE_VALIDITY_S: Final = 60.0
_MAX_WIDTH_FRACTION: Final = 0.2  # of the range of homes of which nothing is known
_MIN_TILED_FRACTION: Final = 0.95  # of a sample, in reports' intervals; a desk's timer jitters


class SettlementSampler:
    def __init__(
        self,
        context: HeadContext,
        state: ResourceState,
        market: Market,
        final_values: FinalValues,
    ) -> None:
        self._context, self._state, self._market = context, state, market
        self._final_values, self._change = final_values, final_values.change
        self._started_s = context.now_s
        self._is_committing = False
        self._waiting_tick_count = 0
        self._baselines_mw: dict[float, float] = {}  # by Unix time
        if (end_s := state.settlement.end_s) and (recent := state.settlement.recent):
            for last in recent.samples[-1:][recent.samples[-1:, SampleColumn.BASELINE_S] > 0]:
                baseline_mw = float(last[SampleColumn.BASELINE_MWS]) / SAMPLE_INTERVAL_S
                self._baselines_mw[end_s - SAMPLE_INTERVAL_S / 2] = baseline_mw
        # A batch takes about 3 ms, so 200 resources must not all log theirs in one step.
        phase = zlib.crc32(market.region.name.encode()) / 2**32
        context.call_later(_TICK_S * (1 + phase), self._handle_tick)

    def _handle_tick(self) -> None:
        context, now_s = self._context, self._final_values.read_time().timestamp()
        context.call_later(_TICK_S, self._handle_tick)
        if self._market.offers.find_reachable(context.now_s).any():
            self._baselines_mw[now_s] = self._market.estimate_baseline_w() / 1e6
        self._baselines_mw = dict(sorted(self._baselines_mw.items())[-64:])
        self._waiting_tick_count += 1
        self._log_batch()

    def _log_batch(self) -> None:
        """A report can be committed until `request_timeout_s` after its `issued_at`."""
        context, now_s = self._context, self._final_values.read_time().timestamp()
        start_s = self._find_start_s(now_s)
        ready_s = int(now_s - context.timing.request_timeout_s) // _BATCH_S * _BATCH_S
        end_s = min(ready_s, start_s // _BATCH_S * _BATCH_S + _MAX_BATCH_S)
        if self._is_committing or end_s <= start_s:
            self._waiting_tick_count = 0
            return
        offset_s = context.now_s - now_s
        is_overdue = self._waiting_tick_count * _TICK_S > _TIMEOUT_S
        if self._final_values.has_open_interval(end_s + offset_s) or not (
            is_overdue or self._change.covers_time(end_s + offset_s)
        ):
            return

        def continue_batches() -> None:
            self._is_committing = False
            self._log_batch()

        self._is_committing = True
        samples = self._create_samples(start_s, end_s, offset_s)
        context.commit(Settled(self._market.region.name, start_s, samples), continue_batches)

    def _find_start_s(self, now_s: float) -> int:
        """Skip the part of an outage that has neither a target nor a series."""
        start_s: float | None = self._state.settlement.end_s
        if start_s is None:
            start_s = now_s - (self._context.now_s - self._started_s) - _BATCH_S
        elif start_s < now_s - CHANGE_SERIES_S:
            validity_s = self._context.timing.target_validity_s
            reports = self._list_reports(start_s - validity_s, now_s, limit=1)
            issued_s = reports[0].issued_at.timestamp() if reports else math.inf
            start_s = max(start_s, min(issued_s, now_s - CHANGE_SERIES_S))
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

        def compute_overlaps_s(durations_s: list[float] | float) -> Float64Array:
            ends_s = np.minimum(issued_s + durations_s, replaced_s).clip(issued_s)
            return np.diff(edges_s[:, None].clip(issued_s, ends_s), axis=0)  # (samples, reports)

        columns = np.zeros((len(SampleColumn), len(edges_s) - 1))
        in_force_s = compute_overlaps_s([each.valid_for_s for each in reports])
        columns[SampleColumn.TARGET_S] = in_force_s.sum(axis=1)
        columns[SampleColumn.REQUESTED_MWS] = in_force_s @ [each.target_mw for each in reports]
        is_issued = np.diff(edges_s[:, None] > issued_s, axis=0)
        verdicts = np.reshape([*map(self._judge_report, reports)], (-1, 3))
        columns[SampleColumn.REPORT_COUNT :] = (is_issued @ verdicts).T

        has_final = [self._has_measured_final(each) for each in reports]
        finals_mw = [(each.final_mw or 0, *(each.final_range_mw or (0, 0))) for each in reports]
        tiled_s = compute_overlaps_s(timing.dispatch_interval_s) * has_final
        # The series are those of the present feeders.
        is_earlier = [each.sequence < self._state.first_sequence for each in reports]
        earlier_s = max((issued_s + timing.dispatch_interval_s)[np.bool_(is_earlier)], default=0)
        for sample, time_s, weights_s in zip(columns.T, edges_s, tiled_s, strict=False):
            final_mw = self._measure_sample_mw(time_s + offset_s) if time_s >= earlier_s else None
            if final_mw is None and weights_s.sum() >= _MIN_TILED_FRACTION * SAMPLE_INTERVAL_S:
                final_mw = np.average(finals_mw, axis=0, weights=weights_s)
            if final_mw is not None:
                sums = SAMPLE_INTERVAL_S * np.append(1, final_mw)
                sample[SampleColumn.MEASURED_S : SampleColumn.FINAL_HIGH_MWS + 1] = sums
        baselines_mw = dict(zip(issued_s, (each.baseline_mw for each in reports), strict=True))
        sums = _interpolate_baselines(self._baselines_mw | baselines_mw, edges_s)
        columns[SampleColumn.BASELINE_S : SampleColumn.BASELINE_MWS + 1] = sums
        return np.ascontiguousarray(columns.T, np.float32)

    def _measure_sample_mw(self, start_s: float) -> Float64Array | None:
        """Return the mean change and its range. A few unknown homes count as the others' mean."""
        change = self._change
        measured = change.measure_period(start_s, start_s + SAMPLE_INTERVAL_S)
        if not measured.is_supported(change.home_count):
            return None
        share_w = measured.mean_w * measured.unknown_count / max(change.home_count, 1)
        low_w, high_w = measured.compute_full_range_w(share_w)
        mean_w, error_w = measured.mean_w + share_w, change.baseline_error_w
        return np.asarray(np.divide([mean_w, low_w - error_w, high_w + error_w], 1e6))

    def _has_measured_final(self, report: Report) -> bool:
        """A final value that no counter or meter supports has the widest range of many homes."""
        if report.final_range_mw is None:
            return False
        low_mw, high_mw = report.final_range_mw
        widest_mw = 2 * HOME_BOUND_W * self._change.home_count / 1e6
        return report.final_end_mw is not None or high_mw - low_mw < _MAX_WIDTH_FRACTION * widest_mw

    def _judge_report(self, report: Report) -> tuple[int, int, int]:
        """Return its parts of the three counts of a sample. The tolerance is the audit's."""
        if report.final_end_mw is None:
            return 1, 0, 0
        home_tolerance_mw = HOME_TOLERANCE_W * self._change.home_count / 1e6
        tolerance_mw = max(RELATIVE_TOLERANCE * abs(report.target_mw), home_tolerance_mw)
        is_timely = report.latency_ms <= 1000 * self._context.timing.dispatch_interval_s
        return 1, 1, is_timely and abs(report.final_end_mw - report.target_mw) <= tolerance_mw


def _interpolate_baselines(baselines_mw: dict[float, float], edges_s: Float64Array) -> Float64Array:
    """Return each sample's time with a baseline, and its energy."""
    middles_s = (edges_s[1:] + edges_s[:-1]) / 2
    times_s, values_mw = np.array(sorted(baselines_mw.items()) or [(0, 0)]).T
    is_known = abs(middles_s[:, None] - times_s).min(axis=1) <= _BASELINE_VALIDITY_S
    known_s = SAMPLE_INTERVAL_S * is_known
    return np.array([known_s, known_s * np.interp(middles_s, times_s, values_mw)])
