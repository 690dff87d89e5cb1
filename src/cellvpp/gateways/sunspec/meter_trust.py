"""Decides how much of a home's measured load may count towards its export limit.

The load is the inverters' power less the meter's net export. A reversed or stuck meter makes it
rise with that power, which raises the limit again. So the meter must *confirm* the load, by moving
with a step of the inverters' power.

    state       the load that counts       ends with
    untrusted   none                       two confirmations
    trusted     the measured one           an opposite step: untrusted. Power that rests on an
                                           unconfirmed load or on a constant reading: capped
    capped      the last confirmed one     a confirmation, which the lower power should cause:
                                           trusted. Else untrusted
"""

import math
from collections import deque
from typing import Final

PROBE_W: Final = 400  # a step inside the home's limits, for the meter to confirm
MAX_UNCONFIRMED_W: Final = 300
_MIN_STEP_W: Final = 200
_METER_LAG_S: Final = 2.0  # by which a meter may show a step later than its inverter
_CONSTANT_TIMEOUT_S: Final = 60.0  # after which a constant reading needs a confirmation
_CONSTANT_TOLERANCE_W: Final = 15
_ALARM_DELAY_S: Final = 60.0
_TRUSTED_SCORE: Final = 2


class MeterTrust:
    def __init__(self, was_trusted: bool, read_interval_s: float, now_s: float) -> None:
        self._score = _TRUSTED_SCORE * was_trusted
        self._window_s = _METER_LAG_S + 1.5 * read_interval_s
        self._history = deque[tuple[float, float, float]]()  # time, inverters' power, net export
        self._confirmed_load_w = 0.0  # the lowest since the last confirmation
        self._excess_s = math.inf  # since when power has rested on a higher one
        self._trusted_s = self._changed_s = now_s
        self._constant_w = math.inf

    @property
    def is_trusted(self) -> bool:
        return self._score >= _TRUSTED_SCORE

    def has_fault(self, now_s: float) -> bool:
        return self._score < 0 or (not self.is_trusted and now_s > self._trusted_s + _ALARM_DELAY_S)

    def get_probe_w(self, now_s: float) -> float:
        is_high = (now_s - self._trusted_s) // self._window_s % 2
        return 0 if self.is_trusted else PROBE_W * (2 * is_high - 1)

    def clear_history(self) -> None:
        """Call it when another set of inverters makes up their power."""
        self._history.clear()

    def credit_load_w(
        self, now_s: float, power_w: float, net_export_w: float, export_w: float
    ) -> float:
        """Return the load that counts under the limit `export_w`, or NaN if none is known."""
        load_w = power_w - net_export_w
        self._confirmed_load_w = min(self._confirmed_load_w, max(load_w, 0))
        if (sign := self._classify_step(now_s, power_w, net_export_w)) > 0:
            self._score = min(self._score + 1, _TRUSTED_SCORE + 1)
            self._confirmed_load_w, self._excess_s = max(load_w, 0), math.inf
        elif sign < 0:
            self._score = max(self._score - 2, -1)
        if abs(net_export_w - self._constant_w) > _CONSTANT_TOLERANCE_W:
            self._constant_w, self._changed_s = net_export_w, now_s
        rests_on_load = power_w > max(export_w, 0) + MAX_UNCONFIRMED_W
        if rests_on_load and now_s > self._changed_s + _CONSTANT_TIMEOUT_S:
            lower_load_w = max(power_w - export_w - PROBE_W, 0)
            self._confirmed_load_w, self._changed_s = (
                min(self._confirmed_load_w, lower_load_w),
                now_s,
            )
        is_capped = now_s > self._excess_s + self._window_s
        if power_w > max(export_w + self._confirmed_load_w, 0) + MAX_UNCONFIRMED_W:
            self._excess_s = min(self._excess_s, now_s)
        elif not is_capped:
            self._excess_s = math.inf
        if now_s > self._excess_s + 2 * self._window_s and self.is_trusted:
            self._score = 0
        if not self.is_trusted:
            return math.nan
        self._trusted_s = now_s
        return min(load_w, self._confirmed_load_w) if is_capped else load_w

    def _classify_step(self, now_s: float, power_w: float, net_export_w: float) -> int:
        """Return 1 if the meter has moved with a recent step, -1 if against it, and else 0."""
        history = self._history
        while history and history[0][0] < now_s - self._window_s:
            history.popleft()
        ratios = [
            (net_export_w - old_export_w) / (power_w - old_power_w)
            for _, old_power_w, old_export_w in history
            if abs(power_w - old_power_w) >= _MIN_STEP_W
        ]
        sign = 0
        if any(abs(ratio - 1) < 0.3 for ratio in ratios):
            sign = 1
        elif ratios and all(abs(ratio + 1) < 0.3 for ratio in ratios):
            sign = -1
        if sign:
            history.clear()  # so that no step counts twice
        history.append((now_s, power_w, net_export_w))
        return sign
