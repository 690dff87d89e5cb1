"""The load that each home reported last. Envelopes must be safe at these loads."""

import numpy as np

from cellvpp.audit.network.conditions import Conditions
from cellvpp.audit.network.feeder import Feeder
from cellvpp.audit.voltage import NetworkLimits
from cellvpp.grid.model import Grid
from cellvpp.numerics.arrays import UNKNOWN, Int64Array
from cellvpp.protocol.gateway_frames import OFFLINE, Telemetry


class ReportedLoads:
    """A home that never reported its load counts with at most its share of the load bound."""

    def __init__(self, grid: Grid, limits: NetworkLimits) -> None:
        self._reactive_ratio = np.float32(limits.reactive_ratio)
        self._home_counts = np.diff(grid.lv.connection_start)
        self._share_w = limits.compute_load_bound_w(self._home_counts) / self._home_counts.clip(1)
        self._load_w, self._previous_w = np.full((2, grid.home_count), UNKNOWN, np.int32)
        self._changed_s = np.full(grid.home_count, -np.inf)

    def record_loads(self, frame: Telemetry, homes: Int64Array) -> None:
        """`frame` has all homes of the shard, and its gateway sends only `homes`."""
        load_w = frame.load_w
        is_new = (frame.status != OFFLINE) & (load_w != self._load_w) & (load_w != UNKNOWN)
        homes = homes[is_new[homes]]
        self._previous_w[homes], self._changed_s[homes] = self._load_w[homes], frame.token.time_s
        self._load_w[homes] = load_w[homes]

    def inherit_loads(self, old: "ReportedLoads", new_homes: Int64Array) -> None:
        """`new_homes` has the new index of each home of `old`, or -1."""
        self._load_w[new_homes[new_homes >= 0]] = old._load_w[new_homes >= 0]

    def replace_loads(self, feeder: Feeder, present: Conditions, polled_s: float) -> Conditions:
        """Return `present` with the loads that had been reported by `polled_s`."""
        homes, cells = feeder.homes, feeder.cells
        is_later = self._changed_s[homes] > polled_s
        reported_w = np.where(is_later, self._previous_w[homes], self._load_w[homes])
        share_w = self._share_w[cells].repeat(self._home_counts[cells])
        load_w = np.where(reported_w == UNKNOWN, np.minimum(present.load_w, share_w), reported_w)
        change_w, load_alone = (load_w - present.load_w).astype(np.float32), present.load_alone
        return present._replace(
            load_w=present.load_w + change_w,
            load_alone=load_alone._replace(
                active_w=load_alone.active_w - change_w,
                reactive_var=load_alone.reactive_var - self._reactive_ratio * change_w,
            ),
        )
