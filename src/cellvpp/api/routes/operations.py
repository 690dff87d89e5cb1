"""Routes that change or copy the cluster. All need the operate token."""

import asyncio
from collections.abc import AsyncIterator
from typing import Final

from starlette.responses import Response, StreamingResponse

from cellvpp.api.endpoint import (
    BINARY_MEDIA_TYPE,
    Call,
    Endpoint,
    create_json_response,
    forward_request,
)
from cellvpp.api.errors import ApiError
from cellvpp.api.schemas import (
    Acknowledgement,
    Drain,
    IdParameters,
    Input,
    Recovery,
    SimulationEvent,
)
from cellvpp.protocol.requests import DrainNode, RecoverGroups
from cellvpp.protocol.views import Status
from cellvpp.runtime.wal.format import EXPORTED_SEGMENT, encode_frame


async def drain_node(call: Call[IdParameters, Drain]) -> Response:
    """Start to move a node's heads and replicas away, or let them return."""
    return await forward_request(call, DrainNode(call.parameters.id, call.body.is_drained))


async def recover_groups(call: Call[Input, Recovery]) -> Response:
    """Re-form the groups that lost their majority. Entries only on `lost_nodes` are lost."""
    return await forward_request(call, RecoverGroups(call.body.lost_nodes))


async def get_checkpoint(call: Call[IdParameters, None]) -> Response:
    """Return a group's committed state as frames of the log. Only the group's head answers."""
    groups = call.services.backend.get_status().groups
    if all(group.id != call.parameters.id for group in groups):
        message = f"there is no group {call.parameters.id}: ids run from 0 to {len(groups) - 1}"
        raise ApiError("not_found", message)
    records = await call.services.backend.export_group(call.parameters.id)
    if records is None:
        raise ApiError("unavailable", f"this node is not the head of group {call.parameters.id}")

    async def generate_frames() -> AsyncIterator[bytes]:
        while record := await asyncio.to_thread(next, records, None):  # it may read a file
            yield encode_frame([record], EXPORTED_SEGMENT)

    return StreamingResponse(generate_frames(), media_type=BINARY_MEDIA_TYPE)


async def start_simulation_event(call: Call[Input, SimulationEvent]) -> Response:
    """Start a cloud, kill a head or cut cells off. Outside a simulation this is a 404."""
    if call.services.inject_event is None:
        raise ApiError("not_found", "this cluster is not a simulation")
    states = {node.state for node in call.services.backend.get_status().nodes}
    if call.body.kind == "kill_head" and states & {"down", "catching_up"}:
        raise ApiError("conflict", "a node is down or catching up; wait until it is up again")
    description = await call.services.inject_event(call.body.kind)
    return create_json_response(Acknowledgement(description))


ENDPOINTS: Final = (
    Endpoint("POST", "/v1/nodes/{id}/drain", drain_node, Status, "operate", logged_as="drain"),
    Endpoint("POST", "/v1/recovery", recover_groups, Status, "operate", logged_as="recover"),
    Endpoint("GET", "/v1/groups/{id}/checkpoint", get_checkpoint, BINARY_MEDIA_TYPE, "operate"),
    Endpoint("POST", "/v1/simulation/events", start_simulation_event, Acknowledgement, "operate"),
)
