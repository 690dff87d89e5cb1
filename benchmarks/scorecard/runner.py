"""Runs scenarios in subprocesses of the measured checkout, within a budget of cores."""

import json
import os
import subprocess
import sys
import threading
import time
from argparse import Namespace
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from checks.workloads.public_networks import DATA_DIRECTORY

REPOSITORY = Path(__file__).resolve().parents[2]
MAX_PENDING_RUN_COUNT = 256  # of one row

Table = dict[str, Any]


class RunError(RuntimeError):
    """A subprocess ended without its output."""


class SkipRowError(RuntimeError):
    """This machine lacks the data or the cores for a row."""


class Run(NamedTuple):
    """A run's files as plain JSON, because their types differ between checkouts."""

    summary: Table
    intervals: list[Table]
    probe: Table | None  # see `probe.py`; None for a live run
    elapsed_s: float


def locate_data(path: str | Path) -> str:
    if not (DATA_DIRECTORY / path).exists():
        raise SkipRowError(f"{DATA_DIRECTORY / path} is absent")
    return str(DATA_DIRECTORY / path)


def write_scenario(path: Path, table: Table) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(msgspec.toml.encode(table))
    return path


class Checkout:
    """Runs this repository's modules on the `cellvpp` package below `root`."""

    def __init__(self, root: Path, core_count: int, output_directory: Path) -> None:
        self.root, self.output_directory = root, output_directory
        self._free_cpus = sorted(os.sched_getaffinity(0))[:core_count]
        self.core_count = len(self._free_cpus)
        self._has_free_cpus = threading.Condition()
        self._waiting_durations_s: list[float] = []
        self._compile_lock = threading.Lock()
        self._compiled_phase_counts: set[int] = set()

    @contextmanager
    def reserve_cpus(self, count: int, duration_s: float) -> Iterator[list[int]]:
        """The waiting job with the longest simulated `duration_s` starts first."""
        if count > self.core_count:
            raise SkipRowError(f"it needs {count} cores, and --jobs gives {self.core_count}")
        with self._has_free_cpus:
            (waiting_s := self._waiting_durations_s).append(duration_s)
            self._has_free_cpus.wait_for(
                lambda: len(self._free_cpus) >= count and duration_s == max(waiting_s)
            )
            waiting_s.remove(duration_s)
            self._has_free_cpus.notify_all()
            cpus, self._free_cpus = self._free_cpus[:count], self._free_cpus[count:]
        try:
            yield cpus
        finally:
            with self._has_free_cpus:
                self._free_cpus += cpus
                self._has_free_cpus.notify_all()

    def run_module(self, *arguments, cpus=(), **environment) -> str:
        """Return the output. Exit code 1 is a result, unless a traceback comes with it."""
        affinity = ["taskset", "--cpu-list", ",".join(map(str, cpus))] if cpus else []
        paths = filter(None, [str(self.root / "src"), os.environ.get("PYTHONPATH")])
        environment |= {"PYTHONPATH": os.pathsep.join(paths), "OPENBLAS_NUM_THREADS": "1"}
        command = [*affinity, sys.executable, "-m", *map(str, arguments)]
        result = subprocess.run(
            command, cwd=REPOSITORY, env=os.environ | environment, capture_output=True, text=True
        )
        if result.returncode not in (0, 1) or (result.returncode and "Traceback" in result.stderr):
            print(*command, f"\n{result.stderr[-3000:]}", file=sys.stderr)
            last_line = result.stderr.strip().rpartition("\n")[2]
            raise RunError(f"exit code {result.returncode}: {last_line[:200]}")
        return result.stdout + result.stderr

    def compile_kernels(self, phase_count: int) -> None:
        """Fill the kernel cache in one process, so that parallel runs do not each compile."""
        with self._compile_lock:
            if phase_count not in self._compiled_phase_counts:
                directory = self.output_directory / f"warm-up-{phase_count}"
                grid, field = {"homes": 600, "phases": phase_count}, {"model": "realistic"}
                desk = {"regulation_mw": 0.1}
                table = {"duration_s": 12, "grid": grid, "field": field, "desk": desk}
                path = write_scenario(directory.with_suffix(".toml"), table)
                self.run_module("benchmarks.scorecard.probe", path, directory)
                self._compiled_phase_counts.add(phase_count)


class Runner:
    """Starts the runs of one row. Each waits until its cores are free."""

    def __init__(self, checkout: Checkout, options: Namespace, directory: Path) -> None:
        self.checkout, self.directory = checkout, directory
        self.seed, self.is_full, self._home_count = options.seed, options.full, options.homes
        self.runs: list[Future[Run]] = []
        self._pool = ThreadPoolExecutor(MAX_PENDING_RUN_COUNT)

    def require_full(self) -> None:
        if not self.is_full:
            raise SkipRowError("only with --full")

    def create_grid(self, home_count: int, **keys: Any) -> Table:
        """Return a generated grid with the proportions of the presets."""
        return {"homes": self._home_count or home_count, **keys}

    def start_virtual(self, name: str, table: Table, *probe_options: Any) -> Future[Run]:
        def play_scenario(path: Path, directory: Path, _cpus: list[int]) -> str:
            module = "benchmarks.scorecard.probe"
            return self.checkout.run_module(module, path, directory, *probe_options)

        return self._start_run(name, table, 1, play_scenario)

    def start_command(
        self, name: str, table: Table, core_count: int, *options: str, **environment: str
    ) -> Future[Run]:
        """Start `cellvpp simulate`, confined to `core_count` cores."""

        def play_scenario(path: Path, directory: Path, cpus: list[int]) -> str:
            arguments = "cellvpp", "simulate", path, "--output", directory, *options
            return self.checkout.run_module(*arguments, cpus=cpus, **environment)

        return self._start_run(name, table, core_count, play_scenario)

    def start_module(self, *arguments: Any, duration_s: float = 0) -> Future[str]:
        def run_module() -> str:
            with self.checkout.reserve_cpus(1, duration_s):
                return self.checkout.run_module(*arguments)

        return self._pool.submit(run_module)

    def run_benchmark(self, core_count: int, *arguments: Any) -> Table:
        """Run a module on `core_count` cores, and return the JSON on its first line."""
        self.checkout.compile_kernels(1)
        with self.checkout.reserve_cpus(core_count, 0) as cpus:
            return json.loads(self.checkout.run_module(*arguments, cpus=cpus).splitlines()[0])

    def _start_run(self, name: str, table: Table, core_count: int, play_scenario) -> Future[Run]:
        directory, grid = self.directory / name, table["grid"]
        path = write_scenario(self.directory / f"{name}.toml", table | {"seed": self.seed})

        def run_scenario() -> Run:
            self.checkout.compile_kernels(3 if "network" in grid else grid.get("phases", 1))
            with self.checkout.reserve_cpus(core_count, table["duration_s"]) as cpus:
                start_s = time.monotonic()
                output = play_scenario(path, directory, cpus)
                elapsed_s = time.monotonic() - start_s
            if not (directory / "summary.json").exists():
                raise RunError(f"{name} wrote no summary: {output.strip().splitlines()[-1:]}")
            run = _read_run(directory, elapsed_s)
            problems = [*run.summary["findings"], *run.summary["failures"]][:2]
            line = "\n    ".join([f"{self.directory.name}/{name}: {elapsed_s:.0f} s", *problems])
            print(line, file=sys.stderr, flush=True)
            return run

        self.runs.append(self._pool.submit(run_scenario))
        return self.runs[-1]


def _read_run(directory: Path, elapsed_s: float) -> Run:
    probe_path = directory / "probe.json"
    return Run(
        json.loads((directory / "summary.json").read_text()),
        list(map(json.loads, (directory / "dispatches.jsonl").read_text().splitlines())),
        json.loads(probe_path.read_text()) if probe_path.exists() else None,
        elapsed_s,
    )
