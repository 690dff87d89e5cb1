"""The three durations for which headroom is leased."""

from enum import IntEnum


class Horizon(IntEnum):
    """Longest first."""

    DEFAULT = 0  # until the holder acknowledges another default
    SLOW = 1  # minutes: the leases of polled homes
    FAST = 2  # seconds: the leases of direct homes
