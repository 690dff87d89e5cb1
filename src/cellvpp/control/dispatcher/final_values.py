"""Logs each report's final value: the mean change of all homes in its interval, and its range.

Invariant: a report gets one final value, which never changes. It depends only on the log and on
the shards' `ChangeSeries`, which repeat the recent past, so a new head computes the same value.

An interval starts at its report's `issued_at`, by the clocks of a majority of the replicas. It
lasts `dispatch_interval_s`, or until the next one starts.
"""

import math
from collections import deque
from collections.abc import Callable
from datetime import datetime
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.estimation.meters import HOME_BOUND_W
from cellvpp.control.formatting import convert_to_mega
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.majority_clock import TOLERANCE_S
from cellvpp.envelopes.assumed_errors import CONFIRMING_GAIN_ERROR
from cellvpp.numerics.arrays import Float64Array
from cellvpp.protocol.entries import Finalised
from cellvpp.protocol.gateway_frames import CHANGE_SERIES_S
from cellvpp.protocol.messages import ChangeSeries
from cellvpp.protocol.requests import ListReports
from cellvpp.protocol.views import Report

_TIMEOUT_S: Final = 14.0  # after an interval's end; it covers a failover and two polls
_TIME_ERROR_S: Final = 0.15  # of a series and an interval against each other
_SAMPLING_ERROR_S: Final = 0.5  # of any step, if a counter integrates one sample a second
_FEW_HOME_COUNT: Final = 50  # whose samples may all have one phase
_MAX_DELAY_S: Final = 10.0  # of a `ChangeSeries`
_MIN_INTERVAL_S: Final = 0.1
_MAX_INHERITED_COUNT: Final = 64
_FIRST_FINAL_AGE_S: Final = 120.0  # older reports without any final value are an earlier release's
_BASELINE_ERROR_W: Final = 200  # three standard deviations of one home's error in its baseline
# Rows of a shard's spans.
_START, _END, _UNKNOWN_COUNT, _MEAN, _LOW, _HIGH = range(6)


class _Interval(NamedTuple):
    report: Report
    previous: Report | None
    opened_s: float  # no later than which it has started


class _Measurement(NamedTuple):
    """Of one interval. Every field adds over shards."""

    mean_w: float
    low_w: float
    high_w: float
    last_w: float  # at its end
    known_count: float  # the mean number of homes in these


class FinalValues:
    def __init__(
        self, context: HeadContext, state: DispatcherState, read_time: Callable[[], datetime]
    ) -> None:
        self._context, self._state, self._read_time = context, state, read_time
        self._spans = [np.zeros((_HIGH + 1, 0)) for _ in context.topology.shards]
        self._open: deque[_Interval] = deque()
        self._newest: Report | None = None
        self._first_due_s = context.now_s + _TIMEOUT_S / 2
        self._inherit_reports()

    def handle_report(self, sequence: int) -> None:
        """Open the interval of a report that has just been committed."""
        if report := self._state.archive.get(sequence):
            self._open_interval(report)

    def handle_series(self, message: ChangeSeries) -> None:
        """Keep what an earlier message has said, because its estimates were newer at the time."""
        spans, now_s = self._spans[message.shard], self._context.now_s
        delay_s = (self._context.settings.read_wall_clock() - message.sent_at).total_seconds()
        sent_s = now_s - delay_s * (0 <= delay_s <= _MAX_DELAY_S)  # or else a clock is wrong
        times_s = (sent_s - message.ages_s).clip(spans[_END, -1] if spans.size else -math.inf)
        new = np.vstack([times_s[:-1], times_s[1:], message.unknown_home_count, message.power_w])
        spans = np.hstack([spans, new[:, new[_END] > new[_START]]])
        oldest_s = self._compute_start_s(self._open[0]) if self._open else now_s
        self._spans[message.shard] = spans[:, spans[_END] > oldest_s - 2 * CHANGE_SERIES_S]
        self._finalise_intervals()

    def _inherit_reports(self) -> None:
        """Final values are logged in order, so the open intervals follow the newest of them."""
        query = ListReports(_MAX_INHERITED_COUNT, descending=True)
        reports = self._state.archive.list_page(query).dispatches
        final_sequence = max(
            (each.sequence for each in reports if each.final_mw is not None), default=0
        )
        for report in reversed(reports):
            is_recent = (self._read_time() - report.issued_at).total_seconds() < _FIRST_FINAL_AGE_S
            if report.sequence > final_sequence and (final_sequence or is_recent):
                self._open_interval(report)
            self._newest = report

    def _compute_start_s(self, interval: _Interval) -> float:
        """The majority's time lags by its messages' delay, so it only overrules a wrong clock."""
        time, own_time = self._read_time(), self._context.settings.read_wall_clock()
        if abs((own_time - time).total_seconds()) <= TOLERANCE_S:
            time = own_time
        age_s = (time - interval.report.issued_at).total_seconds()
        return min(self._context.now_s - age_s, interval.opened_s)

    def _open_interval(self, report: Report) -> None:
        context = self._context
        self._open.append(interval := _Interval(report, self._newest, context.now_s))
        self._newest = report
        end_s = self._compute_start_s(interval) + context.timing.dispatch_interval_s
        delay_s = max(end_s + _TIMEOUT_S, self._first_due_s, context.now_s) - context.now_s
        context.call_later(delay_s, lambda: self._finalise_intervals(report.sequence))

    def _finalise_intervals(self, overdue_sequence: int = 0) -> None:
        """Log the final values of the intervals that all shards have covered, or are overdue."""
        covered_s = min(spans[_END, -1] if spans.size else -math.inf for spans in self._spans)
        while self._open:
            interval = self._open[0]
            start_s = self._compute_start_s(interval)
            end_s = start_s + self._context.timing.dispatch_interval_s
            if len(self._open) > 1:
                next_s = self._compute_start_s(self._open[1])
                end_s = min(end_s, max(next_s, start_s + _MIN_INTERVAL_S))
            if covered_s < end_s + _TIME_ERROR_S and interval.report.sequence > overdue_sequence:
                return
            self._open.popleft()
            parts = [
                _measure_spans(spans, start_s, end_s, len(shard.homes))
                for spans, shard in zip(self._spans, self._context.topology.shards, strict=True)
            ]
            home_count = sum(len(shard.homes) for shard in self._context.topology.shards)
            entry = _create_entry(interval, _Measurement(*np.sum(parts, axis=0)), home_count)
            self._context.commit(entry, lambda: None)


def _measure_spans(
    spans: Float64Array, start_s: float, end_s: float, home_count: int
) -> _Measurement:
    """Average one shard's `spans`. Their power may have stepped anywhere near an interval's end.

    The steps between its ends may be misdated too, in proportion to their total variation.
    """
    weights = np.diff(spans[[_START, _END]].clip(start_s, end_s), axis=0)[0] / (end_s - start_s)
    if not weights.any():
        return _Measurement(0.0, 0.0, 0.0, 0.0, 0.0)
    mean_w, low_w, high_w = spans[_MEAN:] @ weights
    shift_w = 0.0
    for time_s in (start_s, end_s):
        error_s = _TIME_ERROR_S + abs(spans[[_START, _END]] - time_s).min()
        is_near = (spans[_START] <= time_s + 2 * error_s) & (spans[_END] >= time_s - 2 * error_s)
        shift_w += np.ptp(spans[_MEAN, is_near]) * min(error_s / (end_s - start_s), 1)
    margin_s = 2 * _TIME_ERROR_S
    is_inner = (spans[_END] > start_s + margin_s) & (spans[_START] < end_s - margin_s)
    variation_w = np.abs(np.diff(spans[_MEAN, is_inner])).sum()
    variation_w *= min(_FEW_HOME_COUNT / home_count, 1) ** 0.5  # many homes' errors cancel
    doubt_w = math.hypot(shift_w, variation_w * min(_SAMPLING_ERROR_S / (end_s - start_s), 1))
    doubt_w += CONFIRMING_GAIN_ERROR * np.abs(spans[_MEAN]) @ weights
    last_w = spans[_MEAN, weights > min(weights.max() / 2, 0.1)][-1] * weights.sum()
    known_count = (home_count - spans[_UNKNOWN_COUNT]) @ weights
    return _Measurement(mean_w, low_w - doubt_w, high_w + doubt_w, last_w, known_count)


def _create_entry(interval: _Interval, measured: _Measurement, home_count: int) -> Finalised:
    """Add the homes of which no shard knows anything.

    For many such homes the prediction is better than a bound, and the range then also spans
    the predictions for the interval's start and end.
    """
    report, previous = interval.report, interval.previous
    expected_w = 1e6 * (report.expected_mw or 0)
    range_w = 1e6 * np.array(report.expected_range_mw or (0, 0))
    mean_w, doubt_w = measured.mean_w, _BASELINE_ERROR_W * math.sqrt(home_count)
    final_w = np.array([measured.low_w, measured.high_w])

    # The previous target may have expired, so the interval may also start from zero.
    ends_w = [*range_w, *(1e6 * np.array((previous and previous.expected_range_mw) or (0, 0)))]
    if previous and (report.issued_at - previous.issued_at).total_seconds() > previous.valid_for_s:
        ends_w.append(0.0)
    unknown_count = max(home_count - measured.known_count, 0)
    share_w = expected_w * unknown_count / home_count
    mean_w, final_w = mean_w + share_w, final_w + share_w
    if 2 * unknown_count * HOME_BOUND_W <= np.ptp(ends_w):
        doubt_w += unknown_count * HOME_BOUND_W
    elif unknown_count >= 1:
        mean_w = expected_w + measured.mean_w - measured.last_w
        final_w = np.array([min(*ends_w, *final_w), max(*ends_w, *final_w)])
    low_w, high_w = min(final_w[0], mean_w) - doubt_w, max(final_w[1], mean_w) + doubt_w
    mean_mw, low_mw, high_mw = (convert_to_mega(round(each)) for each in (mean_w, low_w, high_w))
    return Finalised(report.sequence, mean_mw, (low_mw, high_mw))
