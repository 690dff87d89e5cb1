import asyncio
import sys

import pytest

from cellvpp.history import pipe
from cellvpp.protocol.history import HistoryAddress, HistoryPacket
from cellvpp.runtime.transport.framing import HEADER
from checks.harness.processes import run_async, wait_until


@pytest.mark.parametrize("output", [HEADER.pack(1) + b"\xc1", b"a library's warning\n"])
@run_async
async def test_process_that_writes_no_message_is_replaced(tmp_path, monkeypatch, output):
    async def start_echo_process(*_, **options):
        """The first process writes `output` before it echoes its input."""
        script = f"import os; os.write(1, {next(prefixes, b'')!r}); os.execvp('cat', ['cat'])"
        return await start_process(sys.executable, "-c", script, **options)

    def has_answered():
        history_pipe.send_message(packet)
        return received or service.done()

    start_process, prefixes, received = asyncio.create_subprocess_exec, iter([output]), []
    monkeypatch.setattr(asyncio, "create_subprocess_exec", start_echo_process)
    monkeypatch.setattr(pipe, "_RESTART_DELAY_S", 0)
    address = HistoryAddress(0, "reader")
    packet = HistoryPacket(address, address, 1, False, b"")
    history_pipe = pipe.HistoryPipe(tmp_path, address, received.append)
    service = asyncio.create_task(history_pipe.run())

    await wait_until(has_answered)

    assert service.cancel() and received[0] == packet
    await asyncio.wait([service])
