"""Modbus TCP connections, on which no request is sent or resent after its timeout."""

import asyncio
import socket
import struct
from collections.abc import Awaitable, Callable
from typing import Final

from pymodbus.client import AsyncModbusTcpClient
from pymodbus.constants import ExcCodes
from pymodbus.exceptions import ModbusException
from pymodbus.pdu import ModbusPdu, PDUexception

_ABORT_ON_CLOSE: Final = struct.pack("ii", 1, 0)  # `SO_LINGER` with no time


class DeviceError(Exception):
    """A request failed. A write may have been applied."""


class ExceptionResponseError(DeviceError):
    """The device answered with a Modbus exception."""

    def __init__(self, code: int) -> None:
        super().__init__(f"Modbus exception {code}")
        self.is_temporary = code > ExcCodes.DEVICE_FAILURE  # it is busy, or its bridge got no reply


class Endpoint:
    """One host and port. Its units share a connection, because many devices accept only one."""

    def __init__(self, host: str, port: int, timeout_s: float) -> None:
        self._host, self._port, self._timeout_s = host, port, timeout_s
        self._lock = asyncio.Lock()
        self._client: AsyncModbusTcpClient | None = None

    async def connect_unit(self, unit_id: int) -> "Unit":
        async with self._lock:
            if not (self._client and self._client.connected):
                self._client = await self._connect_client()
            return Unit(self._client, self._lock, unit_id)

    def close(self) -> None:
        if self._client:
            self._client.close()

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

    def __init__(self, client: AsyncModbusTcpClient, lock: asyncio.Lock, unit_id: int) -> None:
        self._client, self._lock, self._unit_id = client, lock, unit_id

    async def read_registers(self, address: int, count: int) -> list[int]:
        async with self._lock:
            response = await self._send_request(
                self._client.read_holding_registers, address, count=count
            )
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
