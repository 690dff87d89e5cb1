"""The worst corners of a box of limits, by AC power flow."""

from itertools import product
from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, PHASORS, ComplexArray, Float64Array, Int32Array
from cellvpp.envelopes.ac.power_flow import AcTree, compute_gradient, solve_power_flow
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.network import PHASE_SHARE, compute_load_effect, spread_worst_load_w
from cellvpp.grid.model import FIXED_ROW_COUNT, Forest

# Fractions of the way to the next corner. A rise is concave, so its maximum may be inside the box.
_STEPS: Final = (1.0, 1.0, 1.0, 1 / 2, 1 / 3, 0.0)
_MIN_GAIN_PU: Final = 3e-5


class Target(NamedTuple):
    direction: int  # EXPORT for the highest voltage, IMPORT for the lowest
    bus: int
    phase: int


class Corner(NamedTuple):
    deviation: float  # of the target's squared voltage; infinite if a power flow has no solution
    effect: ComplexArray  # (buses, P) the gradient of half the deviation, per watt and per var
    voltage_pu: Float64Array  # (buses, P)
    current_va: Float64Array  # (buses, P)


def find_largest_target(values: Float64Array) -> Target:
    """Return the index of the largest of `values`, of shape (2, buses, P)."""
    return Target(*map(int, np.unravel_index(values.argmax(), values.shape)))


class CornerSearch:
    """One tree. Voltages and currents are rotated so that every phase is real at no load."""

    def __init__(self, forest: Forest, tree: int, planning: Planning) -> None:
        buses = slice(*forest.bus_start[tree : tree + 2])
        homes = slice(*forest.connection_start[tree : tree + 2])
        self._planning = planning
        parent, phase_count = forest.parent[buses], forest.resistance_pu.shape[1]
        impedance_pu = forest.resistance_pu[buses] + 1j * forest.reactance_pu[buses]
        rotated_pu = impedance_pu * np.outer(PHASORS.conj(), PHASORS)[:phase_count, :phase_count]
        self._tree = AcTree(parent, rotated_pu)
        self._transposed = AcTree(parent, rotated_pu.transpose(0, 2, 1).copy())
        self._home_bus = forest.connection_bus[homes]
        self._home_share = PHASE_SHARE[forest.connection_phases[homes] - 1, :phase_count]
        self._fixed_power = np.zeros((FIXED_ROW_COUNT, len(parent), phase_count))
        if forest.fixed_power.size:
            self._fixed_power += forest.fixed_power[:, buses]

        # Starts at which each phase only exports or only imports. The first is full export.
        ones = np.ones((len(parent), phase_count), np.complex128)
        self.uniform_starts = [ones * signs for signs in product((1, -1), repeat=phase_count)]

    def find_worst_corner(
        self, limits_w: Int32Array, no_load_pu: float, target: Target, starts: list[ComplexArray]
    ) -> Corner:
        """Return the corner with the largest deviation at `target`.

        Large flows move a voltage by their square, so a box can have several local worst corners.
        The search begins at no injection, and at the corner that each effect in `starts` selects.
        """
        powers_va = [np.zeros_like(self.uniform_starts[0])]
        powers_va += [self._select_corner(limits_w, effect) for effect in starts]
        corners = [self._climb_gradient(limits_w, no_load_pu, target, each) for each in powers_va]
        return max(corners, key=lambda corner: corner.deviation)

    def estimate_worst_corner(
        self, limits_w: Int32Array, no_load_pu: float, target: Target
    ) -> Corner:
        """Return the local worst corner that one climb from full export reaches."""
        power_va = self._select_corner(limits_w, self.uniform_starts[0])
        return self._climb_gradient(limits_w, no_load_pu, target, power_va)

    def _climb_gradient(
        self, limits_w: Int32Array, no_load_pu: float, target: Target, power_va: ComplexArray
    ) -> Corner:
        """Select each corner by the signs of the gradient at the one before."""
        sign, node = 1.0 if target.direction == EXPORT else -1.0, target[1:]
        voltage_pu, flow_va = np.full_like(power_va, no_load_pu), np.empty_like(power_va)
        adjoint = np.empty_like(power_va)
        worst = Corner(-np.inf, power_va, np.abs(voltage_pu), np.zeros(power_va.shape))
        for step in _STEPS:
            if not solve_power_flow(self._tree, power_va, no_load_pu, voltage_pu, flow_va):
                return worst._replace(deviation=np.inf)
            gradient = np.zeros_like(voltage_pu)
            compute_gradient(self._transposed, power_va, voltage_pu, node, gradient, adjoint)
            deviation = sign * (abs(voltage_pu[node]) ** 2 - no_load_pu**2)
            if deviation > worst.deviation:
                worst = Corner(deviation, sign * gradient, np.abs(voltage_pu), np.abs(flow_va))
            change_va = self._select_corner(limits_w, sign * gradient) - power_va
            if sign * np.vdot(change_va, gradient).real < _MIN_GAIN_PU:
                break
            power_va = power_va + step * change_va
        return worst

    def _select_corner(self, limits_w: Int32Array, effect: ComplexArray) -> ComplexArray:
        """Return the injections P + jQ, (buses, P), that maximise Re(effect) P + Im(effect) Q."""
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
