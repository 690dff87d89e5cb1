"""Chooses a frame's pulse and held commands, from the power that the learnt response predicts.

Invariant: any frame may be the last. If no further frame arrives, the predicted power stays inside
`Goal.range_w`, also through the frame's expiry. While earlier commands keep it outside, it is no
further out than with those commands or with `Goal.steady_w`. And if the response has the errors of
`_list_cases`, the power stays inside `Goal.outer_range_w` from the due time on.

The power is linear in four unknowns: the pulses of batteries and solar, and their held commands.
For each duration of the pulse, they minimise a weighted sum of squares, in which a bound is a heavy
row. Chargers get no pulse, which would switch them more often.
"""

from itertools import product
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.tracking.commands import CommandHistory
from cellvpp.control.cell.tracking.response import ResponseCurve
from cellvpp.market.offers import DOWN, UP
from cellvpp.numerics.arrays import BATTERY, EV_CHARGER, KIND_COUNT, SOLAR, BoolArray, Float64Array
from cellvpp.numerics.least_squares import solve_interval_least_squares

_SHAPED_KINDS: Final = [BATTERY, SOLAR]
_PULSE_DURATIONS_S: Final = np.array([1.25, 2.0, 3.0, 4.25])
# The ages of a frame at which power is predicted, as fractions of the time for which it acts.
_AGE_FRACTIONS: Final = np.array([*np.arange(0.5, 8, 0.5), 8, 9, 10, 11, 12, 14, 16]) / 16
_RELEASE_DELAY_S: Final = 4.0  # the mean dead time of solar, which then follows an expired command
_EARLY_EXPIRY_S: Final = 2.0  # a home times its setpoints from its own, earlier request
_NEXT_FRAME_DELAY_S: Final = 1.0  # from its sending until it moves the power
_REACTION_S: Final = 2.0  # after which the next frame could have corrected an error
# By kind, the errors of a learnt response: in its delay, and in the change that no reading shows.
_TIMING_ERRORS_S: Final = np.array([0.3, 0.7, 0.7])
_RELATIVE_ERRORS: Final = np.array([0.0, 0.1, 0.08])
_DEVIATION_COUNT: Final = 3.0  # of the response's standard deviations, which add to the latter
_OVERDRIVE_MARGIN: Final = 2.0  # for a pulse that ends before the due time
_DUE_ERROR_FRACTION: Final = 0.4  # of those errors at the due time, where a margin is a miss
_READING_AGE_S: Final = 2.0  # of the readings in the residual
# Weights of the rows. `journal/pulses.md` compares other values.
_DUE_WEIGHT: Final = 1.0
_PATH_WEIGHT: Final = 0.05  # per root second, until the next frame acts
_TAIL_WEIGHT: Final = 0.03  # likewise, after that
_SOLAR_WEIGHT: Final = 0.03
_EFFORT_WEIGHTS: Final = np.array([0.1, 0.01])  # of a command's distance from the steady one
_ERROR_WEIGHT: Final = 3.0
_RANGE_WEIGHT: Final = 100.0
_FINAL_RANGE_WEIGHT: Final = 1e3  # after a change of share, the other bounds can conflict
_LIMIT_WEIGHT: Final = 1e4

_Values = Float64Array | float


class Goal(NamedTuple):
    """What a frame should achieve. Powers exclude the observer's residual, and times are ages."""

    power_w: float
    due_s: float  # when the power should be `power_w`
    period_s: float  # when the next frame is expected
    expiry_s: float
    range_w: Float64Array  # (2,) the lowest and the highest safe power
    outer_range_w: Float64Array  # (2,) the same for the recent shares
    steady_w: Float64Array  # (kinds,) the commands that give `power_w` once they have settled
    solar_w: float  # the mean solar command over `period_s` that restores the merit order
    limits_w: Float64Array  # (2, kinds) the highest and the lowest commands
    deviations: Float64Array  # (kinds,) the largest of the achieved fraction of a step
    pulse_fractions: Float64Array  # (kinds,) the part of the offers that follows pulses


class KindCommands(NamedTuple):
    """Arrays have shape (kinds,). Homes follow `pulse_w` for `pulse_s`, and then `held_w`."""

    held_w: Float64Array
    pulse_w: Float64Array
    pulse_s: float


class _Cases(NamedTuple):
    """In each case, a kind's power is `scales * power(ages_s) + bases * power(-_READING_AGE_S)`.

    The arrays have shape (cases, kinds). The first cases are the learnt response at each age.
    """

    ages_s: Float64Array
    scales: Float64Array
    bases: Float64Array
    has_error: BoolArray  # (cases,)


def shape_commands(
    history: CommandHistory, curve: ResponseCurve, goal: Goal, now_s: float
) -> KindCommands:
    """Return the commands for `goal`, which replace those of `history` at `now_s`."""
    ages_s = np.append(goal.due_s, (goal.expiry_s + _RELEASE_DELAY_S) * _AGE_FRACTIONS)
    cases, count = _list_cases(ages_s, curve, goal), len(ages_s)
    fractions = cases.scales * curve.compute_fractions(cases.ages_s)
    (read_w,) = history.predict_kinds_w(curve, np.full((1, KIND_COUNT), now_s - _READING_AGE_S))
    previous_w, free_w = (
        (cases.scales * kind_w).sum(axis=1) + cases.bases @ read_w
        for kind_w in (
            history.predict_kinds_w(curve, now_s + cases.ages_s, end_s) for end_s in (np.inf, now_s)
        )
    )
    steady_path_w = free_w + fractions @ goal.steady_w
    low_w = np.minimum(goal.range_w[0], np.maximum(previous_w, steady_path_w))
    high_w = np.maximum(goal.range_w[1], np.minimum(previous_w, steady_path_w))
    low_w[cases.has_error], high_w[cases.has_error] = goal.outer_range_w
    low_w[count - 1], high_w[count - 1] = goal.range_w  # by then, batteries can offset the rest
    range_weights = np.where(cases.has_error, _ERROR_WEIGHT, _RANGE_WEIGHT)
    range_weights[count - 1] = _FINAL_RANGE_WEIGHT
    free_w += fractions[:, EV_CHARGER] * goal.steady_w[EV_CHARGER]

    is_near = ages_s[1:] <= goal.period_s + _NEXT_FRAME_DELAY_S
    weights = np.where(is_near, _PATH_WEIGHT, _TAIL_WEIGHT) * np.diff(ages_s[1:], prepend=0) ** 0.5
    error_w, steady_w = goal.power_w - free_w[:count], np.tile(goal.steady_w[_SHAPED_KINDS], 2)
    limits_w, capable = goal.limits_w[:, _SHAPED_KINDS], goal.pulse_fractions[_SHAPED_KINDS]
    limits_w[DOWN, -1] = _compute_lowest_solar_w(goal, free_w[0], fractions[0])
    effort_weights = np.hypot(_EFFORT_WEIGHTS, _DEVIATION_COUNT * goal.deviations[_SHAPED_KINDS])
    # The homes that follow pulses have `capable` of the held command, and all of the difference.
    held_rows = np.eye(2, 4, 2)
    pulse_rows = np.eye(2, 4) - (1 - capable)[:, None] * held_rows

    # The rows have a leading axis for the durations of the pulse.
    durations_s = _PULSE_DURATIONS_S[: None if capable.any() else 1]
    held = cases.scales * curve.compute_fractions(cases.ages_s - durations_s[:, None, None])
    path_rows = np.dstack([(fractions - held)[..., _SHAPED_KINDS], held[..., _SHAPED_KINDS]])
    duties = np.minimum(durations_s / goal.period_s, 1)[:, None, None]
    solar_rows = duties * (0, 1, 0, 0) + (1 - duties) * (0, 0, 0, 1)
    matrices, *bounds_w = _stack_rows(
        (np.append(_DUE_WEIGHT, weights), path_rows[:, :count], error_w, error_w),
        (_SOLAR_WEIGHT, solar_rows, goal.solar_w, goal.solar_w),
        (np.tile(effort_weights, 2), np.eye(4), steady_w, steady_w),
        (range_weights, path_rows, low_w - free_w, high_w - free_w),
        (_LIMIT_WEIGHT, held_rows, limits_w[DOWN], limits_w[UP]),
        (_LIMIT_WEIGHT, pulse_rows, capable * limits_w[DOWN], capable * limits_w[UP]),
    )
    solutions_w = np.tile(steady_w, (len(matrices), 1))
    costs = [
        solve_interval_least_squares(matrix, bounds_w[0], bounds_w[1], values_w)
        for matrix, values_w in zip(matrices, solutions_w, strict=True)
    ]
    best = costs.index(min(costs))
    pulse_s, values_w = float(durations_s[best]), solutions_w[best]
    # A weight leaves a small excess, which the batteries remove from the final power.
    final_w, gain = free_w[count - 1] + path_rows[best, count - 1] @ values_w, fractions[count - 1]
    values_w[::2] += (np.clip(final_w, *goal.range_w) - final_w) / max(gain[BATTERY], 0.5)
    held_w, pulse_w = goal.steady_w.copy(), goal.steady_w.copy()
    held_w[_SHAPED_KINDS] = values_w[2:].clip(limits_w[DOWN], limits_w[UP])
    room_w = capable * (limits_w - held_w[_SHAPED_KINDS])
    excess_w = (values_w[:2] - held_w[_SHAPED_KINDS]).clip(room_w[DOWN], room_w[UP])
    pulse_w[_SHAPED_KINDS] = held_w[_SHAPED_KINDS] + excess_w
    return KindCommands(held_w, pulse_w, pulse_s)


def _compute_lowest_solar_w(goal: Goal, free_w: float, fractions: Float64Array) -> float:
    """Solar is overdriven only for what batteries cannot deliver at `goal.due_s`.

    `free_w` is the power then without commands for either, and `fractions` (kinds,) the response.
    """
    lowest_w = np.array([goal.limits_w[DOWN, BATTERY], goal.steady_w[SOLAR]])
    deficit_w = max(free_w + fractions[_SHAPED_KINDS] @ lowest_w - goal.power_w, 0)
    overdrive_w = _OVERDRIVE_MARGIN * deficit_w / max(fractions[SOLAR], 1e-3)
    return float(max(min(lowest_w[-1], goal.solar_w) - overdrive_w, goal.limits_w[DOWN, SOLAR]))


def _list_cases(ages_s: Float64Array, curve: ResponseCurve, goal: Goal) -> _Cases:
    """Cover early and late batteries, weak and strong slow kinds, and the frame's expiry.

    Batteries end first at the expiry, which leaves the slow kinds' power alone.
    """
    is_battery = np.arange(KIND_COUNT) == BATTERY
    late_s = ages_s[ages_s >= goal.due_s]
    expired_s = ages_s[ages_s >= goal.expiry_s - _EARLY_EXPIRY_S]
    # Ages, and factors of the batteries' delay, the slow kinds' delay and scale, and the batteries.
    groups: list[tuple[Float64Array, tuple[int, ...]]]
    groups = [(ages_s, (0, 0, 0, 1)), (expired_s, (0, 0, 0, 0))]
    groups += [(late_s, (*signs, 1)) for signs in product((-1, 1), repeat=3)]
    groups += [(expired_s, (0, *signs, 0)) for signs in product((-1, 1), repeat=2)]
    ages, factors = zip(*groups, strict=True)
    battery_signs, slow_signs, scale_signs, has_batteries = np.repeat(
        factors, [*map(len, ages)], axis=0
    ).T[:, :, None]
    case_ages_s = np.concatenate(ages)[:, None]
    strengths = np.interp(case_ages_s - goal.period_s, [0, _REACTION_S], [_DUE_ERROR_FRACTION, 1])
    delays_s = _TIMING_ERRORS_S * np.where(is_battery, battery_signs, slow_signs) * strengths
    is_counted = np.where(is_battery, has_batteries, 1)
    kind_ages_s = case_ages_s - delays_s
    errors = _RELATIVE_ERRORS + _DEVIATION_COUNT * goal.deviations
    # Batteries make a step's largest swing, and have made it by the due time.
    changes = scale_signs * np.where(is_battery, 1, strengths) * errors * is_counted
    # No response exceeds its command.
    changes = changes.clip(max=1 / curve.compute_fractions(kind_ages_s).clip(1e-3, 1) - 1)
    return _Cases(kind_ages_s, is_counted + changes, -changes, scale_signs[:, 0] != 0)


def _stack_rows(
    *groups: tuple[_Values, Float64Array, _Values, _Values],
) -> tuple[Float64Array, Float64Array, Float64Array]:
    """Join groups of (weights, rows, lowest values, highest values), with the weights applied.

    The first group's rows have shape (matrices, rows, unknowns). The others are broadcast.
    """
    matrix_count, _, unknown_count = groups[0][1].shape
    row_count, start = sum(group[1].shape[-2] for group in groups), 0
    matrices, columns = np.empty((matrix_count, row_count, unknown_count)), np.empty((3, row_count))
    scales, low_w, high_w = columns
    for weights, rows, low, high in groups:
        span = slice(start, start := start + rows.shape[-2])
        scales[span], matrices[:, span], low_w[span], high_w[span] = weights, rows, low, high
    return scales[:, None] * matrices, scales * low_w, scales * high_w
