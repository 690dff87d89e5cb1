"""`cellvpp grow`: more hosts for a running cluster."""

import typer

from cellvpp.cli.host_options import HostsPath, OperatorPath, print_hosts
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import read_toml_file
from cellvpp.deployment.hosts import HostsFile
from cellvpp.deployment.provisioning import add_hosts


def run_command(hosts_path: HostsPath, operator_path: OperatorPath) -> None:
    """Add hosts to a cluster. The running nodes need no restart."""
    hosts = read_toml_file(hosts_path, HostsFile).hosts
    operator = ClusterDirectory(operator_path)
    config = add_hosts(operator, hosts)
    typer.echo("Copy each of these directories to its host:")
    print_hosts(config, [host.name for host in hosts], operator_path)
    typer.echo(f"Give each desk the new `urls` of {operator_path / 'client.json'}.")
    typer.echo("Next, on each new host: cellvpp host --data-dir DIRECTORY")
