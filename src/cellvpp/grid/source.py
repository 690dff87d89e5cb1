"""One way to open a grid, generated or imported, and to build any range of its feeders."""

import re
from pathlib import Path
from typing import Final, Protocol

import msgspec
import xxhash

from cellvpp.grid.layout import generate_layout
from cellvpp.grid.model import Grid, Layout
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import StoredGrid

# Raise this when a change makes the same spec generate another grid.
GENERATOR_VERSION: Final = 1


class GridSource(Protocol):
    """The whole grid. `home` and `cell` are global indices; `bus` counts from the cell's first."""

    layout: Layout
    fingerprint: str  # equal for equal grids
    phase_count: int

    def build(self, feeders: range) -> Grid: ...

    def get_home_name(self, home: int) -> str: ...

    def find_homes(self, name: str) -> list[int]:
        """Return the homes whose whole name is `name`, ignoring case."""

    def get_bus_name(self, cell: int, bus: int) -> str: ...


class GeneratedGrid:
    """A preset. Its trees and homes exist only once they are built."""

    def __init__(self, spec: GridSpec) -> None:
        self._seed = spec.seed
        self.phase_count = 1
        self.layout = generate_layout(spec)
        digest = xxhash.xxh3_64(msgspec.json.encode([GENERATOR_VERSION, spec.seed]))
        for array in self.layout:
            digest.update(array.tobytes())
        self.fingerprint = digest.hexdigest()

    def build(self, feeders: range) -> Grid:
        # Imported here because Numba loads slowly, and some processes need only the layout.
        from cellvpp.grid.generator import generate_grid

        return generate_grid(self._seed, self.layout, feeders)

    def get_home_name(self, home: int) -> str:
        return f"home-{home}"

    def find_homes(self, name: str) -> list[int]:
        match = re.fullmatch("home-(0|[1-9][0-9]{0,9})", name.casefold())
        return [int(match[1])] if match and int(match[1]) < self.layout.home_start[-1] else []

    def get_bus_name(self, cell: int, bus: int) -> str:
        return f"cell-{cell}/bus-{bus}"


def open_grid(spec: GridSpec) -> GridSource:
    """Open a preset, or a network that `prepare_grid` has imported."""
    return GeneratedGrid(spec) if spec.network is None else StoredGrid.load(Path(spec.network))
