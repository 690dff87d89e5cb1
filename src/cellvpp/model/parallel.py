"""Compiles shards on all cores. Calibration holds the GIL, so the workers are processes."""

import multiprocessing
import os
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from typing import Final

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.minimal import MinimalGrid
from cellvpp.grid.model import Layout
from cellvpp.model.compiler import JobMapper, compile_in_memory
from cellvpp.model.shard_compiler import CompiledShard, ShardJob
from cellvpp.protocol.timing import Timing

# By phase count: a grid with fewer homes compiles in less time than workers take to start.
_MIN_PARALLEL_HOME_COUNT: Final = {1: 4_000_000, 3: 10_000}
_WORKER_NICENESS: Final = 10  # `model apply` may share its host with running nodes


def choose_job_mapper(layout: Layout, phase_count: int) -> JobMapper:
    if layout.home_start[-1] < _MIN_PARALLEL_HOME_COUNT[phase_count]:
        return map
    # Fill the kernel cache, so that the workers do not each compile the same kernels.
    compile_in_memory(MinimalGrid(phase_count), Planning(), Timing())
    return map_in_processes


def map_in_processes(
    function: Callable[[ShardJob], CompiledShard], jobs: list[ShardJob]
) -> list[CompiledShard]:
    """The jobs' store must be on disk."""
    worker_count = min(len(jobs), len(os.sched_getaffinity(0)))
    if worker_count == 1:
        return list(map(function, jobs))
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(worker_count, context, os.nice, (_WORKER_NICENESS,)) as pool:
        return list(pool.map(function, jobs))
