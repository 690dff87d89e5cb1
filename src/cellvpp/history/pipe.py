"""A node's side of the pipe to its history process."""

import asyncio
import logging
import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Final, cast

from cellvpp.codec import create_decoder
from cellvpp.protocol.history import HistoryQuery, HistoryReply, HistoryRows
from cellvpp.runtime.transport.framing import HEADER, encode_frames

_MAX_QUEUED_COUNT: Final = 1024
_REPLY_DECODER: Final = create_decoder(HistoryReply)

_logger = logging.getLogger(__name__)


class HistoryPipe:
    """Starts the process when there is a message for it, and again if it has exited."""

    def __init__(self, directory: Path, on_reply: Callable[[HistoryReply], None]) -> None:
        self._directory, self._on_reply = directory, on_reply
        self._queue: asyncio.Queue[HistoryRows | HistoryQuery] = asyncio.Queue(_MAX_QUEUED_COUNT)

    def send_message(self, message: HistoryRows | HistoryQuery) -> None:
        if self._queue.full():
            _logger.warning("the history process is too slow, so a message is dropped")
        else:
            self._queue.put_nowait(message)

    async def run(self) -> None:
        while True:
            message = await self._queue.get()
            try:
                await self._run_process(message)
            except* (OSError, EOFError, RuntimeError) as errors:  # uvloop's for a closed pipe
                _logger.error("history process failed", extra={"reason": repr(errors.exceptions)})

    async def _run_process(self, message: HistoryRows | HistoryQuery) -> None:
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", "-m", "cellvpp.history.worker", self._directory),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            env=os.environ | {"POLARS_MAX_THREADS": "2"},
        )
        writer = cast(asyncio.StreamWriter, process.stdin)
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._read_replies(cast(asyncio.StreamReader, process.stdout)))
                while True:
                    writer.write(encode_frames([message]))
                    await writer.drain()
                    message = await self._queue.get()
        finally:
            writer.close()

    async def _read_replies(self, reader: asyncio.StreamReader) -> None:
        while True:
            (length,) = HEADER.unpack(await reader.readexactly(HEADER.size))
            self._on_reply(_REPLY_DECODER.decode(await reader.readexactly(length)))
