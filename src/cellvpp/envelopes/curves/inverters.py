"""The power of inverters with volt-var curves, in the cases of one AC solution."""

from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.envelopes.planning import VoltVarCurve
from cellvpp.envelopes.safety.flows import (
    SINGLE_SHARE,
    CaseZeros,
    Phasors,
    add_connection_power,
    create_phasors,
    get_case_zeros,
    get_phase_count,
)
from cellvpp.envelopes.safety.sweeps import add_vector
from cellvpp.envelopes.safety.tier_flows import Terminals
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array, Int64Array
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.simd import (
    Vector,
    blend_pairs,
    compute_absolute,
    compute_root,
    create_vector,
    create_zeros,
    get_largest_lane,
    load_vector,
    multiply_add,
    repeat_lanes,
    select_by_sign,
    select_even_lanes,
    select_larger,
    select_odd_lanes,
    select_smaller,
    store_vector,
)
from cellvpp.numerics.vectorisation import get_span

FRACTION_TOLERANCE: Final = 0.003  # of a fraction
FIRST_STEP: Final = 0.75  # of a fraction's error. It halves whenever that error changes its sign
_BLOCK_ZEROS: Final = get_case_zeros(16)


class Devices(NamedTuple):
    """The homes with device power or a curve, in ascending order."""

    homes: Int64Array
    buses: NDArray[np.uint32]
    cell_start: Int32Array  # (cells + 1,) in `homes`
    power_va: Phasors  # (devices, cases) with no response to voltage


# With each home's rating, which is zero for no curve, and its fractions, of shape (homes, cases).
Inverters = tuple[Devices, Float32Array, Float32Array]


class Curve(NamedTuple):
    """A `VoltVarCurve` for kernels."""

    first_fraction: np.float32  # below its first point
    ramps: Float32Array  # (ramps, 3) the first voltage, the inverse width and the fraction's change
    largest_slope: float  # in fractions per pu; above zero

    @classmethod
    def from_points(cls, curve: VoltVarCurve) -> "Curve":
        points_pu, changes = np.array(curve.voltages_pu), np.diff(curve.var_fractions)
        ramps = np.column_stack([points_pu[:-1], 1 / np.diff(points_pu), changes])[changes != 0]
        slope = float(abs(ramps[:, 1] * ramps[:, 2]).max(initial=FRACTION_TOLERANCE))
        return cls(np.float32(curve.var_fractions[0]), ramps.astype(np.float32), slope)


class Iteration(NamedTuple):
    """The state of a damped fixed-point iteration of the fractions."""

    curve: Curve
    margin_pu: np.float32
    steps: Float32Array  # (devices, cases)
    errors: Float32Array
    # Of each cell's last comparison with the curve:
    terminal_pu: Float32Array  # (cells, P, cases)
    allowed_shift_pu: Float32Array  # (cells,) within which it stays settled, or NaN at first

    @classmethod
    def start(
        cls, curve: VoltVarCurve, margin_pu: float, devices: Devices, terminals: Terminals
    ) -> "Iteration":
        return cls(
            Curve.from_points(curve),
            np.float32(margin_pu),
            np.empty(devices.power_va.shape, np.float32),
            np.empty(devices.power_va.shape, np.float32),
            np.empty_like(terminals.voltage_pu),
            np.full(len(terminals.voltage_pu), np.nan, np.float32),
        )


@kernel
def inject_power(
    trees: Trees,
    inverters: Inverters,
    base_va: Phasors,
    is_selected: BoolArray,
    bus_va: Phasors,
    case_zeros: CaseZeros,
) -> None:
    """In the marked cells, set `bus_va` to `base_va`, (buses, P, 1), plus the devices'."""
    (devices, ratings_va, fractions), lanes = inverters, create_vector(case_zeros)
    zeros = repeat_lanes(lanes)
    for cell in range(len(is_selected)):
        if not is_selected[cell]:
            continue
        for bus in get_span(trees.bus_start, cell):
            for phase in range(get_phase_count(trees)):
                own_va = base_va[bus, phase, 0]
                own_va = blend_pairs(zeros + own_va.real, zeros + own_va.imag)
                store_vector(bus_va, (bus, phase), own_va)
        for index in get_span(devices.cell_start, cell):
            home = np.uint64(devices.homes[index])
            own_va, rating_va = load_vector(devices.power_va, (index,), zeros), ratings_va[home]
            own = load_vector(fractions, (home,), lanes)
            own_va = create_phasors(
                limit_active_power(select_even_lanes(own_va), own, lanes + rating_va),
                multiply_add(own, rating_va, select_odd_lanes(own_va)),
            )
            add_connection_power(trees, devices.buses[index], home, own_va, bus_va)


@inline_kernel
def _evaluate_curve(curve: Curve, voltage_pu: Vector) -> Vector:
    fractions, ramps = create_zeros(voltage_pu) + curve.first_fraction, curve.ramps
    for ramp in range(len(ramps)):
        position = select_larger((voltage_pu - ramps[ramp, 0]) * ramps[ramp, 1], 0)
        fractions = multiply_add(select_smaller(position, 1), ramps[ramp, 2], fractions)
    return fractions


@inline_kernel
def compute_fractions(curve: Curve, voltage_pu: Vector, margin_pu: np.float32) -> Vector:
    """Return the curve's fractions at voltages that are `margin_pu` further from its deadband."""
    voltage_pu = select_by_sign(voltage_pu, voltage_pu, 1)  # NaN after a voltage collapse
    if not margin_pu:
        return _evaluate_curve(curve, voltage_pu)
    lowering = select_smaller(_evaluate_curve(curve, voltage_pu + margin_pu), 0)
    return lowering + select_larger(_evaluate_curve(curve, voltage_pu - margin_pu), 0)


@kernel
def evaluate_readings(curve: Curve, voltage_pu: Float32Array) -> Float32Array:
    """Return the curve's fraction at each of `voltage_pu`, or NaN where that is NaN."""
    fractions, lanes = np.empty_like(voltage_pu), create_vector(_BLOCK_ZEROS)
    stop = len(voltage_pu) - len(voltage_pu) % len(lanes)
    for first in range(0, stop, len(lanes)):
        own_pu = load_vector(voltage_pu, (first,), lanes)
        store_vector(fractions, (first,), _evaluate_curve(curve, own_pu) + 0 * own_pu)
    for index in range(stop, len(voltage_pu)):
        own_pu = lanes + voltage_pu[index]
        fractions[index] = (_evaluate_curve(curve, own_pu) + 0 * own_pu)[0]
    return fractions


@inline_kernel
def adapt_step(step: Vector, error: Vector, previous_error: Vector) -> Vector:
    """Halve `step` where the error of a fraction has changed its sign."""
    return select_by_sign(-(FRACTION_TOLERANCE**2) - error * previous_error, 0.5 * step, step)


@inline_kernel
def limit_active_power(power_w: Vector, fractions: Vector, rating_va: Vector) -> Vector:
    """Reactive power has priority within a rating. A rating of zero limits nothing."""
    ceiling_w = compute_root(1 - fractions * fractions) * rating_va
    return select_smaller(power_w, select_by_sign(rating_va, ceiling_w, np.inf))


@inline_kernel
def _compute_target(
    trees: Trees,
    home: Any,
    bus: Any,
    voltages_pu: tuple[Float32Array, Float32Array, Float32Array],
    iteration: Iteration,
    lanes: Vector,
) -> Vector:
    """`voltages_pu` has the buses' cases, their offsets, and the cell's shift, (P, cases)."""
    (voltage_pu, offset_pu, shift_pu), home_pu = voltages_pu, lanes
    for phase in range(get_phase_count(trees)):
        own_pu = load_vector(voltage_pu, (bus, phase), lanes) + load_vector(
            shift_pu, (phase,), lanes
        )
        share = SINGLE_SHARE[trees.connection_set[home], phase]
        home_pu = multiply_add(own_pu + offset_pu[bus, phase], share, home_pu)
    return compute_fractions(iteration.curve, home_pu, iteration.margin_pu)


@kernel
def update_fractions(
    trees: Trees,
    inverters: Inverters,
    solution: tuple[Float32Array, Float32Array, Terminals],
    iteration: Iteration,
    is_solved: BoolArray,
    case_zeros: CaseZeros,
) -> BoolArray:
    """Step toward the curve in the cells that have not settled, and mark those.

    `solution` has the unshifted voltages of the cases, and their offset, of shape (buses, P).
    `is_solved` marks the cells that have a new solution. Any other had settled, and is compared
    with the curve again only if its terminal's voltage has moved far enough to change that.
    """
    (devices, ratings_va, fractions), lanes = inverters, create_vector(case_zeros)
    (voltage_pu, offset_pu, terminals), is_unsettled = solution, np.zeros_like(is_solved)
    shift_pu, slope = np.empty(voltage_pu.shape[1:], np.float32), iteration.curve.largest_slope
    for cell in range(len(is_solved)):
        is_first, largest = np.isnan(iteration.allowed_shift_pu[cell]), lanes
        for phase in range(get_phase_count(trees)):
            moved_pu = load_vector(terminals.voltage_pu, (cell, phase), lanes)
            moved_pu -= load_vector(iteration.terminal_pu, (cell, phase), lanes)
            largest = select_larger(largest, compute_absolute(moved_pu))
        if not is_solved[cell] and get_largest_lane(largest) <= iteration.allowed_shift_pu[cell]:
            continue
        for phase in range(get_phase_count(trees)):
            own_pu = load_vector(terminals.voltage_pu, (cell, phase), lanes)
            store_vector(iteration.terminal_pu, (cell, phase), own_pu)
            own_pu -= load_vector(terminals.applied_pu, (cell, phase), lanes)
            store_vector(shift_pu, (phase,), own_pu)
        largest, voltages_pu = lanes, (voltage_pu, offset_pu, shift_pu)
        for index in get_span(devices.cell_start, cell):
            home, bus = np.uint64(devices.homes[index]), devices.buses[index]
            error = _compute_target(trees, home, bus, voltages_pu, iteration, lanes)
            error -= load_vector(fractions, (home,), lanes)
            error = select_by_sign(lanes + ratings_va[home], error, 0)
            largest, step = select_larger(compute_absolute(error), largest), lanes + FIRST_STEP
            if not is_first:
                step = load_vector(iteration.steps, (index,), lanes)
                step = adapt_step(step, error, load_vector(iteration.errors, (index,), lanes))
            store_vector(iteration.steps, (index,), step)
            store_vector(iteration.errors, (index,), error)
        slack = FRACTION_TOLERANCE - get_largest_lane(largest)
        iteration.allowed_shift_pu[cell], is_unsettled[cell] = slack / slope, slack <= 0
        if slack > 0:
            continue
        for index in get_span(devices.cell_start, cell):
            step = load_vector(iteration.steps, (index,), lanes)
            change = step * load_vector(iteration.errors, (index,), lanes)
            add_vector(fractions, (devices.homes[index],), change)
    return is_unsettled
