"""Turns a generated balanced grid into four-wire circuits with single-phase homes.

The trees, ratings and devices stay. LV lines become longer and gain a neutral, through which one
phase's current moves the other phases the opposite way.
"""

from typing import Final

import numpy as np

from cellvpp.grid.importers.network import (
    ALL_PHASES,
    NEGATIVE_SEQUENCE,
    SEQUENCE_PROJECTORS,
    ZERO_SEQUENCE,
)
from cellvpp.grid.model import Forest, Grid
from cellvpp.numerics.arrays import ComplexArray, UInt8Array

# These give the sensitivities of public networks; see journal/three-phase-presets.md.
_LINE_LENGTH_FACTOR: Final = 2.0
_ZERO_SEQUENCE_RESISTANCE_RATIO: Final = 3.5
_ZERO_SEQUENCE_REACTANCE_RATIO: Final = 1.2
_RANDOM_PHASE_FRACTION: Final = 0.4  # the other homes take the phases in rotation


def split_into_phases(grid: Grid, seed: int, first_cell: int) -> Grid:
    """Return `grid` with three phases. `first_cell` is its position in the whole preset."""
    mv_pu, lv_pu = _repeat_for_sequences(grid.mv), _repeat_for_sequences(grid.lv)
    is_line = grid.lv.parent >= 0
    lv_pu[is_line] *= _LINE_LENGTH_FACTOR
    lv_pu.real[is_line, ZERO_SEQUENCE] *= _ZERO_SEQUENCE_RESISTANCE_RATIO
    lv_pu.imag[is_line, ZERO_SEQUENCE] *= _ZERO_SEQUENCE_REACTANCE_RATIO
    # As in an imported grid, a transformer includes the MV path of its cell's own imbalance.
    upstream_pu = _sum_cell_paths(grid.mv, mv_pu[:, NEGATIVE_SEQUENCE])
    lv_pu[~is_line, NEGATIVE_SEQUENCE] += grid.lv.voltage_ratio**2 * upstream_pu
    home_phases = [
        _draw_phases(np.random.default_rng([seed, cell]), home_count)
        for cell, home_count in enumerate(np.diff(grid.lv.connection_start), first_cell)
    ]
    return grid._replace(
        mv=_build_forest(grid.mv, mv_pu, np.full_like(grid.mv.connection_phases, ALL_PHASES)),
        lv=_build_forest(grid.lv, lv_pu, np.concatenate(home_phases)),
    )


def _repeat_for_sequences(forest: Forest) -> ComplexArray:
    """Return each branch's impedance on the base of one phase, of shape (buses, sequences)."""
    return np.repeat(3 * (forest.resistance_pu[:, 0] + 1j * forest.reactance_pu[:, 0]), 3, axis=1)


def _sum_cell_paths(mv: Forest, impedance_pu: ComplexArray) -> ComplexArray:
    """Return the sum of `impedance_pu` from each cell's bus to its source."""
    roots = np.repeat(mv.bus_start[:-1], np.diff(mv.connection_start))
    buses, total_pu = mv.connection_bus, np.zeros(len(roots), np.complex128)
    while (is_below_source := buses >= 0).any():
        total_pu += is_below_source * impedance_pu[roots + buses]
        buses = np.where(is_below_source, mv.parent[roots + buses], -1)
    return total_pu


def _draw_phases(generator: np.random.Generator, home_count: int) -> UInt8Array:
    rotation = generator.integers(3) + np.arange(home_count)
    is_random = generator.random(home_count) < _RANDOM_PHASE_FRACTION
    phases = np.where(is_random, generator.integers(3, size=home_count), rotation % 3)
    return (1 << phases).astype(np.uint8)


def _build_forest(forest: Forest, sequence_pu: ComplexArray, phases: UInt8Array) -> Forest:
    matrix_pu = np.tensordot(sequence_pu, SEQUENCE_PROJECTORS, axes=1)
    return forest._replace(
        resistance_pu=matrix_pu.real.astype(np.float32),
        reactance_pu=matrix_pu.imag.astype(np.float32),
        rating_va=forest.rating_va / np.float32(3),
        connection_phases=phases,
    )
