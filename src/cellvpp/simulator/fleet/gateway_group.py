"""Several gateways that share one shard, each with its own boot id, tokens and exchanges."""

import dataclasses
from collections.abc import Callable
from functools import partial

import numpy as np
from msgspec.structs import replace

from cellvpp.arrays import Int32Array
from cellvpp.control.cell.telemetry_store import Gateway, locate_gateway
from cellvpp.model.topology import GatewayRange, Shard
from cellvpp.protocol.gateway_frames import NO_LEASE, FieldFrame, HeadFrame, iterate_arrays
from cellvpp.simulator.fleet.arrivals import Impairments
from cellvpp.simulator.fleet.gateway import ShardGateway
from cellvpp.simulator.fleet.homes import SimulatedHomes
from cellvpp.simulator.fleet.scheduler import ScenarioScheduler
from cellvpp.simulator.fleet.settings import FleetSettings


class GatewayGroup:
    """Each member works on the whole shard's arrays, with the other members' homes offline."""

    def __init__(
        self,
        settings: FleetSettings,
        shard: Shard,
        homes: SimulatedHomes,
        scheduler: ScenarioScheduler,
        send: Callable[[int, FieldFrame], None],
    ) -> None:
        table, first_cell = homes.equipment.table, shard.cells[0]
        whole = GatewayRange(0, first_cell, len(shard.cells))
        ranges = [part for part in settings.gateways if part.first_cell in shard.cells] or [whole]
        self._home_start, self._send = table.home_start, send
        self._whole = locate_gateway(whole, table, first_cell)
        self.parts = {part.first_cell: locate_gateway(part, table, first_cell) for part in ranges}
        self._members = {
            part.first_cell: ShardGateway(
                dataclasses.replace(settings, boot_id=settings.boot_id + part.id),
                shard,
                homes,
                scheduler,
                partial(self._send_part, part),
                part.homes,
            )
            for part in self.parts.values()
        }

    def receive_frame(self, node_id: int, frame: HeadFrame) -> None:
        part = self.parts[frame.first_cell]
        if len(self.parts) > 1:
            arrays = {}
            for name, axis, values in iterate_arrays(frame):
                padding = NO_LEASE if name == "export_limit_w" else 0
                arrays[name] = np.full(getattr(self._whole, axis).stop, padding, values.dtype)
                arrays[name][getattr(part, axis)] = values
            whole = self._whole
            frame = replace(
                frame, first_cell=whole.first_cell, cell_count=whole.cell_count, **arrays
            )
        self._members[part.first_cell].receive_frame(node_id, frame)

    def set_impairments(self, impairments: Impairments | None) -> None:
        for first_cell, member in self._members.items():
            member.link.impairments = self._exclude_other_homes(impairments, self.parts[first_cell])

    def deliver_due(self) -> None:
        for member in self._members.values():
            member.link.deliver_due()

    def send_change_notices(self, counts: Int32Array) -> None:
        for first_cell, member in self._members.items():
            if counts[self.parts[first_cell].cells].any():
                member.send_change_notice(counts)

    def _exclude_other_homes(
        self, impairments: Impairments | None, part: Gateway
    ) -> Impairments | None:
        if len(self.parts) == 1:
            return impairments
        is_foreign = np.ones(self._whole.homes.stop, np.bool_)
        is_foreign[part.homes] = False
        if impairments is None:
            loss, duplicate = np.zeros((2, self._whole.cell_count), np.float32)
            return Impairments(self._home_start, is_foreign, loss, duplicate)
        return impairments._replace(is_offline=impairments.is_offline | is_foreign)

    def _send_part(self, part: Gateway, node_id: int, frame: FieldFrame) -> None:
        if len(self.parts) > 1:
            arrays = {
                name: values[getattr(part, axis)] for name, axis, values in iterate_arrays(frame)
            }
            frame = replace(frame, first_cell=part.first_cell, cell_count=part.cell_count, **arrays)
        self._send(node_id, frame)
