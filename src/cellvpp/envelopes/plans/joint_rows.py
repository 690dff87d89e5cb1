"""The rows of both tiers as one system, in which a home's power also uses other cells' rows.

Arrays of rows have all LV buses, and then all MV buses. A *tree* is an MV tree with its cells.
"""

from functools import cached_property
from typing import NamedTuple

import numpy as np

from cellvpp.envelopes.plans.grants import SPARE_RATIO
from cellvpp.envelopes.plans.requests import Requests
from cellvpp.envelopes.safety.grants import Grant
from cellvpp.envelopes.safety.load_steps import APPLIANCE_W, bound_single_load_pu
from cellvpp.envelopes.safety.network import UNLIMITED
from cellvpp.envelopes.safety.rows import LEAST_ROOM_PU, CellRows, FeederRows
from cellvpp.envelopes.safety.sweeps import (
    FLOW,
    VOLTAGE,
    bound_load_effect,
    compute_effects,
    compute_usage,
    find_trees,
)
from cellvpp.envelopes.safety.trees import ALIGNED, OPPOSED, Trees
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array


class Usage(NamedTuple):
    rows: Float32Array  # (2, buses, P, 2)
    shared_pu: Float32Array  # the part of the voltage rows that comes through the MV tree


class LoadSteps(NamedTuple):
    """What one change of load adds to each voltage row. The minimum headroom waives neither."""

    largest_pu: Float32Array  # of `load_step_kw`
    appliance_pu: Float32Array  # of at most `APPLIANCE_W`

    def compute_least_room_pu(self, free_pu: Float32Array) -> Float32Array:
        """Return what a cell's leases keep of `free_pu`, even if the largest step needs it all.

        That serves the homes which hardly affect the row. It leaves room for an appliance.
        """
        return np.asarray((free_pu - self.appliance_pu).clip(0, LEAST_ROOM_PU))


class JointRows:
    """One state. `extra_pu`, of shape (cells, P, 2), is added to the cells' voltage room."""

    def __init__(
        self,
        cells: CellRows,
        requests: Requests,
        rating_factor: Float32Array,
        extra_pu: Float32Array | None = None,
    ) -> None:
        self.cells, tiers, defaults_w = cells, cells.tiers, requests.defaults_w
        if extra_pu is None:
            extra_pu = np.zeros((len(tiers.ratio), cells.trees.phase_count, 2), np.float32)
        self._selected = cells.trees.list_trees()
        budget_w = np.ceil(tiers.sum_ports(defaults_w, cells.reach))
        floor = Grant(cells.sum_limits(defaults_w), budget_w, 0 * extra_pu)
        feeders = FeederRows(tiers, cells.state.feeders, rating_factor, floor, floor.total_w)
        self.coupling = self.pad_cell_rows(SPARE_RATIO * cells.compute_coupling())
        self.room = np.hstack([cells.compute_room(0 * extra_pu), feeders.compute_room(UNLIMITED)])
        if extra_pu.any():
            self.room[VOLTAGE] += self.expand_terminals(extra_pu)
        # Unreachable homes that fill a row leave the other homes none of it.
        least_pu = compute_usage(cells.trees, requests.lowest_w, reach=cells.reach)[VOLTAGE]
        np.maximum(self.room[VOLTAGE], self.pad_cell_rows(least_pu), out=self.room[VOLTAGE])

    def select_trees(self, is_selected: BoolArray) -> None:
        """Make the usage of other trees meaningless, and cheap."""
        cell_counts = np.diff(self.cells.tiers.grid.mv.connection_start)
        self._selected = np.flatnonzero(is_selected.repeat(cell_counts)).astype(np.int32)

    def pad_cell_rows(self, values: Float32Array) -> Float32Array:
        return np.concatenate([values, np.zeros_like(self.cells.state.feeders.flow_w)])

    def expand_terminals(self, terminal_pu: Float32Array) -> Float32Array:
        """Return what `terminal_pu`, at each cell's MV bus, uses of the voltage rows."""
        return self.coupling * self.pad_cell_rows(self.cells.trees.expand_to_buses(terminal_pu))

    def get_terminals(self, voltage_pu: Float32Array) -> Float32Array:
        return np.asarray(voltage_pu[len(self.cells.trees.branches) :][self.cells.tiers.port_nodes])

    def compute_usage(self, limits_w: Int32Array) -> Usage:
        cells = self.cells
        port_w = cells.tiers.sum_ports(limits_w, cells.reach)
        feeder_rows = compute_usage(cells.create_feeder_trees(limits_w), port_w)
        rows = np.hstack(
            [compute_usage(cells.trees, limits_w, self._selected, cells.reach), feeder_rows]
        )
        shared_pu = self.expand_terminals(self.get_terminals(rows[VOLTAGE]))
        rows[VOLTAGE] += shared_pu
        return Usage(rows, shared_pu)

    def compute_step_usage(self, limits_w: Int32Array, need_w: Int32Array) -> Usage:
        """Return the usage of the step rows, of shape (buses, P, 2)."""
        cells, tiers = self.cells, self.cells.tiers
        power_w = cells.reach.compute_power_w(limits_w)
        powers_w = power_w, np.minimum(need_w, power_w, dtype=np.float32)
        port_powers_w = map(tiers.sum_ports, powers_w)
        feeder_pu = _sum_expected_pu(cells.create_feeder_trees(limits_w), None, *port_powers_w)
        usage_pu = np.concatenate(
            [_sum_expected_pu(cells.trees, self._selected, *powers_w), feeder_pu]
        )
        shared_pu = self.expand_terminals(self.get_terminals(usage_pu))
        return Usage(usage_pu + shared_pu, shared_pu)

    def compute_change(self) -> Float32Array:
        """Return what the change bound adds to each row. An MV rating also has spare budgets."""
        tiers = self.cells.state.cells, self.cells.state.feeders
        change = np.hstack([(tier.voltage_change_pu, tier.flow_change_w) for tier in tiers])
        ratings = FLOW, slice(len(self.cells.trees.branches), None)
        np.maximum(change[ratings], (SPARE_RATIO - 1) * self.room[ratings], out=change[ratings])
        return change

    @cached_property
    def load_steps(self) -> LoadSteps:
        step_w = 1000 * self.cells.tiers.planning.direct_change.load_step_kw
        change_pu = self.compute_change()[VOLTAGE]  # zero in a state at the planning bounds
        return LoadSteps(
            np.minimum(self._bound_step_pu(step_w), change_pu),
            np.minimum(self._bound_step_pu(min(step_w, APPLIANCE_W)), change_pu),
        )

    def _bound_step_pu(self, step_w: float) -> Float32Array:
        """Return what `step_w` at one home, or else the end of its load, adds to each voltage.

        At most `load_step_kw` of that load ends.
        """
        cells, change = self.cells, self.cells.tiers.planning.direct_change
        load_w = np.minimum(cells.state.load_w, np.float32(1000 * change.load_step_kw))
        started_pu, feeder_pu = bound_single_load_pu(cells.tiers, np.full_like(load_w, step_w))
        ended_pu = bound_load_effect(cells.trees, load_w, True)[VOLTAGE, ..., ::-1]
        return np.concatenate([np.maximum(started_pu, ended_pu), feeder_pu])

    def find_trees(self, is_marked: BoolArray) -> BoolArray:
        """Mark the trees that have a marked row."""
        tiers, bus_count = self.cells.tiers, len(self.cells.trees.branches)
        cell_start = tiers.grid.mv.connection_start
        has_mark = np.zeros(len(cell_start) - 1, np.bool_)
        cells = find_trees(tiers.cells.trees, is_marked[..., :bus_count, :, :])
        has_mark[cell_start.searchsorted(cells, side="right") - 1] = True
        has_mark[find_trees(tiers.feeders.trees, is_marked[..., bus_count:, :, :])] = True
        return has_mark

    def minimise_by_tree(self, values: Float32Array) -> Float32Array:
        """Return the least of `values`, of shape (buses, ...), in each tree."""
        tiers, bus_count = self.cells.tiers, len(self.cells.trees.branches)
        first_buses = tiers.cells.trees.bus_start[tiers.grid.mv.connection_start[:-1]]
        least = np.minimum.reduceat(values[bus_count:], tiers.feeders.trees.bus_start[:-1])
        return np.asarray(np.minimum(least, np.minimum.reduceat(values[:bus_count], first_buses)))

    def expand_to_homes(self, is_marked: BoolArray) -> BoolArray:
        """Mark the homes of the marked trees."""
        cell_start = self.cells.tiers.grid.mv.connection_start
        return is_marked.repeat(np.diff(self.cells.trees.connection_start[cell_start]))

    def expand_trees(self, is_marked: BoolArray) -> BoolArray:
        """Mark the buses of the marked trees, with shape (buses, 1, 1)."""
        tiers = self.cells.tiers
        by_cell = is_marked.repeat(np.diff(tiers.grid.mv.connection_start))
        by_lv_bus = tiers.cells.trees.expand_to_buses(by_cell)
        return np.append(by_lv_bus, tiers.feeders.trees.expand_to_buses(is_marked))[:, None, None]


def _sum_expected_pu(
    trees: Trees, selected: Int32Array | None, power_w: Float32Array, need_w: Float32Array
) -> Float32Array:
    effects, needs = (compute_effects(trees, each_w, selected) for each_w in (power_w, need_w))
    relief_pu = (needs[ALIGNED] + needs[OPPOSED])[..., ::-1]
    return np.asarray(effects[ALIGNED] + needs[OPPOSED] - relief_pu)
