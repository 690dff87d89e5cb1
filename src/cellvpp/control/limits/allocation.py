"""Divides a shard's budget in one direction among the homes that a limit covers.

Arrays have shape (homes,). The sum of the homes' charges never rises above the budget, as rule 6
requires of a grant.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.leases.transition import Caps
from cellvpp.numerics.arrays import BoolArray, Int32Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.vectorisation import narrow_int32

# A default is charged whether or not its home uses it, so defaults get only this part of a budget.
DEFAULT_BUDGET_FRACTION: Final = 0.25
# An import limit reserves this much for the measured load, which may grow before the next round.
LOAD_RESERVE_FACTOR: Final = 1.1


class LimitedHomes(NamedTuple):
    """What the homes have, and what they would get without the limit."""

    target: Caps
    need_w: Int32Array  # without a dispatch
    charge_w: Int32Array
    is_reachable: BoolArray  # a round can lower its charge


def cap_homes(homes: LimitedHomes, budget_w: int) -> Caps:
    """Return caps that fit `budget_w` beside the charges of the unreachable homes, or else zero."""
    (defaults_w, desired_w), need_w, charge_w, is_reachable = homes
    reachable_budget_w = budget_w - int((charge_w * ~is_reachable).sum())
    if (defaults_w * is_reachable).sum() > reachable_budget_w:
        defaults_w = np.zeros_like(defaults_w)
    limits_w = defaults_w * is_reachable
    for upper_w in (np.minimum(need_w, desired_w), desired_w):
        limits_w = fill_equally(limits_w, upper_w * is_reachable, reachable_budget_w)
    # A limit rises only into what the other homes have already released.
    rise_w = (limits_w - charge_w).clip(0)
    free_w = budget_w - int(charge_w.sum())
    limits_w += fill_equally(np.zeros_like(rise_w), rise_w, free_w) - rise_w
    limits_w = limits_w * is_reachable + np.minimum(defaults_w, charge_w) * ~is_reachable
    return Caps(np.minimum(defaults_w, limits_w), limits_w)


def fill_equally(lower_w: Int32Array, upper_w: Int32Array, budget_w: float) -> Int32Array:
    """Return max(lower_w, min(level, upper_w)) at the highest level whose sum fits `budget_w`."""
    lower_w, upper_w = (np.require(each_w, np.int32, ["C", "W"]) for each_w in (lower_w, upper_w))
    return _fill_to_level(lower_w, upper_w, float(budget_w))


def compile_allocation_kernels() -> None:
    fill_equally(np.zeros(1, np.int32), np.zeros(1, np.int32), 0)


@kernel
def _fill_to_level(lower_w: Int32Array, upper_w: Int32Array, budget_w: float) -> Int32Array:
    """Try the highest level first, and then bisect. The level is 0 if none fits."""
    low_w = high_w = narrow_int32(0)
    for home in range(len(upper_w)):
        high_w = max(high_w, upper_w[home])
    level_w = high_w
    while low_w < high_w:
        total_w = 0
        for home in range(len(upper_w)):
            total_w += max(lower_w[home], min(upper_w[home], level_w))
        if total_w <= budget_w:
            low_w = level_w
        else:
            high_w = narrow_int32(level_w - 1)
        level_w = narrow_int32((low_w + high_w + 1) // 2)
    return np.maximum(lower_w, np.minimum(upper_w, low_w))
