"""Bounds the fraction of a shard's homes that setpoints have not reached after a given time.

A gateway's final acknowledgement shows which fraction of its homes has a round trip below the time
that it waited. If round trips are uniform from zero, the longest is that time over the fraction.
"""

from collections.abc import Iterable
from statistics import fmean
from typing import Final, NamedTuple

import numpy as np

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


def _compute_wilson_interval(fraction: float, count: int) -> tuple[float, float]:
    """Return the bounds on a probability that has given `fraction` in `count` trials."""
    weight = _DEVIATION_COUNT**2 / count
    margin = (weight * fraction * (1 - fraction) + weight**2 / 4) ** 0.5
    centre = fraction + weight / 2
    return max(centre - margin, 0) / (1 + weight), (centre + margin) / (1 + weight)
