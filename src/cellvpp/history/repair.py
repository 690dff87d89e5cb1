"""Anti-entropy: a replica fetches each file of its directories that a peer has and it lacks.

That one rule fills a new or moved replica, replaces a damaged file, and adds the samples that a
node missed while it was down.
"""

import asyncio
import time

import xxhash

from cellvpp.grid.ids import AXES
from cellvpp.history.calls import CHUNK_BYTES, Caller, CallError, ListFiles, ReadChunk
from cellvpp.history.files import DEPARTURE_KIND, SAMPLE_KIND, HistoryFile, HistoryFiles, parse_path
from cellvpp.protocol.history import RETENTION_S


def list_paths(files: HistoryFiles, request: ListFiles) -> list[str]:
    """Samples are listed first, so that a period which is being summed is not missed."""
    digests, paths = request.digests, []
    for directory in files.list_directories([SAMPLE_KIND, DEPARTURE_KIND, *AXES]):
        if digests is None or directory in digests:
            listed = files.list_files(directory)
            if digests is None or digests[directory] != _compute_digest(listed):
                paths += [file.path for file in listed]
    return paths


def read_chunk(files: HistoryFiles, request: ReadChunk, length: int = CHUNK_BYTES) -> bytes | None:
    file = parse_path(request.path)
    if file is None or not (request.offset or files.read_file(file)):
        return None
    try:
        with (files.root / file.path).open("rb") as stream:
            stream.seek(request.offset)
            return stream.read(length)
    except FileNotFoundError:
        return None


async def repair_directories(
    files: HistoryFiles, caller: Caller, directories: set[str], peer_ids: list[int]
) -> bool:
    """Fetch the missing files, and return whether every peer has supplied all that it listed."""
    digests = await asyncio.to_thread(
        lambda: {each: _compute_digest(files.list_files(each)) for each in directories}
    )
    listings = await caller.call_nodes(peer_ids if directories else [], ListFiles(digests))
    is_complete = not directories or len(listings) == len(peer_ids)
    if is_complete:
        files.superseded_paths &= {path for paths in listings.values() for path in paths}
    for peer_id, paths in listings.items():
        try:
            for file in await asyncio.to_thread(_select_missing_files, files, paths):
                if chunks := await caller.read_chunks(peer_id, file.path):
                    await asyncio.to_thread(files.store_file, file.path, b"".join(chunks))
                is_complete &= chunks is not None
        except (CallError, ValueError):
            is_complete = False
    return is_complete


def _select_missing_files(files: HistoryFiles, paths: list[str]) -> list[HistoryFile]:
    return [
        file
        for file in sorted(filter(None, map(parse_path, paths)))
        if file.end_s > time.time() - RETENTION_S
        and file.path not in files.superseded_paths
        and not (files.root / file.path).exists()
    ]


def _compute_digest(listed: list[HistoryFile]) -> int:
    return xxhash.xxh3_64_intdigest(" ".join(file.path for file in listed).encode())
