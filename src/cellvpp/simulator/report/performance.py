"""A regulation performance score in the style of PJM's.

The score is the mean of three parts, each from 0 to 1, on samples 10 s apart:

    correlation = corr(signal(t), response(t + delay_s))
    delay       = 1 - delay_s / 300
    precision   = 1 - mean |response - signal| / mean |signal|

Correlation and delay are means over consecutive 5-minute windows. In each, `delay_s`, from 0 to
300, maximises their sum. Precision is over the whole run.
"""

import math
from collections.abc import Sequence
from statistics import fmean
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

SAMPLE_INTERVAL_S: Final = 10
WINDOW_S: Final = 300
MAX_DELAY_S: Final = 300
_MIN_SAMPLE_COUNT: Final = 3  # two points always correlate perfectly


class PerformanceScore(NamedTuple):
    """Correlation and delay are None if the signal is constant or has under three samples."""

    precision: float
    correlation: float | None = None
    delay: float | None = None

    @property
    def composite(self) -> float:
        return fmean(part for part in self if part is not None)


def compute_performance_score(
    targets_mw: Sequence[float], responses_mw: Sequence[float], interval_s: float
) -> PerformanceScore | None:
    """Score the response at the end of each interval. None if every sampled target is zero."""
    sample_count = math.ceil(len(targets_mw) * interval_s / SAMPLE_INTERVAL_S)
    indices = (np.arange(sample_count) * SAMPLE_INTERVAL_S / interval_s).astype(np.int64)
    signal = np.array(targets_mw, np.float64).take(indices, mode="clip")
    response = np.array(responses_mw, np.float64).take(indices, mode="clip")
    if not signal.any():
        return None
    precision = max(0.0, float(1 - np.abs(response - signal).mean() / np.abs(signal).mean()))
    window_size = WINDOW_S // SAMPLE_INTERVAL_S
    scores, sample_counts = [], []
    for start in range(0, sample_count, window_size):
        window = signal[start : start + window_size]
        if score := _score_window(window, response[start:]):
            scores.append(score)
            sample_counts.append(len(window))
    if not scores:
        return PerformanceScore(precision)
    return PerformanceScore(precision, *np.average(scores, axis=0, weights=sample_counts).tolist())


def _score_window(
    signal: NDArray[np.float64], response: NDArray[np.float64]
) -> tuple[float, float] | None:
    """Return correlation and delay. `response` starts with `signal`, and continues past it."""
    candidates = [
        (correlation, 1 - delay_s / MAX_DELAY_S)
        for delay_s in range(0, MAX_DELAY_S + 1, SAMPLE_INTERVAL_S)
        if (correlation := _compute_correlation(signal, response[delay_s // SAMPLE_INTERVAL_S :]))
        is not None
    ]
    if not candidates:
        return None
    return max((score for score in candidates if score[0]), key=sum, default=(0.0, 0.0))


def _compute_correlation(
    signal: NDArray[np.float64], response: NDArray[np.float64]
) -> float | None:
    """Return the correlation over the length that both arrays have, but at least 0."""
    signal, response = signal[: len(response)], response[: len(signal)]
    if len(signal) < _MIN_SAMPLE_COUNT or np.ptp(signal) == 0:
        return None
    return max(0.0, float(np.corrcoef(signal, response)[0, 1])) if np.ptp(response) else 0.0
