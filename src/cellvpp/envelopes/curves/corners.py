"""The kernels of `correction`, which take one MV tree at a time through all of its solutions.

The first half of the lanes has the corners of the box for harm, and the second those for relief.
A *pair* has a value for each half.
"""

from functools import cache
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.envelopes.curves.absorption import (
    AbsorptionSpace,
    AbsorptionTrees,
    sweep_absorption_relief,
)
from cellvpp.envelopes.curves.inverters import Curve, compute_fractions, limit_active_power
from cellvpp.envelopes.curves.settling import MAX_ITERATION_COUNT
from cellvpp.envelopes.curves.tree_flows import (
    ONLY_PHASE,
    Network,
    Record,
    Solution,
    Space,
    begin_visit,
    finish_cell,
    get_first_row,
    has_drifted,
    load_field,
    needs_comparison,
    solve_cell,
    solve_feeder,
    start_cell,
    step_fractions,
    store_field,
)
from cellvpp.envelopes.safety.flows import SINGLE_SHARE, Phasors
from cellvpp.envelopes.safety.network import RecordArray
from cellvpp.envelopes.safety.sweeps import add_vector
from cellvpp.envelopes.safety.trees import ABSORBED_VAR_PER_W
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Int32Array, UInt8Array
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel, inner_kernel
from cellvpp.numerics.simd import (
    Vector,
    compute_absolute,
    create_vector,
    create_zeros,
    get_largest_lane,
    load_vector,
    maximise_groups,
    multiply_add,
    prefetch_element,
    repeat_lanes,
    select_by_sign,
    select_even_lanes,
    select_larger,
    store_vector,
    stretch_lanes,
    tile_lanes,
)
from cellvpp.numerics.vectorisation import get_span

# The part of a row's relief that counts. The rest covers inverters that reboot.
_RELIEF_FRACTION: Final = np.float32(0.85)
_HARM, _RELIEF = range(2)
# Solutions: with no curve, with settled curves, and with only those of them that cannot stop.
_UNITY, _SETTLED, _FIRM = range(3)
SOLUTION_COUNT: Final = 3
_ZERO: Final[Any] = np.float32(0)
_VAR_PER_W: Final[Any] = np.float32(-ABSORBED_VAR_PER_W)

DEVICE_DTYPE: Final = np.dtype(
    [
        ("home", np.uint32),
        ("bus", np.uint32),  # counts from the first bus of its cell
        ("share_row", np.uint16),
        ("phase_set", np.uint8),
        ("may_stop", np.uint8),
        ("load_w", np.float32),
        ("var_per_w", np.float32),  # of its net export
        ("range_w", np.float32, (2,)),  # from the most import to the most export
        ("import_w", np.float32, (2,)),
        ("rating_va", np.float32, (2,)),
    ]
)


@cache
def get_bounds_dtype(phase_count: int) -> np.dtype[Any]:
    """Return the scratch record of one bus. The last two fields are only templates."""
    corner_count = 2**phase_count
    return np.dtype(
        [
            ("values", np.float32, (phase_count, 2, corner_count)),
            ("offsets", np.float32, (4, phase_count, 2, corner_count)),  # by half and solution
            ("sides", np.float32, (phase_count, 2)),
            ("corners", np.float32, (corner_count,)),
        ]
    )


class Homes(NamedTuple):
    """The last axis is the home. The two tuples are pairs."""

    start: Int32Array  # (cells + 1,)
    buses: Int32Array
    phase_sets: UInt8Array
    share_rows: NDArray[np.uint16]  # in `Model.shares`
    load_w: Float32Array
    capacity_w: Float32Array  # (2, homes)
    is_absorbing: BoolArray
    may_stop: BoolArray
    limits_w: tuple[Int32Array, Int32Array]
    ratings_va: tuple[Float32Array, Float32Array]


class Model(NamedTuple):
    """`injected_va`, `offset_pu` and `flow_var` are those of an `IdleSolution`."""

    curve: Curve
    shares: Float32Array  # (rows, lanes) a position from the import limit, 0, to the export limit
    injected_va: Phasors
    offset_pu: Float32Array
    flow_var: Float32Array


class Memory(NamedTuple):
    """From which the next round's solutions start."""

    fractions: Float32Array  # (homes, lanes)
    terminal_pu: Float32Array  # (cells, 2, P, lanes) at unity, and what settled curves add to that


class Scratch(NamedTuple):
    space: Space
    solutions: tuple[Solution, ...]
    devices: RecordArray
    bounds: RecordArray  # (1,)
    absorption: AbsorptionSpace


@inner_kernel
def _list_devices(
    homes: Homes, cells: range, devices: RecordArray, device_start: Int32Array
) -> tuple[bool, bool, bool]:
    """List the homes with power or a curve.

    Return whether any curve may harm, any relief may stop, and any relief cannot.
    """
    count, has_harm, has_stopping, has_firm = np.uint32(0), False, False, False
    for index, cell in enumerate(cells):
        device_start[index] = count
        for home in get_span(homes.start, cell):
            device, load_w, may_stop = devices[count], homes.load_w[home], homes.may_stop[home]
            most_export_w, most_import_w = (
                homes.capacity_w[EXPORT, home],
                homes.capacity_w[IMPORT, home],
            )
            for half in range(2):
                limits_w = homes.limits_w[half]
                export_w = min(
                    max(np.float32(limits_w[EXPORT, home]) + load_w, _ZERO), most_export_w
                )
                import_w = min(max(np.float32(limits_w[IMPORT, home]), _ZERO), most_import_w)
                device.range_w[half], device.import_w[half] = export_w + import_w, import_w
                device.rating_va[half] = homes.ratings_va[half][home]
            device.home, device.bus, device.load_w = home, homes.buses[home], load_w
            device.share_row, device.phase_set = homes.share_rows[home], homes.phase_sets[home]
            device.may_stop = may_stop
            device.var_per_w = _VAR_PER_W * np.float32(homes.is_absorbing[home])
            may_harm, is_credited = device.rating_va[_HARM] > 0, device.rating_va[_RELIEF] > 0
            has_harm |= may_harm
            has_stopping |= is_credited & may_stop
            has_firm |= is_credited & (not may_stop)
            count = np.uint32(count + ((most_export_w > 0) | (most_import_w > 0) | may_harm))
    device_start[len(cells)] = count
    return has_harm, has_stopping, has_firm


@inline_kernel
def _load_pair(pair: Float32Array, lanes: Vector) -> Vector:
    return stretch_lanes(load_field(pair), lanes)


@inline_kernel
def _compute_power_w(device: Record, shares: Float32Array, lanes: Vector) -> Vector:
    own = load_vector(shares, (device.share_row,), lanes)
    return multiply_add(
        own, _load_pair(device.range_w, lanes), -1 * _load_pair(device.import_w, lanes)
    )


@inner_kernel
def _inject_power(
    devices: RecordArray,
    tables: tuple[Phasors, Float32Array, Float32Array],
    kind: int,
    power_va: RecordArray,
    lanes: Vector,
) -> None:
    """Set one cell's `power_va`. `tables` has its buses' power, the shares and the fractions."""
    (injected_va, shares, fractions), phase_count = tables, len(power_va[0].real_part)
    for bus in range(np.uint64(0), np.uint64(len(injected_va))):
        for phase in range(phase_count):
            store_vector(power_va[bus].real_part, (phase,), lanes + injected_va[bus, phase].real)
            own_var = lanes + injected_va[bus, phase].imag
            store_vector(power_va[bus].imaginary_part, (phase,), own_var)
    for device in devices:
        power_w, own = _compute_power_w(device, shares, lanes), power_va[device.bus]
        power_var = select_larger(power_w - device.load_w, 0) * device.var_per_w
        if kind == _UNITY:
            prefetch_element(fractions, np.int64(device.home) * len(lanes))
        elif not (kind == _FIRM and device.may_stop):
            rating_va = _load_pair(device.rating_va, lanes)
            fraction = load_vector(fractions, (device.home,), lanes)
            power_w = limit_active_power(power_w, fraction, rating_va)
            power_var = multiply_add(fraction, rating_va, power_var)
        only_phase = ONLY_PHASE[device.phase_set]
        if only_phase < phase_count:
            add_vector(own.real_part, (only_phase,), power_w)
            add_vector(own.imaginary_part, (only_phase,), power_var)
            continue
        for phase in range(phase_count):
            share = SINGLE_SHARE[device.phase_set, phase]
            add_vector(own.real_part, (phase,), power_w * share)
            add_vector(own.imaginary_part, (phase,), power_var * share)


@inline_kernel
def _measure_errors(
    curve: Curve,
    devices: RecordArray,
    voltages: tuple[RecordArray, Float32Array, Record],
    arrays: tuple[Float32Array, Float32Array],
) -> Vector:
    """Write how far the curve is above each fraction, and return the largest magnitudes.

    `voltages` has one cell's rows, their offsets and its record. `arrays` has the fractions and the
    errors.
    """
    (rows, offset_pu, cell), (fractions, errors) = voltages, arrays
    shift_pu, lanes = cell.shift_pu, create_zeros(cell.lanes)
    largest = lanes
    for index in range(np.uint64(0), np.uint64(len(devices))):
        device = devices[index]
        magnitude_pu, home_pu = rows[device.bus].magnitude_pu, lanes
        only_phase = ONLY_PHASE[device.phase_set]
        if only_phase < len(shift_pu):
            home_pu = (
                load_vector(shift_pu, (only_phase,), lanes) + offset_pu[device.bus, only_phase]
            )
            home_pu += load_vector(magnitude_pu, (only_phase,), lanes)
        else:
            for phase in range(len(shift_pu)):
                own_pu = load_vector(shift_pu, (phase,), lanes) + offset_pu[device.bus, phase]
                own_pu += load_vector(magnitude_pu, (phase,), lanes)
                home_pu = multiply_add(own_pu, SINGLE_SHARE[device.phase_set, phase], home_pu)
        error = compute_fractions(curve, home_pu, _ZERO)
        error -= load_vector(fractions, (device.home,), lanes)
        error = select_by_sign(_load_pair(device.rating_va, lanes), error, 0)
        store_vector(errors, (index,), error)
        largest = select_larger(compute_absolute(error), largest)
    return largest


@inner_kernel
def _solve_corners(
    network: Network,
    tree: int,
    model: Model,
    kind: int,
    arrays: tuple[RecordArray, Float32Array],
    space: Space,
    solution: Solution,
) -> None:
    """Iterate from each cell's `terminal_pu`. `arrays` has the devices and the fractions."""
    (all_devices, fractions), supply, bus_start = arrays, network.supply, network.cell_bus_start
    for iteration in range(MAX_ITERATION_COUNT):
        has_changed = iteration == 0
        for index, cell in enumerate(range(supply.cell_start[tree], supply.cell_start[tree + 1])):
            own, first_device = solution.cells[index], space.device_start[index]
            devices = all_devices[first_device : space.device_start[index + 1]]
            is_due, is_solved = iteration == 0 or has_drifted(supply, cell, own), False
            for _ in range(begin_visit(own, iteration)):
                if (iteration > 0 or is_solved) and kind == _SETTLED and needs_comparison(own):
                    rows = solution.rows[get_first_row(network, tree, cell) :]
                    voltages = rows, model.offset_pu[bus_start[cell] :], own
                    largest = _measure_errors(
                        model.curve, devices, voltages, (fractions, space.errors)
                    )
                    iterated = fractions, space.errors, space.steps[first_device:]
                    is_due |= step_fractions(model.curve, own, devices, iterated, largest)
                if not is_due:
                    break
                injected_va = model.injected_va[bus_start[cell] : bus_start[cell + 1]]
                tables = injected_va, model.shares, fractions
                _inject_power(devices, tables, kind, space.power_va, create_zeros(own.lanes))
                solve_cell(network, tree, cell, space, solution)
                is_due, is_solved = False, True
            if is_solved:
                finish_cell(network, tree, cell, space, solution, False)
                has_changed = True
        if not has_changed:
            return
        solve_feeder(network, tree, space, solution)


@inline_kernel
def _has_response(devices: RecordArray, fractions: Float32Array, lanes: Vector) -> bool:
    """Return whether any inverter has var in any corner, or a rating that limits its export."""
    for device in devices:
        rating_va = _load_pair(device.rating_va, lanes)
        export_w = _load_pair(device.range_w, lanes) - _load_pair(device.import_w, lanes)
        fraction = compute_absolute(load_vector(fractions, (device.home,), lanes))
        if get_largest_lane(select_larger(fraction, export_w - rating_va) * rating_va) > 0:
            return True
    return False


@inline_kernel
def _load_signed(values: Float32Array, phase: int, half: int, bounds: Record) -> Vector:
    """Return one half of a phase's lanes with the sign of each side."""
    lanes = repeat_lanes(create_zeros(bounds.corners))
    own = load_vector(values, (phase, half * len(bounds.corners)), bounds.corners)
    signs = stretch_lanes(create_vector((np.float32(1), np.float32(-1))), lanes)
    return tile_lanes(own, lanes) * signs


@inline_kernel
def _load_corners(row: Record, half: int, offset_index: int, bounds: Record) -> Vector:
    """Return a row's signed voltages in one box, by phase, side and corner."""
    for phase in range(len(bounds.values)):
        store_vector(bounds.values, (phase,), _load_signed(row.magnitude_pu, phase, half, bounds))
    return load_field(bounds.values) + load_vector(bounds.offsets, (offset_index,), bounds.values)


@inner_kernel
def _bound_rows(
    solutions: tuple[RecordArray, RecordArray, RecordArray],
    relief: RecordArray,
    idle_var: Float32Array,
    bounds: Record,
    results: tuple[Float32Array, Float32Array],
) -> None:
    """Write the `results` of the buses of `idle_var`. `relief` may be empty.

    `solutions` has their rows at unity, with settled curves, and with the curves that give relief.
    """
    (unity, settled, firm), (effect_pu, flow_var), sides = solutions, results, bounds.sides
    for bus in range(np.uint64(0), np.uint64(len(idle_var))):
        harm_pu = maximise_groups(_load_corners(settled[bus], _HARM, 1, bounds), sides)
        harm_pu -= maximise_groups(_load_corners(unity[bus], _HARM, 0, bounds), sides)
        firm_pu = _load_corners(firm[bus], _RELIEF, 3, bounds)
        if len(relief):
            firm_pu -= load_field(relief[bus].values)
        relief_pu = maximise_groups(firm_pu, sides)
        relief_pu -= maximise_groups(_load_corners(unity[bus], _RELIEF, 2, bounds), sides)
        own_pu = select_larger(harm_pu, relief_pu)
        store_vector(effect_pu, (bus,), select_larger(own_pu, _RELIEF_FRACTION * own_pu))

        # The ratings have their own margin for commanded absorption, so this flow omits it.
        own_var = load_field(settled[bus].flow_var) - load_field(unity[bus].flow_var)
        phases = select_even_lanes(create_zeros(sides))
        own_var += stretch_lanes(load_vector(idle_var, (bus,), phases), own_var)
        largest_var = maximise_groups(compute_absolute(own_var), sides)
        store_vector(flow_var, (bus,), repeat_lanes(select_even_lanes(largest_var)))


@inner_kernel
def _bound_tree(
    network: Network,
    tree: int,
    solutions: tuple[Solution, Solution, Solution],
    inputs: tuple[RecordArray, Float32Array, Record],
    results: tuple[Float32Array, Float32Array],
) -> None:
    """Apply `_bound_rows` to each cell, and then to the MV buses."""
    (unity, settled, firm), (relief, idle_var, bounds), supply = solutions, inputs, network.supply
    cells = range(supply.cell_start[tree], supply.cell_start[tree + 1] + 1)
    feeder_row = get_first_row(network, tree, cells.stop - 1) - network.feeder_bus_start[tree]
    for index, cell in enumerate(cells):
        if cell + 1 < cells.stop:
            first, stop = network.cell_bus_start[cell], network.cell_bus_start[cell + 1]
            for phase in range(len(bounds.values)):
                for half in range(2):
                    for kind in range(2):
                        solution = (firm if half else settled) if kind else unity
                        own_pu = _load_signed(solution.cells[index].shift_pu, phase, half, bounds)
                        store_vector(bounds.offsets, (2 * half + kind, phase), own_pu)
                if len(relief):
                    port_pu = relief[feeder_row + supply.port_buses[cell]].values
                    own_pu = load_vector(port_pu, (supply.port_phases[cell, phase],), own_pu)
                    add_vector(bounds.offsets, (3, phase), own_pu * -supply.ratio[cell])
        else:
            first = network.cell_bus_start[-1] + network.feeder_bus_start[tree]
            stop = network.cell_bus_start[-1] + network.feeder_bus_start[tree + 1]
            store_field(bounds.offsets, create_zeros(bounds.offsets))
        row = get_first_row(network, tree, cell)
        rows = unity.rows[row:], settled.rows[row:], firm.rows[row:]
        own_results = results[0][first:], results[1][first:]
        _bound_rows(rows, relief[row:], idle_var[first:stop], bounds, own_results)


@borrowing_kernel
def bound_corners(
    network: Network,
    trees: tuple[int, int],
    inputs: tuple[Homes, Model, AbsorptionTrees],
    memory: Memory,
    scratch: Scratch,
    results: tuple[Float32Array, Float32Array],
) -> None:
    """Write what the curves add to each voltage row, and each branch's largest reactive flow.

    `results` have shape (buses, P, 2). An MV tree in the range `trees` in which no curve acts
    writes none.
    """
    (homes, model, absorption), space, solutions = inputs, scratch.space, scratch.solutions
    for tree in range(trees[0], trees[1]):
        cells = range(network.supply.cell_start[tree], network.supply.cell_start[tree + 1])
        has_harm, has_stopping, has_firm = _list_devices(
            homes, cells, scratch.devices, space.device_start
        )
        if not (has_harm or has_stopping or has_firm):
            continue
        space.is_warm[:] = False
        firm_kind = (_FIRM if has_stopping else _SETTLED) if has_firm else _UNITY
        for kind in range(max(firm_kind, _SETTLED) + 1):
            for index, cell in enumerate(cells):
                unity = solutions[_UNITY].cells[index].terminal_pu
                own_pu = load_vector(memory.terminal_pu, (cell, kind % 2), unity)
                if kind != _UNITY:
                    own_pu = load_field(unity) + own_pu * np.float32(kind == _SETTLED)
                start_cell(solutions[kind].cells[index], own_pu)
            arrays = scratch.devices, memory.fractions
            _solve_corners(network, tree, model, kind, arrays, space, solutions[kind])
        for index, cell in enumerate(cells):
            unity_pu = load_field(solutions[_UNITY].cells[index].terminal_pu)
            settled_pu = load_field(solutions[_SETTLED].cells[index].terminal_pu)
            store_vector(memory.terminal_pu, (cell, _UNITY), unity_pu)
            store_vector(memory.terminal_pu, (cell, _SETTLED), settled_pu - unity_pu)
        devices = scratch.devices[: space.device_start[len(cells)]]
        if not _has_response(devices, memory.fractions, create_zeros(solutions[0].cells[0].lanes)):
            continue
        relief = scratch.absorption.rows[:0]
        if has_stopping:
            responses = scratch.devices, space.device_start, model.shares, memory.fractions
            sweep_absorption_relief(network, tree, absorption, responses, scratch.absorption)
            relief = scratch.absorption.rows
        compared = solutions[_UNITY], solutions[_SETTLED], solutions[firm_kind]
        _bound_tree(network, tree, compared, (relief, model.flow_var, scratch.bounds[0]), results)
