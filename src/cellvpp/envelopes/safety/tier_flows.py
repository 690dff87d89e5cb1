"""AC solutions of both tiers, for one case or for several at once."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.safety.flows import (
    CaseZeros,
    Phasors,
    allocate_phasors,
    allocate_scratch,
    clear_buses,
    count_scratch_rows,
    get_case_zeros,
    get_phase_count,
    set_source,
    solve_flows,
    solve_tree,
    sum_bus_powers,
)
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array, Int64Array
from cellvpp.numerics.compiler import inline_kernel, inner_kernel, kernel
from cellvpp.numerics.simd import (
    Vector,
    blend_pairs,
    compute_absolute,
    create_vector,
    get_largest_lane,
    load_vector,
    repeat_lanes,
    select_larger,
    select_smaller,
    store_vector,
)
from cellvpp.numerics.vectorisation import get_span

# A cell whose source moves this far changes its own voltage drops by about 0.1%.
MAX_DRIFT_PU: Final = 0.001


class Solution(NamedTuple):
    voltage_pu: Float32Array  # (LV buses, P)
    flow_va: Phasors
    feeder_voltage_pu: Float32Array
    feeder_flow_va: Phasors


class Cases(NamedTuple):
    """Arrays have shape (buses, P, cases), with all LV buses and then all MV buses."""

    voltage_pu: Float32Array
    flow_va: Phasors  # until a solution, the power that is injected at each LV bus

    @classmethod
    def allocate(cls, tiers: Tiers, case_count: int) -> "Cases":
        bus_count = len(tiers.cells.trees.branches) + len(tiers.feeders.trees.branches)
        flow_va = allocate_phasors(bus_count, tiers.cells.trees.phase_count, case_count)
        return cls(np.empty(flow_va.shape, np.float32), flow_va)

    def select_buses(self, buses: slice) -> "Cases":
        return Cases(self.voltage_pu[buses], self.flow_va[buses])


class Terminals(NamedTuple):
    """What lets a later solution skip a cell. Arrays have shape (cells, P, cases)."""

    injected_va: Phasors  # the sum of its injections
    source_pu: Float32Array  # that it was solved for
    voltage_pu: Float32Array  # at its LV source, by the newest solution of the feeders
    applied_pu: Float32Array  # the source voltage to which its buses' voltages refer

    @classmethod
    def allocate(cls, tiers: Tiers, case_count: int) -> "Terminals":
        shape = len(tiers.ratio), tiers.cells.trees.phase_count, case_count
        return cls(np.empty(shape, np.complex64), *np.empty((3, *shape), np.float32))


class Supply(NamedTuple):
    """How the MV trees supply their cells."""

    cell_start: Int32Array  # (MV trees + 1,)
    port_buses: Int64Array  # (cells,)
    port_phases: Int64Array  # (cells, P)
    ratio: Float32Array  # (cells,)
    source_pu: Float32Array  # (MV trees, P)
    rise_pu: Float32Array  # (MV buses, P) from taps and line charging
    offset_pu: Float32Array  # (cells, P)
    relief_va: Phasors  # (cells, P)


class TierSolver:
    """Solves the feeders, then the cells, and then the feeders with the cells' losses."""

    def __init__(
        self,
        tiers: Tiers,
        offset_pu: Float32Array | float,
        tap_pu: Float32Array | float,
        relief_va: Phasors | float = 0.0,
    ) -> None:
        """`offset_pu`, of shape (cells, P), corrects the currents. The voltages do not include it.

        `relief_va`, of shape (ports,), is exported at the MV side of the cells' transformers.
        """
        self._tiers, port_phases = tiers, tiers.port_nodes[1].astype(np.int64)
        self.supply = Supply(
            tiers.grid.mv.connection_start.astype(np.int32),
            tiers.port_buses.astype(np.int64),
            port_phases,
            tiers.ratio.astype(np.float32),
            tiers.source_pu.astype(np.float32),
            np.add(tiers.charging_pu, tap_pu, dtype=np.float32),
            np.full(port_phases.shape, offset_pu, np.float32),
            np.full(port_phases.size, relief_va, np.complex64).reshape(port_phases.shape),
        )

    def solve_cases(self, cases: Cases) -> None:
        """Solve `cases` in place."""
        terminals = Terminals.allocate(self._tiers, cases.flow_va.shape[2])
        self.solve_cells(cases, terminals, np.ones(len(self._tiers.ratio), np.bool_))
        self.shift_voltages(cases, terminals)

    def solve_cells(self, cases: Cases, terminals: Terminals, is_selected: BoolArray) -> BoolArray:
        """Solve the marked cells, which have new injections, and their MV trees.

        Return the other cells whose source has moved too far for their last solution. The LV
        voltages are complete only after `shift_voltages`.
        """
        trees = self._tiers.cells.trees, self._tiers.feeders.trees
        case_zeros = get_case_zeros(cases.flow_va.shape[2])
        return solve_substations(*trees, self.supply, is_selected, (cases, terminals), case_zeros)

    def shift_voltages(self, cases: Cases, terminals: Terminals) -> None:
        """Move each cell's voltages with its terminal's."""
        bus_start, case_zeros = (
            self._tiers.cells.trees.bus_start,
            get_case_zeros(cases.flow_va.shape[2]),
        )
        _shift_voltages(bus_start, terminals, cases.voltage_pu, case_zeros)

    def solve_case(self, injected_va: Phasors) -> tuple[Float32Array, Phasors]:
        """Return the voltages and flows of the homes' `injected_va`, with the buses of `Cases`."""
        cases, injected_va = Cases.allocate(self._tiers, 1), injected_va.astype("c8", copy=False)
        sum_bus_powers(self._tiers.cells.trees, np.ascontiguousarray(injected_va), cases.flow_va)
        self.solve_cases(cases)
        return cases.voltage_pu[..., 0], cases.flow_va[..., 0]


def estimate_taps_pu(
    tiers: Tiers, injected_va: Phasors, relief_va: Phasors | float = 0.0
) -> Float32Array | float:
    """Return what the regulators add to each MV bus once they have settled, (MV buses, P)."""
    if not len(tiers.regulation.buses):
        return 0.0
    port_w, port_var = tiers.sum_ports(np.stack([injected_va.real, injected_va.imag]))
    port_va = port_w + np.complex64(1j) * port_var + relief_va
    feeder_pu, flow_va = solve_flows(tiers.feeders.trees, port_va, tiers.source_pu)
    return tiers.regulation.compute_tap_rise_pu(feeder_pu + tiers.charging_pu, flow_va)


def solve_tiers(tiers: Tiers, injected_va: Phasors, offset_pu: Float32Array | float) -> Solution:
    """Solve one case of a `TierSolver`, with settled regulators."""
    solver = TierSolver(tiers, offset_pu, estimate_taps_pu(tiers, injected_va))
    (voltage_pu, flow_va), count = solver.solve_case(injected_va), len(tiers.cells.trees.branches)
    return Solution(voltage_pu[:count], flow_va[:count], voltage_pu[count:], flow_va[count:])


@inline_kernel
def clip_source(source_pu: Vector) -> Vector:
    """Keep an LV source finite after a collapse of its MV tree."""
    return select_smaller(select_larger(source_pu, 0.8), 1.2)


@kernel
def solve_substations(
    cells: Trees,
    feeders: Trees,
    supply: Supply,
    is_selected: BoolArray,
    solution: tuple[Cases, Terminals],
    case_zeros: CaseZeros,
) -> BoolArray:
    lanes, phase_count = create_vector(case_zeros), get_phase_count(cells)
    row_count = max(count_scratch_rows(cells), count_scratch_rows(feeders))
    shape, zeros = (row_count, phase_count + 0, len(lanes)), repeat_lanes(lanes)
    scratch = allocate_scratch(*shape), allocate_scratch(*shape)
    port_va = allocate_scratch(len(supply.ratio), phase_count + 0, len(lanes))
    (voltage_pu, flow_va), terminals = solution
    feeder = voltage_pu[len(cells.branches) :], flow_va[len(cells.branches) :]
    is_outdated = np.zeros(len(is_selected), np.bool_)
    for tree in range(len(supply.cell_start) - 1):
        tree_cells, has_selected = (
            range(supply.cell_start[tree], supply.cell_start[tree + 1]),
            False,
        )
        for cell in tree_cells:
            has_selected |= is_selected[cell]
            if is_selected[cell]:
                _sum_injections(cells, cell, flow_va, terminals.injected_va, zeros)
        if not has_selected and len(tree_cells):
            continue
        _solve_feeders(feeders, tree, supply, terminals.injected_va, feeder, scratch, lanes)
        for cell in tree_cells:
            for phase in range(phase_count):
                own_pu = _get_terminal_pu(supply, feeder[0], cell, phase, lanes)
                own_pu = clip_source(own_pu + supply.offset_pu[cell, phase])
                if is_selected[cell]:
                    store_vector(terminals.source_pu, (cell, phase), own_pu)
                    store_vector(terminals.applied_pu, (cell, phase), own_pu)
                    set_source(scratch, phase, own_pu)
                own_pu -= load_vector(terminals.source_pu, (cell, phase), lanes)
                is_outdated[cell] |= get_largest_lane(compute_absolute(own_pu)) > MAX_DRIFT_PU
            if is_selected[cell]:
                solve_tree(cells, cell + 0, flow_va, voltage_pu, scratch, zeros)
            for phase in range(phase_count):
                own_va = load_vector(flow_va, (cells.bus_start[cell], phase), zeros)
                store_vector(port_va, (cell, phase), own_va)
        _solve_feeders(feeders, tree, supply, port_va, feeder, scratch, lanes)
        for cell in tree_cells:
            for phase in range(phase_count):
                own_pu = _get_terminal_pu(supply, feeder[0], cell, phase, lanes)
                store_vector(terminals.voltage_pu, (cell, phase), own_pu)
    return is_outdated


@kernel
def _shift_voltages(
    bus_start: Int32Array, terminals: Terminals, voltage_pu: Float32Array, case_zeros: CaseZeros
) -> None:
    lanes = create_vector(case_zeros)
    for cell in range(len(bus_start) - 1):
        for phase in range(voltage_pu.shape[1]):
            terminal_pu = load_vector(terminals.voltage_pu, (cell, phase), lanes)
            shift_pu = terminal_pu - load_vector(terminals.applied_pu, (cell, phase), lanes)
            store_vector(terminals.applied_pu, (cell, phase), terminal_pu)
            for bus in get_span(bus_start, cell):
                store_vector(
                    voltage_pu,
                    (bus, phase),
                    load_vector(voltage_pu, (bus, phase), lanes) + shift_pu,
                )


@inline_kernel
def _sum_injections(
    cells: Trees, cell: int, bus_va: Phasors, sums_va: Phasors, zeros: Vector
) -> None:
    for phase in range(get_phase_count(cells)):
        total_va = zeros
        for bus in get_span(cells.bus_start, cell):
            total_va += load_vector(bus_va, (bus, phase), zeros)
        store_vector(sums_va, (cell, phase), total_va)


@inline_kernel
def _get_terminal_pu(
    supply: Supply, feeder_pu: Float32Array, cell: int, phase: int, lanes: Vector
) -> Vector:
    node = supply.port_buses[cell], supply.port_phases[cell, phase]
    return load_vector(feeder_pu, node, lanes) * supply.ratio[cell]


@inner_kernel
def _solve_feeders(
    feeders: Trees,
    tree: int,
    supply: Supply,
    port_va: Phasors,
    solution: tuple[Float32Array, Phasors],
    scratch: tuple[Phasors, Phasors],
    lanes: Vector,
) -> None:
    """Solve one MV tree whose cells export `port_va`, of shape (cells, P, cases)."""
    (voltage_pu, flow_va), zeros = solution, repeat_lanes(lanes)
    clear_buses(feeders, get_span(feeders.bus_start, tree), flow_va, zeros)
    for phase in range(get_phase_count(feeders)):
        set_source(scratch, phase, lanes + supply.source_pu[tree, phase])
        for cell in get_span(supply.cell_start, tree):
            node = supply.port_buses[cell], supply.port_phases[cell, phase]
            relief_va = supply.relief_va[cell, phase]
            own_va = blend_pairs(zeros + relief_va.real, zeros + relief_va.imag)
            own_va += load_vector(port_va, (cell, phase), zeros)
            store_vector(flow_va, node, load_vector(flow_va, node, zeros) + own_va)
    solve_tree(feeders, tree, flow_va, voltage_pu, scratch, zeros)
    for bus in get_span(feeders.bus_start, tree):
        for phase in range(get_phase_count(feeders)):
            own_pu = load_vector(voltage_pu, (bus, phase), lanes) + supply.rise_pu[bus, phase]
            store_vector(voltage_pu, (bus, phase), own_pu)
