"""The clock of a simulated node, live or virtual."""

from cellvpp.runtime.clock import Clock


class DriftingClock:
    """A monotonic clock that starts at `local_s`, and whose rate can change without a step."""

    def __init__(self, true_clock: Clock, local_s: float, rate: float = 1.0) -> None:
        self._true_clock = true_clock
        self._base_true_s, self._base_local_s, self._rate = true_clock(), local_s, rate

    def read_s(self) -> float:
        return self._convert_to_local_s(self._true_clock())

    def convert_to_true_s(self, local_s: float) -> float:
        return self._base_true_s + (local_s - self._base_local_s) / self._rate

    def set_rate(self, rate: float) -> None:
        true_s = self._true_clock()
        self._base_local_s = self._convert_to_local_s(true_s)
        self._base_true_s, self._rate = true_s, rate

    def _convert_to_local_s(self, true_s: float) -> float:
        return self._base_local_s + (true_s - self._base_true_s) * self._rate
