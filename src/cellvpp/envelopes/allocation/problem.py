"""The allocation problem of one tree: claims for power, and the constraints that they load."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, Int32Array
from cellvpp.compiler import inline_kernel, inner_kernel
from cellvpp.envelopes.safety.bounds import (
    Tree,
    compute_bounds,
    get_credited_deviation,
    get_idle_deviation,
    get_loading_va,
    get_total_w,
    load_tree,
)
from cellvpp.envelopes.safety.network import Network, Record, RecordArray

# Tiers of demand: what homes need without a dispatch, the rest of their requests, and a reserve
# for requests yet to come. At equal prices, claims get power in proportion to their priority.
NEED: Final = 0
SPARE: Final = 2
TIER_COUNT: Final = 3

# Power that one connection may get above its default, in one direction and tier.
CLAIM: Final = np.dtype(
    [
        ("span_w", np.float64),  # the most that it can use
        ("weight", np.float64),  # it takes weight / price
        ("power_w", np.float64),
        ("previous_w", np.float64),
        ("violating_w", np.float64),
        ("connection", np.uint32),
        ("bus", np.uint32),
        ("phase_set", np.uint8),
        ("direction", np.uint8),
        ("tier", np.uint8),
    ],
    align=True,
)

# Kinds of constraint.
VOLTAGE: Final = 0
THERMAL: Final = 1
BUDGET: Final = 2
IDLE_VOLTAGE: Final = 3  # with no export, where VOLTAGE takes credit; each is then nearly linear

CONSTRAINT: Final = np.dtype(
    [
        ("capacity", np.float64),
        ("exemption", np.float64),  # the part of the capacity that is beyond the limit
        ("usage", np.float64),  # at the last evaluation
        ("previous_usage", np.float64),
        ("base", np.float64),  # the usage with every claim at zero
        ("scale", np.float64),  # 1 / (capacity - base)
        ("price", np.float64),
        ("surcharge", np.float64),  # a price that applies even if the constraint is slack
        ("error", np.float64),  # (used - available) / (used + available) at the last iteration
        ("gain", np.float64),
        ("offset_share", np.float64),  # falls with each overshoot
        ("step", np.float64),  # about half the last change of the log price
        ("kind", np.int64),
        ("direction", np.int64),
        ("bus", np.int64),
        ("phase", np.int64),
    ]
)


class Limits(NamedTuple):
    """What one tree must keep to besides its ratings. Each pair is indexed by direction."""

    headroom: tuple[float, float]  # the largest rise and drop of squared voltage
    budget_w: tuple[float, float]
    root_rating_va: tuple[float, float]


class Method(NamedTuple):
    """How a policy runs the price iteration."""

    priorities: tuple[float, float, float]  # by tier
    min_iteration_count: int
    tolerance: float  # of the constraints' relative errors
    curve_tolerance: float = 0.0  # the same at each point of a capacity curve
    equalise: bool = False  # every claim pays the highest price of any
    maximise: bool = False  # weights follow the allocation, which converges to the LP optimum


class Problem(NamedTuple):
    tree: Tree
    claims: RecordArray
    constraints: RecordArray
    import_headroom: float


@inner_kernel
def load_defaults(network: Network, index: int, defaults_w: Int32Array) -> Tree:
    """Select a tree, and set each bus's `default_w`."""
    tree = load_tree(network, index, defaults_w)
    for bus in tree.buses:
        for phase_set in range(len(bus.power_w)):
            bus.default_w[phase_set, EXPORT] = bus.power_w[phase_set, EXPORT]
            bus.default_w[phase_set, IMPORT] = bus.power_w[phase_set, IMPORT]
    return tree


@inner_kernel
def evaluate_claims(tree: Tree, claims: RecordArray) -> None:
    """Compute the tree's bounds for the defaults plus each claim's `power_w`."""
    for bus in tree.buses:
        for phase_set in range(len(bus.power_w)):
            bus.power_w[phase_set, EXPORT] = bus.default_w[phase_set, EXPORT]
            bus.power_w[phase_set, IMPORT] = bus.default_w[phase_set, IMPORT]
    for claim in claims:
        tree.buses[claim.bus].power_w[claim.phase_set, claim.direction] += claim.power_w
    compute_bounds(tree)


@inner_kernel
def measure_usage(problem: Problem) -> None:
    """Set each constraint's `usage` from the last evaluation."""
    tree, _, constraints, import_headroom = problem
    for constraint in constraints:
        bus, phase, direction = tree.buses[constraint.bus], constraint.phase, constraint.direction
        if constraint.kind == VOLTAGE:
            constraint.usage = get_credited_deviation(bus, (phase, direction))
        elif constraint.kind == IDLE_VOLTAGE:
            constraint.usage = get_idle_deviation(bus, (phase, direction))
        elif constraint.kind == THERMAL:
            constraint.usage = get_loading_va(
                tree, constraint.bus, phase, direction, import_headroom
            )
        else:
            constraint.usage = get_total_w(tree, direction)


@inner_kernel
def list_constraints(tree: Tree, limits: Limits, constraints: RecordArray) -> int:
    """List the budgets and whatever the last evaluation may violate, and return their count.

    The bounds are monotone, so no smaller box can violate anything else.
    """
    count = 0
    for direction in range(2):
        define_constraint(constraints[count], (BUDGET, direction, 0, 0), limits.budget_w[direction])
        count += 1
        for index in range(len(tree.branches)):
            branch, bus = tree.branches[index], tree.buses[index]
            rating_va = 1.0 * branch.rating_va if index else limits.root_rating_va[direction]
            for phase in range(len(bus.deviation)):
                headroom = limits.headroom[direction] + branch.relaxation[phase, direction]
                if branch.is_leaf:  # deviations grow along every path, so these imply the others
                    key = (direction, index, phase)
                    count += _list_voltage_constraints(tree, key, headroom, constraints[count:])
                may_overload = (
                    bus.squared_flow[phase, direction] > rating_va**2 * tree.min_squared_pu
                )
                if may_overload and not branch.is_rating_waived[phase, direction]:
                    define_constraint(
                        constraints[count], (THERMAL, direction, index, phase), rating_va
                    )
                    count += 1
    return count


@inline_kernel
def _list_voltage_constraints(
    tree: Tree,
    key: tuple[int, int, int],
    headroom: float,
    constraints: RecordArray,
) -> int:
    direction, index, phase = key
    branch, bus = tree.branches[index], tree.buses[index]
    node, count = (phase, direction), 0
    for kind, deviation, exempt in (
        (VOLTAGE + 0, get_credited_deviation(bus, node), branch.exempt_credited_deviation[node]),
        (IDLE_VOLTAGE + 0, get_idle_deviation(bus, node), branch.exempt_deviation[node]),
    ):
        capacity = max(headroom, exempt)
        if len(bus.deviation) > 1:
            applies = kind == VOLTAGE or tree.has_credit
        else:
            applies = (kind == IDLE_VOLTAGE) == (branch.exempt_deviation[node] > headroom)
        if applies and deviation > capacity:
            define_constraint(constraints[count], (kind, direction, index, phase), capacity)
            constraints[count].exemption = capacity - headroom
            count += 1
    return count


@inline_kernel
def define_constraint(constraint: Record, key: tuple[int, int, int, int], capacity: float) -> None:
    constraint.kind, constraint.direction, constraint.bus, constraint.phase = key
    constraint.capacity = capacity
    constraint.surcharge = constraint.exemption = 0.0


def create_scratch(network: Network) -> tuple[RecordArray, RecordArray]:
    """Return room for the claims and the constraints of the largest tree."""
    connection_count = np.diff(network.connection_start).max()
    phase_count = network.buses["deviation"].shape[1]
    constraint_count = phase_count * (6 * len(network.buses) + 2 * connection_count)
    return np.zeros(2 * TIER_COUNT * connection_count, CLAIM), np.zeros(
        constraint_count, CONSTRAINT
    )
