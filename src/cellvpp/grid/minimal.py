"""The grid on which kernels are warmed up. Their signatures depend on its phase count."""

from typing import Final

import numpy as np

from cellvpp.grid.model import Forest, Grid
from cellvpp.grid.source import GeneratedGrid
from cellvpp.grid.spec import GridSpec

_SPEC: Final = GridSpec(homes=10, cells=1, feeders=1)


class MinimalGrid(GeneratedGrid):
    """One cell of ten homes, each spread evenly over `phase_count` uncoupled phases."""

    def __init__(self, phase_count: int) -> None:
        super().__init__(_SPEC)
        self.phase_count = phase_count

    def build(self, feeders: range) -> Grid:
        grid = GeneratedGrid(_SPEC).build(feeders)
        return grid._replace(mv=self._split_phases(grid.mv), lv=self._split_phases(grid.lv))

    def _split_phases(self, forest: Forest) -> Forest:
        scale = self.phase_count * np.eye(self.phase_count, dtype=np.float32)
        return forest._replace(
            resistance_pu=forest.resistance_pu * scale,
            reactance_pu=forest.reactance_pu * scale,
            rating_va=forest.rating_va / np.float32(self.phase_count),
            connection_phases=np.full_like(forest.connection_phases, 2**self.phase_count - 1),
        )
