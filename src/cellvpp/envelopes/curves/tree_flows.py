"""The AC solution of one MV tree with its cells, for many cases that stay in the cache.

It has the equations and tolerances of `tier_flows`. Each case is a lane, and a phasor has its two
parts in separate vectors. A *row* is a bus of the tree: its LV buses, and then its MV buses.

Invariant: a solution ends only when each cell was solved within `MAX_DRIFT_PU` of the source that
the newest solution of the MV tree gives it, and each fraction is within `FRACTION_TOLERANCE` of its
curve there, or else after `MAX_ITERATION_COUNT`. So the start values only change the cost.
"""

from functools import cache
from itertools import pairwise
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.envelopes.curves.inverters import FIRST_STEP, FRACTION_TOLERANCE, Curve, adapt_step
from cellvpp.envelopes.curves.settling import compute_feeder_phase_shares
from cellvpp.envelopes.safety.flows import MAX_SWEEP_COUNT, MIN_SQUARED_PU, SWEEP_TOLERANCE_PU
from cellvpp.envelopes.safety.network import RecordArray
from cellvpp.envelopes.safety.sweeps import add_vector
from cellvpp.envelopes.safety.tier_flows import MAX_DRIFT_PU, Supply, clip_source
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array
from cellvpp.numerics.compiler import inline_kernel, inner_kernel
from cellvpp.numerics.simd import (
    Vector,
    compute_absolute,
    compute_root,
    create_zeros,
    get_largest_lane,
    load_vector,
    multiply_add,
    prefetch_element,
    select_larger,
    store_vector,
)

_CACHE_LINE_BYTES: Final = 64
_HOMES_PER_STEP: Final = 30_000  # whose solutions take a few milliseconds
_MAX_WARM_SWEEP_COUNT: Final = 6  # a slower solution is near a collapse, so the next starts flat
_MAX_LOCAL_SOLUTION_COUNT: Final = 8
_PREFETCH_BUS_COUNT: Final = 64
_SHARE_LEVEL_COUNT: Final = 7  # a home has a whole number of sixths of its power on an MV phase
# For each phase set: its only phase, or 3.
ONLY_PHASE: Final = np.array([0, 1, 3, 2, 3, 3, 3], np.uint8)
_STEP, _ERROR = range(2)

Record = Any


class Network(NamedTuple):
    cell_branches: RecordArray
    cell_bus_start: Int32Array
    feeder_branches: RecordArray
    feeder_bus_start: Int32Array
    supply: Supply

    @classmethod
    def from_tiers(cls, tiers: Tiers, supply: Supply) -> "Network":
        cells, feeders = tiers.cells.trees, tiers.feeders.trees
        return cls(cells.branches, cells.bus_start, feeders.branches, feeders.bus_start, supply)


class Sizes(NamedTuple):
    """The largest counts of any MV tree, and of any one LV or MV tree in it."""

    row_count: int
    cell_count: int
    home_count: int
    bus_count: int
    cell_home_count: int

    @classmethod
    def from_tiers(cls, tiers: Tiers) -> "Sizes":
        cells, cell_start = tiers.cells.trees, tiers.grid.mv.connection_start
        feeder_counts = np.diff(tiers.feeders.trees.bus_start)
        counts = (
            np.diff(cells.bus_start[cell_start]) + feeder_counts,
            np.diff(cell_start),
            np.diff(cells.connection_start[cell_start]),
            np.append(np.diff(cells.bus_start), feeder_counts),
            np.diff(cells.connection_start),
        )
        return cls._make(int(each.max()) for each in counts)


class _Dtypes(NamedTuple):
    phasors: np.dtype[Any]
    row: np.dtype[Any]
    cell: np.dtype[Any]


@cache
def _get_dtypes(phase_count: int, lane_count: int) -> _Dtypes:
    def list_fields(*names: str) -> list[Any]:
        return [(name, np.float32, (phase_count, lane_count)) for name in names]

    cell = list_fields(
        "source_pu",  # that it was solved for
        "terminal_pu",  # at its LV source, by the newest solution of the MV tree
        "shift_pu",  # the difference of those two
        "compared_pu",  # the terminal's voltage at its last comparison with the curve
        "port_w",
        "port_var",
    )
    cell += [
        ("allowed_shift_pu", np.float32),  # from `compared_pu`, within which it stays settled
        ("step_count", np.uint32),
        ("lanes", np.float32, (lane_count,)),  # only a template
        ("padding", np.float32, (lane_count - 2,)),
    ]
    row = list_fields("magnitude_pu", "flow_var", "flow_w")
    return _Dtypes(*map(np.dtype, (list_fields("real_part", "imaginary_part"), row, cell)))


def allocate_aligned(shape: tuple[int, ...], dtype: Any, *, is_zero: bool = False) -> NDArray[Any]:
    """Return an array that starts at a cache line."""
    size = int(np.prod(shape)) * np.dtype(dtype).itemsize
    buffer = (np.zeros if is_zero else np.empty)(size + _CACHE_LINE_BYTES, np.uint8)
    start = -buffer.ctypes.data % _CACHE_LINE_BYTES
    return np.asarray(buffer[start : start + size].view(dtype).reshape(shape))


class Solution(NamedTuple):
    """An LV row's voltage is its `magnitude_pu` plus its cell's `shift_pu`."""

    rows: RecordArray
    cells: RecordArray

    @classmethod
    def allocate(cls, sizes: Sizes, phase_count: int, lane_count: int) -> "Solution":
        dtypes = _get_dtypes(phase_count, lane_count)
        return cls(
            allocate_aligned((sizes.row_count,), dtypes.row),
            allocate_aligned((sizes.cell_count,), dtypes.cell),
        )


class Space(NamedTuple):
    """Scratch arrays for any one MV tree."""

    voltage_pu: RecordArray  # (rows,) from which the next solution starts
    is_warm: BoolArray  # (cells + 1,) `voltage_pu` is valid in a cell and, last, in the MV tree
    power_va: RecordArray  # injected at the buses of one LV or MV tree
    current: RecordArray  # of those buses' branches; the last element has the source's voltage
    errors: Float32Array  # (devices of one cell, fractions)
    steps: Float32Array  # (devices, 2, fractions) the last step, and the error that it reduced
    device_start: Int32Array  # (cells + 1,)

    @classmethod
    def allocate(
        cls, sizes: Sizes, phase_count: int, lane_count: int, fraction_count: int
    ) -> "Space":
        phasors = _get_dtypes(phase_count, lane_count).phasors
        return cls(
            allocate_aligned((sizes.row_count,), phasors),
            np.empty(sizes.cell_count + 1, np.bool_),
            allocate_aligned((sizes.bus_count,), phasors),
            allocate_aligned((sizes.bus_count + 1,), phasors),
            allocate_aligned((sizes.cell_home_count, fraction_count), np.float32),
            allocate_aligned((sizes.home_count, 2, fraction_count), np.float32),
            np.empty(sizes.cell_count + 1, np.int32),
        )


def list_tree_steps(tiers: Tiers) -> list[tuple[int, int]]:
    """Return ranges of MV trees that have about `_HOMES_PER_STEP` homes each."""
    home_start = tiers.cells.trees.connection_start[tiers.grid.mv.connection_start]
    starts = np.unique(home_start[:-1] // _HOMES_PER_STEP, return_index=True)[1]
    return list(pairwise([*starts.tolist(), len(home_start) - 1]))


def index_feeder_shares(tiers: Tiers) -> tuple[NDArray[np.uint16], Float32Array]:
    """Return each home's row in a table of the parts of its power by MV phase, and that table."""
    shares, steps = compute_feeder_phase_shares(tiers), _SHARE_LEVEL_COUNT - 1
    scales = _SHARE_LEVEL_COUNT ** np.arange(len(shares))
    table = np.arange(_SHARE_LEVEL_COUNT * scales[-1])[:, None] // scales % _SHARE_LEVEL_COUNT
    keys = np.rint((steps * scales).astype(np.float32) @ shares).astype(np.uint16)
    return keys, (table / steps).astype(np.float32)


@inline_kernel
def load_field(field: Float32Array) -> Vector:
    """Return all of a record's array field as one vector."""
    return load_vector(field, (0,), field)


@inline_kernel
def store_field(field: Float32Array, vector: Vector) -> None:
    store_vector(field, (0,), vector)


@inline_kernel
def get_first_row(network: Network, tree: int, cell: int) -> int:
    """Return the row of a cell's first bus. The cell after the tree's last gives its MV root's."""
    starts = network.cell_bus_start
    return int(starts[cell] - starts[network.supply.cell_start[tree]])


@inline_kernel
def _sum_currents(
    branches: RecordArray, first_bus: Any, voltage_pu: RecordArray, space: Space
) -> None:
    """Set `space.current` to the sums of conj(S / V) below each of `branches`."""
    power_va, current = space.power_va, space.current
    for index in range(np.uint64(0), np.uint64(len(branches))):
        own, power = voltage_pu[index], power_va[index]
        real, imaginary = load_field(own.real_part), load_field(own.imaginary_part)
        inverse = 1 / select_larger(multiply_add(real, real, imaginary * imaginary), MIN_SQUARED_PU)
        active, reactive = load_field(power.real_part), load_field(power.imaginary_part)
        real_part = multiply_add(active, real, reactive * imaginary)
        imaginary_part = multiply_add(-1 * reactive, real, active * imaginary)
        store_field(current[index].real_part, real_part * inverse)
        store_field(current[index].imaginary_part, imaginary_part * inverse)
    for bus in range(len(branches) - 1, 0, -1):
        own = current[np.uint64(bus)]
        above = current[np.uint32(branches[np.uint64(bus)].parent - first_bus)]
        add_vector(above.real_part, (0,), load_field(own.real_part))
        add_vector(above.imaginary_part, (0,), load_field(own.imaginary_part))


@inline_kernel
def _update_voltages(
    branches: RecordArray, first_bus: Any, voltage_pu: RecordArray, space: Space, lanes: Vector
) -> Any:
    """Set V = V_parent + Z I, and return the square of the largest change."""
    current, changes = space.current, lanes
    for index in range(np.uint64(0), np.uint64(len(branches))):
        branch, own, flow = branches[index], voltage_pu[index], current[index]
        prefetch_element(branches, np.int64(index) + _PREFETCH_BUS_COUNT)
        above = voltage_pu[np.uint32(branch.parent - first_bus)] if index else current[-1]
        phase_count, largest = len(branch.impedance_pu), lanes
        for phase in range(phase_count):
            real = imaginary = lanes
            for other in range(phase_count):
                per_unit = branch.impedance_pu[other, phase]
                active = load_vector(flow.real_part, (other,), lanes)
                reactive = load_vector(flow.imaginary_part, (other,), lanes)
                real = multiply_add(active, per_unit.real, real)
                real = multiply_add(-1 * reactive, per_unit.imag, real)
                imaginary = multiply_add(active, per_unit.imag, imaginary)
                imaginary = multiply_add(reactive, per_unit.real, imaginary)
            real += load_vector(above.real_part, (phase,), lanes)
            imaginary += load_vector(above.imaginary_part, (phase,), lanes)
            real_change = real - load_vector(own.real_part, (phase,), lanes)
            change = imaginary - load_vector(own.imaginary_part, (phase,), lanes)
            largest = select_larger(
                multiply_add(change, change, real_change * real_change), largest
            )
            store_vector(own.real_part, (phase,), real)
            store_vector(own.imaginary_part, (phase,), imaginary)
        changes = select_larger(largest, changes)
    return get_largest_lane(changes)


@inner_kernel
def _solve_buses(
    branches: RecordArray,
    first_bus: Any,
    results: tuple[RecordArray, RecordArray],
    space: Space,
    warm_index: int,
    lanes: Vector,
) -> Any:
    """Solve the tree of `branches` for `space.power_va`, and return how far any voltage moved.

    `results` has its voltages and its rows. The source's voltage is in `space.current`.
    """
    (voltage_pu, rows), source = results, space.current[-1]
    indices, zeros = range(np.uint64(0), np.uint64(len(branches))), create_zeros(source.real_part)
    store_field(source.imaginary_part, zeros)
    sweep_count, moved_pu = 0, np.float32(0 if space.is_warm[warm_index] else np.inf)
    if not space.is_warm[warm_index]:
        for index in indices:
            store_field(voltage_pu[index].real_part, load_field(source.real_part))
            store_field(voltage_pu[index].imaginary_part, zeros)
    while sweep_count < MAX_SWEEP_COUNT:
        _sum_currents(branches, first_bus, voltage_pu, space)
        change_pu = np.sqrt(_update_voltages(branches, first_bus, voltage_pu, space, lanes))
        sweep_count, moved_pu = sweep_count + 1, moved_pu + change_pu
        if change_pu < SWEEP_TOLERANCE_PU:
            break
    space.is_warm[warm_index] = sweep_count <= _MAX_WARM_SWEEP_COUNT
    for index in indices:
        own = voltage_pu[index]
        real, imaginary = load_field(own.real_part), load_field(own.imaginary_part)
        squared_pu = multiply_add(real, real, imaginary * imaginary)
        store_field(rows[index].magnitude_pu, compute_root(squared_pu))
    return moved_pu


@inner_kernel
def _store_flows(
    branches: RecordArray,
    first_bus: Any,
    results: tuple[RecordArray, RecordArray],
    current: RecordArray,
    has_active_flows: bool,
) -> None:
    """Write the flows of the newest `_solve_buses`. The first row always gets its active flow."""
    voltage_pu, rows = results
    for index in range(np.uint64(0), np.uint64(len(branches))):
        above = voltage_pu[np.uint32(branches[index].parent - first_bus)] if index else current[-1]
        real, imaginary = load_field(above.real_part), load_field(above.imaginary_part)
        flow, row = current[index], rows[index]
        active, reactive = load_field(flow.real_part), load_field(flow.imaginary_part)
        store_field(row.flow_var, multiply_add(-1 * real, reactive, imaginary * active))
        if has_active_flows or not index:
            store_field(row.flow_w, multiply_add(real, active, imaginary * reactive))


@inline_kernel
def _compute_source_pu(supply: Supply, cell: int, own: Record, phase: int) -> Vector:
    terminal_pu = load_vector(own.terminal_pu, (phase,), own.lanes)
    return clip_source(terminal_pu + supply.offset_pu[cell, phase])


@inline_kernel
def has_drifted(supply: Supply, cell: int, own: Record) -> bool:
    """Return whether a cell's source has moved too far for its last solution."""
    largest_pu = create_zeros(own.lanes)
    for phase in range(len(own.source_pu)):
        moved_pu = _compute_source_pu(supply, cell, own, phase)
        moved_pu -= load_vector(own.source_pu, (phase,), largest_pu)
        largest_pu = select_larger(compute_absolute(moved_pu), largest_pu)
    return bool(get_largest_lane(largest_pu) > MAX_DRIFT_PU)


@inline_kernel
def solve_cell(network: Network, tree: int, cell: int, space: Space, solution: Solution) -> None:
    """Solve a cell for `space.power_va`, at its newest terminal voltage."""
    index, row = cell - network.supply.cell_start[tree], get_first_row(network, tree, cell)
    own, first_bus = solution.cells[index], np.int64(network.cell_bus_start[cell])
    branches = network.cell_branches[first_bus : network.cell_bus_start[cell + 1]]
    previous_pu, lanes = load_field(own.source_pu), create_zeros(own.lanes)
    for phase in range(len(own.source_pu)):
        store_vector(own.source_pu, (phase,), _compute_source_pu(network.supply, cell, own, phase))
    source_pu, results = load_field(own.source_pu), (space.voltage_pu[row:], solution.rows[row:])
    store_field(space.current[-1].real_part, source_pu)
    store_field(own.shift_pu, load_field(own.terminal_pu) - source_pu)
    own.allowed_shift_pu -= _solve_buses(branches, first_bus, results, space, index + 0, lanes)
    own.allowed_shift_pu -= get_largest_lane(compute_absolute(source_pu - previous_pu))


@inline_kernel
def finish_cell(
    network: Network, tree: int, cell: int, space: Space, solution: Solution, has_active_flows: bool
) -> None:
    """Write a cell's flows. No other solution may come between its last `solve_cell` and this."""
    index, row = cell - network.supply.cell_start[tree], get_first_row(network, tree, cell)
    own, first_bus = solution.cells[index], np.int64(network.cell_bus_start[cell])
    branches = network.cell_branches[first_bus : network.cell_bus_start[cell + 1]]
    results = space.voltage_pu[row:], solution.rows[row:]
    _store_flows(branches, first_bus, results, space.current, has_active_flows)
    store_field(own.port_w, load_field(solution.rows[row].flow_w))
    store_field(own.port_var, load_field(solution.rows[row].flow_var))


@inline_kernel
def start_cell(cell: Record, terminal_pu: Vector) -> None:
    """Begin a solution from a prediction of the cell's `terminal_pu`."""
    for field in (cell.terminal_pu, cell.source_pu, cell.compared_pu):
        store_field(field, terminal_pu)
    cell.allowed_shift_pu, cell.step_count = -1, 0


@inline_kernel
def begin_visit(cell: Record, iteration: int) -> int:
    """Return how often a cell may be solved before the next solution of its MV tree.

    The first iteration settles it while it is in the cache. Later ones take one step, so that the
    steps also shrink if the cells oscillate together.
    """
    if iteration == 1:
        cell.step_count = min(cell.step_count, 1)
    return 1 if iteration else _MAX_LOCAL_SOLUTION_COUNT


@inner_kernel
def solve_feeder(network: Network, tree: int, space: Space, solution: Solution) -> None:
    """Solve the MV buses for the cells' newest flows, and set each cell's `terminal_pu`."""
    supply, first_bus = network.supply, np.int64(network.feeder_bus_start[tree])
    branches = network.feeder_branches[first_bus : network.feeder_bus_start[tree + 1]]
    cells, source = range(supply.cell_start[tree], supply.cell_start[tree + 1]), space.current[-1]
    row, lanes = get_first_row(network, tree, cells.stop), create_zeros(solution.cells[0].lanes)
    phases, rows = range(len(source.real_part)), solution.rows[row:]
    for bus in range(len(branches)):
        store_field(space.power_va[bus].real_part, create_zeros(source.real_part))
        store_field(space.power_va[bus].imaginary_part, create_zeros(source.real_part))
    for index, cell in enumerate(cells):
        own, power = solution.cells[index], space.power_va[supply.port_buses[cell] - first_bus]
        for phase in phases:
            node, relief_va = (supply.port_phases[cell, phase],), supply.relief_va[cell, phase]
            own_var = load_vector(own.port_var, (phase,), lanes) + relief_va.imag
            own_w = load_vector(own.port_w, (phase,), lanes) + relief_va.real
            add_vector(power.real_part, node, own_w)
            add_vector(power.imaginary_part, node, own_var)
    for phase in phases:
        store_vector(source.real_part, (phase,), lanes + supply.source_pu[tree, phase])
    results = space.voltage_pu[row:], rows
    _solve_buses(branches, first_bus, results, space, len(space.is_warm) - 1, lanes)
    _store_flows(branches, first_bus, results, space.current, len(rows) > 0)
    for bus in range(len(branches)):
        for phase in phases:
            rise_pu = supply.rise_pu[first_bus + bus, phase]
            add_vector(rows[bus].magnitude_pu, (phase,), lanes + rise_pu)
    for index, cell in enumerate(cells):
        port_pu = rows[supply.port_buses[cell] - first_bus].magnitude_pu
        own = solution.cells[index]
        for phase in phases:
            own_pu = load_vector(port_pu, (supply.port_phases[cell, phase],), lanes)
            store_vector(own.terminal_pu, (phase,), own_pu * supply.ratio[cell])
        store_field(own.shift_pu, load_field(own.terminal_pu) - load_field(own.source_pu))


@inline_kernel
def needs_comparison(cell: Record) -> bool:
    """Return whether a cell's voltages have moved so far that a fraction may be off its curve."""
    largest_pu = create_zeros(cell.lanes)
    for phase in range(len(cell.terminal_pu)):
        moved_pu = load_vector(cell.terminal_pu, (phase,), largest_pu)
        moved_pu -= load_vector(cell.compared_pu, (phase,), largest_pu)
        largest_pu = select_larger(compute_absolute(moved_pu), largest_pu)
    return not get_largest_lane(largest_pu) <= cell.allowed_shift_pu


@inline_kernel
def step_fractions(
    curve: Curve,
    cell: Record,
    devices: RecordArray,
    arrays: tuple[Float32Array, Float32Array, Float32Array],
    largest_errors: Vector,
) -> bool:
    """Move the fractions of a cell's `devices` toward the curve, and return whether they moved.

    `arrays` has the homes' fractions, and the devices' part of `Space.errors` and `Space.steps`.
    """
    (fractions, errors, steps), zeros = arrays, create_zeros(largest_errors)
    slack = FRACTION_TOLERANCE - get_largest_lane(largest_errors)
    cell.allowed_shift_pu = slack / curve.largest_slope
    store_field(cell.compared_pu, load_field(cell.terminal_pu))
    if slack > 0:
        return False
    step_count, indices = cell.step_count, range(np.uint64(0), np.uint64(len(devices)))
    cell.step_count += 1
    if not step_count:  # most first errors are those of single homes, which a full step removes
        for index in indices:
            add_vector(fractions, (devices[index].home,), load_vector(errors, (index,), zeros))
        cell.allowed_shift_pu = FRACTION_TOLERANCE / curve.largest_slope
        return True
    for index in indices:
        error, step = load_vector(errors, (index,), zeros), zeros + FIRST_STEP
        if step_count > 1:
            step = load_vector(steps, (index, _STEP), zeros)
            step = adapt_step(step, error, load_vector(steps, (index, _ERROR), zeros))
        store_vector(steps, (index, _STEP), step)
        store_vector(steps, (index, _ERROR), error)
        add_vector(fractions, (devices[index].home,), step * error)
    return True
