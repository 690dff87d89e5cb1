"""What every lease carries, and the clock arithmetic of rules 1 and 8."""

from typing import NamedTuple

import msgspec


class Token(NamedTuple):
    """A holder's request. The lease echoes it and expires at `time_s` plus its duration."""

    boot_id: int
    time_s: float  # on the holder's monotonic clock


class LeaseId(NamedTuple):
    """Orders the leases from one group. Holders accept only a higher one."""

    epoch: int
    sequence: int


class LeaseMargins(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The bounds on clocks and devices that lease safety assumes."""

    clock_drift: float = 0.01  # of any clock's rate, against true time
    settle_s: float = 1.0  # for a device to follow a lower limit

    @property
    def rate_ratio(self) -> float:
        """The highest ratio between the rates of two clocks."""
        return (1 + self.clock_drift) / (1 - self.clock_drift)
