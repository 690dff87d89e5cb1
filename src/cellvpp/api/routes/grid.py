"""Routes for capacity, feeders, cells and homes."""

from typing import Final

import msgspec
from starlette.responses import Response

from cellvpp.api.backend import fetch_view_json
from cellvpp.api.endpoint import Call, Endpoint, forward_read, forward_request
from cellvpp.api.schemas import CapacityParameters, Derate, IdParameters, Input
from cellvpp.protocol import requests, views


async def get_capacity(call: Call[CapacityParameters, None]) -> Response:
    """Return the baseline, the power that can be held for `horizon_s`, and the stored energy."""
    return await forward_read(
        call, requests.GetCapacity(call.parameters.horizon_s, call.parameters.resource)
    )


async def list_feeders(call: Call[Input, None]) -> Response:
    """Return every feeder's headroom and voltage range, as columns in the order of their ids."""
    return await forward_read(call, requests.ListFeeders())


async def get_feeder(call: Call[IdParameters, None]) -> Response:
    """Return a feeder's headroom, its epoch and its cells' grants."""
    return await forward_read(call, requests.GetFeeder(call.parameters.id))


async def derate_feeder(call: Call[IdParameters, Derate]) -> Response:
    """Scale a feeder's ratings. A reduction is pending until the live grants fit it."""
    feeder_id, version = call.parameters.id, call.body.rating_version
    if version is None:
        view_json = await fetch_view_json(call.services.backend, requests.GetFeeder(feeder_id))
        version = msgspec.json.decode(view_json, type=views.FeederView).rating_version
    return await forward_request(call, requests.DerateFeeder(feeder_id, call.body.factor, version))


async def get_cell(call: Call[IdParameters, None]) -> Response:
    """Return a cell's grant, lease, epoch and homes."""
    return await forward_read(call, requests.GetCell(call.parameters.id))


async def get_home(call: Call[IdParameters, None]) -> Response:
    """Return a home's envelope, lease, binding constraint and setpoints."""
    return await forward_read(call, requests.GetHome(call.parameters.id))


async def confirm_disconnection(call: Call[IdParameters, Input]) -> Response:
    """Confirm that an offline home is off the network, which releases its earlier defaults."""
    return await forward_request(call, requests.ConfirmDisconnection(call.parameters.id))


ENDPOINTS: Final = (
    Endpoint("GET", "/v1/capacity", get_capacity, views.Capacity),
    Endpoint("GET", "/v1/feeders", list_feeders, views.FeederTable),
    Endpoint("GET", "/v1/feeders/{id}", get_feeder, views.FeederView),
    Endpoint(
        "POST",
        "/v1/feeders/{id}/derate",
        derate_feeder,
        views.FeederView,
        "operate",
        logged_as="derate",
    ),
    Endpoint("GET", "/v1/cells/{id}", get_cell, views.CellView),
    Endpoint("GET", "/v1/homes/{id}", get_home, views.HomeView),
    Endpoint(
        "POST",
        "/v1/homes/{id}/disconnection",
        confirm_disconnection,
        views.HomeView,
        "operate",
        logged_as="confirm_disconnection",
    ),
)
