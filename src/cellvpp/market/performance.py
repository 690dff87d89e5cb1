"""PJM's regulation performance score, for settlement and for the reports of simulations.

The score is the mean of three parts, each from 0 to 1, on samples 10 s apart:

    correlation = corr(signal(t), response(t + delay_s))
    delay       = 1 - delay_s / 300
    precision   = 1 - mean |response - signal| / mean |signal|

Correlation and delay are means over consecutive 5-minute windows. In each, `delay_s`, from 0 to
300, maximises their sum. Precision is over the whole period. A sample that is NaN does not count.
"""

import math
from collections.abc import Sequence
from statistics import fmean
from typing import Final, NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from cellvpp.numerics.arrays import BoolArray, Float64Array

SAMPLE_INTERVAL_S: Final = 10
WINDOW_SAMPLE_COUNT: Final = 30
MAX_DELAY_COUNT: Final = 30  # samples
_MIN_SAMPLE_COUNT: Final = 3  # two points always correlate perfectly
_CONSTANT_DEVIATION: Final = 1e-4  # of the mean; a smaller standard deviation is rounding


class PerformanceScore(NamedTuple):
    """Correlation and delay are None if the signal is constant or has under three samples."""

    precision: float
    correlation: float | None = None
    delay: float | None = None

    @property
    def composite(self) -> float:
        return fmean(part for part in self if part is not None)


class ScoreSums(NamedTuple):
    """Sums over the samples that have a signal and a response. Every field adds over windows."""

    sample_count: float
    signal: float  # of magnitudes
    error: float
    correlated_count: float  # the samples of the windows in which the signal moves
    correlation: float
    delay: float

    def compute_score(self) -> PerformanceScore | None:
        """Return None if every signal is zero."""
        if not self.signal:
            return None
        precision, count = max(0.0, 1 - self.error / self.signal), self.correlated_count
        parts = (self.correlation / count, self.delay / count) if count else ()
        return PerformanceScore(precision, *parts)


def compute_performance_score(
    targets_mw: Sequence[float], responses_mw: Sequence[float], interval_s: float
) -> PerformanceScore | None:
    """Score the response at the end of each interval. None if every sampled target is zero."""
    sample_count = math.ceil(len(targets_mw) * interval_s / SAMPLE_INTERVAL_S)
    indices = (np.arange(sample_count) * SAMPLE_INTERVAL_S / interval_s).astype(np.int64)
    signal = np.array(targets_mw, np.float64).take(indices, mode="clip")
    response = np.array(responses_mw, np.float64).take(indices, mode="clip")
    windows = [
        sum_window(signal[start : start + WINDOW_SAMPLE_COUNT], response[start:])
        for start in range(0, sample_count, WINDOW_SAMPLE_COUNT)
    ]
    return ScoreSums(*np.sum(windows, axis=0).tolist()).compute_score() if windows else None


def sum_window(signal: Float64Array, response: Float64Array) -> ScoreSums:
    """`response` starts with `signal`, and continues past it as far as it is known."""
    padded = np.append(response, np.full(MAX_DELAY_COUNT, np.nan))[: len(signal) + MAX_DELAY_COUNT]
    responses = sliding_window_view(padded, len(signal))  # (delays, samples)
    is_paired = ~np.isnan(signal + responses)
    count = float(is_paired[0].sum())
    signal_sum, error_sum = abs(np.array([signal, responses[0] - signal])[:, is_paired[0]]).sum(1)
    signals, signal_norms = _centre_rows(np.broadcast_to(signal, responses.shape), is_paired)
    responses, response_norms = _centre_rows(responses, is_paired)
    if not signal_norms[0]:
        return ScoreSums(count, signal_sum, error_sum, 0.0, 0.0, 0.0)
    norms = signal_norms * response_norms
    correlations = ((signals * responses).sum(axis=1) / np.where(norms, norms, np.inf)).clip(0, 1)
    delays = (1 - np.arange(len(responses)) / MAX_DELAY_COUNT) * (correlations > 0)
    best = (correlations + delays).argmax()
    parts = count * correlations[best], count * delays[best]
    return ScoreSums(count, signal_sum, error_sum, count, *parts)


def _centre_rows(values: Float64Array, is_paired: BoolArray) -> tuple[Float64Array, Float64Array]:
    """Return each row less its mean, and its norm. That is 0 if it is constant or too short."""
    counts = is_paired.sum(axis=1)
    means = values.sum(axis=1, where=is_paired) / counts.clip(1)
    centred = np.where(is_paired, values - means[:, None], 0)
    norms = np.linalg.norm(centred, axis=1)
    is_moving = (norms > _CONSTANT_DEVIATION * abs(means) * counts**0.5) & (
        counts >= _MIN_SAMPLE_COUNT
    )
    return centred, norms * is_moving
