"""The corners of the box of held envelopes, as injections for the power flow.

A home is at one of two ends: net export at its export limit, or its import limit on top of the
load bound. In a balanced grid the worst cases are all-export and all-import. With three phases a
home's import can raise another phase, so every combination of ends per phase is a corner.

The load bound B(n) on n homes is concave. The k-th home, counted from its cell's weakest, draws
B(k) - B(k - 1), which keeps every subset of the cell within the bound. All cells are checked at
once, so each is relieved at its MV terminal down to its share of the feeder's bound.
"""

from collections.abc import Iterator
from itertools import islice, pairwise
from typing import Final

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, Float32Array, Int32Array, Int64Array
from cellvpp.audit.power_flow import MAXIMUM, MINIMUM, Injections, PowerFlow, Solution
from cellvpp.audit.voltage import TOLERANCE_PU, NetworkLimits
from cellvpp.grid.model import Grid

# All-export and all-import. The other corners can exceed the load bound on a feeder's branches.
UNIFORM_CORNER_COUNT: Final = 2


class Corners:
    def __init__(self, grid: Grid, limits: NetworkLimits) -> None:
        self._grid, self._limits = grid, limits
        home_counts = np.diff(grid.lv.connection_start)
        increments_w = np.diff(limits.compute_load_bound_w(np.arange(home_counts.max() + 1)))
        self._load_w = increments_w.astype(np.float32)[_rank_homes(grid)]
        feeder_counts = np.diff(grid.lv.connection_start[grid.mv.connection_start])
        feeder_counts = np.repeat(feeder_counts, np.diff(grid.mv.connection_start))
        share_w = limits.compute_load_bound_w(feeder_counts) * home_counts / feeder_counts.clip(1)
        relief_w = limits.compute_load_bound_w(home_counts) - share_w
        self._relief_va = (relief_w * complex(1, limits.reactive_ratio)).astype(np.complex64)
        self._load_only_pu: Float32Array | None = None

    def compute_load_only_extremes_pu(self) -> Float32Array:
        """Return the LV extremes over the corners of zero envelopes, of shape (2, buses * P)."""
        if self._load_only_pu is None:
            solutions = map(self._solve_corner, self._iterate_load_only())
            voltage_pu = [np.abs(solution.lv.voltage_pu) for solution in solutions]
            self._load_only_pu = np.stack([np.min(voltage_pu, 0), np.max(voltage_pu, 0)])
        return self._load_only_pu

    def solve_load_only(self, index: int, feeders: range) -> Solution:
        """Solve corner `index` of zero envelopes."""
        return self._solve_corner(next(islice(self._iterate_load_only(), index, None)), feeders)

    def iterate_injections(self, held_w: Int32Array) -> Iterator[Injections]:
        """Yield each corner of `held_w`, of shape (2, homes), starting with the uniform ones."""
        limits, lv = self._limits, self._grid.lv
        high = (limits.source_band_pu[MAXIMUM], (0.0, 1.0))
        low = (limits.source_band_pu[MINIMUM], (1.0, 0.0), self._relief_va)
        export_w = held_w[EXPORT].astype(np.float32)
        yield Injections(export_w, np.zeros_like(export_w), *high)

        import_w = -self._load_w - held_w[IMPORT].astype(np.float32)
        import_var = self._load_w * -limits.reactive_ratio
        yield Injections(import_w, import_var, *low)

        if lv.resistance_pu.shape[1] == 1:
            return
        # One bit per class of home: on the first, second or third phase alone, or on several.
        class_bits = np.where(np.isin(lv.connection_phases, (1, 2, 4)), lv.connection_phases, 8)
        present_bits = int(np.bitwise_or.reduce(class_bits))
        for exporting_bits in sorted({bits & present_bits for bits in range(16)}):
            is_exporting = class_bits & exporting_bits != 0
            active_w = np.where(is_exporting, export_w, import_w)
            reactive_var = import_var * ~is_exporting
            yield Injections(active_w, reactive_var, *high)
            yield Injections(active_w, reactive_var, *low)

    def _iterate_load_only(self) -> Iterator[Injections]:
        return self.iterate_injections(np.zeros((2, self._grid.home_count), np.int32))

    def _solve_corner(self, corner: Injections, feeders: range | None = None) -> Solution:
        power_flow = PowerFlow(self._grid, TOLERANCE_PU)
        return power_flow.try_solve_feeders(corner, feeders or range(self._grid.feeder_count))


def _rank_homes(grid: Grid) -> Int64Array:
    """Number each cell's homes from 0, upstream from the one that uniform load affects most."""
    lv, load_w = grid.lv, np.full(grid.home_count, -500, np.float32)
    uniform = Injections(load_w, np.zeros_like(load_w), grid.source_voltage_pu, (0.0, 0.0))
    # Every order keeps to the load bound, so that of a diverged flow is valid too.
    solution = PowerFlow(grid).try_solve_feeders(uniform, range(grid.feeder_count))
    voltage_pu = np.abs(solution.lv.voltage_pu).reshape(len(lv.parent), -1).min(axis=1)
    ranks = np.empty(grid.home_count, np.int64)
    for first_bus, (start, stop) in zip(lv.bus_start, pairwise(lv.connection_start), strict=False):
        if start < stop:
            from_end = voltage_pu[first_bus + lv.connection_bus[start:stop]][::-1].argmin()
            ranks[start:stop] = (np.arange(stop - start)[::-1] - from_end) % (stop - start)
    return ranks
