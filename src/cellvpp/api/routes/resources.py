"""Routes that define resources: the sets of feeders that take targets of their own."""

import secrets
from typing import Any, Final

import msgspec
from starlette.responses import Response

from cellvpp.api.backend import fetch_view_json
from cellvpp.api.endpoint import Call, Endpoint, create_json_response, forward_read, forward_request
from cellvpp.api.resource_access import filter_resources
from cellvpp.api.schemas import (
    MAX_RESOURCE_FEEDER_COUNT,
    Input,
    ResourceChangeParameters,
    ResourceParameters,
    ResourceTerms,
)
from cellvpp.protocol.requests import DeleteResource, GetResource, ListResources, SetResource
from cellvpp.protocol.resources import ResourceList, ResourceView

_MAX_BODY_BYTES: Final = 40 * MAX_RESOURCE_FEEDER_COUNT
_PATH: Final = "/v1/resources/{name}"


async def list_resources(call: Call[Input, None]) -> Response:
    """Return the default resource, and then the others by name, as far as the token allows."""
    response = await forward_read(call, ListResources())
    return create_json_response(filter_resources(call.caller, bytes(response.body)))


async def get_resource(call: Call[ResourceParameters, None]) -> Response:
    """Return a resource's feeders."""
    return await forward_read(call, GetResource(call.parameters.name))


async def set_resource(call: Call[ResourceChangeParameters, ResourceTerms]) -> Response:
    """Create a resource, or replace its feeders. The others belong to the default resource.

    It is a 409 to name another resource's feeder, or to move one that has a committed block.
    """
    fields = call.body.feeders, await _find_read_version(call), secrets.token_hex(8)
    return await forward_request(call, SetResource(call.parameters.name, *fields))


async def delete_resource(call: Call[ResourceChangeParameters, None]) -> Response:
    """Return a resource's feeders to the default resource. Its reports remain readable."""
    fields = await _find_read_version(call), secrets.token_hex(8)
    return await forward_request(call, DeleteResource(call.parameters.name, *fields))


async def _find_read_version(call: Call[ResourceChangeParameters, Any]) -> int:
    """A request names a version, so that a late copy cannot undo another request."""
    if call.parameters.read_version is not None:
        return call.parameters.read_version
    view = await fetch_view_json(call.services.backend, ListResources())
    return msgspec.json.decode(view, type=ResourceList).version


ENDPOINTS: Final = (
    Endpoint("GET", "/v1/resources", list_resources, ResourceList, admits_limited_tokens=True),
    Endpoint("GET", _PATH, get_resource, ResourceView),
    Endpoint("PUT", _PATH, set_resource, ResourceView, "operate", _MAX_BODY_BYTES, "set_resource"),
    Endpoint(
        "DELETE", _PATH, delete_resource, ResourceList, "operate", logged_as="delete_resource"
    ),
)
