"""The dispatcher's part in a model change. It logs each stage, so a new head continues.

    distributing -> preparing -> [prepared] -> activating -> active
          '-------------'------------'--> aborted

`activating` is the commit point: every head that learns of it activates the model by itself. A
shard is prepared once its charges fit the model, and its gateways have loaded it.
"""

import itertools
from collections.abc import Callable, Iterable
from typing import Final

import numpy as np
from msgspec.structs import replace

from cellvpp import counters
from cellvpp.consensus.storage import HighWaterMarks
from cellvpp.control.dispatcher.plant_market import PlantMarket
from cellvpp.control.dispatcher.regions import find_split_resource, mark_members
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.host.context import HeadContext, Respond
from cellvpp.control.limits.identity import find_ambiguous_limit
from cellvpp.grid.ids import ABSENT
from cellvpp.model.index import ModelIndex, save_index
from cellvpp.model.renumbering import compute_first_ids, renumber_index
from cellvpp.protocol.entries import ModelChange
from cellvpp.protocol.messages import (
    AbortCommand,
    ModelLoaded,
    ModelNotice,
    ModelQuery,
    PendingChange,
    PrepareCommand,
    ShardProgress,
)
from cellvpp.protocol.model_change import (
    MAX_NAMED_HOME_COUNT,
    NO_MOVED_HOMES,
    ChangeOptions,
    ChangeView,
    ModelId,
    ModelView,
    MovedHomes,
)
from cellvpp.protocol.requests import ApplyModel, DecideChange, ModelRequest, Refusal

_POLL_PERIOD_S: Final = 0.25
_UNREADY_VALIDITY_S: Final = 2.0  # of a node's word that a gateway lacks the model, or of an error
DISTRIBUTION_TIMEOUT_S: Final = 120.0
# Enough for the old leases to expire after each of two failovers, and for new defaults to settle.
_PREPARATION_LEASE_COUNT: Final = 4


class ChangeCoordinator:
    """Runs one change at a time, and has at most one of its entries uncommitted."""

    def __init__(
        self,
        context: HeadContext,
        state: DispatcherState,
        market: PlantMarket,
        has_blocks: Callable[[str], bool],
    ) -> None:
        """`has_blocks` says whether a resource's schedule has a block that has not ended."""
        self._has_blocks = has_blocks
        self._context = context
        self._state = state
        self._market = market
        newest_id = max(
            counters.compute_first_version(context.epoch), *state.change_ids.values(), 0
        )
        self._change_ids = itertools.count(newest_id + 1)
        self._max_change_id = max(counters.compute_first_version(context.epoch + 1), newest_id)
        self._is_committing = self._is_polling = False
        self._stage_started_s = context.now_s
        self._ready_since: tuple[float, int] | None = None  # with the last reported sequence
        # The time of the newest target or entry of the change, and that target's sequence.
        self._last_activity = context.now_s, state.last_sequence
        self._loaded_groups: dict[int, list[int]] = {}  # by node
        self._progress: dict[int, ShardProgress] = {}  # by shard
        self._unready_until_s: dict[int, float] = {}  # by gateway
        self._node_error: tuple[str | None, float] = None, -np.inf  # the newest, with its expiry
        self._poll_change()
        self._poll_lost_versions()

    def handle_request(self, request: ModelRequest, respond: Respond) -> None:
        """A write that arrives during a commit is dropped, and its router sends it again."""
        match request:
            case ApplyModel() | DecideChange() if self._is_committing:
                pass
            case ApplyModel():
                self._start_change(request, respond)
            case DecideChange():
                self._decide_change(request, respond)
            case _:
                respond(self._describe_model())

    def handle_loaded(self, message: ModelLoaded) -> None:
        change = self._state.change
        if change is None or change.model != message.model:
            return
        until_s = self._context.now_s + _UNREADY_VALIDITY_S
        self._unready_until_s |= dict.fromkeys(message.unready_gateways, until_s)
        if message.error:
            self._node_error = message.error, until_s
        if change.stage == "distributing":
            self._loaded_groups[message.node] = [] if message.error else message.groups
            if message.error:
                self._abort_change(change, message.error)

    def handle_progress(self, progress: ShardProgress | PendingChange) -> None:
        context, change = self._context, self._state.change
        if change and change.id == progress.change_id and change.stage != "aborted":
            if isinstance(progress, ShardProgress):
                self._progress[progress.shard] = progress
        elif progress.change_id <= self._max_change_id:  # otherwise this head is deposed
            shard = context.topology.shards[progress.shard]
            group = shard.cell_group if isinstance(progress, ShardProgress) else shard.feeder_group
            context.send_to_head(AbortCommand(group, progress.change_id))

    def handle_gateway_version(self, version: int) -> None:
        """Only an activated version is polled, so a gateway that has it shows a lost decision."""
        change = find_change_before_loss(self._state, self._context.high_water.marks)
        if change and change.stage != "distributing" and version >= change.model.version:
            self._commit_change(replace(change, stage="activating"))

    def _start_change(self, request: ApplyModel, respond: Respond) -> None:
        change, active = self._state.change, self._context.topology.index
        known_id = self._state.change_ids.get(request.request_id)
        if request.digest == active.digest or (change and change.id == known_id):
            respond(self._describe_model())
        elif known_id is not None:
            message = f"request_id {request.request_id!r} belongs to change {known_id}"
            respond(Refusal("conflict", f"{message}, which has ended; use a new request_id"))
        elif change and change.is_open and change.model.digest != request.digest:
            message = f"change {change.id} to version {change.model.version} is {change.stage}"
            respond(Refusal("conflict", f"{message}; wait for it or abort it"))
        elif change and change.is_open and change.is_decided:
            respond(self._describe_model())
        elif change and change.is_open and _ends_hold(change, request.options):
            message = f"change {change.id} to version {change.model.version} is held"
            respond(Refusal("conflict", f"{message}; confirm it or abort it"))
        elif change and change.is_open and _can_join(change, request.options):
            change = replace(change, request_id=request.request_id, options=request.options)
            if change.stage == "prepared" and change.options.activation == "at_once":
                change = replace(change, stage="activating")
            self._commit_change(change, lambda: respond(self._describe_model()))
        elif change and change.stage == "prepared":
            message = f"change {change.id} was prepared with are_removed_homes_disconnected"
            respond(Refusal("conflict", f"{message}; confirm it or abort it"))
        elif active.version < self._context.high_water.marks.model_version:
            message = (
                f"version {active.version} is being renumbered after a recovery; wait for that"
            )
            respond(Refusal("conflict", message))
        else:
            model = ModelId(self._compute_next_version(), request.digest)
            change = self._create_change(request.request_id, model, request.options)
            self._commit_change(change, lambda: respond(self._describe_model()))

    def _compute_next_version(self) -> int:
        """An open change keeps its version, so that a repeated command compiles the same files."""
        context, change = self._context, self._state.change
        floor = counters.get_clock_floor(context.high_water.get_reformation(context.group).term)
        if change and change.is_open and not change.is_decided:
            floor = change.model.version
        return max(context.topology.index.version + 1, floor)

    def _create_change(
        self, request_id: str, model: ModelId, options: ChangeOptions
    ) -> ModelChange:
        self._loaded_groups, self._progress, self._ready_since = {}, {}, None
        return ModelChange(next(self._change_ids), request_id, model, options)

    def _poll_lost_versions(self) -> None:
        """After a recovery, activate the same model above every version that a gateway can have."""
        context, change = self._context, self._state.change
        context.call_later(context.timing.renewal_s, self._poll_lost_versions)
        active, version = context.topology.index, context.high_water.marks.model_version
        if active.version < version and not (self._is_committing or (change and change.is_open)):
            index = renumber_index(active, version, context.epoch)
            model = ModelId(version, save_index(context.settings.store, index))
            options = ChangeOptions("at_once")
            self._commit_change(self._create_change(f"recovery-{version}", model, options))

    def _decide_change(self, request: DecideChange, respond: Respond) -> None:
        change = self._state.change
        if change is None or change.id != request.change_id:
            respond(Refusal("not_found", f"change {request.change_id} is not the newest change"))
        elif change.is_open and not change.is_decided:
            if not request.is_confirmed:
                change = replace(change, stage="aborted", error="an operator aborted it")
            elif change.options.activation == "on_confirmation":
                change = replace(
                    change, options=replace(change.options, activation="when_prepared")
                )
            self._commit_change(change, lambda: respond(self._describe_model()))
        elif change.is_decided == request.is_confirmed:
            respond(self._describe_model())
        else:
            respond(Refusal("conflict", f"change {change.id} is already {change.stage}"))

    def _commit_change(
        self, change: ModelChange, on_commit: Callable[[], None] = lambda: None
    ) -> None:
        previous = self._state.change
        is_same_stage = previous and (previous.id, previous.stage) == (change.id, change.stage)

        def start_stage() -> None:
            self._is_committing = False
            self._last_activity = self._context.now_s, self._state.last_sequence
            if not is_same_stage:
                self._stage_started_s = self._context.now_s
            on_commit()
            if change.is_decided:
                now_s = int(self._context.settings.read_wall_clock().timestamp())
                is_new = not (previous and previous.id == change.id and previous.is_decided)
                self._context.broadcast(ModelNotice(change.model, now_s if is_new else None))
            if not self._is_polling:
                self._poll_change()

        if not self._is_committing:
            self._is_committing = True
            self._context.commit(change, start_stage)

    def _abort_change(self, change: ModelChange, error: str) -> None:
        self._commit_change(replace(self._add_blocking_homes(change), stage="aborted", error=error))

    def _poll_change(self) -> None:
        change = self._state.change
        self._is_polling = bool(change and change.is_open)
        if change and self._is_polling:
            self._context.call_later(_POLL_PERIOD_S, self._poll_change)
            if self._last_activity[1] != self._state.last_sequence:
                self._last_activity = self._context.now_s, self._state.last_sequence
            if change.stage == "distributing":
                self._poll_distribution(change)
            elif change.stage != "activating":
                self._poll_preparation(change)
            elif self._count_finished_shards(change) == len(self._market.links):
                self._commit_change(replace(change, stage="active"))
            else:
                self._context.broadcast(ModelNotice(change.model))

    def _poll_distribution(self, change: ModelChange) -> None:
        context = self._context
        index = context.catalog.poll_index(change.model)
        groups = range(context.topology.group_count)
        missing = [group for group in groups if not self._has_model(group)]
        error = _find_mismatch(context.topology.index, index, change.model) if index else None
        if index and not error:
            limits = self._state.limit_table.limits.values()
            error = find_ambiguous_limit(limits, context.topology.index, index)
            error = error or find_split_resource(self._state.resource_changes.values(), index)
            error = error or self._find_emptied_schedule(index)
            error = error or _find_unprepared_removal(context.topology.index, index, change.options)
        if error := error or context.catalog.find_error(change.model):
            self._abort_change(change, error)
        elif self._compute_id_wait_s(change):
            self._stage_started_s = context.now_s
        elif not missing and self._has_enough_copies():
            is_forced = change.options.activation == "at_once"
            self._commit_change(replace(change, stage="activating" if is_forced else "preparing"))
        elif self._is_overdue(change, DISTRIBUTION_TIMEOUT_S):
            holders = f"replicas of group {missing[0]}" if missing else "nodes"
            self._abort_change(change, f"too few {holders} got its files")
        elif index:
            context.broadcast(ModelQuery(change.model, change.id))

    def _find_emptied_schedule(self, index: ModelIndex) -> str | None:
        """Describe a resource whose blocks would get no report, because it has no feeder left."""
        changes = self._state.resource_changes
        for name in filter(self._has_blocks, sorted(self._state.schedules)):
            if not mark_members(name, changes, index).any():
                return (
                    f"resource {name} would have no feeder for its blocks; clear its schedule first"
                )
        return None

    def _compute_id_wait_s(self, change: ModelChange) -> int:
        """Return the time for which `change` waits, so that no loss can repeat its new ids."""
        context = self._context
        index = context.catalog.poll_index(change.model) if change.stage == "distributing" else None
        if index is None:
            return 0
        active, now = context.topology.index, context.settings.read_wall_clock()
        pairs = zip(compute_first_ids(active, index.version), index.next_ids, strict=True)
        return max(counters.compute_id_wait_s(first, end, now) for first, end in pairs)

    def _poll_preparation(self, change: ModelChange) -> None:
        context, progress = self._context, self._list_progress(change)
        context.broadcast(ModelQuery(change.model, change.id))  # a restarted node loads it again
        departures = _join_homes(shard.departures for shard in progress)
        requested_defaults = _join_homes(shard.requested_defaults for shard in progress)
        for shard in context.topology.shards:
            context.send_to_head(
                PrepareCommand(
                    shard.feeder_group,
                    change.id,
                    change.model,
                    change.options.are_removed_homes_disconnected,
                    departures,
                    requested_defaults,
                    np.ones(len(shard.feeders), np.float32),
                )
            )
        unready_count = len(context.topology.shards) - self._count_finished_shards(change)
        is_held = change.options.activation == "on_confirmation"
        timeout_s = _PREPARATION_LEASE_COUNT * context.timing.lease_expiry_s
        if unready_count:
            # The network may have been switched since the change was reported as prepared.
            if change.stage == "preparing" and self._is_overdue(change, timeout_s):
                error = f"the limits that homes hold did not fit it in {unready_count} shards"
                if gateway_ids := self._list_unready_gateways():
                    error = f"gateways {gateway_ids} did not load it"
                elif gateway_ids := self._list_silent_gateways(change):
                    error = (
                        f"the shards of gateways {gateway_ids} have no readings; connect those "
                        "gateways, or pass --already-switched if no home has had a lease"
                    )
                self._abort_change(change, error)
        elif is_held and change.stage == "preparing":
            self._commit_change(replace(change, stage="prepared"))
        elif not is_held and self._is_between_dispatches():
            self._commit_change(replace(change, stage="activating"))

    def _is_between_dispatches(self) -> bool:
        """Wait for a report, so that the heads restart before the desk's next target.

        Time in preparation counts toward the timeout while the desk sends no target.
        """
        context, state = self._context, self._state
        reported_sequence = state.reported_sequence
        self._ready_since = self._ready_since or (context.now_s, reported_sequence)
        ready_s, sequence = self._ready_since
        # A timeout of `dispatch_interval_s` alone can expire just before the next target arrives.
        timeout_s = context.timing.dispatch_interval_s + context.timing.report_cutoff_s
        waiting_since_s = min(ready_s, self._last_activity[0])
        return reported_sequence > sequence or context.now_s > waiting_since_s + timeout_s

    def _is_overdue(self, change: ModelChange, default_timeout_s: float) -> bool:
        timeout_s = change.options.timeout_s or default_timeout_s
        return self._context.now_s > self._stage_started_s + timeout_s

    def _has_model(self, group: int) -> bool:
        """Return whether the head of `group` and a majority of its replicas have the new model."""
        nodes = self._context.list_nodes(group)
        loaded = [node for node in nodes if group in self._loaded_groups.get(node, ())]
        return 2 * len(loaded) > len(nodes) and self._context.get_head(group) in loaded

    def _has_enough_copies(self) -> bool:
        """Return whether most nodes with a replica, or all reachable ones, have every new file.

        One site can hold half of the nodes, and every group survives its loss.
        """
        groups = range(self._context.topology.group_count)
        nodes = {node for group in groups for node in self._context.list_nodes(group)}
        missing = [node for node in nodes if not self._loaded_groups.get(node)]
        is_majority = 2 * len(missing) < len(nodes)
        return is_majority or not any(map(self._context.is_node_reachable, missing))

    def _list_unready_gateways(self) -> list[int]:
        until_s, now_s = self._unready_until_s, self._context.now_s
        return sorted(gateway_id for gateway_id in until_s if now_s < until_s[gateway_id])

    def _list_silent_gateways(self, change: ModelChange) -> list[int]:
        """A shard makes its first offer after a gateway's telemetry, within two renewals."""
        context = self._context
        is_due = context.now_s > self._stage_started_s + 2 * context.timing.renewal_s
        if not is_due or change.stage not in ("preparing", "activating"):
            return []
        pairs = zip(context.topology.shards, self._market.links, strict=True)
        return sorted(
            {each for shard, link in pairs if not link.request for each in shard.gateway_ids}
        )

    def _list_progress(self, change: ModelChange) -> list[ShardProgress]:
        return [shard for shard in self._progress.values() if shard.change_id == change.id]

    def _count_finished_shards(self, change: ModelChange) -> int:
        shards = self._context.topology.shards
        match change.stage:
            case "distributing":
                return sum(self._has_model(shard.cell_group) for shard in shards)
            case "preparing" | "prepared":
                unready_ids = set(self._list_unready_gateways())
                # A shard logs its readiness once, but a limit may be newer than that.
                limit_version = max(self._state.limit_table.limits, default=0)
                return sum(
                    progress.is_ready
                    and progress.limit_version >= limit_version
                    and unready_ids.isdisjoint(shards[progress.shard].gateway_ids)
                    for progress in self._list_progress(change)
                )
            case "activating" if self._state.model.active == change.model:
                return sum(link.request is not None for link in self._market.links)
            case _:
                return len(shards) if change.stage == "active" else 0

    def _add_blocking_homes(self, change: ModelChange) -> ModelChange:
        if change.stage != "preparing":
            return change
        unready = [shard for shard in self._list_progress(change) if not shard.is_ready]
        homes = [home for shard in unready for home in shard.blocking_homes]
        return replace(
            change,
            blocking_home_count=sum(shard.blocking_home_count for shard in unready),
            blocking_homes=homes[:MAX_NAMED_HOME_COUNT],
        )

    def _describe_model(self) -> ModelView:
        index, change = self._context.topology.index, self._state.change
        return ModelView(
            version=index.version,
            next_version=self._compute_next_version(),
            digest=index.digest,
            shard_count=len(index.shards),
            feeder_count=len(index.ids.feeders),
            cell_count=len(index.ids.cells),
            home_count=len(index.ids.homes),
            change=self._describe_change(self._add_blocking_homes(change)) if change else None,
        )

    def _describe_change(self, change: ModelChange) -> ChangeView:
        node_error, until_s = self._node_error
        is_blocked = change.stage == "prepared" and self._context.now_s < until_s
        return ChangeView(
            id=change.id,
            version=change.model.version,
            digest=change.model.digest,
            stage=change.stage,
            activation=change.options.activation,
            finished_shard_count=self._count_finished_shards(change),
            blocking_home_count=change.blocking_home_count,
            blocking_homes=change.blocking_homes,
            error=node_error if is_blocked else change.error,
            unready_gateways=self._list_unready_gateways() if change.is_open else [],
            silent_gateways=tuple(self._list_silent_gateways(change)),
            id_wait_s=self._compute_id_wait_s(change),
        )


def find_change_before_loss(state: DispatcherState, marks: HighWaterMarks) -> ModelChange | None:
    """Return the undecided change, if entries that a recovery has lost may have decided it."""
    change = state.change
    if change is None or change.is_decided or not change.is_open:
        return None
    return change if change.model.version < marks.model_version else None


def _ends_hold(change: ModelChange, options: ChangeOptions) -> bool:
    """Only a confirmation or `at_once` says that the network has been switched."""
    return change.options.activation == "on_confirmation" and options.activation == "when_prepared"


def _can_join(change: ModelChange, options: ChangeOptions) -> bool:
    """A prepared change never starts again: that lifts its caps on a network that may be live."""
    if change.stage != "prepared":
        return change.options == options
    is_assumed = change.options.are_removed_homes_disconnected
    return options.are_removed_homes_disconnected or not is_assumed


def _find_mismatch(active: ModelIndex, index: ModelIndex, model: ModelId) -> str | None:
    """Return why `index` cannot follow `active`, if it cannot."""
    if index.previous_digest != active.digest:
        return f"it was not compiled against the active version {active.version}"
    if index.version != model.version:
        return f"it has version {index.version}, but the next is {model.version}; apply it again"
    if len(index.shards) != len(active.shards):
        return f"it has {len(index.shards)} shards, not {len(active.shards)}"
    return None


def _find_unprepared_removal(
    active: ModelIndex, index: ModelIndex, options: ChangeOptions
) -> str | None:
    """Only preparation takes a removed home's default to zero."""
    if options.activation != "at_once" or options.are_removed_homes_disconnected:
        return None
    ids = np.asarray(active.ids.homes)
    if not len(removed := ids[index.ids.homes.find_positions(ids) == ABSENT]):
        return None
    return (
        f"it removes {len(removed):,} homes (first id {removed[0]}) that would keep their "
        "defaults; confirm that they are disconnected, or remove them in a later change"
    )


def _join_homes(parts: Iterable[MovedHomes]) -> MovedHomes:
    fields = zip(NO_MOVED_HOMES, *parts, strict=True)
    return MovedHomes(*(np.concatenate(arrays, axis=-1) for arrays in fields))
