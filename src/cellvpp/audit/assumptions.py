"""The state nearest to a physics step in which the stated assumptions hold.

There, the network equals its records, inverters obey at unity power factor, and the load below
every branch is within its bound. A limit that is broken there too is the control system's fault
at once. Any other is its fault only if it lasts.
"""

import numpy as np

from cellvpp.arrays import Float32Array, Float64Array, Int32Array
from cellvpp.audit.power_flow import Injections, PowerFlow, Solution
from cellvpp.audit.voltage import TOLERANCE_PU, NetworkLimits
from cellvpp.compiler import kernel
from cellvpp.grid.model import Forest, Grid


class AssumedWorld:
    def __init__(
        self, records: Grid, limits: NetworkLimits, load_w: Int32Array, excess_solar_w: Int32Array
    ) -> None:
        self._records, self._limits = records, limits
        self._load_w, self._excess_solar_w = load_w, excess_solar_w
        lv, mv = records.lv, records.mv
        lv_counts = _sum_downstream(lv, np.ones(records.home_count))
        mv_counts = _sum_downstream(mv, np.diff(lv.connection_start).astype(np.float64))
        self._lv_bound_w, self._mv_bound_w = map(
            limits.compute_load_bound_w, (lv_counts, mv_counts)
        )
        self._power_flow = PowerFlow(records, TOLERANCE_PU)
        self._latest: tuple[Injections, Injections] | None = None  # a step's true and assumed

    def solve_feeders(self, injections: Injections, feeders: range) -> Solution:
        if self._latest is None or self._latest[0] is not injections:
            self._latest = injections, self._project_injections(injections)
        return self._power_flow.try_solve_feeders(self._latest[1], feeders)

    def _project_injections(self, injections: Injections) -> Injections:
        load_w, obedient_w = self._bound_load_w(), injections.active_w - self._excess_solar_w
        # With less load, the envelope would stop a home from exporting more.
        active_w = np.minimum(
            obedient_w + self._load_w - load_w, obedient_w.clip(min=0), dtype=np.float32
        )
        reactive_var = np.float32(-self._limits.reactive_ratio) * load_w
        if self._limits.change and self._records.lv.resistance_pu.shape[1] > 1:  # it is measured
            true_var = np.float32(-self._limits.reactive_ratio) * self._load_w.astype(np.float32)
            reactive_var += injections.reactive_var - true_var
        return injections._replace(active_w=active_w, reactive_var=reactive_var)

    def _bound_load_w(self) -> Float32Array:
        """Scale each cell's load, and then each feeder's, until every branch keeps to its bound."""
        lv, mv = self._records.lv, self._records.mv
        load_w = self._load_w.astype(np.float64)
        factors = _compute_factors(lv, load_w, self._lv_bound_w)
        cell_load_w = factors * np.add.reduceat(load_w, lv.connection_start[:-1])
        feeder_factors = _compute_factors(mv, cell_load_w, self._mv_bound_w)
        factors *= np.repeat(feeder_factors, np.diff(mv.connection_start))
        return (load_w * np.repeat(factors, np.diff(lv.connection_start))).astype(np.float32)


def _compute_factors(forest: Forest, load_w: Float64Array, bound_w: Float64Array) -> Float64Array:
    """Return the largest factor of each tree's `load_w`, up to 1, that keeps to `bound_w`."""
    total_w = _sum_downstream(forest, load_w)
    factors = np.divide(bound_w, total_w, out=np.ones_like(total_w), where=total_w > bound_w)
    return np.asarray(np.minimum.reduceat(factors, forest.bus_start[:-1]))


@kernel
def _sum_downstream(forest: Forest, values: Float64Array) -> Float64Array:
    """Return the sum of `values`, of shape (connections,), below each branch."""
    sums = np.zeros(len(forest.parent))
    for tree in range(len(forest.bus_start) - 1):
        first_bus = forest.bus_start[tree]
        for connection in range(forest.connection_start[tree], forest.connection_start[tree + 1]):
            sums[first_bus + forest.connection_bus[connection]] += values[connection]
        for bus in range(forest.bus_start[tree + 1] - 1, first_bus, -1):
            if forest.parent[bus] >= 0:
                sums[first_bus + forest.parent[bus]] += sums[bus]
    return sums
