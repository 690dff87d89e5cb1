"""Classifies the link to a peer as slow, from the round trips of heartbeats."""

from dataclasses import dataclass
from typing import Final

from cellvpp.consensus.messages import NodeLoad

# A dispatch needs two commits and two hops each way, in series, within its request's timeout.
_SLOW_ROUND_TRIP_S: Final = 0.25
_RECOVERED_ROUND_TRIP_S: Final = 0.125
_MIN_SAMPLE_COUNT: Final = 20  # in a row; a stall of either node delays fewer heartbeats
_MIN_DURATION_S: Final = 1.0  # after a stall, the queued heartbeats arrive together
_MIN_BUSY_DURATION_S: Final = 10.0  # a node reports an overload only after two load windows


@dataclass(slots=True)
class LinkLatency:
    is_slow: bool = False
    _slow_count: int = 0
    _slow_since_s: float = 0.0

    def record_round_trip(self, round_trip_s: float, now_s: float, *loads: NodeLoad) -> None:
        """`loads` are of both nodes. The queues of an overloaded one explain a long round trip."""
        if round_trip_s < (_RECOVERED_ROUND_TRIP_S if self.is_slow else _SLOW_ROUND_TRIP_S):
            self.is_slow, self._slow_count = False, 0
            return
        if not self._slow_count:
            self._slow_since_s = now_s
        self._slow_count = 0 if any(load.shed_count for load in loads) else self._slow_count + 1
        is_busy = not all(load.has_spare_capacity for load in loads)
        duration_s = _MIN_BUSY_DURATION_S if is_busy else _MIN_DURATION_S
        is_lasting = now_s >= self._slow_since_s + duration_s
        self.is_slow |= is_lasting and self._slow_count >= _MIN_SAMPLE_COUNT
