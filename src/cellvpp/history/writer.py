"""The writer process's work: it stores samples, sums and merges them, and repairs its files.

Samples and rows have a loop each, so a long merge or repair never delays a finished period.
"""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Final

from cellvpp.grid.ids import AXES, GridIds
from cellvpp.history.calls import (
    AnyRequest,
    Assignment,
    Caller,
    CallError,
    GetAssignment,
    ListDirectories,
    ListFailedPeriods,
    ListFiles,
    ReadChunk,
)
from cellvpp.history.files import BLOCK_SIZE, SAMPLE_KIND, HistoryFile, HistoryFiles
from cellvpp.history.moves import DEPARTURE_DIRECTORY
from cellvpp.history.repair import list_paths, read_chunk, repair_directories
from cellvpp.history.spool import SampleSpool, get_sample_directory
from cellvpp.history.store import HistoryStore, get_directory
from cellvpp.protocol.history import PERIOD_S, HistorySample
from cellvpp.runtime.process.tuning import trim_heap

_STEP_INTERVAL_S: Final = 0.5
_REPAIR_INTERVAL_S: Final = 10.0
_EXPIRY_INTERVAL_S: Final = 3600.0
_SCRUB_BYTES_PER_S: Final = 1 << 20  # 90 GB a day

_logger = logging.getLogger(__name__)


class _RepairSchedule:
    """When one set of directories was last repaired, and when it is due again."""

    def __init__(
        self,
        files: HistoryFiles,
        caller: Caller,
        select_directories: Callable[[Assignment], Awaitable[tuple[set[str], bool]]],
    ) -> None:
        self.due_s = self.complete_s = -math.inf
        self.assignment = Assignment({}, [], set())
        self._files, self._caller, self._select_directories = files, caller, select_directories

    async def repair_files(self) -> None:
        caller, started_s = self._caller, time.monotonic()
        self.due_s = started_s + _REPAIR_INTERVAL_S
        assignment = self.assignment = await caller.call_node(
            caller.address.node_id, GetAssignment()
        )
        directories, is_complete = await self._select_directories(assignment)
        is_complete &= await repair_directories(
            self._files, caller, directories, assignment.peer_ids
        )
        if is_complete:
            self.complete_s = started_s


class HistoryWriter:
    def __init__(self, root: Path, caller: Caller) -> None:
        self._sample_files, self._row_files = HistoryFiles(root), HistoryFiles(root)
        self._row_files.delete_temporary_files()
        self._spool, self._store = SampleSpool(self._sample_files), HistoryStore(self._row_files)
        self._sample_repair = _RepairSchedule(
            self._sample_files, caller, _select_sample_directories
        )
        self._row_repair = _RepairSchedule(self._row_files, caller, self._select_row_directories)
        self._caller = caller
        self._sample_executor = ThreadPoolExecutor(1, "samples")
        # Each thread has its own heap, which keeps the peak of its largest summation.
        self._summation_executor = ThreadPoolExecutor(1, "summations")
        self._expiry_due_s = self._scrubbed_until_s = time.monotonic()
        self._unscrubbed_files: list[HistoryFile] = []

    async def store_sample(self, sample: HistorySample) -> None:
        await _log_failure(
            asyncio.wrap_future(self._sample_executor.submit(self._spool.store_sample, sample))
        )

    async def answer_request(self, request: AnyRequest) -> Any:
        if isinstance(request, ListFiles):
            return await asyncio.to_thread(list_paths, self._row_files, request)
        if isinstance(request, ListDirectories):
            return await asyncio.to_thread(self._row_files.list_directories, AXES)
        if isinstance(request, ListFailedPeriods):
            return self._spool.list_failed_periods()
        if isinstance(request, ReadChunk):
            return await asyncio.to_thread(read_chunk, self._row_files, request)
        self._sample_repair.due_s = self._row_repair.due_s = -math.inf
        age_s = time.monotonic() - min(self._sample_repair.complete_s, self._row_repair.complete_s)
        return age_s if age_s < math.inf else None

    async def run(self) -> None:
        await asyncio.gather(self._maintain_samples(), self._maintain_rows())

    async def _maintain_samples(self) -> None:
        while True:
            if time.monotonic() >= self._sample_repair.due_s:
                await _log_failure(self._sample_repair.repair_files())
            shard_ids = self._sample_repair.assignment.primary_shards
            primary_directories = set(map(get_sample_directory, shard_ids))
            for directory in self._sample_files.list_directories([SAMPLE_KIND]):
                arguments = directory, time.monotonic(), directory in primary_directories
                summation = self._summation_executor.submit(self._spool.finish_periods, *arguments)
                await _log_failure(asyncio.wrap_future(summation))
            await asyncio.sleep(_STEP_INTERVAL_S)

    async def _maintain_rows(self) -> None:
        """Merge before each repair, which would otherwise fetch the results of peers' merges."""
        while True:
            if time.monotonic() >= self._row_repair.due_s:
                await self._compact_rows()
                await _log_failure(asyncio.to_thread(self._scrub_files))
                await _log_failure(self._row_repair.repair_files())
                trim_heap()
            await asyncio.sleep(_STEP_INTERVAL_S)

    async def _select_row_directories(self, assignment: Assignment) -> tuple[set[str], bool]:
        """Return the directories to repair, and whether every peer has named its own."""
        directories = list_row_directories(assignment.shards.values())
        if assignment.model_ids is None:
            return directories, True
        listings = await self._caller.call_nodes(assignment.peer_ids, ListDirectories())
        stored = {directory for listing in listings.values() for directory in listing}
        directories |= stored - list_row_directories([assignment.model_ids])
        return directories, len(listings) == len(assignment.peer_ids)

    async def _compact_rows(self) -> None:
        store, now_s = self._store, time.time()
        if is_expiry_due := time.monotonic() >= self._expiry_due_s:
            self._expiry_due_s = time.monotonic() + _EXPIRY_INTERVAL_S
            expiry = asyncio.to_thread(store.delete_oldest_file, DEPARTURE_DIRECTORY, now_s)
            await _log_failure(expiry)
        for directory in self._row_files.list_directories(AXES):
            if is_expiry_due:
                await _log_failure(asyncio.to_thread(store.delete_oldest_file, directory, now_s))
            await _log_failure(
                asyncio.to_thread(store.merge_files, directory, now_s - PERIOD_S / 2)
            )

    def _scrub_files(self) -> None:
        """Verify the files in turn, at `_SCRUB_BYTES_PER_S`, so that unread damage is repaired."""
        files, now_s = self._row_files, time.monotonic()
        if not self._unscrubbed_files:
            self._unscrubbed_files = files.list_files(*files.list_directories(AXES))
        self._scrubbed_until_s = max(self._scrubbed_until_s, now_s - _REPAIR_INTERVAL_S)
        while self._unscrubbed_files and self._scrubbed_until_s < now_s:
            content = files.read_file(self._unscrubbed_files.pop())
            self._scrubbed_until_s += len(content or b"") / _SCRUB_BYTES_PER_S


async def _log_failure(step: Awaitable[None]) -> None:
    """A failed step, as on a full disk, must not stop the others."""
    try:
        await step
    except CallError:
        pass  # the node is stalled
    except Exception:
        _logger.exception("history step failed")


async def _select_sample_directories(assignment: Assignment) -> tuple[set[str], bool]:
    directories = set(map(get_sample_directory, assignment.shards))
    return directories and {*directories, DEPARTURE_DIRECTORY}, True


def list_row_directories(id_sets: Iterable[GridIds]) -> set[str]:
    directories = set()
    for grid_ids in id_sets:
        for axis, ids in zip(AXES, grid_ids, strict=True):
            last_ids = ids.select_ids(ids.run_start[1:] - 1)
            for first_id, last_id in zip(ids.first_id.tolist(), last_ids.tolist(), strict=True):
                element_ids = [*range(first_id, last_id, BLOCK_SIZE), last_id]
                directories |= {get_directory(axis, element_id) for element_id in element_ids}
    return directories
