"""When a working head may move: after one dispatch's report, and well before the next dispatch."""

import math
from typing import Final

from cellvpp.protocol.timing import Timing

_REPORT_COMMIT_S: Final = 0.2
# The window closes this long after the report cutoff: a first poll of slow homes takes over 1 s.
_CLOSING_DELAY_S: Final = 0.55


class RebalancingWindow:
    """Without a dispatch, or if targets come too often to leave a window, heads move at once."""

    def __init__(self) -> None:
        self._sequence, self._request_id = 0, ""
        self._started_s = self._open_s = -math.inf
        self._finished_s = math.inf  # the time of the newest outcome

    def record_shares(self, sequence: int, now_s: float) -> None:
        if sequence > self._sequence:
            self._sequence, self._started_s, self._finished_s = sequence, now_s, math.inf

    def record_target(self, request_id: str, now_s: float) -> None:
        if request_id != self._request_id:
            self._request_id, self._started_s, self._finished_s = request_id, now_s, math.inf

    def record_outcome(self, now_s: float) -> None:
        self._finished_s = now_s

    def is_open(self, timing: Timing, now_s: float) -> bool:
        """Call this before each tick, which is when heads move."""
        cutoff_s = self._started_s + timing.report_cutoff_s
        opens_s = min(self._finished_s, cutoff_s) + _REPORT_COMMIT_S
        is_idle = now_s > cutoff_s + timing.dispatch_interval_s
        if is_idle or opens_s <= now_s <= cutoff_s + _CLOSING_DELAY_S:
            self._open_s = now_s
            return True
        return now_s > self._open_s + 2 * timing.dispatch_interval_s
