"""Converts a deadline on the gateway's clock to a device's relative timer of whole seconds."""

import math
from typing import Final, NamedTuple

TIMER_ERROR_S: Final = 1.0  # by which a timer may end early or late; the reversion test checks it
_CLOCK_RATE_RATIO: Final = 1.01 / 0.99  # of two clocks that are each within 1% of true time


class DeviceTiming(NamedTuple):
    max_write_delay_s: float = 1.0  # from computing a write until the device has applied it
    response_s: float = 5.0  # for a device's power to follow a lower setting
    read_interval_s: float = 1.0

    def compute_timer_s(self, remaining_s: float) -> int:
        """Return the longest timer that surely ends within `remaining_s`. It can be below 1."""
        available_s = remaining_s - self.max_write_delay_s - TIMER_ERROR_S
        return math.floor(available_s / _CLOCK_RATE_RATIO)

    def compute_latest_end_s(self, sent_s: float, timer_s: float) -> float:
        return sent_s + self.max_write_delay_s + timer_s * _CLOCK_RATE_RATIO + TIMER_ERROR_S

    @property
    def lease_margin_s(self) -> float:
        """The last part of a lease, in which no timer fits with time to spare."""
        return self.compute_latest_end_s(0.5, 1)

    @property
    def renewal_margin_s(self) -> float:
        """The time left on a timer at which it is renewed."""
        return self.read_interval_s + self.max_write_delay_s + TIMER_ERROR_S

    @property
    def min_settle_s(self) -> float:
        """The least `settle_s` in which a timer can last from one reading until its renewal."""
        timer_s = math.ceil(self.renewal_margin_s)
        return self.compute_latest_end_s(0.5, timer_s) + self.response_s
