"""A desk client in virtual time, which hedges and retries as the Python client does."""

from collections.abc import Callable
from datetime import timedelta
from functools import partial

import msgspec
from msgspec.structs import replace

from cellvpp.api.failover import HEDGE_DELAY_S, RETRY_DELAY_S, TIMEOUT_S
from cellvpp.audit.run_records import DeskRecord
from cellvpp.protocol.requests import (
    CancelBlock,
    GetSchedule,
    PostTarget,
    Refusal,
    Request,
    Response,
    SetSchedule,
)
from cellvpp.protocol.schedule import DEFAULT_RESOURCE
from cellvpp.protocol.views import Report, ScheduleView
from cellvpp.simulator.blocks import DeskSchedule
from cellvpp.simulator.targets import ScenarioBlock, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster


def send_hedged_request(
    cluster: VirtualCluster, request: Request, respond: Callable[[Response], None]
) -> None:
    """Try one more node every `HEDGE_DELAY_S`, and call `respond` once, by `TIMEOUT_S`."""
    loop, node_count = cluster.loop, len(cluster.nodes)
    is_answered = False

    def finish(response: Response) -> None:
        nonlocal is_answered
        if not is_answered:
            is_answered = True
            respond(response)

    def start_attempt(node_id: int) -> None:
        if not is_answered:
            cluster.submit_request(node_id, request, partial(handle_response, node_id))

    def handle_response(node_id: int, response: Response) -> None:
        if isinstance(response, Refusal) and response.reason not in ("conflict", "not_found"):
            loop.call_later(RETRY_DELAY_S, start_attempt, node_id)
        else:
            finish(response)

    first_node = cluster.environment.rng.randrange(node_count)
    for offset in range(node_count):
        loop.call_later(offset * HEDGE_DELAY_S, start_attempt, (first_node + offset) % node_count)
    loop.call_later(
        TIMEOUT_S, finish, Refusal("outcome_unknown", f"no result within {TIMEOUT_S:g} s")
    )


class VirtualDesk:
    """Each of `observers` gets the record of every post as it completes."""

    def __init__(
        self, cluster: VirtualCluster, client_id: str = "desk", resource: str = DEFAULT_RESOURCE
    ) -> None:
        self._cluster, self.resource = cluster, resource
        self._table = cluster.scenario.list_desks()[resource]
        self._client_id = client_id
        self.requests: list[PostTarget] = []
        self.records: list[DeskRecord] = []
        self.observers: list[Callable[[DeskRecord], None]] = [self.records.append]
        # Each gets the cancelled block, or None once the blocks are set, and the answer.
        self.schedule_observers: list[Callable[[ScenarioBlock | None, ScheduleView], None]] = []
        self.is_silent = False
        self._schedule = DeskSchedule((), 0.0, 0.0)

    def schedule_targets(self) -> None:
        cluster = self._cluster
        targets = cluster.scenario.list_dispatch_targets(self.resource)
        if self._table.blocks or self._table.minimum_stored_mwh:
            self._schedule_blocks()
        cluster.loop.call_at_each(
            [cluster.origin_s + target.at_s for target in targets],
            lambda index: self.post_target(index, targets[index]),
        )

    def post_target(self, index: int, target: Target) -> None:
        request = self._cluster.create_target(target.power_mw, self._client_id)
        request = replace(request, resource=self.resource)
        if target.is_absolute:
            request = replace(request, export_change_mw=None, net_export_mw=target.power_mw)
        self.send_target(index, request)

    def send_target(self, index: int, request: PostTarget) -> None:
        respond = partial(self._record_response, index, self._cluster.loop.now_s, request)
        self.requests.append(request)
        if self.is_silent:
            respond(Refusal("unavailable", "the desk is silent"))
        else:
            send_hedged_request(self._cluster, request, respond)

    def _schedule_blocks(self) -> None:
        cluster, loop = self._cluster, self._cluster.loop
        step_s = cluster.scenario.timing.dispatch_interval_s
        schedule = self._schedule = DeskSchedule(self._table.blocks, cluster.origin_s, step_s)
        origin = cluster.read_wall_clock() + timedelta(seconds=cluster.origin_s - loop.now_s)

        def record_answer(block: ScenarioBlock | None, view: ScheduleView) -> None:
            for observe in self.schedule_observers:
                observe(block, view)
            if block:
                schedule.cancelled_s[block] = loop.now_s - cluster.origin_s
            else:
                schedule.set_s = loop.now_s - cluster.origin_s

        create_request = partial(
            SetSchedule,
            self.resource,
            schedule.list_blocks(origin),
            minimum_stored_mwh=self._table.minimum_stored_mwh,
        )
        self._change_schedule(create_request, "set", partial(record_answer, None))
        for block in schedule.blocks:
            if block.cancel_at_s:
                loop.call_at(
                    cluster.origin_s + block.cancel_at_s,
                    self._change_schedule,
                    *(partial(CancelBlock, self.resource), f"cancel-{block.at_s}"),
                    partial(record_answer, block),
                )

    def _change_schedule(
        self,
        create_request: Callable[[int, str], Request],
        request_id: str,
        on_answer: Callable[[ScheduleView], None],
    ) -> None:
        """Read the version and send the request, until that succeeds."""

        def handle_response(is_read: bool, response: Response) -> None:
            if isinstance(response, Refusal):
                self._change_schedule(create_request, request_id, on_answer)
            elif is_read:
                version = msgspec.json.decode(response, type=ScheduleView).version
                request = create_request(version, request_id)
                send_hedged_request(self._cluster, request, partial(handle_response, False))
            else:
                on_answer(msgspec.json.decode(response, type=ScheduleView))

        send_hedged_request(
            self._cluster, GetSchedule(self.resource), partial(handle_response, True)
        )

    def _record_response(
        self, index: int, scheduled_s: float, request: PostTarget, response: Response
    ) -> None:
        record = DeskRecord(
            index,
            scheduled_s,
            completed_s=self._cluster.loop.now_s,
            target_mw=request.export_change_mw or request.net_export_mw or 0.0,
            is_absolute=request.net_export_mw is not None,
            resource=self.resource,
        )
        if isinstance(response, Refusal):
            record = replace(record, error=f"{response.reason}: {response.message}")
        else:
            record = replace(record, report=msgspec.json.decode(response, type=Report))
        record = self._schedule.add_blocks(record)
        for observe in self.observers:
            observe(record)
