"""The voltage model at the planning bounds, derived once from an MV or an LV forest.

A forest has `P` phases and `K = 2**P - 1` phase sets. Both are part of the record types, so Numba
compiles each kernel for constant loop counts, and balanced grids pay nothing for three phases.
"""

from functools import cache
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.zones import ZONE
from cellvpp.grid.model import (
    FIXED_GENERATION_VAR,
    FIXED_LOAD_VAR,
    FIXED_LOAD_W,
    FIXED_ROW_COUNT,
    Forest,
)
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    PHASORS,
    Float32Array,
    Float64Array,
    Int32Array,
    UInt8Array,
)
from cellvpp.numerics.compiler import kernel

Record = Any  # one element of a structured array
RecordArray = NDArray[Any]
FloatArray = NDArray[np.floating[Any]]

# A phase set is a connection's phase mask minus 1. This is its share of power on each phase.
PHASE_SHARE: Final = np.array(
    [[(mask >> phase & 1) / mask.bit_count() for phase in range(3)] for mask in range(1, 8)]
)
UNLIMITED: Final = 1e12  # a rating or a budget that never binds
# The most neutral current per phase current, by the number of phases with unbalanced power. Each
# current is anywhere in the lagging half of its own phase's disc.
_NEUTRAL_CURRENT_RATIO: Final = np.array([1, 1, 2, 2.5], np.float32)
# Constant power S per phase feeds a neutral shift back with gain |Z0| S / V^2. At 1 it diverges.
_MAX_NEUTRAL_GAIN: Final = 0.6

# Bounds on the LV losses that the budgets of the cells at an MV bus can cause.
CELL_LOSSES: Final = np.dtype(
    [
        ("active_ratio", np.float32),  # watts per watt of import
        ("reactive_ratio", np.float32),  # var per watt of import
        ("export_angle", np.float32),  # var per watt of export
        ("transformer_pu", np.float32),  # var per squared watt, in either direction
        ("load_w", np.float32),
        ("is_single", np.float32),  # 1 for one cell, which cannot import and export at once
    ]
)


@cache
def _get_branch_dtype(phase_count: int) -> np.dtype[Any]:
    return np.dtype(
        [
            ("parent", np.uint32),  # of the first bus: the tree's bus count, for its source
            # By phase and direction, where uncontrolled power alone can violate a constraint:
            ("is_rating_waived", np.uint8, (phase_count, 2)),
            ("relaxation", np.float32, (phase_count, 2)),  # squared voltage beyond the limit
            ("rating_va", np.float32),
            # The rise of a phase's voltage per watt and per var that a phase set injects.
            ("resistance_pu", np.float32, (phase_count, 2**phase_count - 1)),
            ("reactance_pu", np.float32, (phase_count, 2**phase_count - 1)),
            ("path_resistance_pu", np.float32),  # positive sequence, from the tree's source
            ("min_load_share_w", np.float32, (phase_count,)),  # of any bound that has its homes
            # Other cells' rise per watt of a cell's export, and of its import; see `imbalance`.
            ("imbalance_pu", np.float32, (2,)),
            # Bounds on the uncontrolled flow, and on the deviation that it causes on this branch.
            ("flow", np.float32, (phase_count, FIXED_ROW_COUNT)),
            ("deviation", np.float32, (phase_count, 2)),
            ("metered_deviation", np.float32, (phase_count, 2)),  # its part from homes' load
        ]
    )


@cache
def _get_bus_dtype(phase_count: int) -> np.dtype[Any]:
    by_set = (2**phase_count - 1, 2)
    return np.dtype(
        [
            ("power_w", np.float64, by_set),  # limits at the bus; after the sweeps, also below it
            ("loss_w", np.float64, (phase_count,)),  # below the bus
            ("loss_var", np.float64, (phase_count,)),
            ("export_loss_var", np.float64, (phase_count,)),  # how much more export can cause
            ("export_angle", np.float64, (phase_count,)),  # the most of that per exported watt
            ("deviation", np.float64, (phase_count, 2)),  # the rise and drop of squared voltage
            ("squared_flow", np.float64, (phase_count, 2)),
        ]
    )


class Network(NamedTuple):
    """A `Forest` as the kernels use it."""

    bus_start: Int32Array
    connection_start: Int32Array
    connection_bus: Int32Array
    connection_set: UInt8Array
    branches: RecordArray  # (buses,)
    buses: RecordArray  # scratch space for the largest tree and its source
    cell_losses: RecordArray  # (buses,) on the MV side, empty on the LV side
    rating_voltage_pu: Float64Array  # (trees,) the highest voltage for which a rating takes credit
    unbalance_margin: Float64Array  # (trees, 2) rise and drop per squared peak deviation
    loss_factor: float  # the most squared current per squared power: 1 / V_min^2
    min_squared_pu: float
    max_squared_pu: float
    zones: RecordArray = np.zeros(0, ZONE)  # (buses,) or empty if there is no regulator


def build_network(
    forest: Forest,
    home_counts: Int32Array | None,
    rating_voltage_pu: Float64Array,
    planning: Planning,
) -> Network:
    """Model `forest`, whose connections each supply `home_counts` homes, or else one."""
    bus_count, phase_count, _ = forest.resistance_pu.shape
    bus_counts = np.diff(forest.bus_start)
    connection_set = (forest.connection_phases - 1) * np.uint8(phase_count > 1)
    branches = np.zeros(bus_count, _get_branch_dtype(phase_count))
    branches["parent"] = forest.parent
    branches["parent"][forest.bus_start[:-1]] = bus_counts
    branches["rating_va"] = (
        compute_phase_rating_va(forest) if planning.thermal_limits else UNLIMITED
    )
    branches["resistance_pu"], branches["reactance_pu"] = _rotate_impedances(forest)
    path_pu = branches["resistance_pu"][..., -1].sum(axis=1)
    sum_paths(forest.bus_start, forest.parent, path_pu)
    branches["path_resistance_pu"] = path_pu
    _add_home_load(branches, count_homes(forest, connection_set, home_counts), planning)
    unmetered_power = forest.fixed_power
    if forest.metered_power.size:
        _add_fixed_power(branches, forest, forest.metered_power)
        unmetered_power = unmetered_power - forest.metered_power
    branches["metered_deviation"] = branches["deviation"]
    if unmetered_power.size:
        _add_fixed_power(branches, forest, unmetered_power)
    return Network(
        bus_start=forest.bus_start,
        connection_start=forest.connection_start,
        connection_bus=forest.connection_bus,
        connection_set=connection_set,
        branches=branches,
        buses=np.zeros(bus_counts.max() + 1, _get_bus_dtype(phase_count)),
        cell_losses=np.zeros(0, CELL_LOSSES),
        rating_voltage_pu=rating_voltage_pu,
        unbalance_margin=np.zeros((len(bus_counts), 2)),
        loss_factor=planning.voltage_min_pu**-2,
        min_squared_pu=planning.voltage_min_pu**2,
        max_squared_pu=planning.voltage_max_pu**2,
    )


def compute_phase_rating_va(forest: Forest) -> Float32Array:
    """Return the rating of each branch's phases that keeps its neutral stable and within rating."""
    if forest.resistance_pu.shape[1] == 1:
        return forest.rating_va
    zero_pu = abs((forest.resistance_pu + 1j * forest.reactance_pu).sum(axis=(1, 2))) / 3
    sum_paths(forest.bus_start, forest.parent, zero_pu)
    rating_va = np.minimum(forest.rating_va, _MAX_NEUTRAL_GAIN / zero_pu.clip(1 / UNLIMITED))
    if not forest.neutral_rating_va.size:
        return np.asarray(rating_va)
    home_counts = count_homes(forest, forest.connection_phases - 1, None)
    is_unbalanced = home_counts[:, :-1] @ PHASE_SHARE[:-1] > 0
    neutral_va = forest.neutral_rating_va
    if forest.unbalanced_power.size:
        flow = forest.unbalanced_power.copy()
        sum_subtrees(forest.bus_start, forest.parent, flow)
        is_unbalanced |= flow.any(axis=0)
        # Leading current is outside the half disc. A third of the rating is safe at any angle.
        neutral_va = np.maximum(
            neutral_va - flow[FIXED_GENERATION_VAR].sum(axis=1),
            neutral_va * _NEUTRAL_CURRENT_RATIO[3] / 3,
        )
    ratio = _NEUTRAL_CURRENT_RATIO[is_unbalanced.sum(axis=1)]
    return np.asarray(np.minimum(rating_va, neutral_va / ratio))


def get_branches(network: Network, tree: int) -> RecordArray:
    return network.branches[network.bus_start[tree] : network.bus_start[tree + 1]]


def get_connection_buses(forest: Forest) -> Int32Array:
    """Return each connection's bus, counted from the first bus of the forest."""
    roots = np.repeat(forest.bus_start[:-1], np.diff(forest.connection_start))
    return roots + forest.connection_bus


def _rotate_impedances(forest: Forest) -> tuple[Float32Array, Float32Array]:
    """Refer each current to the phase whose voltage it moves, and average over each phase set."""
    if forest.resistance_pu.shape[1] == 1:
        return forest.resistance_pu, forest.reactance_pu
    rotation = np.outer(PHASORS.conj(), PHASORS)
    impedance_pu = ((forest.resistance_pu + 1j * forest.reactance_pu) * rotation) @ PHASE_SHARE.T
    return impedance_pu.real.astype(np.float32), impedance_pu.imag.astype(np.float32)


def count_homes(
    forest: Forest, connection_set: UInt8Array, home_counts: Int32Array | None
) -> Float32Array:
    """Return the number of homes below each branch, of shape (buses, K)."""
    bus_count, set_count = len(forest.parent), 2 ** forest.resistance_pu.shape[1] - 1
    slots = get_connection_buses(forest) * set_count + connection_set
    counts = np.bincount(slots, home_counts, bus_count * set_count).astype(np.float32)
    sum_subtrees(forest.bus_start, forest.parent, counts.reshape(1, bus_count, set_count))
    return counts.reshape(bus_count, set_count)


def compute_load_effect(per_w: FloatArray, per_var: FloatArray, planning: Planning) -> FloatArray:
    """Return how much a watt of load can add to a deviation, given the effects of drawn power.

    Where drawn watts help, a home's devices may cancel them, but not the load's reactive power.
    """
    return np.asarray(per_w.clip(0) + planning.reactive_ratio * per_var).clip(0)


def spread_worst_load_w(effect: FloatArray, counts: FloatArray, planning: Planning) -> Float64Array:
    """Return the loads, on groups of `counts` homes along the last axis, with the most effect.

    The load bound is concave, so the groups take its increments in order of falling `effect`.
    """
    if effect.shape[-1] == 1:
        return planning.compute_load_bound_w(counts * (effect > 0))
    order = np.argsort(-effect, kind="stable")
    cumulative_counts = np.take_along_axis(counts * (effect > 0), order, -1).cumsum(axis=-1)
    load_w = np.diff(planning.compute_load_bound_w(cumulative_counts), prepend=0.0)
    return np.take_along_axis(load_w, np.argsort(order), -1)


def _add_home_load(branches: RecordArray, counts: Float32Array, planning: Planning) -> None:
    """Add the flow and the range of 2 (R P + X Q) of load on `counts` homes, shape (buses, K)."""
    resistance_pu, reactance_pu = branches["resistance_pu"].copy(), branches["reactance_pu"].copy()
    _, phase_count, set_count = resistance_pu.shape

    def bound(effect: FloatArray) -> Float64Array:
        load_w = spread_worst_load_w(effect, counts[:, None], planning)
        return np.asarray((effect * load_w).sum(axis=2))

    load_w = bound(np.broadcast_to(PHASE_SHARE.T[:phase_count, :set_count], resistance_pu.shape))
    branches["min_load_share_w"] = (
        1000 * planning.load_kw * counts @ PHASE_SHARE[:set_count, :phase_count]
    )
    branches["flow"][..., FIXED_LOAD_W] = load_w
    branches["flow"][..., FIXED_LOAD_VAR] = planning.reactive_ratio * load_w
    for direction, sign in ((EXPORT, -2), (IMPORT, 2)):
        effect = compute_load_effect(sign * resistance_pu, sign * reactance_pu, planning)
        branches["deviation"][..., direction] = bound(effect)


def _add_fixed_power(branches: RecordArray, forest: Forest, power: Float32Array) -> None:
    flow = power.copy()
    sum_subtrees(forest.bus_start, forest.parent, flow)
    branches["flow"] += flow.transpose(1, 2, 0)
    load_w, load_var, generation_w, generation_var = flow[:, :, None]
    single_phases = 2 ** np.arange(flow.shape[2]) - 1
    resistance_pu = branches["resistance_pu"][..., single_phases]
    reactance_pu = branches["reactance_pu"][..., single_phases]
    for direction, sign in ((EXPORT, 2), (IMPORT, -2)):
        active = np.maximum(sign * resistance_pu * generation_w, -sign * resistance_pu * load_w)
        reactive = np.maximum(sign * reactance_pu * generation_var, -sign * reactance_pu * load_var)
        branches["deviation"][..., direction] += (active + reactive).sum(axis=2)


@kernel
def sum_paths(bus_start: Int32Array, parent: Int32Array, values: NDArray[Any]) -> None:
    """Add to each bus's `values`, of shape (buses, ...), those of the buses above it."""
    columns = values.reshape(len(values), -1)
    for tree in range(len(bus_start) - 1):
        root = bus_start[tree]
        for bus in range(root + 1, bus_start[tree + 1]):
            for column in range(columns.shape[1]):
                columns[bus, column] += columns[root + parent[bus], column]


@kernel
def sum_subtrees(bus_start: Int32Array, parent: Int32Array, values: NDArray[Any]) -> None:
    """Add to each bus's `values`, of shape (rows, buses, K), those of the buses below it."""
    for row in range(len(values)):
        for tree in range(len(bus_start) - 1):
            root = bus_start[tree]
            for bus in range(bus_start[tree + 1] - 1, root, -1):
                for phase_set in range(values.shape[2]):
                    values[row, root + parent[bus], phase_set] += values[row, bus, phase_set]
