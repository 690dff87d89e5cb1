"""Test certificates and a `py20305` configuration, for a trial on one machine."""

import csv
import io
import ssl
from pathlib import Path

import msgspec

from cellvpp.deployment.certificates import create_authority, extract_certificate, issue_certificate
from cellvpp.deployment.external_homes import ExternalHome, list_external_homes
from cellvpp.deployment.files import write_file_atomically
from cellvpp.errors import InputError
from cellvpp.gateways.csip_aus.access import LIMIT_BITS, ClientRow, compute_lfdi, read_client_table
from cellvpp.gateways.csip_aus.directory import GatewayDirectory
from cellvpp.grid.tables import read_table
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS


def issue_client_certificate(authority: bytes) -> tuple[str, bytes]:
    """Return the LFDI of a new client, and its key and certificate as PEM."""
    pem = issue_certificate(authority, "test-client", None)
    return compute_lfdi(ssl.PEM_cert_to_DER_cert(extract_certificate(pem).decode())), pem


def create_test_client(directory: GatewayDirectory, port: int) -> tuple[ExternalHome, Path]:
    """Add a client for the first home without one. Return that home and the client's file."""
    authority = _load_authority(directory)
    clients = read_client_table(directory.client_table).values()
    assigned_names = {name for access in clients for name in access.home_names}
    homes = list_external_homes(directory.cluster, {directory.peer.id})
    home = next((home for home in homes if home.name not in assigned_names), None)
    if home is None:
        raise InputError(f"all {len(homes)} homes have a client in {directory.client_table}")
    lfdi, pem = issue_client_certificate(authority)
    key_file = directory.path / f"client-{len(clients) + 1}.pem"
    write_file_atomically(key_file, pem)
    class_name, ratings = "TrialInverter", {"solar_w": home.solar_w}
    if is_battery := home.battery_w > 0 and not home.solar_w:
        class_name, ratings = (
            "TrialBattery",
            {"battery_w": home.battery_w, "battery_wh": home.battery_wh},
        )
    inverter = {
        "type": "custom",
        "lfdi": lfdi,
        "class_path": f"cellvpp.gateways.csip_aus.trial_inverter.{class_name}",
        "init_kwargs": ratings,
    }
    config = {
        "server": {"url": f"https://{LOOPBACK_ADDRESS}:{port}"},
        "tls": {
            "client_cert": key_file.name,
            "client_key": key_file.name,
            "ca_cert": directory.authority_file.name,
        },
        "devices": [inverter],
        "telemetry": {"post_rate_seconds": 10} | ({"power_direction": "net"} if is_battery else {}),
        "discovery": {"enabled": False},
        "history": {"enabled": False},
    }
    config_file = key_file.with_suffix(".json")
    write_file_atomically(config_file, msgspec.json.format(msgspec.json.encode(config)))
    # py20305 0.16 sends no `doeModesEnabled`, so the table states the trial inverter's limits.
    row = ClientRow(lfdi, "device", home.name, " ".join(LIMIT_BITS), "generator" * is_battery)
    _write_table(directory, [*read_table(directory.client_table, ClientRow).rows, row])
    return home, config_file


def _write_table(directory: GatewayDirectory, rows: list[ClientRow]) -> None:
    text = io.StringIO()
    csv.writer(text).writerows([ClientRow.__struct_fields__, *map(msgspec.structs.astuple, rows)])
    write_file_atomically(directory.client_table, text.getvalue().encode())


def _load_authority(directory: GatewayDirectory) -> bytes:
    """Return the test authority. The first call creates it, with the server's files."""
    key_file = directory.path / "test-authority.pem"
    if not key_file.exists():
        for path in (directory.certificate_file, directory.authority_file, directory.client_table):
            if path.exists():
                raise InputError(f"{path} exists, and test certificates would replace it")
        authority = create_authority("CSIP-AUS test")
        server_pem = issue_certificate(authority, "localhost", LOOPBACK_ADDRESS)
        write_file_atomically(directory.certificate_file, server_pem)
        write_file_atomically(directory.authority_file, extract_certificate(authority))
        _write_table(directory, [])
        write_file_atomically(key_file, authority)
    return key_file.read_bytes()
