"""`cellvpp init`: the files of a cluster on several machines."""

from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from cellvpp.cli.host_options import HostsPath, print_hosts
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import read_toml_file
from cellvpp.deployment.hosts import HostsFile
from cellvpp.deployment.provisioning import initialise_cluster, list_host_names
from cellvpp.deployment.settings import ClusterSettings, resolve_network
from cellvpp.errors import InputError
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.preparation import check_preset_planning
from cellvpp.simulator.scenario import load_scenario


def run_command(
    hosts_path: HostsPath,
    output_directory: Annotated[Path, typer.Option("--output", help="A new directory.")],
    settings_path: Annotated[
        Path | None,
        typer.Option("--settings", help="The grid, planning, timing and cluster tables."),
    ] = None,
    scenario_name: Annotated[
        str | None, typer.Option("--scenario", help="Take those tables from a scenario instead.")
    ] = None,
) -> None:
    """Write the cluster file, certificates and tokens for several machines."""
    hosts = read_toml_file(hosts_path, HostsFile).hosts
    if settings_path and not scenario_name:
        settings = read_toml_file(settings_path, ClusterSettings)
        if settings.grid == GridSpec():
            raise InputError(f"{settings_path} needs a [grid] table with a network or a preset")
        settings = replace(settings, grid=resolve_network(settings.grid, settings_path.parent))
    elif scenario_name and not settings_path:
        settings = load_scenario(scenario_name)
    else:
        raise InputError("pass exactly one of --settings and --scenario")
    spec = settings.create_cluster_spec()
    check_preset_planning(spec.grid, spec.planning)
    config = initialise_cluster(ClusterDirectory(output_directory), spec, hosts)
    typer.echo(f"Wrote {output_directory}. It holds the authority's key: keep it off the hosts.")
    typer.echo("Copy each of these directories to its host:")
    print_hosts(config, list_host_names(config), output_directory)
    typer.echo("Next, on each host: cellvpp host --data-dir DIRECTORY")
