"""Routes that change the cluster. All need the operate token."""

from typing import Final

from starlette.responses import Response

from cellvpp.api.endpoint import Call, Endpoint, create_json_response
from cellvpp.api.errors import ApiError
from cellvpp.api.schemas import Acknowledgement, Input, SimulationEvent


async def start_simulation_event(call: Call[Input, SimulationEvent]) -> Response:
    """Start a cloud, kill a head or cut cells off. Outside a simulation this is a 404."""
    if call.services.inject_event is None:
        raise ApiError("not_found", "this cluster is not a simulation")
    description = await call.services.inject_event(call.body.kind)
    return create_json_response(Acknowledgement(description))


ENDPOINTS: Final = (
    Endpoint("POST", "/v1/simulation/events", start_simulation_event, Acknowledgement, "operate"),
)
