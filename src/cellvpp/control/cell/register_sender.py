"""Sends a gateway the register of its homes, which it needs once for each model version."""

import math

import numpy as np
from msgspec.structs import replace

from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.control.shard_model import ShardModel
from cellvpp.model.gateway_scope import GatewayScope
from cellvpp.numerics.arrays import EXPORT
from cellvpp.protocol.gateway_frames import HomeRegister


class RegisterSender:
    """Works in the background, and answers a gateway at most twice in a renewal period."""

    def __init__(self, context: HeadContext, model: ShardModel) -> None:
        self._context = context
        self._model = model
        self._sent_s: dict[int, float] = {}  # by gateway; infinite while it is being built

    def send_register(self, gateway: GatewayScope) -> None:
        context = self._context
        if context.now_s > self._sent_s.get(gateway.id, -math.inf) + context.timing.renewal_s / 2:
            self._sent_s[gateway.id] = math.inf
            context.start_task(self._build_and_send(gateway))

    def _build_and_send(self, gateway: GatewayScope) -> Task:
        context, shard, register = self._context, self._model.shard, self._model.register
        names = self._model.grid.list_names("homes")[gateway.homes]
        yield
        name_lengths = np.strings.str_len(names).astype(np.int32)
        is_text = np.arange(names.itemsize) < name_lengths[:, None]
        initial_export_w = self._model.cells.signed_defaults_w[EXPORT, gateway.homes].clip(max=0)
        has_unsafe_curve = self._model.has_unsafe_curve[gateway.homes].astype(np.uint8)
        supplies = self._model.grid.supplies
        default_v = self._model.tiers.planning.nominal_voltage_v
        cells = np.arange(len(shard.cells))[gateway.cells]
        nominal_v = [supplies.get_nominal_voltage_v(cell, default_v) for cell in cells]
        cell_start = self._model.grid.mv.connection_start
        frame = HomeRegister(
            *gateway.header,
            settle_s=context.timing.margins.settle_s,
            cell_ids=np.asarray(shard.cells, np.int32)[gateway.cells],
            feeder_ids=np.asarray(shard.feeders, np.int32).repeat(np.diff(cell_start))[
                gateway.cells
            ],
            home_counts=np.diff(gateway.home_start),
            home_ids=np.asarray(shard.homes, np.int32)[gateway.homes],
            names=names.view(np.uint8)[is_text.ravel()].tobytes(),
            name_lengths=name_lengths,
            **{
                name: getattr(register, name)[gateway.homes]
                for name in ("lease_class", "battery_w", "battery_wh", "ev_charger_w", "solar_w")
            },
            initial_export_w=initial_export_w if initial_export_w.any() else None,
            nominal_voltage_v=np.array(nominal_v, np.float32),
            has_unsafe_curve=has_unsafe_curve if has_unsafe_curve.any() else None,
            possible_load_w=self._model.possible_load_va[gateway.homes],
        )
        if register.is_polled[gateway.homes].any():
            frame = replace(frame, polled_timing=context.timing.polled)
        context.send_to_gateway(gateway.id, frame)
        self._sent_s[gateway.id] = context.now_s
