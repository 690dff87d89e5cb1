"""Derates of feeders that share a tree with the other feeders of their substation."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import Float32Array, Int32Array, Int64Array
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.extremes import compute_extremes
from cellvpp.envelopes.safety.network import UNLIMITED, Network, compute_phase_rating_va
from cellvpp.grid.model import Grid
from cellvpp.grid.substations import find_outlets, find_source_start, join_feeders

_FLOW_TOLERANCE: Final = 1e-6  # covers the rounding of a squared flow to float32


class Outlets(NamedTuple):
    """The first branch of each feeder that starts at a busbar."""

    source_start: Int32Array  # (trees + 1,) each tree's first feeder
    feeders: Int64Array
    buses: Int64Array
    rating_va: Float32Array
    has_thermal_limits: bool

    @classmethod
    def from_grid(cls, grid: Grid, planning: Planning) -> "Outlets | None":
        feeders, buses = find_outlets(grid)
        if not len(feeders):
            return None
        rating_va = compute_phase_rating_va(join_feeders(grid).mv)[buses]
        return cls(find_source_start(grid), feeders, buses, rating_va, planning.thermal_limits)

    def apply_derates(
        self, network: Network, default_grants: Int32Array, rating_factor: Float32Array
    ) -> Float32Array:
        """Set the outlets' ratings in `network`, and return the factor of each tree's first branch.

        As there, no derate applies to the flow of `default_grants`.
        """
        factors, branches = rating_factor[self.feeders], network.branches
        is_limited = self.has_thermal_limits | (factors < 1)
        rating_va = np.maximum(factors * self.rating_va, 1)
        branches["rating_va"][self.buses] = np.where(is_limited, rating_va, UNLIMITED)
        for bus in self.buses[factors < 1]:
            tree = int(network.bus_start.searchsorted(bus, side="right")) - 1
            compute_extremes(network, tree, default_grants, np.ones(2))
            squared_flow = network.buses["squared_flow"][bus - network.bus_start[tree]]
            branches["exempt_flow"][bus] = squared_flow * (1 + _FLOW_TOLERANCE)
        root_factors = rating_factor.copy()
        root_factors[self.feeders] = 1
        return np.asarray(root_factors[self.source_start[:-1]])
