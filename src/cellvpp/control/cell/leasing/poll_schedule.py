"""Predicts each polled home's next fetch, so that its limit grows only just before it.

A higher limit is charged from its round on, whether or not the home fetches it. A wrong prediction
is safe: it delays one growth by a poll, or charges it early.
"""

from typing import Final

import numpy as np

from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.envelopes.safety.power_errors import READ_TIME_ERROR_S
from cellvpp.numerics.arrays import BoolArray
from cellvpp.protocol.gateway_frames import LEASED

_LEAD_ROUND_COUNT: Final = 4  # for gradual growth, and for the jitter of a client's timer


class PollSchedule:
    """A home's next interval is taken to be its last one, and at most `max_interval_s`."""

    def __init__(self, telemetry: TelemetryStore, max_interval_s: float, round_s: float) -> None:
        self._telemetry, self._max_interval_s = telemetry, max_interval_s
        self._lead_s = _LEAD_ROUND_COUNT * round_s
        self._fetched_s, self._due_s = np.full((2, len(telemetry.status)), -np.inf)

    def find_early_homes(self, now_s: float) -> BoolArray:
        """Mark the leased homes that will not fetch soon. That takes two known fetches."""
        fetched_s = self._telemetry.fetched_s
        homes = np.flatnonzero(fetched_s > self._fetched_s + READ_TIME_ERROR_S)
        interval_s = np.nan_to_num(fetched_s[homes] - self._fetched_s[homes], posinf=0)
        self._due_s[homes] = fetched_s[homes] + interval_s.clip(max=self._max_interval_s)
        self._fetched_s[homes] = fetched_s[homes]
        return np.asarray((self._due_s > now_s + self._lead_s) & (self._telemetry.status == LEASED))
