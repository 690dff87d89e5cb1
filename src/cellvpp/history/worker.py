"""A history process: `python -m cellvpp.history.worker DIRECTORY NODE_ID reader|writer`.

It exchanges framed messages with its node on its standard input and output, and exits when the
node does.
"""

import asyncio
import contextlib
import logging
import os
import signal
import sys
from pathlib import Path
from typing import cast

from cellvpp.codec import ENCODER
from cellvpp.history.calls import Caller, CallError, create_reply, decode_request
from cellvpp.history.pipe import read_message
from cellvpp.history.reader import HistoryReader
from cellvpp.history.writer import HistoryWriter
from cellvpp.protocol.history import HistoryAddress, HistoryPacket, HistoryProcess
from cellvpp.runtime.transport.framing import encode_frames

_logger = logging.getLogger(__name__)


async def serve_node(root: Path, address: HistoryAddress) -> None:
    stream, caller = asyncio.StreamReader(), Caller(address, _send_packet)
    loop = asyncio.get_running_loop()
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(stream), sys.stdin)
    role = (HistoryWriter if address.process == "writer" else HistoryReader)(root, caller)
    async with asyncio.TaskGroup() as tasks:
        if isinstance(role, HistoryWriter):
            tasks.create_task(role.run())
        while True:
            try:
                message = await read_message(stream)
            except EOFError:
                os._exit(0)  # every sample is stored, and the next process repeats other work
            if not isinstance(message, HistoryPacket):
                await cast(HistoryWriter, role).store_sample(message)
            elif message.is_reply:
                caller.handle_reply(message)
            else:
                tasks.create_task(_answer_call(role, message))


async def _answer_call(role: HistoryReader | HistoryWriter, call: HistoryPacket) -> None:
    payload = None
    try:
        payload = ENCODER.encode(await role.answer_request(decode_request(call)))
    except CallError:
        pass
    except Exception:
        _logger.exception("history call failed")
    _send_packet(create_reply(call, payload))


def _send_packet(packet: HistoryPacket) -> None:
    with contextlib.suppress(ConnectionError):  # the node has exited, but may have sent samples
        sys.stdout.buffer.write(encode_frames([packet]))
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    _, directory, node_id, process = sys.argv
    os.nice(15 if process == "writer" else 19)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    own_address = HistoryAddress(int(node_id), cast(HistoryProcess, process))
    asyncio.run(serve_node(Path(directory), own_address))
