"""The ASGI application. Every request is admitted, then validated, then handled."""

import logging
from collections.abc import AsyncIterator
from dataclasses import dataclass
from functools import partial
from typing import Final

import msgspec
from starlette.applications import Starlette
from starlette.middleware.cors import CORSMiddleware
from starlette.requests import Request
from starlette.responses import AsyncContentStream, Content, Response, StreamingResponse
from starlette.routing import Route
from starlette.types import ASGIApp

from cellvpp.api.admission import AdmissionControl
from cellvpp.api.connections import ConnectionTable
from cellvpp.api.console_files import create_console_endpoints, create_static_endpoint
from cellvpp.api.endpoint import JSON_MEDIA_TYPE, Call, Endpoint, Services, create_json_response
from cellvpp.api.errors import ApiError
from cellvpp.api.openapi import create_openapi_document
from cellvpp.api.operation_recorder import OperationRecorder
from cellvpp.api.resource_access import check_access, find_resource
from cellvpp.api.routes import (
    anomalies,
    dispatches,
    export_service,
    grid,
    history,
    limits,
    model,
    monitoring,
    names,
    operations,
    operator_log,
    rankings,
    resources,
    schedules,
    settlement,
    unresponsive,
)
from cellvpp.api.schemas import ErrorBody
from cellvpp.api.validation import parse_body, parse_parameters
from cellvpp.errors import InputError

# Routes are matched in order, so posting a target comes first.
ENDPOINTS: Final = (
    *dispatches.ENDPOINTS,
    *monitoring.ENDPOINTS,
    *grid.ENDPOINTS,
    *names.ENDPOINTS,
    *rankings.ENDPOINTS,
    *operations.ENDPOINTS,
    *operator_log.ENDPOINTS,
    *model.ENDPOINTS,
    *limits.ENDPOINTS,
    *resources.ENDPOINTS,
    *schedules.ENDPOINTS,
    *settlement.ENDPOINTS,
    *unresponsive.ENDPOINTS,
    *history.ENDPOINTS,
    *export_service.ENDPOINTS,
    *anomalies.ENDPOINTS,
)
_ERROR_HEADERS: Final = {
    401: {"www-authenticate": "Bearer"},
    429: {"retry-after": "1"},
    503: {"retry-after": "1"},
}

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class RequestPipeline:
    services: Services
    admission: AdmissionControl
    connections: ConnectionTable
    recorder: OperationRecorder
    max_body_bytes: int

    async def handle_request(self, endpoint: Endpoint, request: Request) -> Response:
        try:
            response = await self._call_handler(endpoint, request)
        except ApiError as error:
            response = _create_error_response(error)
        except InputError as error:
            response = _create_error_response(ApiError("invalid_request", str(error)))
        except Exception as error:  # a handler holds no replicated state
            _logger.exception("request failed", extra={"path": endpoint.path})
            reason = "unavailable" if endpoint.method == "GET" else "outcome_unknown"
            response = _create_error_response(ApiError(reason, f"the request failed: {error!r}"))
        if isinstance(response, StreamingResponse):
            response.body_iterator = self._guard_stream(endpoint, request, response.body_iterator)
        operation = endpoint.handler.__name__
        self.services.metrics.responses.labels(operation, response.status_code).inc()
        return response

    async def _call_handler(self, endpoint: Endpoint, request: Request) -> Response:
        authorization = request.headers.get("authorization", "")
        caller = await self.admission.admit_request(authorization, endpoint.permission)
        if endpoint.permission in ("dispatch", "operate"):
            self.connections.mark_as_writer((request.scope["client"], request.scope["server"]))
        parameters_type, body_type = endpoint.get_input_types()
        parameters = parse_parameters(request, parameters_type)
        max_body_bytes = endpoint.max_body_bytes or self.max_body_bytes
        body = await parse_body(request, body_type, max_body_bytes) if body_type else None
        is_overdue = self.services.backend.start_write_timer()
        call = Call(
            self.services,
            parameters,
            body,
            request.headers,
            caller,
            request.is_disconnected,
            is_overdue,
        )
        try:
            check_access(endpoint, call)
            if endpoint.permission == "dispatch":
                self.admission.check_resource_rate(authorization, find_resource(call))
        except ApiError:
            await self.admission.throttle_refusal()
            raise
        if endpoint.reads_operator_log:
            await self.recorder.wait_for_stored_operations()
        if endpoint.logged_as is None:
            return await endpoint.handler(call)
        arguments = msgspec.to_builtins(parameters) | msgspec.to_builtins(body or {})
        async with self.recorder.record_operation(endpoint.logged_as, caller.name, arguments):
            return await endpoint.handler(call)

    async def _guard_stream(
        self, endpoint: Endpoint, request: Request, chunks: AsyncContentStream
    ) -> AsyncIterator[Content]:
        """Yield `chunks` while the token is valid. Then abort, so that no part passes for all."""
        if request.method == "HEAD":
            return
        authorization = request.headers.get("authorization", "")
        async for chunk in chunks:
            if not self.admission.is_authorized(authorization, endpoint.permission):
                self.connections.abort_connection(
                    (request.scope["client"], request.scope["server"])
                )
                return
            yield chunk

    async def refuse_route(self, reason: str, request: Request, _: Exception) -> Response:
        await self.admission.throttle_refusal()
        message = f"no route {request.method} {request.scope['path']}; /openapi.json lists them"
        return _create_error_response(ApiError(reason, message))


def _create_error_response(error: ApiError) -> Response:
    body = ErrorBody(error.reason, str(error), error.is_outcome_unknown)
    response = create_json_response(body, error.status_code)
    response.headers.update(_ERROR_HEADERS.get(error.status_code, {}))
    return response


def create_application(pipeline: RequestPipeline) -> ASGIApp:
    openapi_json = msgspec.json.encode(create_openapi_document(ENDPOINTS))
    endpoints = [
        *ENDPOINTS,
        create_static_endpoint("/openapi.json", openapi_json, JSON_MEDIA_TYPE),
        *create_console_endpoints(),
    ]
    routes = [
        Route(endpoint.path, partial(pipeline.handle_request, endpoint), methods=[endpoint.method])
        for endpoint in endpoints
    ]
    exception_handlers = {
        404: partial(pipeline.refuse_route, "not_found"),
        405: partial(pipeline.refuse_route, "method_not_allowed"),
    }
    application = Starlette(routes=routes, exception_handlers=exception_handlers)
    application.router.redirect_slashes = False  # every error is JSON
    # A console that one node served calls the others. Any origin is safe, because the only
    # credential is a bearer token, which a browser never attaches by itself.
    return CORSMiddleware(
        application,
        allow_origins=["*"],
        allow_methods=["GET", "POST", "PUT", "DELETE"],
        allow_headers=["authorization", "cache-control"],
    )
