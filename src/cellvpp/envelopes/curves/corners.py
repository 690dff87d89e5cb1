"""The kernels of `correction`. The cases of their arrays are the corners of a box."""

import numpy as np

from cellvpp.envelopes.curves.inverters import Devices, Inverters
from cellvpp.envelopes.safety.flows import (
    SINGLE_SHARE,
    CaseZeros,
    Phasors,
    create_phasors,
    get_case_zeros,
    get_phase_count,
)
from cellvpp.envelopes.safety.sweeps import add_vector
from cellvpp.envelopes.safety.tier_flows import Cases
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import ABSORBED_VAR_PER_W, ABSORBING, Trees
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Int32Array, Int64Array
from cellvpp.numerics.compiler import borrowing_kernel, inner_kernel, kernel
from cellvpp.numerics.simd import (
    Vector,
    compute_absolute,
    create_vector,
    get_largest_lane,
    load_vector,
    multiply_add,
    repeat_lanes,
    select_even_lanes,
    select_larger,
    select_odd_lanes,
    select_smaller,
    store_vector,
)
from cellvpp.numerics.vectorisation import get_span


@kernel
def fill_corner_powers(
    devices: Devices,
    homes: tuple[Float32Array, Float32Array, BoolArray],
    limits_w: Int32Array,
    shares: tuple[Float32Array, Float32Array],
    case_zeros: CaseZeros,
) -> None:
    """Set `devices.power_va`. `homes` has the loads, the capacities and which homes absorb.

    `shares` has each home's part on each MV phase, (P, homes), and which export, (P, corners).
    """
    (loads_w, capacity_w, is_absorbing), (home_shares, is_exporting) = homes, shares
    lanes, zero_w = create_vector(case_zeros), np.float32(0)
    for index in range(len(devices.homes)):
        home, share = np.uint64(devices.homes[index]), lanes
        for phase in range(len(home_shares)):
            share += load_vector(is_exporting, (phase,), lanes) * home_shares[phase, home]
        export_w = np.float32(limits_w[EXPORT, home]) + loads_w[home]
        export_w = min(max(export_w, zero_w), capacity_w[EXPORT, home])
        import_w = min(max(np.float32(limits_w[IMPORT, home]), zero_w), capacity_w[IMPORT, home])
        power_w = share * export_w - (1 - share) * import_w
        absorbing_w = select_larger(power_w - loads_w[home], 0) * np.float32(is_absorbing[home])
        power_va = create_phasors(power_w, -ABSORBED_VAR_PER_W * absorbing_w)
        store_vector(devices.power_va, (index,), power_va)


@kernel
def bound_corners(
    unity: Cases, settled: Cases, idle_va: Phasors, relief_pu: Float32Array, case_zeros: CaseZeros
) -> tuple[Float32Array, Float32Array]:
    """Return each row's worst `settled` corner less its worst at `unity`, and the largest var.

    `relief_pu`, of shape (buses, P, 2, corners), lowers the settled rows. It may be empty.
    """
    lanes, (bus_count, phase_count) = create_vector(case_zeros), idle_va.shape
    effect_pu = np.empty((bus_count, phase_count, 2), np.float32)
    flow_var, zeros = np.empty(idle_va.shape, np.float32), repeat_lanes(lanes)
    for bus in range(bus_count):
        for phase in range(phase_count):
            node = bus, phase
            for side in range(2):
                own_pu = (1 - 2 * side) * load_vector(settled.voltage_pu, node, lanes)
                if len(relief_pu):
                    own_pu -= load_vector(relief_pu, (bus, phase, side), lanes)
                unity_pu = (1 - 2 * side) * load_vector(unity.voltage_pu, node, lanes)
                effect_pu[bus, phase, side] = get_largest_lane(own_pu) - get_largest_lane(unity_pu)
            curve_va = load_vector(settled.flow_va, node, zeros)
            curve_var = select_odd_lanes(curve_va - load_vector(unity.flow_va, node, zeros))
            flow_var[node] = get_largest_lane(compute_absolute(curve_var + idle_va[node].imag))
    return effect_pu, flow_var


def compute_absorption_relief_pu(tiers: Tiers, inverters: Inverters) -> Float32Array:
    """Return how much less of each voltage row the inverters' export uses if it absorbs.

    That export is as much as their var covers. The result has shape (buses, P, 2, corners), with
    no bus if no inverter has a rating.
    """
    cells, feeders, corner_count = tiers.cells.trees, tiers.feeders.trees, inverters[2].shape[1]
    port_buses, port_phases = (each.astype(np.int64) for each in tiers.port_nodes)
    ports = port_buses, port_phases, tiers.ratio.astype(np.float32)
    bus_count = (len(cells.branches) + len(feeders.branches)) * bool(inverters[1].any())
    arrays = (
        np.zeros((np.diff(cells.slot_start).max(), corner_count), np.float32),
        np.zeros((len(feeders.slots), corner_count), np.float32),
        np.zeros((bus_count, cells.phase_count, 2, corner_count), np.float32),
    )
    scale, case_zeros = 1 / tiers.planning.voltage_max_pu, get_case_zeros(corner_count)
    _sweep_tiers((cells, feeders), ports, inverters, scale, arrays, case_zeros)
    return arrays[2]


@borrowing_kernel
def _sweep_tiers(
    trees: tuple[Trees, Trees],
    ports: tuple[Int64Array, Int64Array, Float32Array],
    inverters: Inverters,
    scale: float,
    arrays: tuple[Float32Array, Float32Array, Float32Array],
    case_zeros: CaseZeros,
) -> None:
    """`arrays` has zeros for the slots of one cell, for those of the feeders and for the result."""
    (devices, ratings_va, fractions), (port_buses, port_phases, ratio) = inverters, ports
    (cells, feeders), (slot_w, feeder_slot_w, relief_pu) = trees, arrays
    lanes, bus_count = create_vector(case_zeros), len(cells.branches)
    phase_count = get_phase_count(cells)
    if not len(relief_pu):
        return
    for cell in range(len(ratio)):
        has_power = False
        for index in get_span(devices.cell_start, cell):
            home = devices.homes[index]
            if not ratings_va[home]:
                continue
            export_w = load_vector(fractions, (home,), lanes) * (
                -ratings_va[home] / ABSORBED_VAR_PER_W
            )
            power_w = select_even_lanes(
                load_vector(devices.power_va, (index,), repeat_lanes(lanes))
            )
            export_w, has_power = select_larger(select_smaller(export_w, power_w), 0) * scale, True
            add_vector(slot_w, (cells.connection_slot[home] - cells.slot_start[cell],), export_w)
            for phase in range(phase_count):
                slot = feeders.connection_slot[cell * phase_count + phase]
                share = SINGLE_SHARE[cells.connection_set[home], phase]
                add_vector(feeder_slot_w, (slot,), export_w * share)
        if has_power:
            _sweep_tree(cells, cell, slot_w, relief_pu, lanes)
    for tree in range(len(feeders.bus_start) - 1):
        tree_slot_w = feeder_slot_w[feeders.slot_start[tree] :]
        _sweep_tree(feeders, tree, tree_slot_w, relief_pu[bus_count:], lanes)
    for cell in range(len(ratio)):
        for phase in range(phase_count):
            for side in range(2):
                node = bus_count + port_buses[cell, 0], port_phases[cell, phase], side
                terminal_pu = load_vector(relief_pu, node, lanes) * ratio[cell]
                for bus in get_span(cells.bus_start, cell):
                    add_vector(relief_pu, (bus, phase, side), terminal_pu)


@inner_kernel
def _sweep_tree(
    trees: Trees, tree: int, slot_w: Float32Array, relief_pu: Float32Array, lanes: Vector
) -> None:
    """Add one tree's relief, and clear `slot_w`, which counts from the tree's first slot."""
    first_slot = trees.slot_start[tree]
    for index in range(trees.slot_start[tree + 1] - first_slot - 1, -1, -1):
        slot, power_w = (
            trees.slots[np.uint32(first_slot + index)],
            load_vector(slot_w, (index,), lanes),
        )
        add_vector(slot_w, (slot.parent - first_slot,), power_w)
        store_vector(slot_w, (index,), lanes)
        for phase in range(get_phase_count(trees)):
            for side in range(2):
                per_w = slot.effect[EXPORT, phase, side] - slot.effect[ABSORBING, phase, side]
                own_pu = load_vector(relief_pu, (slot.bus, phase, side), lanes)
                store_vector(
                    relief_pu, (slot.bus, phase, side), multiply_add(power_w, per_w, own_pu)
                )
    for bus in range(trees.bus_start[tree] + 1, trees.bus_start[tree + 1]):
        parent = trees.branches[np.uint32(bus)].parent
        for phase in range(get_phase_count(trees)):
            for side in range(2):
                add_vector(
                    relief_pu,
                    (bus, phase, side),
                    load_vector(relief_pu, (parent, phase, side), lanes),
                )
