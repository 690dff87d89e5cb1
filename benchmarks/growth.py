"""The memory and disk of a live run over time: `python -m benchmarks.growth SCENARIO OUTPUT`.

It prints one line of JSON, with the peak of each quarter of the run in MB.
"""

import json
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import psutil

SAMPLE_PERIOD_S = 5
DISK_PATTERNS = {"logs": "node-*/**/*", "history": "history/**/*", "records": "records/*"}


@contextmanager
def start_simulation(scenario: Path | str, output_directory: Path) -> Iterator[psutil.Popen]:
    """Yield the launcher at the first dispatch, and then wait for it to exit."""
    arguments = "simulate", scenario, "--output", output_directory
    command = [sys.executable, "-u", "-m", "cellvpp", *arguments]
    log_path = output_directory.with_suffix(".log")
    with (
        log_path.open("w") as log,
        psutil.Popen(command, stdout=log, stderr=subprocess.STDOUT) as launcher,
    ):
        while "Every online home" not in log_path.read_text():
            if launcher.poll() is not None:
                raise RuntimeError(f"the cluster did not start: {log_path.read_text()}")
            time.sleep(0.1)
        yield launcher


def measure_memory_mb(launcher: psutil.Process) -> float:
    """Return the private memory of the launcher and all its descendants."""
    total_bytes = 0
    for process in (launcher, *launcher.children(recursive=True)):
        with suppress(psutil.NoSuchProcess):
            memory = process.memory_info()
            total_bytes += memory.rss - memory.shared
    return total_bytes / 1e6


def measure_files_mb(paths: Iterable[Path]) -> float:
    total_bytes = 0
    for path in paths:
        with suppress(FileNotFoundError):
            total_bytes += path.stat().st_size
    return total_bytes / 1e6


def measure_quarters(scenario: str, output_directory: Path) -> dict[str, list[float]]:
    data_directory, samples_mb = output_directory / "cluster", []
    with start_simulation(scenario, output_directory) as launcher:
        while (data_directory / "client.json").exists():
            disk_mb = map(measure_files_mb, map(data_directory.glob, DISK_PATTERNS.values()))
            samples_mb.append([measure_memory_mb(launcher), *disk_mb])
            time.sleep(SAMPLE_PERIOD_S)
    peaks_mb = np.array([part.max(axis=0) for part in np.array_split(samples_mb, 4)]).round(1)
    return dict(zip(["memory", *DISK_PATTERNS], peaks_mb.T.tolist(), strict=True))


if __name__ == "__main__":
    print(json.dumps(measure_quarters(sys.argv[1], Path(sys.argv[2]))))
