"""Estimates a home's load from a meter whose lag is unknown, but at most `MAX_METER_LAG_S`.

A reading bounds the load: it is the inverters' power at some time in that lag, less the net export.
The estimate changes only if it is outside those bounds. So the inverters' own steps never move
it away from a constant load, and the control loop has no feedback through the meter's lag.
"""

import math
from collections import deque
from typing import Final

MAX_METER_LAG_S: Final = 3.0  # by which a meter may show a step later than its inverter
_NOISE_W: Final = 200  # a larger fall of the load resets the estimate to the lower bound


class LoadEstimate:
    def __init__(self) -> None:
        self.load_w = self.highest_w = -math.inf
        self.power_range_w = math.nan, math.nan  # of the inverters, within the lag
        self._powers = deque[tuple[float, float]]()  # time, inverters' power

    def add_reading(self, now_s: float, power_w: float, net_export_w: float) -> float:
        """Return the new `load_w`."""
        powers = self._powers
        powers.append((now_s, power_w))
        while len(powers) > 1 and powers[1][0] <= now_s - MAX_METER_LAG_S:
            powers.popleft()
        powers_w = [each_w for _, each_w in powers]
        self.power_range_w = min(powers_w), max(powers_w)
        lowest_w, self.highest_w = (each_w - net_export_w for each_w in self.power_range_w)
        is_consistent = lowest_w <= self.load_w <= self.highest_w + _NOISE_W
        self.load_w = min(self.load_w, self.highest_w) if is_consistent else lowest_w
        return self.load_w
