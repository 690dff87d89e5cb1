"""Loads shard models off the event loop, because verifying a bundle reads all of it from disk."""

import threading
from concurrent.futures import Future

from cellvpp.control.host.settings import NodeSettings
from cellvpp.control.shard_model import ShardModel, load_shard_model
from cellvpp.model.index import ModelIndex


class ModelLoader:
    """Runs one load at a time, on a daemon thread so that it never delays the process's exit."""

    def __init__(self, settings: NodeSettings) -> None:
        self._store = settings.store
        self._futures: dict[tuple[int, str], Future[ShardModel]] = {}

    def poll_model(self, index: ModelIndex, shard_id: int) -> ShardModel | None:
        """Return the shard's model once it is loaded, or raise the error of its load."""
        key = index.version, index.shards[shard_id].bundle_digest
        if (future := self._futures.get(key)) and future.done():
            return self._futures.pop(key).result()
        if all(future.done() for future in self._futures.values()):
            future = self._futures[key] = Future()
            arguments = index, shard_id, future
            threading.Thread(target=self._load_model, args=arguments, daemon=True).start()
        return None

    def _load_model(self, index: ModelIndex, shard_id: int, future: Future[ShardModel]) -> None:
        try:
            future.set_result(load_shard_model(index, shard_id, self._store))
        except Exception as error:
            future.set_exception(error)
