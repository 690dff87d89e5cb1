"""The documented constants, and the result type of the checks."""

from collections.abc import Callable, Iterator

from checks.promises.record import Record

ENVELOPE_LEASE_S = 12.0
GRANT_LEASE_S = 20.0
SETTLE_S = 1.0
CLOCK_DRIFT = 0.01
INTERVAL_S = 4.0
ROUNDING_MW = 1e-5
LEASED = 2  # a value of `Telemetry.status`

# A check yields one result per case: whether the promise held, and a description of the case.
Results = Iterator[tuple[bool, str]]
Check = Callable[[Record], Results]
