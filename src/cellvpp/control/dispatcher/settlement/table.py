"""One resource's settlement, which is part of the dispatcher's replicated state.

Invariant: a sample is stored once, and time without one counts as unmeasured. Samples are kept
until the score of their period has seen the next period too. They then become one row of sums.

Retention counts rows and reads no clock, so a wall-clock step cannot erase any.
"""

from datetime import UTC, datetime
from typing import Final

import numpy as np

from cellvpp.consensus.blobs import Part, create_blob
from cellvpp.market.performance import (
    MAX_DELAY_COUNT,
    SAMPLE_INTERVAL_S,
    WINDOW_SAMPLE_COUNT,
    ScoreSums,
    sum_window,
)
from cellvpp.numerics.arrays import Float32Array, Float64Array
from cellvpp.protocol.entries import Settled
from cellvpp.protocol.history import PERIOD_S, RETENTION_S
from cellvpp.protocol.requests import ListIntervals, Refusal
from cellvpp.protocol.settlement import (
    SampleColumn,
    SettlementPage,
    SettlementRow,
    SettlementStatus,
)

_PAGE_ROW_COUNT: Final = 288
_DEFAULT_SPAN_S: Final = 86_400
# A row has the sums of its samples, the energy requested in the measured ones, and `ScoreSums`.
_MEASURED_REQUEST_MWS: Final = len(SampleColumn)
_SUM_COUNT: Final = len(SampleColumn) + 1 + len(ScoreSums._fields)
_ROW_TYPE: Final = np.dtype([("period", "<i4"), ("sums", "<f4", _SUM_COUNT)])


class SettlementTable:
    def __init__(self, rows: Part = b"", recent: Settled | None = None) -> None:
        self.rows = create_blob(rows, is_resident=True)  # of `_ROW_TYPE`, by period
        self.recent = recent  # the samples after those, from the start of a period

    @property
    def end_s(self) -> int | None:
        """The Unix time up to which samples are stored."""
        recent = self.recent
        return recent.start_s + SAMPLE_INTERVAL_S * len(recent.samples) if recent else None

    def add_samples(self, entry: Settled) -> None:
        """Ignore the samples before `end_s`, which a deposed head may have proposed too."""
        end_s = self.end_s or 0
        new = entry.samples[max(end_s - entry.start_s, 0) // SAMPLE_INTERVAL_S :]
        start_s, samples = entry.start_s // PERIOD_S * PERIOD_S, new[:0]
        if self.recent and entry.start_s < end_s + 2 * PERIOD_S:
            start_s, samples = self.recent.start_s, self.recent.samples
        elif self.recent:
            self._store_rows(self.recent.start_s, self.recent.samples, len(self.recent.samples))
        gap_count = max((entry.start_s - start_s) // SAMPLE_INTERVAL_S - len(samples), 0)
        samples = np.vstack([samples, np.zeros((gap_count, len(SampleColumn)), np.float32), new])
        row_count = max((len(samples) - MAX_DELAY_COUNT) // WINDOW_SAMPLE_COUNT, 0)
        self._store_rows(start_s, samples, row_count * WINDOW_SAMPLE_COUNT)
        samples = samples[row_count * WINDOW_SAMPLE_COUNT :]
        self.recent = Settled(entry.resource, start_s + row_count * PERIOD_S, samples)

    def list_page(
        self, query: ListIntervals, now_s: float, is_closed: bool = False
    ) -> SettlementPage | Refusal:
        """Return the periods that overlap the query's time and have started by `now_s`.

        `is_closed` says that no further sample is due.
        """
        end_s = self.end_s or 0
        until_s = min(query.until.timestamp(), now_s) if query.until else now_s
        since_s = query.since.timestamp() if query.since else until_s - _DEFAULT_SPAN_S
        if until_s - since_s > RETENTION_S + PERIOD_S:
            message = f"`since` must be at most {RETENTION_S // 86_400} days before `until`"
            return Refusal("invalid_request", message)
        first = int(max(since_s, 0) // PERIOD_S)
        periods = range(first, -int(-until_s // PERIOD_S) if since_s < until_s else first)
        rows = np.frombuffer(self.rows.read_content(), _ROW_TYPE)
        if recent := self.recent:
            rows = np.append(rows, _sum_rows(recent.start_s, recent.samples, len(recent.samples)))
        rows = rows[(periods.start <= rows["period"]) & (rows["period"] < periods.stop)]
        scored_s = recent.start_s if recent else 0

        def describe_periods(span: range, sums: Float64Array | None) -> SettlementRow:
            stop_s = span.stop * PERIOD_S
            is_pending = stop_s > (now_s if is_closed else end_s or now_s - PERIOD_S)
            is_scored = stop_s <= scored_s or (is_closed and not is_pending)
            return _describe_sums(span, sums, is_pending, is_scored)

        listed = rows[:_PAGE_ROW_COUNT]
        sums = dict(zip(listed["period"].tolist(), listed["sums"].astype(np.float64), strict=True))
        later = periods[_PAGE_ROW_COUNT:]
        return SettlementPage(
            query.resource,
            describe_periods(periods, rows["sums"].sum(0, np.float64) if len(rows) else None),
            [
                describe_periods(range(period, period + 1), sums.get(period))
                for period in periods[:_PAGE_ROW_COUNT]
            ],
            _convert_to_time(later.start) if later else None,
        )

    def _store_rows(self, start_s: int, samples: Float32Array, sample_count: int) -> None:
        if sample_count:
            rows = self.rows.read_content() + _sum_rows(start_s, samples, sample_count).tobytes()
            rows = rows[-(RETENTION_S // PERIOD_S) * _ROW_TYPE.itemsize :]
            self.rows = create_blob(rows, is_resident=True)


def _sum_rows(start_s: int, samples: Float32Array, sample_count: int) -> np.ndarray:
    """Return the rows of the first `sample_count` of `samples`. The others add to their scores."""
    values = samples.T.astype(np.float64)
    signal_mw, response_mw = (
        np.where(values[duration], values[energy] / SAMPLE_INTERVAL_S, np.nan)
        for duration, energy in (
            (SampleColumn.TARGET_S, SampleColumn.REQUESTED_MWS),
            (SampleColumn.MEASURED_S, SampleColumn.FINAL_MWS),
        )
    )
    values = np.vstack([values, values[SampleColumn.REQUESTED_MWS] * ~np.isnan(response_mw)])
    rows = []
    for index, first in enumerate(range(0, sample_count, WINDOW_SAMPLE_COUNT)):
        window = slice(first, first + WINDOW_SAMPLE_COUNT)
        score = sum_window(signal_mw[window], response_mw[first:])
        rows.append((start_s // PERIOD_S + index, [*values[:, window].sum(axis=1), *score]))
    return np.array(rows, _ROW_TYPE)


def _describe_sums(
    periods: range, sums: Float64Array | None, is_pending: bool, is_score_final: bool
) -> SettlementRow:
    start, duration_s = _convert_to_time(periods.start), len(periods) * PERIOD_S
    if sums is None:
        status: SettlementStatus = "pending" if is_pending else "missing"
        return SettlementRow(start, duration_s, status, is_score_final=not is_pending)
    values: list[float] = sums.tolist()
    measured_s, judged_count = values[SampleColumn.MEASURED_S], values[SampleColumn.JUDGED_COUNT]
    is_measured = measured_s == duration_s
    status = "final" if is_measured else "partial" if measured_s else "missing"
    score_sums = ScoreSums(*values[_MEASURED_REQUEST_MWS + 1 :])
    score = score_sums.compute_score()
    precision, correlation, delay = score or (None, None, None)

    def convert_to_mwh(column: int, is_known: bool) -> float | None:
        return round(values[column] / 3600, 6) + 0.0 if is_known else None

    def round_part(part: float | None) -> float | None:
        return None if part is None else round(part, 4)

    return SettlementRow(
        start,
        duration_s,
        "pending" if is_pending else status,
        round(values[SampleColumn.TARGET_S], 1),
        convert_to_mwh(SampleColumn.REQUESTED_MWS, True),
        convert_to_mwh(SampleColumn.BASELINE_MWS, values[SampleColumn.BASELINE_S] == duration_s),
        convert_to_mwh(SampleColumn.FINAL_MWS, is_measured),
        convert_to_mwh(SampleColumn.FINAL_LOW_MWS, is_measured),
        convert_to_mwh(SampleColumn.FINAL_HIGH_MWS, is_measured),
        round(measured_s),
        convert_to_mwh(SampleColumn.FINAL_MWS, measured_s > 0),
        convert_to_mwh(_MEASURED_REQUEST_MWS, measured_s > 0),
        round(values[SampleColumn.REPORT_COUNT]),
        round(values[SampleColumn.REPORT_COUNT] - judged_count),
        round(values[SampleColumn.ON_TARGET_COUNT] / judged_count, 6) if judged_count else None,
        round(score_sums.error / score_sums.sample_count, 6) if score_sums.sample_count else None,
        round_part(score.composite if score else None),
        round_part(precision),
        round_part(correlation),
        round_part(delay),
        is_score_final,
    )


def _convert_to_time(period: int) -> datetime:
    return datetime.fromtimestamp(period * PERIOD_S, UTC)
