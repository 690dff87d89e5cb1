"""The dispatcher's part in operator limits: it logs the table, distributes it, and adds up usage.

    request --LimitTable committed--> answer, and a LimitCommand to each cell head
    LimitProgress with each of its rounds <--'

The newest table wins in both directions, so a group that has lost entries gets it back. After a
recovery, the dispatcher asks every shard before it reads or extends its own table. A shard that
answers too late keeps its table until the dispatcher has merged the limits that it had lost.
"""

from collections.abc import Callable

import numpy as np
from msgspec.structs import asdict, replace

from cellvpp.control.dispatcher.limit_expiry import LimitExpiry
from cellvpp.control.dispatcher.next_limit_usage import NextLimitUsage
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.host.context import HeadContext, Respond
from cellvpp.control.host.majority_clock import MajorityClock
from cellvpp.control.limits.identity import find_ambiguous_limit
from cellvpp.control.limits.recovery import find_lost_limits, lift_limits, may_precede_loss
from cellvpp.control.limits.scope import Division, divide_limit
from cellvpp.counters import compute_first_version
from cellvpp.grid.ids import ABSENT, AXES
from cellvpp.numerics.arrays import EXPORT, IMPORT
from cellvpp.protocol.entries import LimitTable
from cellvpp.protocol.limits import (
    MAX_ID_COUNT,
    MAX_LIMIT_COUNT,
    LimitList,
    LimitUsage,
    LimitView,
    OperatorLimit,
)
from cellvpp.protocol.messages import ClockReading, LimitCommand, LimitProgress
from cellvpp.protocol.model_change import MAX_NAMED_HOME_COUNT
from cellvpp.protocol.requests import DeleteLimit, LimitRequest, ListLimits, Refusal, SetLimit


class LimitCoordinator:
    """Runs in the dispatcher's head."""

    def __init__(self, context: HeadContext, state: DispatcherState, clock: MajorityClock) -> None:
        self._context, self._state = context, state
        self._proposed = state.limit_table  # the newest, which may not have committed yet
        self._progress: dict[int, tuple[LimitProgress, float]] = {}  # by shard, with its expiry
        self._divisions: dict[int, Division] = {}  # by the version of each limit
        self._expiry = LimitExpiry(context, state.limit_timers, clock)
        self._next_usage = NextLimitUsage(context, state)
        self._comparison_deadline_s = context.now_s + context.timing.renewal_s
        self._uncompared_ids: set[int] = set()  # of the shards that may have a newer table
        if may_precede_loss(state.limit_table.version, context):
            self._uncompared_ids = {shard.id for shard in context.topology.shards}
            self._send_table()
        context.call_later(context.timing.retry_s, self._review_table)

    def handle_request(self, request: LimitRequest, respond: Respond) -> None:
        match request:
            case _ if self._is_comparing_tables():
                pass  # the router sends the request again
            case ListLimits():
                self._context.answer_confirmed_read(respond, self._list_limits)
            case SetLimit():
                self._set_limit(request, respond)
            case DeleteLimit(name, read_version):
                version = self._find_version(name)
                if self._is_changed_since(version, read_version):
                    self._refuse_request(_describe_conflict(name), respond)
                else:
                    self._delete_limits({version}, lambda: respond(self._list_limits()))

    def handle_message(self, message: LimitProgress | ClockReading) -> None:
        if isinstance(message, ClockReading):
            self._expiry.handle_reading(message)
        else:
            self._handle_progress(message)

    def _handle_progress(self, progress: LimitProgress) -> None:
        context = self._context
        self._progress[progress.shard] = progress, context.now_s + context.timing.envelope_lease_s
        if progress.version <= self._state.limit_table.version:
            self._uncompared_ids.discard(progress.shard)
        if progress.table and progress.version > self._proposed.version:
            self._commit_table(progress.table, lambda: None)
        elif progress.table and (lost := find_lost_limits(progress.table, self._proposed)):
            self._merge_limits(lost)
        elif progress.version > self._proposed.version:
            self._send_command(progress.shard, None, {})
        elif other_load_w := self._sum_other_load_w(progress):
            self._send_command(progress.shard, None, other_load_w)

    def _is_comparing_tables(self) -> bool:
        """The timeout keeps a shard that is down from blocking limits on the others."""
        return bool(self._uncompared_ids) and self._context.now_s < self._comparison_deadline_s

    def _merge_limits(self, lost: dict[int, OperatorLimit]) -> None:
        table, names = self._proposed, {limit.name for limit in lost.values()}
        limits = {key: limit for key, limit in table.limits.items() if limit.name not in names}
        table = replace(table, version=self._compute_next_version(), limits=limits | lost)
        self._commit_table(table, lambda: None)

    def _set_limit(self, request: SetLimit, respond: Respond) -> None:
        limit, table = request.limit, self._proposed
        version = self._find_version(limit.name)
        is_outdated = self._is_changed_since(
            version or table.deletion_version, request.read_version
        )
        if table.limits.get(version) != limit:
            others = {key: other for key, other in table.limits.items() if key != version}
            if is_outdated:
                self._refuse_request(_describe_conflict(limit.name), respond)
                return
            if self._is_next_model_loading():
                return  # the router sends the request again
            if refusal := self._find_refusal(limit, list(others.values())):
                self._refuse_request(refusal, respond)
                return
            version = self._compute_next_version()
            table = replace(table, version=version, limits=others | {version: limit})
            self._expiry.update_timers(table)
        elif not is_outdated:
            # The limit keeps its key, but a delayed request for other terms must now conflict.
            next_version = self._compute_next_version()
            versions = {
                key: each for key, each in table.repeat_versions.items() if key in table.limits
            }
            versions[version] = next_version
            table = replace(table, version=next_version, repeat_versions=versions)
        self._commit_table(table, lambda: respond(self._describe_limit(version, limit)))

    def _delete_limits(self, versions: set[int], on_commit: Callable[[], None]) -> None:
        table = self._proposed
        if versions & table.limits.keys():
            table = lift_limits(table, versions, self._compute_next_version())
        self._commit_table(table, on_commit)

    def _find_version(self, name: str) -> int:
        """Return the version of the proposed limit with `name`, or 0."""
        return next((key for key, limit in self._proposed.limits.items() if limit.name == name), 0)

    def _is_changed_since(self, version: int, read_version: int) -> bool:
        """Return whether the change with `version`, or a repeat of it, followed `read_version`."""
        return self._proposed.repeat_versions.get(version, version) > read_version

    def _compute_next_version(self) -> int:
        return max(self._proposed.version, compute_first_version(self._context.epoch)) + 1

    def _find_refusal(self, limit: OperatorLimit, others: list[OperatorLimit]) -> Refusal | None:
        for axis in AXES:
            ids = np.array(getattr(limit, axis), np.int32)
            positions = getattr(self._context.topology.index.ids, axis).find_positions(ids)
            if len(missing_ids := ids[positions == ABSENT]):
                return Refusal("not_found", f"there is no {axis[:-1]} {missing_ids[0]}")
        id_count = sum(len(getattr(other, axis)) for other in (limit, *others) for axis in AXES)
        if len(others) >= MAX_LIMIT_COUNT or id_count > MAX_ID_COUNT:
            return Refusal(
                "conflict",
                f"at most {MAX_LIMIT_COUNT} limits with {MAX_ID_COUNT:,} ids in all can be in "
                f"force, not {len(others) + 1} with {id_count:,}",
            )
        context, change = self._context, self._state.change
        index = context.catalog.poll_index(change.model) if change and change.is_open else None
        if index and (error := find_ambiguous_limit([limit], context.topology.index, index)):
            return Refusal("conflict", f"in the model change that is open, {error}")
        return None

    def _is_next_model_loading(self) -> bool:
        """Return whether a change has checked the limits, but this head cannot check a new one."""
        catalog, change = self._context.catalog, self._state.change
        if not (change and change.is_open) or change.stage == "distributing":
            return False
        return not catalog.poll_index(change.model) and not catalog.find_error(change.model)

    def _refuse_request(self, refusal: Refusal, respond: Respond) -> None:
        """A deposed head must not refuse what its successor may accept."""
        self._context.confirm_leadership(lambda: respond(refusal))

    def _commit_table(self, table: LimitTable, on_commit: Callable[[], None]) -> None:
        def distribute_table() -> None:
            for version in self._divisions.keys() - table.limits.keys():
                del self._divisions[version]
            self._send_table()
            on_commit()

        self._proposed = table
        self._context.commit(table, distribute_table)

    def _review_table(self) -> None:
        """Delete the limits that have expired, and repeat the table to the shards that lack it."""
        context = self._context
        self._progress = {
            key: pair for key, pair in self._progress.items() if pair[1] > context.now_s
        }
        expired_versions = self._expiry.find_expired_versions(self._proposed)
        if expired_versions and not self._is_comparing_tables():
            self._delete_limits(expired_versions, lambda: None)
        self._send_table()
        context.call_later(context.timing.retry_s, self._review_table)

    def _send_table(self) -> None:
        table = self._state.limit_table
        versions = {key: progress.version for key, (progress, _) in self._progress.items()}
        for shard in self._context.topology.shards:
            if versions.get(shard.id, 0) < table.version or shard.id in self._uncompared_ids:
                self._send_command(shard.id, table, {})

    def _send_command(
        self, shard_id: int, table: LimitTable | None, other_load_w: dict[int, int]
    ) -> None:
        group, version = (
            self._context.topology.shards[shard_id].cell_group,
            self._state.limit_table.version,
        )
        self._context.send_to_head(LimitCommand(group, version, table, other_load_w))

    def _sum_other_load_w(self, progress: LimitProgress) -> dict[int, int]:
        """Return the load in the other shards under each import limit, if all have reported it."""
        other_load_w = {}
        for version, own_usage in progress.usages.items():
            limit = self._state.limit_table.limits.get(version)
            if limit and limit.import_limit_mw is not None:
                usages, unreported_counts = self._collect_usages(version, limit)
                if not unreported_counts:
                    load_w = sum(usage.load_w for usage in usages.values())
                    other_load_w[version] = load_w - own_usage.load_w
        return other_load_w

    def _collect_usages(
        self, version: int, limit: OperatorLimit
    ) -> tuple[dict[int, LimitUsage], dict[int, int]]:
        """Return the usages by shard, and the number of homes in each shard that has sent none."""
        if version not in self._divisions:
            self._divisions[version] = divide_limit(limit, self._context.topology.index)
        home_counts, usages, unreported_counts = self._divisions[version].home_counts, {}, {}
        for shard_id in np.flatnonzero(home_counts).tolist():
            if shard_id in self._progress and version in self._progress[shard_id][0].usages:
                usages[shard_id] = self._progress[shard_id][0].usages[version]
            else:
                unreported_counts[shard_id] = int(home_counts[shard_id])
        return usages, unreported_counts

    def _list_limits(self) -> LimitList:
        table = self._state.limit_table
        views = [self._describe_limit(*item) for item in table.limits.items()]
        return LimitList(version=table.version, limits=sorted(views, key=lambda view: view.name))

    def _describe_limit(self, version: int, limit: OperatorLimit) -> LimitView:
        shard_usages, unreported_counts = self._collect_usages(version, limit)
        usages, division = shard_usages.values(), self._divisions[version]
        permitted_w = np.zeros(division.fractions.shape)
        for shard_id, usage in shard_usages.items():
            permitted_w[:, shard_id] = usage.charged_w
        load_w = sum(usage.load_w for usage in usages)
        permitted_w[IMPORT] += division.fractions[IMPORT] * load_w
        progress = {shard_id: each for shard_id, (each, _) in self._progress.items()}
        next_total = self._next_usage.sum_usages(version, limit, progress)
        total_w = np.maximum(permitted_w.sum(axis=1), (next_total.export_w, next_total.import_w))
        export_mw, import_mw = (total_w / 1e6).tolist()
        unreported_ids = next_total.unreported_shard_ids.union(unreported_counts)
        # A total inside the limit is not enough, because each shard may rise to its own part.
        is_inside = next_total.fits_limit(limit) and all(
            (permitted_w[row] <= division.fractions[row] * (1e6 * limit_mw)).all()
            for row, limit_mw in ((EXPORT, limit.export_limit_mw), (IMPORT, limit.import_limit_mw))
            if limit_mw is not None
        )
        pending_count = sum(usage.unacknowledged_home_count for usage in usages)
        is_inside &= not (limit.stops_inverters and pending_count)
        pending_homes = [home for usage in usages for home in usage.unacknowledged_homes]
        pending_count += next_total.unstopped_home_count
        pending_homes += next_total.unstopped_homes
        metered_mw = sum(usage.metered_w for usage in usages) / 1e6
        metered_count = sum(usage.metered_home_count for usage in usages)
        unread_count = sum(usage.unread_cell_count for usage in usages)
        unread_count = max(unread_count, next_total.unread_cell_count)
        is_read = limit.import_limit_mw is None or not unread_count
        home_count = int(division.home_counts.sum())  # 0 if a change has removed all its equipment
        return LimitView(
            **asdict(limit),
            is_met=is_inside and is_read and not unreported_ids and home_count > 0,
            home_count=home_count,
            permitted_export_mw=None if unreported_ids else export_mw,
            permitted_import_mw=None if unreported_ids else import_mw,
            load_mw=None if unreported_ids else max(load_w, next_total.load_w) / 1e6,
            unreported_shard_count=len(unreported_ids),
            unacknowledged_home_count=pending_count + sum(unreported_counts.values()),
            unacknowledged_homes=pending_homes[:MAX_NAMED_HOME_COUNT],
            metered_net_export_mw=metered_mw if metered_count else None,
            metered_home_count=metered_count,
            unread_cell_count=unread_count,
        )


def _describe_conflict(name: str) -> Refusal:
    return Refusal("conflict", f"the limits changed while limit {name!r} was sent; send it again")
