"""Bounds the fraction of a shard's homes that setpoints have not reached after a given time.

A gateway's final acknowledgement shows which fraction of its homes has a round trip below the time
that it waited. If round trips are uniform from zero, the longest is that time over the fraction.
Few homes have a short round trip if they share a minimum delay, so the age of the meter readings
can refute that estimate.
"""

from collections.abc import Iterable
from statistics import fmean
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.tracking.readings import ShardReading
from cellvpp.numerics.arrays import Int64Array

_DEVIATION_COUNT: Final = 2.0  # standard deviations, for a one-sided confidence of 97.7%
MAX_LINK_DELAY_S: Final = 5.0  # a gateway takes a slower home for offline


class AnswerSample(NamedTuple):
    """One gateway's final acknowledgement. The counts are of its offering direct homes."""

    home_count: int
    answer_count: int
    waited_s: float


def estimate_link_delay_s(samples: Iterable[AnswerSample]) -> float | None:
    """Return the mean one-way delay of the gateways that have had answers, or else None."""
    delays_s = [
        min(waited_s * home_count / answer_count / 4, MAX_LINK_DELAY_S)
        for home_count, answer_count, waited_s in samples
        if answer_count
    ]
    return fmean(delays_s) if delays_s else None


def compute_late_fraction(samples: list[AnswerSample], elapsed_s: float) -> float:
    """Return an upper bound on the fraction of homes with a one-way delay above `elapsed_s`."""
    home_counts, answer_counts, waited_s = np.array(samples).reshape(-1, 3).T
    if not (home_count := int(home_counts.sum())):
        return 0.0
    answered, _ = _compute_wilson_interval(answer_counts.sum() / home_count, home_count)
    delay_s = float(waited_s @ home_counts) / home_count / 2  # the longest of the answered homes
    if answered * elapsed_s >= delay_s:
        return 0.0
    _, late = _compute_wilson_interval(1 - answered * elapsed_s / delay_s, home_count)
    return min(late, 1 - float(answer_counts.sum()) / home_count)


def compute_prompt_fraction(
    reading: ShardReading, home_counts: Int64Array, elapsed_s: float
) -> float:
    """Return the fraction of `home_counts` (cells,) whose readings prove a delay below `elapsed_s`.

    A reading's age is at least its home's delay, and the longest is at most twice the mean.
    """
    counts = np.minimum(reading.home_count, home_counts) * np.isfinite(reading.age_s)
    if not (count := counts.sum()):
        return 0.0
    mean_s = np.nan_to_num(reading.age_s) @ counts / count
    # A uniform delay has a standard deviation of its mean over the root of 3.
    longest_s = 2 * mean_s * (1 + _DEVIATION_COUNT / (3 * count) ** 0.5)
    return float(count / home_counts.sum() * (longest_s <= elapsed_s))


def _compute_wilson_interval(fraction: float, count: int) -> tuple[float, float]:
    """Return the bounds on a probability that has given `fraction` in `count` trials."""
    weight = _DEVIATION_COUNT**2 / count
    margin = (weight * fraction * (1 - fraction) + weight**2 / 4) ** 0.5
    centre = fraction + weight / 2
    return max(centre - margin, 0) / (1 + weight), (centre + margin) / (1 + weight)
