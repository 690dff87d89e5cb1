"""The rows of both tiers as one system, in which a home's power also uses other cells' rows.

Arrays of rows have all LV buses, and then all MV buses. A *tree* is an MV tree with its cells.
"""

from functools import cached_property
from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.plans.grants import SPARE_RATIO
from cellvpp.envelopes.plans.joint_sweeps import (
    DISPATCHED,
    NO_PAIRS,
    SweepSpace,
    create_aligned_array,
    load_terminal,
    locate_tree,
    sweep_feeder,
    write_cell_usage,
)
from cellvpp.envelopes.safety.joint_trees import JointTrees, Selection
from cellvpp.envelopes.safety.rows import CellRows
from cellvpp.envelopes.safety.sweeps import FLOW, Reach, add_vector, create_bus_zeros, get_power_w
from cellvpp.envelopes.safety.trees import ABSORBING, COLUMN_COUNT, EITHER, Trees
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float32Array, Int32Array, Int64Array
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel
from cellvpp.numerics.simd import (
    create_vector,
    load_vector,
    resize_vector,
    select_smaller,
    store_vector,
)
from cellvpp.numerics.vectorisation import get_span

_CACHE_ENTRY_COUNT: Final = 4  # a plan returns to none of a cell's older limits


class Usage(NamedTuple):
    """What one set of limits uses. Rows have shape (4, buses, P, 2), as in `joint_sweeps`."""

    rows: Float32Array
    shared_pu: Float32Array  # the part of `rows` that comes through the MV tree
    column_w: Float32Array  # (ports, columns, 2) all power, and needs alone

    def compute_own_pu(self, kind: int) -> Float32Array:
        """Return the part of the `kind` rows that their own cell's homes use."""
        return np.asarray(self.rows[kind] - self.shared_pu[kind])

    def sum_ports(self) -> Float32Array:
        """Return the power of each port, in shape (2, ports)."""
        power_w = self.column_w[..., 0].T
        return np.stack([self.sum_bases() + power_w[ABSORBING], power_w[IMPORT]])

    def sum_bases(self) -> Float32Array:
        """Return each port's export with no sure absorption."""
        return self.column_w[:, EXPORT, 0] + self.column_w[:, EITHER, 0]


class _CellCache(NamedTuple):
    """The last sweeps of each cell. A plan's later stages change the limits of few cells."""

    sweep_counts: Int32Array  # (cells,) the next sweep replaces this entry, modulo their number
    entries: Int32Array  # (cells,) of the newest limits
    limits_w: Int32Array  # (entries, 2, homes)
    usage: Float32Array  # (entries, LV buses, 4, lanes) as in `SweepSpace`
    port_w: Float32Array  # (entries, ports, columns, 2)


class JointRows:
    """The rows of one state, for homes with the needs `need_w`.

    `coupling` is what a voltage row loses per pu at its cell's MV bus, and zero at an MV bus.
    No argument may change afterwards.
    """

    def __init__(
        self, trees: JointTrees, reach: Reach, coupling: Float32Array, need_w: Int32Array
    ) -> None:
        self.trees, self.reach, self.coupling, self.need_w = trees, reach, coupling, need_w

    @classmethod
    def from_cells(cls, cells: CellRows, need_w: Int32Array) -> "JointRows":
        tiers = cells.tiers
        trees = JointTrees(
            cells.trees, cells.create_feeder_trees(need_w), tiers.port_nodes, tiers.ratio
        )
        coupling = trees.pad_cell_rows(SPARE_RATIO * cells.compute_coupling())
        return cls(trees, cells.reach, coupling, np.ascontiguousarray(need_w, np.int32))

    def select_trees(self, selected: Int64Array) -> tuple["JointRows", Selection]:
        """Return a compact copy of the `selected` trees."""
        trees, selection = self.trees.select_trees(selected)
        reach = Reach(*map(selection.homes.gather, self.reach))
        coupling, need_w = selection.rows.gather(self.coupling), selection.homes.gather(self.need_w)
        return JointRows(trees, reach, coupling, need_w), selection

    def expand_terminals(self, terminal_pu: Float32Array) -> Float32Array:
        """Return what `terminal_pu`, at each cell's MV bus, uses of the voltage rows."""
        trees = self.trees
        return self.coupling * trees.pad_cell_rows(trees.cells.expand_to_buses(terminal_pu))

    def compute_usage(self, limits_w: Int32Array) -> Usage:
        cells, feeders = self.trees[:2]
        rows, shared_pu = np.empty((2, DISPATCHED + 1, *self.coupling.shape), np.float32)
        column_w = np.empty((len(feeders.connection_slot), COLUMN_COUNT, 2), np.float32)
        usage, homes = Usage(rows, shared_pu, column_w), (self.reach, limits_w, self.need_w)
        _sweep_trees(cells, feeders, homes, self.coupling, (self._space, self._cache), usage)
        return usage

    @cached_property
    def _space(self) -> SweepSpace:
        return SweepSpace.from_trees(self.trees.cells, self.trees.feeders)

    @cached_property
    def _cache(self) -> _CellCache:
        (cells, feeders), count = self.trees[:2], _CACHE_ENTRY_COUNT
        sweep_counts, entries = np.zeros((2, len(cells.bus_start) - 1), np.int32)
        return _CellCache(
            sweep_counts,
            entries,
            np.empty((count, *self.need_w.shape), np.int32),
            create_aligned_array(count, len(cells.branches), *self._space.usage.shape[1:]),
            create_aligned_array(count, len(feeders.connection_slot), COLUMN_COUNT, 2),
        )


@borrowing_kernel
def _sweep_trees(
    cells: Trees,
    feeders: Trees,
    homes: tuple[Reach, Int32Array, Int32Array],
    coupling: Float32Array,
    spaces: tuple[SweepSpace, _CellCache],
    usage: Usage,
) -> None:
    """Write `usage`. `homes` has their reach, limits and needs."""
    (space, cache), zeros, no_power_w = spaces, create_bus_zeros(cells), create_vector(NO_PAIRS)
    for tree in range(len(feeders.bus_start) - 1):
        layout = locate_tree(cells, feeders, tree)
        for cell in range(layout.first_cell, layout.end_cell):
            _update_cache(cells, cell, homes, space, cache)
        for index, port in enumerate(get_span(feeders.connection_start, tree)):
            entry = cache.entries[np.int64(port) // len(cells.slots[0].share)]
            power_w = load_vector(cache.port_w, (entry, port), no_power_w)
            store_vector(space.port_w, (index,), power_w)
            store_vector(usage.column_w, (port,), power_w)
        sweep_feeder(feeders, layout, space)
        for kind in range(DISPATCHED + 1):
            for cell in range(layout.first_cell, layout.end_cell):
                terminal = resize_vector(load_terminal(feeders, layout, cell, kind, space), zeros)
                terminal, entry = terminal * (kind != FLOW), cache.entries[cell]
                for bus in range(cells.bus_start[cell], cells.bus_start[cell + 1]):
                    shared = load_vector(coupling, (bus,), zeros) * terminal
                    own = load_vector(cache.usage, (entry, bus, kind), zeros)
                    store_vector(usage.rows, (kind, bus), own + shared)
                    store_vector(usage.shared_pu, (kind, bus), shared)
            for bus in range(layout.lv_bus_count, layout.bus_count):
                own = load_vector(space.usage, (bus, kind), zeros)
                store_vector(usage.rows, (kind, bus + layout.mv_offset), own)
                store_vector(usage.shared_pu, (kind, bus + layout.mv_offset), zeros)


@inline_kernel
def _update_cache(
    cells: Trees,
    cell: int,
    homes: tuple[Reach, Int32Array, Int32Array],
    space: SweepSpace,
    cache: _CellCache,
) -> None:
    """Select the entry of `cell` that has the limits of `homes`, and sweep them if none has."""
    limits_w, span = homes[1], get_span(cells.connection_start, cell)
    for entry in range(min(cache.sweep_counts[cell], _CACHE_ENTRY_COUNT)):
        differs = False
        for direction in range(2):
            for home in span:
                differs |= cache.limits_w[entry, direction, home] != limits_w[direction, home]
        if not differs:
            cache.entries[cell] = entry
            return
    entry = cache.entries[cell] = cache.sweep_counts[cell] % _CACHE_ENTRY_COUNT
    cache.sweep_counts[cell] += 1
    for direction in range(2):
        for home in span:
            cache.limits_w[entry, direction, home] = limits_w[direction, home]
    _sum_slots(cells, cell, homes, space.cell_w)
    usage = cache.usage[entry, cells.bus_start[cell] :]
    write_cell_usage(
        cells, cell, space, usage, cache.port_w[entry, cell * len(cells.slots[0].share) :]
    )


@inline_kernel
def _sum_slots(
    cells: Trees, cell: int, homes: tuple[Reach, Int32Array, Int32Array], slot_w: Float32Array
) -> None:
    (reach, limits_w, need_w), first_slot = homes, cells.slot_start[cell]
    for home in get_span(cells.connection_start, cell):
        export_w = get_power_w(limits_w, reach, EXPORT, home)
        import_w = get_power_w(limits_w, reach, IMPORT, home)
        export_need_w = min(export_w, np.float32(need_w[EXPORT, home]))
        import_need_w = min(import_w, np.float32(need_w[IMPORT, home]))
        exports_w = create_vector((export_w, export_need_w))
        bases_w = select_smaller(exports_w, cells.base_w[home])
        either_w = bases_w * (cells.base_column[home] == EITHER)
        plain_w, absorbing_w = bases_w - either_w, exports_w - bases_w
        first_w = plain_w[0], plain_w[1], import_w, import_need_w
        last_w = absorbing_w[0], absorbing_w[1], either_w[0], either_w[1]
        add_vector(
            slot_w, (cells.connection_slot[home] - first_slot,), create_vector(first_w + last_w)
        )
