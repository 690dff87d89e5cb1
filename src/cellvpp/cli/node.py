"""`cellvpp node`: one node of a cluster."""

import typer

from cellvpp.api.server import serve_api
from cellvpp.cli.host_options import HostPath, ProcessId, choose_process_id
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.node_process import run_node
from cellvpp.runtime.transport.listen_address import AddressUnavailableError


def run_command(host_path: HostPath, node_id: ProcessId = None) -> None:
    """Run one node until SIGINT or SIGTERM, which make it hand off its heads first."""
    directory = ClusterDirectory(host_path)
    try:
        run_node(directory, choose_process_id(directory, "node", node_id), serve_api)
    except AddressUnavailableError as error:
        typer.echo(f"error: {error}", err=True)
        raise typer.Exit(1) from None  # `host` and systemd would not restart after status 2
