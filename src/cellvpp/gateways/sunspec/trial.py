"""Simulated devices and a gateway process for a local cluster's external homes."""

import asyncio
import csv
import io
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import ExitStack, asynccontextmanager
from pathlib import Path
from subprocess import Popen
from typing import Final

import msgspec

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.external_homes import list_external_homes
from cellvpp.deployment.files import write_file_atomically
from cellvpp.gateways.directory import ExternalGatewayDirectory
from cellvpp.gateways.sunspec.device_table import DeviceRow
from cellvpp.gateways.sunspec.simulated_home import SimulatedHome
from cellvpp.runtime.process.supervisor import Supervisor
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS

_PRINT_INTERVAL_S: Final = 2.0


def list_device_rows(home: SimulatedHome) -> list[DeviceRow]:
    address = LOOPBACK_ADDRESS, home.port
    return [
        DeviceRow(home.name, "meter", *address, home.METER_UNIT_ID, positive_direction="import"),
        *(
            DeviceRow(home.name, inverter.kind, *address, unit_id, power_on_w=0)
            for unit_id, inverter in home.inverters.items()
        ),
    ]


def write_device_table(path: Path, homes: Iterable[SimulatedHome]) -> None:
    rows = [msgspec.structs.astuple(row) for home in homes for row in list_device_rows(home)]
    text = io.StringIO()
    csv.writer(text).writerows([DeviceRow.__struct_fields__, *rows])
    write_file_atomically(path, text.getvalue().encode())


@asynccontextmanager
async def run_trial(
    cluster: ClusterDirectory, report_progress: Callable[[str], None]
) -> AsyncIterator[None]:
    """Report each home's powers whenever they change, until the context exits."""
    directory = ExternalGatewayDirectory(cluster, None, "sunspec")
    homes = [
        SimulatedHome(home.name, home.solar_w, home.battery_w, home.battery_wh)
        for home in list_external_homes(cluster, {directory.peer.id})
    ]
    with ExitStack() as resources:
        for home in homes:
            await home.listen()
            resources.callback(home.close)
        table = directory.path / "trial-devices.csv"
        write_device_table(table, homes)
        options = "--data-dir", str(cluster.path), "--devices", str(table)
        supervisor = resources.enter_context(Supervisor(cluster.logs))
        gateway = supervisor.start("sunspec", "cellvpp", "gateway", "sunspec", *options)
        report_progress(
            f"Started process {gateway.pid}: cellvpp gateway sunspec {' '.join(options)}"
        )
        resources.callback(
            asyncio.create_task(_report_changes(homes, gateway, report_progress)).cancel
        )
        yield


async def _report_changes(
    homes: list[SimulatedHome], gateway: Popen[bytes], report_progress: Callable[[str], None]
) -> None:
    lines: dict[str, str] = {}
    while True:
        await asyncio.sleep(_PRINT_INTERVAL_S)
        if gateway.returncode is None and gateway.poll() is not None:
            report_progress(f"The gateway has ended with status {gateway.returncode}.")
        for home in homes:
            powers_w = {"net_export": home.measure_net_export_w()}
            powers_w |= {each.kind: each.power_w for each in home.inverters.values()}
            line = " ".join(f"{name}_w={round(power_w)}" for name, power_w in powers_w.items())
            if lines.get(home.name) != line:
                lines[home.name] = line
                report_progress(f"{home.name}: {line}")
