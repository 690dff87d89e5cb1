"""Checks a scenario against its grid and this machine, before anything is created."""

import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from cellvpp.deployment.node_counts import describe_node_shortage
from cellvpp.grid.model import Layout
from cellvpp.grid.source import open_grid
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.model.index import ModelIndex
from cellvpp.simulator.fleet.profiles import check_field_profiles
from cellvpp.simulator.fleet.settings import FleetSettings
from cellvpp.simulator.live.sizing import (
    ProcessCounts,
    Workload,
    check_memory,
    choose_process_counts,
    measure_machine,
)
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.trace import check_trace_size


class LaunchPlan(NamedTuple):
    scenario: Scenario  # with a user's network already imported
    layout: Layout
    phase_count: int
    counts: ProcessCounts
    flaw: str | None = None
    api_port: int | None = None
    keeps_grid: bool = False  # the grid is the data directory's, and not the scenario's
    external_home_count: int = 0  # of a new cluster: the homes of an external gateway
    has_external_batteries: bool = False


@contextmanager
def plan_launch(
    scenario: Scenario,
    report_progress: Callable[[str], None],
    physics_step_s: float = FleetSettings.physics_step_s,
    stored: ModelIndex | None = None,
) -> Iterator[LaunchPlan]:
    """Raise `InputError` if `scenario` cannot run here. The plan is valid inside the context.

    A `stored` model replaces the scenario's grid.
    """
    scenario.check_model_events(scenario.planning, scenario.timing)
    machine = measure_machine()
    if stored or scenario.grid.network is None:
        homes = len(stored.ids.homes) if stored else scenario.grid.resolve_counts().homes
        check_memory(Workload(homes, scenario.field.model), 1 + scenario.cluster.replicas, machine)
    with tempfile.TemporaryDirectory() as directory:
        grid, planning = prepare_grid(
            scenario.grid, scenario.planning, Path(directory), report_progress
        )
        source = stored or open_grid(grid)
        layout = source.layout
        home_count = int(layout.home_start[-1])
        if scenario.trace:
            check_trace_size(home_count, scenario.duration_s, physics_step_s)
        field = scenario.field
        workload = Workload(home_count, field.model, source.phase_count, field.volt_var)
        counts = choose_process_counts(scenario.cluster, workload, machine)
        scenario.check_events(layout, counts.nodes)
        scenario.field.check_phase_count(source.phase_count)
        for note in check_field_profiles(scenario.field, source):
            report_progress(note)
        report_progress(f"{scenario.name}: {_describe_layout(layout)}")
        if workload.core_count > machine.core_count:
            report_progress(
                f"warning: real time needs about {workload.core_count} cores, but "
                f"{machine.core_count} are available, so expect missed deadlines and lapses; "
                "choose a smaller grid, or `simulate --virtual-time`"
            )
        node_sites = [node % scenario.cluster.sites for node in range(counts.nodes)]
        if warning := describe_node_shortage(workload.node_cores, node_sites):
            report_progress(warning)
        if scenario.desk.lets_targets_lapse(scenario.timing):
            report_progress(
                f"warning: desk.interval_s = {scenario.desk.interval_s:g}, but each target lapses "
                f"after timing.target_validity_s = {scenario.timing.target_validity_s:g}"
            )
        yield LaunchPlan(
            replace(scenario, grid=grid, planning=planning),
            layout,
            source.phase_count,
            counts,
            keeps_grid=bool(stored),
        )


def _describe_layout(layout: Layout) -> str:
    counts = {
        "home": layout.home_start[-1],
        "device": layout.device_counts.sum(),
        "cell": len(layout.device_counts),
        "feeder": len(layout.cell_start) - 1,
    }
    return ", ".join(
        f"{count:,} {noun}{'' if count == 1 else 's'}" for noun, count in counts.items()
    )
