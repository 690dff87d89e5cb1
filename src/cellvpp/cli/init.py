"""`cellvpp init`: the files of a cluster on several machines."""

from pathlib import Path
from typing import Annotated

import typer

from cellvpp.cli.host_options import HostsPath, print_hosts
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import read_toml_file
from cellvpp.deployment.hosts import HostsFile
from cellvpp.deployment.provisioning import initialise_cluster, list_host_names
from cellvpp.model.build.preparation import check_preset_planning
from cellvpp.simulator.scenario import load_scenario


def run_command(
    hosts_path: HostsPath,
    scenario_name: Annotated[
        str,
        typer.Option("--scenario", help="Gives the grid, planning, timing and replica count."),
    ],
    output_directory: Annotated[Path, typer.Option("--output", help="A new directory.")],
) -> None:
    """Write the cluster file, certificates and tokens for several machines."""
    hosts = read_toml_file(hosts_path, HostsFile).hosts
    spec = load_scenario(scenario_name).create_cluster_spec()
    check_preset_planning(spec.grid, spec.planning)
    config = initialise_cluster(ClusterDirectory(output_directory), spec, hosts)
    typer.echo(f"Wrote {output_directory}. It holds the authority's key: keep it off the hosts.")
    typer.echo("Copy each of these directories to its host:")
    print_hosts(config, list_host_names(config), output_directory)
    typer.echo("Next, on each host: cellvpp host --data-dir DIRECTORY")
