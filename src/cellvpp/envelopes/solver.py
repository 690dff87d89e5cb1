"""Allocation by prices, for one tree.

Each constraint has a price, and each claim takes its weight over the price of the constraints that
it loads. Prices move multiplicatively until the constraints are just met. The fixed point maximises
the sum of weight * log(power): proportional fairness. Safety does not rest on convergence, because
`repair_claims` returns only an allocation that it has evaluated.
"""

import math
from typing import Final

from cellvpp.arrays import EXPORT, IMPORT
from cellvpp.compiler import inline_kernel, inner_kernel
from cellvpp.envelopes.bounds import get_larger
from cellvpp.envelopes.network import Record, RecordArray
from cellvpp.envelopes.prices import respond_to_prices
from cellvpp.envelopes.problem import NEED, Method, Problem, evaluate_claims, measure_usage

_INWARD: Final = 1.0 - 1e-9  # keeps a solution inside `check_fit`, whose rounding errors differ
_OFFSET_CLAIM_COUNT: Final = 4.0
_MIN_OFFSET: Final = 0.01
_MAX_STEP: Final = 8.0
_MAX_REPAIR_COUNT: Final = 100
_REWEIGHT_RATE: Final = 0.2


@inline_kernel
def get_available(constraint: Record) -> float:
    return get_larger(constraint.capacity * _INWARD - constraint.base, 1e-15)


@inline_kernel
def _get_ratio(constraint: Record) -> float:
    used: float = constraint.usage - constraint.base
    return used / get_available(constraint)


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
        constraint.price, constraint.step = 0.0, 1.0
    _spread_weights(problem, False)
    for claim in claims:
        claim.power_w *= claim.tier == NEED
    evaluate_claims(tree, claims)
    measure_usage(problem)
    _spread_weights(problem, True)


@inner_kernel
def _spread_weights(problem: Problem, is_need: bool) -> None:
    """At the optimum, price * available sums to about the weight of the curtailed claims."""
    for direction in range(2):
        weight, total_excess = 0.0, 1e-9
        for claim in problem.claims:
            weight += claim.weight * (
                (claim.direction == direction) & ((claim.tier == NEED) == is_need)
            )
        for constraint in problem.constraints:
            if constraint.direction == direction:
                total_excess += 1.0 - 1.0 / get_larger(_get_ratio(constraint), 1.0)
        for constraint in problem.constraints:
            if constraint.direction == direction:
                excess = 1.0 - 1.0 / get_larger(_get_ratio(constraint), 1.0)
                spend = weight * math.sqrt(math.sqrt(excess)) * excess / total_excess
                constraint.price += spend / get_available(constraint)


@inner_kernel
def adjust_prices(problem: Problem, method: Method, progress: float) -> None:
    """Run one iteration: each log price moves by twice its log ratio, with a momentum of 1/4."""
    evaluate_claims(problem.tree, problem.claims)
    measure_usage(problem)
    offsets = _compute_offsets(problem)
    for constraint in problem.constraints:
        step = _get_ratio(constraint) ** 2 * math.sqrt(math.sqrt(constraint.step))
        constraint.step = min(get_larger(step, 1.0 / _MAX_STEP), _MAX_STEP)
        _scale_price(constraint, constraint.step, offsets)
    if method.maximize and progress < 0.8:
        _reweight_claims(problem.claims, method)
    respond_to_prices(problem, method.equalize)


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
    offset = offsets[constraint.direction] / get_available(constraint)
    constraint.price = get_larger((constraint.price + offset) * factor - offset, 0.0)


@inline_kernel
def _reweight_claims(claims: RecordArray, method: Method) -> None:
    """Move the weights toward priority * power, keeping their sum: a proximal step of the LP."""
    total_weight, total_value = 0.0, 1e-30
    for claim in claims:
        total_weight += claim.weight
        total_value += method.priorities[claim.tier] * claim.power_w
    scale = total_weight / total_value
    for claim in claims:
        target = scale * method.priorities[claim.tier] * claim.power_w
        claim.weight += _REWEIGHT_RATE * (target - claim.weight)


@inner_kernel
def repair_claims(problem: Problem, method: Method) -> None:
    """Round the claims down to whole watts, and raise prices ever faster until they fit.

    Unlike scaling, this leaves the claims that are far from a violated constraint at their span.
    """
    for constraint in problem.constraints:
        constraint.step = 2.0
    for attempt in range(_MAX_REPAIR_COUNT):
        if _check_claims(problem):
            if attempt:
                _recover_overshoot(problem)
            return
        offsets = _compute_offsets(problem)
        for constraint in problem.constraints:
            constraint.previous_usage = constraint.usage
            if _is_violated(constraint):
                factor = 1.0 + constraint.step * (_get_ratio(constraint) - 0.995)
                _scale_price(constraint, min(factor, _MAX_STEP), offsets)
                constraint.step *= 2.0
        for claim in problem.claims:
            claim.previous_w = claim.power_w
        respond_to_prices(problem, method.equalize)
    for claim in problem.claims:
        claim.power_w = 0.0
    _check_claims(problem)


@inline_kernel
def _is_violated(constraint: Record) -> bool:
    return bool(constraint.usage > get_larger(constraint.capacity * _INWARD, constraint.base))


@inner_kernel
def _check_claims(problem: Problem) -> bool:
    """Round the claims down, evaluate them, and return whether they fit."""
    for claim in problem.claims:
        claim.power_w = int(claim.power_w)
    evaluate_claims(problem.tree, problem.claims)
    measure_usage(problem)
    fits = True
    for constraint in problem.constraints:
        fits &= not _is_violated(constraint)
    return fits


@inline_kernel
def _recover_overshoot(problem: Problem) -> None:
    """Interpolate from claims that fit back toward the last that did not, as far as they fit."""
    fraction = 1.0
    for constraint in problem.constraints:
        if constraint.previous_usage > get_larger(constraint.capacity, constraint.usage):
            slack = get_larger(constraint.capacity - constraint.usage, 0.0)
            fraction = min(fraction, slack / (constraint.previous_usage - constraint.usage))
    for claim in problem.claims:
        fitting_w = claim.power_w
        claim.power_w += 0.995 * fraction * (claim.previous_w - fitting_w)
        claim.previous_w = fitting_w
    if not _check_claims(problem):
        for claim in problem.claims:
            claim.power_w = claim.previous_w
        _check_claims(problem)
