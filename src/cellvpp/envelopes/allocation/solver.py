"""Allocation by prices, for one tree.

Each constraint has a price, and each claim takes its weight over the price of the constraints that
it loads. Prices move multiplicatively until the constraints are just met. The fixed point maximises
the sum of weight * log(power): proportional fairness. Safety does not rest on convergence, because
`repair_claims` returns only an allocation that it has evaluated.
"""

import math
from typing import Final

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT
from cellvpp.compiler import inline_kernel, inner_kernel
from cellvpp.envelopes.allocation.prices import respond_to_prices
from cellvpp.envelopes.allocation.problem import (
    NEED,
    Method,
    Problem,
    evaluate_claims,
    measure_usage,
)
from cellvpp.envelopes.safety.bounds import get_larger, get_smaller
from cellvpp.envelopes.safety.network import Record, RecordArray

MAX_ITERATION_COUNT: Final = 200

_INWARD: Final = 1.0 - 1e-9  # keeps a solution inside `evaluate_fit`, whose rounding errors differ
_OFFSET_CLAIM_COUNT: Final = 4.0
_MIN_OFFSET: Final = 0.01
_MAX_GAIN: Final = 2.0
_MOMENTUM: Final = 0.25
_MAX_STEP: Final = 0.75
_UNDAMPED_COUNT: Final = 4
_SMALL_CLAIM_COUNT: Final = 80
_MAX_REPAIR_FACTOR: Final = 1.5
_PRICE_REPAIR_COUNT: Final = 3
_MAX_REPAIR_COUNT: Final = 16  # by then, every claim has shrunk to zero
_REWEIGHT_RATE: Final = 0.3
_BOTH_DIRECTIONS: Final = 1 << EXPORT | 1 << IMPORT


@inline_kernel
def get_available(constraint: Record) -> float:
    return get_larger(constraint.capacity * _INWARD - constraint.base, 1e-15)


@inline_kernel
def _get_ratio(constraint: Record) -> float:
    ratio: float = (constraint.usage - constraint.base) * constraint.scale
    return ratio


@inner_kernel
def start_prices(problem: Problem) -> None:
    """Estimate the prices. The last evaluation must have had every claim at its span."""
    tree, claims, constraints, _ = problem
    measure_usage(problem)
    for constraint in constraints:
        constraint.base = constraint.usage
    evaluate_claims(tree, claims[:0])
    measure_usage(problem)
    for constraint in constraints:
        constraint.base, constraint.usage = constraint.usage, constraint.base
        constraint.scale = 1.0 / get_available(constraint)
        constraint.price = constraint.error = constraint.step = 0.0
        constraint.gain, constraint.offset_share = _MAX_GAIN, 1.0
    weight = import_weight = need_weight = import_need_weight = 0.0
    for claim in claims:
        is_need = claim.tier == NEED
        claim.power_w *= is_need
        weight += claim.weight
        import_weight += claim.weight * claim.direction
        need_weight += claim.weight * is_need
        import_need_weight += claim.weight * claim.direction * is_need
    _spread_weight(constraints, weight - need_weight, import_weight - import_need_weight)
    evaluate_claims(tree, claims)
    measure_usage(problem)
    _spread_weight(constraints, need_weight, import_need_weight)


@inner_kernel
def _spread_weight(constraints: RecordArray, weight: float, import_weight: float) -> None:
    """At the optimum, price * available sums to about the weight of the curtailed claims."""
    export_excess = import_excess = 1e-9
    for constraint in constraints:
        excess = 1.0 - 1.0 / get_larger(_get_ratio(constraint), 1.0)
        export_excess += excess * (constraint.direction == EXPORT)
        import_excess += excess * (constraint.direction == IMPORT)
    weights = (abs(weight - import_weight) / export_excess, abs(import_weight) / import_excess)
    for constraint in constraints:
        excess = 1.0 - 1.0 / get_larger(_get_ratio(constraint), 1.0)
        spend = weights[constraint.direction] * excess * _get_fourth_root(excess)
        constraint.price += spend * constraint.scale


@inline_kernel
def _get_fourth_root(value: float) -> float:
    return math.sqrt(math.sqrt(np.float32(value)))


@inner_kernel
def adjust_prices(problem: Problem, method: Method, iteration: int) -> float:
    """Run one iteration, and return the error before it, or infinity if more are required.

    Each log price moves by its gain times the log of used / available, with momentum. The error is
    the larger of the worst violation and the share of the total spend that is on unused capacity.
    """
    evaluate_claims(problem.tree, problem.claims)
    measure_usage(problem)
    offsets = _compute_offsets(problem)
    # Large losses make prices depend on the powers, which then oscillate unless they are damped.
    damping = 10.0 / max(iteration - method.min_iteration_count, 10)
    violation, unused_spend, total_spend = 0.0, 0.0, 1e-30
    for constraint in problem.constraints:
        ratio = _get_ratio(constraint)
        spend = constraint.price * get_available(constraint) * offsets[1 - constraint.direction]
        violation = get_larger(violation, ratio - 1.0)
        unused_spend += spend * get_larger(1.0 - ratio, 0.5 * abs(constraint.step))
        total_spend += spend
        _scale_price(constraint, _compute_price_factor(constraint, ratio, damping), offsets)
    error = get_larger(violation, unused_spend / total_spend)
    if method.maximise and iteration < method.min_iteration_count:
        _reweight_claims(problem.claims, method, _REWEIGHT_RATE / (1.0 + (3.0 * error) ** 2))
    respond_to_prices(
        problem, method.equalise, 1.0 if iteration < _UNDAMPED_COUNT else 0.5 * damping
    )
    if iteration + 1 < method.min_iteration_count:
        return math.inf
    # Errors do not average out over a few claims, and iterations on them cost little.
    error_scale = get_larger(_SMALL_CLAIM_COUNT / (len(problem.claims) + 2), 1.0)
    return error_scale * error


@inline_kernel
def _compute_price_factor(constraint: Record, ratio: float, damping: float) -> float:
    """After an overshoot, lower the gain to the one that would have hit the capacity."""
    error = (ratio - 1.0) / (ratio + 1.0)
    gain = get_smaller(1.1 * constraint.gain, damping * _MAX_GAIN)
    if error * constraint.error < 0.0:
        reduction = get_larger(constraint.error / (constraint.error - error), 0.5)
        gain *= reduction
        constraint.offset_share *= reduction**2
    step = get_smaller(
        get_larger(gain * error + _MOMENTUM * constraint.step, -_MAX_STEP), _MAX_STEP
    )
    constraint.error, constraint.gain, constraint.step = error, gain, step
    return (1.0 + step) / (1.0 - step)


@inner_kernel
def _compute_offsets(problem: Problem) -> tuple[float, float]:
    """Return, per direction, the price * available of a constraint that binds a few claims."""
    export_spend = import_spend = 0.0
    for constraint in problem.constraints:
        spend = (constraint.price + constraint.surcharge) * get_available(constraint)
        export_spend += spend * (constraint.direction == EXPORT)
        import_spend += spend * (constraint.direction == IMPORT)
    scale = _OFFSET_CLAIM_COUNT / (len(problem.claims) + 1)
    return scale * export_spend + _MIN_OFFSET, scale * import_spend + _MIN_OFFSET


@inline_kernel
def _scale_price(constraint: Record, factor: float, offsets: tuple[float, float]) -> None:
    """Scale the price plus an offset, so that it can reach zero and can grow back from there."""
    offset = offsets[constraint.direction] * constraint.offset_share * constraint.scale
    constraint.price = get_larger((constraint.price + offset) * factor - offset, 0.0)


@inline_kernel
def _reweight_claims(claims: RecordArray, method: Method, rate: float) -> None:
    """Move the weights toward priority * power, keeping their sum: a proximal step of the LP."""
    total_weight, total_value = 0.0, 1e-30
    for claim in claims:
        total_weight += claim.weight
        total_value += method.priorities[claim.tier] * claim.power_w
    scale = total_weight / total_value
    for claim in claims:
        target = scale * method.priorities[claim.tier] * claim.power_w
        claim.weight += rate * (target - claim.weight)


@inner_kernel
def repair_claims(problem: Problem, method: Method) -> None:
    """Round the claims down to whole watts, and reduce them until they fit.

    Higher prices come first, because they leave claims that are far from a violation at their span.
    """
    for attempt in range(_MAX_REPAIR_COUNT):
        violated_mask = _find_violated_directions(problem)
        if not violated_mask:
            if attempt:
                _recover_overshoot(problem, method)
            return
        _save_claims(problem, violated_mask if attempt else _BOTH_DIRECTIONS)
        if attempt < _PRICE_REPAIR_COUNT:
            _raise_prices(problem, method, 4.0 * 3.0**attempt)
        else:
            _shrink_claims(problem, violated_mask, 0.005 * 2.0 ** (attempt - _PRICE_REPAIR_COUNT))


@inline_kernel
def _save_claims(problem: Problem, direction_mask: int) -> None:
    """Record the point that `_recover_overshoot` moves back toward, in the given directions."""
    for constraint in problem.constraints:
        if direction_mask >> constraint.direction & 1:
            constraint.previous_usage = constraint.usage
    for claim in problem.claims:
        claim.previous_w = claim.power_w
        is_saved = direction_mask >> claim.direction & 1
        claim.violating_w = claim.power_w if is_saved else claim.violating_w


@inline_kernel
def _raise_prices(problem: Problem, method: Method, gain: float) -> None:
    offsets = _compute_offsets(problem)
    for constraint in problem.constraints:
        if _is_violated(constraint):
            factor = 1.0 + gain * (_get_ratio(constraint) - 0.995)
            _scale_price(constraint, get_smaller(factor, _MAX_REPAIR_FACTOR), offsets)
    respond_to_prices(problem, method.equalise, 1.0)
    for claim in problem.claims:
        floor_w = claim.previous_w / _MAX_REPAIR_FACTOR
        claim.power_w = get_smaller(get_larger(claim.power_w, floor_w), claim.previous_w)


@inline_kernel
def _shrink_claims(problem: Problem, violated_mask: int, fraction: float) -> None:
    """Shrink the violated directions, and both if that has failed: they can be coupled."""
    direction_mask = _BOTH_DIRECTIONS if fraction > 0.03 else violated_mask
    for claim in problem.claims:
        if direction_mask >> claim.direction & 1:
            claim.power_w *= get_larger(1.0 - fraction, 0.0)


@inline_kernel
def _is_violated(constraint: Record) -> bool:
    return bool(constraint.usage > get_larger(constraint.capacity * _INWARD, constraint.base))


@inner_kernel
def _find_violated_directions(problem: Problem) -> int:
    """Round the claims down, evaluate them, and return a bit mask of the violated directions."""
    for claim in problem.claims:
        claim.power_w = int(claim.power_w)
    evaluate_claims(problem.tree, problem.claims)
    measure_usage(problem)
    violated_mask = 0
    for constraint in problem.constraints:
        violated_mask |= _is_violated(constraint) << constraint.direction
    return violated_mask


@inner_kernel
def _recover_overshoot(problem: Problem, method: Method) -> None:
    """Move each direction back toward its last claims that did not fit, as far as they fit.

    Coupled directions may not fit with separate fractions. Both then take the smaller, or else 0.
    """
    fractions = _compute_recovery_fractions(problem.constraints)
    gain_w = total_w = 0.0
    for claim in problem.claims:
        claim.previous_w = claim.power_w
        gain_w += fractions[claim.direction] * (claim.violating_w - claim.power_w)
        total_w += claim.power_w
    if gain_w < 0.05 * method.tolerance * total_w:
        return
    for max_fraction in (1.0, get_smaller(fractions[EXPORT], fractions[IMPORT]), 0.0):
        for claim in problem.claims:
            fraction = 0.995 * get_smaller(fractions[claim.direction], max_fraction)
            claim.power_w = claim.previous_w + fraction * (claim.violating_w - claim.previous_w)
        if not _find_violated_directions(problem):
            return


@inline_kernel
def _compute_recovery_fractions(constraints: RecordArray) -> tuple[float, float]:
    export_fraction = import_fraction = 1.0
    for constraint in constraints:
        if constraint.previous_usage > get_larger(constraint.capacity, constraint.usage):
            slack = get_larger(constraint.capacity - constraint.usage, 0.0)
            fraction = slack / (constraint.previous_usage - constraint.usage)
            if constraint.direction == EXPORT:
                export_fraction = get_smaller(export_fraction, fraction)
            else:
                import_fraction = get_smaller(import_fraction, fraction)
    return export_fraction, import_fraction
