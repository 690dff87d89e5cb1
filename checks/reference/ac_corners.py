"""The search for each bus's worst corner of a box of envelopes, in an AC power flow."""

from typing import NamedTuple

import numpy as np

PERTURBATION_W = 200.0
LOAD_ONLY_ALLOWANCE_PU = 0.002  # that devices may add where load alone is at a limit or beyond
SOLVER_TOLERANCE = 1e-6

# The points at which sensitivities are measured.
NO_LOAD, FULL_EXPORT, WORST_CORNER = range(3)


class Extremes(NamedTuple):
    voltage_min_pu: float
    voltage_max_pu: float
    max_loading: float


class SolvedCorner(NamedTuple):
    voltage_v: np.ndarray
    loading: np.ndarray
    load_va: np.ndarray  # (homes,) of load and devices together
    source_pu: float | None
    is_high: bool


class Harm(NamedTuple):
    """A linear model of each node's severity."""

    per_w: np.ndarray  # (nodes, homes) of device import
    load_va: np.ndarray  # (nodes, homes) the worst spread of uncontrolled load
    base_v: np.ndarray  # (nodes,) with that load and no device power


def find_extremes(solver, export_w, import_w, planning, max_corner_count=None, harm_cache=None):
    corners = solve_corners(solver, export_w, import_w, planning, max_corner_count, harm_cache)
    return summarise_solutions(corners, planning)


def solve_corners(solver, export_w, import_w, planning, max_corner_count=None, harm_cache=None):
    """Solve the worst corner of every low-voltage bus and phase.

    At a corner, each home is at one of its limits, and the uncontrolled load is spread as badly
    as its bound allows. `max_corner_count` keeps only the corners predicted to be worst.
    `harm_cache` is a dictionary that keeps each `Harm`, by point and side, for later calls.
    """
    solutions, harm_cache = [], {} if harm_cache is None else harm_cache
    for is_high in (False, True):
        search = CornerSearch(solver, export_w, import_w, planning, is_high)
        if solver.is_balanced:
            solutions += search.solve_balanced(max_corner_count)
            solutions += search.solve_partial_export(max_corner_count)
        else:
            solutions += search.solve_unbalanced(max_corner_count, harm_cache)
    return solutions


def summarise_solutions(solutions, planning):
    voltage_pu = np.array([each.voltage_v for each in solutions]) / planning.nominal_voltage_v
    max_loading = float(np.nanmax([each.loading for each in solutions]))
    return Extremes(float(np.nanmin(voltage_pu)), float(np.nanmax(voltage_pu)), max_loading)


def get_limits_w(study):
    limits_kw = [(each.export_limit_kw, each.import_limit_kw) for each in study.envelopes]
    return 1000 * np.array(limits_kw).T


def check_study(solver, study, max_corner_count=None):
    return find_extremes(solver, *get_limits_w(study), study.planning, max_corner_count)


def solve_file_load_corners(solver, export_w, import_w, planning, max_corner_count=None):
    """Solve the worst corners with each home at its load in the file, or at its export limit."""
    load_va = solver.file_load_va - solver.file_load_va.real.clip(max=0)
    low_va = np.where(export_w > 0, 1j * load_va.imag - export_w, load_va)
    high_va, solutions = load_va + import_w, []
    for is_high in (False, True):
        search = CornerSearch(solver, export_w, import_w, planning, is_high)
        corners_va = [low_va, high_va]
        if not solver.is_balanced and (low_va != high_va).any():
            sign = 1 if is_high else -1
            harm = sign * search.measure_sensitivities(load_va, 1)
            by_node_va = np.where(harm > 0, high_va, low_va)
            severity = sign * search.solve(load_va).voltage_v
            severity += (harm * (by_node_va - load_va).real).sum(axis=1)
            corners_va += list(by_node_va[np.argsort(-severity)[:max_corner_count]])
        solutions += map(search.solve, corners_va)
    return solutions


def measure_excess(solver, study, max_corner_count=None):
    """Return the extremes, and how far devices take a voltage or a loading beyond its limit.

    Where the study withholds capacity, each bus and phase may be as far beyond each limit as it is
    in its own worst corner with no device power, plus the allowance. So may each branch, with none.
    """
    planning, (export_w, import_w) = study.planning, get_limits_w(study)
    corners = solve_corners(solver, export_w, import_w, planning, max_corner_count)
    if any("or up to their load in the file" in note for note in study.notes):
        corners += solve_file_load_corners(solver, export_w, import_w, planning, max_corner_count)
    excess = np.max([compute_excess(corner, planning) for corner in corners], axis=0)
    if any(note.startswith("withheld") for note in study.notes):
        load_only = [
            compute_excess(remove_device_power(solver, each, import_w), planning)
            for each in corners
        ]
        is_voltage = np.arange(len(excess)) < 2 * len(corners[0].voltage_v)
        allowance = np.where(is_voltage, LOAD_ONLY_ALLOWANCE_PU, SOLVER_TOLERANCE)
        excess = subtract_load_only_excess(
            solver, planning, excess, np.max(load_only, 0), allowance
        )
    return summarise_solutions(corners, planning), np.nanmax(excess)


def subtract_load_only_excess(solver, planning, excess, load_only, allowance):
    """Subtract `load_only`, raised by the worst spread of load for each home still beyond it."""
    zero_w = np.zeros(len(solver.file_load_va))
    search, searched_homes = CornerSearch(solver, zero_w, zero_w, planning, is_high=False), set()
    while True:
        remaining = excess - (load_only + allowance).clip(0)
        if not solver.is_balanced or np.nanmax(remaining) <= 0:
            return remaining
        if (home := remaining[solver.home_nodes].argmax()) in searched_homes:
            return remaining
        searched_homes.add(home)
        corner = search.solve_worst_spread(home, search.solve(zero_w + 0j))
        load_only = np.maximum(load_only, compute_excess(corner, planning))


def remove_device_power(solver, corner, import_w):
    load_va = (corner.load_va.real - import_w).clip(0) + 1j * corner.load_va.imag
    if (load_va == corner.load_va).all():
        return corner
    return solver.solve(load_va, corner.source_pu, corner.is_high)


def compute_excess(solution, planning):
    """Return each node's undervoltage, each node's overvoltage, and each branch's overload."""
    voltage_pu = solution.voltage_v / planning.nominal_voltage_v
    excess_pu = planning.voltage_min_pu - voltage_pu, voltage_pu - planning.voltage_max_pu
    return np.append(excess_pu, solution.loading * planning.thermal_limits - 1)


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
        state = load_va, self._source_pu, self._is_high
        return SolvedCorner(*self._solver.solve(*state), *state)

    def solve_balanced(self, max_corner_count):
        """All sensitivities have one sign, so corners differ only in the spread of the load."""
        if self._is_high:
            return [self.solve(-self._export_w + 0j)]
        even_va = self._import_w + self._load_steps_w.mean() * self._load_direction
        solutions = [self.solve(even_va)]
        if np.ptp(self._load_steps_w) < 1:
            return solutions
        homes = np.argsort(solutions[0].voltage_v[self._solver.home_nodes])[:max_corner_count]
        return solutions + [self.solve_worst_spread(home, solutions[0]) for home in homes]

    def solve_worst_spread(self, home, point):
        """By reciprocity, the homes that `home` affects most at `point` also affect it most."""
        perturbed_va = point.load_va + PERTURBATION_W * (np.arange(len(point.load_va)) == home)
        harm = (point.voltage_v - self.solve(perturbed_va).voltage_v)[self._solver.home_nodes]
        return self.solve(self._import_w + self._spread_load_va(harm))

    def solve_partial_export(self, max_corner_count):
        """Under heavy export, distant homes lower a voltage through their reactive losses."""
        nodes, export_va = self._solver.home_nodes, -self._export_w + 0j
        import_va = self._import_w + self._load_steps_w.mean() * self._load_direction
        solutions = [self.solve(export_va)]
        export_v = solutions[0].voltage_v[nodes]
        severity = export_v if self._is_high else -self.solve(import_va).voltage_v[nodes]
        for _ in range(max_corner_count or len(nodes)):
            is_worst = np.arange(len(nodes)) == np.argmax(severity)
            harm = export_v - self.solve(export_va + PERTURBATION_W * is_worst).voltage_v[nodes]
            is_near = harm >= 0
            if is_near.all():
                break
            near_va, fractions = export_va, (0.0, 0.5)
            if not self._is_high:
                near_va, fractions = self._import_w + self._spread_load_va(harm), (1.0,)
            solutions += [
                self.solve(np.where(is_near, near_va, each * export_va)) for each in fractions
            ]
            severity = np.where(is_near, -np.inf, severity)
            if np.isinf(severity).all():
                break
        return solutions

    def solve_unbalanced(self, max_corner_count, harm_cache):
        """Select corners by AC sensitivities at no load, full export and the worst corner."""
        corners, solutions = [], []
        for point in (NO_LOAD, FULL_EXPORT, WORST_CORNER):
            key = point, self._is_high
            if key not in harm_cache:
                severities = [np.nanmax(self._sign * each.voltage_v) for each in solutions]
                harm_cache[key] = self.measure_harm(
                    corners[np.argmax(severities)]
                    if point == WORST_CORNER
                    else -self._export_w * (point == FULL_EXPORT) + 0j
                )
            corners += self._list_corners(harm_cache[key])[:max_corner_count]
            solutions += map(self.solve, corners[len(solutions) :])
        return solutions

    def measure_sensitivities(self, point_va, direction):
        """Return volts per watt of load in `direction`, shape (nodes, homes)."""
        steps_va = PERTURBATION_W * direction * np.eye(len(point_va))
        voltages_v = np.array([self.solve(point_va + step_va).voltage_v for step_va in steps_va])
        return (voltages_v - self.solve(point_va).voltage_v).T / PERTURBATION_W

    def measure_harm(self, point_va):
        per_w, per_var = (
            self._sign * self.measure_sensitivities(point_va, each) for each in (1, 1j)
        )
        # An export limit bounds net export, so devices may cancel a load's watts, but not its var.
        per_load_w = np.maximum(per_w, 0) + self._load_direction.imag * per_var
        load_va = np.array([self._spread_load_va(harm) for harm in per_load_w])
        base_v = self._sign * self.solve(point_va).voltage_v + (per_load_w * load_va.real).sum(1)
        return Harm(per_w, load_va, base_v - per_w @ point_va.real - per_var @ point_va.imag)

    def _list_corners(self, harm):
        """Return the distinct worst corners of all nodes, the most severe first."""
        device_w = np.where(harm.per_w > 0, self._import_w, -self._export_w)
        severity = harm.base_v + (harm.per_w * device_w).sum(axis=1)
        corners = device_w + harm.load_va - harm.load_va.real * (harm.per_w <= 0)
        corners = corners[np.argsort(-severity)]
        return list({corner.round().tobytes(): corner for corner in corners}.values())

    def _spread_load_va(self, harm):
        rank = np.argsort(np.argsort(-harm, kind="stable"))
        return self._load_steps_w[rank] * (harm > 0) * self._load_direction
