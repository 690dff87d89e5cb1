"""Several gateways that share one shard, each with its own boot id, tokens and exchanges."""

import dataclasses
from collections.abc import Callable
from functools import partial

import numpy as np
from msgspec.structs import replace

from cellvpp.errors import ProtocolError
from cellvpp.model.gateway_scope import GatewayScope, locate_gateways
from cellvpp.model.register import Register
from cellvpp.model.topology import Shard
from cellvpp.numerics.arrays import UNKNOWN, BoolArray, Float32Array
from cellvpp.protocol.energisation import merge_envelopes, split_limits
from cellvpp.protocol.gateway_frames import (
    ANY_VERSION,
    ENERGISATION_CONTROL,
    Envelopes,
    FieldFrame,
    HeadFrame,
    HomeRegister,
    Poll,
    RegisterRequest,
    Telemetry,
    check_lengths,
    iterate_arrays,
)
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
        register: Register,
        homes: SimulatedHomes,
        scheduler: ScenarioScheduler,
        send: Callable[[int, FieldFrame], None],
    ) -> None:
        table = homes.equipment.table
        self._home_start, self._send = table.home_start, send
        self._home_ids, self._reported_loads = shard.homes, homes.audit.network.reported_loads
        self._inverters = homes.inverters
        cell_count = len(shard.cells)
        self._lengths = {"cells": cell_count, "homes": len(shard.homes), "devices": len(table.home)}
        self.scopes = locate_gateways(
            GatewayScope, shard.id, settings.index.version, table, register.gateway
        )
        self.members = {
            scope.id: ShardGateway(
                dataclasses.replace(settings, boot_id=settings.boot_id + scope.id),
                shard,
                homes,
                scheduler,
                partial(self._send_part, scope),
                scope,
            )
            for scope in self.scopes.values()
        }

    def receive_frame(self, node_id: int, frame: HeadFrame) -> None:
        """Raise `ProtocolError` if `frame` does not fit the simulated homes."""
        scope = self.scopes[frame.gateway]
        header = frame.gateway, frame.shard, frame.model_version
        if isinstance(frame, HomeRegister):
            if not np.array_equal(frame.home_ids, np.asarray(self._home_ids)[scope.homes]):
                raise ProtocolError(f"model version {frame.model_version} has other homes")
            scope.header = header
        elif header == scope.header or frame.model_version == ANY_VERSION:
            check_lengths(frame, scope.lengths)
            if isinstance(frame, Envelopes):
                frame = merge_envelopes(frame)
            self.members[scope.id].receive_frame(node_id, self._expand_frame(scope, frame))
        elif isinstance(frame, Poll):
            self._send(node_id, RegisterRequest(*header))

    def set_impairments(self, impairments: Impairments | None) -> None:
        for gateway_id, member in self.members.items():
            member.link.impairments = self._exclude_other_homes(
                impairments, self.scopes[gateway_id]
            )
            member.meters.set_impairments(member.link.impairments)

    def set_meter_faults(self, factor: Float32Array, is_frozen: BoolArray, now_s: float) -> None:
        for member in self.members.values():
            member.meters.set_faults(factor, is_frozen, now_s)

    def deliver_due(self) -> None:
        for member in self.members.values():
            member.link.deliver_due()

    def send_samples(self) -> None:
        for member in self.members.values():
            member.send_samples()

    def _expand_frame(self, scope: GatewayScope, frame: HeadFrame) -> HeadFrame:
        if scope.lengths.items() >= self._lengths.items():
            return frame
        arrays = {}
        for name, axis, values in iterate_arrays(frame):
            fill_value = UNKNOWN * (axis == "homes" and values.dtype == np.int32)
            arrays[name] = np.full(self._lengths[axis], fill_value, values.dtype)
            arrays[name][getattr(scope, axis)] = values
        return replace(frame, **arrays)

    def _exclude_other_homes(
        self, impairments: Impairments | None, scope: GatewayScope
    ) -> Impairments | None:
        if len(self.scopes) == 1:
            return impairments
        is_foreign = np.ones(self._lengths["homes"], np.bool_)
        is_foreign[scope.homes] = False
        if impairments is None:
            loss, duplicate = np.zeros((2, self._lengths["cells"]), np.float32)
            return Impairments(self._home_start, is_foreign, loss, duplicate)
        return impairments._replace(is_offline=impairments.is_offline | is_foreign)

    def _report_energisation(self, frame: Telemetry) -> Telemetry:
        """Every simulated inverter with a fixed volt-var curve can be de-energised."""
        default_w, is_energised = split_limits(frame.default_export_w)
        frame = replace(frame, default_export_w=default_w, default_is_energised=is_energised)
        if frame.export_limit_w is not None:
            frame = replace(frame, export_limit_w=split_limits(frame.export_limit_w)[0])
        if frame.capabilities is None:
            return frame
        capabilities = self._inverters.has_volt_var * np.uint8(ENERGISATION_CONTROL)
        return replace(frame, capabilities=frame.capabilities | capabilities)

    def _send_part(self, scope: GatewayScope, node_id: int, frame: FieldFrame) -> None:
        if isinstance(frame, Telemetry):
            self._reported_loads.record_loads(frame, scope.home_indices)
            frame = self._report_energisation(frame)
        arrays = {
            name: values[getattr(scope, axis)] for name, axis, values in iterate_arrays(frame)
        }
        self._send(node_id, replace(frame, **arrays))
