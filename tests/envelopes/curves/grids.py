"""Grids on which the kernels of the curves are compared with their references."""

import numpy as np

from tests.envelopes.radial_feeder import RadialFeeder
from tests.grid.support import build_whole_grid

GRID_NAMES = ["balanced", "three-phase", "multi-phase-homes", "weak-feeder", "regulated"]


def build_grid(name, seed):
    """In `weak-feeder`, the cells' curves oscillate together unless their steps shrink."""
    if name == "weak-feeder":
        impedance_pu = [0, 0.05 + 0.25j, 0.01 + 0.05j]
        return RadialFeeder([-1, 0, 1], impedance_pu, [1, 1, 2, 2, 2], source_pu=1.06).grid
    if name == "regulated":
        impedance_pu, bands_pu = [0, 0.058 + 0.025j, 0.001j], ((2, 1.05, 1.07),)
        cell_buses = [1, 1, 2, 2, 2]
        return RadialFeeder([-1, 0, 1], impedance_pu, cell_buses, bands_pu=bands_pu).grid
    phase_count = 1 if name == "balanced" else 3
    grid = build_whole_grid(seed=seed, homes=400, cells=8, feeders=2, phases=phase_count)
    if name == "multi-phase-homes":
        phases = np.random.default_rng(seed).integers(1, 8, grid.home_count, np.uint8)
        return grid._replace(lv=grid.lv._replace(connection_phases=phases))
    return grid
