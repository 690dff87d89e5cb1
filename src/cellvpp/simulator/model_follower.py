"""Lets a fleet process's true network and homes follow the cluster's model."""

import asyncio
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Final

from cellvpp.control.host.model_transfer import FileTransfers
from cellvpp.control.host.outbox import Outbox
from cellvpp.control.host.scheduler import Scheduler
from cellvpp.model.index import load_index
from cellvpp.model.store import ModelStore
from cellvpp.protocol.messages import FileRequest
from cellvpp.protocol.model_change import FIRST_MODEL, ModelId
from cellvpp.protocol.model_frames import FileFrame, ModelOffer, ModelStatus, NodeModelFrame
from cellvpp.runtime.clock import read_monotonic_s
from cellvpp.runtime.process.tuning import release_frozen_memory
from cellvpp.runtime.transport.handshake import Peer
from cellvpp.runtime.transport.transport import Transport
from cellvpp.simulator.fleet.fleet import Fleet

_STATUS_INTERVAL_S: Final = 1.0
_RELEASE_DELAY_S: Final = 10.0  # the new heads first renew their leases
_POLL_INTERVAL_S: Final = 0.1
_PROPOSAL_TIMEOUT_S: Final = 60.0  # a change that no dispatcher has pursued for this long is over
_NO_NODE: Final = -1


class ModelFollower:
    """Builds each proposed version in advance. It becomes true once it is the active one."""

    def __init__(self, fleet: Fleet, store: ModelStore, transport: Transport) -> None:
        self._fleet, self._store, self._transport = fleet, store, transport
        self._scheduler = Scheduler(read_monotonic_s())
        self._outbox = Outbox(_NO_NODE, (), lambda _: None, lambda _: ())
        run_job = ThreadPoolExecutor(1, "model").submit
        self._transfers = FileTransfers(store, self._scheduler, self._outbox, run_job)
        self._active = self._proposed = FIRST_MODEL
        self._proposed_s = float("-inf")

    def handle_frame(self, node_id: int, frame: NodeModelFrame) -> None:
        now_s = self._scheduler.now_s = read_monotonic_s()
        if isinstance(frame, ModelOffer):
            self._active = max(self._active, frame.active)
            self._fleet.active_digest = self._active.digest
            if now_s - frame.proposal_age_s > self._proposed_s:
                self._proposed, self._proposed_s = frame.proposed, now_s - frame.proposal_age_s
        else:
            self._transfers.handle_message(node_id, frame.message)
            self._send_requests()

    async def send_statuses(self) -> None:
        while True:
            for peer in self._transport.list_peers():
                self.send_status(peer)
            await asyncio.sleep(_STATUS_INTERVAL_S)

    def send_status(self, peer: Peer) -> None:
        """The node answers with a `ModelOffer`."""
        status = ModelStatus((self._fleet.successor or self._fleet).index.digest)
        self._transport.send_messages(peer, [status])

    async def follow_model(self, switch_model: Callable[[], None]) -> None:
        fleet = self._fleet
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            model = self._choose_successor()
            if not (model and fleet.successor and fleet.successor.index.digest == model.digest):
                fleet.successor = None  # frees its memory before the next one is built
                fleet.successor = await self._build_successor(model) if model else None
            elif model == self._active:
                switch_model()

    async def free_replaced_models(self) -> None:
        """The homes of a replaced model are a reference cycle, which the collector leaves."""
        index = self._fleet.index
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            if index is not self._fleet.index:
                index = self._fleet.index
                await asyncio.sleep(_RELEASE_DELAY_S)
                release_frozen_memory()

    def _choose_successor(self) -> ModelId | None:
        index = self._fleet.index
        is_other = self._active.digest not in (FIRST_MODEL.digest, index.digest)
        if is_other and self._active.version >= index.version:
            return self._active
        is_open = read_monotonic_s() < self._proposed_s + _PROPOSAL_TIMEOUT_S
        return self._proposed if is_open and self._proposed.version > index.version else None

    async def _build_successor(self, model: ModelId) -> Fleet | None:
        if not await self._fetch_files(model, [model.digest]):
            return None
        fleet, index = self._fleet, load_index(self._store, model.digest)
        digests = [index.shards[shard_id].bundle_digest for shard_id in fleet.simulations]
        if not await self._fetch_files(model, [index.directory_digest, *digests]):
            return None
        return await asyncio.to_thread(fleet.build_successor, index, read_monotonic_s())

    async def _fetch_files(self, model: ModelId, digests: Iterable[str]) -> bool:
        """Return True once the store has every file, or False if `model` is no longer needed."""
        missing = [digest for digest in digests if digest not in self._store]
        while missing and self._choose_successor() == model:
            self._scheduler.now_s = read_monotonic_s()
            self._outbox.node_ids = [peer.id for peer in self._transport.list_peers()]
            missing = [digest for digest in missing if not self._transfers.poll_file(digest)]
            self._transfers.discard_abandoned()
            self._send_requests()
            await asyncio.sleep(_POLL_INTERVAL_S)
        return not missing

    def _send_requests(self) -> None:
        for node_id, requests in self._outbox.node_messages.items():
            frames = [FileFrame(each) for each in requests if isinstance(each, FileRequest)]
            self._transport.send_messages(Peer("node", node_id), frames)
        self._outbox.clear()
