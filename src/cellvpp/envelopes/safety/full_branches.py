"""The voltage that a nearly full branch needs, because its load draws more current at a lower one.

Invariant: all import together lowers no bus by more than its *import ceiling*, and the import and
export of its own cell together by no more than its *joint ceiling*. Export adds no power to the
branch, but lowers its voltage from other phases and by absorption. Only an LV branch that read
loads nearly fill has a joint ceiling, unless they surely overload it. Other cells' export has none,
because one such branch would stop that of its whole feeder. A ceiling has the shape of voltage
rows. It is infinite on the upper side, and where the lower voltage limit comes first.
"""

from copy import copy
from typing import Final

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.box import interpolate_limits
from cellvpp.envelopes.safety.estimation import State, TierState
from cellvpp.envelopes.safety.joint_trees import JointTrees, Selection
from cellvpp.envelopes.safety.rooms import compact_rows, find_loaded_buses, minimise_by_tree
from cellvpp.envelopes.safety.sweeps import (
    FLOW,
    VOLTAGE,
    Reach,
    compute_usage,
    find_trees,
    minimise_over_rows,
)
from cellvpp.envelopes.safety.tiers import Tiers, sum_ports
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Int32Array, Int64Array

# Of its rating, what a study may add to a branch that the assumed load may overload.
_LEAST_LOADING_ROOM: Final = 3e-4
# Likewise for leases, at measured load. A row without any room would stop its feeder's growth.
_OVERLOADED_ROOM: Final = 1e-3
_TOLERANCE_PU: Final = 2e-6  # for the rounding of float32 sums
# The kinds of ceiling.
_IMPORT_ONLY: Final = 0
_JOINT: Final = 1


class ImportCeilings:
    """The ceilings of one state. Arrays of rows have all LV buses, and then all MV buses."""

    def __init__(
        self, tiers: Tiers, state: State, reach: Reach, gains: Float32Array, feeders: Trees
    ) -> None:
        """`gains`, the ratio of AC to linear effect in the cells' rows, may change in place."""
        self._trees = JointTrees(tiers.cells.trees, feeders, tiers.port_nodes, tiers.ratio)
        self._reach, self._gains = reach, gains
        bus_count, planning = len(gains), tiers.planning
        self._ceilings_pu: dict[int, Float32Array] = {}  # by kind, if any row is finite
        cells = self._trees.cells
        buses, rating_va = _find_full_buses(cells, state.cells, tiers.cell_rating_va, planning)
        if len(buses):
            full = TierState(*(each[buses] for each in state.cells))
            self._store_rows(_IMPORT_ONLY, buses, _compute_cell_room_pu(full, rating_va, planning))
            room_pu = _compute_joint_room_pu(cells, state.cells, buses, rating_va, planning)
            self._store_rows(_JOINT, buses, room_pu)
        tier, rating_va = state.feeders, tiers.feeder_current_rating_va
        if len(_find_full_buses(feeders, tier, rating_va, planning)[0]):
            tier = tier._replace(voltage_room_pu=tier.voltage_room_pu + tiers.feeder_margin_pu)
            self._store_rows(_IMPORT_ONLY, np.s_[bus_count:], _compute_feeder_room_pu(tiers, tier))

    def remove_ceilings(self) -> None:
        self._ceilings_pu = {}

    def select_trees(
        self, trees: JointTrees, reach: Reach, selection: Selection
    ) -> "ImportCeilings":
        """Return the ceilings of `trees`, a copy of `selection`, whose homes have `reach`."""
        ceilings = copy(self)
        ceilings._trees, ceilings._reach = trees, reach
        if self._ceilings_pu:
            ceilings._gains = selection.lv_buses.gather(self._gains)
            ceilings._ceilings_pu = {
                kind: selected_pu
                for kind, ceiling_pu in self._ceilings_pu.items()
                if np.isfinite(selected_pu := selection.rows.gather(ceiling_pu)).any()
            }
        return ceilings

    def mark_exceeded_cells(self, floors_w: Int32Array, limits_w: Int32Array) -> BoolArray:
        """Mark the cells whose power worsens a row that `limits_w` exceed more than `floors_w`."""
        first_homes = self._trees.cells.connection_start[:-1]
        is_reduced = (self.reduce_limits([floors_w], limits_w) < limits_w).any(axis=0)
        return np.asarray(np.logical_or.reduceat(is_reduced, first_homes))

    def reduce_limits(self, floors_w: list[Int32Array], limits_w: Int32Array) -> Int32Array:
        """Move `limits_w` toward each of `floors_w` in turn, until they fit."""
        for kind in self._ceilings_pu:
            for floor_w in floors_w:
                lower_w = np.minimum(floor_w, limits_w)
                shares = self._compute_shares(kind, lower_w, limits_w)
                if shares is None or shares.min() >= 1:
                    break
                limits_w = interpolate_limits(self._reach, lower_w, limits_w, shares)
        return limits_w

    def limit_growth(
        self, charges_w: Int32Array, previous_w: Int32Array, limits_w: Int32Array
    ) -> Int32Array:
        """Return the part of `limits_w` that may be live together with `charges_w`.

        A home that worsens a row which the charges already exceed gets at most `previous_w`.
        """
        for kind in self._ceilings_pu:
            upper_w = np.maximum(charges_w, limits_w)
            if (shares := self._compute_shares(kind, charges_w, upper_w)) is not None:
                upper_w = interpolate_limits(self._reach, charges_w, upper_w, shares)
                np.copyto(upper_w, previous_w, where=shares < 0)
                limits_w = np.minimum(limits_w, upper_w)
        return limits_w

    def _store_rows(self, kind: int, rows: Int64Array | slice, room_pu: Float32Array) -> None:
        if np.isfinite(room_pu).any():
            if kind not in self._ceilings_pu:
                shape = len(self._gains) + len(self._trees.feeders.branches), *room_pu.shape[1:]
                self._ceilings_pu[kind] = np.full(shape, np.inf, np.float32)
            self._ceilings_pu[kind][rows] = room_pu

    def _compute_shares(
        self, kind: int, lower_w: Int32Array, upper_w: Int32Array
    ) -> Float32Array | None:
        """Return each limit's share of its power above `lower_w`, or -1 if `lower_w` exceeds.

        The result is None if `upper_w` fits.
        """
        cells, feeders, port_nodes, _ = self._trees
        ceiling_pu = self._ceilings_pu[kind]
        # Only the cells that have a ceiling need a sweep.
        selected = find_trees(cells, ceiling_pu[: len(self._gains)] < np.inf)
        upper_pu = self._compute_usage_pu(kind, upper_w, selected)
        if not (is_exceeded := upper_pu > ceiling_pu + _TOLERANCE_PU).any():
            return None
        lower_pu = self._compute_usage_pu(kind, lower_w, selected)
        free_pu, ratios = ceiling_pu - lower_pu, np.ones((2, *lower_pu.shape), np.float32)
        growth_pu = (upper_pu - lower_pu).clip(_TOLERANCE_PU)
        np.divide(free_pu.clip(0), growth_pu, out=ratios[VOLTAGE], where=is_exceeded)
        ratios[VOLTAGE, free_pu < -_TOLERANCE_PU] = -1
        cell_ratios, feeder_ratios = map(np.copy, np.split(ratios, [len(self._gains)], axis=1))
        if kind == _IMPORT_ONLY:
            roots = cells.bus_start[:-1]
            terminal_ratios = minimise_by_tree(cells, cell_ratios[VOLTAGE])
            np.minimum.at(feeder_ratios[VOLTAGE], port_nodes, terminal_ratios)
            port_shares = minimise_over_rows(feeders, feeder_ratios, feeders.list_trees())[IMPORT]
            # All import of a port passes the flow row of its transformer.
            cell_ratios[FLOW, roots, :, IMPORT] = port_shares.reshape(len(roots), -1)
        shares = minimise_over_rows(cells, cell_ratios, find_trees(cells, cell_ratios < 1))
        if kind == _IMPORT_ONLY:
            shares[EXPORT] = 1
        return np.asarray(shares)

    def _compute_usage_pu(
        self, kind: int, limits_w: Int32Array, selected: Int32Array
    ) -> Float32Array:
        """The rows of cells outside `selected` have only what comes through their MV tree."""
        cells, feeders, port_nodes, ratio = self._trees
        power_w = self._reach.compute_power_w(limits_w)
        if kind == _IMPORT_ONLY:
            power_w[EXPORT] = 0
        port_w = sum_ports(cells, power_w) * np.float32(kind == _IMPORT_ONLY)
        feeder_pu = compute_usage(feeders, port_w)[VOLTAGE]
        cell_pu = self._gains * compute_usage(cells, power_w, selected)[VOLTAGE]
        cell_pu += cells.expand_to_buses(feeder_pu[port_nodes] * ratio[:, None, None])
        return np.concatenate([cell_pu, feeder_pu])


def compile_ceiling_kernels(tiers: Tiers) -> None:
    """Load the kernels that only a full branch, or a row with no room, needs."""
    trees = tiers.cells.trees
    limits_w = np.zeros((2, len(trees.connection_slot)), np.int32)
    reach = Reach(*np.zeros((2, *limits_w.shape), np.float32))
    power_w = reach.compute_power_w(limits_w)
    sum_ports(trees, power_w)
    shares = minimise_over_rows(trees, compute_usage(trees, power_w), trees.list_trees())
    interpolate_limits(reach, limits_w, limits_w, shares)


def _find_full_buses(
    trees: Trees, tier: TierState, rating_va: Float32Array, planning: Planning
) -> tuple[Int64Array, Float32Array]:
    """Return at least the buses whose branch needs more than V_min, and their `rating_va`."""
    rating_va = np.full(len(trees.branches), np.ravel(rating_va), np.float32)
    threshold_va = rating_va * np.float32(0.999 * planning.voltage_min_pu)  # less the rounding
    flow_w, flow_var = compact_rows(trees, tier.flow_w), compact_rows(trees, tier.flow_var)
    buses = find_loaded_buses(trees, flow_w, flow_var, threshold_va)
    return buses, rating_va[buses, None, None]


def _compute_cell_room_pu(
    tier: TierState, rating_va: Float32Array, planning: Planning
) -> Float32Array:
    """Return how far each voltage may fall. Only a surely overloaded branch has a least room."""
    needed_pu = _compute_needed_pu(tier, rating_va)
    highest_pu = planning.voltage_max_pu - tier.voltage_room_pu[..., EXPORT]
    least_loading = np.float32(_OVERLOADED_ROOM) * (needed_pu > highest_pu)
    return _compute_room_pu(tier, needed_pu, least_loading, planning)


def _compute_joint_room_pu(
    trees: Trees, tier: TierState, buses: Int64Array, rating_va: Float32Array, planning: Planning
) -> Float32Array:
    """Return how far `buses` may fall where read loads fill their branch, but may not overload it.

    The bound of unread loads fills many branches, and would stop the export of their feeders.
    A flow includes its branch's losses, so its current follows from the parent's voltage.
    """
    full, branches = TierState(*(each[buses] for each in tier)), trees.branches[buses]
    needed_pu = _compute_needed_pu(full, rating_va)
    read_pu = needed_pu * (-full.flow_w[..., EXPORT] / full.flow_w[..., IMPORT].clip(1)).clip(0, 1)
    room_pu = np.stack([full.voltage_room_pu, tier.voltage_room_pu[branches["parent"]]])
    highest_pu = planning.voltage_max_pu - room_pu[..., EXPORT].min(axis=0)
    root_drop_pu = abs(branches["impedance_pu"].diagonal(0, 1, 2)) * rating_va[..., 0] * read_pu
    highest_pu += root_drop_pu * (branches["parent"] == buses)[:, None]
    needed_pu *= (read_pu > planning.voltage_min_pu) & (read_pu <= highest_pu)
    lowest_pu, parent_pu = (planning.voltage_min_pu + room_pu[..., IMPORT]).clip(_TOLERANCE_PU)
    needed_pu *= (lowest_pu / parent_pu).clip(max=1)
    return _compute_room_pu(full, needed_pu, _OVERLOADED_ROOM, planning)


def _compute_feeder_room_pu(tiers: Tiers, state: TierState) -> Float32Array:
    """Return how far each MV voltage may fall, for the branches that the bus supplies.

    A branch's flow rows already stop import below it, and export there relieves it. So its bound
    goes to the bus above it, or above the highest branch on its path that load may overload.
    Every bound keeps a least room, as that of a surely overloaded LV branch does.
    """
    planning, parents = tiers.planning, tiers.feeders.trees.branches["parent"]
    needed_pu = _compute_needed_pu(state, tiers.feeder_current_rating_va)
    room_pu = _compute_room_pu(state, needed_pu, _OVERLOADED_ROOM, planning)
    lowest_pu = planning.voltage_min_pu + state.voltage_room_pu[..., IMPORT]
    loading = np.hypot(state.flow_w.clip(0), state.flow_var) / tiers.feeder_current_rating_va
    is_overloaded = loading[..., IMPORT] >= lowest_pu
    max_room_pu = np.full_like(room_pu, np.inf)
    for bus, phase in np.argwhere(np.isfinite(room_pu[..., IMPORT])).tolist():
        highest = ancestor = bus
        while parents[ancestor] != ancestor:
            ancestor = parents[ancestor]
            highest = ancestor if is_overloaded[ancestor, phase] else highest
        if parents[highest] != highest:
            row = parents[highest], phase, IMPORT
            max_room_pu[row] = min(max_room_pu[row], room_pu[bus, phase, IMPORT])
    return max_room_pu


def compute_study_room_pu(
    tier: TierState, rating_va: Float32Array, planning: Planning
) -> Float32Array:
    """Return how far each voltage may fall at the load bound."""
    return _compute_room_pu(
        tier, _compute_needed_pu(tier, rating_va), _LEAST_LOADING_ROOM, planning
    )


def _compute_needed_pu(tier: TierState, rating_va: Float32Array) -> Float32Array:
    loading_pu = np.sqrt(tier.flow_w**2 + tier.flow_var**2) / rating_va
    return np.asarray(np.maximum(loading_pu[..., EXPORT], loading_pu[..., IMPORT]))


def _compute_room_pu(
    tier: TierState,
    needed_pu: Float32Array,
    least_loading: Float32Array | float,
    planning: Planning,
) -> Float32Array:
    room_pu = np.full_like(tier.voltage_room_pu, np.inf)
    is_full = needed_pu > planning.voltage_min_pu
    voltage_pu = (planning.voltage_min_pu + tier.voltage_room_pu[is_full, IMPORT]).clip(0)
    least_pu = (
        (least_loading * np.ones_like(needed_pu))[is_full] * voltage_pu**2 / needed_pu[is_full]
    )
    room_pu[is_full, IMPORT] = np.maximum(voltage_pu - needed_pu[is_full], least_pu)
    return room_pu
