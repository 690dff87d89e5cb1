"""The rows of both tiers as one system, in which a home's power also uses other cells' rows.

Arrays of rows have all LV buses, and then all MV buses. A *tree* is an MV tree with its cells.
"""

from functools import cached_property
from typing import NamedTuple

import numpy as np

from cellvpp.envelopes.plans.grants import SPARE_RATIO
from cellvpp.envelopes.plans.joint_sweeps import (
    DISPATCHED,
    NO_PAIRS,
    SweepSpace,
    load_terminal,
    locate_tree,
    sweep_cell,
    sweep_feeder,
)
from cellvpp.envelopes.safety.joint_trees import JointTrees, Selection
from cellvpp.envelopes.safety.rows import CellRows
from cellvpp.envelopes.safety.sweeps import FLOW, Reach, add_vector, create_bus_zeros, get_power_w
from cellvpp.envelopes.safety.trees import ABSORBING, COLUMN_COUNT, EITHER, Trees
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float32Array, Int32Array, Int64Array
from cellvpp.numerics.compiler import borrowing_kernel, inner_kernel
from cellvpp.numerics.simd import (
    create_vector,
    load_vector,
    resize_vector,
    select_smaller,
    store_vector,
)
from cellvpp.numerics.vectorisation import get_span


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


class JointRows:
    """The rows of one state, for homes with the needs `need_w`.

    `coupling` is what a voltage row loses per pu at its cell's MV bus, and zero at an MV bus.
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
        _sweep_trees(cells, feeders, homes, self.coupling, self._space, usage)
        return usage

    @cached_property
    def _space(self) -> SweepSpace:
        return SweepSpace.from_trees(self.trees.cells, self.trees.feeders)


@borrowing_kernel
def _sweep_trees(
    cells: Trees,
    feeders: Trees,
    homes: tuple[Reach, Int32Array, Int32Array],
    coupling: Float32Array,
    space: SweepSpace,
    usage: Usage,
) -> None:
    """Write `usage`. `homes` has their reach, limits and needs."""
    zeros, no_power_w = create_bus_zeros(cells), create_vector(NO_PAIRS)
    for tree in range(len(feeders.bus_start) - 1):
        layout = locate_tree(cells, feeders, tree)
        for cell in range(layout.first_cell, layout.end_cell):
            _sum_slots(cells, cell, homes, space.cell_w)
            sweep_cell(cells, layout, cell, space)
        sweep_feeder(feeders, layout, space)
        for index, port in enumerate(get_span(feeders.connection_start, tree)):
            store_vector(usage.column_w, (port,), load_vector(space.port_w, (index,), no_power_w))
        for kind in range(DISPATCHED + 1):
            for cell in range(layout.first_cell, layout.end_cell):
                terminal = resize_vector(load_terminal(feeders, layout, cell, kind, space), zeros)
                terminal *= kind != FLOW
                for bus in range(cells.bus_start[cell], cells.bus_start[cell + 1]):
                    shared = load_vector(coupling, (bus,), zeros) * terminal
                    own = load_vector(space.usage, (bus - layout.first_bus, kind), zeros)
                    store_vector(usage.rows, (kind, bus), own + shared)
                    store_vector(usage.shared_pu, (kind, bus), shared)
            for bus in range(layout.lv_bus_count, layout.bus_count):
                own = load_vector(space.usage, (bus, kind), zeros)
                store_vector(usage.rows, (kind, bus + layout.mv_offset), own)
                store_vector(usage.shared_pu, (kind, bus + layout.mv_offset), zeros)


@inner_kernel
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
