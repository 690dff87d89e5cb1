"""One way to open a grid, generated or imported, and to build any range of its feeders."""

from pathlib import Path
from typing import Final, Protocol

import msgspec
import numpy as np
import xxhash

from cellvpp.grid.layout import generate_layout
from cellvpp.grid.model import POLLED_CLASS, Grid, Layout
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import StoredGrid
from cellvpp.grid.three_phase import split_into_phases

# Raise this when a change makes the same spec generate another grid.
GENERATOR_VERSION: Final = 1


class GridSource(Protocol):
    """A whole grid before it is compiled. Its ids are its positions."""

    layout: Layout
    phase_count: int

    @property
    def fingerprint(self) -> str:
        """Equal for equal grids."""

    def build(self, feeders: range) -> Grid: ...


class GeneratedGrid:
    """A preset. Its trees and homes exist only once they are built."""

    def __init__(self, spec: GridSpec) -> None:
        self._seed = spec.seed
        self.phase_count = spec.phases or 1
        self.layout = generate_layout(spec)
        digest = xxhash.xxh3_64(msgspec.json.encode([GENERATOR_VERSION, spec.seed]))
        for array in self.layout:
            digest.update(array.tobytes())
        if self.phase_count == 3:
            digest.update(b"three-phase")
        self.fingerprint = digest.hexdigest()

    def build(self, feeders: range) -> Grid:
        # Imported here because Numba loads slowly, and some processes need only the layout.
        from cellvpp.grid.generator import generate_grid

        grid = generate_grid(self._seed, self.layout, feeders)
        if self.phase_count == 1:
            return grid
        return split_into_phases(grid, self._seed, int(self.layout.cell_start[feeders.start]))


class PolledGrid:
    """A grid in which `fractions` of the homes without and with a battery are polled."""

    def __init__(self, source: GridSource, fractions: tuple[float, float]) -> None:
        self._source, self._fractions = source, fractions
        self.layout, self.phase_count = source.layout, source.phase_count
        text = f"{source.fingerprint} {fractions if fractions[1] else fractions[0]}"
        self.fingerprint = xxhash.xxh3_64_hexdigest(text.encode())

    def build(self, feeders: range) -> Grid:
        grid = self._source.build(feeders)
        draws = np.random.Generator(np.random.PCG64(0).advance(int(grid.ids.homes[0])))
        fractions = np.where(grid.homes.battery_w == 0, *self._fractions)
        is_polled = draws.random(grid.home_count) < fractions
        contracts = grid.get_contracts()
        lease_class = np.where(is_polled, np.uint8(POLLED_CLASS), contracts.lease_class)
        return grid._replace(contracts=contracts._replace(lease_class=lease_class))


def open_grid(
    spec: GridSpec, polled_fraction: float = 0.0, polled_battery_fraction: float = 0.0
) -> GridSource:
    """Open a preset, or a network that `prepare_grid` has imported."""
    source = GeneratedGrid(spec) if spec.network is None else StoredGrid.load(Path(spec.network))
    fractions = polled_fraction, polled_battery_fraction
    return PolledGrid(source, fractions) if any(fractions) else source
