"""Modbus TCP connections, on which no request is sent or resent after its timeout."""

import asyncio
import math
import socket
import struct
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from typing import Final

from pymodbus.client import AsyncModbusTcpClient
from pymodbus.constants import ExcCodes
from pymodbus.exceptions import ModbusException
from pymodbus.pdu import ModbusPdu, PDUexception

from cellvpp.runtime.clock import read_monotonic_s

_ABORT_ON_CLOSE: Final = struct.pack("ii", 1, 0)  # `SO_LINGER` with no time
_PROBE_ADDRESS: Final = 40_000
_PAUSE_RATIO: Final = 3  # of the pause before a silent unit's retry, to the last unanswered read


class DeviceError(Exception):
    """A request failed. A write may have been applied."""


class ExceptionResponseError(DeviceError):
    """The device answered with a Modbus exception."""

    def __init__(self, code: int) -> None:
        super().__init__(f"Modbus exception {code}")
        self.is_temporary = code > ExcCodes.DEVICE_FAILURE  # it is busy, or its bridge got no reply


class _SilentUnits:
    """Schedules the retries of one connection's silent units, which block it until a timeout."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self.failure_counts = Counter[int]()  # of consecutive unanswered reads, by unit id
        self._failed_s, self._blocked_s = -math.inf, 0.0  # the last one's end and duration
        self._queues = asyncio.Lock(), asyncio.Lock()  # for first retries, and for later ones
        self._retry_lock = asyncio.Lock()

    def record_failure(self, unit_id: int, started_s: float) -> None:
        self.failure_counts[unit_id] += 1
        self._failed_s = read_monotonic_s()
        # The elapsed time includes any pause of this process.
        self._blocked_s = min(self._failed_s - started_s, self._timeout_s)

    @asynccontextmanager
    async def schedule_retry(self, unit_id: int) -> AsyncIterator[None]:
        """A first retry has priority, so a lost response does not wait for sleeping inverters."""
        is_repeated = self.failure_counts[unit_id] > 1
        async with self._queues[is_repeated]:
            while True:
                async with self._retry_lock:
                    pause_s = (_PAUSE_RATIO + is_repeated) * self._blocked_s
                    if (delay_s := self._failed_s + pause_s - read_monotonic_s()) <= 0:
                        yield
                        return
                await asyncio.sleep(delay_s)


class Endpoint:
    """One host and port. Its units share a connection, because many devices accept only one."""

    def __init__(self, host: str, port: int, timeout_s: float) -> None:
        self._host, self._port, self._timeout_s = host, port, timeout_s
        self._lock = asyncio.Lock()
        self._client: AsyncModbusTcpClient | None = None
        self._silent_units = _SilentUnits(timeout_s)

    async def connect_unit(self, unit_id: int) -> "Unit":
        """One of several silent units must first answer a scheduled read."""
        silent_ids = self._silent_units.failure_counts.keys()
        if unit_id not in silent_ids or len(silent_ids) == 1:
            return await self._create_unit(unit_id)
        async with self._silent_units.schedule_retry(unit_id):
            unit = await self._create_unit(unit_id)
            with suppress(ExceptionResponseError):  # its map may start at another address
                await unit.read_registers(_PROBE_ADDRESS, 2)
        if unit_id in silent_ids:
            raise DeviceError("it is busy, or its bridge got no response")
        return unit

    def close(self) -> None:
        if self._client:
            self._client.close()

    async def _create_unit(self, unit_id: int) -> "Unit":
        async with self._lock:
            if not (self._client and self._client.connected):
                self._client = await self._connect_client()
            return Unit(self._client, self._lock, self._silent_units, unit_id)

    async def _connect_client(self) -> AsyncModbusTcpClient:
        client = AsyncModbusTcpClient(
            self._host, port=self._port, timeout=self._timeout_s, retries=0, reconnect_delay=0
        )
        await client.connect()
        _raise_pending_cancellation()
        # The transport has no socket if the device has closed the connection since accepting it.
        connection = client.connected and client.ctx.transport.get_extra_info("socket")
        try:
            if not connection:
                raise ConnectionError("the connection was refused or closed, or timed out")
            # Otherwise the kernel resends a write for minutes, even after this process has ended.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _ABORT_ON_CLOSE)
            if option := getattr(socket, "TCP_USER_TIMEOUT", None):  # only Linux has it
                connection.setsockopt(socket.IPPROTO_TCP, option, round(1000 * self._timeout_s))
        except OSError as error:
            client.close()
            raise DeviceError(f"cannot connect to {self._host}:{self._port}: {error}") from error
        return client


class Unit:
    """One unit id on one connection. After a reconnection, another device may have that id."""

    def __init__(
        self,
        client: AsyncModbusTcpClient,
        lock: asyncio.Lock,
        silent_units: _SilentUnits,
        unit_id: int,
    ) -> None:
        self._client, self._lock, self._unit_id = client, lock, unit_id
        self._silent_units = silent_units

    async def read_registers(self, address: int, count: int) -> list[int]:
        async with self._lock:
            started_s, was_connected = read_monotonic_s(), self._client.connected
            try:
                response = await self._send_request(
                    self._client.read_holding_registers, address, count=count
                )
            except DeviceError as error:
                if isinstance(error, ExceptionResponseError) and not error.is_temporary:
                    del self._silent_units.failure_counts[self._unit_id]
                elif was_connected:
                    self._silent_units.record_failure(self._unit_id, started_s)
                raise
            del self._silent_units.failure_counts[self._unit_id]
        if len(response.registers) != count:
            raise DeviceError(f"a read of {count} registers returned {len(response.registers)}")
        return list(response.registers)

    async def write_registers(self, address: int, build_registers: Callable[[], list[int]]) -> None:
        """`build_registers` runs once the connection is free, so it can read the clock."""
        async with self._lock:
            try:
                await self._send_request(self._client.write_registers, address, build_registers())
            except ExceptionResponseError:
                raise
            except DeviceError:
                self._client.close()
                raise

    async def _send_request(
        self, send: Callable[..., Awaitable[ModbusPdu]], *arguments: object, **options: int
    ) -> ModbusPdu:
        if not self._client.connected:  # pymodbus would reconnect
            raise DeviceError("the connection is closed")
        try:
            response = await send(*arguments, device_id=self._unit_id, **options)
        except (ModbusException, OSError) as error:
            raise DeviceError(str(error)) from error
        finally:
            _raise_pending_cancellation()
        if isinstance(response, PDUexception):
            raise ExceptionResponseError(response.exception_code)
        return response


def _raise_pending_cancellation() -> None:
    """pymodbus uses `wait_for`, which in Python 3.11 drops one that coincides with a response."""
    if (task := asyncio.current_task()) and task.cancelling():
        raise asyncio.CancelledError
