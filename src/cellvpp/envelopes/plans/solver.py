"""Divides the room in the rows of an MV tree and its cells among their homes' claims, by prices.

Each row has a price, and each claim takes its weight over the price of the rows that it uses.
In one cell, the fixed point maximises the sum of weight * log(power): proportional fairness.

A cell whose rows have converged keeps its prices and its powers, until other cells move its rows or
the prices of its ports.
"""

from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.plans.claims import (
    CLAIM,
    MAX_TOTAL,
    POLICIES,
    Claims,
    add_claims,
    list_claims,
    pause_starved_claims,
    respond_to_prices,
    reweight_claims,
)
from cellvpp.envelopes.plans.joint_sweeps import (
    SweepSpace,
    create_aligned_zeros,
    create_padded_zeros,
    locate_tree,
    price_cell,
    sweep_cell,
    sweep_feeder,
)
from cellvpp.envelopes.plans.row_prices import (
    LEAST_WEIGHT,
    PricedTree,
    PriceSpace,
    Rows,
    adjust_prices,
    has_converged,
    price_feeder,
    start_rows,
    store_rows,
    update_port_prices,
    write_bus_prices,
)
from cellvpp.envelopes.safety.network import RecordArray
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import Float32Array, Int32Array
from cellvpp.numerics.compiler import borrowing_kernel, inner_kernel

# Iterations in which prices may also fall. Later ones only move prices between nearly parallel
# rows, and the next plan continues from them. See journal/planner-cost.md.
COLD_FALL_COUNT: Final = 60
WARM_FALL_COUNT: Final = 8
_MAX_ITERATION_COUNT: Final = 120
_REWEIGHTED_ITERATION_COUNT: Final = 120
_REWEIGHT_RATE: Final = 0.3
_MAX_PAUSE_ROUND_COUNT: Final = 6
_SLOTS_PER_SLICE: Final = 100_000  # times iterations; a few milliseconds

_CURSOR: Final = np.dtype(
    [(name, np.int64) for name in ("tree", "iteration", "pause_round", "row_count")]
    + [("ratio", np.float32), ("has_converged", np.int32)]  # of the last iteration
)


class _Workspace(NamedTuple):
    """The state of the tree that is being solved."""

    cursor: RecordArray  # (1,)
    claims: RecordArray
    claim_start: Int32Array  # of each cell
    slot_prices: Float32Array  # (slots of a cell, columns, 2)


def allocate_claims(
    tiers: tuple[Trees, Trees],
    claims: Claims,
    policy: str,
    fall_counts: Int32Array,
    rows: Rows,
    power_w: Float32Array,
) -> Iterator[None]:
    """Write `power_w` for the homes of each MV tree whose `fall_counts` is not 0.

    `tiers` has the LV trees first.
    """
    cells, feeders = tiers
    sweeps = SweepSpace.from_trees(cells, feeders)
    home_start = cells.connection_start[feeders.connection_start // cells.phase_count]
    work = _Workspace(
        np.zeros(1, _CURSOR),
        np.empty(2 * np.diff(home_start).max() + 1, CLAIM),
        np.zeros(len(sweeps.port_w) + 1, np.int32),
        create_aligned_zeros(*sweeps.cell_w.shape),
    )
    spaces, settings = (
        (sweeps, PriceSpace.from_sweeps(sweeps), work),
        (POLICIES.index(policy), fall_counts),
    )
    while work.cursor["tree"][0] < len(fall_counts):
        yield
        solve_slice(tiers, claims, settings, rows, spaces, power_w)


@borrowing_kernel
def solve_slice(
    tiers: tuple[Trees, Trees],
    claims: Claims,
    settings: tuple[int, Int32Array],
    rows: Rows,
    spaces: tuple[SweepSpace, PriceSpace, _Workspace],
    power_w: Float32Array,
) -> None:
    """Continue `allocate_claims` from the workspace's cursor, for `_SLOTS_PER_SLICE`.

    `settings` has the policy and the fall counts.
    """
    (cells, feeders), (policy, fall_counts), (sweeps, space, work) = tiers, settings, spaces
    cursor, starts, remaining_count = work.cursor[0], work.claim_start, _SLOTS_PER_SLICE
    while cursor.tree < len(fall_counts) and remaining_count > 0:
        if not fall_counts[cursor.tree]:
            cursor.tree += 1
            continue
        layout = locate_tree(cells, feeders, cursor.tree)
        tree, cell_count = (
            PricedTree(feeders, layout, sweeps, space),
            layout.end_cell - layout.first_cell,
        )
        remaining_count -= cells.slot_start[layout.end_cell] - cells.slot_start[layout.first_cell]
        if not cursor.row_count:
            weight = _start_claims(cells, tree, claims, work)
            cursor.row_count, cursor.ratio = start_rows(tree, cells.bus_start, rows, weight), 1
        if cursor.row_count and not _iterate_prices(
            cells, tree, work, policy, fall_counts[cursor.tree]
        ):
            continue
        cursor.iteration, cursor.pause_round = 0, cursor.pause_round + 1
        has_paused = False
        for index in range(cell_count * (cursor.pause_round < _MAX_PAUSE_ROUND_COUNT)):
            if pause_starved_claims(work.claims[starts[index] : starts[index + 1]], cursor.ratio):
                space.cells[index].is_outdated = has_paused = True
        if not has_paused:
            store_rows(tree, rows)
            for claim in work.claims[: starts[cell_count]]:
                is_scaled = claim.power_w < claim.span_w or not cursor.has_converged
                ratio = cursor.ratio if is_scaled else np.float32(1)
                power_w[claim.direction, claim.connection] = claim.power_w / ratio
            cursor.tree, cursor.row_count, cursor.pause_round = cursor.tree + 1, 0, 0


@inner_kernel
def _start_claims(cells: Trees, tree: PricedTree, claims: Claims, work: _Workspace) -> float:
    """List and sweep the claims at their spans, and return their total weight."""
    count, weight = 0, 0.0
    for index, cell in enumerate(range(tree.layout.first_cell, tree.layout.end_cell)):
        first, count = count, count + list_claims(cells, cell, claims, work.claims[count:])
        work.claim_start[index + 1] = count
        add_claims(work.claims[first:count], tree.sweeps.cell_w)
        sweep_cell(cells, tree.layout, cell, tree.sweeps)
    sweep_feeder(tree.feeders, tree.layout, tree.sweeps)
    for claim in work.claims[:count]:
        weight += claim.weight * (1.0 if claim.need_w > 0 else LEAST_WEIGHT)
    return weight


@inner_kernel
def _iterate_prices(
    cells: Trees, tree: PricedTree, work: _Workspace, policy: int, fall_count: int
) -> bool:
    """Return True once the claims are at their final powers, before the cursor's ratio."""
    (feeders, layout, sweeps, space), cursor, starts = tree, work.cursor[0], work.claim_start
    iteration = cursor.iteration - _REWEIGHTED_ITERATION_COUNT * (policy == MAX_TOTAL)
    cursor.iteration += 1
    side_spends = price_feeder(tree)
    for index, cell in enumerate(range(layout.first_cell, layout.end_cell)):
        if update_port_prices(tree, index):
            write_bus_prices(space, index, create_padded_zeros(cells))
            port_prices = space.cells[index].port_prices
            price_cell(cells, cell, port_prices, space.bus_prices, work.slot_prices)
            claims = work.claims[starts[index] : starts[index + 1]]
            respond_to_prices(claims, work.slot_prices, policy)
            add_claims(claims, sweeps.cell_w)
            sweep_cell(cells, layout, cell, sweeps)
    sweep_feeder(feeders, layout, sweeps)
    largest_ratio, unused_share = adjust_prices(
        tree, side_spends, cursor.row_count, iteration, iteration < fall_count
    )
    if iteration < 0:
        error, count = (
            max(largest_ratio - 1, unused_share),
            starts[layout.end_cell - layout.first_cell],
        )
        reweight_claims(work.claims[:count], _REWEIGHT_RATE / (1 + 9 * error * error))
        return False
    cursor.ratio = max(largest_ratio, 1.0)
    cursor.has_converged = has_converged(largest_ratio, unused_share, iteration)
    return bool(cursor.has_converged or iteration >= _MAX_ITERATION_COUNT)
