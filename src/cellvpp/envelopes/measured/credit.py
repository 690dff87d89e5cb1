"""What a three-phase cell may subtract from the worst case of its box of limits.

A lapse or a lower limit ends a home's export, but not its self-supply: the solar power that covers
its own load. Before any home responds to voltage, a bus needs room for

    its rise: any homes stop exporting; or the source steps, and load steps, drifts or ends;
    its drop: any homes stop exporting; or the stated fraction does, with the whole change bound.

Homes end an overvoltage from several of those at once by their thresholds.

The AC error of the live envelopes' corners replaces the calibrated margins. Every credit is a
constant of the round, so the check stays monotone in the limits.
"""

from typing import Final

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, Float64Array
from cellvpp.compiler import inline_kernel, inner_kernel
from cellvpp.envelopes.measured import loads, readings
from cellvpp.envelopes.measured.corners import CREDITED, IDLE
from cellvpp.envelopes.measured.loads import LoadBounds, get_load_effect
from cellvpp.envelopes.safety.bounds import Tree, get_larger, get_smaller, sum_deviations
from cellvpp.envelopes.safety.network import Record, RecordArray

# Of an AC error in our favour. The rest covers other subsets of homes, and limits that shrink.
_FAVOURABLE_ERROR_FRACTION: Final = 0.75
# A load's current raises another phase by more where that phase is already high.
_CHANGE_RISE_MARGIN: Final = 0.06
_COUPLING_FRACTION: Final = 0.5  # of the calibrated factor, which is twice the largest one found
_IMPLIED_TOLERANCE: Final = 2e-5  # of squared voltage

# Sums from the source to a bus, by phase. They are of squared voltage, unless they have a unit.
PATH_TERMS: Final = np.dtype(
    [
        # By direction too:
        ("slack", np.float64, (3, 2)),  # in the stored bounds on uncontrolled power
        ("change", np.float64, (3, 2)),  # from the load step and the drift
        ("export", np.float64, (3, 2)),  # from the measured export
        # By phase only:
        ("supplied_drop", np.float64, (3,)),  # what self-supply takes off the drop
        ("stored_rise", np.float64, (3,)),  # the bound from uncontrolled power
        ("steady_rise", np.float64, (3,)),  # the same at the readings, with self-supply
        ("active_drop", np.float64, (3,)),  # what homes that cannot export take off that
        ("reactive_drop", np.float64, (3,)),  # what reactive load takes off it
        ("step_rise", np.float64, (3,)),
        ("drift_rise", np.float64, (3,)),
        ("linear_drop", np.float64, (3,)),  # the idle drop without losses
        ("step_pu", np.float64, (3,)),  # the magnitude of the load step's phasor
        ("excess_rise", np.float64, (3,)),  # from export above the limits
        ("zero_limit_rise", np.float64, (3,)),  # at the readings, under limits of zero
        ("stopped_rise", np.float64, (3,)),  # after every change, once all export has stopped
        ("lateral_rise", np.float64, (3,)),  # scratch space of `thresholds`
        ("implied_mask", np.int64),
    ]
)


@inner_kernel
def sum_path_terms(
    bounds: LoadBounds, cell: int, tree: Tree, credited: Float64Array, paths: RecordArray
) -> None:
    """`tree` must have the charges. `credited` and `bounds.below` have the homes' sums."""
    sum_deviations(tree)
    planned, source = bounds.planned[bounds.network.bus_start[cell] :], paths[-1]
    for index in range(len(tree.branches)):
        branch, path = tree.branches[index], paths[index]
        above = paths[branch.parent] if index else source
        sums = bounds.below[index], credited[index]
        for phase in range(len(branch.flow)):
            for direction in range(2):
                node = phase, direction
                exact, change, supply = _bound_load_terms(bounds, planned[index], sums, node)
                path.slack[node] = above.slack[node] + branch.deviation[node] - exact
                path.change[node] = above.change[node] + change
                path.export[node] = above.export[node]
                if direction == IMPORT:
                    path.supplied_drop[phase] = above.supplied_drop[phase] + supply
            node = phase, EXPORT
            unmetered = planned[index].deviation[node] - planned[index].metered_deviation[node]
            path.zero_limit_rise[phase] = above.zero_limit_rise[phase] + unmetered
            path.linear_drop[phase] = above.linear_drop[phase] + branch.deviation[phase, IMPORT]
            path.stored_rise[phase] = above.stored_rise[phase] + branch.deviation[node]
            path.steady_rise[phase] = above.steady_rise[phase] + unmetered
            path.active_drop[phase] = above.active_drop[phase]
            path.reactive_drop[phase] = above.reactive_drop[phase]
            path.excess_rise[phase] = above.excess_rise[phase]
            path.step_rise[phase] = above.step_rise[phase]
            path.drift_rise[phase] = above.drift_rise[phase]
            path.step_pu[phase] = above.step_pu[phase]
            _add_home_terms(bounds, tree, (index, phase), sums, path)


@inline_kernel
def _bound_load_terms(
    bounds: LoadBounds,
    planned: Record,
    sums: tuple[Float64Array, Float64Array],
    node: tuple[int, int],
) -> tuple[float, float, float]:
    """Return a branch's deviation without slack, the change in it, and the self-supplied drop."""
    (phase, direction), (uncontrolled, credited) = node, sums
    measured, added = loads.bound_deviation(bounds, planned, uncontrolled, bounds.change, node)
    total, metered = planned.deviation[node], planned.metered_deviation[node]
    exact = loads.replace_metered(bounds, total, metered, measured, added)
    change = exact - loads.replace_metered(bounds, total, metered, measured, 0.0)
    supply = change - added  # where the planning bound caps the change, other load may have ended
    for phase_set in range(planned.resistance_pu.shape[1]):
        supply_w = credited[phase_set, readings.SELF_SUPPLY_W]
        if direction == IMPORT and supply_w > 0.0:
            per_w = 2.0 * planned.resistance_pu[phase, phase_set]
            per_var = 2.0 * planned.reactance_pu[phase, phase_set]
            effect = get_load_effect(per_w, per_var, bounds.reactive_ratio)
            supply += get_smaller(get_larger(per_w, 0.0), effect) * supply_w
    return exact, change, get_larger(supply, 0.0)


@inline_kernel
def _add_home_terms(
    bounds: LoadBounds,
    tree: Tree,
    position: tuple[int, int],
    sums: tuple[Float64Array, Float64Array],
    path: Record,
) -> None:
    (index, phase), (uncontrolled, credited) = position, sums
    branch, squared_impedance, step_effect = tree.branches[index], 0.0, 0.0
    for phase_set in range(branch.resistance_pu.shape[1]):
        if not uncontrolled[phase_set, loads.HOME_COUNT]:
            continue
        element, power = (phase, phase_set), credited[phase_set]
        per_w, per_var = 2.0 * branch.resistance_pu[element], 2.0 * branch.reactance_pu[element]
        aligned, import_w = get_larger(per_w, 0.0), tree.buses[index].power_w[phase_set, IMPORT]
        path.linear_drop[phase] += aligned * import_w
        excess_rise = aligned * uncontrolled[phase_set, loads.GENERATION_W]
        reactive_rise = per_var * power[readings.LOAD_EXPORT_VAR]
        drawn_w = uncontrolled[phase_set, loads.LOAD_W] - power[readings.SUPPLIED_LOAD_W]
        path.excess_rise[phase] += excess_rise
        path.steady_rise[phase] += excess_rise + reactive_rise + get_larger(-per_w, 0.0) * drawn_w
        path.steady_rise[phase] -= aligned * power[readings.PASSIVE_LOAD_W]
        path.active_drop[phase] += aligned * power[readings.PASSIVE_LOAD_W]
        path.reactive_drop[phase] += get_larger(-reactive_rise, 0.0)
        path.zero_limit_rise[phase] += per_w * power[readings.ZERO_LIMIT_W] + reactive_rise
        for direction in range(2):
            effect = tree.credits[index].mean_export_effect[phase, phase_set, direction]
            path.export[phase, direction] += effect * power[readings.EXPORT_W]
        load_effect = get_load_effect(-per_w, -per_var, bounds.reactive_ratio)
        drift_w = bounds.change.drift_w * uncontrolled[phase_set, loads.HOME_COUNT]
        path.drift_rise[phase] += load_effect * drift_w
        step_effect = get_larger(step_effect, load_effect)
        squared_impedance = get_larger(squared_impedance, (per_w**2 + per_var**2) / 4.0)
    step_per_w = np.sqrt(squared_impedance * (1.0 + bounds.reactive_ratio**2))
    path.step_rise[phase] += step_effect * bounds.change.step_w
    path.step_pu[phase] += step_per_w * bounds.change.step_w


@inner_kernel
def write_credit(
    tree: Tree,
    paths: RecordArray,
    corners: RecordArray,
    squares: tuple[float, float],
    kept_fraction: float,
) -> float:
    """Set `tree.credits` and `is_leaf`, after `sum_path_terms`. Return the rise with no export.

    `squares` has the squared no-load voltage, and the source step in the terminal's band.
    `kept_fraction` of the measured export is assumed not to stop.
    """
    idle_rise, (no_load, source_step) = 0.0, squares
    drop_headroom = no_load - source_step - tree.min_squared_pu
    for index in range(len(tree.branches)):
        bus, credit, path = tree.buses[index], tree.credits[index], paths[index]
        change_drop = max(path.change[0, IMPORT], path.change[1, IMPORT], path.change[2, IMPORT])
        coupling = _COUPLING_FRACTION * tree.unbalance_margin[EXPORT] * change_drop**2
        for phase in range(len(bus.deviation)):
            for direction in range(2):
                node = phase, direction
                credit.solved_idle[node] = bus.deviation[node] - bus.export_deviation[node]
            credit.solved_drop[phase] = bus.deviation[phase, IMPORT]
            _credit_rise(credit, path, corners[index], phase, (coupling, source_step))
            _credit_drop(
                credit,
                path,
                corners[index],
                phase,
                (tree.min_squared_pu, drop_headroom),
                kept_fraction,
            )
            # Other cells do not respond to this voltage, so they leave room for every change.
            # Export above the limits is a change of its own. The backstop covers it plus another.
            change = path.change[phase, EXPORT] - path.excess_rise[phase]
            idle_rise = max(idle_rise, path.zero_limit_rise[phase] + max(change, 0.0))
    _mark_unimplied_buses(tree, paths)
    return idle_rise


@inline_kernel
def _get_sudden_rise(path: Record, phase: int) -> float:
    rise = get_larger(path.step_rise[phase], path.drift_rise[phase])
    return get_smaller(rise, path.change[phase, EXPORT])


@inline_kernel
def _discount_error(error: float) -> float:
    return get_larger(error, _FAVOURABLE_ERROR_FRACTION * error)


@inline_kernel
def _credit_rise(
    credit: Record, path: Record, corner: Record, phase: int, squares: tuple[float, float]
) -> None:
    node, (coupling, source_step) = (phase, EXPORT), squares
    change = path.change[node]
    change_margin = _CHANGE_RISE_MARGIN * change + coupling
    export_drop = path.export[phase, IMPORT]
    added = max(
        export_drop - source_step,
        path.active_drop[phase] + path.reactive_drop[phase],
        _get_sudden_rise(path, phase) + change_margin,
    )
    error = _discount_error(corner.error[CREDITED, phase, EXPORT])
    rise = path.steady_rise[phase] - export_drop + added + error
    credit.credit[node] = path.stored_rise[phase] - rise
    idle_error = _discount_error(corner.error[IDLE, phase, EXPORT])
    import_rise = credit.solved_idle[node] - path.stored_rise[phase]
    path.stopped_rise[phase] = path.steady_rise[phase] + path.reactive_drop[phase] + import_rise
    path.stopped_rise[phase] += path.active_drop[phase] + change + change_margin + idle_error
    credit.idle_credit[node] = path.slack[node] - change_margin - idle_error


@inline_kernel
def _credit_drop(
    credit: Record,
    path: Record,
    corner: Record,
    phase: int,
    squares: tuple[float, float],
    kept_fraction: float,
) -> None:
    """By DistFlow, a step of phasor s on top of a shift a adds ((a + s)^2 - a^2) / V_min^2."""
    node, step_pu = (phase, IMPORT), path.step_pu[phase]
    min_squared_pu, headroom = squares
    step_error = step_pu * (step_pu + 2.0 * corner.idle_shift_pu[phase]) / min_squared_pu
    uncovered = step_error - (credit.solved_idle[node] - path.linear_drop[phase])
    idle_error = get_larger(_discount_error(corner.error[IDLE, phase, IMPORT]) + uncovered, 0.0)
    error = get_larger(_discount_error(corner.error[CREDITED, phase, IMPORT]) + uncovered, 0.0)
    # Up to this, the limit also holds if all of it ends and the load does not change.
    supply = path.supplied_drop[phase] + kept_fraction * path.export[phase, EXPORT]
    supply = get_smaller(supply, path.change[node])
    credit.idle_credit[node] = path.slack[node] - idle_error
    credit.credit[node] = path.slack[node] + supply - error
    credit.max_exempt_drop[phase] = headroom + path.change[node] - supply


@inner_kernel
def _mark_unimplied_buses(tree: Tree, paths: RecordArray) -> None:
    """Set `is_leaf` where no child has all the bounds of some phase and direction as large."""
    for path in paths[: len(tree.branches)]:
        path.implied_mask = 0
    for index in range(1, len(tree.branches)):
        parent = tree.branches[index].parent + 0
        for phase in range(3):
            for direction in range(2):
                own = _get_credited_bounds(tree, index, (phase, direction))
                above = _get_credited_bounds(tree, parent, (phase, direction))
                is_implied = min(own[0] - above[0], own[1] - above[1]) > -_IMPLIED_TOLERANCE
                paths[parent].implied_mask |= is_implied << (2 * phase + direction)
    for index in range(len(tree.branches)):
        tree.branches[index].is_leaf = paths[index].implied_mask != (1 << 6) - 1


@inline_kernel
def _get_credited_bounds(tree: Tree, index: int, node: tuple[int, int]) -> tuple[float, float]:
    credit = tree.credits[index]
    credited: float = tree.buses[index].deviation[node] - credit.credit[node]
    return credited, credit.solved_idle[node] - credit.idle_credit[node]
