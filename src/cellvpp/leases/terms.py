"""What every lease carries, and the clock arithmetic of rules 1 and 8."""

from typing import NamedTuple, TypeVar

import msgspec

from cellvpp.arrays import Float64Array
from cellvpp.errors import InputError

_Time = TypeVar("_Time", float, Float64Array)


class Token(NamedTuple):
    """A holder's request. The lease echoes it and expires at `time_s` plus its duration."""

    boot_id: int
    time_s: float  # on the holder's monotonic clock


class LeaseId(NamedTuple):
    """Orders the leases from one group. Holders accept only a higher one."""

    epoch: int
    sequence: int

    def pack(self) -> int:
        """Return an int64 that orders as this pair does."""
        return self.epoch << 32 | self.sequence

    @classmethod
    def unpack(cls, packed: int) -> "LeaseId":
        return cls(*divmod(packed, 1 << 32))


class LeaseRequest(NamedTuple):
    """A token as the grantor holds it. The token was made before `received_s`."""

    token: Token
    received_s: float  # on the grantor's monotonic clock


class LeaseMargins(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The bounds on clocks and devices that lease safety assumes."""

    clock_drift: float = 0.01  # of any clock's rate, against true time
    settle_s: float = 1.0  # for a device to follow a lower limit

    def __post_init__(self) -> None:
        if not 0 <= self.clock_drift <= 0.1:
            raise InputError(f"clock_drift must be from 0 to 0.1, not {self.clock_drift}")
        if not 0 <= self.settle_s <= 3600:
            raise InputError(f"settle_s must be from 0 to 3600, not {self.settle_s}")

    @property
    def rate_ratio(self) -> float:
        """The highest ratio between the rates of two clocks."""
        return (1 + self.clock_drift) / (1 - self.clock_drift)

    def compute_expiry_s(self, received_s: float, duration_s: float) -> float:
        """Return the grantor's time by which a holder has stopped acting on a lease."""
        return received_s + duration_s * self.rate_ratio + self._padded_settle_s

    def compute_duration_s(self, request: LeaseRequest, deadline_s: _Time) -> _Time:
        """Return the longest lease that expires by `deadline_s` on the grantor's clock."""
        return (deadline_s - request.received_s) / self.rate_ratio

    def compute_settled_duration_s(self, request: LeaseRequest, deadline_s: _Time) -> _Time:
        """Return the longest lease whose holder has also settled by `deadline_s` (rule 8)."""
        return self.compute_duration_s(request, deadline_s - self._padded_settle_s)

    @property
    def _padded_settle_s(self) -> float:
        return self.settle_s * (1 + self.clock_drift)
