"""Estimates a home's load from a meter whose lag is unknown, but at most `MAX_METER_LAG_S`.

A reading bounds the load: it is the inverters' power at some time in that lag, less the net export.
The estimate changes only if it is outside those bounds. So the inverters' own steps never move
it away from a constant load, and the control loop has no feedback through the meter's lag.

An inverter's reading can be late instead. Then the meter shows a lower setting first, which looks
like a higher load. So while an inverter's reading is above its setting, the lower bound uses the
lag's highest net export.
"""

import math
from collections import deque
from collections.abc import Iterable
from typing import Final

MAX_METER_LAG_S: Final = 3.0  # by which a meter may show a step later than its inverter
_NOISE_W: Final = 200  # a larger fall of the load resets the estimate to the lower bound


class LoadEstimate:
    def __init__(self) -> None:
        self.load_w = self.highest_w = -math.inf
        self.power_range_w = math.nan, math.nan  # of the inverters, within the lag
        self._readings = deque[tuple[float, float, float]]()  # time, inverters' power, net export
        self._has_pending_fall = False

    def record_settings(self, pairs_w: Iterable[tuple[float, float]]) -> None:
        """Call it before each reading, with each inverter's power and last written setting."""
        self._has_pending_fall = any(power - setting > _NOISE_W for power, setting in pairs_w)

    def add_reading(self, now_s: float, power_w: float, net_export_w: float) -> float:
        """Return the new `load_w`."""
        readings = self._readings
        readings.append((now_s, power_w, net_export_w))
        while len(readings) > 1 and readings[1][0] <= now_s - MAX_METER_LAG_S:
            readings.popleft()
        _, powers_w, exports_w = zip(*readings, strict=True)
        self.power_range_w = min(powers_w), max(powers_w)
        lowest_w, self.highest_w = (each_w - net_export_w for each_w in self.power_range_w)
        if self._has_pending_fall:
            lowest_w = min(powers_w) - max(exports_w)
        is_consistent = lowest_w <= self.load_w <= self.highest_w + _NOISE_W
        self.load_w = min(self.load_w, self.highest_w) if is_consistent else lowest_w
        return self.load_w
