"""`cellvpp gateway`: gateways for real devices."""

import math
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Final

import typer

from cellvpp.cli.event_loop import run_until_signal
from cellvpp.cli.extras import check_extra
from cellvpp.cli.host_options import HostPath
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.errors import InputError
from cellvpp.gateways.csip_aus.directory import GatewayDirectory
from cellvpp.gateways.csip_aus.trial import create_test_client
from cellvpp.gateways.directory import ExternalGatewayDirectory
from cellvpp.gateways.sunspec.timing import DeviceTiming
from cellvpp.runtime.process.logs import configure_logging
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS

DEFAULT_PORT: Final = 8443
_TIMING: Final = DeviceTiming()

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
    """Serve IEEE 2030.5 clients with the CSIP-AUS 1.2 or 1.3 profile until SIGINT or SIGTERM.

    It reads server.pem, ca.pem and clients.csv from DATA_DIR/csip-aus.
    """
    check_extra("csip-aus", "envoy_schema")
    from cellvpp.gateways.csip_aus.process import serve_gateway

    directory = GatewayDirectory(ClusterDirectory(host_path), gateway_id)
    with directory.cluster.lock(directory.peer.name), suppress(KeyboardInterrupt):
        configure_logging(directory.peer.name)
        run_until_signal(serve_gateway(directory, bind_address, port, enterprise_number))


@app.command("sunspec")
def serve_sunspec(
    host_path: HostPath,
    gateway_id: GatewayId = None,
    devices: Annotated[
        Path | None,
        typer.Option(help="The table of devices.", show_default="DATA_DIR/sunspec/devices.csv"),
    ] = None,
    max_write_delay_s: Annotated[
        float, typer.Option(min=0.1, max=3, help="The longest time until a device applies a write.")
    ] = _TIMING.max_write_delay_s,
    response_s: Annotated[
        float, typer.Option(min=0, max=600, help="The longest time until power follows a setting.")
    ] = _TIMING.response_s,
    read_interval_s: Annotated[
        float, typer.Option(min=0.2, max=4, help="The time between readings of a device.")
    ] = _TIMING.read_interval_s,
) -> None:
    """Control batteries and solar inverters over SunSpec Modbus TCP until SIGINT or SIGTERM."""
    check_extra("sunspec", "pymodbus", "sunspec2")
    from cellvpp.gateways.sunspec.process import serve_gateway

    timing = DeviceTiming(max_write_delay_s, response_s, read_interval_s)
    if any(map(math.isnan, timing)):
        raise InputError("--max-write-delay-s, --response-s and --read-interval-s must be numbers")
    directory = ExternalGatewayDirectory(ClusterDirectory(host_path), gateway_id, "sunspec")
    with directory.cluster.lock(directory.peer.name), suppress(KeyboardInterrupt):
        configure_logging(directory.peer.name)
        run_until_signal(
            serve_gateway(directory, devices or directory.path / "devices.csv", timing)
        )


@app.command("test-client")
def add_test_client(
    host_path: HostPath, gateway_id: GatewayId = None, port: HttpsPort = DEFAULT_PORT
) -> None:
    """Write test certificates and a py20305 configuration for the next home without a client."""
    directory = GatewayDirectory(ClusterDirectory(host_path), gateway_id)
    home, config_file = create_test_client(directory, port)
    typer.echo(f"Added a client for {home.name} (id {home.id}).")
    typer.echo(f"Next: py20305 --config {config_file}")
