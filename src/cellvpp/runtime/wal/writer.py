"""The thread that writes and syncs the log, so that a slow disk never blocks the event loop."""

import asyncio
import threading
import time
from collections.abc import Callable
from queue import SimpleQueue
from typing import Generic, TypeVar

_Batch = TypeVar("_Batch")


class LogWriter(Generic[_Batch]):
    """Writes batches in order. After a failed write it confirms nothing more.

    The callbacks run on the event loop. `handle_durable` also gets the write's duration in seconds.
    """

    def __init__(
        self,
        write_batch: Callable[[_Batch], object],
        handle_durable: Callable[[_Batch, float], None],
        handle_failure: Callable[[Exception], None],
    ) -> None:
        self._write_batch = write_batch
        self._handle_durable = handle_durable
        self._handle_failure = handle_failure
        self._loop = asyncio.get_running_loop()
        self._queue = SimpleQueue[_Batch | None]()
        self._thread = threading.Thread(target=self._write_batches, name="log-writer", daemon=True)
        self._thread.start()

    def submit_batch(self, batch: _Batch) -> None:
        self._queue.put(batch)

    def close(self) -> None:
        """Block until the submitted batches are written."""
        self._queue.put(None)
        self._thread.join()

    def _write_batches(self) -> None:
        try:
            while (batch := self._queue.get()) is not None:
                start_s = time.perf_counter()
                self._write_batch(batch)
                duration_s = time.perf_counter() - start_s
                self._loop.call_soon_threadsafe(self._handle_durable, batch, duration_s)
        except Exception as error:
            self._loop.call_soon_threadsafe(self._handle_failure, error)
