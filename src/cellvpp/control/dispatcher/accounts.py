"""Logs which homes each resource has had, and keeps its final values and settlement running.

Invariant: at any time, a home is in the membership of exactly one resource. One entry dates a
change for all resources that it affects, and precedes every entry that measures a later time.

An account outlasts its resource's feeders and deletion. Each cell head is asked for the series of
all memberships that are not settled yet.
"""

import math
import zlib
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Final, NamedTuple

from cellvpp.control.dispatcher.final_values import FinalValues
from cellvpp.control.dispatcher.measured_change import (
    TIME_ERROR_S,
    MeasuredChange,
    SeriesKey,
    SeriesStore,
)
from cellvpp.control.dispatcher.metering import end_metering
from cellvpp.control.dispatcher.report_clock import ReportClock
from cellvpp.control.dispatcher.resource_dispatcher import ResourceDispatcher
from cellvpp.control.dispatcher.resource_state import ResourceState
from cellvpp.control.dispatcher.settlement.sampler import SamplerMemory, SettlementSampler
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.host.context import HeadContext, create_child_context
from cellvpp.control.host.service import Service, report_errors
from cellvpp.protocol.entries import FeederSet, Membership, MembershipChange
from cellvpp.protocol.gateway_frames import CHANGE_SERIES_S
from cellvpp.protocol.history import PERIOD_S
from cellvpp.protocol.messages import ChangeSeries, SeriesRequest
from cellvpp.protocol.schedule import DEFAULT_RESOURCE

_CLOCK_POLL_S: Final = 0.1  # in which all replicas' clocks are usually read
# Each takes a cell head 0.5 ms a round. Beyond it, the oldest memberships get no further series.
_MAX_SET_COUNT: Final = 256
_MAX_OUTAGE_S: Final = 3600.0  # of a failing service, for which the series are kept
_REVIEW_PERIOD_S: Final = 10.0  # of the requests, which settled memberships leave


class _Account(NamedTuple):
    context: HeadContext
    state: ResourceState
    final_values: Service[FinalValues]
    sampler: Service[SettlementSampler]


class Accounts:
    """Runs in the dispatcher's head. `dispatchers` is a live view of the resources with feeders."""

    def __init__(
        self,
        context: HeadContext,
        state: DispatcherState,
        clock: ReportClock,
        dispatchers: Mapping[str, ResourceDispatcher],
    ) -> None:
        self._context, self._state, self._clock = context, state, clock
        self._dispatchers = dispatchers
        self._store, self._first_sequence = SeriesStore(context), state.last_sequence + 1
        self._accounts: dict[str, _Account] = {}  # by resource; none before the clocks are read
        self._proposed: list[MembershipChange] = []  # and not yet committed
        self._readers: dict[SeriesKey, set[str]] = {}  # the resources that need each series
        self._requests: dict[int, SeriesRequest] = {}  # by shard id
        self._offset_s = 0.0  # of `clock`, as of its previous reading
        context.call_later(_CLOCK_POLL_S, self._start_accounts)

    def handle_report(self, name: str, sequence: int) -> None:
        if account := self._accounts.get(name):
            account.final_values.call_instance(lambda each: each.handle_report(sequence))

    def handle_series(self, message: ChangeSeries) -> None:
        with report_errors(self._context, "series"):  # the next series repeats this one
            self._store.store_series(message)
        request = self._requests.get(message.shard)
        if request and request.digest != message.request_digest:
            self._context.send_to_head(request)
        for name in sorted(self._readers.get((message.shard, message.feeder_ids), ())):
            self._accounts[name].final_values.call_instance(FinalValues.finalise_intervals)

    def log_memberships(self, names: Iterable[str]) -> None:
        """Call this once the feeders of the resources `names` have changed."""
        if self._accounts:
            self._update_accounts(list(names))

    def handle_clock_reading(self) -> None:
        """If most clocks step back past the newest change, all changes move back with them."""
        if not self._accounts:
            return
        previous_s, self._offset_s = self._offset_s, self._clock.compute_offset_s()
        if (step_s := previous_s - self._offset_s) < -TIME_ERROR_S:
            newest_s = max(self._list_memberships(each)[-1].start_s for each in self._accounts)
            if newest_s + self._offset_s > self._context.now_s:
                self._propose_entry(MembershipChange([], step_s))

    def _start_accounts(self) -> None:
        if self._clock.has_majority:
            self._update_accounts(list(self._state.resources))
            self._context.call_later(_REVIEW_PERIOD_S, self._review_requests)
        else:
            self._context.call_later(_CLOCK_POLL_S, self._start_accounts)

    def _update_accounts(self, names: list[str]) -> None:
        resources = self._state.resources
        names = [each for each in names if each in resources]
        self._offset_s = self._clock.compute_offset_s()
        if pairs := self._list_new_memberships(names):
            self._propose_entry(MembershipChange(pairs))
        for name, account in list(self._accounts.items()):
            if account.state is not resources.get(name):  # too many were deleted after it
                self._accounts.pop(name).context.close()
        for name in names:
            if name not in self._accounts:
                self._accounts[name] = self._create_account(name)
            self._accounts[name].sampler.call_instance(SettlementSampler.record_baseline)
            if name not in self._dispatchers:
                end_metering(self._accounts[name].context, resources[name])
        self._update_requests()

    def _propose_entry(self, entry: MembershipChange) -> None:
        self._proposed.append(entry)
        self._context.commit(entry, lambda: self._proposed.remove(entry))

    def _list_memberships(self, name: str) -> list[Membership]:
        memberships = self._state.resources[name].memberships
        for entry in self._proposed:
            memberships = entry.update_memberships(name, memberships)
        return memberships

    def _list_new_memberships(self, names: list[str]) -> list[tuple[str, Membership]]:
        """A log without any is new, or of 0.6.0. Its feeders then count for the recent past too."""
        logged = {name: self._list_memberships(name) for name in names}
        is_first = not self._list_memberships(DEFAULT_RESOURCE)
        starts_s = (each[-1].start_s for each in logged.values() if each)
        now_s, pairs = max([self._clock.read_unix_s(), *starts_s]), []
        version = self._context.topology.index.version
        interval = self._first_sequence, self._context.timing.dispatch_interval_s
        for name, memberships in logged.items():
            dispatcher = self._dispatchers.get(name)
            shards = dispatcher.region.list_shard_members() if dispatcher else ()
            last = memberships[-1] if memberships else None
            if last and last.shards == shards and (last.model_version == version or not shards):
                continue
            if not (last or is_first):
                pairs.append(
                    (name, Membership(now_s // PERIOD_S * PERIOD_S, version, (), *interval))
                )
            start_s = now_s - CHANGE_SERIES_S if is_first and shards else now_s
            pairs.append((name, Membership(start_s, version, shards, *interval)))
        return pairs

    def _create_account(self, name: str) -> _Account:
        context, state = create_child_context(self._context), self._state.resources[name]
        clock = self._clock

        def has_pending_target() -> bool:
            return name in self._dispatchers and not self._dispatchers[name].sequencer.is_idle

        def estimate_baseline_w() -> int | None:
            market = self._dispatchers[name].market if name in self._dispatchers else None
            is_known = market and market.offers.find_reachable(context.now_s).any()
            return market.estimate_baseline_w() if market and is_known else None

        change = MeasuredChange(context, self._store, clock, lambda: self._list_memberships(name))
        final_values = Service(
            context,
            "final_values",
            lambda own: FinalValues(own, state, change, clock, has_pending_target),
        )

        def has_open_verdict(before_s: float) -> bool:
            return final_values.instance is None or final_values.instance.has_open_verdict(before_s)

        memory = SamplerMemory(context.now_s, {})
        sampler = Service(
            context,
            "settlement",
            lambda own: SettlementSampler(
                own, name, state, change, clock, memory, has_open_verdict, estimate_baseline_w
            ),
        )
        return _Account(context, state, final_values, sampler)

    def _review_requests(self) -> None:
        self._context.call_later(_REVIEW_PERIOD_S, self._review_requests)
        self._update_requests()
        accounts = self._accounts.values()
        services = [each for own in accounts for each in (own.final_values, own.sampler)]
        self._store.outage_s = min(max(each.outage_s for each in services), _MAX_OUTAGE_S)

    def _update_requests(self) -> None:
        """A series that echoes another digest makes the head repeat its request."""
        readers: defaultdict[SeriesKey, set[str]] = defaultdict(set)
        sets_by_shard: defaultdict[int, set[FeederSet]] = defaultdict(set)
        tenures = []
        for name in self._accounts:
            memberships = self._list_memberships(name)
            ends_s = [*(each.start_s for each in memberships[1:]), math.inf]
            tenures += [(s, name, each) for s, each in zip(ends_s, memberships, strict=True)]
        for end_s, name, membership in sorted(tenures, key=lambda each: -each[0]):
            for shard_id, feeder_ids, _ in membership.shards:
                feeder_sets = sets_by_shard[shard_id]
                if end_s == math.inf or len(feeder_sets) < _MAX_SET_COUNT:
                    feeder_sets.add(feeder_ids)
                readers[shard_id, feeder_ids].add(name)
        self._readers = dict(readers)
        self._store.interval_s = max(each.interval_s for _, _, each in tenures)
        self._store.retain_series(self._readers.__contains__)
        for shard in self._context.topology.shards:
            sets = tuple(sorted(sets_by_shard[shard.id], key=lambda each: each or ()))
            request = default = SeriesRequest(shard.cell_group)
            if sets != default.feeder_sets:
                digest = 1 + zlib.crc32(repr(sets).encode())
                request = SeriesRequest(shard.cell_group, sets, digest)
            if request != self._requests.get(shard.id, default):
                self._context.send_to_head(request)
            self._requests[shard.id] = request
