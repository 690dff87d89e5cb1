"""API servers on loopback sockets, in front of an in-memory dispatcher."""

import asyncio
import contextlib
import socket
import tempfile
from datetime import UTC, datetime, timedelta
from pathlib import Path

import aiohttp
import msgspec
from prometheus_client import CollectorRegistry

from cellvpp.api.server import serve_api
from cellvpp.control.dispatcher.operator_log import RETAINED_OPERATION_COUNT, OperatorLog
from cellvpp.control.dispatcher.report_archive import ReportArchive
from cellvpp.protocol import requests, views
from cellvpp.protocol.model_change import ModelView
from cellvpp.protocol.resources import ResourceList, ResourceView
from cellvpp.runtime.credentials import ClientConfig
from cellvpp.runtime.process.operation_copier import OperationCopier
from cellvpp.runtime.tokens import Tokens

TOKENS = Tokens("read-token", "dispatch-token", "operate-token")
START_TIME = datetime(2030, 1, 1, tzinfo=UTC)


def create_report(sequence, **overrides):
    names = (name for name in views.Report.__struct_fields__ if "_range_" not in name)
    fields = {name: 0.0 for name in names if name.endswith("_mw")} | {
        "sequence": sequence,
        "request_id": f"request-{sequence}",
        "issued_at": START_TIME + timedelta(seconds=4 * sequence),
        "valid_for_s": 12.0,
        "shortfall_by_cause_mw": views.ShortfallByCause(),
        "planned_by_kind_mw": views.PowerByKind(battery=0.0, ev_charger=0.0, solar=0.0),
        "unavailable_cell_count": 0,
        "affected_feeders": [],
        "latency_ms": 10.0,
        "expected_range_mw": (0.0, 0.0),
    }
    return views.Report(**fields | overrides)


def list_operations(log):
    return log.list_page(requests.ListOperations(RETAINED_OPERATION_COUNT)).operations


class FakeNode:
    """Records requests. It answers with `refusal` if that is set, and never while frozen."""

    def __init__(self, node_id, cluster, node_count):
        self.id = node_id
        self.cluster = cluster
        self.socket = socket.create_server(("127.0.0.1", 0))
        self.address = self.socket.getsockname()
        self.url = f"http://127.0.0.1:{self.address[1]}"
        self.registry = CollectorRegistry()
        self._directory = tempfile.TemporaryDirectory()
        self.node_directory = Path(self._directory.name)
        self.history_directory = None
        self.requests = []
        self.refusal = None
        self.is_frozen = self.is_overdue = False
        self.delay_s = 0.0
        self.server_task = None
        self.operation_copier = OperationCopier(
            node_count // 2,
            lambda: [node.id for node in cluster.nodes if node is not self],
            lambda peer, copy: cluster.nodes[peer].operation_copier.handle_message(node_id, copy),
        )

    def start_write_timer(self):
        return lambda: self.is_overdue

    async def submit(self, request):
        if isinstance(request, requests.LogOperation | requests.ListOperations):
            return self.cluster.answer_log_request(request)
        self.requests.append(request)
        if self.is_frozen:
            await asyncio.Event().wait()
        if self.delay_s:
            await asyncio.sleep(self.delay_s)
        return self.refusal or msgspec.json.encode(self._create_view(request))

    def _create_view(self, request):
        archive = self.cluster.archive
        match request:
            case requests.PostTarget(request_id=request_id, export_change_mw=target_mw):
                return archive.find(request_id) or self.cluster.add_report(
                    request_id=request_id, target_mw=target_mw or 0.0
                )
            case requests.ListReports():
                return archive.list_page(request)
            case requests.ListNewestReports():
                return archive.list_page(requests.ListReports(1, descending=True))
            case requests.ListResources():
                names = "north", "south"
                resources = [
                    ResourceView(name=name, version=0, feeders=[], home_count=0) for name in names
                ]
                return ResourceList(version=0, resources=resources)
            case requests.GetReport(sequence):
                return archive.get(sequence)
            case requests.GetCapacity():
                fields = dict.fromkeys(views.Capacity.__struct_fields__, 7)
                return views.Capacity(**fields | {"bands": []})
            case requests.ListFeeders():
                columns = {name: [] for name in views.FeederTable.__struct_fields__}
                return views.FeederTable(**columns | {"voltage_limits_pu": (0.94, 1.1)})
            case requests.GetModel():
                fields = dict.fromkeys(ModelView.__struct_fields__, 0)
                return ModelView(**fields | {"digest": "", "change": None})
        return self.get_status()

    def get_status(self):
        nodes = [
            views.NodeStatus(
                id=node.id,
                pid=1,
                url=node.url,
                site="[a]",
                state="up",
                head_count=1,
                replica_count=1,
            )
            for node in self.cluster.nodes
        ]
        return views.Status(node=self.id, dispatcher_head=self.cluster.head, nodes=nodes, groups=[])

    def is_ready(self):
        return self.refusal is None

    async def stop_server(self):
        self.server_task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self.server_task


class FakeCluster:
    def __init__(self, node_count, http):
        self.http = http
        self.archive = ReportArchive()
        self.operator_log = OperatorLog([])
        self.has_log_quorum = True
        self.last_sequence = 0
        self.head = 0
        self.nodes = [FakeNode(node_id, self, node_count) for node_id in range(node_count)]
        self.config = ClientConfig([node.url for node in self.nodes], TOKENS.operate)

    def add_report(self, **overrides):
        self.last_sequence += 1
        report = create_report(self.last_sequence, **overrides)
        self.archive.add(report)
        return report

    def answer_log_request(self, request):
        if not self.has_log_quorum:
            return requests.Refusal("unavailable", "no head")
        if isinstance(request, requests.ListOperations):
            return msgspec.json.encode(self.operator_log.list_page(request))
        self.operator_log.store_operation(request.operation)
        return msgspec.json.encode(request.operation)

    async def send_request(self, method, path, token=TOKENS.operate, headers=(), **options):
        """Call node 0, and return the status code and the body, parsed if it is JSON."""
        headers = dict(headers) | ({"authorization": f"Bearer {token}"} if token else {})
        url = self.nodes[0].url + path
        async with self.http.request(method, url, headers=headers, **options) as response:
            is_json = response.content_type == "application/json"
            return response.status, await (response.json() if is_json else response.text())


@contextlib.asynccontextmanager
async def start_fake_cluster(node_count=1, tokens_by_node=None, **server_options):
    async with aiohttp.ClientSession() as http:
        cluster = FakeCluster(node_count, http)
        for node in cluster.nodes:
            tokens = (tokens_by_node or {}).get(node.id, TOKENS)
            server = serve_api(node, node.socket, tokens, **server_options)
            node.server_task = asyncio.create_task(server)
        try:
            yield cluster
        finally:
            await asyncio.gather(*(node.stop_server() for node in cluster.nodes))
