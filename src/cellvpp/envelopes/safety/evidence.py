"""What voltage readings prove about buses elsewhere, beside power that no meter reads.

That power is unmetered load, generation and capacitors, and the load of silent homes. A reading
contains its present effect, so only its effect between the reading and a bus is unknown.

Invariant: each bound is a mean of readings, each plus the most that unread power can add on the
path from it to the bus. The weights depend on no reading, so the bound holds if every reading is
within its meter's error, and one false reading moves it by only that reading's share.

A *residual* is a true voltage less the model's. Bounds have shape (buses, P, 2): the highest
residual, and minus the lowest. A branch's *distance* is what it can add to each of those.
"""

from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.envelopes.assumed_errors import METER_ERROR_PU
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import Float32Array, Float64Array
from cellvpp.numerics.compiler import inline_kernel, kernel

# Evidence has shape (buses, P, 3): the weighted sum of each side's bounds, and their weight.
WEIGHT: Final = 2
_MIN_WEIGHT: Final = 1e-6  # less is the rounding error of a difference
_READING_WIDTH_PU: Final = 2 * METER_ERROR_PU  # a branch of this width halves a reading's weight


class Bounds(NamedTuple):
    """Without the meter's error. A bound with no reading is infinite."""

    all_pu: Float32Array  # from every reading of the bus's tree
    outside_pu: Float32Array  # from those that are not below the bus


def compute_attenuation(weight: Any, width_pu: Any) -> Any:
    """Return the part of `weight` that crosses a branch whose distances sum to `width_pu`."""
    return 1 / (1 + weight * abs(width_pu) / _READING_WIDTH_PU)


_compute_attenuation = inline_kernel(compute_attenuation)


@kernel
def collect_evidence(trees: Trees, residual_pu: Float32Array) -> Float64Array:
    """Return the evidence of the connections at each bus. NaN is no reading."""
    phase_count = len(trees.slots[0].load_effect)
    evidence = np.zeros((len(trees.branches), phase_count, 3))
    for connection in range(len(residual_pu)):
        value = residual_pu[connection]
        bus = trees.slots[np.uint32(trees.connection_slot[connection])].bus
        for phase in range(0 if np.isnan(value) else phase_count):
            if (trees.connection_set[connection] + 1) >> phase & 1:
                evidence[bus, phase, 0] += value
                evidence[bus, phase, 1] -= value
                evidence[bus, phase, WEIGHT] += 1
    return evidence


@inline_kernel
def _cross_branch(
    evidence: tuple[float, float, float], upper_pu: float, lower_pu: float
) -> tuple[float, float, float]:
    upper, lower, weight = evidence
    factor = _compute_attenuation(weight, upper_pu + lower_pu)
    return (
        factor * (upper + weight * upper_pu),
        factor * (lower + weight * lower_pu),
        factor * weight,
    )


@inline_kernel
def _get_evidence(evidence: Float64Array, bus: int, phase: int) -> tuple[float, float, float]:
    return evidence[bus, phase, 0], evidence[bus, phase, 1], evidence[bus, phase, WEIGHT]


@kernel
def spread_evidence(
    parents: NDArray[np.uint32], distance_pu: Float32Array, evidence: Float64Array
) -> Bounds:
    """Combine the `evidence` at each bus, in place, with that of its whole tree.

    A root is its own parent. Weights combine as conductances, with a branch's width as resistance.
    """
    bus_count, phase_count, _ = distance_pu.shape
    sent = np.zeros_like(evidence)  # to each bus's parent
    for bus in range(bus_count - 1, -1, -1):
        for phase in range(phase_count if parents[bus] != bus else 0):
            upper_pu, lower_pu = distance_pu[bus, phase, 0], distance_pu[bus, phase, 1]
            crossed = _cross_branch(_get_evidence(evidence, bus, phase), lower_pu, upper_pu)
            for column in range(3):
                sent[bus, phase, column] = crossed[column]
                evidence[parents[bus], phase, column] += crossed[column]
    all_pu = np.full(distance_pu.shape, np.inf, np.float32)
    outside_pu = all_pu.copy()
    for bus in range(bus_count):
        for phase in range(phase_count):
            upper, lower, weight = _get_evidence(evidence, int(parents[bus]), phase)
            own = _get_evidence(sent, bus, phase)
            if parents[bus] != bus and weight - own[WEIGHT] > _MIN_WEIGHT:
                others = upper - own[0], lower - own[1], weight - own[WEIGHT]
                crossed = _cross_branch(
                    others, distance_pu[bus, phase, 0], distance_pu[bus, phase, 1]
                )
                for column in range(3):
                    evidence[bus, phase, column] += crossed[column]
                for side in range(2):
                    outside_pu[bus, phase, side] = crossed[side] / crossed[WEIGHT]
            for side in range(2 if evidence[bus, phase, WEIGHT] else 0):
                all_pu[bus, phase, side] = evidence[bus, phase, side] / evidence[bus, phase, WEIGHT]
    return Bounds(all_pu, outside_pu)


@kernel
def tighten_bounds(
    parents: NDArray[np.uint32], distance_pu: Float32Array, bound_pu: Float32Array
) -> None:
    """Lower each of `bound_pu`, in place, to its parent's plus its distance."""
    for bus in range(len(parents)):
        for phase in range(bound_pu.shape[1] if parents[bus] != bus else 0):
            for side in range(2):
                above_pu = bound_pu[parents[bus], phase, side] + distance_pu[bus, phase, side]
                bound_pu[bus, phase, side] = min(bound_pu[bus, phase, side], above_pu)
