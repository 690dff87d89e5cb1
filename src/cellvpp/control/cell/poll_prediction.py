"""Predicts when a polled home fetches its next lease."""

from typing import NamedTuple

import numpy as np

from cellvpp.leases.terms import LeaseClass
from cellvpp.numerics.compiler import inline_kernel
from cellvpp.protocol.timing import Timing


class PollTimes(NamedTuple):
    now_s: float
    interval_s: float  # between two polls of a home
    renewal_s: float  # between two rounds


def create_poll_times(timing: Timing, now_s: float) -> PollTimes:
    interval_s = (timing.polled or LeaseClass()).renewal_s
    return PollTimes(float(now_s), float(interval_s), float(timing.renewal_s))


@inline_kernel
def predict_poll_s(fetched_s: float, times: PollTimes) -> float:
    """Return the next poll after `fetched_s`. One that is less than `renewal_s` overdue counts."""
    age_s = times.now_s - fetched_s if fetched_s > -np.inf else 0.0
    poll_count = max(np.ceil((age_s - times.renewal_s) / times.interval_s), 1.0)
    return float(times.now_s - age_s + poll_count * times.interval_s)
