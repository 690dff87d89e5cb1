"""Applies the admin instructions of the test procedures to the gateway's server.

The procedures dictate each control, including kinds that no lease produces: generation and
load limits. `ScriptedIssuer` therefore replaces the cluster. HTTPS, the resources, the documents
and the registry are the production code.
"""

import secrets
import time
from pathlib import Path
from typing import Any, Final, NamedTuple

from aiohttp import web
from envoy_schema.server.schema.sep2.event import EventStatusType

from cellvpp.gateways.csip_aus.access import ClientAccess
from cellvpp.gateways.csip_aus.client_states import ClientStateStore
from cellvpp.gateways.csip_aus.controls import ControlIssuer, Schedule, ServedDefault
from cellvpp.gateways.csip_aus.documents import ControlBase, Event
from cellvpp.gateways.csip_aus.evidence import Declarations
from cellvpp.gateways.csip_aus.homes import HomeTable
from cellvpp.gateways.csip_aus.planning import Control
from cellvpp.gateways.csip_aus.registry import Device, Registration, Registry
from cellvpp.gateways.csip_aus.resources import Resources
from cellvpp.leases.terms import LeaseClass
from cellvpp.runtime.clock import read_monotonic_s
from checks.harness.csip_aus import create_register

_TERMS: Final = LeaseClass(renewal_s=5)  # procedures wait one post interval between readings
_LIMIT_PARAMETERS: Final = ("opModExpLimW", "opModImpLimW", "opModGenLimW", "opModLoadLimW")
# Every device has these resources, and each procedure starts with an empty registry.
_SATISFIED_INSTRUCTIONS: Final = {
    "ensure-der-control-list",
    "ensure-der-program",
    "ensure-fsa",
    "ensure-mup-list-empty",
}


class Client(NamedTuple):
    certificate_lfdi: str
    device_lfdi: str
    access: ClientAccess


class ScriptedIssuer(ControlIssuer):
    default = ControlBase(0, 0, None, None)
    ramp_rate = 27

    def serve_default(
        self, schedule: Schedule, home: int | None, declarations: Declarations, now_s: float
    ) -> ServedDefault:
        return ServedDefault(self.default, self.ramp_rate)

    def add_control(self, schedule: Schedule, parameters: dict[str, Any]) -> None:
        now, status = self.compute_unix_time(read_monotonic_s()), EventStatusType.Scheduled
        start = now + parameters.get("start_offset_seconds", 15)
        if parameters["status"] == "active":
            start = now
            for control in schedule.controls:
                if control.is_live:
                    control.event.status, control.event.status_time = (
                        EventStatusType.Superseded,
                        now,
                    )
        end = start + parameters.get("duration_seconds", 30)
        control_id, limits = secrets.token_hex(12).upper(), _read_limits(parameters)
        schedule.controls.append(Control(Event(control_id, limits, now, start, end, now, status)))


class Admin:
    def __init__(self, clients: dict[str, Client], registrations_file: Path) -> None:
        access = {client.certificate_lfdi: client.access for client in clients.values()}
        self._clients, homes = clients, HomeTable()
        names = sorted({name for each in access.values() for name in each.home_names})
        homes.terms = _TERMS
        homes.add_register(create_register((0, 0, 1), names), read_monotonic_s())
        self._registry = Registry(registrations_file, access, read_monotonic_s())
        self._issuer = ScriptedIssuer(homes, time.time() - read_monotonic_s())
        states = ClientStateStore(registrations_file, homes, self._issuer.unix_offset_s)
        self.resources = Resources(self._registry, homes, self._issuer, states)

    async def handle_request(self, request: web.BaseRequest) -> web.Response:
        instruction = await request.json()
        client, parameters = self._clients[instruction["client"]], instruction["parameters"]
        match instruction["type"]:
            case "ensure-end-device":
                self._set_registered(client, parameters["registered"])
            case "create-der-control":
                self._issuer.add_control(self._get_device(client).schedule, parameters)
            case "clear-der-controls":
                self._issuer.cancel_controls(self._get_device(client).schedule, read_monotonic_s())
            case "create-default-der-control":
                self._issuer.default = _read_limits(parameters)
                self._issuer.ramp_rate = parameters.get("setGradW", self._issuer.ramp_rate)
            case "set-poll-rate":
                self.resources.poll_rates_s[parameters["resource"]] = parameters["rate_seconds"]
            case "set-client-access" if not parameters["granted"]:
                del self._registry.access[client.certificate_lfdi]
            case name if name not in _SATISFIED_INSTRUCTIONS:
                raise web.HTTPNotImplemented(text=f"unsupported instruction {name}")
        return web.Response()

    def _get_device(self, client: Client) -> Device:
        return self._registry.get_device(client.certificate_lfdi, client.device_lfdi)

    def _set_registered(self, client: Client, is_registered: bool) -> None:
        device = self._registry.devices[client.certificate_lfdi].get(client.device_lfdi)
        if is_registered and not device:
            self._registry.add_device(
                Registration(client.certificate_lfdi, client.device_lfdi, int(time.time())),
                read_monotonic_s(),
            )
        elif device and not is_registered:
            self._registry.remove_device(device)


def _read_limits(parameters: dict[str, Any]) -> ControlBase:
    export_w, import_w, generation_w, load_w = (
        int(parameters[name]) if name in parameters else None for name in _LIMIT_PARAMETERS
    )
    return ControlBase(export_w, import_w, generation_w, load_w)
