"""The search for each bus's worst corner of a box of envelopes, in an AC power flow."""

from typing import NamedTuple

import numpy as np

PERTURBATION_W = 200.0


class Extremes(NamedTuple):
    voltage_min_pu: float
    voltage_max_pu: float
    max_loading: float


def find_extremes(solver, export_w, import_w, planning, max_corner_count=None):
    """Return the extremes over the worst corner of every low-voltage bus and phase.

    At a corner, each home is at one of its limits, and the uncontrolled load is spread as badly
    as its bound allows. `max_corner_count` keeps only the corners predicted to be worst.
    """
    solutions = []
    for is_high in (False, True):
        search = CornerSearch(solver, export_w, import_w, planning, is_high)
        solve = search.solve_balanced if solver.is_balanced else search.solve_unbalanced
        solutions += solve(max_corner_count)
    voltage_pu = np.array([each.voltage_v for each in solutions]) / planning.nominal_voltage_v
    max_loading = max(each.max_loading for each in solutions)
    return Extremes(float(np.nanmin(voltage_pu)), float(np.nanmax(voltage_pu)), max_loading)


def check_study(solver, study, max_corner_count=None):
    limits_kw = [(each.export_limit_kw, each.import_limit_kw) for each in study.envelopes]
    return find_extremes(solver, *1000 * np.array(limits_kw).T, study.planning, max_corner_count)


class CornerSearch:
    """One side of the search. Severity is the voltage on the high side, else its negative."""

    def __init__(self, solver, export_w, import_w, planning, is_high):
        self._solver, self._is_high = solver, is_high
        self._export_w, self._import_w = export_w, import_w
        self._source_pu = planning.source_voltage_pu and planning.source_voltage_pu[is_high]
        self._sign = 1 if is_high else -1
        self._load_direction = 1 + 1j * planning.reactive_ratio
        # The k-th most harmful home adds bound(k) - bound(k - 1), so any n homes keep to bound(n).
        self._load_steps_w = np.diff(planning.compute_load_bound_w(np.arange(len(export_w) + 1)))

    def solve(self, load_va):
        return self._solver.solve(load_va, self._source_pu, self._is_high)

    def solve_balanced(self, max_corner_count):
        """All sensitivities have one sign, so corners differ only in the spread of the load."""
        if self._is_high:
            return [self.solve(-self._export_w + 0j)]
        even_va = self._import_w + self._load_steps_w.mean() * self._load_direction
        solutions = [self.solve(even_va)]
        if np.ptp(self._load_steps_w) < 1:
            return solutions
        nodes = self._solver.home_nodes
        even_v = solutions[0].voltage_v[nodes]
        for home in np.argsort(even_v)[:max_corner_count]:
            # By reciprocity, the homes that this home affects most also affect it most.
            perturbed_va = even_va + PERTURBATION_W * (np.arange(len(nodes)) == home)
            harm = even_v - self.solve(perturbed_va).voltage_v[nodes]
            solutions.append(self.solve(self._import_w + self._spread_load_va(harm)))
        return solutions

    def solve_unbalanced(self, max_corner_count):
        """Select corners by AC sensitivities at no load, then again at the worst corner found."""
        point_va = np.zeros(len(self._export_w), complex)
        solutions = []
        for _ in range(2):
            corners = self._list_corners(point_va)[:max_corner_count]
            batch = [self.solve(corner) for corner in corners]
            point_va = corners[np.argmax([(self._sign * each.voltage_v).max() for each in batch])]
            solutions += batch
        return solutions

    def measure_sensitivities(self, point_va, direction):
        """Return volts per watt of load in `direction`, shape (nodes, homes)."""
        steps_va = PERTURBATION_W * direction * np.eye(len(point_va))
        voltages_v = np.array([self.solve(point_va + step_va).voltage_v for step_va in steps_va])
        return (voltages_v - self.solve(point_va).voltage_v).T / PERTURBATION_W

    def measure_harm(self, point_va):
        """Return severity per watt of device import and of load, and each node's worst load."""
        device_harm = self._sign * self.measure_sensitivities(point_va, 1)
        load_harm = self._sign * self.measure_sensitivities(point_va, self._load_direction)
        load_va = np.array([self._spread_load_va(harm) for harm in load_harm])
        return device_harm, load_harm, load_va

    def _list_corners(self, point_va):
        """Return the distinct worst corners of all nodes, the most severe first."""
        device_harm, load_harm, load_va = self.measure_harm(point_va)
        device_w = np.where(device_harm > 0, self._import_w, -self._export_w)
        severity = (device_harm * device_w + load_harm * load_va.real).sum(axis=1)
        corners = (device_w + load_va)[np.argsort(-severity)]
        return list({corner.round().tobytes(): corner for corner in corners}.values())

    def _spread_load_va(self, harm):
        rank = np.argsort(np.argsort(-harm, kind="stable"))
        return self._load_steps_w[rank] * (harm > 0) * self._load_direction
