"""The losses below a distribution transformer that has no cell, which its feeder must supply.

Invariant: the losses are those of the area's largest power, at the lower of the planning limit and
the voltage that this power causes. A loop counts as open, which only lengthens its paths.
"""

from typing import Final

import numpy as np

from cellvpp.grid.importers.voltage_limits import Area
from cellvpp.numerics.arrays import ComplexArray, Float64Array

# A constant power has no operating point below about half of the no-load voltage.
_COLLAPSE_VOLTAGE_PU: Final = 0.5
_SWEEP_COUNT: Final = 8


def compute_area_losses(area: Area, phasors: ComplexArray, min_pu: float) -> Float64Array:
    """Return the watts and var that the losses draw on each phase, of shape (2, 3).

    `phasors`, of shape (buses, 3), has the direction of each no-load voltage.
    """
    load_w, load_var, generation_w, generation_var = area.fixed_power
    reactive_va = 1j * np.maximum(load_var, generation_var)
    import_va = _sum_losses_va(area, load_w + reactive_va, phasors, min_pu)
    export_va = _sum_losses_va(area, reactive_va - generation_w, phasors, min_pu)
    return np.stack([import_va.real, np.maximum(import_va.imag, export_va.imag)])


def _sum_losses_va(
    area: Area, load_va: ComplexArray, phasors: ComplexArray, min_pu: float
) -> ComplexArray:
    """Sweep the currents at fixed angles. Phases share the total as they share the power."""
    if not load_va.any():
        return np.zeros(3, np.complex128)
    impedance_pu = area.impedance_pu * phasors.conj()[:, :, None] * phasors[:, None]
    voltage_pu = np.full(load_va.shape, min_pu)
    for _ in range(_SWEEP_COUNT):
        current = load_va.conj() / voltage_pu
        for bus in reversed(range(1, len(area.parent))):
            current[area.parent[bus]] += current[bus]
        drop_pu = np.einsum("bij,bj->bi", impedance_pu, current)
        loss_va = (drop_pu * current.conj()).sum()
        for bus in range(1, len(area.parent)):
            drop_pu[bus] += drop_pu[area.parent[bus]]
        source_pu = min_pu * area.voltage_ratio
        in_phase_pu = np.sqrt((source_pu**2 - drop_pu.imag**2).clip(0)) - drop_pu.real
        voltage_pu = in_phase_pu.clip(_COLLAPSE_VOLTAGE_PU, min_pu)
    total_va = abs(load_va).sum(axis=0)
    # At the point of collapse, the losses equal the load. More means that an impedance is wrong.
    loss_ratio = complex(max(loss_va.real, 0), max(loss_va.imag, 0)) / total_va.sum()
    return np.asarray(total_va * loss_ratio / max(abs(loss_ratio), 1))
