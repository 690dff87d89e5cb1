"""Compares true load with the planning bound and the change bound, below every branch.

Load beyond a bound excuses only its own effect. So a check does not skip such a cell: it removes
the excess from the homes that cause it, and solves again.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.audit.network.branches import join_forests
from cellvpp.audit.network.conditions import HISTORY_S, ConditionHistory, Conditions, LoadChanges
from cellvpp.audit.network.feeder import Feeder
from cellvpp.audit.sweeps import get_phase_share
from cellvpp.audit.voltage import ChangeBound, NetworkLimits
from cellvpp.grid.model import Grid
from cellvpp.numerics.arrays import BoolArray, Float32Array, Float64Array, Int32Array, UInt8Array
from cellvpp.numerics.compiler import allocating_kernel, inline_kernel, kernel

_EXIT_CHECK_PERIOD_S: Final = 4.0  # each check covers every physics step of `HISTORY_S`
_ROUNDING_FACTOR: Final = 1.001  # covers the error of float32 sums in another order


class BranchTree(NamedTuple):
    """The MV buses and then the LV buses, as one forest. Parents precede their children."""

    parent: Int32Array  # (buses,) -1 for a source
    home_bus: Int32Array
    home_phases: UInt8Array
    home_counts: Float32Array  # (buses, P) below each branch

    @classmethod
    def from_grid(cls, grid: Grid) -> "BranchTree":
        parent, home_bus = join_forests(grid)
        counts = np.zeros((len(parent), grid.lv.resistance_pu.shape[1]), np.float32)
        tree = cls(parent, home_bus, grid.lv.connection_phases.copy(), counts)
        counts[:] = _clip_sums(tree, np.ones(grid.home_count), np.full(len(parent), np.inf))[1]
        return tree


def clip_to_planning_bounds(
    feeder: Feeder, tree: BranchTree, limits: NetworkLimits, conditions: Conditions
) -> Conditions:
    """Return the nearest conditions for which the defaults were computed."""
    bound_w = limits.compute_load_bound_w(tree.home_counts.sum(axis=1))
    load_w = conditions.load_w - _clip_sums(tree, conditions.load_w.astype(np.float64), bound_w)[0]
    load_alone = conditions.load_alone._replace(
        active_w=-load_w,
        reactive_var=np.float32(-limits.reactive_ratio) * load_w,
        source_pu=conditions.load_alone.source_pu.clip(*limits.source_band_pu[:, feeder.index]),
    )
    return Conditions(load_w, load_alone, conditions.taps, is_on_records=True)


def clip_to_change_bound(
    tree: BranchTree, bound: ChangeBound, past: Conditions, present: Conditions
) -> Conditions:
    """Return `present`, less the part of its change from `past` that is beyond `bound`.

    All capacitors may switch together within the bound, but the fixed load of all buses may not.
    """
    before, now = past.load_alone, present.load_alone
    change_w = (now.active_w - before.active_w).astype(np.float64)
    step_w = np.full(len(tree.parent), bound.step_w)
    rise_w, fall_w = (_clip_sums(tree, w - bound.drift_w, step_w)[0] for w in (change_w, -change_w))
    excess_fraction = ((rise_w + fall_w) / abs(change_w).clip(min=1)).astype(np.float32)
    load_alone = now._replace(
        active_w=now.active_w + excess_fraction * (before.active_w - now.active_w),
        reactive_var=now.reactive_var + excess_fraction * (before.reactive_var - now.reactive_var),
        source_pu=now.source_pu.clip(
            before.source_pu - bound.source_step_pu, before.source_pu + bound.source_step_pu
        ),
        taps=before.taps,
        fixed_shares=(before.fixed_shares[0], now.fixed_shares[1]),
    )
    return present._replace(load_alone=load_alone, taps=past.taps)


class ExitCounter:
    """Counts each cell's exits from the change bound. Those within `HISTORY_S` are one exit."""

    def __init__(self, grid: Grid, bound: ChangeBound) -> None:
        self._grid, self._bound, self._tree = grid, bound, BranchTree.from_grid(grid)
        self._exit_s = np.full(grid.cell_count, -np.inf)
        self._due_s = -np.inf

    def count_new_exits(self, history: ConditionHistory) -> int:
        if history.now_s < self._due_s:
            return 0
        self._due_s, mv = history.now_s + _EXIT_CHECK_PERIOD_S, self._grid.mv
        load_w, since_s = history.present.load_w.copy(), history.now_s - HISTORY_S
        by_bus_s = _find_exit_times_s(self._tree, self._bound, history.changes, load_w, since_s)
        mv_s, lv_s = np.split(by_bus_s, [len(mv.parent)])
        exit_s = np.maximum(
            np.maximum.reduceat(lv_s, self._grid.lv.bus_start[:-1]),
            np.maximum.reduceat(mv_s, mv.bus_start[:-1]).repeat(np.diff(mv.connection_start)),
        )
        count = np.count_nonzero(exit_s > self._exit_s + HISTORY_S)
        np.maximum(self._exit_s, exit_s, out=self._exit_s)
        return int(count)


@kernel
def _clip_sums(
    tree: BranchTree, values: Float64Array, bounds: Float64Array
) -> tuple[Float32Array, Float64Array]:
    """Reduce the positive `values` until no set of phases below a branch sums to over `bounds`.

    Return each home's reduction, and the remaining sums, of shape (buses, P).
    """
    bus_count, phase_count = tree.home_counts.shape
    shape = (bus_count + 1, phase_count)  # the last row is the source
    sums, positive_sums, factors = np.zeros(shape), np.zeros(shape), np.ones(shape)
    for home, bus in enumerate(tree.home_bus):
        for phase in range(phase_count):
            part = values[home] * get_phase_share(tree.home_phases[home], phase, phase_count)
            sums[bus, phase] += part
            positive_sums[bus, phase] += max(part, 0.0)
    for bus in range(bus_count - 1, -1, -1):
        total = 0.0
        for phase in range(phase_count):
            total += max(sums[bus, phase], 0.0)
        for phase in range(phase_count):
            if total > bounds[bus] and sums[bus, phase] > 0:
                excess = sums[bus, phase] * (1 - bounds[bus] / total)
                factors[bus, phase] -= excess / positive_sums[bus, phase]
                sums[bus, phase] -= excess
            sums[tree.parent[bus], phase] += sums[bus, phase]
            kept = positive_sums[bus, phase] * factors[bus, phase]
            positive_sums[tree.parent[bus], phase] += kept
    return _compute_reductions(tree, values, factors), sums[:-1]


@allocating_kernel
def _compute_reductions(
    tree: BranchTree, values: Float64Array, factors: Float64Array
) -> Float32Array:
    """reduction = max(value, 0) * (1 - the product of `factors` on the home's path)."""
    bus_count, phase_count = tree.home_counts.shape
    for bus in range(bus_count):
        for phase in range(phase_count):
            factors[bus, phase] *= factors[tree.parent[bus], phase]
    reductions = np.zeros(len(values), np.float32)
    for home, bus in enumerate(tree.home_bus):
        for phase in range(phase_count):
            share = get_phase_share(tree.home_phases[home], phase, phase_count)
            reductions[home] += max(values[home], 0.0) * share * (1 - factors[bus, phase])
    return reductions


@inline_kernel
def _is_beyond_bound(tree: BranchTree, bound: ChangeBound, sums_w: Float32Array, bus: int) -> bool:
    rise_w = fall_w = 0.0
    for phase in range(sums_w.shape[1]):
        drift_w = bound.drift_w * tree.home_counts[bus, phase]
        rise_w += max(sums_w[bus, phase] - drift_w, 0.0)
        fall_w += max(-sums_w[bus, phase] - drift_w, 0.0)
    return max(rise_w, fall_w) > bound.step_w


@allocating_kernel
def _screen_buses(
    tree: BranchTree, bound: ChangeBound, log: LoadChanges, load_w: Float32Array, since_s: float
) -> BoolArray:
    """Mark each bus at or below one where the magnitudes of all changes sum to beyond `bound`."""
    sums_w, is_suspect = np.zeros_like(tree.home_counts), np.empty(len(tree.parent), np.bool_)
    phase_count, index = sums_w.shape[1], len(log.home) - 1
    while index >= 0 and log.time_s[index] > since_s:
        home = log.home[index]
        change_w = abs(load_w[home] - log.load_w[index]) * _ROUNDING_FACTOR
        load_w[home], index = log.load_w[index], index - 1
        for phase in range(phase_count):
            share = get_phase_share(tree.home_phases[home], phase, phase_count)
            sums_w[tree.home_bus[home], phase] += share * change_w
    for bus in range(len(is_suspect) - 1, -1, -1):
        is_suspect[bus] = _is_beyond_bound(tree, bound, sums_w, bus)
        for phase in range(phase_count * (tree.parent[bus] >= 0)):
            sums_w[tree.parent[bus], phase] += sums_w[bus, phase]
    for bus in range(len(is_suspect)):
        is_suspect[bus] |= tree.parent[bus] >= 0 and is_suspect[tree.parent[bus]]
    return is_suspect


@kernel
def _find_exit_times_s(
    tree: BranchTree, bound: ChangeBound, log: LoadChanges, load_w: Float32Array, since_s: float
) -> Float64Array:
    """Undo `log` on `load_w`. Return, by bus, the newest step that takes it beyond `bound`."""
    sums_w, exit_s = np.zeros_like(tree.home_counts), np.full(len(tree.parent), -np.inf)
    phase_count, stop = sums_w.shape[1], len(log.home)
    is_suspect = _screen_buses(tree, bound, log, load_w.copy(), since_s)
    while stop and log.time_s[stop - 1] > since_s:
        start, time_s = stop, log.time_s[stop - 1]
        while start and log.time_s[start - 1] == time_s:
            start -= 1
            home = log.home[start]
            change_w, load_w[home] = load_w[home] - log.load_w[start], log.load_w[start]
            for phase in range(phase_count):
                bus = tree.home_bus[home]
                share = get_phase_share(tree.home_phases[home], phase, phase_count)
                while share and bus >= 0 and is_suspect[bus]:
                    sums_w[bus, phase] += share * change_w
                    bus = tree.parent[bus]
        for home in log.home[start:stop]:
            bus = tree.home_bus[home]
            while bus >= 0 and is_suspect[bus]:
                if _is_beyond_bound(tree, bound, sums_w, bus):
                    exit_s[bus] = max(exit_s[bus], time_s)
                bus = tree.parent[bus]
        stop = start
    return exit_s
