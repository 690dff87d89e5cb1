"""Turns a shard's share into the goal of its next frame. `shaping.py` chooses the commands.

Once they have settled, the kinds divide the share in merit order. Until then, batteries cover what
the slow kinds have yet to deliver, and solar is overdriven if batteries cannot. While the share
grows, the slow kinds start early, so that batteries keep some room.
"""

from collections import deque
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.tracking.observer import PlantObserver
from cellvpp.control.cell.tracking.shaping import Goal, KindCommands, shape_commands
from cellvpp.market.clearing import CORRECTION_PERIOD_S, compute_tolerance_w
from cellvpp.market.offers import DOWN, UP
from cellvpp.numerics.arrays import BATTERY, EV_CHARGER, SOLAR, Float64Array, Int64Array

# By kind, the part of a step that is achieved at its horizon.
_HORIZON_FRACTIONS: Final = np.array([0.7, 0.9, 0.5])
_SHARE_WINDOW_S: Final = 120.0  # about one swing of a regulation signal
# Feedback is bounded by this fraction of the largest share in the window, plus a power per home.
_MAX_FEEDBACK_FRACTION: Final = 0.35
_MAX_FEEDBACK_HOME_W: Final = 20.0
_MAX_COMMAND_RATIO: Final = 2.0  # of one kind's command to that share, whatever the meters say
# The errors of a prediction grow with the overdrive, so solar's is at most this part of that bound.
_MAX_SOLAR_OVERDRIVE: Final = 0.2
_SETTLING_S: Final = 40.0  # after which a share's commands have no effect
_HOME_DEVIATION: Final = 1.0  # of the fraction of its part of a step that one home has achieved
_DEVIATION_AGES_S: Final = np.array([0.0, 6])  # after the due time
_PROBE_HOME_W: Final = 8.0  # above the meters' noise, and near the tolerance if it is offset badly
_PROBE_DURATION_S: Final = 30.0  # twice the slowest response


class FrameTimes(NamedTuple):
    sent_s: float
    due_s: float  # when the power should be the share
    expiry_s: float


class ControlLaw:
    """Reads the observer, and keeps only the recent shares and the end of the probe."""

    def __init__(self, observer: PlantObserver, home_count: int) -> None:
        self._observer, self._home_count = observer, home_count
        # The response of a few devices is no smooth curve.
        self._sampling_deviation = _HOME_DEVIATION / max(home_count, 1) ** 0.5
        self.recent_shares: deque[tuple[float, float]] = deque()  # (time_s, share_w)
        self.probe_end_s = -np.inf  # set it to infinity to start a probe

    def record_share(self, share_w: float, now_s: float) -> None:
        self.recent_shares.append((now_s, share_w))
        while self.recent_shares[0][0] < now_s - _SHARE_WINDOW_S:
            self.recent_shares.popleft()

    def compute_commands(
        self,
        share_w: float,
        available_w: Int64Array,
        pulse_fractions: Float64Array,
        times: FrameTimes,
    ) -> KindCommands:
        """Return commands for `share_w`, inside `available_w` (2, kinds).

        `pulse_fractions` (kinds,) are the parts of those offers that follow pulses.
        """
        model, history, now_s = self._observer.model, self._observer.commands, times.sent_s
        horizons_s = model.compute_rise_times_s(_HORIZON_FRACTIONS)
        goal_w = share_w - self._compute_feedback_w(share_w, now_s)
        probe_w = self._compute_probe_w(share_w, available_w, now_s)
        lead_w = self._predict_growth_w(share_w, horizons_s[SOLAR] - horizons_s[BATTERY])
        goals_w = _split_goal(goal_w, available_w * model.gains, lead_w, probe_w)
        bound_w = _MAX_COMMAND_RATIO * (self._find_largest_share_w(share_w) - probe_w)
        bound_w += _MAX_FEEDBACK_HOME_W * self._home_count
        limits_w = np.array([available_w[UP], -available_w[DOWN]]).clip(-bound_w, bound_w)
        steady_w = (goals_w / model.gains).clip(limits_w[DOWN], limits_w[UP])
        overdrive_w = _MAX_SOLAR_OVERDRIVE * bound_w
        limits_w[DOWN, SOLAR] = max(limits_w[DOWN, SOLAR], steady_w[SOLAR] - overdrive_w)
        if model.is_instant:
            return KindCommands(steady_w, steady_w, 0.0)
        curve = model.create_curve()
        # The command that, if it stays, brings solar to its goal at its horizon.
        ended_w = history.predict_kinds_w(curve, now_s + horizons_s[None], now_s)[0, SOLAR]
        fraction = curve.compute_fractions(horizons_s)[SOLAR]
        solar_w = (goals_w[SOLAR] - ended_w) / max(fraction, _HORIZON_FRACTIONS[SOLAR] / 2)
        # The range includes the probe, and almost half of the tolerance: its bounds are soft.
        margin_w = 0.45 * float(compute_tolerance_w(share_w, self._home_count))
        margins_w = np.array([probe_w - margin_w, margin_w]) + goal_w - share_w
        recent_w = [each for time_s, each in self.recent_shares if time_s > now_s - _SETTLING_S]
        due_s = max(times.due_s - now_s, horizons_s[BATTERY])
        deviations = model.compute_fraction_deviations(due_s + _DEVIATION_AGES_S)
        goal = Goal(
            power_w=float(steady_w @ model.gains),
            due_s=due_s,
            period_s=max(due_s, CORRECTION_PERIOD_S),
            expiry_s=max(times.expiry_s - now_s, 0),
            range_w=margins_w + _span_powers(share_w),
            outer_range_w=margins_w + _span_powers(share_w, *recent_w),
            steady_w=steady_w,
            solar_w=float(np.clip(solar_w, limits_w[DOWN, SOLAR], limits_w[UP, SOLAR])),
            limits_w=limits_w,
            deviations=np.hypot(deviations.max(axis=0), self._sampling_deviation),
            pulse_fractions=pulse_fractions,
        )
        return shape_commands(history, curve, goal, now_s)

    def _predict_growth_w(self, share_w: float, lag_s: float) -> float:
        """Extrapolate the shares over `lag_s`, if their last two steps were away from zero."""
        if len(self.recent_shares) < 3:
            return 0.0
        steps_s, steps_w = np.diff(np.array(self.recent_shares)[-3:].T)
        slopes_w_per_s = steps_w / steps_s.clip(CORRECTION_PERIOD_S)
        growth_w = max(lag_s, 0) * np.clip(0, slopes_w_per_s.min(), slopes_w_per_s.max())
        return float(np.clip(growth_w, min(share_w, 0), max(share_w, 0)))

    def _find_largest_share_w(self, share_w: float) -> float:
        return max([abs(share_w), *(abs(recent_w) for _, recent_w in self.recent_shares)])

    def _compute_probe_w(self, share_w: float, available_w: Int64Array, now_s: float) -> float:
        """Curtail a little solar once, so that its response is known at the first step."""
        spare_w = available_w[UP, BATTERY] - max(share_w, 0)
        probe_w = min(spare_w, _PROBE_HOME_W * self._home_count)
        if not 0 < probe_w < available_w[DOWN, SOLAR]:
            return 0.0
        self.probe_end_s = min(self.probe_end_s, now_s + _PROBE_DURATION_S)
        return float(-probe_w * (now_s < self.probe_end_s))

    def _compute_feedback_w(self, share_w: float, now_s: float) -> float:
        bound_w = _MAX_FEEDBACK_FRACTION * self._find_largest_share_w(share_w)
        bound_w += _MAX_FEEDBACK_HOME_W * self._home_count
        return min(max(self._observer.compute_residual_w(now_s), -bound_w), bound_w)


def _span_powers(*powers_w: float) -> Float64Array:
    return np.array([min(0, *powers_w), max(0, *powers_w)])


def _split_goal(
    goal_w: float, achievable_w: Float64Array, lead_w: float, probe_w: float
) -> Float64Array:
    """Give the slow kinds their parts of `goal_w + lead_w` in merit order, and batteries the rest.

    Solar gets at least the curtailment `probe_w`.
    """
    goals_w = np.zeros(achievable_w.shape[1])
    for kind in (BATTERY, EV_CHARGER, SOLAR):
        remaining_w = goal_w + lead_w - goals_w.sum()
        goals_w[kind] = min(max(remaining_w, -achievable_w[DOWN, kind]), achievable_w[UP, kind])
    if probe_w:
        goals_w[SOLAR] = min(goals_w[SOLAR], probe_w)
    goals_w[BATTERY] = goal_w - goals_w[EV_CHARGER] - goals_w[SOLAR]
    return goals_w
