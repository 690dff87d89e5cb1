"""Keeps a host's model directory from growing with each change."""

import asyncio
from typing import Final

import msgspec

from cellvpp.deployment.model_cleanup import delete_unused_files
from cellvpp.deployment.model_store import DirectoryStore
from cellvpp.protocol.model_change import ModelView
from cellvpp.protocol.requests import GetModel
from cellvpp.runtime.process.node_runtime import NodeRuntime

_CLEANUP_INTERVAL_S: Final = 3600.0


async def clean_model_store(runtime: NodeRuntime, store: DirectoryStore, first_digest: str) -> None:
    while True:
        await asyncio.sleep(_CLEANUP_INTERVAL_S)
        if isinstance(response := await runtime.submit(GetModel()), bytes):
            view = msgspec.json.decode(response, type=ModelView)
            digests = {first_digest, view.digest, runtime.node.settings.topology.index.digest}
            if view.change and view.change.stage != "aborted":
                digests.add(view.change.digest)
            await asyncio.to_thread(delete_unused_files, store, digests)
