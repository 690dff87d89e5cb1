"""The gateway as a process: connections to the nodes on one side, Modbus TCP on the other."""

import asyncio
import logging
import secrets
from contextlib import closing
from pathlib import Path

from cellvpp.gateways.connections import NodeConnections
from cellvpp.gateways.directory import ExternalGatewayDirectory
from cellvpp.gateways.sunspec.device_table import read_device_table
from cellvpp.gateways.sunspec.homes import Homes
from cellvpp.gateways.sunspec.store import HomeStore
from cellvpp.gateways.sunspec.timing import DeviceTiming
from cellvpp.gateways.sunspec.uplink import Uplink
from cellvpp.runtime.process.tuning import tune_interpreter

_logger = logging.getLogger(__name__)


async def serve_gateway(
    directory: ExternalGatewayDirectory, device_table: Path, timing: DeviceTiming
) -> None:
    """Run until cancelled. The caller must hold the gateway's lock."""
    rows_by_name = read_device_table(device_table)
    store = HomeStore(directory.path / f"{directory.peer.name}.json")
    logging.getLogger("pymodbus").setLevel(logging.CRITICAL)  # its lines name no device
    tune_interpreter()
    _logger.info("started", extra={"home_count": len(rows_by_name)})
    async with asyncio.TaskGroup() as tasks:
        with closing(Homes(store, rows_by_name, timing, tasks)) as homes:
            await NodeConnections(directory, Uplink(homes, secrets.randbits(63))).run()
