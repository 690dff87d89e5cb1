"""How far line drop compensation can move a regulated bus beyond its band.

A control holds |V - Z I| in the band. Power S that is drawn on its phase therefore raises V^2 by
2 Re(Z* S): import raises the bus, and export lowers it. The bound takes no credit for the line
drop that this offsets, because the power can reverse before the tap moves.
"""

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.network import PHASE_SHARE, get_connection_buses, sum_subtrees
from cellvpp.grid.model import FIXED_ROW_COUNT, Forest, Grid
from cellvpp.numerics.arrays import PHASORS, ComplexArray, Float32Array, Float64Array


def bound_compensation(grid: Grid, planning: Planning) -> tuple[Float64Array, Float64Array]:
    """Return each regulator's rise and drop of squared voltage.

    The first array, of shape (regulators, 2), is that of uncontrolled power. The second, of shape
    (regulators, 2, 2), is per watt of export and of import.
    """
    buses = np.flatnonzero(grid.regulators.tap_step)
    impedance_pu = grid.compensation.get_impedance_pu(len(grid.mv.parent))[:, buses]
    if not impedance_pu.any():
        return np.zeros((len(buses), 2)), np.zeros((len(buses), 2, 2))
    is_balanced = grid.mv.resistance_pu.shape[1] == 1
    home_counts, load_w, load_var, generation_w, generation_var = _sum_peak_phases(grid)[:, buses]
    home_load_w = planning.compute_load_bound_w(home_counts)
    # A single-phase line has all of its charging on one phase.
    charging_var = 3 * grid.regulators.charging_var[buses]
    per_w, per_var = (
        _bound_effect(impedance_pu.conj() * power_va, planning, is_balanced) for power_va in (1, 1j)
    )
    deviation = per_w * (load_w + home_load_w) + per_w[::-1] * generation_w
    deviation += per_var * (load_var + planning.reactive_ratio * home_load_w)
    deviation += per_var[::-1] * (generation_var + charging_var)
    return deviation.T, np.stack([per_w[::-1], per_w]).T


def _bound_effect(effect_pu: ComplexArray, planning: Planning, is_balanced: bool) -> Float64Array:
    """Return the rise and the drop per VA on the busiest phase, given Z* S by phase."""
    real_pu, size_pu = effect_pu.real, abs(effect_pu)
    loss_pu = (planning.voltage_max_pu / planning.voltage_min_pu - 1) * size_pu
    # Through a delta winding, one phase's power also turns the current of the others.
    turn_pu = 0 if is_balanced else (size_pu - abs(real_pu)) / 3
    bounds_pu = np.stack([real_pu, -real_pu]).clip(0) + turn_pu + loss_pu
    return np.asarray(2 * bounds_pu.max(axis=1) / (3 if is_balanced else 1))


def _sum_peak_phases(grid: Grid) -> Float32Array:
    """Return the homes, then the rows of fixed power, that one phase of each MV branch can have."""
    mv, lv = grid.mv, grid.lv
    by_bus = np.zeros((1 + FIXED_ROW_COUNT, len(mv.parent), 1), np.float32)
    by_bus[1:, :, 0] = _get_fixed_power(mv).max(axis=2)
    is_balanced = lv.resistance_pu.shape[1] == 1
    shares = np.ones((grid.home_count, 1)) if is_balanced else PHASE_SHARE[lv.connection_phases - 1]
    by_phase = np.concatenate(
        [
            np.add.reduceat(shares, lv.connection_start[:-1])[None],
            np.add.reduceat(_get_fixed_power(lv), lv.bus_start[:-1], axis=1),
        ]
    )
    shifts_deg = [np.resize(each, grid.cell_count) for each in grid.supplies.get_shifts_deg()]
    squares = (PHASORS[:, None] * np.exp(1j * np.radians(shifts_deg))) ** 2
    is_single_phase = abs(squares.mean(axis=0)) > 0.5
    by_cell = np.where(is_single_phase, by_phase.sum(axis=2), by_phase.max(axis=2))
    np.add.at(by_bus[..., 0].T, get_connection_buses(mv), by_cell.T)
    sum_subtrees(mv.bus_start, mv.parent, by_bus)
    return by_bus[..., 0]


def _get_fixed_power(forest: Forest) -> Float32Array:
    return np.resize(forest.fixed_power, (FIXED_ROW_COUNT, *forest.resistance_pu.shape[:2]))
