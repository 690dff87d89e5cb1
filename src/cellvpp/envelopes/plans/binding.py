"""Names the constraint that keeps each home under its request."""

from collections.abc import Iterable, Mapping
from functools import cache
from typing import Final

import numpy as np

from cellvpp.envelopes.plans.joint_sweeps import STEP
from cellvpp.envelopes.safety.grants import Grant
from cellvpp.envelopes.safety.network import UNLIMITED
from cellvpp.envelopes.safety.rows import CellRows, FeederRows
from cellvpp.envelopes.safety.sweeps import FLOW, compute_usage
from cellvpp.envelopes.safety.trees import EITHER, Trees
from cellvpp.grid.names import append_name, get_stored_name
from cellvpp.numerics.arrays import IMPORT, Float32Array, Int32Array

_DIRECTION_NAMES: Final = ("export", "import")
_VOLTAGE_NAMES: Final = ("maximum voltage", "minimum voltage")
_BUDGET_NAME: Final = "the feeder's budget for the cell"
_MAX_ROW_COUNT: Final = 64  # bounds the time for a large cell
_FULL_USAGE: Final = 0.97


def describe_binding_constraints(
    rows: CellRows,
    prices: Float32Array,
    cell: int,
    curtailment: tuple[Int32Array, Int32Array],
    ceilings_w: Mapping[str, Int32Array],
    budget_causes: tuple[str, str] = ("", ""),
) -> list[str]:
    """Name, for each curtailed direction of each home of `cell`, the row that costs it the most.

    `prices` is from `CellPlanner`. `curtailment` has the shard's requests and limits, and
    `ceilings_w` is keyed by cause.
    """
    homes = slice(*rows.trees.connection_start[cell : cell + 2])
    request_w, limits_w = (power_w[:, homes] for power_w in curtailment)
    prices = prices[:, slice(*rows.trees.bus_start[cell : cell + 2])]
    names = [cause or _BUDGET_NAME for cause in budget_causes]
    costs = [1e-30 * np.outer(mask, np.ones(limits_w.shape[1])) for mask in np.eye(2)]
    for index in np.argsort(-prices, axis=None)[: min(np.count_nonzero(prices), _MAX_ROW_COUNT)]:
        row = tuple(map(int, np.unravel_index(index, prices.shape)))
        names.append(_name_row(rows, cell, row))
        costs.append(prices[row] * _compute_coefficients(rows.trees, cell, row))
    binding = np.argmax(costs, axis=0)
    for name, ceiling_w in ceilings_w.items():
        binding[limits_w >= ceiling_w[:, homes]] = len(names)
        names.append(name)

    @cache
    def format_label(*indices: int) -> str:
        """Take an index of `names` for each direction, or -1 if it is not curtailed."""
        return join_causes(names[index] * (index >= 0) for index in indices) or "request"

    return list(map(format_label, *np.where(limits_w < request_w, binding, -1).tolist()))


def describe_full_branches(
    rows: FeederRows, grants: Int32Array, tree: int
) -> dict[int, tuple[str, str]]:
    """Name the nearest MV branch above each cell that `grants` fill, per direction, or else ""."""
    tiers, grid = rows.tiers, rows.tiers.grid
    flow_w = compute_usage(rows.trees, Grant.from_rows(grants, rows.trees.phase_count).budget_w)[
        FLOW
    ]
    room_w = rows.compute_room(UNLIMITED)[FLOW] - rows.state.flow_change_w
    is_full = (flow_w >= _FULL_USAGE * room_w).any(axis=1)
    buses = range(*grid.mv.bus_start[tree : tree + 2])
    names = [["", ""] for _ in range(len(buses) + 1)]
    for index, bus in enumerate(buses):
        label = f"rating of the branch to {grid.get_mv_bus_name(tree, index)}"
        label = append_name(label, get_stored_name(grid.names.mv_branches, bus))
        above = names[grid.mv.parent[bus]]
        names[index] = np.where(is_full[tiers.mv_buses[bus]], label, above).tolist()
    cells = range(*grid.mv.connection_start[tree : tree + 2])
    return {
        cell: (names[bus][0], names[bus][1])
        for cell in cells
        for bus in [grid.mv.connection_bus[cell]]
    }


def join_causes(causes: Iterable[str]) -> str:
    """Format a cause for each direction, and omit the empty ones."""
    pairs = zip(_DIRECTION_NAMES, causes, strict=True)
    return "; ".join(f"{direction}: {cause}" for direction, cause in pairs if cause)


def _name_row(rows: CellRows, cell: int, row: tuple[int, ...]) -> str:
    (kind, bus, phase, side), grid = row, rows.tiers.grid
    suffix = f" on phase {'ABC'[phase]}" * (rows.trees.phase_count > 1)
    if kind == FLOW:
        return f"rating of {grid.describe_branch(cell, bus)}{suffix}"
    suffix += " after a load step" * (kind == STEP)
    return f"{_VOLTAGE_NAMES[side]} at {grid.get_bus_name(cell, bus)}{suffix}"


def _compute_coefficients(trees: Trees, tree: int, row: tuple[int, ...]) -> Float32Array:
    """Return how much of `row` a watt of each direction and connection of `tree` uses."""
    kind, bus, phase, side = row
    first, slots = trees.slot_start[tree], trees.slots[slice(*trees.slot_start[tree : tree + 2])]
    path = [bus + trees.bus_start[tree]]
    while kind != FLOW and path[-1] != trees.bus_start[tree]:
        path.append(trees.branches["parent"][path[-1]])
    effect = slots["effect"][:, [EITHER, IMPORT], phase, side].T
    if kind == FLOW:
        effect = np.outer(np.eye(2)[side], slots["share"][:, phase])
    by_direction = np.pad(effect * np.isin(slots["bus"], path), ((0, 0), (0, 1)))
    # Sum along the paths by doubling. The last index stands for the source.
    above = np.append(slots["parent"].astype(np.int64) - first, len(slots))
    above[above == np.arange(len(above))] = len(slots)
    while above.min() < len(slots):
        by_direction, above = by_direction + by_direction[:, above], above[above]
    connections = slice(*trees.connection_start[tree : tree + 2])
    return np.asarray(by_direction[:, trees.connection_slot[connections] - first])
