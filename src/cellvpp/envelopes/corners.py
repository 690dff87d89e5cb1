"""The worst corners of a three-phase cell's box, by AC power flow."""

from typing import Final

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, Float64Array, Int32Array
from cellvpp.compiler import borrowing_kernel
from cellvpp.envelopes.network import PHASE_SHARE, PHASORS, compute_load_effect, spread_worst_load_w
from cellvpp.envelopes.paths import ComplexArray, trace_path
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.model import FIXED_ROW_COUNT, Forest

_LINEARISATION_COUNT: Final = 3
_MAX_SWEEP_COUNT: Final = 100
_TOLERANCE_PU: Final = 1e-6


class CornerSearch:
    """One cell. Voltages and currents are rotated so that every phase is real at no load."""

    def __init__(self, forest: Forest, cell: int, planning: Planning) -> None:
        buses = slice(*forest.bus_start[cell : cell + 2])
        homes = slice(*forest.connection_start[cell : cell + 2])
        self._planning = planning
        self._parent = forest.parent[buses]
        impedance_pu = forest.resistance_pu[buses] + 1j * forest.reactance_pu[buses]
        self._impedance_pu = impedance_pu * np.outer(PHASORS.conj(), PHASORS)
        self._home_bus = forest.connection_bus[homes]
        self._home_share = PHASE_SHARE[forest.connection_phases[homes] - 1]
        self._fixed_power = np.zeros((FIXED_ROW_COUNT, len(self._parent), 3))
        if forest.fixed_power.size:
            self._fixed_power += forest.fixed_power[:, buses]

    def find_worst_corner(
        self, limits_w: Int32Array, no_load_pu: float, direction: int, bus: int, phase: int
    ) -> tuple[float, Float64Array]:
        """Return the largest rise or drop of squared voltage at `bus`, and each branch's current.

        The deviation is infinite if the power flow has no solution. Signs of sensitivities change
        with the loading, so the corner is selected again at each solution.
        """
        sign = 1.0 if direction == EXPORT else -1.0
        path, junctions = trace_path(self._parent, bus)
        transfer_pu = np.cumsum(self._impedance_pu[path, phase], axis=0)[junctions]
        voltage_pu = np.full(transfer_pu.shape, no_load_pu, np.complex128)
        current_va = np.empty_like(voltage_pu)
        deviation, max_current_va = 0.0, np.zeros(len(voltage_pu))
        for _ in range(_LINEARISATION_COUNT):
            effect = sign * transfer_pu * np.conj(voltage_pu[bus, phase] / voltage_pu)
            power_va = self._select_corner(limits_w, effect)
            if not solve_power_flow(
                self._parent, self._impedance_pu, power_va, no_load_pu, voltage_pu, current_va
            ):
                return np.inf, max_current_va
            deviation = max(deviation, sign * (abs(voltage_pu[bus, phase]) ** 2 - no_load_pu**2))
            max_current_va = np.maximum(max_current_va, abs(current_va).max(axis=1))
        return deviation, max_current_va

    def _select_corner(self, limits_w: Int32Array, effect: ComplexArray) -> ComplexArray:
        """Return the injections P + jQ, (buses, 3), that maximise Re(effect) P + Im(effect) Q."""
        load_w, load_var, generation_w, generation_var = self._fixed_power
        power_va: ComplexArray = np.where(effect.real > 0, generation_w, -load_w).astype(complex)
        power_va += 1j * np.where(effect.imag > 0, generation_var, -load_var)
        home_effect = (effect[self._home_bus] * self._home_share).sum(axis=1)
        load_effect = compute_load_effect(-home_effect.real, -home_effect.imag, self._planning)
        home_load_w = spread_worst_load_w(load_effect, np.ones(len(load_effect)), self._planning)
        home_w = np.where(home_effect.real > 0, limits_w[EXPORT], -limits_w[IMPORT] - home_load_w)
        home_va = home_w - 1j * self._planning.reactive_ratio * home_load_w
        np.add.at(power_va, self._home_bus, home_va[:, None] * self._home_share)
        return power_va


@borrowing_kernel
def solve_power_flow(
    parent: Int32Array,
    impedance_pu: ComplexArray,
    power_va: ComplexArray,
    no_load_pu: float,
    voltage_pu: ComplexArray,
    current_va: ComplexArray,
) -> bool:
    """Iterate V = V_0 + Z conj(S / V) on `voltage_pu`, (buses, 3). Return whether it converged."""
    for _ in range(_MAX_SWEEP_COUNT):
        for bus, phase in np.ndindex(power_va.shape):
            current_va[bus, phase] = np.conj(power_va[bus, phase] / voltage_pu[bus, phase])
        for bus in range(len(parent) - 1, 0, -1):
            for phase in range(3):
                current_va[parent[bus], phase] += current_va[bus, phase]
        has_converged = True
        for bus, phase in np.ndindex(power_va.shape):
            new_pu = voltage_pu[parent[bus], phase] if bus else no_load_pu + 0j
            for other in range(3):
                new_pu += impedance_pu[bus, phase, other] * current_va[bus, other]
            change_pu = complex(new_pu - voltage_pu[bus, phase])
            has_converged &= abs(change_pu.real) + abs(change_pu.imag) < _TOLERANCE_PU
            voltage_pu[bus, phase] = new_pu
        if has_converged:
            return True
    return False
