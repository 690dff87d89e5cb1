"""Plays a scenario's `apply_model` events on a virtual cluster, as an operator would."""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Final

import msgspec

from cellvpp.model.index import ModelIndex, load_index, save_index
from cellvpp.protocol.model_change import ChangeView, ModelView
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
    fleet.successor = fleet.build_successor(index, cluster.loop.now_s)


class ModelPlayer:
    """Runs one change at a time. `results` has the last view of each finished one."""

    def __init__(self, cluster: VirtualCluster) -> None:
        self._cluster = cluster
        self._events: deque[ApplyModelEvent] = deque()
        self.results: list[ChangeView] = []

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
        index = compile_event(event, load_index(store, view.digest), store, cluster.scenario.seed)
        cluster.environment.trace_fault(f"start of {event} as version {index.version}")
        upload_model(cluster, index)
        request = ApplyModel(index.digest, f"model-{len(self.results)}", event.options)
        self._send_request(request, partial(self._follow_change, request))

    def _follow_change(self, request: ApplyModel, view: ModelView) -> None:
        """Repeating the request starts nothing, unless the dispatcher has lost its entries."""
        if view.change and view.change.stage in ("active", "aborted"):
            self._cluster.environment.counters[f"model change {view.change.stage}"] += 1
            self.results.append(view.change)
            self._events.popleft()
            if self._events:
                self._start_change(view)
        else:
            follow = partial(self._follow_change, request)
            self._cluster.loop.call_later(_POLL_INTERVAL_S, self._send_request, request, follow)

    def _send_request(self, request: ModelRequest, on_view: Callable[[ModelView], None]) -> None:
        def handle_response(response: Response) -> None:
            if isinstance(response, Refusal):
                self._cluster.loop.call_later(
                    _POLL_INTERVAL_S, self._send_request, request, on_view
                )
            else:
                on_view(msgspec.json.decode(response, type=ModelView))

        send_hedged_request(self._cluster, request, handle_response)
