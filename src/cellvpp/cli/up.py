"""`cellvpp up`."""

import asyncio
import math
from contextlib import AsyncExitStack, suppress
from datetime import timedelta
from pathlib import Path
from typing import Annotated, Final

import typer
from msgspec.structs import replace

from cellvpp.cli.event_loop import run_until_signal
from cellvpp.cli.extras import check_extra
from cellvpp.cli.network_options import OpenBranches, RegisterPath
from cellvpp.cli.output import print_next_step
from cellvpp.cli.run_options import PortOption, check_port
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.external_homes import list_external_homes
from cellvpp.deployment.migration import migrate_directory
from cellvpp.deployment.settings import REAL_SETTLE_S
from cellvpp.errors import InputError
from cellvpp.grid.spec import PRESETS, GridSpec
from cellvpp.leases.terms import LeaseClass
from cellvpp.protocol.schedule import ALL_RESOURCES
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_plan import read_field_plan
from cellvpp.simulator.live.cluster import launch_cluster
from cellvpp.simulator.live.plan import LaunchPlan, plan_launch
from cellvpp.simulator.live.playback import Playback
from cellvpp.simulator.live.waiting import retry_request
from cellvpp.simulator.scenario import Scenario, load_scenario

# 10 s is the shortest poll interval that py20305 accepts.
_TRIAL_LEASE_CLASS: Final = LeaseClass(lease_s=30, renewal_s=10, settle_s=5, clock_allowance_s=2)


def run_command(
    data_dir: Annotated[Path, typer.Option(help="A new directory, or one to resume from.")],
    preset: Annotated[
        str | None, typer.Option(help=f"One of: {', '.join(PRESETS)}.", show_default="town")
    ] = None,
    network: Annotated[
        Path | None, typer.Option(help="A network file, instead of a preset.")
    ] = None,
    register: RegisterPath = None,
    open_branch: OpenBranches = None,
    skip_invalid_cells: Annotated[
        bool,
        typer.Option("--skip-invalid-cells", help="Keep invalid cells as uncontrolled load."),
    ] = False,
    scenario: Annotated[
        str | None, typer.Option(help="Take the grid, the cluster and the events from this.")
    ] = None,
    nodes: Annotated[int | None, typer.Option(min=3, max=1000, help="The node count.")] = None,
    port: PortOption = None,
    external_homes: Annotated[
        int, typer.Option(min=0, help="Leave this many polled homes to `cellvpp gateway`.")
    ] = 0,
    sunspec_homes: Annotated[
        int, typer.Option(min=0, help="Serve this many battery homes over SunSpec Modbus.")
    ] = 0,
) -> None:
    """Run a cluster, a simulated fleet and a scenario's events until SIGINT or SIGTERM.

    Once the cluster is ready, DATA_DIR/client.json holds its URLs and token.
    """
    directory = ClusterDirectory(data_dir)
    if directory.cluster_file.exists():
        migrate_directory(directory, typer.echo)
    base = load_scenario(scenario) if scenario else _load_stored_scenario(directory)
    if directory.client_file.exists() and not directory.cluster_file.exists():
        raise InputError(f"--data-dir {data_dir} holds the client.json of another cluster")
    if preset and network:
        raise InputError("--preset cannot be combined with --network")
    if preset or network:
        grid = GridSpec(
            seed=base.grid.seed, preset=preset, network=str(network) if network else None
        )
        base = replace(base, grid=grid)
    options = {
        "register": register and str(register),
        "skip_invalid_cells": skip_invalid_cells,
        "open_branches": tuple(open_branch or ()),
    }
    base = replace(
        base, grid=replace(base.grid, **{key: value for key, value in options.items() if value})
    )
    if nodes:
        base = replace(base, cluster=replace(base.cluster, nodes=nodes))
    base = replace(base, timing=_adapt_timing(base.timing, external_homes, sunspec_homes))
    if external_count := external_homes or sunspec_homes:
        _check_external_homes(directory, external_count, has_batteries=sunspec_homes > 0)
    keeps_grid = directory.cluster_file.exists() and not (scenario or preset or network)
    stored = directory.load_index() if keeps_grid else None
    # Without an end, the fleet is audited for as long as it runs.
    with plan_launch(replace(base, duration_s=math.inf), typer.echo, stored=stored) as plan:
        check_port(port, plan.counts.nodes)
        with suppress(KeyboardInterrupt):
            run_until_signal(
                _serve_cluster(
                    plan._replace(
                        api_port=port,
                        external_home_count=external_count,
                        has_external_batteries=sunspec_homes > 0,
                    ),
                    data_dir,
                )
            )
    print_next_step(data_dir, "up", "--data-dir", data_dir)


def _adapt_timing(timing: Timing, external_count: int, sunspec_count: int) -> Timing:
    if external_count and sunspec_count:
        raise InputError("--external-homes cannot be combined with --sunspec-homes")
    if sunspec_count:
        check_extra("sunspec", "pymodbus", "sunspec2")
        return timing.extend_settle_time(REAL_SETTLE_S)
    return replace(timing, polled=timing.polled or _TRIAL_LEASE_CLASS) if external_count else timing


def _check_external_homes(
    directory: ClusterDirectory, home_count: int, has_batteries: bool
) -> None:
    if directory.cluster_file.exists():
        ids = {gateway.id for gateway in directory.load_config().gateways if gateway.is_external}
        homes = list_external_homes(directory, ids)
        stored_count = sum(home.is_polled != has_batteries for home in homes)
        if stored_count != home_count:
            raise InputError(
                f"data directory {directory.path} holds a cluster with {stored_count} external "
                f"{'battery homes' if has_batteries else 'homes'}, not {home_count}; "
                "choose a new directory"
            )


def _load_stored_scenario(directory: ClusterDirectory) -> Scenario:
    """Return the settings of the cluster in `directory`, or the defaults if there is none."""
    defaults = Scenario(name="Grid")
    if not directory.cluster_file.exists():
        return defaults
    config, field_plan = directory.load_config(), read_field_plan(directory)
    index = directory.load_index()
    return replace(
        defaults,
        seed=field_plan.seed,
        start_time=str(timedelta(seconds=field_plan.start_time_s)),
        field=field_plan.field,
        planning=index.planning,
        timing=index.timing,
        cluster=replace(defaults.cluster, nodes=len(config.nodes), replicas=config.replicas),
    )


async def _serve_cluster(plan: LaunchPlan, data_directory: Path) -> None:
    async with (
        launch_cluster(plan, data_directory, typer.echo) as cluster,
        AsyncExitStack() as stack,
    ):
        if plan.has_external_batteries:
            from cellvpp.gateways.sunspec.trial import run_trial

            await stack.enter_async_context(run_trial(cluster.directory, typer.echo))
        capacity = await retry_request(lambda: cluster.client.get_capacity(resource=ALL_RESOURCES))
        example = ("--export-change-mw", f"{-abs(capacity.down_mw) / 4:.4g}")
        client_file = data_directory / cluster.directory.client_file.name
        print_next_step(client_file, "dispatch", "--data-dir", data_directory, *example)
        typer.echo("Press Ctrl-C to stop.")
        async with Playback(cluster, typer.echo, stops_on_exit=False).play_events():
            await asyncio.Event().wait()
