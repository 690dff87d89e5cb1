"""Replaces the planning bounds on metered power with readings plus a change bound.

The bound on a branch is the measured load below it, plus the drift at every home, plus the whole
step on the worst phase. It is at most the planning bound, unless the readings alone exceed that.
A tree keeps its stored bounds, which include some slack, for as long as they cover the new ones.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, BoolArray, Float64Array, Int32Array
from cellvpp.compiler import borrowing_kernel, inline_kernel, inner_kernel
from cellvpp.envelopes.planning import ChangeBound, Planning
from cellvpp.envelopes.safety.bounds import (
    compute_bounds,
    get_credited_deviation,
    get_idle_deviation,
    get_larger,
    get_smaller,
    load_tree,
)
from cellvpp.envelopes.safety.network import (
    EXEMPTION_FIELDS,
    PHASE_SHARE,
    Network,
    Record,
    RecordArray,
)
from cellvpp.grid.model import (
    FIXED_GENERATION_VAR,
    FIXED_GENERATION_W,
    FIXED_LOAD_VAR,
    FIXED_LOAD_W,
    FIXED_ROW_COUNT,
)

# Rows of a connection's power. Those after LOAD_W may be omitted from the end.
HOME_COUNT: Final = 0
LOAD_W: Final = 1
PHASE_LOAD_W: Final = 2  # of a cell: the load of its most loaded phase, with the drift
LAGGING_VAR: Final = 3  # beyond the power factor
LEADING_VAR: Final = 4  # short of the power factor
GENERATION_W: Final = 5  # beyond the export limit
UNBALANCED_EXPORT_W: Final = 6  # of a cell: the negative sequence, as power on one phase
_ROW_COUNT: Final = 7

# Slack in a tree's stored bounds. The step is per phase. See journal/measured-state.md.
_SLACK_STEP_W: Final = 1300.0
_SLACK_DRIFT_W: Final = 40.0
_MAX_SLACK_FACTOR: Final = 3.0  # a tree with more than this many times the slack is stored again
_EXEMPT_DEVIATION: Final = 6e-5  # of squared voltage, that limits may add to the defaults' own
_SPENT_SUPPLY_FRACTION: Final = 0.9  # of the room that self-supply leaves at a violated bus


class LoadChange(NamedTuple):
    step_w: float
    drift_w: float


class LoadBounds(NamedTuple):
    """The arguments of the kernels that do not change between calls."""

    network: Network  # its `branches` are written
    planned: RecordArray  # the same branches under the planning bounds
    change: LoadChange
    slack: LoadChange
    reactive_ratio: float
    may_exceed_planning: bool
    below: Float64Array  # scratch space: (buses, K, rows) at and below each bus
    trial: RecordArray  # scratch space: one branch


def create_load_bounds(
    planned: Network, planning: Planning, change: ChangeBound, *, may_exceed_planning: bool
) -> LoadBounds:
    """Copy a network without its relaxations. It starts at the planning bounds."""
    branches = planned.branches.copy()
    branches["relaxation"] = branches["is_rating_waived"] = 0
    branches[EXEMPTION_FIELDS] = -np.inf
    _, phase_count, set_count = branches["resistance_pu"].shape
    return LoadBounds(
        planned._replace(branches=branches),
        planned.branches,
        LoadChange(1000.0 * change.load_step_kw, 1000.0 * change.load_drift_kw),
        LoadChange(_SLACK_STEP_W * 3 / phase_count, _SLACK_DRIFT_W),
        planning.reactive_ratio,
        may_exceed_planning,
        np.zeros((len(planned.buses), set_count, _ROW_COUNT)),
        branches[:1].copy(),
    )


@borrowing_kernel
def update_bounds(
    bounds: LoadBounds,
    power: Int32Array,
    trees: Int32Array,
    is_stored: BoolArray,
    exceeds_planning: BoolArray,
) -> None:
    """Store the bounds of each of `trees` that is marked in `is_stored`, or that needs it.

    `power` has shape (rows, connections). Both masks have one element per element of `trees`, and
    `exceeds_planning` is written only where bounds are stored.
    """
    network, change, slack = bounds.network, bounds.change, bounds.slack
    padded = LoadChange(change.step_w + slack.step_w, change.drift_w + slack.drift_w)
    for index in range(len(trees)):
        tree = trees[index] + 0  # widens to int64, so that callees compile once
        sum_power(network, tree, power, bounds.below)
        is_stored[index] = is_stored[index] or _is_outdated(bounds, tree)
        if not is_stored[index]:
            continue
        start, exceeds = network.bus_start[tree], False
        for bus in range(start, network.bus_start[tree + 1]):
            branch, planned = network.branches[bus], bounds.planned[bus]
            _bound_branch(bounds, planned, bounds.below[bus - start], padded, branch)
            exceeds |= _exceeds_bounds(branch, planned)
        exceeds_planning[index] = exceeds


@inner_kernel
def sum_power(network: Network, tree: int, power: Int32Array, below: Float64Array) -> None:
    branches = network.branches[network.bus_start[tree] : network.bus_start[tree + 1]]
    set_count = branches[0].resistance_pu.shape[1]
    below[: len(branches)].fill(0.0)
    first = np.uint32(network.connection_start[tree])
    for row in range(len(power)):
        for connection in range(first, np.uint32(network.connection_start[tree + 1])):
            home_bus = np.uint32(network.connection_bus[connection])
            below[home_bus, network.connection_set[connection], row] += power[row, connection]
    for bus in range(len(branches) - 1, 0, -1):
        for phase_set in range(set_count):
            for row in range(len(power)):
                below[branches[bus].parent, phase_set, row] += below[bus, phase_set, row]


@inner_kernel
def _is_outdated(bounds: LoadBounds, tree: int) -> bool:
    """Return whether a stored bound is too low, or has far more slack than a new one would."""
    network, trial, slack = bounds.network, bounds.trial[0], bounds.slack
    start = network.bus_start[tree]
    for bus in range(start, network.bus_start[tree + 1]):
        branch, below = network.branches[bus], bounds.below[bus - start]
        _bound_branch(bounds, bounds.planned[bus], below, bounds.change, trial)
        if _exceeds_bounds(trial, branch):
            return True
        for phase in range(len(branch.flow)):
            node = phase, FIXED_LOAD_W
            if trial.flow[node] <= bounds.planned[bus].flow[node] + 1.0 < branch.flow[node]:
                return True  # the load is back inside the planning bound
            slack_w = slack.step_w
            for phase_set in range(branch.resistance_pu.shape[1]):
                home_count = PHASE_SHARE[phase_set, phase] * below[phase_set, HOME_COUNT]
                slack_w += slack.drift_w * home_count
            for row in range(FIXED_ROW_COUNT):
                limit_w = slack_w * (_MAX_SLACK_FACTOR if row == FIXED_LOAD_W else 1.0)
                if branch.flow[phase, row] - trial.flow[phase, row] > limit_w:
                    return True
    return False


@inline_kernel
def _exceeds_bounds(branch: Record, other: Record) -> bool:
    exceeds = False
    for phase in range(len(branch.flow)):
        for row in range(FIXED_ROW_COUNT):
            exceeds |= branch.flow[phase, row] > other.flow[phase, row]
        for direction in range(2):
            exceeds |= branch.deviation[phase, direction] > other.deviation[phase, direction]
    return exceeds


@inline_kernel
def get_load_effect(per_w: float, per_var: float, reactive_ratio: float) -> float:
    """`compute_load_effect` for one value."""
    return get_larger(get_larger(per_w, 0.0) + reactive_ratio * per_var, 0.0)


@inline_kernel
def _bound_branch(
    bounds: LoadBounds, planned: Record, below: Float64Array, change: LoadChange, result: Record
) -> None:
    """Write `flow`, `deviation` and `min_load_share_w` of `result`. `below` is (K, rows)."""
    imbalance = 0.0
    for phase_set in range(planned.resistance_pu.shape[1]):
        imbalance += planned.imbalance_pu[0] * below[phase_set, UNBALANCED_EXPORT_W]
    for phase in range(len(planned.flow)):
        _bound_flow(bounds, planned, below, change, phase, result)
        for direction in range(2):
            node = phase, direction
            measured, added = bound_deviation(bounds, planned, below, change, node)
            result.deviation[node] = imbalance + replace_metered(
                bounds, planned.deviation[node], planned.metered_deviation[node], measured, added
            )


@inline_kernel
def replace_metered(
    bounds: LoadBounds, total: float, metered: float, measured: float, added: float
) -> float:
    ceiling = get_larger(metered, measured * bounds.may_exceed_planning)
    return total + (get_smaller(measured + added, ceiling) - metered)


@inline_kernel
def _bound_flow(
    bounds: LoadBounds,
    planned: Record,
    below: Float64Array,
    change: LoadChange,
    phase: int,
    result: Record,
) -> None:
    load_w = drift_w = step_w = lagging_var = leading_var = generation_w = 0.0
    for phase_set in range(planned.resistance_pu.shape[1]):
        share, home_count = PHASE_SHARE[phase_set, phase], below[phase_set, HOME_COUNT]
        load_w += share * below[phase_set, LOAD_W]
        drift_w += share * home_count * change.drift_w
        step_w = get_larger(step_w, share * change.step_w * (home_count > 0))
        lagging_var += share * below[phase_set, LAGGING_VAR]
        leading_var += share * below[phase_set, LEADING_VAR]
        generation_w += share * below[phase_set, GENERATION_W]
    ratio, added_w = bounds.reactive_ratio, drift_w + step_w
    for row, measured, added in (
        (FIXED_LOAD_W + 0, load_w, added_w),
        (FIXED_LOAD_VAR + 0, ratio * load_w + lagging_var, ratio * added_w),
        (FIXED_GENERATION_W + 0, generation_w, 0.0),
        (FIXED_GENERATION_VAR + 0, leading_var, 0.0),
    ):
        total, metered = planned.flow[phase, row], planned.metered_flow[phase, row]
        result.flow[phase, row] = replace_metered(bounds, total, metered, measured, added)
    result.min_load_share_w[phase] = get_smaller(planned.min_load_share_w[phase], load_w + drift_w)


@inline_kernel
def bound_deviation(
    bounds: LoadBounds,
    branch: Record,
    below: Float64Array,
    change: LoadChange,
    node: tuple[int, int],
) -> tuple[float, float]:
    """Return the most that the readings, and the change, add to 2 (R P + X Q) on one branch."""
    phase, direction = node
    ratio = bounds.reactive_ratio
    sign = -2.0 if direction == EXPORT else 2.0
    measured = drift_effect = step_effect = phase_load_w = 0.0
    for phase_set in range(branch.resistance_pu.shape[1]):
        home_count = below[phase_set, HOME_COUNT]
        if home_count == 0.0:
            continue
        per_w = sign * branch.resistance_pu[phase, phase_set]
        per_var = sign * branch.reactance_pu[phase, phase_set]
        effect = get_load_effect(per_w, per_var, ratio)
        measured += effect * below[phase_set, LOAD_W]
        measured += get_larger(-per_w, 0.0) * below[phase_set, GENERATION_W]
        measured += get_larger(
            per_var * below[phase_set, LAGGING_VAR], -per_var * below[phase_set, LEADING_VAR]
        )
        drift_effect += effect * home_count
        step_effect = get_larger(step_effect, effect)
        phase_load_w += below[phase_set, PHASE_LOAD_W]
    if len(branch.flow) > 1:
        aligned, opposed = branch.imbalance_pu[0], branch.imbalance_pu[1]
        effect = (aligned if direction == IMPORT else opposed) + ratio * aligned
        measured += effect * phase_load_w
        step_effect += effect
    return measured, drift_effect * change.drift_w + step_effect * change.step_w


@borrowing_kernel
def update_exemptions(bounds: LoadBounds, defaults: Int32Array, trees: Int32Array) -> None:
    """Exempt what uncontrolled power and the defaults cause, where that may be a violation.

    No lease can remove it, so it must block only the limits that add to it.
    """
    for index in range(len(trees)):
        tree = load_tree(bounds.network, trees[index] + 0, defaults)
        compute_bounds(tree)
        planned = bounds.planned[bounds.network.bus_start[trees[index]] :]
        for position in range(len(tree.branches)):
            branch, bus = tree.branches[position], tree.buses[position]
            exceeds = _exceeds_bounds(branch, planned[position])
            for phase in range(len(bus.deviation)):
                for direction in range(2):
                    node = phase, direction
                    is_exempt = exceeds or planned[position].is_rating_waived[node] > 0
                    idle, credited = (
                        get_idle_deviation(bus, node),
                        get_credited_deviation(bus, node),
                    )
                    # Export may lower a bus nearly as far as load alone does without self-supply.
                    if direction == IMPORT and tree.has_credit:
                        room = min(idle, tree.credits[position].max_exempt_drop[phase]) - credited
                        credited += _SPENT_SUPPLY_FRACTION * max(room, 0.0)
                    if len(bus.deviation) == 1:
                        credited = idle
                    branch.exempt_deviation[node] = idle + _EXEMPT_DEVIATION
                    branch.exempt_credited_deviation[node] = credited + _EXEMPT_DEVIATION
                    branch.exempt_flow[node] = bus.squared_flow[node] * (1 + 1e-6) * is_exempt
