"""Time a log write from the event loop's submit to its confirmation, against a bare fsync.

Run `python -m benchmarks.log_hand_off [DIRECTORY]`. A busy loop runs 1 ms slices of Python.
"""

import asyncio
import os
import sys
import tempfile
import time

import numpy as np
import uvloop

from benchmarks.timing.percentiles import print_percentiles
from cellvpp.runtime.wal.writer import LogWriter

WRITE_COUNT = 300
SLICE_S = 0.001


async def run_slices():
    while True:
        end_s = time.perf_counter() + SLICE_S
        while time.perf_counter() < end_s:
            pass
        await asyncio.sleep(0)


async def time_writes(label, write, is_busy):
    background = asyncio.create_task(run_slices() if is_busy else asyncio.sleep(0))
    durations_s = []
    for _ in range(WRITE_COUNT):
        start_s = time.perf_counter()
        await write()
        durations_s.append(time.perf_counter() - start_s)
        if sum(durations_s) > 3:
            break
    background.cancel()
    print_percentiles(label, np.multiply(durations_s, 1000))


async def compare_writers(descriptor):
    def write_batch(batch):
        os.pwrite(descriptor, batch, 0)
        os.fsync(descriptor)

    batch = bytes(4096)
    confirmations = asyncio.Queue()
    writer = LogWriter(write_batch, lambda *_: confirmations.put_nowait(None), sys.exit)

    async def write_inline():
        write_batch(batch)

    async def write_on_thread():
        writer.submit_batch(batch)
        await confirmations.get()

    await time_writes("on the loop", write_inline, is_busy=False)
    await time_writes("asyncio.to_thread", lambda: asyncio.to_thread(write_batch, batch), False)
    await time_writes("LogWriter", write_on_thread, is_busy=False)
    for interval_us in (5000, 500, 50, 5):
        sys.setswitchinterval(interval_us / 1e6)
        label = f"LogWriter, busy loop, switch interval {interval_us} us"
        await time_writes(label, write_on_thread, is_busy=True)
    writer.close()


if __name__ == "__main__":
    with tempfile.TemporaryFile(dir=sys.argv[1] if len(sys.argv) > 1 else ".") as log_file:
        uvloop.run(compare_writers(log_file.fileno()))
