"""Fills Numba's disk cache before the cluster starts, so that each kernel is compiled once."""

import asyncio
import gc
import importlib.metadata
import os
import pkgutil
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Final

import xxhash

import cellvpp
from cellvpp.runtime.process.supervisor import Supervisor
from cellvpp.simulator.live.waiting import RunError

# The functions of a stage run in parallel. Those of the second both need the first's kernels.
STAGES: Final = (
    {"compile-models": "cellvpp.control.warm_up:create_node"},
    {
        "compile-control": "cellvpp.control.warm_up:compile_kernels",
        "compile-fleet": "cellvpp.simulator.fleet.warm_up:compile_kernels",
    },
)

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
        for stage in STAGES:
            jobs = {
                name: supervisor.start(name, __name__, target, str(phase_count))
                for name, target in stage.items()
            }
            for name, job in jobs.items():
                if await asyncio.to_thread(job.wait):
                    raise RunError(f"{name} failed; see {log_directory / name}.log")
    with suppress(OSError):  # a read-only installation checks the cache at every start
        stamp_file.parent.mkdir(exist_ok=True)
        stamp_file.write_text(stamp)


def _compute_stamp() -> str:
    sources = sorted((path, path.stat().st_mtime_ns) for path in _PACKAGE_DIRECTORY.rglob("*.py"))
    compiler = (sys.version, importlib.metadata.version("numba"), os.environ.get("NUMBA_CACHE_DIR"))
    return xxhash.xxh3_64_hexdigest(repr((sources, compiler)).encode())


if __name__ == "__main__":
    gc.disable()  # collections take a tenth of the compile time
    pkgutil.resolve_name(sys.argv[1])(int(sys.argv[2]))
