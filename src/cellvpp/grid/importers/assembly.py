"""Conversion of a traced network into per-unit `Grid` arrays.

Each source is one feeder. Above low voltage, a bus's base is its own no-load voltage, which
absorbs the ratio and tap of every transformer upstream; `voltage_limits` corrects its limits for
that. In a cell, the base is the nominal voltage.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.grid.equipment import Grounding, MeteredLoads, Primaries, SiteRatings
from cellvpp.grid.ids import create_ids
from cellvpp.grid.importers.area_losses import compute_area_losses
from cellvpp.grid.importers.connections import Connections
from cellvpp.grid.importers.equipment import (
    choose_nominal_voltages_v,
    tabulate_charging,
    tabulate_compensation,
    tabulate_regulators,
    tabulate_substations,
    tabulate_supplies,
)
from cellvpp.grid.importers.grounding import compute_loop_gains, tabulate_grounding
from cellvpp.grid.importers.network import (
    ALL_PHASES,
    POSITIVE_SEQUENCE,
    SEQUENCE_PROJECTORS,
    ZERO_SEQUENCE,
    Network,
    compute_sequence_impedances,
)
from cellvpp.grid.importers.phases import compute_imbalance_projectors, find_primary_phases
from cellvpp.grid.importers.radial import RadialNetwork, TracedBus
from cellvpp.grid.importers.reduction import reduce_buses
from cellvpp.grid.importers.voltage_limits import (
    Area,
    compute_area_limits_pu,
    compute_nominal_ratios,
    tabulate_margins,
)
from cellvpp.grid.model import (
    FIXED_LOAD_VAR,
    FIXED_LOAD_W,
    UNRATED_VA,
    Contracts,
    Forest,
    Grid,
    accumulate_starts,
    create_default_contracts,
)
from cellvpp.grid.names import Names, encode_names
from cellvpp.grid.stored import StoredGrid
from cellvpp.grid.transposition import compute_asymmetry
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    BoolArray,
    ComplexArray,
    Float64Array,
    Int32Array,
)

IndexArray = NDArray[np.intp]


class _BusTable(NamedTuple):
    """Every traced bus, then one ideal bus per source. Parents index this table."""

    parent: Int32Array
    source: Int32Array
    cell_root: Int32Array
    is_regulated: BoolArray
    voltage_ratio: Float64Array  # no-load voltage over base voltage
    impedance_pu: ComplexArray  # (buses, 3, 3)
    rating_va: Float64Array  # per phase
    neutral_rating_va: Float64Array
    fixed_power: Float64Array  # (rows, buses, 3)
    unbalanced_power: Float64Array  # (rows, buses, 3)
    metered_power: Float64Array  # (rows, buses, 3)


def assemble_grid(
    network: Network,
    radial: RadialNetwork,
    connections: Connections,
    nominal_voltage_v: float,
    limits_pu: tuple[float, float] = (1.10, 0.94),
) -> StoredGrid:
    """Return the feeders and cells that have homes. `limits_pu` is the highest and the lowest."""
    table = _tabulate_buses(radial, connections, nominal_voltage_v)
    cell_roots, home_cell = np.unique(table.cell_root[connections.home_bus], return_inverse=True)
    sources, cell_feeder = np.unique(table.source[cell_roots], return_inverse=True)
    traced_buses, zero_pu = _list_table_buses(radial), None
    _move_fixed_power_upstream(table, traced_buses, cell_roots)
    _reserve_area_losses(table, traced_buses, cell_roots, limits_pu[IMPORT])
    if network.phase_count == 3:
        _amplify_zero_sequence(table, compute_loop_gains(network, radial))
        all_roots = np.r_[cell_roots, connections.uncontrolled_roots].astype(np.int32)
        _add_upstream_imbalance(table, radial, all_roots)
        zero_pu = compute_sequence_impedances(table.impedance_pu)[:, ZERO_SEQUENCE]
    charging_rise_pu, charging_flow_var = _apply_line_charging(table, connections.charging_var)

    ideal_buses = table.parent[cell_roots][table.parent[cell_roots] >= len(radial.buses)]
    is_mv = (table.cell_root < 0) & np.isin(table.source, sources)
    mv_buses: IndexArray = np.r_[np.flatnonzero(is_mv[: len(radial.buses)]), ideal_buses]
    mv_buses = mv_buses[np.argsort(table.source[mv_buses], kind="stable")]
    edges_pu = np.array(limits_pu)
    bus_limits_pu = np.outer(1 / compute_nominal_ratios(network, traced_buses), edges_pu)
    bus_limits_pu[:, EXPORT] *= 1 - charging_rise_pu
    for root in connections.uncontrolled_roots:
        highest_pu, lowest_pu = compute_area_limits_pu(_select_area(table, root), edges_pu)
        limits = bus_limits_pu[table.parent[root]]
        limits[:] = min(limits[EXPORT], highest_pu), max(limits[IMPORT], lowest_pu)
    lv_buses = _reduce_cells(table, cell_roots, connections.home_bus)
    mv = _Selection(
        buses=mv_buses,
        bus_tree=np.searchsorted(sources, table.source[mv_buses]),
        connection_bus=table.parent[cell_roots],
        connection_tree=cell_feeder,
        connection_phases=[ALL_PHASES] * len(cell_roots),
    )
    lv = _Selection(
        buses=lv_buses,
        bus_tree=np.searchsorted(cell_roots, table.cell_root[lv_buses]),
        connection_bus=connections.home_bus,
        connection_tree=home_cell,
        connection_phases=[load.phases for load in connections.loads],
    )
    feeder_buses = [traced_buses[bus] for bus in mv_buses]
    grounding, primaries = Grounding(), Primaries()
    if zero_pu is not None:
        is_untransposed = bool(compute_asymmetry(table.impedance_pu[mv_buses]).any())
        grounding, primaries = tabulate_grounding(
            traced_buses, zero_pu, mv_buses.tolist(), cell_roots.tolist(), is_untransposed
        )
        _replace_zero_sequence(table, mv_buses, grounding.mark_grounded(len(mv_buses)))
    grid = Grid(
        ids=create_ids((len(sources), len(cell_roots), len(home_cell))),
        mv=_build_forest(table, mv, network.phase_count),
        lv=_build_forest(table, lv, network.phase_count),
        homes=connections.homes,
        source_voltage_pu=np.array([network.sources[i].voltage_pu for i in sources], np.float32),
        names=_collect_names(radial, connections, mv_buses, lv_buses)._replace(
            cells=encode_names([radial.buses[root].branch.name for root in cell_roots]),
            feeders=encode_names([network.sources[source].name for source in sources]),
        ),
        contracts=_tabulate_contracts(network, connections),
        supplies=tabulate_supplies(
            radial.buses, cell_roots.tolist(), nominal_voltage_v, bool(grounding.is_grounded.size)
        ),
        regulators=tabulate_regulators(
            feeder_buses, charging_rise_pu[mv_buses], charging_flow_var[mv_buses]
        ),
        charging=tabulate_charging(
            np.pad(connections.unbalanced_charging_var, (0, len(network.sources)))[mv_buses]
        ),
        substations=tabulate_substations(traced_buses, mv_buses.tolist()),
        compensation=tabulate_compensation(feeder_buses),
        voltage_margins=tabulate_margins(bus_limits_pu[mv_buses], edges_pu),
        grounding=grounding,
        primaries=primaries,
        site_ratings=_tabulate_site_ratings(network, connections),
        metered_loads=_tabulate_metered_loads(connections),
    )
    return StoredGrid(grid)


def _select_area(table: _BusTable, root: int) -> Area:
    buses = np.flatnonzero(table.cell_root == root)
    parent = np.append(-1, buses.searchsorted(table.parent[buses[1:]])).astype(np.int32)
    ratio = float(table.voltage_ratio[root])
    return Area(parent, table.impedance_pu[buses], table.fixed_power[:, buses], ratio)


def _reduce_cells(table: _BusTable, cell_roots: Int32Array, home_bus: Int32Array) -> IndexArray:
    """Return the buses of the cells that remain after `reduce_buses`."""
    is_kept = np.isin(table.cell_root, cell_roots)
    is_removable = is_kept & ~table.fixed_power.any(axis=(0, 2))
    is_removable[cell_roots] = is_removable[home_bus] = False
    ratings_va = table.rating_va, table.neutral_rating_va
    is_kept &= ~reduce_buses(table.parent, table.impedance_pu, ratings_va, is_removable)
    return np.flatnonzero(is_kept)


def _collect_names(
    radial: RadialNetwork, connections: Connections, mv_buses: IndexArray, lv_buses: IndexArray
) -> Names:
    buses = radial.buses + [bus for bus in radial.buses if bus.parent < 0]
    bus_names = encode_names([bus.name for bus in buses])
    branch_names = encode_names([bus.branch.name for bus in buses])
    return Names(
        homes=encode_names([load.name for load in connections.loads]),
        lv_buses=bus_names[lv_buses],
        mv_buses=bus_names[mv_buses],
        lv_branches=branch_names[lv_buses],
        mv_branches=branch_names[mv_buses],
    )


def _tabulate_contracts(network: Network, connections: Connections) -> Contracts | None:
    if not network.contracts:
        return None
    contracts = create_default_contracts(len(connections.loads))
    for home, load in enumerate(connections.loads):
        if contract := network.contracts.get(load.name):
            for column, value in zip(contracts, contract, strict=True):
                np.asarray(column)[..., home] = np.asarray(value)
    return contracts


def _tabulate_site_ratings(network: Network, connections: Connections) -> SiteRatings:
    if not network.site_ratings_kw:
        return SiteRatings()
    blank_kw = [0.0] * len(SiteRatings._fields)
    rows_kw = [network.site_ratings_kw.get(load.name, blank_kw) for load in connections.loads]
    return SiteRatings(*np.array(rows_kw, np.float32).T.copy())


def _tabulate_metered_loads(connections: Connections) -> MeteredLoads:
    is_shared = np.bincount(connections.home_bus)[connections.home_bus] > 1
    load_kw = (is_shared * connections.metered_load_w / 1000).astype(np.float32)
    return MeteredLoads(load_kw) if load_kw.any() else MeteredLoads()


def _list_table_buses(radial: RadialNetwork) -> list[TracedBus]:
    """A source at low voltage is its cell's first branch, so its feeder is one ideal bus."""
    buses = list(radial.buses)
    for index, bus in enumerate(radial.buses):
        if bus.parent < 0:
            if bus.cell_root >= 0:
                buses[index] = bus._replace(parent=len(buses))
            branch = bus.branch._replace(impedance_ohm=0 * bus.branch.impedance_ohm)
            buses.append(bus._replace(branch=branch, cell_root=-1))
    return buses


def _tabulate_buses(
    radial: RadialNetwork, connections: Connections, nominal_voltage_v: float
) -> _BusTable:
    buses = _list_table_buses(radial)
    cell_root = np.array([bus.cell_root for bus in buses], np.int32)
    voltage_v = np.array([bus.voltage_v for bus in buses])
    base_v = np.where(cell_root < 0, voltage_v, choose_nominal_voltages_v(buses, nominal_voltage_v))
    impedance_ohm = np.array([bus.branch.impedance_ohm for bus in buses])
    padding = (0, 0), (0, len(buses) - len(radial.buses)), (0, 0)
    return _BusTable(
        parent=np.array([bus.parent for bus in buses], np.int32),
        source=np.array([bus.source for bus in buses], np.int32),
        cell_root=cell_root,
        is_regulated=np.array([bool(bus.branch.tap_control) for bus in buses]),
        voltage_ratio=voltage_v / base_v,
        impedance_pu=impedance_ohm / base_v[:, None, None] ** 2,
        rating_va=np.array([bus.branch.rating_a for bus in buses]) * base_v,
        neutral_rating_va=np.array([bus.branch.neutral_rating_a for bus in buses]) * base_v,
        fixed_power=np.pad(connections.fixed_power, padding),
        unbalanced_power=np.pad(connections.unbalanced_power, padding),
        metered_power=np.pad(connections.metered_power, padding),
    )


def _move_fixed_power_upstream(
    table: _BusTable, traced_buses: list[TracedBus], cell_roots: Int32Array
) -> None:
    """Add the fixed power of each cell that is not in `cell_roots` to the bus that supplies it."""
    buses = np.flatnonzero((table.cell_root >= 0) & ~np.isin(table.cell_root, cell_roots))
    roots = table.cell_root[buses]
    phases = [find_primary_phases(traced_buses, root) for root in roots.tolist()]
    nodes = table.parent[roots, None], np.array(phases, np.intp).reshape(-1, 3)
    for power in (*table.fixed_power, *table.unbalanced_power):
        np.add.at(power, nodes, power[buses])


def _reserve_area_losses(
    table: _BusTable, traced_buses: list[TracedBus], cell_roots: Int32Array, min_pu: float
) -> None:
    """Add the losses of each cell that is not in `cell_roots` to the bus that supplies it."""
    powered_roots = table.cell_root[table.fixed_power.any(axis=(0, 2))]
    for root in np.setdiff1d(powered_roots, np.append(cell_roots, -1)).tolist():
        buses = np.flatnonzero(table.cell_root == root)
        phasors = np.array([traced_buses[bus].phasors for bus in buses])
        losses = compute_area_losses(_select_area(table, root), phasors, min_pu)
        nodes = table.parent[root], np.array(find_primary_phases(traced_buses, root))
        is_unbalanced = table.unbalanced_power[:, buses].any()
        for power in [table.fixed_power] + [table.unbalanced_power] * int(is_unbalanced):
            for row, loss in zip((FIXED_LOAD_W, FIXED_LOAD_VAR), losses, strict=True):
                np.add.at(power[row], nodes, loss)


def _sum_subtrees(table: _BusTable, values: NDArray[np.number]) -> Float64Array:
    """Add to each bus the `values` of the buses below it. Missing values at the end are zero."""
    totals = np.zeros(len(table.parent))
    totals[: len(values)] = values
    for index in reversed(range(len(values))):
        if table.parent[index] >= 0:
            totals[table.parent[index]] += totals[index]
    return totals


def _apply_line_charging(
    table: _BusTable, charging_var: Float64Array
) -> tuple[Float64Array, Float64Array]:
    """Raise each cell's no-load voltage by the path sum of X * Q, and take Q out of the ratings.

    Return each bus's sum, which starts below the nearest regulator above it, and its Q.
    """
    flow_var = _sum_subtrees(table, charging_var)
    reactance_pu = compute_sequence_impedances(table.impedance_pu)[:, POSITIVE_SEQUENCE].imag
    rise_pu = reactance_pu * flow_var
    for index in np.flatnonzero(table.parent >= 0):
        rise_pu[index] += rise_pu[table.parent[index]] * ~table.is_regulated[table.parent[index]]
    table.voltage_ratio[:] /= np.where(table.cell_root < 0, 1, 1 - rise_pu)
    table.rating_va[:] = np.sqrt(np.maximum(table.rating_va**2 - flow_var**2, 0))
    return rise_pu, flow_var


def _amplify_zero_sequence(table: _BusTable, loop_gains: Float64Array) -> None:
    """Divide each zero-sequence impedance by 1 - `loop_gains`, the feedback of grounded banks."""
    buses = np.flatnonzero(loop_gains)
    impedance_pu, gains = table.impedance_pu[buses], loop_gains[buses]
    added_pu = compute_sequence_impedances(impedance_pu)[:, ZERO_SEQUENCE] * gains / (1 - gains)
    table.impedance_pu[buses] += added_pu[:, None, None] * SEQUENCE_PROJECTORS[ZERO_SEQUENCE]


def _add_upstream_imbalance(
    table: _BusTable, radial: RadialNetwork, cell_roots: Int32Array
) -> None:
    """Add to each cell's first branch the upstream impedance that its imbalance flows through.

    A feeder sees only a cell's total power: the positive sequence. The negative sequence, and the
    zero sequence up to the first delta winding, flow through the same branches.
    """
    path_pu = compute_sequence_impedances(table.impedance_pu)
    path_pu[:, POSITIVE_SEQUENCE] = 0
    upstream_pu = np.zeros_like(path_pu)
    for index, bus in enumerate(radial.buses):
        if bus.parent >= 0 and bus.cell_root in (-1, index):
            upstream_pu[index] = path_pu[bus.parent]
            upstream_pu[index, ZERO_SEQUENCE] *= not bus.branch.blocks_zero_sequence
            path_pu[index] += upstream_pu[index]
    projectors = [compute_imbalance_projectors(radial.buses[root]) for root in cell_roots]
    scale = table.voltage_ratio[cell_roots] ** 2
    table.impedance_pu[cell_roots] += np.einsum(
        "c,cs,csij->cij", scale, upstream_pu[cell_roots], np.array(projectors)
    )


def _replace_zero_sequence(table: _BusTable, buses: IndexArray, is_grounded: BoolArray) -> None:
    """Give the MV `buses` the positive sequence's impedance in the zero sequence.

    The MV sweeps draw no zero-sequence current. The true value is kilohms for an ungrounded source,
    which would make a power flow with constant-power cells diverge. The zero sequence keeps its
    coupling to the others where it reaches a cell, which `is_grounded` marks.
    """
    impedance_pu, projector = table.impedance_pu[buses], SEQUENCE_PROJECTORS[ZERO_SEQUENCE]
    positive_pu = compute_sequence_impedances(impedance_pu)[:, POSITIVE_SEQUENCE, None, None]
    complement = np.eye(3) - projector
    coupling_pu = projector @ impedance_pu @ complement + complement @ impedance_pu @ projector
    table.impedance_pu[buses] = complement @ impedance_pu @ complement + positive_pu * projector
    table.impedance_pu[buses] += coupling_pu * is_grounded[:, None, None]


class _Selection(NamedTuple):
    """The rows of a `_BusTable` that make one forest, in order, and their connections."""

    buses: IndexArray
    bus_tree: IndexArray
    connection_bus: Int32Array
    connection_tree: IndexArray
    connection_phases: list[int]


def _build_forest(table: _BusTable, selection: _Selection, phase_count: int) -> Forest:
    buses = selection.buses
    bus_start = accumulate_starts(np.bincount(selection.bus_tree))
    local_index = np.full(len(table.parent) + 1, -1, np.int32)  # the last entry maps -1 to itself
    local_index[buses] = np.arange(len(buses)) - bus_start[selection.bus_tree]
    impedance_pu, rating_va = table.impedance_pu[buses], table.rating_va[buses]
    fixed_power, metered_power = table.fixed_power[:, buses], table.metered_power[:, buses]
    phases = np.array(selection.connection_phases, np.uint8)
    if phase_count == 1:
        positive_pu = compute_sequence_impedances(impedance_pu)[:, POSITIVE_SEQUENCE]
        impedance_pu, rating_va = positive_pu[:, None, None] / 3, 3 * rating_va
        fixed_power, phases = fixed_power.sum(axis=2, keepdims=True), np.ones_like(phases)
        metered_power = metered_power.sum(axis=2, keepdims=True)
    forest = Forest(
        bus_start=bus_start,
        parent=local_index[table.parent[buses]],
        resistance_pu=np.ascontiguousarray(impedance_pu.real, np.float32),
        reactance_pu=np.ascontiguousarray(impedance_pu.imag, np.float32),
        rating_va=np.minimum(rating_va, UNRATED_VA).astype(np.float32),
        voltage_ratio=table.voltage_ratio[buses[bus_start[:-1]]].astype(np.float32),
        connection_start=accumulate_starts(np.bincount(selection.connection_tree)),
        connection_bus=local_index[selection.connection_bus],
        connection_phases=phases,
    )
    if fixed_power.any():
        forest = forest._replace(fixed_power=np.ascontiguousarray(fixed_power, np.float32))
    if metered_power.any():
        forest = forest._replace(metered_power=np.ascontiguousarray(metered_power, np.float32))
    if (unbalanced_power := table.unbalanced_power[:, buses]).any():
        forest = forest._replace(
            unbalanced_power=np.ascontiguousarray(unbalanced_power, np.float32)
        )
    if np.isfinite(neutral_va := table.neutral_rating_va[buses]).any():
        forest = forest._replace(
            neutral_rating_va=np.minimum(neutral_va, UNRATED_VA).astype(np.float32)
        )
    return forest
