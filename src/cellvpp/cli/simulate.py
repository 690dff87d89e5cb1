"""`cellvpp simulate`."""

from contextlib import AbstractContextManager
from enum import StrEnum
from functools import partial
from pathlib import Path
from typing import Annotated, Final

import typer
from msgspec.structs import replace

from cellvpp.cli.event_loop import run_until_signal
from cellvpp.cli.output import print_next_step
from cellvpp.cli.progress import show_progress
from cellvpp.cli.run_options import (
    OutputOption,
    PortOption,
    ScenarioArgument,
    check_output_directory,
    check_port,
    create_output_directory,
)
from cellvpp.cli.run_printing import print_dispatch, print_summary
from cellvpp.errors import InputError
from cellvpp.simulator.fleet.settings import FleetSettings
from cellvpp.simulator.live.plan import LaunchPlan, plan_launch
from cellvpp.simulator.live.run import CompletedRun, run_live
from cellvpp.simulator.run_output import write_run_output
from cellvpp.simulator.scenario import Scenario, load_scenario
from cellvpp.simulator.summary import MAX_SKIPPED_FRACTION, Baseline, Execution
from cellvpp.simulator.trace import MAX_ROW_COUNT

MAX_PRINTED_DISPATCH_COUNT: Final = 100  # in virtual time


class Flaw(StrEnum):
    """The keys of `cellvpp.simulator.flaws.FLAWS`, which is slow to import."""

    UNBOUNDED_FAN_IN = "unbounded-fan-in"
    FORGET_LEASES = "forget-leases"
    NOMINAL_NEIGHBOURS = "nominal-neighbours"


def run_command(
    scenario_name: ScenarioArgument,
    output: OutputOption = None,
    flaw: Annotated[Flaw | None, typer.Option(help="Run a naive design instead.")] = None,
    virtual_time: Annotated[
        bool, typer.Option("--virtual-time", help="Run in one process, without waiting.")
    ] = False,
    trace: Annotated[
        bool,
        typer.Option(
            "--trace",
            help=f"Also write trace.csv: a row per home and physics step, up to {MAX_ROW_COUNT:,}.",
        ),
    ] = False,
    has_baselines: Annotated[
        bool,
        typer.Option("--baselines", help="Also play no control, and a fixed 1.5 kW export limit."),
    ] = False,
    port: PortOption = None,
    max_skipped_fraction: Annotated[
        float,
        typer.Option(min=0, max=1, help="The run fails if it skips more of its steps or checks."),
    ] = MAX_SKIPPED_FRACTION,
) -> None:
    """Play a scenario on a cluster and a simulated fleet, and audit it.

    The exit code is 0 if every promise held, 1 if one broke or the run failed, and 2 for bad input.
    """
    if virtual_time and flaw is Flaw.UNBOUNDED_FAN_IN:
        raise InputError(
            f"--flaw {flaw} cannot be combined with --virtual-time, in which work takes no time"
        )
    if virtual_time and port:
        raise InputError("--port cannot be combined with --virtual-time, which has no API")
    check_output_directory(output)
    scenario = load_scenario(scenario_name)
    scenario = replace(scenario, trace=trace or scenario.trace)
    with _plan_virtual(scenario) if virtual_time else plan_launch(scenario, typer.echo) as plan:
        check_port(port, plan.counts.nodes)
        output_directory = create_output_directory(output, plan.scenario.name)
        plan = plan._replace(flaw=flaw.value if flaw else None, api_port=port)
        try:
            run = _run_virtual(plan) if virtual_time else _run_live(plan, output_directory)
        except KeyboardInterrupt:
            typer.echo(f"\nInterrupted, so nothing was audited. Output: {output_directory}")
            raise typer.Exit(130) from None
        # Written before the baselines too, so that interrupting them loses nothing else.
        summary = write_run_output(output_directory, *run)
        if has_baselines:
            summary = write_run_output(output_directory, *run, _play_baselines(run))
    print_summary(summary)
    next_arguments = ("up", "--scenario", scenario_name, "--data-dir", output_directory / "live")
    print_next_step(output_directory / "report.html", *next_arguments)
    raise typer.Exit(0 if summary.has_passed_within(max_skipped_fraction) else 1)


def _run_live(plan: LaunchPlan, output_directory: Path) -> CompletedRun:
    on_dispatch = partial(print_dispatch, interval_s=plan.scenario.desk.interval_s)
    return run_until_signal(run_live(plan, output_directory / "cluster", typer.echo, on_dispatch))


def _plan_virtual(scenario: Scenario) -> AbstractContextManager[LaunchPlan]:
    from cellvpp.simulator.virtual.run import choose_physics_step_s  # see `_run_virtual`

    return plan_launch(scenario, typer.echo, choose_physics_step_s(scenario))


def _run_virtual(plan: LaunchPlan) -> CompletedRun:
    # Imported here because Numba loads slowly, and the launcher of a live run does not need it.
    from cellvpp.simulator.virtual.run import run_virtual

    scenario = plan.scenario
    failures: list[str] = []
    typer.echo("Starting; the first run compiles kernels")
    with show_progress("Dispatching in virtual time", scenario.dispatch_count) as advance:
        records = run_virtual(scenario, plan.flaw, lambda _: advance(), failures.extend)
    if scenario.dispatch_count <= MAX_PRINTED_DISPATCH_COUNT:
        for record in records.desk:
            print_dispatch(record, scenario.desk.interval_s)
    execution = Execution(flaw=plan.flaw, virtual_time=True, failures=failures)
    return CompletedRun(scenario, records, execution)


def _play_baselines(run: CompletedRun) -> dict[str, Baseline]:
    from cellvpp.simulator.baselines import BASELINE_LIMITS_W, play_baselines  # see `_run_virtual`
    from cellvpp.simulator.virtual.run import choose_physics_step_s

    scenario, records, execution = run
    step_s = (
        choose_physics_step_s(scenario) if execution.virtual_time else FleetSettings.physics_step_s
    )
    sample_count = len(BASELINE_LIMITS_W) * len(records.topology.shards) * records.dispatch_count
    with show_progress("Playing the baselines", sample_count) as advance:
        return play_baselines(scenario, records, step_s, advance)
