"""Interpreter and allocator settings for node and fleet processes.

`journal/process-tuning.md` and `journal/round-cost.md` give the gain of each.
"""

import ctypes
import gc
import logging
import resource
import sys
import threading
from typing import Final

# Libraries read these when they load, so the parent process must set them.
TUNED_ENVIRONMENT: Final = {
    "OPENBLAS_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "1",
    "VECLIB_MAXIMUM_THREADS": "1",
    # glibc: reuse the memory of large arrays instead of unmapping it and faulting it in again.
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(256 << 20),
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",  # transparent huge pages, for fewer TLB misses
}

# The last is 10 by default. A dispatcher of 200 resources then stalls for 75 ms about every 6 s.
_COLLECTION_THRESHOLDS: Final = (700, 10, 100)
_SWITCH_INTERVAL_S: Final = 50e-6
_DESCRIPTOR_LIMIT: Final = 8192

_logger = logging.getLogger(__name__)


def release_memory() -> None:
    """Free unreachable reference cycles, and return the free heap pages to the system.

    The collector counts objects and not bytes, so it would keep a few large arrays for minutes.
    """
    gc.collect()
    trim_heap()


def trim_heap() -> None:
    """Return the free pages of every thread's heap to the system."""
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):  # only glibc has it
        malloc_trim(0)


def release_frozen_memory() -> None:
    """Like `release_memory`, but also for the objects that `tune_interpreter` froze."""
    gc.unfreeze()
    release_memory()
    gc.freeze()


def log_late_compilations() -> None:
    """Name each kernel that the main thread compiles from now on. It needs a warm-up call."""
    from numba.core import event  # Numba loads slowly, and launchers do not need it

    class Listener(event.Listener):  # type: ignore[misc]
        def on_start(self, compilation: event.Event) -> None:
            if threading.current_thread() is threading.main_thread():
                name = compilation.data["dispatcher"].__name__
                _logger.warning("kernel compiled after the warm-up", extra={"kernel": name})

        def on_end(self, compilation: event.Event) -> None:
            pass

    event.register("numba:compile", Listener())


def tune_interpreter() -> None:
    """Prepare this process for low latency. Call it once its long-lived objects exist."""
    log_late_compilations()
    gc.collect()
    gc.freeze()  # a full collection would otherwise traverse every object of Numba
    gc.set_threshold(*_COLLECTION_THRESHOLDS)
    sys.setswitchinterval(_SWITCH_INTERVAL_S)  # bounds the log writer's wait for the GIL
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if soft_limit < _DESCRIPTOR_LIMIT:
        resource.setrlimit(resource.RLIMIT_NOFILE, (min(_DESCRIPTOR_LIMIT, hard_limit), hard_limit))
