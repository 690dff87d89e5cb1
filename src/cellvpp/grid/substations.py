"""Feeders that share a source, and so the branches of a substation.

Such a grid has two forms, with the same positions of MV buses, cells and homes:

- In the stored form each feeder is a tree. The first feeder of a source, its *supplier*, also has
  the shared buses, and each of the others names the busbar that supplies it.
- In the joined form, which all physics uses, each source is one tree with its supplier's id.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.equipment import Substations
from cellvpp.grid.ids import IdList, create_ids
from cellvpp.grid.model import UNRATED_VA, Forest, Grid, accumulate_starts
from cellvpp.grid.port_phases import count_used_ports
from cellvpp.grid.selection import select_elements
from cellvpp.numerics.arrays import (
    PHASORS,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
)

# A branch that drops less at its rating counts as a switch, such as 1 milliohm at 400 A and 4 kV.
_MAX_SWITCH_DROP_PU: Final = 3e-4


def find_suppliers(grid: Grid) -> Int64Array:
    """Return the position of each feeder's supplier, which is its own if it shares no source."""
    feeders, (_, busbars, supplies) = np.arange(grid.feeder_count), grid.substations
    if not supplies.any():
        return feeders
    bus_feeders = feeders.repeat(np.diff(grid.mv.bus_start))
    suppliers = feeders.copy()
    for bus in np.flatnonzero(supplies):
        feeder, matches = bus_feeders[bus], bus_feeders[np.flatnonzero(busbars == supplies[bus])]
        is_root = bus == grid.mv.bus_start[feeder]
        if (
            len(matches) != 1
            or supplies[grid.mv.bus_start[matches[0]]]
            or is_root == (matches[0] == feeder)
        ):
            raise InputError(
                f"feeder {grid.get_feeder_name(feeder)} has supply_busbar = {supplies[bus]:g}, "
                "which must be the busbar of one upstream bus, in a feeder that has its own source"
            )
        suppliers[feeder] = matches[0]
    return suppliers


def find_source_start(grid: Grid) -> Int32Array:
    """Return each source's first feeder, then the count. Feeders must follow their supplier."""
    return np.append(np.unique(find_suppliers(grid)), grid.feeder_count).astype(np.int32)


def find_outlets(grid: Grid) -> tuple[Int64Array, Int64Array]:
    """Return the feeders that start at a busbar, and the MV bus of each one's first branch."""
    buses = np.flatnonzero(grid.substations.supply_busbar)
    return grid.mv.bus_start.searchsorted(buses, side="right") - 1, buses


class ExitBranches(NamedTuple):
    """What derates scale: the first rating on each path from a feeder's start to its homes.

    The next ratings are scaled too if they carry less together on some phase, so the scaled ratings
    include a minimum cut of the feeder. They are also scaled behind a substation or a switch.
    """

    buses: Int64Array  # the MV buses whose branch has such a rating, parents first
    bus_feeders: Int64Array
    cells: Int64Array  # those on whose path no MV rating is the last to be scaled
    cell_feeders: Int64Array
    cell_rating_va: Float64Array  # per phase; with no rating in the cell, that of the devices
    first_buses: Int64Array  # (feeders,)
    capacity_va: Float64Array  # (feeders,) mean phase's scaled cut; infinite for a shared bus
    is_oversized: BoolArray  # (LV buses,) unrated, a switch, or above the cut below it


def find_exit_branches(grid: Grid) -> ExitBranches:
    mv, homes = grid.mv, grid.homes
    first_buses = mv.bus_start[:-1].astype(np.int64)
    feeders, outlets = find_outlets(grid)
    first_buses[feeders] = outlets
    parents, cell_buses = _list_global_buses(mv)
    is_rated = mv.rating_va < UNRATED_VA
    rating_va = np.where(is_rated, mv.rating_va, np.inf)
    home_w = homes.battery_w + np.maximum(homes.solar_w, homes.ev_charger_w)
    weakest, lv = _reduce_to_cuts(grid.lv)
    rated_cell_va = _compute_cell_ratings_va(weakest, np.where(home_w > 0, np.inf, 0))
    port_counts = count_used_ports(grid)
    is_final = is_rated & _mark_bottlenecks(mv, rating_va, rated_cell_va, port_counts)
    is_final &= ~_mark_supply_equipment(grid, parents, cell_buses)
    is_first = np.isin(np.arange(len(parents)), first_buses)
    is_open = np.zeros(len(parents) + 1, np.bool_)  # the next rating below the bus is scaled
    is_scaled = np.zeros(len(parents), np.bool_)
    for bus, parent in enumerate(parents.tolist()):
        is_reached = is_first[bus] or is_open[parent]
        is_open[bus] = is_reached and not is_final[bus]
        is_scaled[bus] = is_reached and is_rated[bus]
    cell_va = _compute_cell_ratings_va(lv, home_w / lv.resistance_pu.shape[1])
    buses = np.flatnonzero(is_scaled & _mark_paths(parents, cell_buses))
    cells = np.flatnonzero(is_open[cell_buses] & (cell_va > 0))
    rating_va[~is_scaled] = np.inf
    scaled_cell_va = np.where(is_open[cell_buses], cell_va * port_counts.mean(axis=0), np.inf)
    cut_va = np.minimum(rating_va, _sum_cuts_va(parents, rating_va, cell_buses, scaled_cell_va))
    capacity_va = cut_va[first_buses]
    capacity_va[np.setdiff1d(find_suppliers(grid)[feeders], feeders)] = np.inf
    is_lv_switch = _mark_switches(grid.lv)
    return ExitBranches(
        buses,
        mv.bus_start.searchsorted(buses, side="right") - 1,
        cells,
        mv.connection_start.searchsorted(cells, side="right") - 1,
        cell_va[cells],
        first_buses,
        capacity_va,
        (weakest.rating_va < grid.lv.rating_va) | (lv.rating_va >= UNRATED_VA) | is_lv_switch,
    )


def _mark_bottlenecks(
    mv: Forest, rating_va: Float64Array, cell_va: Float64Array, port_counts: Int64Array
) -> BoolArray:
    """Mark the branches that are rated at most the cut below them: in total, and on each phase.

    `cell_va` is for each of a cell's phases, and `port_counts` has shape (P, cells).
    """
    parents, cell_buses = _list_global_buses(mv)
    mean_cut_va = _sum_cuts_va(parents, rating_va, cell_buses, cell_va * port_counts.mean(axis=0))
    is_bottleneck = rating_va <= mean_cut_va
    if len(port_counts) > 1:
        # A single-phase branch is stored with no negative sequence, and a third of its rating.
        impedance_pu = mv.resistance_pu + 1j * mv.reactance_pu
        is_single = abs(PHASORS @ impedance_pu @ PHASORS.conj()) < 1e-3 * abs(impedance_pu[:, 0, 0])
        phase_rating_va = np.where(is_single, 3 * rating_va, rating_va)
        for counts in port_counts:
            port_va = np.where(counts > 0, cell_va, 0) * counts
            cut_va = _sum_cuts_va(parents, phase_rating_va, cell_buses, port_va)
            is_bottleneck &= (rating_va <= cut_va) | (cut_va == 0)
    return is_bottleneck


def _reduce_to_cuts(lv: Forest) -> tuple[Forest, Forest]:
    """Lower each rating to the minimum cut below it: of its weakest phase, and of its strongest."""
    cuts_va, is_rated = _sum_phase_cuts_va(lv), lv.rating_va < UNRATED_VA
    weakest, strongest = (
        lv._replace(rating_va=np.where(is_rated, np.fmin(cut_va, lv.rating_va), lv.rating_va))
        for cut_va in (np.fmin.reduce(cuts_va), np.fmax.reduce(cuts_va))
    )
    return weakest, strongest


def _sum_phase_cuts_va(lv: Forest) -> Float32Array:
    """Return the cuts to the homes and fixed power, of shape (P, buses). NaN is an unused phase."""
    parents, home_buses = _list_global_buses(lv)
    rating_va = np.where(lv.rating_va < UNRATED_VA, lv.rating_va, np.inf)
    phase_count, cuts_va = lv.resistance_pu.shape[1], []
    _, fixed_buses, fixed_phases = np.nonzero(lv.fixed_power)
    for phase in range(phase_count):
        is_on_phase = (lv.connection_phases >> phase & 1 > 0) | (phase_count == 1)
        buses = np.union1d(home_buses[is_on_phase], fixed_buses[fixed_phases == phase])
        cuts_va.append(_sum_cuts_va(parents, rating_va, buses, np.full(len(buses), np.inf)))
    return np.where(np.array(cuts_va) > 0, cuts_va, np.nan).astype(np.float32)


def _sum_cuts_va(
    parents: Int64Array, rating_va: Float64Array, cell_buses: Int64Array, cell_va: Float64Array
) -> Float64Array:
    """Return the most that the branches and cells below each bus can carry: their minimum cut."""
    cut_va = np.bincount(cell_buses, cell_va, len(parents) + 1).astype(np.float64)
    for bus in reversed(range(len(parents))):
        cut_va[parents[bus]] += min(rating_va[bus], cut_va[bus])
    return np.asarray(cut_va[:-1], np.float64)


def _mark_switches(forest: Forest) -> BoolArray:
    impedance_pu = np.hypot(forest.resistance_pu, forest.reactance_pu).max(axis=(1, 2))
    return np.asarray(impedance_pu * forest.rating_va < _MAX_SWITCH_DROP_PU)


def _mark_supply_equipment(grid: Grid, parents: Int64Array, cell_buses: Int64Array) -> BoolArray:
    """Mark switches, substations' transformers, and branches that supply only substations."""
    is_marked, busbars = _mark_switches(grid.mv), grid.substations.busbar
    if busbars.any():
        is_marked |= (busbars > 0) | ~_mark_paths(np.where(busbars > 0, -1, parents), cell_buses)
    return is_marked


def _mark_paths(parents: Int64Array, buses: Int64Array) -> BoolArray:
    """Mark `buses` and all their ancestors."""
    is_marked = np.isin(np.arange(len(parents) + 1), buses)
    for bus in reversed(range(len(parents))):
        is_marked[parents[bus]] |= is_marked[bus]
    return is_marked[:-1]


def find_exit_cables(grid: Grid, exits: ExitBranches) -> tuple[Int64Array, Int64Array]:
    """Return the rated LV buses that have only oversized branches above them, and their feeders."""
    lv, buses, feeders = grid.lv, [], []
    is_open = exits.is_oversized[lv.bus_start[exits.cells]]
    for cell, feeder in zip(exits.cells[is_open], exits.cell_feeders[is_open], strict=True):
        start, stop = lv.bus_start[cell : cell + 2].tolist()
        open_buses = {start}
        for bus in range(start + 1, stop):
            if start + int(lv.parent[bus]) not in open_buses:
                continue
            if lv.rating_va[bus] < UNRATED_VA:
                buses.append(bus)
                feeders.append(feeder)
            if exits.is_oversized[bus]:
                open_buses.add(bus)
    return np.array(buses, np.int64), np.array(feeders, np.int64)


def _compute_cell_ratings_va(forest: Forest, home_va: Float64Array) -> Float64Array:
    """Return the sum of the first ratings in each cell, with `home_va` on a path that has none."""
    root_va = forest.rating_va[forest.bus_start[:-1]].astype(np.float64)
    if (root_va < UNRATED_VA).all():
        return root_va
    parents, connection_buses = _list_global_buses(forest)
    filled_va = np.bincount(connection_buses, home_va, len(parents) + 1)
    for bus in reversed(range(len(parents))):
        if filled_va[bus] and forest.rating_va[bus] < UNRATED_VA:
            filled_va[bus] = forest.rating_va[bus]
        filled_va[parents[bus]] += filled_va[bus]
    return np.where(root_va < UNRATED_VA, root_va, filled_va[forest.bus_start[:-1]])


def join_feeders(grid: Grid) -> Grid:
    """Return the joined form of `grid`."""
    if not grid.substations.supply_busbar.any():
        return grid
    mv, (derating, busbars, supplies) = grid.mv, grid.substations
    parents, cell_buses = _list_global_buses(mv)
    for bus in np.flatnonzero(supplies * (parents < 0)):
        parents[bus] = np.argmax(busbars == supplies[bus])
    start = find_source_start(grid)
    suppliers, names = start[:-1], grid.names.feeders
    mv = mv._replace(
        bus_start=mv.bus_start[start],
        connection_start=mv.connection_start[start],
        voltage_ratio=mv.voltage_ratio[suppliers],
    )
    return grid._replace(
        ids=grid.ids._replace(feeders=IdList.from_array(grid.ids.feeders.select_ids(suppliers))),
        mv=_set_global_buses(mv, parents, cell_buses),
        source_voltage_pu=grid.source_voltage_pu[suppliers],
        names=grid.names._replace(feeders=names[suppliers] if len(names) else names),
        substations=Substations(derating, busbars),
    )


def split_feeders(grid: Grid) -> Grid:
    """Return the stored form of an imported `grid`, with a feeder for each line from a busbar.

    A feeder has the name of that line. The cells of no such line form a feeder with the source's
    name. Positions change, and ids follow them.
    """
    parents, cell_buses = _list_global_buses(grid.mv)
    sources = np.arange(grid.feeder_count).repeat(np.diff(grid.mv.bus_start))
    is_outlet = _mark_outlets(grid, parents, cell_buses)
    is_outlet &= np.bincount(sources, is_outlet)[sources] > 1
    if not is_outlet.any():
        return grid

    # A feeder is identified by its outlet, or else by its source's bus.
    keys = np.where(is_outlet, np.arange(len(parents)), grid.mv.bus_start[sources])
    for bus in np.flatnonzero(~is_outlet & (parents >= 0)):
        keys[bus] = keys[parents[bus]]
    feeder_keys = np.unique(keys[cell_buses])
    feeders = feeder_keys.searchsorted(keys)  # shared buses with no cell join the first outlet
    buses = feeders.argsort(kind="stable").astype(np.int32)
    cells = feeders[cell_buses].argsort(kind="stable").astype(np.int32)

    busbars = grid.substations.busbar
    substations = grid.substations._replace(supply_busbar=busbars[parents] * is_outlet)
    names = np.where(is_outlet, grid.names.mv_branches, grid.list_names("feeders")[sources])
    split = select_elements(
        grid._replace(substations=substations), sources[feeder_keys].astype(np.int32), buses, cells
    )
    mv = split.mv._replace(
        bus_start=accumulate_starts(np.bincount(feeders)),
        connection_start=accumulate_starts(np.bincount(feeders[cell_buses])),
    )
    positions = np.append(buses.argsort(), -1)
    return split._replace(
        ids=create_ids((len(feeder_keys), grid.cell_count, grid.home_count)),
        mv=_set_global_buses(mv, positions[parents[buses]], positions[cell_buses[cells]]),
        names=split.names._replace(feeders=names[feeder_keys]),
    )


def _mark_outlets(grid: Grid, parents: Int64Array, cell_buses: Int64Array) -> BoolArray:
    """Mark the children of a busbar that have a cell, and no other busbar with one, below them."""
    is_busbar = np.append(np.resize(grid.substations.busbar, len(parents)) > 0, False)
    has_cell, has_busbar = np.zeros((2, len(parents) + 1), np.bool_)
    has_cell[cell_buses] = True
    for bus in reversed(range(len(parents))):
        has_busbar[bus] |= is_busbar[bus] & has_cell[bus]
        has_busbar[parents[bus]] |= has_busbar[bus]
        has_cell[parents[bus]] |= has_cell[bus]
    return np.asarray(is_busbar[parents] & (has_cell & ~has_busbar)[:-1])


def _list_global_buses(mv: Forest) -> tuple[Int64Array, Int64Array]:
    """Return `parent` and `connection_bus`, counted from the first bus of the forest."""
    roots = mv.bus_start[:-1].astype(np.int64)
    parents = np.where(mv.parent < 0, -1, mv.parent + roots.repeat(np.diff(mv.bus_start)))
    return parents, mv.connection_bus + roots.repeat(np.diff(mv.connection_start))


def _set_global_buses(mv: Forest, parents: Int64Array, cell_buses: Int64Array) -> Forest:
    roots = mv.bus_start[:-1]
    parents = (parents - roots.repeat(np.diff(mv.bus_start))).clip(min=-1)
    cell_buses = cell_buses - roots.repeat(np.diff(mv.connection_start))
    return mv._replace(parent=parents.astype(np.int32), connection_bus=cell_buses.astype(np.int32))
