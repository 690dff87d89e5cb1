"""A SunSpec device's discovery, and a site meter."""

import asyncio
import math
import struct
from abc import ABC, abstractmethod
from collections.abc import Iterable
from contextlib import suppress
from typing import Final

from sunspec2.mb import SUNS_END_MODEL_ID

from cellvpp.gateways.sunspec.device_table import EXPORT_SIGNS, DeviceRow
from cellvpp.gateways.sunspec.modbus import DeviceError, Endpoint, ExceptionResponseError, Unit
from cellvpp.gateways.sunspec.points import Span

BASE_ADDRESSES: Final = (40_000, 0, 50_000)
MARKER_REGISTERS: Final = list(struct.unpack(">2H", b"SunS"))
_MAX_MODEL_COUNT: Final = 100
_ADDRESS_COUNT: Final = 1 << 16
# The names of each model's active power and line-to-neutral voltage.
_METER_POINTS: Final = {
    **dict.fromkeys((201, 202, 203, 204, 211, 212, 213, 214), ("W", "PhV")),
    701: ("W", "LNV"),
}
_METER_SPANS: Final = {model: Span(model, names) for model, names in _METER_POINTS.items()}


class UnsupportedDeviceError(Exception):
    """The device has shown that it lacks something that the gateway needs."""


class Device(ABC):
    """Its readings are valid while `is_ready`."""

    def __init__(self, row: DeviceRow, endpoint: Endpoint) -> None:
        self.row, self._endpoint = row, endpoint
        self.is_ready = False
        self.refusal = ""  # of the last `UnsupportedDeviceError`
        self.power_w = self.voltage_v = math.nan
        self._unit: Unit
        self._models: dict[int, range] = {}  # the addresses of each model, by its id
        self._failure = asyncio.Event()
        self._failure_reason = ""

    async def open_session(self) -> None:
        """Connect and check the device. It is then ready until `mark_failed` is called."""
        self._failure.clear()
        self._unit = await self._endpoint.connect_unit(int(self.row.unit_id))
        await self._discover_models()
        await self._prepare_session()
        self.is_ready, self.refusal = True, ""

    async def wait_for_failure(self) -> str:
        await self._failure.wait()
        return self._failure_reason

    def mark_failed(self, error: DeviceError) -> None:
        self.is_ready, self._failure_reason = False, str(error)
        self._failure.set()

    @abstractmethod
    async def read_state(self) -> None:
        """Update the readings."""

    @abstractmethod
    async def _prepare_session(self) -> None:
        """Raise `UnsupportedDeviceError` unless the gateway can use the device."""

    def _has_span(self, span: Span) -> bool:
        return span.offset + span.count <= len(self._models.get(span.model_id, ()))

    async def _read_span(self, span: Span) -> dict[str, float]:
        """Return NaN for each point if the device lacks the model."""
        if not self._has_span(span):
            return dict.fromkeys(span.names, math.nan)
        address = self._models[span.model_id][span.offset]
        return span.decode_registers(await self._unit.read_registers(address, span.count))

    async def _list_missing_points(self, span: Span, names: Iterable[str]) -> list[str]:
        if not self._has_span(span):
            return [f"model {span.model_id}"]
        values = await self._read_span(span)
        return [f"{span.model_id}.{name}" for name in names if math.isnan(values[name])]

    async def _discover_models(self) -> None:
        self._models, address = {}, await self._find_first_model()
        for _ in range(_MAX_MODEL_COUNT):
            try:
                model_id, length = await self._unit.read_registers(address, 2)
            except ExceptionResponseError as error:
                if error.is_temporary:
                    raise
                return  # the map has no end marker
            if model_id == SUNS_END_MODEL_ID or address + length + 4 > _ADDRESS_COUNT:
                return
            self._models.setdefault(model_id, range(address, address + length + 2))
            address += length + 2

    async def _find_first_model(self) -> int:
        for address in BASE_ADDRESSES:
            with suppress(ExceptionResponseError):
                if await self._unit.read_registers(address, 2) == MARKER_REGISTERS:
                    return address + 2
        raise DeviceError(f"no SunSpec marker at any of the addresses {BASE_ADDRESSES}")


class Meter(Device):
    """Measures the home's connection. `power_w` is net export, whatever the meter's own sign."""

    _span: Span

    async def read_state(self) -> None:
        values = await self._read_span(self._span)
        power_name, voltage_name = _METER_POINTS[self._span.model_id]
        self.power_w = EXPORT_SIGNS[self.row.positive_direction] * values[power_name]
        self.voltage_v = values[voltage_name]

    async def _prepare_session(self) -> None:
        span = next(filter(self._has_span, _METER_SPANS.values()), None)
        if span is None:
            raise UnsupportedDeviceError(f"it has none of the models {list(_METER_SPANS)}")
        if missing_names := await self._list_missing_points(span, ["W"]):
            raise UnsupportedDeviceError(f"it lacks {missing_names[0]}")
        self._span = span
