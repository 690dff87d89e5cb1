"""Routes that read and change the model. Its files name every home, so they need `operate`."""

import asyncio
from collections.abc import AsyncIterator
from typing import Final

from starlette.responses import Response, StreamingResponse

from cellvpp.api.endpoint import (
    BINARY_MEDIA_TYPE,
    Call,
    Endpoint,
    create_json_response,
    forward_read,
    forward_request,
)
from cellvpp.api.errors import ApiError
from cellvpp.api.schemas import ChangeParameters, Input, ModelFile, NewChange
from cellvpp.model.store import MissingObjectError
from cellvpp.protocol import requests
from cellvpp.protocol.model_change import ChangeOptions, ModelView

_DOWNLOAD_CHUNK_BYTES: Final = 1 << 18


async def get_model(call: Call[Input, None]) -> Response:
    """Return the active model version, and the progress of the newest change."""
    return await forward_read(call, requests.GetModel())


async def start_model_change(call: Call[Input, NewChange]) -> Response:
    """Start to change the model. A repeated `request_id` starts nothing."""
    body = call.body
    options = ChangeOptions(body.activation, body.are_removed_homes_disconnected, body.timeout_s)
    return await forward_request(call, requests.ApplyModel(body.digest, body.request_id, options))


async def confirm_model_change(call: Call[ChangeParameters, None]) -> Response:
    """Confirm that the network has been switched, so that a held change is activated."""
    return await forward_request(call, requests.DecideChange(call.parameters.id, True))


async def abort_model_change(call: Call[ChangeParameters, None]) -> Response:
    """Abort a change that is not being activated yet."""
    return await forward_request(call, requests.DecideChange(call.parameters.id, False))


async def store_model_file(call: Call[Input, bytearray]) -> Response:
    """Store an index, a bundle or a name directory at this node. The others fetch it from there."""
    digest = await asyncio.to_thread(call.services.backend.model_store.put, call.body)
    return create_json_response(ModelFile(digest))


async def get_model_file(call: Call[ModelFile, None]) -> Response:
    """Return a model file, if this node has it. A node has the bundles of the shards it hosts."""
    store, digest = call.services.backend.model_store, call.parameters.digest
    try:
        content = await asyncio.to_thread(store.read, digest)
    except MissingObjectError as error:
        raise ApiError("not_found", f"this node has no intact model file {digest}") from error

    async def iterate_chunks() -> AsyncIterator[bytes]:
        for start in range(0, len(content), _DOWNLOAD_CHUNK_BYTES):
            yield bytes(content[start : start + _DOWNLOAD_CHUNK_BYTES])
            await asyncio.sleep(0)  # a fast reader never makes the transport wait

    return StreamingResponse(iterate_chunks(), media_type=BINARY_MEDIA_TYPE)


ENDPOINTS: Final = (
    Endpoint("GET", "/v1/model", get_model, ModelView),
    Endpoint(
        "POST",
        "/v1/model/changes",
        start_model_change,
        ModelView,
        "operate",
        logged_as="start_model_change",
    ),
    Endpoint(
        "POST",
        "/v1/model/changes/{id}/confirm",
        confirm_model_change,
        ModelView,
        "operate",
        logged_as="confirm_model_change",
    ),
    Endpoint(
        "POST",
        "/v1/model/changes/{id}/abort",
        abort_model_change,
        ModelView,
        "operate",
        logged_as="abort_model_change",
    ),
    Endpoint("POST", "/v1/model/files", store_model_file, ModelFile, "operate"),
    Endpoint("GET", "/v1/model/files/{digest}", get_model_file, BINARY_MEDIA_TYPE, "operate"),
)
