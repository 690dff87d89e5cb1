"""The newest telemetry of a shard's homes, and the gateways that it comes through."""

from dataclasses import dataclass

import numpy as np

from cellvpp.arrays import KIND_COUNT, BoolArray, Int32Array
from cellvpp.errors import ProtocolError
from cellvpp.leases.terms import LeaseRequest
from cellvpp.market.devices import DeviceRanges, DeviceTable
from cellvpp.model.topology import GatewayRange
from cellvpp.protocol.gateway_frames import OFFLINE, GatewayFrame, Telemetry, iterate_arrays


@dataclass
class Gateway:
    """One gateway's part of the shard. The slices are local to the shard."""

    id: int
    first_cell: int
    cell_count: int
    cells: slice
    homes: slice
    devices: slice
    request: LeaseRequest | None = None  # None while its telemetry is missing or out of date
    is_responsive: bool = True  # see `GatewayMonitor`


def check_lengths(frame: GatewayFrame, gateway: Gateway) -> None:
    """Raise `ProtocolError` unless each array has one value per cell, home or device."""
    for name, axis, values in iterate_arrays(frame):
        rows = getattr(gateway, axis)
        if values.shape != (rows.stop - rows.start,):
            raise ProtocolError(
                f"{name} has shape {values.shape}, "
                f"but {rows.stop - rows.start} {axis} are registered"
            )


class TelemetryStore:
    """One slot per home and device: newer telemetry overwrites older. Frames must be validated."""

    def __init__(self, table: DeviceTable, first_cell: int, ranges: list[GatewayRange]) -> None:
        self.table = table
        self.gateways = {part.id: locate_gateway(part, table, first_cell) for part in ranges}
        self.home_counts = np.diff(table.home_start)
        home_count = table.home_start[-1]
        self.status = np.full(home_count, OFFLINE, np.uint8)
        self.load_w = np.zeros(home_count, np.int16)
        self.voltage_mpu = np.zeros(home_count, np.int16)
        self.powers = DeviceRanges(*np.zeros((3, len(table.home)), np.int16))
        self.stored_wh = np.zeros(len(self.home_counts), np.int32)
        self.storable_wh = np.zeros(len(self.home_counts), np.int32)

    def find_gateway(self, gateway_id: int, frame: GatewayFrame) -> Gateway:
        """Return the sender of `frame`, which must cover exactly its cells in this shard."""
        gateway = self.gateways.get(gateway_id)
        cells = frame.first_cell, frame.cell_count
        if gateway is None or cells != (gateway.first_cell, gateway.cell_count):
            raise ProtocolError(
                f"gateway {gateway_id} has no range of {frame.cell_count} cells "
                f"from cell {frame.first_cell}"
            )
        return gateway

    def store(self, gateway: Gateway, frame: Telemetry, now_s: float) -> None:
        previous = gateway.request.token if gateway.request else None
        if previous and previous.boot_id == frame.token.boot_id and previous > frame.token:
            return
        gateway.request = LeaseRequest(frame.token, now_s)
        self.status[gateway.homes] = frame.status
        self.load_w[gateway.homes] = frame.load_w
        self.voltage_mpu[gateway.homes] = frame.voltage_mpu
        self.powers.preferred_w[gateway.devices] = frame.preferred_w
        self.powers.minimum_w[gateway.devices] = frame.minimum_w
        self.powers.maximum_w[gateway.devices] = frame.maximum_w
        self.stored_wh[gateway.cells] = frame.stored_wh
        self.storable_wh[gateway.cells] = frame.storable_wh

    def discard_older(self, oldest_s: float) -> None:
        """Treat the homes whose telemetry arrived before `oldest_s` as offline."""
        for gateway, request in self.list_requests():
            if request.received_s < oldest_s:
                gateway.request = None
                self.status[gateway.homes] = OFFLINE

    def list_requests(self) -> list[tuple[Gateway, LeaseRequest]]:
        """Return the gateways that are in contact, each with its newest token."""
        return [(gateway, gateway.request) for gateway in self.gateways.values() if gateway.request]

    def count_online_homes(self) -> Int32Array:
        return self.count_homes(self.status != OFFLINE)

    def count_homes(self, is_counted: BoolArray) -> Int32Array:
        """Return each cell's number of marked homes."""
        homes = np.flatnonzero(is_counted)
        return np.diff(np.searchsorted(homes, self.table.home_start)).astype(np.int32)

    def expand_to_homes(self, cell_flags: BoolArray) -> BoolArray:
        return np.repeat(cell_flags, self.home_counts)


def locate_gateway(part: GatewayRange, table: DeviceTable, shard_first_cell: int) -> Gateway:
    start = part.first_cell - shard_first_cell
    stop = start + part.cell_count
    return Gateway(
        part.id,
        part.first_cell,
        part.cell_count,
        cells=slice(start, stop),
        homes=slice(*table.home_start[[start, stop]].tolist()),
        devices=slice(*table.band_start[[start * KIND_COUNT, stop * KIND_COUNT]].tolist()),
    )
