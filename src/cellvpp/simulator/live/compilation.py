"""Fills Numba's disk cache before the cluster starts, so that each kernel is compiled once."""

import asyncio
import importlib.metadata
import os
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Final

import xxhash

import cellvpp
from cellvpp.runtime.process.supervisor import Supervisor
from cellvpp.simulator.live.waiting import RunError

_PACKAGE_DIRECTORY: Final = Path(cellvpp.__file__).parent


async def compile_kernels(
    phase_count: int, log_directory: Path, report_progress: Callable[[str], None]
) -> None:
    """Return at once if nothing that the cache depends on has changed since the last call."""
    stamp_file = _PACKAGE_DIRECTORY / "__pycache__" / f"kernels-{phase_count}-phase.stamp"
    stamp = _compute_stamp()
    if stamp_file.exists() and stamp_file.read_text() == stamp:
        return
    report_progress("Compiling kernels; later runs load them from the cache")
    with Supervisor(log_directory) as supervisor:
        job = supervisor.start(
            "compile", "cellvpp.simulator.live.parallel_compiler", str(phase_count)
        )
        if await asyncio.to_thread(job.wait):
            raise RunError(f"compilation failed; see {log_directory / 'compile.log'}")
    with suppress(OSError):  # a read-only installation checks the cache at every start
        stamp_file.parent.mkdir(exist_ok=True)
        stamp_file.write_text(stamp)


def _compute_stamp() -> str:
    sources = sorted((path, path.stat().st_mtime_ns) for path in _PACKAGE_DIRECTORY.rglob("*.py"))
    compiler = (sys.version, importlib.metadata.version("numba"), os.environ.get("NUMBA_CACHE_DIR"))
    return xxhash.xxh3_64_hexdigest(repr((sources, compiler)).encode())
