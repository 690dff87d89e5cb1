"""The least curtailment of a transformer area or a feeder, for a controller that knows every load.

It is a linear optimum on the no-load sensitivities, at unity power factor, with no margin.
"""

import numpy as np
from scipy import sparse
from scipy.optimize import linprog

from cellvpp.audit.power_flow import PowerFlow
from cellvpp.grid.importers.network import compute_sequence_impedances
from cellvpp.grid.selection import select_tree


class DenseNetwork:
    """A three-phase grid of one cell with single-phase homes, as matrices. Power is in kW."""

    def __init__(self, grid):
        lv, mv = grid.lv, grid.mv
        phasors = np.exp(-2j * np.pi / 3 * np.arange(3))
        impedance_pu = 1000 * (lv.resistance_pu + 1j * lv.reactance_pu)
        impedance_pu = impedance_pu * np.outer(phasors.conj(), phasors)
        is_on_path = np.eye(len(lv.parent))
        for bus in range(1, len(lv.parent)):
            is_on_path[bus] += is_on_path[lv.parent[bus]]
        self.phase = np.log2(lv.connection_phases).astype(int)
        is_below = is_on_path[lv.connection_bus].T  # (buses, homes)
        by_branch = is_below[:, None] * impedance_pu[..., self.phase]
        feeder_pu = 1000 * (mv.resistance_pu + 1j * mv.reactance_pu)[:, 0, 0].sum() / 3
        # Rows are nodes: three per bus.
        self.impedance_pu = np.tensordot(is_on_path, by_branch, 1).reshape(-1, len(self.phase))
        self.impedance_pu += feeder_pu * lv.voltage_ratio[0] ** 2
        self.home_nodes = 3 * lv.connection_bus + self.phase
        self.no_load_pu = float(
            grid.source_voltage_pu[0] * mv.voltage_ratio[0] * lv.voltage_ratio[0]
        )
        is_carried = is_below[:, None] * (np.arange(3)[:, None] == self.phase)
        self.is_carried = is_carried.reshape(-1, len(self.phase))
        self.rating_kw = lv.rating_va.repeat(3) * self.no_load_pu / 1000

    def solve_voltages_pu(self, export_kva):
        """Return every node's voltage magnitude, by AC power flow."""
        voltage_pu, home_rows = self.no_load_pu, self.impedance_pu[self.home_nodes]
        for _ in range(8):
            voltage_pu = self.no_load_pu + home_rows @ np.conj(export_kva / voltage_pu)
        return abs(self.no_load_pu + self.impedance_pu @ np.conj(export_kva / voltage_pu))

    def compute_best_output_kw(self, available_kw, load_kva, planning):
        rows, limits, _ = self.list_constraints(load_kva, planning)
        may_bind = rows.clip(0) @ available_kw > limits
        bounds = np.c_[0 * available_kw, available_kw]
        return -linprog(-np.ones(len(bounds)), rows[may_bind], limits[may_bind], bounds=bounds).fun

    def list_constraints(self, load_kva, planning):
        """Return `rows @ output_kw <= limits`, and which rows are voltages."""
        sensitivity = self.impedance_pu / self.no_load_pu
        voltage_pu = self.no_load_pu - (sensitivity @ load_kva.conj()).real
        rows, limits = sensitivity.real, (planning.voltage_max_pu - voltage_pu).clip(0)
        if planning.thermal_limits:
            rows = np.vstack([rows, self.is_carried])
            limits = np.r_[limits, self.rating_kw + self.is_carried @ load_kva.real]
        return rows, limits, np.arange(len(limits)) < len(voltage_pu)


def compute_optimal_output_kw(grid, available_kw, load_alone, planning):
    """Return the most solar power that one three-phase feeder admits, beside `load_alone`."""
    load_kva = -(load_alone.active_w + 1j * load_alone.reactive_var) / 1000
    if grid.cell_count == 1:
        return DenseNetwork(grid).compute_best_output_kw(available_kw, load_kva, planning)
    flow = PowerFlow(grid)
    solution = flow.solve_feeders(load_alone, range(1))
    terminal_pu = abs(solution.mv.voltage_pu).reshape(-1, 3).mean(axis=1)[grid.mv.connection_bus]
    home_start = grid.lv.connection_start
    constraints = []
    for cell, no_load_pu in enumerate(terminal_pu * flow.tapped.lv.voltage_ratio):
        ideal = grid.mv._replace(resistance_pu=np.zeros((1, 3, 3)), reactance_pu=0)
        network = DenseNetwork(grid._replace(mv=ideal, lv=select_tree(grid.lv, cell)))
        network.no_load_pu = no_load_pu
        constraints.append(
            network.list_constraints(load_kva[slice(*home_start[cell : cell + 2])], planning)
        )
        is_kept = ~constraints[-1][2]
        is_kept[network.home_nodes] = True
        constraints[-1] = [part[is_kept] for part in constraints[-1]]
    rows, limits, is_voltage = zip(*constraints, strict=True)

    # The variables are the homes' output, the cells' totals and the rise of their no-load voltages.
    identity = sparse.eye(grid.cell_count)
    totals = sparse.block_diag([np.ones((1, count)) for count in np.diff(home_start)])
    rises = sparse.block_diag([1.0 * mask[:, None] for mask in is_voltage])
    coupling = grid.lv.voltage_ratio[:, None] * compute_terminal_sensitivities(grid)
    matrix = sparse.block_array(
        [
            [sparse.block_diag(rows), None, rises],
            [totals, -identity, None],
            [None, coupling, -identity],
        ]
    )
    upper = np.r_[*limits, np.zeros(2 * grid.cell_count)]
    bounds = [(0, power_kw) for power_kw in available_kw] + [(0, None)] * (2 * grid.cell_count)
    cost = -1.0 * (np.arange(len(bounds)) < grid.home_count)
    return -linprog(cost, 1000 * matrix, 1000 * upper, bounds=bounds, method="highs-ipm").fun


def compute_terminal_sensitivities(grid):
    """Return the rise of each terminal, in pu per kW of each cell. A regulator holds its bus."""
    mv = grid.mv
    is_regulated = np.resize(grid.regulators.tap_step, len(mv.parent)) != 0
    is_on_path, is_in_zone = np.eye(len(mv.parent), dtype=bool), np.diag(~is_regulated)
    for bus in range(1, len(mv.parent)):
        is_on_path[bus] |= is_on_path[mv.parent[bus]]
        is_in_zone[bus] |= is_in_zone[mv.parent[bus]] & ~is_regulated[bus]
    impedance_pu = compute_sequence_impedances(mv.resistance_pu + 1j * mv.reactance_pu)[:, 1]
    return (is_in_zone[mv.connection_bus] * 1000 * impedance_pu.real / 3) @ is_on_path[
        mv.connection_bus
    ].T
