"""Answers the requests about schedules, and owns the time by which blocks run.

Invariant: a block runs only from the committed schedule, and only if that was set after the last
restore or recovery of the dispatcher. A request applies at most once, and only to the version that
its sender read, so a delayed copy cannot undo a later change.
"""

from bisect import bisect_right
from collections.abc import Callable, Sequence
from datetime import datetime, timedelta
from operator import attrgetter
from typing import Final

from cellvpp.control.dispatcher.schedule.blocks import (
    compute_commitment,
    compute_term_duration_s,
    find_error,
    find_running_block,
    join_commitments,
    merge_blocks,
)
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.host.context import HeadContext, Respond
from cellvpp.control.host.majority_clock import MajorityClock
from cellvpp.control.limits.recovery import may_precede_loss
from cellvpp.counters import compute_first_version
from cellvpp.protocol.entries import Schedule
from cellvpp.protocol.log_time import LogTime
from cellvpp.protocol.requests import (
    CancelBlock,
    GetSchedule,
    Refusal,
    ScheduleRequest,
    SetSchedule,
)
from cellvpp.protocol.schedule import Block, Commitment
from cellvpp.protocol.views import ScheduleView

# About the time in which a target reaches the homes. It also exceeds a clock reading's delay,
# so a post at the very start of a block includes that block.
_LEAD: Final = timedelta(milliseconds=50)
_get_start: Final = attrgetter("starts_at")


class ScheduleStore:
    """Runs in the dispatcher's head. It calls `on_change` with the resource after each commit."""

    def __init__(
        self,
        context: HeadContext,
        state: DispatcherState,
        on_change: Callable[[str], object],
        has_discharging_terms: Callable[[str], bool],
    ) -> None:
        self._has_discharging_terms = has_discharging_terms
        self._context, self._state, self._on_change = context, state, on_change
        self._proposed = dict(state.schedules)  # the newest, which may not have committed yet
        self.clock = MajorityClock(context, _find_newest_log_time(state))
        context.read_shared_time = self.read_time
        # After a change of timing, polled homes may hold leases of the old one until this time.
        old_lease_s, timing = state.model.old_lease_s, context.timing
        may_be_polled = bool(timing.polled) or old_lease_s > timing.lease_expiry_s
        self._old_lease_end_s = context.now_s + old_lease_s * may_be_polled
        self._refresh_clock()

    @property
    def _old_lease_s(self) -> float:
        return max(self._old_lease_end_s - self._context.now_s, 0.0)

    def read_time(self) -> datetime:
        """Return the replicas' median time, or an estimate until a majority has answered."""
        return self.clock.read_time() or self.clock.estimate_time()

    def read_lead_time(self) -> datetime:
        """Return the time whose block and reserve apply to a plan that is made now."""
        return self.read_time() + _LEAD

    def get_active(self, resource: str) -> Schedule:
        """Return the committed schedule, or an empty one if it awaits confirmation."""
        schedule = _get_schedule(self._state.schedules, resource)
        return schedule if self._is_confirmed(schedule) else _get_schedule({}, resource)

    def get_reserve_wh(self, resource: str) -> float:
        """A schedule that awaits confirmation runs no block, but keeps its reserve.

        Terms that polled homes hold cannot be withdrawn, so their block's reserve applies already.
        """
        schedule = self._state.schedules.get(resource)
        if schedule is None:
            return 0.0
        blocks, now = self.get_active(resource).blocks, self.read_lead_time()
        reserve_wh = compute_reserve_wh(schedule, find_running_block(blocks, now))
        if terms := self._context.timing.polled:
            lease = timedelta(seconds=max(terms.lease_s, self._old_lease_s))
            first, stop = (
                bisect_right(blocks, each, key=_get_start) for each in (now, now + lease)
            )
            reserves_wh = (compute_reserve_wh(schedule, each) for each in blocks[first:stop])
            next_wh = max(reserves_wh, default=0.0)
            if next_wh > reserve_wh and self._has_discharging_terms(resource):
                return next_wh
        return reserve_wh

    def find_commitment_end(self, resource: str) -> datetime | None:
        """Return until when a block runs or polled homes may hold one, if that is so at present."""
        schedule, now = _get_schedule(self._proposed, resource), self.read_time()
        running = find_running_block(schedule.blocks, now)
        commitment = join_commitments(
            Commitment(now, running.ends_at) if running else None,
            self.compute_commitment(schedule.blocks, now),
            schedule.commitment,
            now=now,
        )
        return commitment and commitment.ends_at

    def compute_commitment_s(self, resource: str) -> float:
        """Return for how long polled homes may follow the terms that they hold or fetch now."""
        schedule = _get_schedule(self._state.schedules, resource)
        timing = self._context.timing
        return compute_term_duration_s(schedule, self.read_time(), timing, self._old_lease_s)

    def compute_commitment(self, removed: Sequence[Block], now: datetime) -> Commitment | None:
        """Return when polled homes may follow `removed`, if no order names them after `now`."""
        return compute_commitment(removed, now, self._context.timing, self._old_lease_s)

    def has_blocks(self, resource: str) -> bool:
        now = self.read_time()
        return any(each.ends_at > now for each in _get_schedule(self._proposed, resource).blocks)

    def reload_schedule(self, resource: str) -> None:
        """Call this once the deletion of `resource` has reset its schedule."""
        self._proposed[resource] = _get_schedule(self._state.schedules, resource)

    def handle_request(self, request: ScheduleRequest, respond: Respond) -> None:
        context, resource = self._context, request.resource
        if isinstance(request, GetSchedule):
            context.answer_confirmed_read(respond, lambda: self._describe_schedule(resource))
        elif isinstance(result := self._apply_request(request), Refusal):
            # A deposed head must not refuse what its successor may accept.
            context.confirm_leadership(lambda: respond(result))
        else:

            def answer() -> None:
                self._on_change(resource)
                respond(self._describe_schedule(resource))

            self._proposed[resource] = result
            self.clock.request_readings()
            context.commit(result, answer)

    def _apply_request(self, request: SetSchedule | CancelBlock) -> Schedule | Refusal:
        """Return the schedule that follows from `request`."""
        stored, now = _get_schedule(self._proposed, request.resource), self.read_time()
        if request.request_id == stored.request_id:
            return stored
        if request.read_version != stored.version:
            message = f"the schedule has version {stored.version}, not {request.read_version}"
            return Refusal("conflict", message)
        version = max(stored.version, compute_first_version(self._context.epoch)) + 1
        confirmed_version, minimum_stored_mwh = version, stored.minimum_stored_mwh
        if isinstance(request, SetSchedule):
            blocks = sorted(request.blocks, key=attrgetter("starts_at"))
            if error := find_error(blocks, stored.blocks, now):
                return Refusal("invalid_request", error)
            if request.minimum_stored_mwh is not None:
                minimum_stored_mwh = request.minimum_stored_mwh
        else:
            running = find_running_block(stored.blocks, now)
            blocks = [block for block in stored.blocks if block != running]
            confirmed_version = stored.confirmed_version
        removed = sorted(set(stored.blocks).difference(blocks), key=attrgetter("starts_at"))
        commitment = self.compute_commitment(removed, now)
        active = stored if self._is_confirmed(stored) else _get_schedule({}, request.resource)
        merged, ramp_start = merge_blocks(
            blocks, active, now, self._context.timing.dispatch_interval_s
        )
        return Schedule(
            request.resource,
            version,
            merged,
            request.request_id,
            confirmed_version,
            join_commitments(stored.commitment, commitment, now=now),
            minimum_stored_mwh,
            ramp_start,
            self._context.create_log_time(),
        )

    def _is_confirmed(self, schedule: Schedule) -> bool:
        return not may_precede_loss(schedule.confirmed_version, self._context)

    def _describe_schedule(self, resource: str) -> ScheduleView:
        schedule, now = _get_schedule(self._state.schedules, resource), self.read_time()
        blocks = [block for block in schedule.blocks if block.ends_at > now]
        commitment = join_commitments(schedule.commitment, now=now)
        return ScheduleView(
            resource=resource,
            version=schedule.version,
            blocks=blocks,
            is_confirmed=not blocks or self._is_confirmed(schedule),
            committed_until=commitment.ends_at if commitment else None,
            minimum_stored_mwh=schedule.minimum_stored_mwh,
        )

    def _refresh_clock(self) -> None:
        self._context.call_later(self._context.timing.renewal_s, self._refresh_clock)
        self.clock.request_readings()


def compute_reserve_wh(schedule: Schedule, block: Block | None) -> float:
    """Return the energy that batteries keep during `block`, or between blocks."""
    block_mwh = block.minimum_stored_mwh if block else None
    return 1e6 * (schedule.minimum_stored_mwh if block_mwh is None else block_mwh)


def _find_newest_log_time(state: DispatcherState) -> LogTime | None:
    """Return the timestamp of the newest plan, table of offers, or schedule that has blocks."""
    plans = (each.open_plan or each.reported_plan for each in state.resources.values())
    plan = max(filter(None, plans), key=attrgetter("sequence"), default=None)
    times = [each.logged_at for each in state.schedules.values() if each.blocks]
    times += [each.logged_at for each in (plan, state.feeders) if each]
    return max(filter(None, times), key=attrgetter("unix_s"), default=None)


def _get_schedule(schedules: dict[str, Schedule], resource: str) -> Schedule:
    return schedules.get(resource) or Schedule(resource, 0, ())
