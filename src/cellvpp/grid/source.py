"""One way to open a grid, generated or imported, and to build any range of its feeders."""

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


def open_grid(spec: GridSpec) -> GridSource:
    """Open a preset, or a network that `prepare_grid` has imported."""
    return GeneratedGrid(spec) if spec.network is None else StoredGrid.load(Path(spec.network))
