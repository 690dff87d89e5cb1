"""The three durations for which headroom is leased, and the check that each of them must pass."""

from collections.abc import Callable
from enum import IntEnum

from cellvpp.arrays import BoolArray, Int32Array


class Horizon(IntEnum):
    """Longest first. A horizon's charges and its grant include those of the longer horizons."""

    DEFAULT = 0  # until the holder acknowledges another default
    SLOW = 1  # minutes: the leases of polled homes
    FAST = 2  # seconds: the leases of direct homes


# Says, for each of the given parents, whether the limits fit its newest grant of the horizon. It
# must be monotone in the limits.
FitEvaluator = Callable[[Horizon, Int32Array, Int32Array], BoolArray]
