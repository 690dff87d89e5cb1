"""What every lease carries, and the clock arithmetic of rules 1 and 8."""

from typing import Final, NamedTuple, TypeVar

import msgspec

from cellvpp.errors import InputError
from cellvpp.numerics.arrays import Float64Array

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


NO_LEASE_ID: Final = LeaseId(0, 0)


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


class LeaseClass(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The timing of one class of homes. The defaults suit IEEE 2030.5 clients that poll."""

    lease_s: float = 660.0
    renewal_s: float = 300.0
    settle_s: float = 400.0
    clock_allowance_s: float = 60.0  # by which a home may end a lease late, beyond the drift

    def __post_init__(self) -> None:
        for name, value in msgspec.structs.asdict(self).items():
            if not 0 <= value <= 86_400:
                raise InputError(f"{name} must be from 0 to 86400, not {value}")
        if not 0 < 2 * self.renewal_s <= self.lease_s:
            raise InputError(
                f"renewal_s must be above 0 and at most half of lease_s = {self.lease_s:g}, "
                f"not {self.renewal_s:g}"
            )
        if (margin_s := self.settle_s + self.clock_allowance_s) > 3600:
            raise InputError(f"settle_s + clock_allowance_s must be at most 3600, not {margin_s:g}")
