"""Compiles shards on all cores. Calibration holds the GIL, so the workers are processes."""

import multiprocessing
import os
import signal
import threading
import time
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
_PARENT_POLL_INTERVAL_S: Final = 0.1


def choose_job_mapper(layout: Layout, phase_count: int) -> JobMapper:
    if layout.home_start[-1] < _MIN_PARALLEL_HOME_COUNT[phase_count]:
        return map
    # The workers inherit the kernels that this loads.
    compile_in_memory(MinimalGrid(phase_count), Planning(), Timing())
    return map_in_processes


def map_in_processes(
    function: Callable[[ShardJob], CompiledShard], jobs: list[ShardJob]
) -> list[CompiledShard]:
    """The jobs' store must be on disk."""
    worker_count = min(len(jobs), len(os.sched_getaffinity(0)))
    if worker_count == 1:
        return list(map(function, jobs))
    # A spawned worker would take seconds to import the compiler and to load its kernels.
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(worker_count, context, _prepare_worker, (os.getpid(),)) as pool:
        return list(pool.map(function, jobs))


def _prepare_worker(parent_pid: int) -> None:
    """A worker has its parent's locks and ports, so it must exit when its parent is killed."""

    def exit_with_parent() -> None:
        while os.getppid() == parent_pid:
            time.sleep(_PARENT_POLL_INTERVAL_S)
        os._exit(1)

    os.nice(_WORKER_NICENESS)
    signal.set_wakeup_fd(-1)
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_DFL)
    threading.Thread(target=exit_with_parent, daemon=True).start()
