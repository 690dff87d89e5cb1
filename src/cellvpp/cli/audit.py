"""`cellvpp audit`."""

from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from cellvpp.audit.run_records import RunRecords
from cellvpp.cli.output import print_next_step
from cellvpp.cli.run_options import (
    OutputOption,
    ScenarioArgument,
    check_output_directory,
    create_output_directory,
)
from cellvpp.cli.run_printing import print_summary
from cellvpp.errors import InputError
from cellvpp.simulator.live.collection import collect_records, is_simulated_run
from cellvpp.simulator.run_output import write_run_output
from cellvpp.simulator.scenario import Scenario, load_scenario
from cellvpp.simulator.summary import Execution


def run_command(
    scenario_name: ScenarioArgument,
    directories: Annotated[
        list[Path],
        typer.Argument(
            exists=True,
            file_okay=False,
            help="The desk's output and a copy of every host's data directory, or their parent.",
        ),
    ],
    output: OutputOption = None,
    clock_error_ms: Annotated[
        float, typer.Option(help="The largest difference between the hosts' wall clocks.")
    ] = 20.0,
) -> None:
    """Check the collected records of a run against the promises.

    The exit code is 0 if every promise held, 1 if one broke or records are missing, and 2 for bad
    input. A run that skipped over 1% of its physics steps or checks also gives 1.
    """
    if not 0 <= clock_error_ms <= 1000:
        raise InputError(f"--clock-error-ms must be from 0 to 1000, not {clock_error_ms}")
    check_output_directory(output)
    scenario = load_scenario(scenario_name)
    records = collect_records(scenario, directories, clock_error_ms / 1000)
    _check_scenario(scenario, records)
    if not is_simulated_run(directories):  # `cellvpp desk` plays no node event
        scenario = replace(scenario, events=tuple(scenario.field_events))
    output_directory = create_output_directory(output, f"{scenario.name}-audit")
    summary = write_run_output(output_directory, scenario, records, Execution())
    print_summary(summary)
    print_next_step(output_directory / "report.html", "simulate", scenario_name)
    raise typer.Exit(0 if summary.has_passed else 1)


def _check_scenario(scenario: Scenario, records: RunRecords) -> None:
    targets = dict(enumerate(scenario.list_dispatch_targets()))
    for post in records.desk:
        target = targets.get(post.index)
        at_s = post.scheduled_s - records.origin_s
        # A record of a scenario with blocks has the sum of the post and the block.
        is_changed = target and scenario.desk.blocks and not target.is_absolute
        if (
            not target
            or not (
                is_changed
                or (target.power_mw, target.is_absolute) == (post.target_mw, post.is_absolute)
            )
            or abs(target.at_s - at_s) > 1e-3
        ):
            raise InputError(
                f"the records are not of scenario {scenario.name!r}: it has no target of "
                f"{post.target_mw:g} MW at {at_s:.3f} s, which the desk posted"
            )
