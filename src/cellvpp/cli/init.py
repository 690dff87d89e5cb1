"""`cellvpp init`: the files of a cluster on several machines."""

from pathlib import Path
from typing import Annotated, Any

import typer
from msgspec.structs import replace

from cellvpp.cli.host_options import HostsPath, print_hosts
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import read_toml_file
from cellvpp.deployment.hosts import HostsFile
from cellvpp.deployment.node_counts import describe_node_shortage, estimate_node_cores
from cellvpp.deployment.provisioning import (
    distribute_field_plan,
    initialise_cluster,
    list_host_names,
)
from cellvpp.deployment.settings import (
    REAL_SETTLE_S,
    ClusterSettings,
    get_stated_settle_s,
    resolve_network,
)
from cellvpp.errors import InputError
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_plan import create_field_plan, write_field_plan
from cellvpp.simulator.scenario import Scenario, find_scenario_file, load_scenario


def run_command(
    hosts_path: HostsPath,
    output_directory: Annotated[Path, typer.Option("--output", help="A new directory.")],
    settings_path: Annotated[
        Path | None,
        typer.Option("--settings", help="The grid, planning, timing and cluster tables."),
    ] = None,
    scenario_name: Annotated[
        str | None, typer.Option("--scenario", help="Take those tables, and the field, from this.")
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
        settings_path = find_scenario_file(scenario_name)
        settings = load_scenario(settings_path)
    else:
        raise InputError("pass exactly one of --settings and --scenario")
    table = read_toml_file(settings_path, dict[str, Any])
    if any(host.gateways for host in hosts) and get_stated_settle_s(table) is None:
        settings = replace(settings, timing=settings.timing.extend_settle_time(REAL_SETTLE_S))
    spec = settings.create_cluster_spec()
    operator = ClusterDirectory(output_directory)
    config = initialise_cluster(operator, spec, hosts)
    if isinstance(settings, Scenario):
        write_field_plan(operator, create_field_plan(settings))
        distribute_field_plan(operator)
    typer.echo(f"Wrote {output_directory}. It holds the authority's key: keep it off the hosts.")
    typer.echo("Copy each of these directories to its host:")
    print_hosts(config, list_host_names(config), output_directory)
    typer.echo("Next, on each host: cellvpp host --data-dir DIRECTORY")
    has_curves = any(host.gateways for host in hosts) or (
        isinstance(settings, Scenario) and settings.field.volt_var
    )
    index = operator.load_index()
    node_cores = estimate_node_cores(len(index.ids.homes), index.phase_count, has_curves)
    if warning := describe_node_shortage(node_cores, [node.site for node in config.nodes]):
        typer.echo(warning, err=True)
