"""The clock that times leases."""

import sys
import time
from collections.abc import Callable
from functools import partial
from typing import Final

Clock = Callable[[], float]

# `time.monotonic` stops while the machine is suspended, which would extend a lease.
if sys.platform == "linux":
    _CLOCK_ID: Final = time.CLOCK_BOOTTIME
else:
    _CLOCK_ID: Final = time.CLOCK_MONOTONIC_RAW  # on macOS this is `mach_continuous_time`

read_monotonic_s: Final[Clock] = partial(time.clock_gettime, _CLOCK_ID)
