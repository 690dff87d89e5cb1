"""One linear program over a whole balanced feeder: the reference for the hierarchy.

The program has every home, LV bus and MV bus of the feeder, with no curves, budgets or bands. Its
limits are the hierarchy's: the same defaults, ratings and loss margins. The margins depend on the
solution, so they are measured at each solution and the program is solved again.
"""

import numpy as np
from scipy import sparse
from scipy.optimize import linprog
from scipy.sparse.linalg import spsolve_triangular

from cellvpp.envelopes.safety.extremes import compute_extremes
from cellvpp.model.build.assembly import build_models
from cellvpp.numerics.arrays import EXPORT, IMPORT

ROUND_COUNT = 5
POWER_UNIT_W = 1e3
DEVIATION_UNIT = 1e-4  # of squared voltage; keeps the coefficients above the solver's threshold


def solve_central_lp(grid, planning, demand, feeder, models=None):
    """Return the limits of the homes of `feeder` with the largest totals, of shape (2, homes).

    Each lies between the home's default and max(default, request). `demand` covers all of `grid`,
    `feeder` is a local index, and `models` saves the call of `build_models(grid, planning)`.
    """
    feeder_model, cell_model = models or build_models(grid, planning)
    tree = JoinedTree(grid, feeder, feeder_model, cell_model)
    floor_w = cell_model.default_limits_w[:, tree.homes]
    ceiling_w = np.maximum(floor_w, demand.request_w[:, tree.homes])
    limits_w = floor_w.astype(float)
    for round_index in range(ROUND_COUNT):
        capacities = tree.measure_capacities(limits_w)
        solution_w = np.array(
            [
                tree.program.solve(floor_w[direction], ceiling_w[direction], *capacities[direction])
                for direction in (EXPORT, IMPORT)
            ]
        )
        # Margins alternate around their fixed point, so later steps are damped.
        limits_w += (0.8 if round_index else 1.0) * (solution_w - limits_w)
    return limits_w


class TreeProgram:
    """Maximises the total limit on one tree. Its columns are limits, flows and deviations."""

    def __init__(self, parent, resistance_pu, home_bus):
        bus_count, self.home_count = len(parent), len(home_bus)
        children = np.flatnonzero(parent >= 0)
        self._difference = sparse.eye_array(bus_count, format="csr") - sparse.csr_array(
            (np.ones(len(children)), (children, parent[children])), shape=(bus_count, bus_count)
        )
        self._incidence = sparse.csr_array(
            (np.ones(self.home_count), (home_bus, np.arange(self.home_count))),
            shape=(bus_count, self.home_count),
        )
        self._sensitivity = 2 * resistance_pu.astype(float)
        scaled = sparse.diags_array(self._sensitivity * POWER_UNIT_W / DEVIATION_UNIT)
        self.matrix = sparse.block_array(
            [[-self._incidence, self._difference.T, None], [None, -scaled, self._difference]]
        ).tocsc()
        self.costs = -1.0 * (np.arange(self.matrix.shape[1]) < self.home_count)

    def apply(self, limits_w):
        """Return the flow on each branch and the deviation of each bus's squared voltage."""
        flow_w = spsolve_triangular(self._difference.T, self._incidence @ limits_w, lower=False)
        return flow_w, spsolve_triangular(self._difference, self._sensitivity * flow_w)

    def build_bounds(self, floor_w, ceiling_w, max_flow_w, max_deviation):
        """Return the lower and the upper bound of every column. The floors are always feasible."""
        min_flow_w, min_deviation = self.apply(floor_w + 1e-3)
        upper = np.concatenate(
            [
                ceiling_w / POWER_UNIT_W,
                np.maximum(max_flow_w, min_flow_w) / POWER_UNIT_W,
                np.maximum(max_deviation, min_deviation) / DEVIATION_UNIT,
            ]
        )
        return np.pad(floor_w / POWER_UNIT_W, (0, 2 * len(max_flow_w))), upper

    def solve(self, floor_w, ceiling_w, max_flow_w, max_deviation):
        bounds = np.column_stack(self.build_bounds(floor_w, ceiling_w, max_flow_w, max_deviation))
        zeros = np.zeros(self.matrix.shape[0])
        result = linprog(self.costs, A_eq=self.matrix, b_eq=zeros, bounds=bounds, method="highs")
        if not result.success:
            raise RuntimeError(f"HiGHS failed: {result.message}")
        return POWER_UNIT_W * result.x[: self.home_count]


class JoinedTree:
    """A feeder's MV buses followed by its cells' LV buses, with voltages on the MV base."""

    def __init__(self, grid, feeder, feeder_model, cell_model):
        mv, lv = grid.mv, grid.lv
        if lv.resistance_pu.shape[1] > 1:
            raise ValueError("the central LP needs a balanced grid")
        self._feeder, self._mv, self._lv = feeder, feeder_model.arrays, cell_model.arrays
        self._cells = range(*mv.connection_start[feeder : feeder + 2])
        self.homes = slice(*lv.connection_start[[self._cells.start, self._cells.stop]])
        buses = slice(*mv.bus_start[feeder : feeder + 2])
        trees, home_buses = [list_branches(mv, buses, mv.parent[buses], 1.0)], []
        for cell in self._cells:
            buses, root = slice(*lv.bus_start[cell : cell + 2]), sum(len(tree[0]) for tree in trees)
            parent = np.append(mv.connection_bus[cell], root + lv.parent[buses][1:])
            trees.append(list_branches(lv, buses, parent, lv.voltage_ratio[cell]))
            home_buses.append(
                root + lv.connection_bus[slice(*lv.connection_start[cell : cell + 2])]
            )
        columns = map(np.concatenate, zip(*trees, strict=True))
        self.parent, self.impedance_pu, self.rating_va, self.voltage_ratio = columns
        self.home_bus = np.concatenate(home_buses)
        self.program = TreeProgram(self.parent, self.impedance_pu.real, self.home_bus)

    def measure_capacities(self, limits_w):
        """Return, per direction, the linear flows and deviations at which the limits bind."""
        flow_slack_w, voltage_slack = map(np.hstack, zip(*self._list_slacks(limits_w), strict=True))
        return [
            (flow_w + flow_slack_w[direction], deviation + voltage_slack[direction])
            for direction, (flow_w, deviation) in enumerate(map(self.program.apply, limits_w))
        ]

    def _list_slacks(self, limits_w):
        mv, lv = self._mv.network, self._lv.network
        all_limits_w = np.zeros_like(self._lv.default_limits_w)
        all_limits_w[:, self.homes] = limits_w
        budgets_w = np.add.reduceat(all_limits_w, lv.connection_start[:-1], axis=1, dtype=np.int32)
        source_pu = np.sqrt(abs(self._mv.source_squares[:, self._feeder]))
        mv_extremes = compute_extremes(mv, self._feeder, budgets_w, source_pu)
        yield compute_slack(mv, self._feeder, mv_extremes, 1.0)
        for cell in self._cells:
            squared_ratio = self._lv.squared_ratio[cell]
            terminal_pu = mv_extremes.voltage_pu[:, mv.connection_bus[cell], 0]
            extremes = compute_extremes(lv, cell, all_limits_w, terminal_pu * squared_ratio**0.5)
            yield compute_slack(lv, cell, extremes, squared_ratio)


def list_branches(forest, buses, parent, ratio):
    impedance_pu = (
        forest.resistance_pu[buses, 0, 0] + 1j * forest.reactance_pu[buses, 0, 0]
    ) / ratio**2
    return parent, impedance_pu, forest.rating_va[buses], np.full(len(parent), ratio)


def compute_slack(network, index, extremes, squared_ratio):
    """Return one tree's unused watts and unused squared voltage, each of shape (2, buses)."""
    rating_va = network.branches["rating_va"][slice(*network.bus_start[index : index + 2])]
    highest, lowest = extremes.voltage_pu[..., 0] ** 2
    voltage_slack = np.array([network.max_squared_pu - highest, lowest - network.min_squared_pu])
    return (1 - extremes.loading[..., 0]) * rating_va, voltage_slack / squared_ratio
