import asyncio
from itertools import pairwise

import msgspec
import numpy as np
import polars as pl

from cellvpp.codec import ENCODER
from cellvpp.grid.ids import create_ids
from cellvpp.history.calls import (
    Assignment,
    Caller,
    GetAssignment,
    Query,
    RenderView,
    create_reply,
    decode_request,
)
from cellvpp.history.files import HistoryFiles
from cellvpp.history.reader import HistoryReader
from cellvpp.history.rows import SCHEMA
from cellvpp.history.store import HistoryStore
from cellvpp.history.writer import HistoryWriter
from cellvpp.protocol.history import (
    Column,
    HistoryAddress,
    HistorySample,
    HistoryView,
    compress_values,
)


def write_rows(root, start_s, ids, **columns):
    """Store rows of homes whose net export is their id."""
    values = dict.fromkeys(SCHEMA) | {"observed_s": 300, "shard": 0, "net_export_wh": ids}
    values |= {"id": ids, "start": 1000 * start_s, "import_cause": "operator_limit", **columns}
    HistoryStore(HistoryFiles(root)).write_rows("homes", start_s, pl.DataFrame(values).cast(SCHEMA))


def list_paths(root, pattern="homes/*/*"):
    return sorted(path.relative_to(root) for path in root.glob(pattern))


def create_sample(time_s, home_count=2, shard=0, model_version=1, limit_names=(), **columns):
    """Return a sample of one cell, whose homes export 3,600 W, or 1 Wh a second."""
    values = np.zeros((len(Column), home_count), np.int32)
    for name, value in ({"is_observed": 1, "net_export_w": 3600} | columns).items():
        values[Column[name.upper()]] = value
    starts = np.array([0, 1], np.int32), np.array([0, home_count], np.int32)
    ids, parts = create_ids([1, 1, home_count]), [compress_values(values)]
    return HistorySample(shard, time_s, model_version, ids, *starts, dict(limit_names), parts)


def create_chain(times_s, **columns):
    """Return a sample for each time but the first."""
    return [
        msgspec.structs.replace(create_sample(time_s, **columns), since_s=since_s)
        for since_s, time_s in pairwise(times_s)
    ]


class HistoryCluster:
    """The readers and writers of three replicas of one shard, in one event loop."""

    def __init__(self, directory):
        self.roots = [directory / f"node-{node_id}" for node_id in range(3)]
        self.failing_ids, self.requests = set(), []
        self.model_ids = None
        self._callers, self._roles, self._tasks = {}, {}, []
        for node_id, root in enumerate(self.roots):
            for process, role_type in (("reader", HistoryReader), ("writer", HistoryWriter)):
                address = HistoryAddress(node_id, process)
                self._callers[address] = Caller(address, self._route_packet)
                self._roles[address] = role_type(root, self._callers[address])
        self.writers = [self._roles[node_id, "writer"] for node_id in range(3)]
        self.readers = [self._roles[node_id, "reader"] for node_id in range(3)]

    def start_writers(self):
        self._tasks += [asyncio.create_task(writer.run()) for writer in self.writers]

    async def render_body(self, home, since_s, until_s, body_format, node_ids=(0, 1, 2), **terms):
        node_ids, query = set(node_ids), Query("homes", home, since_s, until_s, **terms)
        request = RenderView(query, body_format, node_ids, node_ids, {0, 1, 2} - node_ids)
        return await self._roles[min(node_ids), "reader"].answer_request(request)

    async def read_view(self, home, since_s, until_s, **options):
        body = await self.render_body(home, since_s, until_s, "json", **options)
        return body and msgspec.json.decode(body, type=HistoryView)

    def _route_packet(self, packet):
        if packet.is_reply:
            self._callers[packet.destination].handle_reply(packet)
        else:
            self._tasks.append(asyncio.create_task(self._answer_call(packet)))

    async def _answer_call(self, call):
        request, node_id, payload = decode_request(call), call.destination.node_id, None
        self.requests.append(request)
        if isinstance(request, GetAssignment):
            peer_ids = [peer_id for peer_id in range(3) if peer_id != node_id]
            payload = ENCODER.encode(
                Assignment({0: create_ids([1, 1, 20_000])}, peer_ids, {node_id}, self.model_ids)
            )
        elif node_id not in self.failing_ids:
            payload = ENCODER.encode(await self._roles[call.destination].answer_request(request))
        self._route_packet(create_reply(call, payload))
