"""Finds the inverters whose curves are unsafe on their defaults, within the planning bounds.

Invariant: with those off, the other curves are safe in every case below. A model does not say which
inverters keep a curve, so the screen assumes that all do. Where a default forbids generation, load
alone can break a limit that its home affects. Any var can then worsen it, so that curve is off too.

A *series* has one shape of load at rising levels, one end of the source's band, and either zero
active power or one corner of the defaults. Between two levels, a constraint can have the curves'
effect of one and the room of the other. So each level gets the least room of its neighbours.
"""

from collections.abc import Generator, Iterator
from itertools import product
from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.curves.energisation import Screen
from cellvpp.envelopes.curves.settling import CurveSolver, list_corner_shares
from cellvpp.envelopes.safety.residuals import gather_voltages
from cellvpp.envelopes.safety.sweeps import Reach
from cellvpp.envelopes.safety.tier_flows import solve_tiers
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Int32Array, Int64Array

# Fractions of the load bound.
_UNIFORM_LEVELS: Final = (0.0, 0.25, 0.5, 0.75, 1.0)
_UNEVEN_LEVELS: Final = (0.5, 1.0)
_MARGIN_PU: Final = 0.0025  # of voltage, for the loads between the cases


class _LoadShape(NamedTuple):
    load_w: Float32Array  # (homes,) at level 1
    relief_w: Float32Array  # (ports,) which keeps each MV tree within its bound
    levels: tuple[float, ...]
    corner_shares: Float32Array  # (corners, homes)


def find_unsafe_curves(
    tiers: Tiers, installed_w: Int32Array, defaults_w: Int32Array, was_off: BoolArray | bool = False
) -> Generator[None, None, BoolArray]:
    """Mark the homes whose default must be de-energised if they keep a curve, and `was_off`."""
    capacity_w = installed_w.astype(np.float32)
    can_switch = capacity_w[EXPORT] > 0
    # A home with no generator is marked too, so that it can get one while it is offline, unless
    # its default lets a charger import.
    is_off: BoolArray = (defaults_w[EXPORT] < 0) & (can_switch | (defaults_w[IMPORT] == 0))
    is_off |= was_off
    while (can_switch & ~is_off).any():
        off_count = is_off.sum()
        for screen in _iterate_screens(tiers, capacity_w, defaults_w):
            is_off, _ = yield from screen.select_inverters(capacity_w[EXPORT], can_switch, is_off)
        if is_off.sum() == off_count:  # else an earlier case may have lost its relief
            break
    return is_off


def _iterate_screens(
    tiers: Tiers, capacity_w: Float32Array, defaults_w: Int32Array
) -> Iterator[Screen]:
    va_per_w = np.complex64(complex(1, tiers.planning.reactive_ratio))
    for shape, source_sign in product(_list_load_shapes(tiers), (1, -1)):
        solvers = [
            CurveSolver(
                tiers,
                np.asarray(-level * va_per_w * shape.load_w),
                source_sign=source_sign,
                relief_va=np.asarray(level * va_per_w * shape.relief_w),
            )
            for level in shape.levels
        ]
        reach_w = np.array(
            [
                Reach.from_load(level * shape.load_w, capacity_w).compute_power_w(defaults_w)
                for level in shape.levels
            ]
        )
        powers_w = [np.zeros_like(reach_w[:, EXPORT])]
        if reach_w.any():
            export_w, import_w = reach_w.swapaxes(0, 1)
            powers_w += [each * export_w - (1 - each) * import_w for each in shape.corner_shares]
        for power_w in powers_w:
            series = [
                Screen(solver, level_w.astype(np.complex64), _MARGIN_PU)
                for solver, level_w in zip(solvers, power_w, strict=True)
            ]
            rooms = [screen.room for screen in series]
            for index, screen in enumerate(series):
                screen.room = np.minimum.reduce(rooms[max(index - 1, 0) : index + 2])
                yield screen


def _list_load_shapes(tiers: Tiers) -> list[_LoadShape]:
    """Return uniform load, and for each corner the bound on the weakest of its importing homes."""
    trees, bound = tiers.cells.trees, tiers.planning.compute_load_bound_w
    cell_start, corner_shares = tiers.grid.mv.connection_start, list_corner_shares(tiers)
    home_start, port_counts = trees.connection_start[cell_start], np.diff(cell_start)
    home_counts = np.diff(home_start)
    uniform_w = np.float32(bound(home_counts) / home_counts.clip(1)).repeat(home_counts)
    no_relief_w = np.zeros(len(tiers.ratio) * trees.phase_count, np.float32)
    shapes = [_LoadShape(uniform_w, no_relief_w, _UNIFORM_LEVELS, corner_shares)]
    order = _sort_weakest_first(tiers)
    for shares in corner_shares[:-1]:
        is_loaded = shares[order] < 0.5
        counts = is_loaded.cumsum()
        counts -= trees.expand_to_connections(np.append(0, counts)[trees.connection_start[:-1]])
        load_w = np.empty_like(uniform_w)
        load_w[order] = bound(counts) - bound(counts - is_loaded)
        total_w, loaded_counts = np.add.reduceat([load_w, load_w > 0], home_start[:-1], axis=1)
        excess = (1 - bound(loaded_counts) / total_w.clip(1)).clip(0).astype(np.float32)
        port_w, _ = tiers.sum_ports(np.stack([load_w, load_w]))
        relief_w = port_w * excess.repeat(port_counts * trees.phase_count)
        shapes.append(_LoadShape(load_w, relief_w, _UNEVEN_LEVELS, shares[None]))
    return shapes


def _sort_weakest_first(tiers: Tiers) -> Int64Array:
    """Return the homes by cell, and in each cell by rising voltage under a small uniform load."""
    trees = tiers.cells.trees
    load_va = np.full(len(tiers.planned_load_w), -100, np.complex64)
    home_pu = gather_voltages(trees, solve_tiers(tiers, load_va, 0.0).voltage_pu)
    return np.lexsort((home_pu, trees.expand_to_connections(np.arange(len(tiers.ratio)))))
