"""The commands of a shard's recent dispatches, as each replica derives them from its log.

A snapshot has only the newest dispatch, so `CellState.history` stands in for the earlier ones.
"""

from datetime import datetime
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.model_change.state import remap_array
from cellvpp.numerics.arrays import Int32Array
from cellvpp.protocol.entries import AcceptedShares

MAX_DISPATCH_COUNT: Final = 32  # the oldest of these also covers all earlier ones


class CommandRange(NamedTuple):
    """The range over 0 and all revisions of one dispatch. Shapes are (cells, kinds)."""

    accepted_at: datetime | None
    low_w: Int32Array
    high_w: Int32Array

    def include_range(self, low_w: Int32Array, high_w: Int32Array) -> "CommandRange":
        return self._replace(
            low_w=np.minimum(self.low_w, low_w), high_w=np.maximum(self.high_w, high_w)
        )


class RecentCommands:
    def __init__(self) -> None:
        self.band_w: Int32Array | None = None  # (cells, kinds) the newest commands
        self.ranges: list[CommandRange] = []  # of consecutive dispatches, oldest first

    def record_shares(self, shares: AcceptedShares) -> None:
        self.band_w = band_w = shares.band_w
        if band_w is None:
            self.ranges.clear()
            return
        self.ranges.append(CommandRange(shares.accepted_at, band_w.clip(max=0), band_w.clip(min=0)))
        if len(self.ranges) > MAX_DISPATCH_COUNT:
            oldest = self.ranges.pop(0)
            self.ranges[0] = self.ranges[0].include_range(oldest.low_w, oldest.high_w)

    def record_revision(self, band_w: Int32Array) -> None:
        if self.ranges:
            self.band_w, self.ranges[-1] = band_w, self.ranges[-1].include_range(band_w, band_w)

    def remap_cells(self, old_cells: Int32Array) -> None:
        if self.band_w is not None:
            self.band_w = remap_array(self.band_w, old_cells)
        self.ranges = [
            CommandRange(accepted_at, remap_array(low_w, old_cells), remap_array(high_w, old_cells))
            for accepted_at, low_w, high_w in self.ranges
        ]
