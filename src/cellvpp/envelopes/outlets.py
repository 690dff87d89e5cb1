"""Derates of feeders that share a tree with the other feeders of their substation."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import BoolArray, Float32Array, Int32Array, Int64Array
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.extremes import compute_extremes
from cellvpp.envelopes.safety.network import UNLIMITED, Network, compute_phase_rating_va
from cellvpp.grid.model import Grid
from cellvpp.grid.substations import find_outlets, find_source_start, join_feeders

_DERATE_WAIVER: Final = np.uint8(2)  # in `is_rating_waived`, whose bit 0 belongs to the model


class Outlets(NamedTuple):
    """The first branch of each feeder that starts at a busbar."""

    source_start: Int32Array  # (trees + 1,) each tree's first feeder
    cell_start: Int32Array  # (feeders + 1,)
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
        return cls(
            find_source_start(grid),
            grid.mv.connection_start,
            feeders,
            buses,
            rating_va,
            planning.thermal_limits,
        )

    def apply_derates(
        self, network: Network, default_grants: Int32Array, rating_factor: Float32Array
    ) -> BoolArray:
        """Set the outlets' ratings in `network`, and return the budgets to withhold, (2, cells).

        No derate goes below `default_grants`. A rating that those can fill is waived in exchange
        for its feeder's budgets, or it would block every feeder that moves the busbar's voltage.
        """
        factors, branches = rating_factor[self.feeders], network.branches
        is_limited = self.has_thermal_limits | (factors < 1)
        rating_va = np.maximum(factors * self.rating_va, 1)
        branches["rating_va"][self.buses] = np.where(is_limited, rating_va, UNLIMITED)
        branches["is_rating_waived"][self.buses] &= ~_DERATE_WAIVER
        is_withheld = np.zeros((2, len(network.connection_bus)), np.bool_)
        for index in np.flatnonzero(factors < 1):
            bus, feeder = self.buses[index], self.feeders[index]
            tree = int(network.bus_start.searchsorted(bus, side="right")) - 1
            compute_extremes(network, tree, default_grants, np.ones(2))
            squared_flow = network.buses["squared_flow"][bus - network.bus_start[tree]]
            is_full = squared_flow.max(axis=0) > rating_va[index] ** 2 * network.min_squared_pu
            branches["is_rating_waived"][bus] |= _DERATE_WAIVER * is_full
            is_withheld[:, slice(*self.cell_start[feeder : feeder + 2])] = is_full[:, None]
        return is_withheld

    def select_root_factors(self, rating_factor: Float32Array) -> Float32Array:
        """Return the factor of each tree's first branch."""
        root_factors = rating_factor.copy()
        root_factors[self.feeders] = 1
        return np.asarray(root_factors[self.source_start[:-1]])
