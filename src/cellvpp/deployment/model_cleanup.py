"""Deletes the model files that no replica can need again."""

import asyncio
import logging
import time
from contextlib import suppress
from typing import Final

import msgspec

from cellvpp.deployment.derived_cache import get_cache_name
from cellvpp.deployment.model_store import DirectoryStore
from cellvpp.model.index import load_index
from cellvpp.model.store import MissingObjectError
from cellvpp.protocol.model_change import ModelView
from cellvpp.protocol.requests import GetModel
from cellvpp.runtime.process.node_runtime import NodeRuntime

MIN_AGE_S: Final = 86_400.0  # protects an upload, and a change that the caller has not heard of
_CLEANUP_INTERVAL_S: Final = 3600.0

_logger = logging.getLogger(__name__)


async def clean_model_store(runtime: NodeRuntime, store: DirectoryStore, first_digest: str) -> None:
    while True:
        await asyncio.sleep(_CLEANUP_INTERVAL_S)
        if isinstance(response := await runtime.submit(GetModel()), bytes):
            view = msgspec.json.decode(response, type=ModelView)
            digests = {first_digest, view.digest, runtime.node.settings.topology.index.digest}
            if view.change and view.change.stage != "aborted":
                digests.add(view.change.digest)
            try:
                await asyncio.to_thread(delete_unused_files, store, digests)
            except OSError as error:
                _logger.warning("model cleanup failed", extra={"reason": repr(error)})


def delete_unused_files(store: DirectoryStore, index_digests: set[str]) -> None:
    """Keep the files of `index_digests`, and every earlier index, which a stale replica needs."""
    try:
        indexes = [load_index(store, digest) for digest in index_digests]
    except MissingObjectError:
        return
    kept = index_digests.union(*(index.list_digests() for index in indexes))
    for index in indexes:
        digest = index.previous_digest
        with suppress(MissingObjectError):
            while digest and digest not in kept:
                kept.add(digest)
                digest = load_index(store, digest).previous_digest
    kept |= set(map(get_cache_name, kept))
    directories = filter(None, (store.path, store.mapped_path, store.derived_path))
    for path in [path for directory in directories for path in directory.glob("*")]:
        with suppress(OSError):  # another node of this host may have deleted it
            if path.name not in kept and path.stat().st_mtime < time.time() - MIN_AGE_S:
                path.unlink()
