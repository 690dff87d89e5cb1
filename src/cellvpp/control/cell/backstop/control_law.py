"""How much power to reduce and to release, among a cell's homes or among a feeder's cells.

A headroom has shape (2, connections). Row EXPORT is a reading's distance below the upper target
voltage and row IMPORT its distance above the lower one. It is infinite without a reading.

    target ---- deadband ---- trigger ---- reading error ---- limit
    release up to here        reduce from here, back to the target
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import BoolArray, Float64Array, Int64Array
from cellvpp.control.cell.backstop.response import TreeSelection

READING_ERROR_PU: Final = 0.0025  # of the meter, and of rounding to 0.001 pu
DEADBAND_PU: Final = 0.0025
TARGET_MARGIN_PU: Final = READING_ERROR_PU + DEADBAND_PU
DIRECTION_SIGN: Final = np.array([[1.0], [-1.0]])

# The first axis of `reducible_w`, in the order of reduction.
DISPATCHED: Final = 0
BASELINE: Final = 1

_MAX_READING_COUNT: Final = 8  # that one call relieves in a tree
_NEWTON_STEP_COUNT: Final = 6
_TOLERANCE_PU: Final = 0.0005


class Reduction(NamedTuple):
    """The working state of a reduction. `reduce_power` updates it in place."""

    headroom_pu: Float64Array  # as predicted for when all reductions have settled
    reducible_w: Float64Array  # (2, 2, connections) what is left, by kind and direction
    has_ceiling: BoolArray  # (2, connections) before this reduction
    is_cause: BoolArray  # (2, connections) more power would worsen a reading that triggered


def reduce_power(trees: TreeSelection, state: Reduction, phase_share: Float64Array) -> None:
    """Bring each reading that is past the trigger back to its target, the worst first."""
    headroom_pu, reducible_w, has_ceiling, is_cause = state
    is_triggered, is_exhausted = np.zeros((2, *headroom_pu.shape), np.bool_)
    for _ in range(_MAX_READING_COUNT):
        is_triggered |= headroom_pu < -DEADBAND_PU
        open_pu = np.where(is_triggered & ~is_exhausted, headroom_pu, 0)
        worst = trees.find_minimum(open_pu.min(axis=0))
        deficit_pu = -open_pu[:, worst].min(axis=0)
        has_deficit = deficit_pu > _TOLERANCE_PU
        if not has_deficit.any():
            return
        sign = trees.expand(DIRECTION_SIGN[open_pu[:, worst].argmin(axis=0), 0] * has_deficit)
        is_same_limit = sign == DIRECTION_SIGN
        effect = (DIRECTION_SIGN * sign * trees.compute_sensitivities(worst, phase_share)).clip(0)
        if effect[~is_same_limit].any():
            effect *= is_same_limit | _find_unstressed(trees, state, is_same_limit, worst)
        is_cause |= effect > 0

        # Stopping a dispatch that a release has admitted, at every small change of load, would
        # oscillate. So that happens only past the limit.
        is_stopped = (effect > 0) & (~has_ceiling | trees.expand(deficit_pu > TARGET_MARGIN_PU))
        step_w = np.zeros_like(reducible_w)
        step_w[DISPATCHED] = reducible_w[DISPATCHED] * is_stopped
        deficit_pu -= _sum_effects(trees, effect, step_w[DISPATCHED])
        for kind in (DISPATCHED, BASELINE):
            share_w = _share_deficit(trees, effect, reducible_w[kind] - step_w[kind], deficit_pu)
            step_w[kind] += share_w
            deficit_pu -= _sum_effects(trees, effect, share_w)

        gain_pu = DIRECTION_SIGN * trees.compute_rise_pu(step_w.sum(axis=0), phase_share)
        # A single reading may be false, so it must not push two others past the opposite target.
        is_single = trees.reduce(np.add, (is_triggered & is_same_limit).sum(axis=0)) == 1
        allowed = _divide_or_inf(headroom_pu.clip(0), -gain_pu * ~is_same_limit).min(axis=0)
        fraction = np.where(is_single, trees.compute_second_minimum(allowed).clip(max=1), 1)
        reducible_w -= step_w * trees.expand(fraction)
        headroom_pu += gain_pu * trees.expand(fraction)

        has_failed = trees.expand((deficit_pu > _TOLERANCE_PU) | (fraction < 1))
        is_same_phase = (phase_share == trees.expand(phase_share[:, worst])).all(axis=0)
        is_exhausted |= has_failed & is_same_limit & is_same_phase


def compute_release_fraction(
    trees: TreeSelection, step_pu: Float64Array, withheld_w: Float64Array
) -> Float64Array:
    """Return the fraction of `withheld_w` that moves no reading by more than its `step_pu`.

    A reading may be on any phase of its bus. The result has shape (2, trees).
    """
    fractions = np.ones((2, len(trees.trees)))
    for direction, mask in enumerate(np.eye(2)):
        if withheld_w[direction].any():
            deviation_pu = trees.bound_deviation_pu(withheld_w * mask[:, None]).max(axis=1)
            allowed = _divide_or_inf(step_pu.clip(0), deviation_pu).min(axis=0)
            fractions[direction] = trees.reduce(np.minimum, allowed).clip(max=1)
    return fractions


def _find_unstressed(
    trees: TreeSelection, state: Reduction, is_same_limit: BoolArray, worst: Int64Array
) -> BoolArray:
    """Mark the connections whose own phase can do without the power that relieves it.

    Import raises another phase but lowers its own by more, and export does the reverse. Without
    that power, the own reading must stay inside its target, and the own phase better than that of
    `worst`. Phases compare by their means, which a few wrong records do not change.
    """
    deviation_pu = trees.bound_deviation_pu(state.reducible_w.sum(axis=0) * ~is_same_limit)
    loss_pu = ((deviation_pu * trees.phase_share).sum(axis=1) * ~is_same_limit).sum(axis=0)
    headroom_pu = np.where(is_same_limit, state.headroom_pu, 0).sum(axis=0)
    has_reading = headroom_pu < np.inf
    weights = trees.phase_share * has_reading
    weights /= trees.expand(trees.reduce(np.add, weights)).clip(1e-9)

    def compute_phase_mean(values: Float64Array) -> Float64Array:
        means = trees.reduce(np.add, weights * np.where(has_reading, values, 0))
        return np.asarray((trees.expand(means) * trees.phase_share).sum(axis=0))

    worst_mean_pu = trees.expand(compute_phase_mean(headroom_pu)[worst])
    is_better: BoolArray = compute_phase_mean(headroom_pu - loss_pu) > worst_mean_pu
    return np.asarray(is_better & (headroom_pu > loss_pu))


def _share_deficit(
    trees: TreeSelection, effect: Float64Array, available_w: Float64Array, deficit_pu: Float64Array
) -> Float64Array:
    """Return available_w * min(1, price * effect), at the price that covers each tree's deficit."""
    price = np.zeros(len(deficit_pu))
    fraction = np.zeros_like(available_w)
    for _ in range(_NEWTON_STEP_COUNT):
        remaining_pu = deficit_pu - _sum_effects(trees, effect, available_w * fraction)
        slope = _sum_effects(trees, effect, effect * available_w * (fraction < 1))
        is_open = (remaining_pu > _TOLERANCE_PU / 2) & (slope > 0)
        if not is_open.any():
            break
        price[is_open] += remaining_pu[is_open] / slope[is_open]
        fraction = np.minimum(trees.expand(price) * effect, 1)
    return available_w * fraction


def _sum_effects(trees: TreeSelection, effect: Float64Array, power_w: Float64Array) -> Float64Array:
    return trees.reduce(np.add, (effect * power_w).sum(axis=0))


def _divide_or_inf(numerator: Float64Array, denominator: Float64Array) -> Float64Array:
    """Return the quotient, or infinity where `denominator` is not positive."""
    result = np.full_like(denominator, np.inf)
    return np.divide(numerator, denominator, out=result, where=denominator > 0)
