"""AC power flow of one tree, and the exact gradient of one of its voltages.

Phasors are rotated so that every phase is real at no load. Arrays have shape (buses, P).
"""

from typing import Any, Final, NamedTuple

import numpy as np

from cellvpp.numerics.arrays import ComplexArray, Int32Array
from cellvpp.numerics.compiler import borrowing_kernel, inner_kernel

_MAX_SWEEP_COUNT: Final = 100
_TOLERANCE_PU: Final = 2e-6
_GRADIENT_SWEEP_COUNT: Final = 4  # each shrinks the error by about the voltage deviation in pu


class AcTree(NamedTuple):
    parent: Int32Array
    impedance_pu: ComplexArray  # (buses, P, P)


@borrowing_kernel
def solve_power_flow(
    tree: AcTree,
    power_va: ComplexArray,
    no_load_pu: float,
    voltage_pu: ComplexArray,
    current_va: ComplexArray,
) -> bool:
    """Iterate V = V_0 + Z conj(S / V) on `voltage_pu`. Return whether it converged."""
    for _ in range(_MAX_SWEEP_COUNT):
        for bus, phase in np.ndindex(power_va.shape):
            current_va[bus, phase] = np.conj(
                power_va[bus, phase] * _compute_reciprocal(voltage_pu[bus, phase])
            )
        if sweep_tree(tree, no_load_pu, current_va, voltage_pu):
            return True
    return False


@borrowing_kernel
def compute_gradient(
    transposed: AcTree,
    power_va: ComplexArray,
    voltage_pu: ComplexArray,
    node: tuple[int, int],
    gradient: ComplexArray,
    adjoint: ComplexArray,
) -> None:
    """Set `gradient`, which must be zero, so that |V[node]|^2 / 2 rises by Re(gradient conj(dS)).

    It is Z^T a / conj(V), where the adjoint a = conj(V[node]) e_node - conj(Z^T a) S / V^2.
    """
    for _ in range(_GRADIENT_SWEEP_COUNT):
        for bus, phase in np.ndindex(power_va.shape):
            inverse = _compute_reciprocal(voltage_pu[bus, phase])
            admittance = power_va[bus, phase] * inverse * inverse
            adjoint[bus, phase] = -np.conj(gradient[bus, phase]) * admittance
        adjoint[node] += np.conj(voltage_pu[node])
        sweep_tree(transposed, 0.0, adjoint, gradient)
    for bus, phase in np.ndindex(power_va.shape):
        gradient[bus, phase] *= np.conj(_compute_reciprocal(voltage_pu[bus, phase]))


@inner_kernel
def _compute_reciprocal(value: Any) -> Any:
    return value.conjugate() * (1.0 / (value.real**2 + value.imag**2))


@inner_kernel
def sweep_tree(
    tree: AcTree, source_pu: float, current_va: ComplexArray, voltage_pu: ComplexArray
) -> bool:
    """Sum injections into branch currents, apply Ohm's law, and return whether no voltage moved."""
    parent, impedance_pu = tree
    phase_count = voltage_pu.shape[1]
    for bus in range(len(parent) - 1, 0, -1):
        for phase in range(phase_count):
            current_va[parent[bus], phase] += current_va[bus, phase]
    has_converged = True
    for bus in range(len(parent)):
        for phase in range(phase_count):
            new_pu = voltage_pu[parent[bus], phase] if bus else source_pu + 0j
            for other in range(phase_count):
                new_pu += impedance_pu[bus, phase, other] * current_va[bus, other]
            change_pu = complex(new_pu - voltage_pu[bus, phase])
            has_converged &= abs(change_pu.real) + abs(change_pu.imag) < _TOLERANCE_PU
            voltage_pu[bus, phase] = new_pu
    return has_converged
