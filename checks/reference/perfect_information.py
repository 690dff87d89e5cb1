"""The least curtailment of one transformer area, for a controller that knows every load.

It is a linear optimum on the no-load sensitivities, at unity power factor, with no margin.
"""

import numpy as np
from scipy.optimize import linprog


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
