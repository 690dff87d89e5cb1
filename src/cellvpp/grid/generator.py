"""Seeded generation of MV trees, LV trees and home devices.

Each feeder and cell has its own random stream, keyed by the seed and its global index, so any
partition into ranges of feeders gives the same grid.

A tree is designed in three steps: draw the topology, select each conductor for the design load
below it, then scale all lengths so that the worst voltage drop equals a drawn target. The last
step bounds the drop by construction, for every seed and size.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from cellvpp.grid.design_rules import LV_DESIGN, MV_DESIGN, SOURCE_VOLTAGE_PU, TreeDesign
from cellvpp.grid.ids import create_ids
from cellvpp.grid.model import Forest, Grid, Homes, Layout, accumulate_starts
from cellvpp.numerics.arrays import BATTERY, EV_CHARGER, SOLAR, Float64Array, Int32Array
from cellvpp.numerics.compiler import kernel

RandomState = NDArray[np.uint64]  # shape (1,)

_MV_STREAM: Final = 0
_LV_STREAM: Final = 1
_DEVICE_STREAM: Final = 2
_STREAM_COUNT: Final = 3

# Networks are sized for the default planning bound: n homes draw a * n + b * sqrt(n) watts.
_DESIGN_LOAD_W: Final = 1_700.0
_DESIGN_DIVERSITY_W: Final = 7_200.0
_DESIGN_REACTIVE_RATIO: Final = math.tan(math.acos(0.95))

# The R10 series of transformer ratings from 10 kVA, continued for banks of parallel units.
_STANDARD_RATINGS_VA: Final = np.outer(
    10.0 ** np.arange(4, 12), [1, 1.25, 1.6, 2, 2.5, 3.15, 4, 5, 6.3, 8]
).ravel()

# Each device takes one entry of its kind, with equal probability.
_SOLAR_RATINGS_W: Final = np.array([3000, 4000, 5000, 5000, 6000, 6600, 8200, 10_000], np.int32)
_EV_CHARGER_RATINGS_W: Final = np.array([3700, 7400, 7400, 7400, 11_000, 11_000], np.int32)
_BATTERY_RATINGS_W: Final = np.array([3300, 5000, 5000, 5500], np.int32)
_BATTERY_CAPACITIES_WH: Final = np.array([7000, 10_000, 13_500, 16_000], np.int32)

# No conductor is sized for less than this fraction of its tree's most loaded one.
_MIN_TAPER: Final = 0.3


def generate_grid(seed: int, layout: Layout, feeders: range) -> Grid:
    """Build the part of the grid below `feeders`."""
    cell_start = layout.cell_start[feeders.start : feeders.stop + 1]
    first_cell, end_cell = int(cell_start[0]), int(cell_start[-1])
    home_start = layout.home_start[first_cell : end_cell + 1]
    home_counts = np.diff(home_start)
    mv = _allocate_forest(MV_DESIGN, np.diff(cell_start))
    _design_trees(mv, MV_DESIGN, home_counts, seed, _MV_STREAM, int(feeders.start))
    lv = _allocate_forest(LV_DESIGN, home_counts)
    single_homes = np.ones_like(lv.connection_bus)
    _design_trees(lv, LV_DESIGN, single_homes, seed, _LV_STREAM, first_cell)
    device_counts = layout.device_counts[first_cell:end_cell]
    return Grid(
        ids=create_ids(
            (len(feeders), end_cell - first_cell, len(lv.connection_bus)),
            (feeders.start, first_cell, home_start[0]),
        ),
        mv=mv,
        lv=lv,
        homes=draw_devices(seed, first_cell, lv.connection_start, device_counts),
        source_voltage_pu=np.full(len(feeders), SOURCE_VOLTAGE_PU, np.float32),
    )


def _allocate_forest(design: TreeDesign, connection_counts: Int32Array) -> Forest:
    bus_start = accumulate_starts(1 + np.ceil(connection_counts / design.connections_per_bus))
    connection_start = accumulate_starts(connection_counts)
    bus_count = bus_start[-1]
    return Forest(
        bus_start=bus_start,
        parent=np.empty(bus_count, np.int32),
        resistance_pu=np.empty((bus_count, 1, 1), np.float32),
        reactance_pu=np.empty((bus_count, 1, 1), np.float32),
        rating_va=np.empty(bus_count, np.float32),
        voltage_ratio=np.full(len(connection_counts), design.voltage_ratio, np.float32),
        connection_start=connection_start,
        connection_bus=np.empty(connection_start[-1], np.int32),
        connection_phases=np.ones(connection_start[-1], np.uint8),
    )


@kernel
def _draw_bits(state: RandomState) -> np.uint64:
    """Advance a SplitMix64 generator."""
    state[0] += np.uint64(0x9E3779B97F4A7C15)
    bits: np.uint64 = state[0]
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return bits ^ (bits >> np.uint64(31))


@kernel
def _draw_uniform(state: RandomState) -> float:
    """Return a number in [0, 1)."""
    return float(np.int64(_draw_bits(state) >> np.uint64(16))) * 2.0**-48


@kernel
def _seed_stream(state: RandomState, seed: int, stream: int, index: int) -> None:
    state[0] = np.uint64(seed)
    state[0] = _draw_bits(state) + np.uint64(index * _STREAM_COUNT + stream)
    state[0] = _draw_bits(state)


@kernel
def _design_trees(
    forest: Forest,
    design: TreeDesign,
    connection_home_counts: Int32Array,
    seed: int,
    stream: int,
    first_tree: int,
) -> None:
    """Fill in the topology, connections and branches of every tree of `forest`."""
    state = np.empty(1, np.uint64)
    for tree in range(len(forest.bus_start) - 1):
        _seed_stream(state, seed, stream, first_tree + tree)
        parent = forest.parent[forest.bus_start[tree] : forest.bus_start[tree + 1]]
        start, stop = forest.connection_start[tree], forest.connection_start[tree + 1]
        connection_bus = forest.connection_bus[start:stop]
        _draw_topology(parent, design, state)
        _attach_connections(connection_bus, len(parent) - 1, state)
        load_w = _compute_design_load_w(parent, connection_bus, connection_home_counts[start:stop])
        _size_branches(forest, forest.bus_start[tree], load_w, design, state)
        drop_range_pu = design.max_drop_pu - design.min_drop_pu
        target_drop_pu = design.min_drop_pu + drop_range_pu * _draw_uniform(state)
        _scale_lengths(forest, forest.bus_start[tree], load_w, target_drop_pu)


@kernel
def _draw_topology(parent: Int32Array, design: TreeDesign, state: RandomState) -> None:
    """Grow circuits of about equal size from bus 0, in depth-first order."""
    line_count = len(parent) - 1
    circuit_count = math.ceil(line_count / design.buses_per_circuit)
    parent[0] = -1
    for circuit in range(circuit_count):
        first_bus = 1 + circuit * line_count // circuit_count
        parent[first_bus] = 0
        for bus in range(first_bus + 1, 1 + (circuit + 1) * line_count // circuit_count):
            junction = bus - 1
            climb_probability = design.branching_probability
            while junction > first_bus and _draw_uniform(state) < climb_probability:
                junction = parent[junction]
                climb_probability = 0.5
            parent[bus] = junction


@kernel
def _attach_connections(connection_bus: Int32Array, line_count: int, state: RandomState) -> None:
    """Spread the connections in order over buses 1 to `line_count`, in groups of varying size."""
    mean_size = len(connection_bus) / line_count
    start = 0
    for bus in range(1, line_count + 1):
        jitter = 0.6 * (_draw_uniform(state) - 0.5) if bus < line_count else 0.0
        stop = int((bus + jitter) * mean_size + 0.5)
        for connection in range(start, stop):
            connection_bus[connection] = bus
        start = stop


@kernel
def _compute_design_load_w(
    parent: Int32Array, connection_bus: Int32Array, connection_home_counts: Int32Array
) -> Float64Array:
    """Return a * n + b * sqrt(n) for the n homes below each branch of one tree."""
    load_w = np.zeros(len(parent), np.float64)
    home_counts = np.zeros(len(parent), np.float64)
    for connection in range(len(connection_bus)):
        home_counts[connection_bus[connection]] += connection_home_counts[connection]
    for bus in range(len(parent) - 1, -1, -1):
        count = home_counts[bus]
        load_w[bus] = _DESIGN_LOAD_W * count + _DESIGN_DIVERSITY_W * math.sqrt(count)
        if bus:
            home_counts[parent[bus]] += count
    return load_w


@kernel
def _size_branches(
    forest: Forest, root: int, load_w: Float64Array, design: TreeDesign, state: RandomState
) -> None:
    """Select the smallest adequate equipment, in parallel if need be, and draw line lengths."""
    size = 0
    while _STANDARD_RATINGS_VA[size] < design.root_rating_factor * load_w[0]:
        size += 1
    forest.rating_va[root] = _STANDARD_RATINGS_VA[size]
    forest.resistance_pu[root, 0, 0] = design.root_resistance / forest.rating_va[root]
    forest.reactance_pu[root, 0, 0] = design.root_reactance / forest.rating_va[root]

    va_per_a = math.sqrt(3.0) * design.voltage_v
    conductors = design.conductors
    for bus in range(1, len(load_w)):
        sizing_load_w = max(load_w[bus], _MIN_TAPER * load_w[1])
        current_a = design.conductor_rating_factor * sizing_load_w / va_per_a
        parallel_count = math.ceil(current_a / conductors[-1, 0])
        size = 0
        while conductors[size, 0] * parallel_count < current_a and size < len(conductors) - 1:
            size += 1
        length_km = 0.5 + _draw_uniform(state)
        scale = length_km / (parallel_count * design.voltage_v * design.voltage_v)
        forest.rating_va[root + bus] = conductors[size, 0] * parallel_count * va_per_a
        forest.resistance_pu[root + bus, 0, 0] = conductors[size, 1] * scale
        forest.reactance_pu[root + bus, 0, 0] = conductors[size, 2] * scale


@kernel
def _scale_lengths(forest: Forest, root: int, load_w: Float64Array, target_drop_pu: float) -> None:
    """Scale one tree's lines so that the largest path sum of R * P + X * Q is `target_drop_pu`."""
    drop_pu = np.zeros(len(load_w), np.float64)
    worst_drop_pu = 0.0
    for bus in range(len(load_w)):
        reactive_pu = _DESIGN_REACTIVE_RATIO * forest.reactance_pu[root + bus, 0, 0]
        drop_pu[bus] = load_w[bus] * (forest.resistance_pu[root + bus, 0, 0] + reactive_pu)
        if bus:
            drop_pu[bus] += drop_pu[forest.parent[root + bus]]
        worst_drop_pu = max(worst_drop_pu, drop_pu[bus])
    scale = (target_drop_pu - drop_pu[0]) / (worst_drop_pu - drop_pu[0])
    for bus in range(root + 1, root + len(load_w)):
        forest.resistance_pu[bus, 0, 0] *= scale
        forest.reactance_pu[bus, 0, 0] *= scale


@kernel
def draw_devices(
    seed: int, first_cell: int, home_start: Int32Array, device_counts: Int32Array
) -> Homes:
    """Give each cell exactly `device_counts`, shape (cells, kinds), by selection sampling."""
    ratings = np.zeros((4, home_start[-1]), np.int32)
    homes = Homes(ratings[0], ratings[1], ratings[2], ratings[3])
    state = np.empty(1, np.uint64)
    for cell in range(len(device_counts)):
        _seed_stream(state, seed, _DEVICE_STREAM, first_cell + cell)
        end_home = home_start[cell + 1]
        for kind in (BATTERY, EV_CHARGER, SOLAR):
            remaining_count = device_counts[cell, kind]
            for home in range(home_start[cell], end_home):
                if _draw_uniform(state) * (end_home - home) < remaining_count:
                    remaining_count -= 1
                    _install_device(homes, home, kind, _draw_uniform(state))
    return homes


@kernel
def _install_device(homes: Homes, home: int, kind: int, size_quantile: float) -> None:
    if kind == SOLAR:
        homes.solar_w[home] = _SOLAR_RATINGS_W[int(size_quantile * len(_SOLAR_RATINGS_W))]
    elif kind == EV_CHARGER:
        size = int(size_quantile * len(_EV_CHARGER_RATINGS_W))
        homes.ev_charger_w[home] = _EV_CHARGER_RATINGS_W[size]
    else:
        size = int(size_quantile * len(_BATTERY_RATINGS_W))
        homes.battery_w[home] = _BATTERY_RATINGS_W[size]
        homes.battery_wh[home] = _BATTERY_CAPACITIES_WH[size]
