"""Answers the requests about resources, and keeps a `ResourceDispatcher` for each.

Invariant: a feeder is in exactly one resource, and changes it only between two plans of both. It
never does so while it has a committed block. One change is open at a time. A request applies at
most once, and never after a change of its name that its sender has not read.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterable
from functools import partial
from typing import Final

import numpy as np

from cellvpp.control.dispatcher.accounts import Accounts
from cellvpp.control.dispatcher.plan_starter import PlanStarter
from cellvpp.control.dispatcher.plant_market import PlantMarket
from cellvpp.control.dispatcher.regions import Region, mark_members
from cellvpp.control.dispatcher.report_clock import ReportClock
from cellvpp.control.dispatcher.resource_dispatcher import ResourceDispatcher
from cellvpp.control.dispatcher.schedule.store import ScheduleStore
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.host.context import HeadContext, Respond
from cellvpp.counters import compute_first_version
from cellvpp.protocol.entries import ResourceChange
from cellvpp.protocol.requests import (
    DeleteResource,
    GetResource,
    ListResources,
    Refusal,
    ResourceRequest,
    SetResource,
)
from cellvpp.protocol.resources import MAX_RESOURCE_COUNT, ResourceList, ResourceView
from cellvpp.protocol.schedule import DEFAULT_RESOURCE

_IDLE_POLL_S: Final = 0.01


class ResourceStore:
    """Runs in the dispatcher's head. A resource without a feeder has no dispatcher."""

    def __init__(
        self,
        context: HeadContext,
        state: DispatcherState,
        plant: PlantMarket,
        schedules: ScheduleStore,
        clock: ReportClock,
    ) -> None:
        self._context, self._state, self._plant, self._schedules = context, state, plant, schedules
        self._starter, self._request_numbers = PlanStarter(context, state), itertools.count(1)
        self.dispatchers: dict[str, ResourceDispatcher] = {}  # by name
        self.shard_dispatchers: list[list[ResourceDispatcher]] = []  # by shard id
        self._changes: dict[str, tuple[SetResource | DeleteResource, list[Respond]]] = {}  # by id
        self.changing_name: str | None = None
        self.accounts = Accounts(context, state, clock, self.dispatchers)
        self._replace_dispatchers(self._list_names())

    def has_resource(self, name: str) -> bool:
        change = self._state.resource_changes.get(name)
        return name == DEFAULT_RESOURCE or bool(change and change.feeder_ids is not None)

    def describe_absence(self, name: str) -> Refusal:
        """Return why `name` has no dispatcher."""
        if self.has_resource(name):
            return Refusal("invalid_request", f"resource {name!r} has no feeder")
        return Refusal("not_found", f"there is no resource named {name!r}")

    def handle_request(self, request: ResourceRequest, respond: Respond) -> None:
        if isinstance(request, ListResources):
            self._context.answer_confirmed_read(respond, self._describe_resources)
        elif isinstance(request, GetResource):
            self._context.answer_confirmed_read(respond, partial(self._describe, request.name))
        elif len(self._changes) < MAX_RESOURCE_COUNT:  # the router repeats it until it is answered
            self._changes.setdefault(request.request_id, (request, []))[1].append(respond)
            if self.changing_name is None:
                self._advance_change()

    def _advance_change(self) -> None:
        """Validate the oldest request, and commit it once no plan of its feeders is open."""
        if not self._changes:
            return
        request, callers = next(iter(self._changes.values()))
        context, names = self._context, (request.name, DEFAULT_RESOURCE)
        sequencers = [
            self.dispatchers[each].sequencer for each in names if each in self.dispatchers
        ]

        def answer(refusal: Refusal | None) -> None:
            is_set = isinstance(request, SetResource)
            view = refusal or (
                self._describe(request.name) if is_set else self._describe_resources()
            )
            for respond in callers:
                respond(view)
            del self._changes[request.request_id]
            self.changing_name = None
            self._advance_change()

        def finish_change() -> None:
            self._schedules.reload_schedule(request.name)
            self._replace_dispatchers(names)
            self.accounts.log_memberships(names)
            answer(None)

        result = self._create_change(request)
        is_open = isinstance(result, ResourceChange)
        self.changing_name = request.name
        for sequencer in sequencers:
            was_paused, sequencer.is_paused = sequencer.is_paused, is_open
            if was_paused != is_open:
                sequencer.start_next()
        if not isinstance(result, ResourceChange):
            # A deposed head must not answer for its successor.
            context.confirm_leadership(lambda: None if context.is_closed else answer(result))
        elif all(sequencer.is_idle for sequencer in sequencers):
            context.commit(result, finish_change)
        else:
            context.call_later(_IDLE_POLL_S, self._advance_change)

    def _create_change(
        self, request: SetResource | DeleteResource
    ) -> ResourceChange | Refusal | None:
        """Return None if `request` has applied already, or would change nothing."""
        name, last = request.name, self._state.resource_changes.get(request.name)
        if name.casefold() == DEFAULT_RESOURCE:
            message = f"{DEFAULT_RESOURCE!r} always has the feeders that no other has"
            return Refusal("invalid_request", message)
        if last and last.request_id == request.request_id:
            return None
        if last and last.version > request.read_version:
            message = f"resource {name!r} has version {last.version}, not {request.read_version}"
            return Refusal("conflict", message)
        old_ids = (last and last.feeder_ids) or ()
        new_ids = self._resolve_feeders(request) if isinstance(request, SetResource) else None
        if isinstance(new_ids, Refusal) or new_ids == old_ids:
            return new_ids if isinstance(new_ids, Refusal) else None
        version = max(self._get_version(), compute_first_version(self._context.epoch)) + 1
        change = ResourceChange(name, version, new_ids, request.request_id)
        return self._find_conflict(change, old_ids) or change

    def _resolve_feeders(self, request: SetResource) -> tuple[int, ...] | Refusal:
        index, feeder_ids = self._context.topology.index, set()
        ids_by_name = dict(zip(index.feeder_names, index.ids.feeders, strict=True))
        ids_by_folded_name: defaultdict[str, list[int]] = defaultdict(list)
        for name, feeder_id in ids_by_name.items():
            ids_by_folded_name[name.casefold()].append(feeder_id)
        known_ids = set(index.ids.feeders)
        for feeder in request.feeders:
            if isinstance(feeder, int):
                ids = [feeder] if feeder in known_ids else []
            elif feeder in ids_by_name:
                ids = [ids_by_name[feeder]]
            else:
                ids = ids_by_folded_name[feeder.casefold()]
            if not ids:
                return Refusal("invalid_request", f"there is no feeder {feeder!r}")
            if len(ids) > 1:
                message = f"{feeder!r} differs only in case from the names of the feeders {ids}"
                return Refusal("invalid_request", message)
            feeder_ids.add(ids[0])
        if not feeder_ids:
            return Refusal("invalid_request", "`feeders` is empty")
        return tuple(sorted(feeder_ids))

    def _find_conflict(self, change: ResourceChange, old_ids: tuple[int, ...]) -> Refusal | None:
        name, new_ids = change.name, set(change.feeder_ids or ())
        if not self.has_resource(name):
            if change.feeder_ids is None:
                return self.describe_absence(name)
            if len(self._list_names()) > MAX_RESOURCE_COUNT:
                return Refusal("conflict", f"there are already {MAX_RESOURCE_COUNT} resources")
        for other in self._state.resource_changes.values():
            if other.name != name and (shared_ids := new_ids.intersection(other.feeder_ids or ())):
                return Refusal(
                    "conflict", f"feeder {min(shared_ids)} is in resource {other.name!r}"
                )
        removed_ids = set(old_ids).intersection(self._context.topology.index.ids.feeders) - new_ids
        for owner, ids in ((name, removed_ids), (DEFAULT_RESOURCE, new_ids.difference(old_ids))):
            if ids and (ends_at := self._schedules.find_commitment_end(owner)):
                return Refusal(
                    "conflict",
                    f"feeder {min(ids)} has a committed block of resource {owner!r} until at least "
                    f"{ends_at.isoformat(timespec='seconds')}",
                )
        if change.feeder_ids is None and self._schedules.has_blocks(name):
            return Refusal("conflict", f"resource {name!r} has blocks; clear its schedule first")
        changes = self._state.resource_changes | {name: change}
        if (
            self._schedules.has_blocks(DEFAULT_RESOURCE)
            and not mark_members(DEFAULT_RESOURCE, changes, self._context.topology.index).any()
        ):
            message = f"resource {DEFAULT_RESOURCE!r} would have no feeder for its blocks"
            return Refusal("conflict", f"{message}; clear its schedule first")
        return None

    def _replace_dispatchers(self, names: Iterable[str]) -> None:
        context, state = self._context, self._state
        for name in names:
            if old := self.dispatchers.pop(name, None):
                old.close()
            if (
                members := mark_members(name, state.resource_changes, context.topology.index)
            ).any():
                self.dispatchers[name] = ResourceDispatcher(
                    *(context, state, self._plant, self._schedules),
                    Region(name, members, context.topology.index),
                    *(self._starter, self._request_numbers, self.accounts.handle_report),
                )
        self.shard_dispatchers = [[] for _ in context.topology.shards]
        for dispatcher in self.dispatchers.values():
            for shard in dispatcher.region.shards:
                self.shard_dispatchers[shard.id].append(dispatcher)

    def _list_names(self) -> list[str]:
        return [DEFAULT_RESOURCE, *sorted(filter(self.has_resource, self._state.resource_changes))]

    def _get_version(self) -> int:
        return max((each.version for each in self._state.resource_changes.values()), default=0)

    def _describe(self, name: str) -> ResourceView | Refusal:
        return self._create_view(name) if self.has_resource(name) else self.describe_absence(name)

    def _describe_resources(self) -> ResourceList:
        views = list(map(self._create_view, self._list_names()))
        return ResourceList(version=self._get_version(), resources=views)

    def _create_view(self, name: str) -> ResourceView:
        change, dispatcher = self._state.resource_changes.get(name), self.dispatchers.get(name)
        return ResourceView(
            name=name,
            version=change.version if change else self._get_version(),
            feeders=np.sort(dispatcher.region.feeder_ids).tolist() if dispatcher else [],
            home_count=dispatcher.region.home_count if dispatcher else 0,
        )
