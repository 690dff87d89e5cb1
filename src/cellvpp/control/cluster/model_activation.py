"""Keeps a node's replicas on the newest model that has been activated anywhere.

    head on an older model -> stop it -> commit ActivateModel -> new term -> new head
    head of an unchanged shard -> commit RenumberModel -> the same head

A new head starts as after a failover, from the remapped state. The same steps bring forward a group
that was cut off during a change, or that has lost its entries since.
"""

import itertools
import random
from collections.abc import Callable
from typing import Final

import numpy as np

from cellvpp.codec import ENCODER
from cellvpp.consensus.host import ReplicaHost
from cellvpp.control.cell.head import CellHead
from cellvpp.control.cell.state import CellState
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.feeder.head import FeederHead
from cellvpp.control.feeder.model_ledger import derive_grant_ledger, merge_grant_ledgers
from cellvpp.control.feeder.state import FeederState
from cellvpp.control.host.model_catalog import ModelCatalog
from cellvpp.control.host.outbox import Outbox
from cellvpp.control.host.replica import RoleReplica
from cellvpp.control.host.scheduler import Scheduler
from cellvpp.control.limits.identity import describe_lost_derate, list_replaced_feeders
from cellvpp.control.model_change.assumed_arrivals import assume_arrivals
from cellvpp.control.model_change.feeder_moves import count_feeder_moves
from cellvpp.envelopes.safety.grants import LEASED_ROW_COUNT
from cellvpp.errors import InputError
from cellvpp.grid.ids import GridIds
from cellvpp.leases.image import (
    decode_image,
    encode_image,
)
from cellvpp.model.index import ModelIndex
from cellvpp.model.renumbering import is_shard_unchanged
from cellvpp.model.topology import DISPATCHER_GROUP, get_role, get_shard_id
from cellvpp.protocol.entries import ActivateModel, ModelState, RenumberModel
from cellvpp.protocol.messages import (
    ActivationMessage,
    GrantQuery,
    InheritedGrants,
    ModelLoaded,
    ModelNotice,
    ModelQuery,
)
from cellvpp.protocol.model_change import FIRST_MODEL, NO_MOVED_HOMES, ModelId, MovedHomes
from cellvpp.protocol.model_frames import ModelOffer, ModelStatus

_IDLE_REVIEW_PERIOD_S: Final = 1.0
_BUSY_REVIEW_PERIOD_S: Final = 0.05
# A gateway that has been silent for this long is down, and so no longer delays a change.
_GATEWAY_TIMEOUT_S: Final = 60.0


class ModelActivator:
    """Also loads each replica's models in advance, so that a takeover does not wait for them.

    Every node stores the files of every shard, so that they outlive all of a shard's replicas.
    """

    def __init__(
        self,
        catalog: ModelCatalog,
        replicas: ReplicaHost,
        role_replicas: dict[int, RoleReplica],
        scheduler: Scheduler,
        outbox: Outbox,
        on_index: Callable[[ModelIndex], None],
    ) -> None:
        self._catalog = catalog
        self._replicas = replicas
        self._role_replicas = role_replicas
        self._scheduler = scheduler
        self._outbox = outbox
        self._on_index = on_index
        self._next_review_s = self._next_notice_s = float("-inf")
        self._notice_numbers = itertools.count(outbox.node_id + 1)
        self._proposals: dict[int, tuple[int, int]] = {}  # by group: the term and the version
        self._renumberings: dict[int, tuple[int, ModelId]] = {}  # by group, with the term
        self._inherited_grants: dict[int, InheritedGrants] = {}  # by feeder group, until a review
        self._gateway_statuses: dict[int, tuple[ModelStatus, float]] = {}  # with the arrival time
        self._proposed, self._proposed_s = FIRST_MODEL, float("-inf")
        self._adopted = FIRST_MODEL
        self.newest = FIRST_MODEL
        self.unready_groups: list[int] = []  # whose newest model is not loaded yet

    def handle_message(self, message: ActivationMessage) -> None:
        if isinstance(message, ModelQuery):
            self._answer_query(message.model, message.change_id)
            return
        if isinstance(message, ModelNotice) and message.decided_s is not None:
            self._catalog.decided_s.setdefault(message.model, message.decided_s)
        if message.model.version > self.newest.version:
            self.newest = message.model
            self.request_review()
        if isinstance(message, GrantQuery):
            self._send_inherited_grants(message.cell_group)
        elif isinstance(message, InheritedGrants):
            self._inherited_grants[message.feeder_group] = message
            self.request_review()

    def answer_gateway(self, gateway_id: int, status: ModelStatus, now_s: float) -> ModelOffer:
        self._gateway_statuses[gateway_id] = status, now_s
        return ModelOffer(self.newest, self._proposed, now_s - self._proposed_s)

    def load_stored_models(self) -> None:
        """Block a starting node until it has loaded the index, and then the shards, on its disk."""
        for _ in range(2):
            self._update_newest()
            # The nodes of one host share derived tables, so each builds them in another order.
            groups = list(self._role_replicas)
            random.Random(self._outbox.node_id).shuffle(groups)
            for group in groups:
                self.poll_group(self.newest, group)
            self._catalog.wait_for_loads()

    def may_start_head(self, group: int, model: ModelId) -> bool:
        return model.version >= self.newest.version and self.poll_group(model, group)

    def request_review(self) -> None:
        self._next_review_s = float("-inf")
        self._scheduler.call_at(self._scheduler.now_s, None, lambda: None)

    def review_replicas(self) -> None:
        """Take each replica's next step. Call this before each `advance`, outside any `apply`."""
        now_s = self._scheduler.now_s
        if now_s < self._next_review_s:
            return
        self._update_newest()
        self.unready_groups = [
            group for group in self._role_replicas if not self.poll_group(self.newest, group)
        ]
        if error := self._catalog.find_exception(self.newest):
            if isinstance(error, MemoryError | OSError):  # no bad input: a restart may succeed
                raise error
            raise InputError(f"cannot load model version {self.newest.version}: {error}")
        is_busy = bool(self.unready_groups) or self._adopted != self.newest
        for group, replica in self._role_replicas.items():
            if replica.term is not None:
                self._review_leader(group, replica, replica.term)
                is_busy |= replica.head is None
        self._inherited_grants.clear()
        self._update_loaded_models()
        self._next_review_s = now_s + (_BUSY_REVIEW_PERIOD_S if is_busy else _IDLE_REVIEW_PERIOD_S)
        if is_busy:
            self._scheduler.call_at(self._next_review_s, None, lambda: None)

    def poll_group(self, model: ModelId, group: int) -> bool:
        """Return whether this node has all of `model` that a head of `group` needs."""
        if group != DISPATCHER_GROUP:
            return self._catalog.poll_shard(model, get_shard_id(group)) is not None
        return self._catalog.poll_index(model) is not None

    def _update_newest(self) -> None:
        models = [self.newest]
        for replica in self._role_replicas.values():
            state = replica.state
            models.append(state.model.active)
            if isinstance(state, DispatcherState) and state.change and state.change.is_decided:
                models.append(state.change.model)
        if max(models) != self.newest:
            self.newest = max(models)
            self._outbox.broadcast(ModelNotice(self.newest))
        elif self.newest != FIRST_MODEL and self._scheduler.now_s >= self._next_notice_s:
            self._next_notice_s = self._scheduler.now_s + _IDLE_REVIEW_PERIOD_S
            node_ids = sorted(self._outbox.node_ids)
            node_id = node_ids[next(self._notice_numbers) % len(node_ids)]
            notice = ModelNotice(self.newest, self._catalog.decided_s.get(self.newest))
            self._outbox.send_to_node(node_id, notice)
        index = self._catalog.poll_index(self.newest)
        if index and self._adopted != self.newest:
            self._adopted = self.newest
            self._on_index(index)

    def _update_loaded_models(self) -> None:
        for group, replica in self._role_replicas.items():
            self._replicas.raise_lease_expiry(replica.state.model.old_lease_s)
            if pending := replica.state.model.pending:
                self.poll_group(pending.model, group)
                self._cover_leases(pending.model)
        self._replicas.peers.announce_groups_without_model(self._poll_model_files())
        self._catalog.discard_unused()

    def _poll_model_files(self) -> frozenset[int]:
        """Return the groups for which this node lacks a file, or has yet to load one."""
        index, missing = (
            self._catalog.poll_index(self.newest),
            self._catalog.poll_files(self.newest),
        )
        groups = set(self.unready_groups)
        if index is None or missing is None:
            return frozenset({DISPATCHER_GROUP, *groups})
        if index.directory_digest in missing:
            groups.add(DISPATCHER_GROUP)
        for shard in index.shards:
            if shard.bundle_digest in missing:
                groups |= {shard.feeder_group, shard.cell_group}
        return frozenset(groups)

    def _cover_leases(self, model: ModelId) -> None:
        """`model` can activate while this node is cut off, so a recovery must cover its leases."""
        if index := self._catalog.poll_index(model):
            self._replicas.raise_lease_expiry(index.timing.lease_expiry_s)

    def _answer_query(self, model: ModelId, change_id: int) -> None:
        self._cover_leases(model)
        self._proposed, self._proposed_s = model, self._scheduler.now_s
        groups = [
            group
            for group, replica in self._role_replicas.items()
            # Arrivals from an aborted change to the same model must not reach its activation.
            if self.poll_group(model, group) and not _get_arrivals(replica.state.model, model)
        ]
        unready_gateways = [
            gateway_id
            for gateway_id, (status, received_s) in self._gateway_statuses.items()
            if status.ready_digest != model.digest
            and self._scheduler.now_s < received_s + _GATEWAY_TIMEOUT_S
        ]
        derated_ids, unready_groups = self._review_derates(model, change_id)
        groups = [group for group in groups if group not in unready_groups]
        error = describe_lost_derate(min(derated_ids)) if derated_ids else None
        if load_error := self._catalog.find_error(model):
            error = f"node {self._outbox.node_id} cannot load it: {load_error}"
        self._outbox.send_to_head(
            ModelLoaded(
                DISPATCHER_GROUP,
                self._outbox.node_id,
                model,
                groups if self._catalog.poll_files(model) == [] else [],
                error,
                unready_gateways,
                model_version=self.newest.version,
            )
        )

    def _review_derates(self, model: ModelId, change_id: int) -> tuple[list[int], set[int]]:
        """Return the feeders whose derates `model` would lose, and the groups that may have one.

        A group has none only once it has logged its refusal, after which no head accepts one.
        """
        active, index = self._catalog.poll_index(self.newest), self._catalog.poll_index(model)
        groups = {group for group in self._role_replicas if get_role(group) == "feeder"}
        if not (active and index and index.previous_digest == active.digest):
            return [], groups
        replaced_ids, derated_ids = list_replaced_feeders(active, index), []
        for group in sorted(groups):
            replica = self._role_replicas[group]
            state, ids = replica.state, np.asarray(active.shards[get_shard_id(group)].feeders)
            if not (is_replaced := np.isin(ids, replaced_ids)).any():
                groups.remove(group)
            elif isinstance(state, FeederState) and state.model.active == self.newest:
                lost_ids = ids[is_replaced & (state.rating_factor < 1)].tolist()
                if replica.term is not None:  # a follower may not have applied the newest derate
                    derated_ids += lost_ids
                pending = state.model.pending
                if pending and pending.change_id == change_id and not lost_ids:
                    groups.remove(group)
                elif isinstance(replica.head, FeederHead) and not lost_ids:
                    replica.head.refuse_derates(change_id, model, is_replaced)
        return derated_ids, groups

    def _review_leader(self, group: int, replica: RoleReplica, term: int) -> None:
        active = replica.state.model.active
        proposal_term, proposed_version = self._proposals.get(group, (0, 0))
        if proposal_term == term:
            if active.version == proposed_version:
                self._send_inherited_grants(group)
                self._replicas.start_next_term(group)
        elif active.version < self.newest.version:
            if self._try_renumber_model(group, replica, term):
                return
            replica.stop_head()
            if entry := self._create_entry(group, replica.state.model):
                self._replicas.propose(group, ENCODER.encode(entry))
                self._proposals[group] = term, entry.model.version
        else:
            replica.start_head()

    def _try_renumber_model(self, group: int, replica: RoleReplica, term: int) -> bool:
        """Return whether the head of `group` is running, and may continue in the newest model."""
        head, model, index = replica.head, self.newest, self._catalog.poll_index(self.newest)
        if not (index and isinstance(head, CellHead | FeederHead)):
            return False
        if not is_shard_unchanged(head.context.topology.index, index, get_shard_id(group)):
            return False

        def adopt_index() -> None:
            if not head.try_adopt_index(index):
                replica.stop_head()
                self._proposals[group] = term, model.version
                self.request_review()

        if self._renumberings.get(group) != (term, model):
            self._renumberings[group] = term, model
            head.context.commit(RenumberModel(model), adopt_index)
        return True

    def _create_entry(self, group: int, state: ModelState) -> ActivateModel | None:
        """Return None while a model is missing, or a feeder group waits for its cell group."""
        old, new = self._catalog.poll_index(state.active), self._catalog.poll_index(self.newest)
        if old is None or new is None:
            return None
        arrivals, assumed_charges, grant_ledger = NO_MOVED_HOMES, None, b""
        if get_role(group) == "cell":
            if reserved := _get_arrivals(state, self.newest):
                arrivals = reserved
            elif model := self._catalog.poll_shard(self.newest, get_shard_id(group)):
                arrivals, assumed_charges = assume_arrivals(old, new, model)
            else:
                return None
        elif isinstance(feeder_state := self._role_replicas[group].state, FeederState):
            message = self._inherited_grants.get(group)
            if message is None or message.model != self.newest:
                cell_group = new.shards[get_shard_id(group)].cell_group
                if (node_id := self._outbox.get_head(cell_group)) is not None:
                    self._outbox.send_to_node(node_id, GrantQuery(self.newest, cell_group))
                return None
            shard = new.shards[get_shard_id(group)]
            derived = decode_image(message.ledger, (LEASED_ROW_COUNT, len(shard.cells)))
            image = merge_grant_ledgers(feeder_state.ledger, derived, old, new, shard.id)
            grant_ledger = encode_image(image)
        old_lease_s = 0.0 if old.timing == new.timing else old.timing.lease_expiry_s
        ids = _get_ids(old, group), _get_ids(new, group)
        moves = {} if get_role(group) == "feeder" else count_feeder_moves(old, new)
        return ActivateModel(
            self.newest,
            *ids,
            old_lease_s,
            arrivals,
            grant_ledger,
            LEASED_ROW_COUNT,
            assumed_charges,
            tuple(moves),
        )

    def _send_inherited_grants(self, group: int) -> None:
        """A cell without a grant raises no charge, so any committed image of the model will do."""
        state = self._role_replicas[group].state if group in self._role_replicas else None
        if not isinstance(state, CellState) or state.model.active != self.newest:
            return
        model = self._catalog.poll_shard(self.newest, get_shard_id(group))
        if model and (node_id := self._outbox.get_head(model.shard.feeder_group)) is not None:
            ledger = encode_image(derive_grant_ledger(model, state.ledger))
            message = InheritedGrants(self.newest, model.shard.feeder_group, ledger)
            self._outbox.send_to_node(node_id, message)


def _get_arrivals(state: ModelState, model: ModelId) -> MovedHomes | None:
    """Return the charges that a cell group has reserved for `model`, if it is ready for it."""
    return state.pending.arrivals if state.pending and state.pending.model == model else None


def _get_ids(index: ModelIndex, group: int) -> GridIds:
    if group == DISPATCHER_GROUP:
        return index.ids
    shard = index.shards[get_shard_id(group)]
    return GridIds(shard.feeders, shard.cells, shard.homes)
