"""`cellvpp desk`."""

import asyncio
import time
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Annotated, Final

import typer

from cellvpp.api.client import Client
from cellvpp.cli.event_loop import run_until_signal
from cellvpp.cli.host_options import StartAt, parse_start_time
from cellvpp.cli.output import print_next_step
from cellvpp.cli.run_options import (
    OutputOption,
    ScenarioArgument,
    check_output_directory,
    create_output_directory,
)
from cellvpp.cli.run_printing import print_dispatch
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.errors import InputError
from cellvpp.grid.model import Layout
from cellvpp.protocol.timing import Timing
from cellvpp.runtime.credentials import read_client_config
from cellvpp.runtime.records import RecordWriter
from cellvpp.simulator.field_events import CutCells, DerateFeeders, check_event
from cellvpp.simulator.limit_events import check_limit_events
from cellvpp.simulator.live.derates import post_derates
from cellvpp.simulator.live.desk import DESK_RECORD_NAME, Desk, define_resources
from cellvpp.simulator.live.limit_player import play_limits
from cellvpp.simulator.live.model_player import play_model_events
from cellvpp.simulator.live.waiting import RunError, wait_until_ready
from cellvpp.simulator.model_events import list_model_failures
from cellvpp.simulator.scenario import Scenario, acts_on_nodes, load_scenario
from cellvpp.simulator.silent_homes import count_silent_homes

READY_TIMEOUT_S: Final = 10.0  # without --start-at
READ_BACK_TIMEOUT_S: Final = 300.0


def run_command(
    scenario_name: ScenarioArgument,
    data_dir: Annotated[
        Path, typer.Option(envvar="CELLVPP_DATA_DIR", help="The directory of `init` or `up`.")
    ],
    start_at: StartAt = None,
    output: OutputOption = None,
) -> None:
    """Post a scenario's targets to a running cluster, and record the reports for `audit`.

    For an audit, give the fleets the same scenario and --start-at. Node events are not played.
    """
    scenario = load_scenario(scenario_name)
    origin_s = None if start_at is None else parse_start_time(start_at)
    if origin_s is not None and origin_s < time.time():
        raise InputError(f"--start-at {start_at} is in the past")
    check_output_directory(output)
    _check_unplayed_events(scenario, is_audited=origin_s is not None)
    output_directory = run_until_signal(_play_desk(scenario, data_dir, origin_s, output))
    print_next_step(output_directory, "audit", scenario_name, output_directory, data_dir)


def _check_scenario(scenario: Scenario, layout: Layout, timing: Timing) -> None:
    """Raise `InputError` if a cluster with `layout` and `timing` cannot follow `scenario`."""
    validity_s = timing.target_validity_s
    if scenario.desk.lets_targets_lapse(timing) and validity_s < scenario.timing.target_validity_s:
        raise InputError(
            f"desk.interval_s = {scenario.desk.interval_s:g} is too long for this cluster, whose "
            f"targets lapse after timing.target_validity_s = {validity_s:g}"
        )
    for event in scenario.events:
        if isinstance(event, DerateFeeders):
            check_event(event, layout)
    check_limit_events(scenario.limit_events, layout)


def _check_unplayed_events(scenario: Scenario, is_audited: bool) -> None:
    """An audit would excuse the cells of a cut feeder link, although nothing cuts it."""
    for event in filter(acts_on_nodes, scenario.events):
        if is_audited and isinstance(event, CutCells):
            raise InputError(
                f'cut_cells event at_s = {event.at_s:g} has link = "feeder", which only '
                "`cellvpp simulate` and `cellvpp up` can play"
            )
        typer.echo(f"warning: the desk does not play {event.kind} at {event.at_s:g} s", err=True)


async def _play_desk(
    scenario: Scenario, data_directory: Path, origin_s: float | None, output: Path | None
) -> Path:
    config = read_client_config(data_directory)
    directory = ClusterDirectory(data_directory)
    index, store = directory.load_index(), directory.store
    layout = index.layout
    _check_scenario(scenario, layout, index.timing)
    scenario.check_model_events(index.planning, index.timing)
    async with Client(config) as client:
        try:
            await wait_until_ready(
                client,
                scenario.field,
                origin_s - time.time() - 1 if origin_s else READY_TIMEOUT_S,
                count_silent_homes(scenario.field, index, store),
            )
        except RunError as error:
            await client.get_status()  # an unreachable cluster is an error; a degraded one is not
            typer.echo(f"warning: {error}", err=True)
        await define_resources(client, scenario)
        output_directory = create_output_directory(output, f"{scenario.name}-desk")
        on_dispatch = partial(print_dispatch, interval_s=scenario.desk.interval_s)
        with closing(RecordWriter(output_directory / "records", DESK_RECORD_NAME)) as writer:
            desk = Desk(client, writer, on_dispatch)
            origin_s = origin_s or writer.clock.read_s()
            errors: list[str] = []
            async with asyncio.TaskGroup() as tasks:
                derates = tasks.create_task(
                    post_derates(client, writer, scenario, layout, origin_s)
                )
                changes = tasks.create_task(
                    play_model_events(
                        client, store, writer.clock, scenario, origin_s, typer.echo, errors
                    )
                )
                limits = tasks.create_task(play_limits(client, writer, scenario, origin_s))
                await desk.play_targets(scenario, origin_s)
                derates.cancel()
                limits.cancel()
                changes.cancel()
            if not await desk.record_stored_reports(READ_BACK_TIMEOUT_S):
                raise RunError(f"cannot read the stored reports within {READ_BACK_TIMEOUT_S:g} s")
    if failures := list_model_failures(scenario.model_events, errors, scenario.duration_s):
        raise RunError(f"{'; '.join(failures)}. The records are in {output_directory}")
    return output_directory
