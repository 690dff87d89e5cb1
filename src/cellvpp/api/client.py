"""The typed client of the HTTP API, with failover and safe retries."""

import asyncio
import contextlib
import itertools
import operator
import secrets
from collections.abc import AsyncGenerator, AsyncIterator, Collection, Iterable
from datetime import UTC, datetime, timedelta
from typing import Any, BinaryIO, Final, Self, TypeVar
from urllib.parse import quote, urlencode

import msgspec
from msgspec.structs import asdict

from cellvpp.api import schemas
from cellvpp.api.errors import ApiError, NodeConnectionError
from cellvpp.api.failover import HEDGE_DELAY_S, LIMIT_ATTEMPT_COUNT, RETRY_DELAY_S, TIMEOUT_S
from cellvpp.api.session import ClusterSession
from cellvpp.errors import InputError
from cellvpp.protocol import views
from cellvpp.protocol.anomalies import AnomalyList
from cellvpp.protocol.export_service import ExportServiceView
from cellvpp.protocol.history import RepairStatus
from cellvpp.protocol.limits import LimitList, LimitView
from cellvpp.protocol.model_change import ChangeOptions, ModelView
from cellvpp.protocol.operator_log import Operation, OperationPage
from cellvpp.protocol.resources import ResourceList, ResourceView
from cellvpp.protocol.schedule import DEFAULT_RESOURCE, Block
from cellvpp.protocol.settlement import SettlementPage
from cellvpp.protocol.unresponsive import UnresponsivePage
from cellvpp.runtime.credentials import ClientConfig

HEAD_LOOKUP_DELAY_S: Final = 1.0  # after a report, so that the lookup falls between dispatches
REPORT_TIMEOUT_S: Final = 120.0  # of an export service report, which a node ends sooner
FINAL_POLL_COUNT: Final = 60
FINAL_POLL_INTERVAL_S: Final = 1.0
STREAM_START_TIMEOUT_S: Final = 0.5  # after it, the newest report may be newer than the stream

StructT = TypeVar("StructT", bound=msgspec.Struct)


def _check_text(value: object) -> None:
    """Python keeps an argument's bytes that are not UTF-8 as surrogates, which cannot be sent."""
    if isinstance(value, str) and value.encode(errors="replace").decode() != value:
        raise InputError(f"{value!a} is not valid UTF-8")


def _validate_input(input_type: type[StructT], **fields: Any) -> StructT:
    """Check `fields` before they are encoded, because JSON encoding turns NaN into null."""
    try:
        for value in fields.values():
            _check_text(value)
        return msgspec.convert(fields, input_type)
    except msgspec.ValidationError as error:
        values = ", ".join(
            f"{name}={value!r}" for name, value in fields.items() if name in str(error)
        )
        raise InputError(f"invalid {values}: {error}") from error


def _format_limit_path(name: str) -> str:
    return f"/v1/limits/{quote(_validate_input(schemas.LimitParameters, name=name).name)}"


def validate_resource_name(name: str) -> str:
    """Return `name`, or raise `InputError`."""
    return _validate_input(schemas.ResourceParameters, name=name).name


def _format_resource_path(name: str) -> str:
    return f"/v1/resources/{validate_resource_name(name)}"


def _format_schedule_path(resource: str) -> str:
    return f"{_format_resource_path(resource)}/schedule"


def _format_query(parameters: schemas.Input) -> str:
    """Defaults are omitted, so that a node of 0.5.0 accepts a query of the default resource."""
    query = urlencode(msgspec.to_builtins(parameters))
    return query and f"?{query}"


def _check_stream_errors(errors: Collection[ApiError], node_count: int) -> None:
    """Raise the error that ends a stream. A 401 does so once every reachable node has sent one."""
    answers = [error for error in errors if not isinstance(error, NodeConnectionError)]
    other_answers = [error for error in answers if error.reason != "unauthorized"]
    for error in other_answers:
        if not error.is_retryable:
            raise error
    if answers and not other_answers and len(errors) == node_count:
        raise answers[0]


class Client:
    """A connection to a cluster. Create it inside an event loop, as an async context manager.

    Targets and reads go to one more node of `config.urls` every `hedge_delay_s` until one answers,
    and raise `ApiError` after `timeout_s`. Operator commands are sent once, to one live node.
    """

    def __init__(
        self,
        config: ClientConfig,
        *,
        timeout_s: float = TIMEOUT_S,
        hedge_delay_s: float = HEDGE_DELAY_S,
    ) -> None:
        self.config = config
        self._session = ClusterSession(config, timeout_s, hedge_delay_s)
        self._client_id = secrets.token_hex(8)
        self._client_sequences = itertools.count(1)
        self._unresolved_sequences: dict[tuple[str, str], int] = {}  # by resource and request_id
        self._head_lookup: asyncio.Task[None] | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        if self._head_lookup:
            self._head_lookup.cancel()
        await self._session.close()

    async def post_target(
        self,
        export_change_mw: float | None = None,
        *,
        net_export_mw: float | None = None,
        request_id: str | None = None,
        resource: str = DEFAULT_RESOURCE,
    ) -> views.Report:
        """Dispatch a change from the baseline, or an absolute net export, and return the report.

        All attempts carry one `request_id` and one `client_sequence`, so the target is dispatched
        at most once and never replaces a later target of this client. That also holds if the
        caller repeats a failed call with the same `request_id`.
        """
        client_sequence = next(self._client_sequences)
        if request_id is not None:
            client_sequence = self._unresolved_sequences.setdefault(
                (resource, request_id), client_sequence
            )
        target = _validate_input(
            schemas.Target,
            request_id=f"{self._client_id}-{client_sequence}" if request_id is None else request_id,
            export_change_mw=None if export_change_mw is None else float(export_change_mw),
            net_export_mw=None if net_export_mw is None else float(net_export_mw),
            client_id=self._client_id,
            client_sequence=client_sequence,
            resource=resource,
        )
        content = await self._session.send_request(
            "/v1/dispatches", msgspec.json.encode(target), is_conflict_permanent=True
        )
        self._unresolved_sequences.pop((resource, target.request_id), None)
        if self._head_lookup is None or self._head_lookup.done():
            self._head_lookup = asyncio.create_task(self._connect_to_head_later())
        return msgspec.json.decode(content, type=views.Report)

    async def connect_to_head(self) -> None:
        """Prefer the dispatcher's head, which saves a hop. This also runs after dispatches."""
        status = await self.get_status()
        self._session.update_discovered_urls(node.url for node in status.nodes)
        for node in status.nodes:
            if node.id == status.dispatcher_head != status.node and node.url in self._session.urls:
                self._session.preferred_url = node.url
                await self._session.send_request("/healthz")

    async def get_report(self, sequence: int) -> views.Report:
        return await self._get(f"/v1/dispatches/{sequence}", views.Report)

    async def wait_for_final(self, sequence: int) -> views.Report:
        """Return the report once it has `final_mw`, a few seconds after its interval.

        It is `unavailable` after a minute, as for a report that 0.5.0 or earlier stored.
        """
        for _ in range(FINAL_POLL_COUNT):
            if (report := await self.get_report(sequence)).final_mw is not None:
                return report
            await asyncio.sleep(FINAL_POLL_INTERVAL_S)
        raise ApiError("unavailable", f"report {sequence} has no final value")

    async def find_report(
        self, request_id: str, resource: str = DEFAULT_RESOURCE
    ) -> views.Report | None:
        query = _validate_input(schemas.PageParameters, request_id=request_id, resource=resource)
        return next(iter((await self._get_page(query)).dispatches), None)

    async def iterate_reports(
        self,
        since: datetime | None = None,
        until: datetime | None = None,
        resource: str = DEFAULT_RESOURCE,
    ) -> AsyncIterator[views.Report]:
        """Yield the stored reports with `since <= issued_at < until`, in sequence order."""
        query = _validate_input(
            schemas.PageParameters, since=since, until=until, limit=250, resource=resource
        )
        while True:
            page = await self._get_page(query)
            for report in page.dispatches:
                yield report
            if page.next_cursor is None:
                return
            query = msgspec.structs.replace(query, cursor=page.next_cursor)

    async def get_settlement(
        self,
        since: datetime | None = None,
        until: datetime | None = None,
        resource: str = DEFAULT_RESOURCE,
    ) -> SettlementPage:
        """Return the total and every 5-minute row of a period, by default the last 24 hours."""
        path = f"{_format_resource_path(resource)}/intervals"

        async def fetch_page(since: datetime | None, until: datetime | None) -> SettlementPage:
            query = _validate_input(schemas.PeriodParameters, since=since, until=until)
            return await self._get(path + _format_query(query), SettlementPage)

        page = first = await fetch_page(since, until)
        until = first.total.start + timedelta(seconds=first.total.duration_s)
        while page.next_since:
            page = await fetch_page(page.next_since, until)
            first.intervals.extend(page.intervals)
        return msgspec.structs.replace(first, next_since=None)

    async def stream_reports(
        self, cursor: int | None = None, resource: str = DEFAULT_RESOURCE
    ) -> AsyncGenerator[views.Report, None]:
        """Yield each report after sequence `cursor` (default: the newest) once and in order.

        The stream resumes at another node after a failure, and waits through an outage.
        """
        validate_resource_name(resource)
        if cursor is None:
            cursor = await self._find_stream_start(resource)
        urls = self._session.order_urls()
        errors_by_url: dict[str, ApiError] = {}  # since the last line was received
        for url in itertools.cycle(urls):
            path = (
                f"/v1/dispatches/stream{_format_query(schemas.StreamParameters(resource, cursor))}"
            )
            try:
                async with contextlib.aclosing(self._session.stream_lines(url, path)) as lines:
                    async for line in lines:
                        errors_by_url.clear()
                        field, _, value = line.partition(b": ")
                        if field == b"id":
                            cursor = int(value)
                        elif field == b"data":
                            report = msgspec.json.decode(value, type=views.Report)
                            cursor = report.sequence
                            yield report
            except ApiError as error:
                errors_by_url[url] = error
                _check_stream_errors(errors_by_url.values(), len(set(urls)))
            await asyncio.sleep(RETRY_DELAY_S)

    async def list_resources(self) -> ResourceList:
        return await self._get("/v1/resources", ResourceList)

    async def get_resource(self, name: str) -> ResourceView:
        return await self._get(_format_resource_path(name), ResourceView)

    async def set_resource(
        self, name: str, feeders: Iterable[int | str], *, read_version: int | None = None
    ) -> ResourceView:
        """Create a resource, or replace its `feeders`, which are ids or names.

        It is a conflict if the resource has changed after `read_version`, by default the present.
        """
        if isinstance(feeders, str):
            raise InputError(f"feeders={feeders!r} must be a list of ids or names")
        values = [each if isinstance(each, str) else operator.index(each) for each in feeders]
        for value in values:
            _check_text(value)
        body = msgspec.json.encode(_validate_input(schemas.ResourceTerms, feeders=values))
        content = await self._change_resource("PUT", name, body, read_version)
        return msgspec.json.decode(content, type=ResourceView)

    async def delete_resource(self, name: str, *, read_version: int | None = None) -> ResourceList:
        """Return its feeders to the default resource. Its reports remain readable."""
        content = await self._change_resource("DELETE", name, None, read_version)
        return msgspec.json.decode(content, type=ResourceList)

    async def get_schedule(self, resource: str = DEFAULT_RESOURCE) -> views.ScheduleView:
        return await self._get(_format_schedule_path(resource), views.ScheduleView)

    async def set_schedule(
        self,
        blocks: Iterable[Block],
        resource: str = DEFAULT_RESOURCE,
        *,
        minimum_stored_mwh: float | None = None,
        read_version: int | None = None,
    ) -> views.ScheduleView:
        """Replace all blocks, and the reserve if it is given. No delay lets it undo a later change.

        It is a conflict unless the schedule has `read_version`, by default the present one.
        """
        terms = [_validate_input(schemas.BlockTerms, **asdict(block)) for block in blocks]
        body = _validate_input(
            schemas.ScheduleTerms,
            blocks=terms,
            minimum_stored_mwh=minimum_stored_mwh and float(minimum_stored_mwh),
        )
        return await self._change_schedule("PUT", resource, "", body, read_version)

    async def cancel_block(self, resource: str = DEFAULT_RESOURCE) -> views.ScheduleView:
        """Remove the running block. Polled homes may follow it until `committed_until`."""
        return await self._change_schedule("POST", resource, "/cancel", schemas.Input(), None)

    async def get_capacity(
        self, horizon_s: float = 0.0, resource: str = DEFAULT_RESOURCE
    ) -> views.Capacity:
        """`resource` may be `ALL_RESOURCES`."""
        _check_text(resource)
        query = _format_query(schemas.CapacityParameters(resource, horizon_s))
        return await self._get(f"/v1/capacity{query}", views.Capacity)

    async def list_feeders(self) -> views.FeederTable:
        return await self._get("/v1/feeders", views.FeederTable)

    async def get_feeder(self, feeder_id: int) -> views.FeederView:
        return await self._get(f"/v1/feeders/{feeder_id}", views.FeederView)

    async def get_cell(self, cell_id: int) -> views.CellView:
        return await self._get(f"/v1/cells/{cell_id}", views.CellView)

    async def get_home(self, home_id: int) -> views.HomeView:
        return await self._get(f"/v1/homes/{home_id}", views.HomeView)

    async def list_anomalies(self, limit: int = 100, feeder: int | None = None) -> AnomalyList:
        query = {"limit": limit} if feeder is None else {"limit": limit, "feeder": feeder}
        return await self._get(f"/v1/anomalies?{urlencode(query)}", AnomalyList)

    async def list_unresponsive_devices(
        self, limit: int = 100, cursor: int = 0
    ) -> UnresponsivePage:
        query = urlencode({"limit": limit, "cursor": cursor})
        return await self._get(f"/v1/unresponsive-devices?{query}", UnresponsivePage)

    async def find_ids(self, axis: str, name: str) -> list[int]:
        """Return the ids of the "feeders", "cells" or "homes" that have `name`, ignoring case."""
        _check_text(name)
        if axis == "feeders":
            table = await self.list_feeders()
            pairs = zip(table.id, table.name, strict=True)
            return [feeder_id for feeder_id, other in pairs if other.casefold() == name.casefold()]
        content = await self._session.send_request(f"/v1/{axis}?{urlencode({'name': name})}")
        return [element["id"] for element in msgspec.json.decode(content)[axis]]

    async def get_status(self) -> views.Status:
        return await self._get("/v1/status", views.Status)

    async def get_export_service(
        self,
        since: datetime | None = None,
        until: datetime | None = None,
        **query: str | int | None,
    ) -> ExportServiceView:
        """Rank elements by curtailment. `query` can have `by`, `feeder`, `cell` and `limit`."""
        content = await self._fetch_export_service("", since, until, query)
        return msgspec.json.decode(content, type=ExportServiceView)

    async def get_export_service_csv(
        self,
        since: datetime | None = None,
        until: datetime | None = None,
        **query: str | int | None,
    ) -> bytes:
        return await self._fetch_export_service(".csv", since, until, query)

    async def _fetch_export_service(
        self, suffix: str, since: datetime | None, until: datetime | None, query: dict[str, Any]
    ) -> bytes:
        """It is not hedged, because every copy would make all nodes read their files."""
        period = _validate_input(schemas.PeriodParameters, since=since, until=until)
        terms = {name: value for name, value in query.items() if value is not None}
        path = f"/v1/export-service{suffix}?{urlencode(msgspec.to_builtins(period) | terms)}"
        return await self._session.send_in_turn(path, None, 1, timeout_s=REPORT_TIMEOUT_S)

    async def get_history_repairs(self) -> RepairStatus:
        return await self._get("/v1/history/repairs", RepairStatus)

    async def derate_feeder(
        self, feeder_id: int, factor: float, *, rating_version: int | None = None
    ) -> views.FeederView:
        """Scale the feeder's ratings. If this request is delayed, it cannot undo a later one.

        It is a conflict unless the feeder has `rating_version`, by default the present one.
        """
        if rating_version is None:
            rating_version = (await self.get_feeder(feeder_id)).rating_version
        body = _validate_input(schemas.Derate, factor=float(factor), rating_version=rating_version)
        return await self._post(f"/v1/feeders/{feeder_id}/derate", body, views.FeederView)

    async def list_limits(self) -> LimitList:
        return await self._get("/v1/limits", LimitList)

    async def get_limit(self, name: str) -> LimitView:
        return await self._get(_format_limit_path(name), LimitView)

    async def set_limit(
        self,
        name: str,
        *,
        feeders: Collection[int] = (),
        cells: Collection[int] = (),
        homes: Collection[int] = (),
        export_limit_mw: float | None = None,
        import_limit_mw: float | None = None,
        expires_at: datetime | None = None,
        stops_inverters: bool = False,
    ) -> LimitView:
        """Create or replace a limit on the total net power of all the homes that the ids name.

        `stops_inverters` makes it an emergency stop, which also ends their self-supply.
        """
        terms = _validate_input(
            schemas.LimitTerms,
            feeders=list(map(operator.index, feeders)),
            cells=list(map(operator.index, cells)),
            homes=list(map(operator.index, homes)),
            export_limit_mw=None if export_limit_mw is None else float(export_limit_mw),
            import_limit_mw=None if import_limit_mw is None else float(import_limit_mw),
            expires_at=expires_at,
            stops_inverters=bool(stops_inverters),
        )
        body = msgspec.json.encode(terms)
        return msgspec.json.decode(await self._change_limit("PUT", name, body), type=LimitView)

    async def delete_limit(self, name: str) -> None:
        await self._change_limit("DELETE", name, None)

    async def confirm_disconnection(self, home_id: int) -> views.HomeView:
        path = f"/v1/homes/{home_id}/disconnection"
        return await self._post(path, schemas.Input(), views.HomeView)

    async def drain_node(self, node_id: int) -> views.Status:
        return await self._post(f"/v1/nodes/{node_id}/drain", schemas.Drain(True), views.Status)

    async def undrain_node(self, node_id: int) -> views.Status:
        return await self._post(f"/v1/nodes/{node_id}/drain", schemas.Drain(False), views.Status)

    async def recover_groups(self, lost_nodes: list[int]) -> views.Status:
        body = _validate_input(schemas.Recovery, lost_nodes=lost_nodes)
        return await self._post("/v1/recovery", body, views.Status)

    async def iterate_operations(self, descending: bool = False) -> AsyncIterator[Operation]:
        """Yield the operator log, oldest first unless `descending`."""
        query: dict[str, int] = {"descending": int(descending)}
        while True:
            page = await self._get(f"/v1/operations?{urlencode(query)}", OperationPage)
            for operation in page.operations:
                yield operation
            if page.next_cursor is None:
                return
            query["cursor"] = page.next_cursor

    async def get_checkpoint(self, group: int, output: BinaryIO | None = None) -> bytes:
        """Return the committed state of `group` as frames of the log, from its head.

        The dispatcher's can have gigabytes. With `output`, it is written there and not returned.
        """
        status, path = await self.get_status(), f"/v1/groups/{group}/checkpoint"
        health = next((each for each in status.groups if each.id == group), None)
        url = next((node.url for node in status.nodes if health and node.id == health.head), None)
        try:
            return await self._session.send_in_turn(path, None, 1, first_url=url, output=output)
        except ApiError as error:
            if not (health and error.reason == "unavailable"):
                raise
            cause = health.detail or f"its head, node {health.head}, did not send it: {error}"
            raise ApiError("unavailable", f"no checkpoint of group {group}: {cause}") from error

    async def get_model(self) -> ModelView:
        return await self._get("/v1/model", ModelView)

    async def get_model_file(self, digest: str) -> bytes:
        return await self._session.send_in_turn(f"/v1/model/files/{digest}", None, node_count=1)

    async def store_model_file(self, content: memoryview) -> None:
        """Store a file at two nodes, so that a change survives the loss of either."""
        await self._session.send_in_turn("/v1/model/files", content, node_count=2)

    async def start_model_change(
        self, digest: str, request_id: str, options: ChangeOptions
    ) -> ModelView:
        fields = {"digest": digest, "request_id": request_id, **asdict(options)}
        body = msgspec.json.encode(_validate_input(schemas.NewChange, **fields))
        return await self._change_model("/v1/model/changes", body)

    async def confirm_model_change(self, change_id: int) -> ModelView:
        return await self._change_model(f"/v1/model/changes/{change_id}/confirm", b"")

    async def abort_model_change(self, change_id: int) -> ModelView:
        return await self._change_model(f"/v1/model/changes/{change_id}/abort", b"")

    async def _change_limit(self, method: str, name: str, body: bytes | None) -> bytes:
        """Name the present version, so that a delayed request cannot undo a later one.

        A conflict has no effect. It is retried only if a change of another limit has caused it.
        """
        table, attempt_numbers = await self.list_limits(), itertools.count(1)
        while True:
            path = f"{_format_limit_path(name)}?read_version={table.version}"
            try:
                return await self._session.send_once(method, path, body)
            except ApiError as error:
                is_last = next(attempt_numbers) == LIMIT_ATTEMPT_COUNT
                if error.reason != "conflict" or is_last:
                    raise
                previous, table = table, await self.list_limits()
                # Another limit's lift conflicts only with a name that is absent.
                is_named = any(each.name == name for each in (*previous.limits, *table.limits))
                if table.version == previous.version or is_named:
                    raise

    async def _change_resource(
        self, method: str, name: str, body: bytes | None, version: int | None
    ) -> bytes:
        path = _format_resource_path(name)
        if version is None:
            version = (await self.list_resources()).version
        return await self._session.send_once(method, f"{path}?read_version={version:d}", body)

    async def _change_schedule(
        self, method: str, resource: str, suffix: str, body: schemas.Input, version: int | None
    ) -> views.ScheduleView:
        if version is None:
            version = (await self.get_schedule(resource)).version
        path = f"{_format_schedule_path(resource)}{suffix}?read_version={version:d}"
        content = await self._session.send_once(method, path, msgspec.json.encode(body))
        return msgspec.json.decode(content, type=views.ScheduleView)

    async def _change_model(self, path: str, body: bytes) -> ModelView:
        return msgspec.json.decode(await self._session.send_request(path, body), type=ModelView)

    async def _connect_to_head_later(self) -> None:
        await asyncio.sleep(HEAD_LOOKUP_DELAY_S)
        with contextlib.suppress(ApiError):
            await self.connect_to_head()

    async def _find_stream_start(self, resource: str) -> int:
        """Return the sequence of the newest report as of this call, or 0.

        If the cluster is slow to answer, this host's clock decides which reports are older.
        """
        started_at = datetime.now(UTC)
        query = schemas.PageParameters(limit=1, descending=True, resource=resource)
        timeout_s: float | None = STREAM_START_TIMEOUT_S
        while True:
            try:
                async with asyncio.timeout(timeout_s):
                    reports = (await self._get_page(query)).dispatches
                return reports[0].sequence if reports else 0
            except (ApiError, TimeoutError) as error:
                if isinstance(error, ApiError) and not error.is_retryable:
                    raise
            query, timeout_s = msgspec.structs.replace(query, until=started_at), None
            await asyncio.sleep(RETRY_DELAY_S)

    async def _get_page(self, query: schemas.PageParameters) -> views.ReportPage:
        return await self._get(f"/v1/dispatches{_format_query(query)}", views.ReportPage)

    async def _get(self, path: str, view_type: type[StructT]) -> StructT:
        return msgspec.json.decode(await self._session.send_request(path), type=view_type)

    async def _post(self, path: str, body: schemas.Input, view_type: type[StructT]) -> StructT:
        content = await self._session.send_once("POST", path, msgspec.json.encode(body))
        return msgspec.json.decode(content, type=view_type)
