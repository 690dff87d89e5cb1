"""Compiles a grid into a model version: one bundle per shard, a name directory and an index."""

from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Any

import numpy as np
from msgspec.structs import replace

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.ids import ABSENT, AXES, create_ids
from cellvpp.grid.model import Grid, Layout, accumulate_starts
from cellvpp.grid.selection import concatenate_grids, expand_ranges, select_feeders
from cellvpp.grid.source import GridSource
from cellvpp.grid.stored import StoredGrid
from cellvpp.leases.terms import LeaseClass
from cellvpp.model.bundle import load_grid
from cellvpp.model.directory import NameDirectory, merge_name_tables
from cellvpp.model.index import COMPILER_VERSION, FIRST_VERSION, GatewayRange, ModelIndex, NextIds
from cellvpp.model.matching import assign_feeders, list_split_feeders, match_ids
from cellvpp.model.renumbering import compute_first_ids
from cellvpp.model.shard_compiler import CompiledShard, ShardJob, compile_shard
from cellvpp.model.sharding import split_into_shards
from cellvpp.model.store import MemoryStore, ModelStore, save_record
from cellvpp.numerics.arrays import Int32Array
from cellvpp.protocol.timing import Timing

# The built-in `map`, or that of a process pool.
JobMapper = Callable[[Callable[[ShardJob], CompiledShard], list[ShardJob]], Iterable[CompiledShard]]


def compile_model(
    source: GridSource,
    planning: Planning,
    timing: Timing,
    shard_count: int,
    gateways: Sequence[GatewayRange],
    store: ModelStore,
    *,
    is_simulated: bool = False,
    map_jobs: JobMapper = map,
) -> ModelIndex:
    """Return the first version, whose ids are the positions in `source`."""
    timing.check_minimums()
    jobs = []
    for shard in split_into_shards(source.layout, shard_count):
        build_grid = partial(source.build, range(shard.feeders[0], shard.feeders[-1] + 1))
        grid = build_grid() if isinstance(source, StoredGrid) else build_grid
        jobs.append(ShardJob(shard.id, grid, planning, gateways, is_simulated, store))
    layout = source.layout
    return ModelIndex(
        version=FIRST_VERSION,
        source_fingerprint=source.fingerprint,
        planning=planning,
        phase_count=source.phase_count,
        is_simulated=is_simulated,
        layout=layout,
        next_ids=NextIds(
            len(layout.cell_start) - 1, len(layout.home_start) - 1, int(layout.home_start[-1])
        ),
        **_collect_shards(list(map_jobs(compile_shard, jobs)), timing, gateways, store),
    )


def compile_in_memory(
    source: GridSource,
    planning: Planning,
    timing: Timing,
    shard_count: int = 1,
    gateway_count: int = 1,
) -> tuple[ModelIndex, MemoryStore]:
    """Return a first version for simulated gateways that share the cells evenly."""
    store, cells = MemoryStore(), np.arange(len(source.layout.device_counts))
    gateways = [
        GatewayRange(gateway_id, int(part[0]), len(part))
        for gateway_id, part in enumerate(np.array_split(cells, gateway_count))
    ]
    index = compile_model(source, planning, timing, shard_count, gateways, store, is_simulated=True)
    return index, store


def compile_next_version(
    previous: ModelIndex,
    source: GridSource | None,
    planning: Planning,
    timing: Timing,
    gateways: Sequence[GatewayRange],
    store: ModelStore,
    *,
    map_jobs: JobMapper = map,
    version: int = 0,
) -> ModelIndex:
    """Return the version after `previous`, at least `version`. `store` must have its bundles.

    Without a `source`, the grid stays that of the stored bundles, whichever release compiled them.
    """
    timing.check_minimums()
    version = max(version, previous.version + 1)
    first_ids = compute_first_ids(previous, version)
    index = replace(
        previous,
        version=version,
        next_ids=first_ids,
        previous_digest=previous.digest,
        earlier_defaults_kw=previous.largest_defaults_kw,
        planning=planning,
        timing=timing,
        split_feeder_ids=(),
    )
    grids: list[Grid | Callable[[], Grid]]
    if source is None:
        grids = [partial(load_grid, store, shard.bundle_digest) for shard in previous.shards]
    else:
        grid = source.build(range(len(source.layout.cell_start) - 1))
        previous_grid = load_whole_grid(previous, store)
        ids, next_ids = match_ids(grid, previous_grid, first_ids)
        grid = grid._replace(ids=ids)
        feeders_by_shard = assign_feeders(grid, previous)
        grids = [select_feeders(grid, feeders) for feeders in feeders_by_shard]
        layout = _arrange_layout(source.layout, grid, np.concatenate(feeders_by_shard), previous)
        index = replace(
            index,
            source_fingerprint=source.fingerprint,
            phase_count=source.phase_count,
            layout=layout,
            next_ids=next_ids,
            split_feeder_ids=list_split_feeders(grid, previous_grid),
        )
        del previous_grid  # the jobs need its memory
    jobs = [
        ShardJob(shard.id, shard_grid, planning, gateways, previous.is_simulated, store, shard)
        for shard, shard_grid in zip(previous.shards, grids, strict=True)
    ]
    return replace(
        index, **_collect_shards(list(map_jobs(compile_shard, jobs)), timing, gateways, store)
    )


def load_whole_grid(index: ModelIndex, store: ModelStore) -> Grid:
    """Return the grid of all shards, with its stable ids, in the order of `index.layout`."""
    return concatenate_grids([load_grid(store, shard.bundle_digest) for shard in index.shards])


def export_grid(index: ModelIndex, store: ModelStore) -> StoredGrid:
    """Return a version's grid as a source, in which names instead of ids identify the elements."""
    grid = load_whole_grid(index, store)
    names = grid.names._replace(**{axis: grid.list_names(axis) for axis in AXES})
    return StoredGrid(grid._replace(ids=create_ids(list(map(len, grid.ids))), names=names))


def _collect_shards(
    results: Sequence[CompiledShard],
    timing: Timing,
    gateways: Sequence[GatewayRange],
    store: ModelStore,
) -> dict[str, Any]:
    """Store the name directory, and return the fields of the index that follow from the jobs."""
    if not timing.polled and any(result.polled_home_count for result in results):
        timing = replace(timing, polled=LeaseClass())
    directory = NameDirectory(
        merge_name_tables([result.cell_names for result in results]),
        merge_name_tables([result.home_names for result in results]),
    )
    return {
        "compiler_version": COMPILER_VERSION,
        "timing": timing,
        "shards": tuple(result.shard for result in results),
        "gateways": tuple(
            GatewayRange(gateway.id, gateway.first_cell, gateway.cell_count) for gateway in gateways
        ),
        "feeder_names": tuple(name for result in results for name in result.feeder_names),
        "directory_digest": save_record(store, directory),
    }


def _arrange_layout(
    layout: Layout, grid: Grid, feeders: Int32Array, previous: ModelIndex
) -> Layout:
    """Return the `layout` of `grid` in the order of `feeders`. Known cells keep their location."""
    cells = expand_ranges(layout.cell_start, feeders)
    known = previous.ids.cells.find_positions(grid.ids.cells.select_ids(cells))
    position_km = layout.position_km[cells]
    position_km[known != ABSENT] = previous.layout.position_km[known[known != ABSENT]]
    return Layout(
        accumulate_starts(np.diff(layout.cell_start)[feeders]),
        accumulate_starts(np.diff(layout.home_start)[cells]),
        layout.device_counts[cells],
        position_km,
    )
