"""A cell head's part in a model change.

    idle --PrepareModel--> preparing --PrepareModel with arrivals--> ready --ActivateModel
      ^-------------------- AbortModel ------------------------------'

From the first entry on, every round of every head is capped to fit the next model too.
"""

from collections.abc import Callable, Generator

import numpy as np
from msgspec.structs import replace

from cellvpp.control.cell.state import CellState
from cellvpp.control.host.coalescing_task import CoalescingTask
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.control.host.shedding import Priority
from cellvpp.control.limits.identity import list_replaced_feeders
from cellvpp.control.limits.ranges import Ranges
from cellvpp.control.limits.transition import LimitTransition, ShardHomes
from cellvpp.control.model_change.next_bounds import Observation
from cellvpp.control.model_change.next_model import Assessment, Neighbours, NextModel
from cellvpp.control.shard_model import ShardModel
from cellvpp.leases.image import is_empty
from cellvpp.leases.transition import Caps
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.numerics.arrays import EXPORT, BoolArray, Int64Array, UInt8Array
from cellvpp.protocol.entries import AbortModel, LimitTable, PrepareModel
from cellvpp.protocol.gateway_frames import OFFLINE
from cellvpp.protocol.messages import AbortCommand, PrepareCommand, ShardProgress
from cellvpp.protocol.model_change import NO_MOVED_HOMES, MovedHomes


class ModelPreparation:
    """Logs the dispatcher's commands, caps the rounds, and reports the shard's progress."""

    def __init__(self, context: HeadContext, state: CellState, model: ShardModel) -> None:
        self._context = context
        self._state = state
        self._model = model
        # By change id, for the pending change at most:
        self._commands: dict[int, PrepareCommand] = {}
        self._next_models: dict[int, NextModel] = {}
        self._limit_transitions: dict[int, LimitTransition] = {}
        self._assessments: dict[int, Assessment] = {}
        self._fitted_tables: dict[int, LimitTable] = {}
        self._screening = CoalescingTask(context, self._screen_old_defaults, Priority.REPLANNING)

    def handle_command(self, command: PrepareCommand | AbortCommand) -> None:
        pending = self._state.model.pending
        pending_id = pending.change_id if pending else 0
        if isinstance(command, AbortCommand):
            if command.change_id == pending_id:
                self._context.commit(AbortModel(pending_id), lambda: None)
        elif command.change_id == pending_id:
            self._commands = {pending_id: command}
            self.send_progress()
        elif command.change_id > max([pending_id, *self._commands]):
            self._commands = {command.change_id: command}
            entry = PrepareModel(
                command.change_id,
                command.model,
                command.are_removed_homes_disconnected,
                command.rating_factor,
            )
            self._context.commit(entry, self.send_progress)

    def cap_round(
        self,
        desired: Caps,
        status: UInt8Array,
        observation: Observation,
        describe_homes: Callable[[], ShardHomes],
    ) -> Generator[None, None, Caps]:
        """Return what the next round may aim for. No other round may be uncommitted."""
        pending, image = self._state.model.pending, self._state.ledger
        if pending is None or is_empty(image) or image.defaults is None:
            self._next_models.clear()
            self._limit_transitions.clear()
            return desired
        if (next_model := self._poll_next_model(pending)) is None:
            self.send_progress()
            return Caps(*map(np.minimum, desired, (image.defaults, image.limits)))  # nothing grows
        neighbours = self._get_neighbours(pending)
        transition, table = self._limit_transitions[pending.change_id], self._state.limit_table
        desired, fits_limits = yield from transition.cap_entering_homes(
            table.limits, desired, describe_homes(), neighbours.departures
        )
        if fits_limits:
            self._fitted_tables = {pending.change_id: table}
        assessment = yield from next_model.assess_charges(
            image,
            desired,
            status != OFFLINE,
            neighbours,
            observation,
            pending,
        )
        self._assessments = {pending.change_id: assessment}
        if next_model.old_defaults.has_request:
            self._screening.request()
        if assessment.is_ready and fits_limits and pending.arrivals is None:
            entry = replace(pending, arrivals=neighbours.departures)
            self._context.commit(entry, self.send_progress)
        elif arrivals := self._lower_arrivals(pending):
            self._context.commit(replace(pending, arrivals=arrivals), self.send_progress)
        else:
            self.send_progress()
        return Caps(*map(np.minimum, desired, assessment.caps))

    def cap_next_parts(
        self, desired: Caps, describe_homes: Callable[[], ShardHomes]
    ) -> Generator[None, None, Caps]:
        """Return `desired`, which the limits have capped, inside their parts in the next model."""
        pending = self._state.model.pending
        if pending and (transition := self._limit_transitions.get(pending.change_id)):
            return (yield from transition.cap_kept_homes(desired, describe_homes()))
        return desired

    def list_next_homes(self) -> dict[int, Ranges]:
        """Return the homes under each limit in the next model, once that model is loaded."""
        pending = self._state.model.pending
        transition = self._limit_transitions.get(pending.change_id) if pending else None
        return transition.list_next_homes() if transition else {}

    def mark_generator_homes(self, homes: Int64Array) -> BoolArray:
        """Mark the `homes` that have a generator in the active model, or in the next if loaded."""
        has_generator = self._model.register.installed_w[EXPORT, homes] > 0
        pending = self._state.model.pending
        if pending and (next_model := self._next_models.get(pending.change_id)):
            has_generator |= next_model.gains_generator[homes]
        return np.asarray(has_generator)

    def _screen_old_defaults(self) -> Task:
        for next_model in list(self._next_models.values()):
            if next_model.old_defaults.has_request:
                yield from next_model.old_defaults.screen_request()
        self._screening.finish()

    def _get_neighbours(self, pending: PrepareModel) -> Neighbours:
        """Once the shard is ready, it reserves the logged arrivals, which activation charges."""
        if command := self._commands.get(pending.change_id):
            departures = pending.arrivals or command.departures
            return Neighbours(departures, command.requested_defaults, command.rating_factor)
        return Neighbours(pending.arrivals or NO_MOVED_HOMES, NO_MOVED_HOMES, pending.rating_factor)

    def _lower_arrivals(self, pending: PrepareModel) -> MovedHomes | None:
        """Return the logged arrivals with the lower defaults that their shards have since reported.

        The default of a home that leaves can only fall, so every report is an upper bound.
        """
        logged, command = pending.arrivals, self._commands.get(pending.change_id)
        if logged is None or command is None:
            return None
        reported, default_w = command.departures, logged.defaults_w.copy()
        _, indices, reported_indices = np.intersect1d(logged.ids, reported.ids, return_indices=True)
        default_w[:, indices] = np.minimum(
            default_w[:, indices], reported.defaults_w[:, reported_indices]
        )
        is_lower = (default_w < logged.defaults_w).any()
        return logged._replace(defaults_w=default_w) if is_lower else None

    def _find_fitted_version(self, pending: PrepareModel) -> int:
        """Return the version of the newest limit table whose next parts the charges fit.

        If every new limit awaited a round, frequent ones would delay the change without end.
        """
        fitted, table = self._fitted_tables.get(pending.change_id), self._state.limit_table
        transition = self._limit_transitions.get(pending.change_id)
        if fitted is None or transition is None:
            return 0
        is_fitting = all(
            version in fitted.limits or transition.is_unaffected(version, limit)
            for version, limit in table.limits.items()
        )
        return table.version if is_fitting else fitted.version

    def _is_losing_derate(self, pending: PrepareModel) -> bool:
        """A new feeder head can accept such a derate before it has learned of the change."""
        is_derated = self._get_neighbours(pending).rating_factor < 1
        if not is_derated.any():
            return False
        if (index := self._context.catalog.poll_index(pending.model)) is None:
            return True
        ids = np.asarray(self._model.shard.feeders)[is_derated]
        return bool(np.isin(ids, list_replaced_feeders(self._context.topology.index, index)).any())

    def _poll_next_model(self, pending: PrepareModel) -> NextModel | None:
        catalog = self._context.catalog
        if (
            pending.change_id not in self._next_models
            and (index := catalog.poll_index(pending.model))
            and (model := catalog.poll_shard(pending.model, self._model.shard.id))
        ):
            next_model = NextModel(self._model, model, self._context.topology.index, index)
            self._next_models = {pending.change_id: next_model}
            transition = LimitTransition(
                self._context.topology.index, index, self._model.shard, next_model.gains_generator
            )
            self._limit_transitions = {pending.change_id: transition}
        return self._next_models.get(pending.change_id)

    def send_progress(self) -> None:
        if pending := self._state.model.pending:
            next_model = self._poll_next_model(pending)
            assessment = self._assessments.get(pending.change_id)
            self._context.send_to_head(
                ShardProgress(
                    DISPATCHER_GROUP,
                    self._model.shard.id,
                    pending.change_id,
                    pending.arrivals is not None and not self._is_losing_derate(pending),
                    assessment.departures if assessment else NO_MOVED_HOMES,
                    next_model.requested_defaults if next_model else NO_MOVED_HOMES,
                    assessment.blocking_home_count if assessment else 0,
                    assessment.blocking_homes if assessment else [],
                    self._find_fitted_version(pending),
                )
            )
