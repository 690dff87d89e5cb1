"""Plays a scenario's `apply_model` events on a virtual cluster, as an operator would."""

import itertools
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Final

import msgspec

from cellvpp.api.model_changes import format_blocking_homes
from cellvpp.errors import InputError
from cellvpp.model.index import ModelIndex, load_index, save_index
from cellvpp.protocol.model_change import ModelView
from cellvpp.protocol.requests import ApplyModel, GetModel, ModelRequest, Refusal, Response
from cellvpp.simulator.model_events import ApplyModelEvent
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.desk import send_hedged_request

_POLL_INTERVAL_S: Final = 1.0
_UPLOAD_NODE_COUNT: Final = 2


def upload_model(cluster: VirtualCluster, index: ModelIndex) -> None:
    """Give two nodes the files of `index`, from `cluster.settings.store`, and tell the fleet."""
    store = cluster.settings.store
    digests = [save_index(store, index), *index.list_digests()]
    for node in cluster.environment.rng.sample(cluster.nodes, _UPLOAD_NODE_COUNT):
        for digest in digests:
            node.settings.store.put(bytes(store.read(digest)))
    fleet = cluster.fleet.machine
    if fleet.successor and fleet.successor.index.digest == index.previous_digest:
        fleet.switch_model(cluster.loop.now_s)  # no frame of the active version has arrived yet
        cluster.fleet.run_step()
    fleet.successor = fleet.build_successor(index, cluster.loop.now_s)


class ModelPlayer:
    """Runs one change at a time."""

    def __init__(self, cluster: VirtualCluster) -> None:
        self._cluster = cluster
        self._events: deque[ApplyModelEvent] = deque()
        self.errors: list[str] = []  # as `list_model_failures` expects
        self._request_numbers = itertools.count(1)
        self.report_progress: Callable[[str], object] = cluster.environment.trace_fault

    @property
    def is_idle(self) -> bool:
        return not self._events

    def schedule_events(self) -> None:
        for event in self._cluster.scenario.model_events:
            self._cluster.loop.call_at(self._cluster.origin_s + event.at_s, self.start_event, event)

    def start_event(self, event: ApplyModelEvent) -> None:
        self._events.append(event)
        if len(self._events) == 1:
            self._send_request(GetModel(), self._start_change)

    def _start_change(self, view: ModelView) -> None:
        # Imported here because Polars loads slowly, and most scenarios change no model.
        from cellvpp.simulator.model_edits import compile_event

        cluster, event, store = self._cluster, self._events[0], self._cluster.settings.store
        try:
            index = compile_event(
                event,
                load_index(store, view.digest),
                store,
                cluster.scenario.seed,
                view.next_version,
            )
        except InputError as error:
            self._finish_change(view, "refused", str(error))
            return
        cluster.environment.trace_fault(f"start of {event} as version {index.version}")
        upload_model(cluster, index)
        request = ApplyModel(index.digest, f"model-{next(self._request_numbers)}", event.options)
        self._send_request(request, partial(self._follow_change, request))

    def _follow_change(self, request: ApplyModel, view: ModelView) -> None:
        """Repeating the request starts nothing, unless the dispatcher has lost its entries."""
        if (change := view.change) and change.stage == "active":
            self._finish_change(view, change.stage, f"version {change.version}")
        elif change and change.stage == "aborted":
            self._finish_change(
                view, change.stage, f"{change.error}. {format_blocking_homes(change)}"
            )
        else:
            follow = partial(self._follow_change, request)
            self._cluster.loop.call_later(_POLL_INTERVAL_S, self._send_request, request, follow)

    def _finish_change(self, view: ModelView, result: str, detail: str) -> None:
        cluster = self._cluster
        cluster.environment.counters[f"model change {result}"] += 1
        time_s = cluster.loop.now_s - cluster.origin_s
        self.report_progress(f"{time_s:8.3f} s  model change {result}: {detail}")
        self.errors.append("" if result == "active" else detail)
        self._events.popleft()
        if self._events:
            self._start_change(view)

    def _send_request(self, request: ModelRequest, on_view: Callable[[ModelView], None]) -> None:
        def handle_response(response: Response) -> None:
            if isinstance(response, Refusal):
                self._cluster.loop.call_later(
                    _POLL_INTERVAL_S, self._send_request, request, on_view
                )
            else:
                on_view(msgspec.json.decode(response, type=ModelView))

        send_hedged_request(self._cluster, request, handle_response)
