"""Builds shard models off the event loop. A three-phase cell alone outlasts the failure timeout."""

import threading
from concurrent.futures import Future

from cellvpp.control.host.settings import NodeSettings
from cellvpp.control.shard_model import ShardModel, build_shard_model
from cellvpp.model.topology import Shard


class ModelBuilder:
    """Runs one build at a time, on a daemon thread so that it never delays the process's exit."""

    def __init__(self, settings: NodeSettings) -> None:
        self._settings = settings
        self._futures: dict[int, Future[ShardModel]] = {}

    def poll_model(self, shard: Shard) -> ShardModel | None:
        """Return the model of `shard` once it is built, or raise the error of its build."""
        if (future := self._futures.get(shard.id)) and future.done():
            return self._futures.pop(shard.id).result()
        if all(future.done() for future in self._futures.values()):
            future = self._futures[shard.id] = Future()
            threading.Thread(target=self._build_model, args=(shard, future), daemon=True).start()
        return None

    def _build_model(self, shard: Shard, future: Future[ShardModel]) -> None:
        settings = self._settings
        try:
            future.set_result(build_shard_model(shard, settings.grid_source, settings.planning))
        except Exception as error:
            future.set_exception(error)
