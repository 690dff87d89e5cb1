"""Checks a scenario against its grid and this machine, before anything is created."""

import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from cellvpp.envelopes.preparation import prepare_grid
from cellvpp.grid.model import Layout
from cellvpp.grid.source import open_grid
from cellvpp.simulator.live.sizing import (
    ProcessCounts,
    check_memory,
    choose_process_counts,
    measure_machine,
)
from cellvpp.simulator.scenario import Scenario


class LaunchPlan(NamedTuple):
    scenario: Scenario  # with a user's network already imported
    layout: Layout
    phase_count: int
    counts: ProcessCounts
    flaw: str | None = None
    api_port: int | None = None


@contextmanager
def plan_launch(scenario: Scenario, report_progress: Callable[[str], None]) -> Iterator[LaunchPlan]:
    """Raise `InputError` if `scenario` cannot run here. The plan is valid inside the context."""
    machine = measure_machine()
    if scenario.grid.network is None:
        check_memory(scenario.grid.resolve_counts().homes, 1 + scenario.cluster.replicas, machine)
    with tempfile.TemporaryDirectory() as directory:
        grid, planning = prepare_grid(
            scenario.grid, scenario.planning, Path(directory), report_progress
        )
        source = open_grid(grid)
        layout = source.layout
        home_count = int(layout.home_start[-1])
        counts = choose_process_counts(scenario.cluster, home_count, machine)
        scenario.check_events(layout, counts.nodes)
        report_progress(
            f"{scenario.name}: {home_count:,} homes, {layout.device_counts.sum():,} devices, "
            f"{len(layout.device_counts):,} cells, {len(layout.cell_start) - 1:,} feeders"
        )
        yield LaunchPlan(
            replace(scenario, grid=grid, planning=planning), layout, source.phase_count, counts
        )
