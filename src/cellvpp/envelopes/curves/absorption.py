"""How much less of each voltage row export uses if it absorbs, for curves that may stop.

That export is as much as the curves' var covers. A vector has the corners of the box for relief,
once for each side.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.curves.tree_flows import (
    ONLY_PHASE,
    Network,
    Sizes,
    allocate_aligned,
    get_first_row,
    load_field,
    store_field,
)
from cellvpp.envelopes.safety.flows import SINGLE_SHARE
from cellvpp.envelopes.safety.network import RecordArray
from cellvpp.envelopes.safety.sweeps import add_vector
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import ABSORBED_VAR_PER_W, ABSORBING, Trees
from cellvpp.numerics.arrays import EXPORT, Float32Array, Int32Array
from cellvpp.numerics.compiler import inner_kernel
from cellvpp.numerics.simd import (
    create_zeros,
    load_vector,
    multiply_add,
    prefetch_element,
    repeat_lanes,
    select_larger,
    select_smaller,
    store_vector,
    stretch_lanes,
    tile_lanes,
)

_W_PER_VAR: Final = np.float32(-1 / ABSORBED_VAR_PER_W)
_PREFETCH_SLOT_COUNT: Final = 512  # as in `sweeps`


class _Slots(NamedTuple):
    """A fifth of the bytes of `Trees.slots`."""

    records: RecordArray
    start: Int32Array
    by_connection: Int32Array

    @classmethod
    def from_trees(cls, trees: Trees, scale: float) -> "_Slots":
        fields = [("parent", "u4"), ("bus", "u4"), ("relief_pu", "f4", (trees.phase_count, 2))]
        records, effect = np.empty(len(trees.slots), fields), trees.slots["effect"]
        records["parent"], records["bus"] = trees.slots["parent"], trees.slots["bus"]
        records["relief_pu"] = (effect[:, EXPORT] - effect[:, ABSORBING]) * scale  # per watt
        return cls(records, trees.slot_start, trees.connection_slot)


class AbsorptionTrees(NamedTuple):
    cells: _Slots
    feeders: _Slots

    @classmethod
    def from_tiers(cls, tiers: Tiers) -> "AbsorptionTrees":
        scale = 1 / tiers.planning.voltage_max_pu
        return cls._make(
            _Slots.from_trees(tier.trees, scale) for tier in (tiers.cells, tiers.feeders)
        )


class AbsorptionSpace(NamedTuple):
    """For any one MV tree. The slots' powers are zero between sweeps."""

    rows: RecordArray  # the result. An LV row lacks the part of its cell's MV bus
    cell_slot_w: Float32Array
    feeder_slot_w: Float32Array

    @classmethod
    def allocate(cls, trees: AbsorptionTrees, sizes: Sizes, phase_count: int) -> "AbsorptionSpace":
        shape = phase_count, 2, 2**phase_count
        cell_slot_w, feeder_slot_w = (
            allocate_aligned((np.diff(slots.start).max(), 2 * shape[2]), np.float32, is_zero=True)
            for slots in trees
        )
        # `corners` is only a template, so it overlaps `values`.
        formats = (np.float32, shape), (np.float32, shape[2:])
        fields = {"names": ["values", "corners"], "formats": formats, "offsets": [0, 0]}
        rows = allocate_aligned((sizes.row_count,), fields)
        return cls(rows, cell_slot_w, feeder_slot_w)


@inner_kernel
def _sweep_slots(
    slots: _Slots,
    tree: int,
    buses: tuple[RecordArray, Int32Array],
    slot_w: Float32Array,
    rows: RecordArray,
) -> None:
    """Write one tree's `rows`, and clear `slot_w`. Both count from the tree's first element."""
    (branches, bus_start), zeros = buses, create_zeros(rows[0].values)
    first_slot, first_bus = slots.start[tree], bus_start[tree]
    bus_count, lanes = bus_start[tree + 1] - first_bus, repeat_lanes(create_zeros(rows[0].corners))
    for bus in range(np.uint64(0), np.uint64(bus_count)):
        store_field(rows[bus].values, zeros)
    for index in range(slots.start[tree + 1] - first_slot - 1, -1, -1):
        slot, power_w = (
            slots.records[np.uint32(first_slot + index)],
            load_vector(slot_w, (index,), lanes),
        )
        prefetch_element(slots.records, slots.start[tree + 1] - index + _PREFETCH_SLOT_COUNT)
        add_vector(slot_w, (slot.parent - first_slot,), power_w)
        store_vector(slot_w, (index,), lanes)
        own = rows[np.uint32(slot.bus - first_bus)].values
        per_w = stretch_lanes(load_field(slot.relief_pu), zeros)
        store_field(own, multiply_add(tile_lanes(power_w, zeros), per_w, load_field(own)))
    for bus in range(1, bus_count):
        parent = np.uint32(branches[np.uint32(first_bus + bus)].parent - first_bus)
        add_vector(rows[np.uint32(bus)].values, (0,), load_field(rows[parent].values))


@inner_kernel
def sweep_absorption_relief(
    network: Network,
    tree: int,
    trees: AbsorptionTrees,
    responses: tuple[RecordArray, Int32Array, Float32Array, Float32Array],
    space: AbsorptionSpace,
) -> None:
    """Write `space.rows`. `responses` has the devices, their starts, shares and fractions."""
    (devices, device_start, shares, fractions), supply = responses, network.supply
    corners, phase_count = create_zeros(space.rows[0].corners), len(space.rows[0].values)
    lanes, cell_buses = repeat_lanes(corners), (network.cell_branches, network.cell_bus_start)
    for index, cell in enumerate(range(supply.cell_start[tree], supply.cell_start[tree + 1])):
        port_slots = trees.feeders.by_connection[cell * phase_count :]
        first_slot, first_port_slot = trees.cells.start[cell], trees.feeders.start[tree]
        for device in devices[device_start[index] : device_start[index + 1]]:
            fraction = tile_lanes(
                load_vector(fractions, (device.home, len(corners)), corners), lanes
            )
            covered_w = fraction * (device.rating_va[1] * _W_PER_VAR * np.float32(device.may_stop))
            power_w = load_vector(shares, (device.share_row,), lanes) * device.range_w[1]
            export_w = select_larger(select_smaller(covered_w, power_w - device.import_w[1]), 0)
            slot = trees.cells.by_connection[device.home] - first_slot
            add_vector(space.cell_slot_w, (slot,), export_w)
            only_phase = ONLY_PHASE[device.phase_set]
            if only_phase < phase_count:
                add_vector(
                    space.feeder_slot_w, (port_slots[only_phase] - first_port_slot,), export_w
                )
                continue
            for phase in range(phase_count):
                own_w = export_w * SINGLE_SHARE[device.phase_set, phase]
                add_vector(space.feeder_slot_w, (port_slots[phase] - first_port_slot,), own_w)
        rows = space.rows[get_first_row(network, tree, cell) :]
        _sweep_slots(trees.cells, cell + 0, cell_buses, space.cell_slot_w, rows)
    rows = space.rows[get_first_row(network, tree, supply.cell_start[tree + 1]) :]
    feeder_buses = network.feeder_branches, network.feeder_bus_start
    _sweep_slots(trees.feeders, tree, feeder_buses, space.feeder_slot_w, rows)
