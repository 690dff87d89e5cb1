"""The AC state at which volt-var curves settle, for given active powers.

Arrays of rows have all LV buses and then all MV buses. A *fraction* is an inverter's exported var
over its rating. Reactive power has priority within that rating.
"""

from collections.abc import Generator
from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.curves.inverters import (
    Devices,
    Inverters,
    Iteration,
    inject_power,
    update_fractions,
)
from cellvpp.envelopes.safety.estimation import State
from cellvpp.envelopes.safety.flows import SINGLE_SHARE, Phasors, get_case_zeros, sum_bus_powers
from cellvpp.envelopes.safety.network import get_connection_buses
from cellvpp.envelopes.safety.tier_flows import (
    Cases,
    Supply,
    Terminals,
    TierSolver,
    estimate_taps_pu,
)
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Float32Array

MAX_ITERATION_COUNT: Final = 30
_LARGE_STEP_FRACTION: Final = 0.5  # of the cells, above which an iteration is two steps
# N is the middle of its bounds, but at most this far below the upper one. The lower one includes
# assumed load, under which no curve would act.
_MAX_UNCERTAINTY_PU: Final = 0.01


class Flow(NamedTuple):
    """Arrays have shape (buses, P)."""

    voltage_pu: Float32Array
    flow_va: Phasors


class IdleSolution(NamedTuple):
    """The model of the uncontrolled power alone."""

    supply: Supply
    injected_va: Phasors  # (LV buses, P)
    offset_pu: Float32Array  # (buses, P) by which N is above the model
    flow_var: Float32Array  # (buses, P)


def compute_idle_pu(tiers: Tiers, state: State) -> Float32Array:
    """Return N at every bus, in shape (buses, P)."""
    room_pu = np.vstack([state.cells.voltage_room_pu, state.feeders.voltage_room_pu])
    highest_pu = tiers.planning.voltage_max_pu - room_pu[..., EXPORT]
    lowest_pu = tiers.planning.voltage_min_pu + room_pu[..., IMPORT]
    return np.asarray(highest_pu - ((highest_pu - lowest_pu) / 2).clip(max=_MAX_UNCERTAINTY_PU))


class CurveSolver:
    """Adds device power to one state of the uncontrolled power."""

    def __init__(
        self,
        tiers: Tiers,
        uncontrolled_va: Phasors,
        idle_pu: Float32Array | None = None,
        source_sign: int = 0,
        relief_va: Phasors | float = 0.0,
    ) -> None:
        """`idle_pu` is N at every bus. Without it, each source is at one end of its band."""
        self.tiers, trees = tiers, tiers.cells.trees
        self._home_buses = get_connection_buses(tiers.cells.forest)
        self._base_va = np.empty((len(trees.branches), trees.phase_count, 1), np.complex64)
        sum_bus_powers(trees, np.ascontiguousarray(uncontrolled_va, np.complex64), self._base_va)
        tap_pu = estimate_taps_pu(tiers, uncontrolled_va, relief_va)
        self._solver = TierSolver(tiers, 0.0, tap_pu, relief_va)
        model_pu = self._solve_base().voltage_pu
        if idle_pu is None:
            source_pu = source_sign * tiers.source_error_pu[:, None].repeat(trees.phase_count, 1)
            cell_pu = trees.expand_to_buses(tiers.refer_to_cells(source_pu))
            idle_pu = model_pu + np.vstack([cell_pu, source_pu])
        roots = trees.bus_start[:-1]
        self._solver = TierSolver(tiers, idle_pu[roots] - model_pu[roots], tap_pu, relief_va)
        idle = self._solve_base()
        self.idle = idle._replace(voltage_pu=idle_pu)
        # By which N is above the model.
        self.offset_pu: Float32Array = np.subtract(idle_pu, idle.voltage_pu, dtype=np.float32)

    @classmethod
    def from_state(cls, tiers: Tiers, state: State) -> "CurveSolver":
        return cls(tiers, state.uncontrolled_va, compute_idle_pu(tiers, state))

    def describe_idle_solution(self) -> IdleSolution:
        flow_var = np.ascontiguousarray(self.idle.flow_va.imag)
        return IdleSolution(self._solver.supply, self._base_va[..., 0], self.offset_pu, flow_var)

    def select_devices(self, is_selected: BoolArray, case_count: int) -> Devices:
        """Return the marked homes, with a `power_va` that the caller must fill."""
        homes, tiers = np.flatnonzero(is_selected), self.tiers
        cell_start = homes.searchsorted(tiers.cells.trees.connection_start).astype(np.int32)
        return Devices(
            homes,
            self._home_buses[homes].astype(np.uint32),
            cell_start,
            np.empty((len(homes), case_count), np.complex64),
        )

    def solve_flow(self, device_va: Phasors) -> Flow:
        """Solve one case with no curves."""
        if not device_va.any():
            return self.idle
        zeros = np.zeros((len(device_va), 1), np.float32)
        return self._get_flow(self.solve_responses(device_va, zeros[:, 0], zeros))

    def solve_responses(
        self, device_va: Phasors, rating_va: Float32Array, fractions: Float32Array
    ) -> Cases:
        """Solve a case for each column of `fractions`. The voltages lack `offset_pu`."""
        devices = self._select_homes(device_va, rating_va, fractions.shape[1])
        return self.solve_cases(devices, rating_va, fractions)

    def settle_curves(
        self, device_va: Phasors, rating_va: Float32Array, fractions: Float32Array, margin_pu: float
    ) -> Generator[None, None, Flow]:
        """Apply `settle_cases` to one case, whose arrays have shape (homes,)."""
        devices = self._select_homes(device_va, rating_va, 1)
        cases = yield from self.settle_cases(devices, rating_va, fractions[:, None], margin_pu)
        return self._get_flow(cases)

    def solve_cases(
        self, devices: Devices, rating_va: Float32Array, fractions: Float32Array
    ) -> Cases:
        """`fractions` has shape (homes, cases). The voltages lack `offset_pu`."""
        cases = Cases.allocate(self.tiers, fractions.shape[1])
        is_selected = np.ones(len(self.tiers.ratio), np.bool_)
        self._inject_power((devices, rating_va, fractions), is_selected, cases)
        self._solver.solve_cases(cases)
        return cases

    def settle_cases(
        self,
        devices: Devices,
        rating_va: Float32Array,
        fractions: Float32Array,
        margin_pu: float = 0.0,
    ) -> Generator[None, None, Cases]:
        """Iterate `fractions` in place, in each cell until all of its cases have settled.

        `rating_va` is zero for a home with no curve. Each curve acts as if its voltage were
        `margin_pu` further from its deadband.
        """
        tiers, inverters, case_count = (
            self.tiers,
            (devices, rating_va, fractions),
            fractions.shape[1],
        )
        cases, terminals = Cases.allocate(tiers, case_count), Terminals.allocate(tiers, case_count)
        iteration = Iteration.start(tiers.planning.volt_var, margin_pu, devices, terminals)
        is_selected = np.ones(len(tiers.ratio), np.bool_)
        for _ in range(MAX_ITERATION_COUNT):
            yield
            self._inject_power(inverters, is_selected, cases)
            is_outdated = self._solver.solve_cells(cases, terminals, is_selected)
            if is_selected.mean() > _LARGE_STEP_FRACTION:
                yield
            is_selected = is_outdated | update_fractions(
                tiers.cells.trees,
                inverters,
                (cases.voltage_pu, self.offset_pu, terminals),
                iteration,
                is_selected,
                get_case_zeros(case_count),
            )
            if not is_selected.any():
                break
        self._solver.shift_voltages(cases, terminals)
        return cases

    def _select_homes(
        self, device_va: Phasors, rating_va: Float32Array, case_count: int
    ) -> Devices:
        """Give each case the power `device_va`."""
        devices = self.select_devices((rating_va > 0) | (device_va != 0), case_count)
        power_va = device_va.take(devices.homes).astype(np.complex64, copy=False)
        return devices._replace(power_va=power_va.repeat(case_count).reshape(-1, case_count))

    def _get_flow(self, cases: Cases) -> Flow:
        return Flow(cases.voltage_pu[..., 0] + self.offset_pu, cases.flow_va[..., 0])

    def _solve_base(self) -> Flow:
        cases = Cases.allocate(self.tiers, 1)
        cases.flow_va[: len(self._base_va)] = self._base_va
        self._solver.solve_cases(cases)
        return Flow(cases.voltage_pu[..., 0], cases.flow_va[..., 0])

    def _inject_power(self, inverters: Inverters, is_selected: BoolArray, cases: Cases) -> None:
        trees, case_zeros = self.tiers.cells.trees, get_case_zeros(cases.flow_va.shape[2])
        inject_power(trees, inverters, self._base_va, is_selected, cases.flow_va, case_zeros)


def compute_feeder_phase_shares(tiers: Tiers) -> Float32Array:
    """Return the part of each home's power on each MV phase, of shape (P, homes)."""
    trees, (_, port_phases) = tiers.cells.trees, tiers.port_nodes
    on_phase = port_phases[:, None] == np.arange(trees.phase_count)[:, None]  # (cells, MV, LV)
    by_set = on_phase.astype(np.float32) @ SINGLE_SHARE[:, : trees.phase_count].T
    keys = trees.expand_to_connections(
        np.arange(0, len(by_set) * len(SINGLE_SHARE), len(SINGLE_SHARE))
    )
    by_key = by_set.transpose(1, 0, 2).reshape(trees.phase_count, -1)
    return np.asarray(by_key.take(keys + trees.connection_set, axis=1))


def list_corner_shares(tiers: Tiers) -> Float32Array:
    """Return each home's position from its import limit, 0, to its export limit, 1, by corner.

    A corner has some MV phases exporting and the others importing, so one phase exports alone in
    three of the eight. The result has shape (2**P, homes).
    """
    return list_exporting_phases(tiers) @ compute_feeder_phase_shares(tiers)


def list_exporting_phases(tiers: Tiers) -> Float32Array:
    """Return 1 for the MV phases that export in each corner, and else 0, in shape (2**P, P)."""
    phase_count = tiers.cells.trees.phase_count
    return (np.arange(2**phase_count)[:, None] >> np.arange(phase_count) & 1).astype(np.float32)
