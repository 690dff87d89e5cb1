"""Confines a token that is limited to some resources.

Invariant: such a token is served only by a route that declares how it stays inside them. A route
without a declaration refuses it, so a new one cannot expose another resource by default.
"""

from typing import Any

import msgspec

from cellvpp.api.endpoint import Call, Endpoint
from cellvpp.api.errors import ApiError
from cellvpp.api.schemas import ResourceParameters
from cellvpp.protocol.resources import ResourceList
from cellvpp.runtime.tokens import Caller


def find_resource(call: Call[Any, Any]) -> str | None:
    """Return the resource that the path, the query or the body names."""
    if isinstance(call.parameters, ResourceParameters):
        return call.parameters.name
    return getattr(call.parameters, "resource", None) or getattr(call.body, "resource", None)


def check_access(endpoint: Endpoint, call: Call[Any, Any]) -> None:
    if call.caller.resources is None or endpoint.permission is None:
        return
    if resource := find_resource(call):
        check_resource(call.caller, resource)
    elif not endpoint.admits_limited_tokens:
        raise ApiError("forbidden", "this route requires a token that is not limited to resources")


def filter_resources(caller: Caller, list_json: bytes) -> bytes:
    """Remove the resources that `caller` may not read from a `ResourceList` or null."""
    if caller.resources is None:
        return list_json
    if (table := msgspec.json.decode(list_json, type=ResourceList | None)) is None:
        return list_json
    views = [each for each in table.resources if each.name in caller.resources]
    return msgspec.json.encode(ResourceList(version=table.version, resources=views))


def check_resource(caller: Caller, resource: str) -> None:
    if caller.resources is not None and resource not in caller.resources:
        names = ", ".join(caller.resources)
        raise ApiError("forbidden", f"this token is limited to {names}, and excludes {resource!r}")
