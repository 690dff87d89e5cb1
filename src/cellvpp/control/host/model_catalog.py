"""The model versions that one node has in memory, loaded on demand and without blocking."""

from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import Any, Final, TypeVar
from weakref import WeakValueDictionary

from cellvpp.control.host.model_transfer import FileTransfers, JobRunner
from cellvpp.control.host.scheduler import Scheduler
from cellvpp.control.host.settings import NodeSettings
from cellvpp.control.shard_model import ShardModel, load_shard_model
from cellvpp.model.index import ModelIndex, load_index
from cellvpp.model.store import MissingObjectError
from cellvpp.protocol.model_change import FIRST_MODEL, ModelId

_RETENTION_S: Final = 30.0  # for which a part stays loaded after its last poll

_Part = TypeVar("_Part")

# A model, and one of its shards or None for its index.
PartKey = tuple[ModelId, int | None]


class ModelCatalog:
    """Each `poll_*` method returns None until the part has been fetched, if missing, and loaded."""

    def __init__(
        self,
        settings: NodeSettings,
        scheduler: Scheduler,
        transfers: FileTransfers,
        run_job: JobRunner,
    ) -> None:
        self._first_index = settings.topology.index
        self._store = settings.store
        self._node_id, self._node_count = settings.node_id, len(settings.nodes)
        self._scheduler = scheduler
        self._transfers = transfers
        self._run_job = run_job
        self._parts: dict[PartKey, Future[Any]] = {}
        self._polled_s: dict[PartKey, float] = {}
        # A file that several versions have is loaded once.
        self._parts_by_digest = WeakValueDictionary[str, Future[Any]]()
        self.decided_s: dict[ModelId, int] = {}  # see `ModelNotice`

    def poll_index(self, model: ModelId) -> ModelIndex | None:
        if model == FIRST_MODEL:
            return self._first_index
        return self._poll_part(
            (model, None), model.digest, lambda: load_index(self._store, model.digest)
        )

    def poll_shard(self, model: ModelId, shard_id: int) -> ShardModel | None:
        if (index := self.poll_index(model)) is None:
            return None
        return self._poll_part(
            (model, shard_id),
            index.shards[shard_id].bundle_digest,
            lambda: load_shard_model(index, shard_id, self._store),
        )

    def has_started_load(self, model: ModelId, shard_id: int) -> bool:
        return (model, shard_id) in self._parts

    @property
    def is_loading(self) -> bool:
        return not all(part.done() for part in self._parts.values())

    def get_shard(self, model: ModelId, shard_id: int) -> ShardModel:
        """Return a shard that `poll_shard` has just returned."""
        shard: ShardModel = self._parts[model, shard_id].result()
        return shard

    def poll_files(self, model: ModelId) -> list[str] | None:
        """Fetch every file of `model`, for any shard, and return the digests that are missing."""
        if (index := self.poll_index(model)) is None:
            return None
        digests = index.list_digests()
        # The nodes of one host share a store, so each starts at another file.
        start = self._node_id * len(digests) // self._node_count % len(digests)
        missing = [each for each in digests[start:] + digests[:start] if each not in self._store]
        self._transfers.poll_files(missing)
        return missing

    def find_error(self, model: ModelId) -> str | None:
        """Return why an intact file of `model` could not be loaded, if one could not."""
        error = self.find_exception(model)
        return (str(error) or type(error).__name__) if error else None

    def find_exception(self, model: ModelId) -> BaseException | None:
        for (part_model, _), part in self._parts.items():
            error = part.exception() if part_model == model and part.done() else None
            if error and not isinstance(error, MissingObjectError):
                return error
        return None

    def wait_for_loads(self) -> None:
        """Block until the loads that have started are done. Only a starting node may do so."""
        wait(self._parts.values())

    def discard_unused(self) -> None:
        self._transfers.discard_abandoned()
        for key, polled_s in list(self._polled_s.items()):
            if self._scheduler.now_s > polled_s + _RETENTION_S:
                del self._parts[key], self._polled_s[key]

    def _poll_part(self, key: PartKey, digest: str, load: Callable[[], _Part]) -> _Part | None:
        self._polled_s[key] = self._scheduler.now_s
        if key not in self._parts:
            self._parts[key] = self._parts_by_digest.get(digest) or self._run_job(load)
        part: Future[_Part] = self._parts[key]
        if not part.done():
            return None
        if isinstance(part.exception(), MissingObjectError) and self._transfers.poll_file(digest):
            part = self._parts[key] = self._run_job(load)
        if not part.done() or part.exception():
            return None
        self._parts_by_digest[digest] = part
        return part.result()
