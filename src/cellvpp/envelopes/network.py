"""The coefficients of the voltage model, derived once from an MV or an LV forest."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import Float32Array, Float64Array, Int32Array, UInt8Array
from cellvpp.compiler import kernel
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.model import (
    FIXED_GENERATION_VAR,
    FIXED_GENERATION_W,
    FIXED_LOAD_VAR,
    FIXED_LOAD_W,
    FIXED_ROW_COUNT,
    Forest,
)

# A phase set is a connection's phase mask minus 1. This is its share of power on each phase.
PHASE_SHARE: Final = np.array(
    [[(mask >> phase & 1) / mask.bit_count() for phase in range(3)] for mask in range(1, 8)]
)
UNLIMITED: Final = 1e12  # a rating or a budget that never binds

# Columns of `Network.cell_losses`: bounds per watt of the budgets of the cells at an MV bus.
ACTIVE_LOSS: Final = 0
REACTIVE_LOSS: Final = 1  # in the lines
EXPORT_ANGLE: Final = 2  # the same under export
TRANSFORMER_REACTANCE: Final = 3  # over the squared minimum voltage


class Network(NamedTuple):
    """A forest with `P` phases and `K = 2**P - 1` phase sets."""

    phases: tuple[int, ...]  # a tuple, so that kernels are compiled for a constant `P`
    bus_start: Int32Array
    parent: Int32Array
    connection_start: Int32Array
    connection_bus: Int32Array
    connection_phases: UInt8Array
    resistance_pu: Float32Array  # (buses, P, K) rise of a phase's voltage per watt on a phase set
    reactance_pu: Float32Array  # (buses, P, K) the same per var
    rating_va: Float32Array  # (buses,)
    uncontrolled_flow: Float32Array  # (buses, P, FIXED_ROW_COUNT) bounds on each branch
    uncontrolled_deviation: Float32Array  # (buses, P, 2) its rise and drop of squared voltage
    cell_losses: Float32Array  # (buses, 4) on the MV side, (0, 4) on the LV side
    export_voltage_pu: Float64Array  # (trees,) the voltage at which ratings apply to export
    min_squared_pu: float
    max_squared_pu: float
    max_bus_count: int  # of any tree
    max_connection_count: int


def build_network(
    forest: Forest, home_counts: Int32Array, no_load_voltage_pu: Float64Array, planning: Planning
) -> Network:
    """Build the model of `forest`, whose connections each supply `home_counts` homes."""
    bus_count, phase_count, _ = forest.resistance_pu.shape
    resistance_pu, reactance_pu = _rotate_impedances(forest)
    share = PHASE_SHARE[: 2**phase_count - 1, :phase_count].astype(np.float32)
    flow = _bound_uncontrolled_flows(forest, home_counts, planning)
    unlimited_va = np.full(bus_count, UNLIMITED, np.float32)
    return Network(
        phases=tuple(range(phase_count)),
        bus_start=forest.bus_start,
        parent=forest.parent,
        connection_start=forest.connection_start,
        connection_bus=forest.connection_bus,
        connection_phases=forest.connection_phases,
        resistance_pu=resistance_pu,
        reactance_pu=reactance_pu,
        rating_va=forest.rating_va if planning.thermal_limits else unlimited_va,
        uncontrolled_flow=np.einsum("bkr,kp->bpr", flow, share, order="C"),
        uncontrolled_deviation=_bound_deviations(resistance_pu, reactance_pu, flow),
        cell_losses=np.zeros((0, 4), np.float32),
        export_voltage_pu=np.minimum(no_load_voltage_pu, 1.0),
        min_squared_pu=planning.voltage_min_pu**2,
        max_squared_pu=planning.voltage_max_pu**2,
        max_bus_count=int(np.diff(forest.bus_start).max()),
        max_connection_count=int(np.diff(forest.connection_start).max()),
    )


def get_connection_buses(network: Network | Forest) -> Int32Array:
    """Return each connection's bus, counted from the first bus of the forest."""
    roots = np.repeat(network.bus_start[:-1], np.diff(network.connection_start))
    return roots + network.connection_bus


@kernel
def get_phase_set(phase_mask: int, phase_count: int) -> int:
    return phase_mask - 1 if phase_count > 1 else 0


def _rotate_impedances(forest: Forest) -> tuple[Float32Array, Float32Array]:
    """Refer each current to the phase whose voltage it moves, and average over each phase set."""
    if forest.resistance_pu.shape[1] == 1:
        return forest.resistance_pu, forest.reactance_pu
    phasors = np.exp(-2j * np.pi / 3 * np.arange(3))
    rotation = np.outer(phasors.conj(), phasors)
    impedance_pu = ((forest.resistance_pu + 1j * forest.reactance_pu) * rotation) @ PHASE_SHARE.T
    return impedance_pu.real.astype(np.float32), impedance_pu.imag.astype(np.float32)


def _bound_uncontrolled_flows(
    forest: Forest, home_counts: Int32Array, planning: Planning
) -> Float32Array:
    """Return the load bound plus the fixed power below each branch, (buses, K, FIXED_ROW_COUNT)."""
    bus_count, phase_count, _ = forest.resistance_pu.shape
    set_count = 2**phase_count - 1
    counts = np.zeros((bus_count, set_count), np.float32)
    _count_homes(forest, home_counts, counts)
    _sum_subtrees(forest.bus_start, forest.parent, counts)
    flow = np.zeros((bus_count, set_count, FIXED_ROW_COUNT), np.float32)
    if forest.fixed_power.size:
        flow[:, 2 ** np.arange(phase_count) - 1] = forest.fixed_power.transpose(1, 2, 0)
        _sum_subtrees(forest.bus_start, forest.parent, flow.reshape(bus_count, -1))
    load_w = planning.compute_load_bound_w(counts)
    flow[..., FIXED_LOAD_W] += load_w
    flow[..., FIXED_LOAD_VAR] += planning.reactive_ratio * load_w
    return flow


@kernel
def _count_homes(forest: Forest, home_counts: Int32Array, counts: Float32Array) -> None:
    """Add each connection's `home_counts` to `counts`, of shape (buses, K)."""
    phase_count = forest.resistance_pu.shape[1]
    for tree in range(len(forest.bus_start) - 1):
        for connection in range(forest.connection_start[tree], forest.connection_start[tree + 1]):
            bus = forest.bus_start[tree] + forest.connection_bus[connection]
            phase_set = get_phase_set(forest.connection_phases[connection], phase_count)
            counts[bus, phase_set] += home_counts[connection]


@kernel
def _sum_subtrees(bus_start: Int32Array, parent: Int32Array, values: Float32Array) -> None:
    """Add to each row of `values`, of shape (buses, columns), the rows of the buses below it."""
    for tree in range(len(bus_start) - 1):
        root = bus_start[tree]
        for bus in range(bus_start[tree + 1] - 1, root, -1):
            for column in range(values.shape[1]):
                values[root + parent[bus], column] += values[bus, column]


@kernel
def split_by_sign(sensitivity: float, injected: float, drawn: float) -> tuple[float, float]:
    """Return the largest rise and drop of `sensitivity * power`, for power in [-drawn, injected]."""
    return (
        max(sensitivity * injected, -sensitivity * drawn),
        max(sensitivity * drawn, -sensitivity * injected),
    )


@kernel
def _bound_deviations(
    resistance_pu: Float32Array, reactance_pu: Float32Array, flow: Float32Array
) -> Float32Array:
    """Return the range of 2 * (R * P + X * Q) on each branch, of shape (buses, P, 2)."""
    bus_count, phase_count, set_count = resistance_pu.shape
    deviation = np.zeros((bus_count, phase_count, 2), np.float32)
    for bus in range(bus_count):
        for phase in range(phase_count):
            for phase_set in range(set_count):
                active = split_by_sign(
                    2.0 * resistance_pu[bus, phase, phase_set],
                    1.0 * flow[bus, phase_set, FIXED_GENERATION_W],
                    1.0 * flow[bus, phase_set, FIXED_LOAD_W],
                )
                reactive = split_by_sign(
                    2.0 * reactance_pu[bus, phase, phase_set],
                    1.0 * flow[bus, phase_set, FIXED_GENERATION_VAR],
                    1.0 * flow[bus, phase_set, FIXED_LOAD_VAR],
                )
                for direction in range(2):
                    deviation[bus, phase, direction] += active[direction] + reactive[direction]
    return deviation
