"""A node's side of the pipe to one of its history processes."""

import asyncio
import contextlib
import logging
import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Final, cast

from cellvpp.codec import create_decoder
from cellvpp.errors import ProtocolError
from cellvpp.protocol.history import HistoryAddress, HistoryMessage
from cellvpp.runtime.transport.framing import HEADER, decode_payload, encode_frames

_MAX_QUEUED_BYTES: Final = 128 << 20
_RESTART_DELAY_S: Final = 1.0
_EXIT_TIMEOUT_S: Final = 1.0
_DECODER: Final = create_decoder(HistoryMessage)
# A worker allocates in rare bursts, so it returns freed memory at once, unlike its node.
_WORKER_ENVIRONMENT: Final = {
    "POLARS_MAX_THREADS": "2",
    "OPENBLAS_NUM_THREADS": "1",
    "_RJEM_MALLOC_CONF": "dirty_decay_ms:0,muzzy_decay_ms:0",  # the allocator of Polars
    "MALLOC_MMAP_THRESHOLD_": str(1_000_000),
    "MALLOC_TRIM_THRESHOLD_": str(4_000_000),
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=0",
}

_logger = logging.getLogger(__name__)


async def read_message(reader: asyncio.StreamReader) -> HistoryMessage:
    """Raises `EOFError` once the other process has exited, and `ProtocolError` for other output."""
    (length,) = HEADER.unpack(await reader.readexactly(HEADER.size))
    if length > _MAX_QUEUED_BYTES:  # as for any text that a library prints
        raise ProtocolError(f"message of {length} bytes exceeds the limit of {_MAX_QUEUED_BYTES}")
    message: HistoryMessage = decode_payload(_DECODER, await reader.readexactly(length))
    return message


class HistoryPipe:
    """Starts the process when there is a message for it, and again if it has exited."""

    def __init__(
        self, directory: Path, address: HistoryAddress, on_message: Callable[[HistoryMessage], None]
    ) -> None:
        self._arguments = directory, str(address.node_id), address.process
        self._on_message = on_message
        self._frames: asyncio.Queue[bytearray] = asyncio.Queue()
        self._queued_bytes = 0

    def send_message(self, message: HistoryMessage) -> None:
        """A dropped call times out, and a dropped sample is fetched from another replica."""
        if self._queued_bytes > _MAX_QUEUED_BYTES:
            _logger.warning("the history process is too slow, so a message is dropped")
            return
        frame = encode_frames([message])
        self._queued_bytes += len(frame)
        self._frames.put_nowait(frame)

    async def run(self) -> None:
        while True:
            frame = await self._pop_frame()
            try:
                await self._run_process(frame)
            # uvloop raises `RuntimeError` for a closed pipe.
            except* (OSError, EOFError, ProtocolError, RuntimeError) as errors:
                _logger.error("history process failed", extra={"reason": repr(errors.exceptions)})
            await asyncio.sleep(_RESTART_DELAY_S)

    async def _pop_frame(self) -> bytearray:
        frame = await self._frames.get()
        self._queued_bytes -= len(frame)
        return frame

    async def _run_process(self, frame: bytearray) -> None:
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", "-m", "cellvpp.history.worker", *self._arguments),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
            env=os.environ | _WORKER_ENVIRONMENT,
        )
        writer = cast(asyncio.StreamWriter, process.stdin)
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._read_messages(cast(asyncio.StreamReader, process.stdout)))
                tasks.create_task(self._log_errors(cast(asyncio.StreamReader, process.stderr)))
                while True:
                    writer.write(memoryview(frame))
                    await writer.drain()
                    frame = await self._pop_frame()
        finally:
            writer.close()
            await _wait_for_exit(process)

    async def _read_messages(self, reader: asyncio.StreamReader) -> None:
        while True:
            self._on_message(await read_message(reader))

    async def _log_errors(self, reader: asyncio.StreamReader) -> None:
        while text := (await reader.read(1 << 16)).decode(errors="replace"):
            _logger.warning("history error", extra={"reason": text.rstrip()})


async def _wait_for_exit(process: asyncio.subprocess.Process) -> None:
    """Give `process` `_EXIT_TIMEOUT_S` to store the samples that it was sent, and then kill it."""
    try:
        await asyncio.wait_for(process.communicate(), _EXIT_TIMEOUT_S)
    except TimeoutError:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()
