"""Compiles the kernels of a warm-up function on several cores.

Numba compiles a kernel at its first call, so a warm-up compiles them in sequence. Here the warm-up
interprets each kernel instead, on its tiny grid, while a forked process compiles it into the cache.
Its results only reveal the argument types of later kernels, and are discarded.
"""

import gc
import multiprocessing
import multiprocessing.connection
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from multiprocessing.process import BaseProcess
from typing import Any

import numba
import numpy as np
from numba.core.dispatcher import Dispatcher

from cellvpp.control import warm_up as control_warm_up
from cellvpp.numerics.batches import BatchArray
from cellvpp.simulator.fleet import warm_up as fleet_warm_up
from cellvpp.simulator.live.sizing import measure_machine


class ParallelCompiler:
    """Runs at most `job_count` compilations at a time."""

    def __init__(self, job_count: int) -> None:
        self._job_count = job_count
        self._jobs: dict[tuple[Dispatcher, tuple[Any, ...]], BaseProcess] = {}
        self._is_in_kernel = False

    def compile_kernels(self, warm_up: Callable[[], object]) -> None:
        numba.njit(lambda: 0)()  # every job inherits the initialised compiler
        dispatcher: Any = Dispatcher
        dispatcher._compile_for_args = lambda kernel, *_, **__: partial(self._call_kernel, kernel)
        try:
            warm_up()
        finally:
            del dispatcher._compile_for_args
            for job in self._jobs.values():
                job.join()

    def _call_kernel(self, kernel: Dispatcher, *arguments: Any) -> Any:
        if self._is_in_kernel:  # it is compiled with its caller
            return kernel.py_func(*arguments)
        signature = tuple(map(kernel.typeof_pyval, arguments))
        job = self._jobs.get((kernel, signature)) or self._start_job(kernel, signature)
        self._is_in_kernel = True
        try:
            if job.is_alive():
                # A kernel that depends on Numba's semantics fails, and waits for its job instead.
                with suppress(Exception), np.errstate(all="ignore"):
                    return kernel.py_func(*map(_expose_fields, arguments))
            job.join()
            return kernel.compile(signature)(*arguments)
        finally:
            self._is_in_kernel = False

    def _start_job(self, kernel: Dispatcher, signature: tuple[Any, ...]) -> BaseProcess:
        sentinels = [job.sentinel for job in self._jobs.values() if job.is_alive()]
        if len(sentinels) >= self._job_count:
            multiprocessing.connection.wait(sentinels)
        job = multiprocessing.get_context("fork").Process(target=kernel.compile, args=[signature])
        job.start()
        self._jobs[kernel, signature] = job
        return job


def _expose_fields(value: Any) -> Any:
    """Let Python read the fields of structured arrays as attributes, as Numba does."""
    if isinstance(value, tuple):
        return tuple.__new__(type(value), map(_expose_fields, value))
    if isinstance(value, BatchArray):  # such a kernel also takes scalars
        return np.zeros(value.shape, np.complex64 if value.is_complex else np.float32)
    return value.view(np.recarray) if isinstance(value, np.ndarray) and value.dtype.names else value


def _warm_up_cluster(phase_count: int) -> None:
    control_warm_up.compile_kernels(phase_count)
    fleet_warm_up.compile_kernels(phase_count)


if __name__ == "__main__":
    gc.disable()  # collections take a tenth of the compile time
    compiler = ParallelCompiler(measure_machine().core_count)
    compiler.compile_kernels(partial(_warm_up_cluster, int(sys.argv[1])))
