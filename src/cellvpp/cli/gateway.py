"""`cellvpp gateway`: gateways for real devices."""

from contextlib import suppress
from importlib.util import find_spec
from typing import Annotated, Final

import typer

from cellvpp.cli.event_loop import run_until_signal
from cellvpp.cli.host_options import HostPath
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.errors import InputError
from cellvpp.gateways.csip_aus.directory import GatewayDirectory
from cellvpp.gateways.csip_aus.trial import create_test_client
from cellvpp.runtime.process.logs import configure_logging
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS

DEFAULT_PORT: Final = 8443

GatewayId = Annotated[int | None, typer.Option("--id", help="Default: the only external gateway.")]
HttpsPort = Annotated[int, typer.Option(min=1, max=65_535, help="The gateway's HTTPS port.")]

app = typer.Typer(help="Connect real devices to a cluster.")


@app.command("csip-aus")
def serve_csip_aus(
    host_path: HostPath,
    gateway_id: GatewayId = None,
    bind_address: Annotated[str, typer.Option(help="The address to listen on.")] = LOOPBACK_ADDRESS,
    port: HttpsPort = DEFAULT_PORT,
    enterprise_number: Annotated[
        int, typer.Option(min=0, max=99_999_999, help="Your IANA number, which ends each mRID.")
    ] = 0,
) -> None:
    """Serve IEEE 2030.5 clients with the CSIP-AUS 1.2 profile until SIGINT or SIGTERM.

    It reads server.pem, ca.pem and clients.csv from DATA_DIR/csip-aus.
    """
    if find_spec("envoy_schema") is None:
        raise InputError("this command needs the csip-aus extra: pip install 'cellvpp[csip-aus]'")
    from cellvpp.gateways.csip_aus.process import serve_gateway

    directory = GatewayDirectory(ClusterDirectory(host_path), gateway_id)
    with directory.cluster.lock(directory.peer.name), suppress(KeyboardInterrupt):
        configure_logging(directory.peer.name)
        run_until_signal(serve_gateway(directory, bind_address, port, enterprise_number))


@app.command("test-client")
def add_test_client(
    host_path: HostPath, gateway_id: GatewayId = None, port: HttpsPort = DEFAULT_PORT
) -> None:
    """Write test certificates and a py20305 configuration for the next home without a client."""
    directory = GatewayDirectory(ClusterDirectory(host_path), gateway_id)
    home, config_file = create_test_client(directory, port)
    typer.echo(f"Added a client for {home.name} (id {home.id}).")
    typer.echo(f"Next: py20305 --config {config_file}")
