"""A bound on the voltage imbalance that the cells of a three-phase feeder cause each other.

A feeder sees only budgets, and a cell may put all of its export on one phase and all of its import
on another. Its negative-sequence current is then (export + import) / (3 V) at most. Through a
shared branch, that can move any phase of another cell either way, by |Z2| + |Z0| times the current.
Where export lowers a voltage or import raises one, its own positive sequence cancels R of that.

An untransposed branch also turns each sequence's current into the voltages of the other two.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.network import (
    PHASE_SHARE,
    RecordArray,
    get_connection_buses,
    sum_subtrees,
)
from cellvpp.envelopes.safety.sequence_coupling import bound_couplings_pu, compute_couplings_pu
from cellvpp.grid.importers.network import (
    ALL_PHASES,
    compute_sequence_impedances,
)
from cellvpp.grid.model import FIXED_ROW_COUNT, Forest, Grid
from cellvpp.numerics.arrays import PHASORS, Float32Array, Float64Array

_DIRECTION_COUNT: Final = 36


def add_cell_imbalance(branches: RecordArray, grid: Grid, planning: Planning) -> Float64Array:
    """Set `imbalance_pu` of the MV `branches`, and add the imbalance of uncontrolled power.

    Return that power's deviation on each branch, with no credit for its positive sequence.
    """
    mv, lv = grid.mv, grid.lv
    is_unbalanced = lv.connection_phases[:, None] != ALL_PHASES
    is_on_phase = is_unbalanced & (PHASE_SHARE[lv.connection_phases - 1] > 0)
    phase_counts = np.add.reduceat(is_on_phase, lv.connection_start[:-1], dtype=np.int32)
    cell_power = np.add.reduceat(_copy_unbalanced_power(lv), lv.bus_start[:-1], axis=1)
    feeder_power = _copy_unbalanced_power(mv)
    sum_subtrees(mv.bus_start, mv.parent, feeder_power)
    cell_va, feeder_va = (power.max(axis=2).sum(axis=0) for power in (cell_power, feeder_power))
    charging_var = grid.charging.get_unbalanced_var(len(mv.parent)).astype(np.complex64)
    sum_subtrees(mv.bus_start, mv.parent, charging_var.view(np.float32).reshape(1, -1, 2))
    feeder_va += abs(charging_var)
    by_cell = [np.ones(grid.cell_count), phase_counts.max(axis=1), cell_va]
    cell_count, home_count, fixed_va = sum_cells_below(mv, np.stack(by_cell, axis=1)).T
    if any(shift_deg.size for shift_deg in grid.supplies.get_shifts_deg()):
        home_cells = np.arange(grid.cell_count).repeat(np.diff(lv.connection_start))
        counts = np.zeros((grid.cell_count, len(PHASE_SHARE)))
        np.add.at(counts, (home_cells, lv.connection_phases - 1), 1)
        home_count = np.minimum(home_count, _sum_aligned_power(grid, counts, PHASE_SHARE))
        fixed_va = sum(_sum_aligned_power(grid, power, np.eye(3)) for power in cell_power)

    _, positive_pu, negative_pu = compute_sequence_impedances(
        mv.resistance_pu + 1j * mv.reactance_pu
    ).T
    voltage_ratio = planning.voltage_max_pu / planning.voltage_min_pu
    zero_pu = grid.grounding.get_impedance_pu(len(mv.parent))
    rise_per_va = 2 / 3 * voltage_ratio * (abs(negative_pu) + abs(zero_pu))
    # A cell's first branch already has the impedance that its own imbalance flows through.
    # A regulator that senses one phase passes it on to the others, however.
    is_regulated = np.resize(grid.regulators.tap_step, len(mv.parent)) != 0
    has_regulator = np.logical_or.reduceat(is_regulated, mv.bus_start[:-1])
    aligned = rise_per_va * ((cell_count > 1) | has_regulator.repeat(np.diff(mv.bus_start)))
    opposed, opposed_var = (aligned - 2 / 3 * np.stack([positive_pu.real, positive_pu.imag])).clip(
        0
    )
    balanced_pu, unbalanced_pu = bound_couplings_pu(
        2 / 3 * voltage_ratio * compute_couplings_pu(grid)
    )
    for per_va in (rise_per_va, aligned, opposed, opposed_var):
        per_va += unbalanced_pu
    branches["imbalance_pu"] = (np.stack([aligned, opposed]) * (home_count > 0) + balanced_pu).T
    # The rows of `flow` are the watts and the var of load, and then those of generation.
    flow_w, flow_var = branches["flow"].sum(axis=1).reshape(-1, 2, 2).max(axis=1).T
    skew = balanced_pu * np.hypot(flow_w, flow_var)
    load_w, ratio = planning.compute_load_bound_w(home_count), planning.reactive_ratio
    per_load_w = np.stack([opposed + ratio * opposed_var, (1 + ratio) * aligned])
    deviation = per_load_w * load_w + aligned * fixed_va + rise_per_va * feeder_va + skew
    branches["deviation"] += deviation.T[:, None]
    return np.asarray(rise_per_va * (np.hypot(1, ratio) * load_w + fixed_va + feeder_va) + skew)


def _sum_aligned_power(grid: Grid, power: Float64Array, shares: Float64Array) -> Float32Array:
    """Return the most negative-sequence power below each MV branch, from any part of `power`.

    `power` has shape (cells, K), and `shares` (K, 3). Transformers on different phases cancel, so
    the worst part is that whose current has a component in one direction. The load bound is
    concave, so it also holds for such a weighted count of homes.
    """
    shifts_deg = [np.resize(shift, grid.cell_count) for shift in grid.supplies.get_shifts_deg()]
    by_phase = (PHASORS * np.exp(1j * np.radians(shifts_deg).T)) ** 2  # (cells, 3)
    directions = np.exp(2j * np.pi * np.arange(_DIRECTION_COUNT) / _DIRECTION_COUNT)
    components = np.multiply.outer(by_phase @ shares.T, directions).real.clip(0)
    below = sum_cells_below(grid.mv, np.einsum("ck,ckd->cd", power, components))
    return np.asarray(below.max(axis=1) / np.cos(np.pi / _DIRECTION_COUNT), np.float32)


def _copy_unbalanced_power(forest: Forest) -> Float32Array:
    """Return `unbalanced_power` or, if it is not known, what is not equal on all three phases."""
    if forest.unbalanced_power.size:
        return forest.unbalanced_power.copy()
    if not forest.fixed_power.size:
        return np.zeros((FIXED_ROW_COUNT, len(forest.parent), 3), np.float32)
    return np.asarray(forest.fixed_power - forest.fixed_power.min(axis=2, keepdims=True))


def sum_cells_below(mv: Forest, values: Float64Array) -> Float32Array:
    """Sum `values`, of shape (cells, N), over the cells below each branch."""
    totals = np.zeros((len(mv.parent), values.shape[1]), np.float32)
    np.add.at(totals, get_connection_buses(mv), values)
    sum_subtrees(mv.bus_start, mv.parent, totals[None])
    return totals
