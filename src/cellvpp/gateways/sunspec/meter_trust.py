"""Decides how much of a home's measured load may count towards its export limit.

The load is the inverters' power less the meter's net export. A reversed or stuck meter makes it
rise with that power, which raises the limit again. So the meter must *confirm* the load, by moving
with a step of the inverters' power.

    state       the load that counts       ends with
    untrusted   only what a probe needs    two confirmations
    trusted     the measured one           an opposite step: untrusted. Power that rests on an
                                           unconfirmed load or on a constant reading: capped
    capped      the last confirmed one     a confirmation, which the lower power should cause:
                                           trusted. Else untrusted
"""

import math
from collections import deque
from typing import Final, NamedTuple

from cellvpp.gateways.sunspec.load_estimate import MAX_METER_LAG_S, LoadEstimate

PROBE_W: Final = 400  # a step inside the home's limits, for the meter to confirm
MAX_UNCONFIRMED_W: Final = 300
_MIN_STEP_W: Final = 200
_RATIO_TOLERANCE: Final = 0.3  # of the meter's step to the inverters'
_CONSTANT_TIMEOUT_S: Final = 50.0  # after which a constant reading or power needs a confirmation
_CONSTANT_TOLERANCE_W: Final = 15
_ALARM_DELAY_S: Final = 60.0
_TRUSTED_SCORE: Final = 2


class _Reading(NamedTuple):
    time_s: float
    power_w: float
    net_export_w: float
    lowest_power_w: float  # within the meter's lag
    highest_power_w: float


class MeterTrust:
    def __init__(self, was_trusted: bool, read_interval_s: float, now_s: float) -> None:
        self._score = _TRUSTED_SCORE * was_trusted
        self._window_s = MAX_METER_LAG_S + 1.5 * read_interval_s
        self._step_timeout_s = 2 * self._window_s  # for a slow inverter and then a late meter
        self.estimate = LoadEstimate()
        self._probe_w, self._probe_s = -PROBE_W, now_s - self._window_s  # and its start
        self._history = deque[_Reading]()
        self._has_all_inverters = True
        self._confirmed_load_w = 0.0  # the lowest since the last confirmation
        self._excess_s = math.inf  # since when power has rested on a higher one
        self._trusted_s = now_s
        # The net export and the inverters' power, and since when each has been constant.
        self._constant_w, self._changed_s = [math.inf, math.inf], [now_s, now_s]
        self._may_be_stuck = False  # the reading has not changed since a timeout

    @property
    def is_trusted(self) -> bool:
        return self._score >= _TRUSTED_SCORE

    def has_fault(self, now_s: float) -> bool:
        return self._score < 0 or (not self.is_trusted and now_s > self._trusted_s + _ALARM_DELAY_S)

    def get_probe_w(self) -> float:
        return 0 if self.is_trusted else self._probe_w

    def compute_probe_load_w(self, export_w: float) -> float:
        """Return the untrusted load that counts, if `export_w` alone leaves no room for a step."""
        return max(min(self.estimate.load_w, MAX_UNCONFIRMED_W - max(export_w, 0)), 0)

    def clear_history(self, has_all_inverters: bool) -> None:
        """Call it when another set of inverters makes up their power."""
        self._has_all_inverters = has_all_inverters
        self._history.clear()
        self.estimate = LoadEstimate()

    def credit_load_w(
        self, now_s: float, power_w: float, net_export_w: float, export_w: float
    ) -> float:
        """Return the load that counts under the limit `export_w`, or NaN if none is known."""
        load_w = self.estimate.add_reading(now_s, power_w, net_export_w)
        self._confirmed_load_w = min(self._confirmed_load_w, max(load_w, 0))
        if (sign := self._classify_step(now_s, power_w, net_export_w)) > 0:
            self._score = min(self._score + 1, _TRUSTED_SCORE + 1)
            self._confirmed_load_w, self._excess_s = max(load_w, 0), math.inf
        elif sign < 0 and self._has_all_inverters:  # an unread inverter can cause an opposite step
            self._score = max(self._score - 2, -1)
        if sign > 0 or now_s >= self._probe_s + self._step_timeout_s:
            self._probe_w, self._probe_s = -self._probe_w, now_s
        for index, value_w in enumerate((net_export_w, power_w)):
            if abs(value_w - self._constant_w[index]) > _CONSTANT_TOLERANCE_W:
                self._constant_w[index], self._changed_s[index] = value_w, now_s
        self._may_be_stuck &= self._changed_s[0] < now_s
        rests_on_load = power_w > max(export_w, 0) + MAX_UNCONFIRMED_W
        if rests_on_load and now_s > min(self._changed_s) + _CONSTANT_TIMEOUT_S:
            lower_load_w = max(power_w - export_w - PROBE_W, 0)
            self._confirmed_load_w = min(self._confirmed_load_w, lower_load_w)
            self._changed_s, self._may_be_stuck = [now_s, now_s], True
        is_capped = now_s > self._excess_s + self._window_s
        if power_w > max(export_w + self._confirmed_load_w, 0) + MAX_UNCONFIRMED_W:
            self._excess_s = min(self._excess_s, now_s)
        elif not (is_capped or self._may_be_stuck):  # a dip in solar power confirms nothing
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
        while history and history[0].time_s < now_s - self._step_timeout_s:
            history.popleft()
        new = _Reading(now_s, power_w, net_export_w, *self.estimate.power_range_w)
        ratios = [
            (net_export_w - old.net_export_w) / (power_w - old.power_w)
            for old in history
            if abs(power_w - old.power_w) >= _MIN_STEP_W and _has_one_direction(old, new)
        ]
        sign = 0
        if any(abs(ratio - 1) < _RATIO_TOLERANCE for ratio in ratios):
            sign = 1
        elif ratios and all(abs(ratio + 1) < _RATIO_TOLERANCE for ratio in ratios):
            sign = -1
        if sign:
            history.clear()  # so that no step counts twice
        history.append(new)
        return sign


def _has_one_direction(old: _Reading, new: _Reading) -> bool:
    """Return whether no lag can show the step from `old` to `new` as one of the opposite sign."""
    opposite_w = min(
        old.highest_power_w - new.lowest_power_w, new.highest_power_w - old.lowest_power_w
    )
    return opposite_w < _RATIO_TOLERANCE * abs(new.power_w - old.power_w)
