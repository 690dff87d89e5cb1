"""The allocation problem of one tree: claims for power, and the constraints that they load."""

import math
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.arrays import EXPORT, IMPORT, Float64Array
from cellvpp.compiler import kernel
from cellvpp.envelopes.bounds import DEVIATION, SQUARED_FLOW, Bounds, compute_bounds, create_bounds
from cellvpp.envelopes.compiler import inner_kernel
from cellvpp.envelopes.curves import POINT_COUNT, TIER_COUNT, interpolate_headroom
from cellvpp.envelopes.network import Network

Record = Any  # one element of a structured array
RecordArray = NDArray[Any]

# Power that one connection may get above its default, in one direction and at one priority.
CLAIM: Final = np.dtype(
    [
        ("connection", np.int32),
        ("bus", np.uint32),
        ("phase_set", np.uint32),
        ("direction", np.uint32),
        ("span_w", np.float64),  # the most that it can use
        ("priority", np.float64),
        ("weight", np.float64),  # it takes weight / price
        ("power_w", np.float64),
    ]
)

# What a cell's claim needs from its terminal voltage. Deviations are of the squared MV voltage.
CLAIM_CURVE: Final = np.dtype(
    [
        ("max_deviation", np.float64),  # at the edge of the default band
        ("extent", np.float64),  # how much less deviation the last point needs
        ("points_w", np.float64, (POINT_COUNT,)),
    ]
)

# Kinds of constraint.
VOLTAGE: Final = 0
THERMAL: Final = 1
BUDGET: Final = 2
CURVE: Final = 3

CONSTRAINT: Final = np.dtype(
    [
        ("kind", np.int32),
        ("direction", np.int32),
        ("index", np.int32),  # the claim of a CURVE constraint; otherwise the bus
        ("phase", np.int32),
        ("capacity", np.float64),
        ("base", np.float64),  # the usage with every claim at zero
        ("ratio", np.float64),  # (usage - base) / (capacity - base)
        ("price", np.float64),
        ("step", np.float64),  # the last factor applied to the price
    ]
)


class Limits(NamedTuple):
    """What one tree must keep to besides its ratings. Each pair is indexed by direction."""

    headroom: tuple[float, float]  # the largest rise and drop of squared voltage
    budget_w: tuple[float, float]
    root_rating_va: tuple[float, float]


class Problem(NamedTuple):
    """Scratch arrays that are reused for one tree after another."""

    bounds: Bounds
    base_w: Float64Array  # (buses, K, 2) the defaults at each bus
    claims: RecordArray
    curves: RecordArray  # one per claim on the MV side; empty on the LV side
    constraints: RecordArray
    branch_prices: Float64Array  # like `Bounds.usage`
    bus_prices: Float64Array  # (buses, K, 2) per watt


@kernel
def create_problem(network: Network) -> Problem:
    bounds = create_bounds(network)
    claim_count = 2 * TIER_COUNT * network.max_connection_count
    curve_count = claim_count if len(network.cell_losses) else 0
    return Problem(
        bounds,
        np.zeros(bounds.power_w.shape),
        np.empty(claim_count, CLAIM),
        np.empty(curve_count, CLAIM_CURVE),
        np.empty(bounds.usage.size + curve_count + 2, CONSTRAINT),
        np.zeros(bounds.usage.shape),
        np.zeros(bounds.power_w.shape),
    )


@inner_kernel
def evaluate_claims(network: Network, tree: int, problem: Problem, claims: RecordArray) -> None:
    """Compute `problem.bounds` for the defaults plus each claim's `power_w`."""
    power_w = problem.bounds.power_w
    for bus in range(network.bus_start[tree + 1] - network.bus_start[tree]):
        for phase_set in range((1 << len(network.phases)) - 1):
            for direction in range(2):
                power_w[bus, phase_set, direction] = problem.base_w[bus, phase_set, direction]
    for claim in claims:
        power_w[claim.bus, claim.phase_set, claim.direction] += claim.power_w
    compute_bounds(network, tree, problem.bounds)


@inner_kernel
def get_usage(network: Network, problem: Problem, limits: Limits, constraint: Record) -> float:
    """Return the left side of `constraint` at the last evaluation."""
    power_w, _, usage = problem.bounds
    index, phase, direction = constraint.index, constraint.phase, constraint.direction
    total = 0.0
    if constraint.kind == VOLTAGE:
        total = usage[index, phase, DEVIATION + direction]
    elif constraint.kind == THERMAL:
        total = usage[index, phase, SQUARED_FLOW + direction]
        if direction == IMPORT:
            margin = max(limits.headroom[IMPORT] - usage[index, phase, DEVIATION + IMPORT], 0.0)
            total /= min(network.min_squared_pu + margin, 1.0)
        total = math.sqrt(total)
    elif constraint.kind == BUDGET:
        for phase_set in range(power_w.shape[1]):
            total += power_w[0, phase_set, direction]
    else:
        claim, curve = problem.claims[index], problem.curves[index]
        for phase in range(len(network.phases)):
            total = max(total, usage[claim.bus, phase, DEVIATION + direction])
        total += curve.extent * interpolate_headroom(curve.points_w, claim.power_w)
    return total


@inner_kernel
def list_violated_constraints(
    network: Network, tree: int, problem: Problem, claim_count: int, limits: Limits
) -> int:
    """List what the last evaluation violates. No smaller box can violate anything else."""
    root = network.bus_start[tree]
    bus_count = network.bus_start[tree + 1] - root
    usage, constraints = problem.bounds.usage, problem.constraints
    count = 0
    for direction in range(2):
        rating_scale = network.export_voltage_pu[tree] if direction == EXPORT else 1.0
        headroom = limits.headroom[direction]
        for bus in range(bus_count):
            # Deviations grow along every path, so a bus's child implies its voltage constraint.
            has_child = bus + 1 < bus_count and network.parent[root + bus + 1] == bus
            rating_va = network.rating_va[root + bus] if bus else limits.root_rating_va[direction]
            rating_va *= rating_scale
            safe_squared_flow = rating_va * rating_va * network.min_squared_pu
            for phase in range(len(network.phases)):
                if not has_child and usage[bus, phase, DEVIATION + direction] > headroom:
                    _define(constraints[count], (VOLTAGE, direction, bus, phase), headroom)
                    count += 1
                if usage[bus, phase, SQUARED_FLOW + direction] > safe_squared_flow:
                    _define(constraints[count], (THERMAL, direction, bus, phase), rating_va)
                    count += 1
        _define(constraints[count], (BUDGET, direction, 0, 0), limits.budget_w[direction])
        count += 1
    for index in range(min(claim_count, len(problem.curves))):
        key = (CURVE, np.int64(problem.claims[index].direction), index, 0)
        _define(constraints[count], key, problem.curves[index].max_deviation)
        count += 1
    return count


@inner_kernel
def _define(constraint: Record, key: tuple[int, Any, int, int], capacity: float) -> None:
    constraint.kind, constraint.direction, constraint.index, constraint.phase = key
    constraint.capacity = capacity
