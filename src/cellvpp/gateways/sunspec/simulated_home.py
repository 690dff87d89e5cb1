"""Simulated SunSpec devices on loopback, for trials, tests and benchmarks.

Their register maps are pysunspec2's models, so they share no layout code with the gateway.
"""

import asyncio
import math
import struct
from collections.abc import Mapping
from contextlib import suppress
from typing import Any, Final

from sunspec2.device import Model

from cellvpp.runtime.clock import read_monotonic_s
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS

BASE_ADDRESS: Final = 40_000
RAMP_S: Final = 2.0  # from 0 to the rating
_READ, _WRITE, _EXCEPTION_BIT = 3, 16, 0x80
_ILLEGAL_FUNCTION, _ILLEGAL_ADDRESS, _NO_RESPONSE = 1, 2, 11
_HEADER: Final = struct.Struct(">HHHB")  # transaction, protocol, length, unit

PointValues = Mapping[int, Mapping[str, Any]]  # by model id and point name; None: not implemented


class RegisterMap:
    """The values of `models` are scaled, and a scale factor precedes the points that use it."""

    def __init__(self, models: PointValues) -> None:
        self._data = bytearray(b"SunS")
        self._points: dict[tuple[int, str], tuple[Any, int]] = {}  # with its offset in `_data`
        self._key_by_offset: dict[int, tuple[int, str]] = {}
        for model_id, values in models.items():
            model = Model(model_id)
            model.L.value = len(model.get_mb()) // 2 - 2
            for name, point in model.points.items():
                offset = len(self._data) + 2 * point.offset
                self._points[model_id, name] = point, offset
                self._key_by_offset |= {offset + 2 * i: (model_id, name) for i in range(point.len)}
            self._data += model.get_mb()
            for name, value in values.items():
                self[model_id, name] = value
        self._data += b"\xff\xff\0\0"

    def __getitem__(self, key: tuple[int, str]) -> Any:
        return self._points[key][0].cvalue

    def __setitem__(self, key: tuple[int, str], value: Any) -> None:
        point, offset = self._points[key]
        point.set_value(value, computed=value is not None)
        self._data[offset : offset + 2 * point.len] = point.get_mb()

    def read_data(self, address: int, count: int) -> bytes | None:
        start = 2 * (address - BASE_ADDRESS)
        is_valid = 0 <= start <= len(self._data) - 2 * count and count <= 125
        return bytes(self._data[start : start + 2 * count]) if is_valid else None

    def write_data(self, address: int, data: bytes) -> set[str] | None:
        """Return the names of the points, or None if one of them is not writable."""
        start = 2 * (address - BASE_ADDRESS)
        keys = {self._key_by_offset.get(start + i, (1, "ID")) for i in range(0, len(data), 2)}
        points = [self._points[key] for key in keys]
        if any(point.pdef.get("access") != "RW" for point, _ in points):
            return None
        for point, offset in points:
            if point.value is not None:
                point.set_mb(data[offset - start :])
                self._data[offset : offset + 2 * point.len] = point.get_mb()
        return {name for _, name in keys}


def _describe_identity(kind: str, serial: str) -> dict[str, str]:
    return {"Mn": "cellvpp", "Md": f"simulated {kind}", "Vr": "1", "SN": serial}


class SimulatedInverter:
    """A `battery` follows `WSet`, and a `solar` inverter `WMaxLimPct`. It powers on at 0 W."""

    def __init__(self, kind: str, rating_w: int, serial: str, capacity_wh: float = 0) -> None:
        self.kind, self.rating_w, self.capacity_wh = kind, rating_w, capacity_wh
        self.function = "WSet" if kind == "battery" else "WMaxLimPct"
        self.power_w, self.charge_fraction, self.available_w = 0.0, 0.6, 0.8 * rating_w
        self.write_count = 0
        self._timer_end_s, self._updated_s = math.inf, read_monotonic_s()
        names = ("Ena", "", "Rvrt", "EnaRvrt", "RvrtTms", "RvrtRem")
        controls = {f"{self.function}_SF": -1} | {self.function + name: 0 for name in names}
        self.power_on_controls = controls | {f"{self.function}Ena": 1}
        if kind == "battery":
            self.power_on_controls["WSetMod"] = 1
        scale_factor = int(rating_w > 30_000)
        models: dict[int, Mapping[str, Any]] = {
            1: _describe_identity(kind, serial),
            701: {"ACType": 0, "ConnSt": 1, "W_SF": scale_factor, "V_SF": -1, "LNV": 232.0},
            702: {"W_SF": scale_factor, "WMaxRtg": rating_w, "CtrlModes": 3},
            704: self.power_on_controls,
        }
        if kind == "battery":
            models[713] = {"WH_SF": 1, "Pct_SF": -2, "WHRtg": capacity_wh, "SoH": 100}
        self.registers = RegisterMap(models)

    def get_control(self, suffix: str) -> Any:
        return self.registers[704, self.function + suffix]

    def handle_write(self, names: set[str]) -> None:
        """Any write of the function restarts its timer, unless the reversion time is 0."""
        self.write_count += 1
        if any(name.startswith(self.function) for name in names):
            self._timer_end_s = read_monotonic_s() + (self.get_control("RvrtTms") or math.inf)

    def restart(self) -> None:
        self.power_w, self._timer_end_s = 0.0, math.inf
        for name, value in self.power_on_controls.items():
            self.registers[704, name] = value

    def revert_function(self) -> None:
        self.registers[704, self.function] = self.get_control("Rvrt")
        self.registers[704, f"{self.function}Ena"] = self.get_control("EnaRvrt")

    def update_state(self, now_s: float) -> None:
        if now_s >= self._timer_end_s:
            self._follow_setting(self._timer_end_s)
            self._timer_end_s = math.inf
            self.revert_function()
        self._follow_setting(now_s)
        if self.get_control("RvrtRem") is not None:
            remaining_s = self._timer_end_s - now_s if math.isfinite(self._timer_end_s) else 0
            self.registers[704, f"{self.function}RvrtRem"] = math.ceil(remaining_s)
        self.registers[701, "W"] = self.power_w
        if self.kind == "battery":
            self.registers[713, "SoC"] = 100 * self.charge_fraction

    def compute_target_w(self) -> float:
        is_enabled, value = self.get_control("Ena"), float(self.get_control(""))
        if self.kind == "solar":
            return min(self.available_w, value * self.rating_w / 100 if is_enabled else math.inf)
        lowest_w = -self.rating_w * (self.charge_fraction < 1)
        highest_w = self.rating_w * (self.charge_fraction > 0)
        return max(lowest_w, min(value, highest_w)) if is_enabled else 0

    def _follow_setting(self, now_s: float) -> None:
        elapsed_s, self._updated_s = max(now_s - self._updated_s, 0), max(now_s, self._updated_s)
        if self.kind == "battery":
            used_fraction = self.power_w * elapsed_s / 3600 / self.capacity_wh
            self.charge_fraction = max(0, min(self.charge_fraction - used_fraction, 1))
        step_w = self.rating_w * elapsed_s / RAMP_S
        self.power_w += max(-step_w, min(self.compute_target_w() - self.power_w, step_w))


class SimulatedHome:
    """One Modbus TCP server, with a meter that calls import positive and then the inverters."""

    METER_UNIT_ID: Final = 1

    def __init__(self, name: str, solar_w: int, battery_w: int, battery_wh: int) -> None:
        self.name, self.load_w, self.port = name, 500.0, 0
        self.inverters = {  # by unit id
            unit_id: SimulatedInverter(kind, rating_w, name[-32:], battery_wh)
            for unit_id, kind, rating_w in ((2, "solar", solar_w), (3, "battery", battery_w))
            if rating_w
        }
        scale_factor = int(solar_w + battery_w > 30_000)
        meter = {"W_SF": scale_factor, "V_SF": -1, "PhV": 232.0}
        self.meter = RegisterMap({1: _describe_identity("meter", name[-32:]), 201: meter})
        self._server: asyncio.Server | None = None
        self._writers: set[asyncio.StreamWriter] = set()

    async def listen(self) -> None:
        """Listen on `port`, which the kernel chooses at the first call."""
        self._server = await asyncio.start_server(self._serve_client, LOOPBACK_ADDRESS, self.port)
        self.port = self._server.sockets[0].getsockname()[1]

    def close(self) -> None:
        if self._server:
            self._server.close()
        for writer in self._writers:
            writer.transport.abort()

    def measure_net_export_w(self) -> float:
        now_s = read_monotonic_s()
        for inverter in self.inverters.values():
            inverter.update_state(now_s)
        return sum(inverter.power_w for inverter in self.inverters.values()) - self.load_w

    async def answer_request(self, unit_id: int, request: bytes) -> bytes | None:
        """Return the response to one protocol data unit, or None for no response."""
        function, address, count = struct.unpack_from(">BHH", request)
        if inverter := self.inverters.get(unit_id):
            inverter.update_state(read_monotonic_s())
        elif unit_id == self.METER_UNIT_ID:
            self.meter[201, "W"] = -self.measure_net_export_w()
        else:
            return bytes([function | _EXCEPTION_BIT, _NO_RESPONSE])
        registers = inverter.registers if inverter else self.meter
        if function == _READ and (data := registers.read_data(address, count)):
            return bytes([function, len(data)]) + data
        if (
            function == _WRITE
            and inverter
            and (names := registers.write_data(address, request[6:]))
        ):
            inverter.handle_write(names)
            return request[:5]
        code = _ILLEGAL_ADDRESS if function in (_READ, _WRITE) else _ILLEGAL_FUNCTION
        return bytes([function | _EXCEPTION_BIT, code])

    async def _serve_client(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._writers.add(writer)
        with suppress(EOFError, ConnectionError, struct.error):
            while True:
                header = await reader.readexactly(_HEADER.size)
                transaction, _, length, unit_id = _HEADER.unpack(header)
                request = await reader.readexactly(max(length - 1, 0))
                response = await self.answer_request(unit_id, request)
                if response and not writer.is_closing():
                    writer.write(
                        _HEADER.pack(transaction, 0, len(response) + 1, unit_id) + response
                    )
        self._writers.discard(writer)
        writer.close()
