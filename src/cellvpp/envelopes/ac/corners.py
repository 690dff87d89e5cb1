"""The worst corners of a box of limits, by AC power flow."""

from itertools import product
from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.ac.power_flow import AcTree, compute_gradient, solve_power_flow
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.network import PHASE_SHARE
from cellvpp.grid.model import (
    FIXED_GENERATION_VAR,
    FIXED_GENERATION_W,
    FIXED_LOAD_VAR,
    FIXED_LOAD_W,
    FIXED_ROW_COUNT,
    Forest,
)
from cellvpp.numerics.arrays import EXPORT, IMPORT, PHASORS, ComplexArray, Float64Array, Int32Array
from cellvpp.numerics.compiler import allocating_kernel, kernel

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


class CornerArrays(NamedTuple):
    """One tree with the bounds of its uncontrolled power, as the kernels take it."""

    tree: AcTree
    transposed: AcTree
    home_bus: Int32Array
    home_share: Float64Array  # (homes, P)
    fixed_power: Float64Array  # (FIXED_ROW_COUNT, buses, P)
    load_increment_w: Float64Array  # (homes,) what one more home adds to the load bound
    reactive_ratio: float


class CornerSearch:
    """One tree. Voltages and currents are rotated so that every phase is real at no load."""

    def __init__(self, forest: Forest, tree: int, planning: Planning) -> None:
        buses = slice(*forest.bus_start[tree : tree + 2])
        homes = slice(*forest.connection_start[tree : tree + 2])
        parent, phase_count = forest.parent[buses].copy(), forest.resistance_pu.shape[1]
        impedance_pu = forest.resistance_pu[buses] + 1j * forest.reactance_pu[buses]
        rotated_pu = impedance_pu * np.outer(PHASORS.conj(), PHASORS)[:phase_count, :phase_count]
        fixed_power = np.zeros((FIXED_ROW_COUNT, len(parent), phase_count))
        if forest.fixed_power.size:
            fixed_power += forest.fixed_power[:, buses]
        home_bus = forest.connection_bus[homes].copy()
        self.arrays = CornerArrays(
            AcTree(parent, rotated_pu),
            AcTree(parent, rotated_pu.transpose(0, 2, 1).copy()),
            home_bus,
            PHASE_SHARE[forest.connection_phases[homes] - 1, :phase_count].copy(),
            fixed_power,
            np.diff(planning.compute_load_bound_w(np.arange(len(home_bus) + 1))),
            planning.reactive_ratio,
        )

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
        limits_w = np.ascontiguousarray(limits_w)
        corners = [
            climb_gradient(self.arrays, limits_w, no_load_pu, target, start)
            for start in (np.zeros_like(self.uniform_starts[0]), *starts)
        ]
        return max(corners, key=lambda corner: corner.deviation)


@kernel
def climb_gradient(
    arrays: CornerArrays,
    limits_w: Int32Array,
    no_load_pu: float,
    target: Target,
    start: ComplexArray,
) -> Corner:
    """Select the first corner by the signs of `start`, and each other by the gradient before it."""
    sign, node = 1.0 if target.direction == EXPORT else -1.0, (target.bus, target.phase)
    power_va = _select_corner(arrays, limits_w, start)
    voltage_pu, current_va = np.full_like(start, no_load_pu), np.zeros_like(start)
    adjoint = np.empty_like(start)
    worst_deviation, worst = -np.inf, (start, voltage_pu.copy(), current_va.copy())
    for step in _STEPS:
        if not solve_power_flow(arrays.tree, power_va, no_load_pu, voltage_pu, current_va):
            worst_deviation = np.inf
            break
        effect = np.zeros_like(start)
        compute_gradient(arrays.transposed, power_va, voltage_pu, node, effect, adjoint)
        effect *= sign
        deviation = sign * (abs(complex(voltage_pu[node])) ** 2 - no_load_pu**2)
        if deviation > worst_deviation:
            worst_deviation, worst = deviation, (effect, voltage_pu.copy(), current_va.copy())
        next_va, gain_pu = _select_corner(arrays, limits_w, effect), 0.0
        for index in np.ndindex(power_va.shape):
            change_va = next_va[index] - power_va[index]
            gain_pu += complex(change_va.conjugate() * effect[index]).real
            power_va[index] += step * change_va
        if gain_pu < _MIN_GAIN_PU:
            break
    return Corner(
        worst_deviation, worst[0], _compute_magnitudes(worst[1]), _compute_magnitudes(worst[2])
    )


@allocating_kernel
def _compute_magnitudes(phasors: ComplexArray) -> Float64Array:
    """`np.abs` without its guard against overflow, which costs as much as a power flow."""
    magnitudes = np.empty(phasors.shape)
    for index in np.ndindex(phasors.shape):
        magnitudes[index] = np.sqrt(phasors[index].real ** 2 + phasors[index].imag ** 2)
    return magnitudes


@allocating_kernel
def _select_corner(
    arrays: CornerArrays, limits_w: Int32Array, effect: ComplexArray
) -> ComplexArray:
    """Return the injections P + jQ, (buses, P), that maximise Re(effect) P + Im(effect) Q.

    The load bound is concave, so homes take its increments in order of falling effect.
    """
    fixed, share, power_va = arrays.fixed_power, arrays.home_share, np.empty_like(effect)
    for bus, phase in np.ndindex(effect.shape):
        per_w, per_var = effect[bus, phase].real, effect[bus, phase].imag
        power_va[bus, phase] = complex(
            (per_w > 0) * fixed[FIXED_GENERATION_W, bus, phase]
            - (per_w < 0) * fixed[FIXED_LOAD_W, bus, phase],
            (per_var > 0) * fixed[FIXED_GENERATION_VAR, bus, phase]
            - (per_var < 0) * fixed[FIXED_LOAD_VAR, bus, phase],
        )
    per_load_va = np.empty(len(share), np.complex128)
    load_effect = np.empty(len(share))
    for home, bus in enumerate(arrays.home_bus):
        home_effect = 0j
        for phase in range(share.shape[1]):
            home_effect += effect[bus, phase] * share[home, phase]
        is_exporting, is_importing = home_effect.real > 0, home_effect.real < 0
        device_w = is_exporting * limits_w[EXPORT, home] - is_importing * limits_w[IMPORT, home]
        for phase in range(share.shape[1]):
            power_va[bus, phase] += device_w * share[home, phase]
        # The devices of an exporting home cancel its load, but not the load's reactive power.
        per_load_va[home] = -complex(1.0 * is_importing, arrays.reactive_ratio)
        load_effect[home] = (per_load_va[home].conjugate() * home_effect).real
    loaded_homes = np.flatnonzero(load_effect > 0)
    for rank, home in enumerate(loaded_homes[np.argsort(-load_effect[loaded_homes])]):
        load_va = per_load_va[home] * arrays.load_increment_w[rank]
        for phase in range(share.shape[1]):
            power_va[arrays.home_bus[home], phase] += load_va * share[home, phase]
    return power_va
