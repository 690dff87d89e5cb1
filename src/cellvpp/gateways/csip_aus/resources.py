"""The IEEE 2030.5 resources: a request and the time in, a reply out."""

import logging
import math
from collections.abc import Callable, Sequence
from http import HTTPStatus
from typing import Final, NamedTuple, TypeVar

from envoy_schema.server.schema.csip_aus import connection_point
from envoy_schema.server.schema.sep2 import der, end_device
from envoy_schema.server.schema.sep2.base import BaseXmlModelWithNS
from envoy_schema.server.schema.sep2.device_capability import DeviceCapabilityResponse
from envoy_schema.server.schema.sep2.identification import Link, ListLink
from msgspec.structs import replace

from cellvpp.gateways.csip_aus import discovery, evidence, schema
from cellvpp.gateways.csip_aus.access import compute_sfdi
from cellvpp.gateways.csip_aus.batteries import record_baseline
from cellvpp.gateways.csip_aus.client_states import ClientStateStore
from cellvpp.gateways.csip_aus.contacts import ContactTracker
from cellvpp.gateways.csip_aus.controls import ControlIssuer
from cellvpp.gateways.csip_aus.documents import (
    ProgramRenderer,
    parse_document,
    render_document,
    render_list,
    render_time,
)
from cellvpp.gateways.csip_aus.energy import advance_counter
from cellvpp.gateways.csip_aus.errors import RequestError
from cellvpp.gateways.csip_aus.homes import READING_COLUMNS, HomeTable
from cellvpp.gateways.csip_aus.loads import record_load
from cellvpp.gateways.csip_aus.measurements import Meters, confirm_point
from cellvpp.gateways.csip_aus.planning import Control
from cellvpp.gateways.csip_aus.readings import (
    UsagePoint,
    define_channels,
    find_newest_sample,
)
from cellvpp.gateways.csip_aus.registry import MAX_USAGE_POINT_COUNT, Device, Registration, Registry
from cellvpp.gateways.csip_aus.versions import DEFAULT_VERSION

_Item = TypeVar("_Item")
_logger = logging.getLogger(__name__)

_POLLED_RESOURCES: Final = (
    "DeviceCapability",
    "EndDeviceList",
    "FunctionSetAssignmentsList",
    "DERProgramList",
    "DERList",
    "MirrorUsagePointList",
)
_DER_DOCUMENTS: Final[dict[str, type[BaseXmlModelWithNS]]] = {
    "availability": der.DERAvailability,
    "capability": schema.DERCapability,
    "settings": schema.DERSettings,
    "status": schema.DERStatus,
}


class Request(NamedTuple):
    client: str  # the LFDI of its certificate
    now_s: float
    body: bytes = b""
    start: int = 0  # of the page of a list
    limit: int = 1
    version: str = DEFAULT_VERSION


class Reply(NamedTuple):
    body: str = ""
    status: HTTPStatus = HTTPStatus.OK
    location: str | None = None
    # Call it with the time at the next request on the same connection, which proves the receipt.
    confirm_receipt: Callable[[float], None] | None = None
    is_provisional: bool = False  # a lease is on its way, so repeat the request before replying


_NO_CONTENT: Final = Reply(status=HTTPStatus.NO_CONTENT)


class Resources:
    """A path is `/NAME`, or `/edev/LFDI[/NAME[/ID]]` for a resource of one device."""

    def __init__(
        self,
        registry: Registry,
        homes: HomeTable,
        issuer: ControlIssuer,
        states: ClientStateStore,
        enterprise_number: int = 0,
    ) -> None:
        self.registry, self._homes, self._issuer = registry, homes, issuer
        self._states, self._contacts = states, ContactTracker(registry, homes)
        self.poll_rates_s: dict[str, int] = {}  # by resource; these override the model's interval
        self._renderer = ProgramRenderer(enterprise_number)
        self._routes: dict[str, dict[str, Callable[..., Reply]]] = {
            "/dcap": {"GET": self._get_capability},
            "/tm": {"GET": self._get_time},
            "/edev": {"GET": self._list_devices, "POST": self._add_device},
            "/mup": {"GET": self._list_usage_points, "POST": self._add_usage_point},
            "/edev/*": {"GET": self._get_device, "DELETE": self._remove_device},
            "/edev/*/rg": {"GET": self._get_registration},
            "/edev/*/cp": {"GET": self._get_connection_point, "PUT": self._set_connection_point},
            "/edev/*/fsa": {"GET": self._list_assignments},
            "/edev/*/assignments": {"GET": self._get_assignments},
            "/edev/*/derp": {"GET": self._list_programs},
            "/edev/*/program": {"GET": self._get_program},
            "/edev/*/dderc": {"GET": self._get_default},
            "/edev/*/derc": {"GET": self._list_controls},
            "/edev/*/derc/*": {"GET": self._get_control},
            "/edev/*/rsp": {"POST": self._add_response},
            "/edev/*/ders": {"GET": self._list_ders},
            "/edev/*/der": {"GET": self._get_der},
            "/edev/*/der/*": {"GET": self._get_der_document, "PUT": self._set_der_document},
            "/edev/*/mup/*": {
                "GET": self._get_usage_point,
                "POST": self._add_readings,
                "DELETE": self._remove_usage_point,
            },
        }
        self._control_handlers = self._get_default, self._list_controls, self._get_control

    def handle_request(self, method: str, path: str, request: Request) -> Reply:
        """Raises `RequestError`. `request.client` must be in the client table."""
        segments = path.split("/")
        identifiers = segments[2::2]
        segments[2::2] = "*" * len(identifiers)
        if (handlers := self._routes.get("/".join(segments))) is None:
            raise RequestError(f"there is no resource {path!r}", HTTPStatus.NOT_FOUND)
        if (handler := handlers.get(method)) is None:
            message = f"the method must be {' or '.join(handlers)}"
            raise RequestError(message, HTTPStatus.METHOD_NOT_ALLOWED)
        if not identifiers:
            return handler(request)
        device = self.registry.get_device(request.client, identifiers[0])
        self._assign_implied_home(device, request.now_s)
        if handler not in (self._remove_device, self._set_connection_point):
            self.registry.check_access(device)
        version = device.registration.declarations.version
        if handler in self._control_handlers and version not in (DEFAULT_VERSION, request.version):
            message = f"Accept must prefer csipaus={version}, the version of the DER's settings"
            raise RequestError(message, HTTPStatus.NOT_ACCEPTABLE)
        self._update_evidence(device, request.now_s)
        reply = handler(request, device, *identifiers[1:])
        self._save_state(device, request.now_s)
        is_poll = handler in (self._list_programs, self._get_program, self._list_controls)
        if is_poll and (home := self._find_home(device)) is not None:
            return reply._replace(
                is_provisional=self._contacts.is_lease_expected(home, request.now_s)
            )
        return reply

    def _update_evidence(self, device: Device, now_s: float) -> None:
        """Apply the device's declarations and its row of the client table to its home."""
        if (home := self._find_home(device)) is None:
            return
        row, settings = self._homes.rows[home], self.registry.get_settings(device)
        was_leasable, old_modes = (
            row["is_leasable"],
            row[["enabled_modes", "disabled_limits"]].item(),
        )
        declarations = device.registration.declarations
        evidence.record_declarations(row, declarations, settings, self._homes.terms.settle_s)
        if old_modes != row[["enabled_modes", "disabled_limits"]].item():
            self._issuer.reset_confirmations(device.schedule)
            row["is_volt_var_disabled"] = False
        if was_leasable and not row["is_leasable"]:
            self._issuer.cancel_controls(device.schedule, now_s)
            row["started_expiry_s"] = min(row["started_expiry_s"], now_s)

    def _assign_implied_home(self, device: Device, now_s: float) -> None:
        """A direct client with one home sends no connection point, so it follows its table row."""
        name = self.registry.access[device.registration.client].only_home_name
        if not device.registration.is_home_implied:
            return
        if name and name != device.registration.home_name and name in self._homes.index_by_name:
            owner = self.registry.devices_by_home.get(name)
            if not (owner and self.registry.get_home_name(owner)):
                self._move_device(device, name, now_s)

    def _move_device(self, device: Device, name: str, now_s: float) -> None:
        old_name = device.registration.home_name
        self.registry.set_home(device, name)
        if old_name in self._homes.index_by_name:  # or both homes would report the device's reading
            row = self._homes.rows[self._homes.index_by_name[old_name]]
            row["contact_expiry_s"] = min(row["contact_expiry_s"], now_s)
            row["reading_expiry_s"], row["charge_fraction"] = -math.inf, math.nan
            self._states.save_state(old_name, now_s)
        self._issuer.cancel_controls(device.schedule, now_s)

    def _save_state(self, device: Device, now_s: float) -> None:
        if (name := self.registry.get_home_name(device)) and name in self._homes.index_by_name:
            self._states.save_state(name, now_s)

    @property
    def _post_rate_s(self) -> int:
        return max(math.floor(self._homes.terms.renewal_s), 1)

    def _get_poll_rate_s(self, tag: str) -> int | None:
        return self.poll_rates_s.get(tag, self._post_rate_s if tag in _POLLED_RESOURCES else None)

    def _find_home(self, device: Device) -> int | None:
        name = self.registry.get_home_name(device)
        return self._homes.index_by_name.get(name) if name else None

    def _check_home(self, client: str, name: str | None) -> None:
        """Refuse a home of the client table that is not a polled home of this gateway."""
        if (
            name in self.registry.access[client].home_names
            and name not in self._homes.index_by_name
        ):
            if not len(self._homes.rows):
                raise RequestError("no register has arrived yet", HTTPStatus.SERVICE_UNAVAILABLE)
            _logger.warning("client table names an unknown home", extra={"home": name})
            raise RequestError(f"this gateway has no polled home {name!r}", HTTPStatus.FORBIDDEN)

    def _render_page(
        self,
        request: Request,
        tag: str,
        href: str,
        items: Sequence[_Item],
        render_item: Callable[[_Item], str],
    ) -> Reply:
        page = list(map(render_item, items[request.start : request.start + request.limit]))
        return Reply(render_list(tag, href, page, len(items), self._get_poll_rate_s(tag)))

    # Discovery and registration

    def _get_capability(self, request: Request) -> Reply:
        _, devices, points = self.registry.get_listing(request.client)
        capability = DeviceCapabilityResponse(
            href="/dcap",
            pollRate=self._get_poll_rate_s("DeviceCapability"),
            TimeLink=Link(href="/tm"),
            EndDeviceListLink=ListLink(href="/edev", all_=len(devices)),
            MirrorUsagePointListLink=ListLink(href="/mup", all_=len(points)),
        )
        return Reply(render_document(capability))

    def _get_time(self, request: Request) -> Reply:
        return Reply(render_time(self._issuer.compute_unix_time(request.now_s)))

    def _list_devices(self, request: Request) -> Reply:
        devices = self.registry.get_listing(request.client).devices
        return self._render_page(request, "EndDeviceList", "/edev", devices, self._render_device)

    def _render_device(self, device: Device) -> str:
        return discovery.render_device(device, self.registry.is_aggregator_device(device))

    def _add_device(self, request: Request) -> Reply:
        document = parse_document(request.body, request.version, end_device.EndDeviceRequest)
        lfdi, now = (document.lFDI or "").upper(), self._issuer.compute_unix_time(request.now_s)
        if not lfdi and document.sFDI == compute_sfdi(request.client):
            lfdi = request.client
        self._check_home(request.client, self.registry.access[request.client].only_home_name)
        registration = Registration(request.client, lfdi, now, document.deviceCategory)
        device = self.registry.add_device(registration, request.now_s)
        return Reply(status=HTTPStatus.CREATED, location=device.href)

    def _get_device(self, request: Request, device: Device) -> Reply:
        return Reply(self._render_device(device))

    def _remove_device(self, request: Request, device: Device) -> Reply:
        self.registry.remove_device(device)
        return _NO_CONTENT

    def _get_registration(self, request: Request, device: Device) -> Reply:
        return Reply(discovery.render_registration(device))

    def _get_connection_point(self, request: Request, device: Device) -> Reply:
        if (name := self.registry.get_home_name(device)) is None:
            raise RequestError("the EndDevice has no connection point", HTTPStatus.NOT_FOUND)
        point = connection_point.ConnectionPointResponse(href=f"{device.href}/cp", id=name)
        return Reply(render_document(point))

    def _set_connection_point(self, request: Request, device: Device) -> Reply:
        point = parse_document(
            request.body, request.version, connection_point.ConnectionPointRequest
        )
        if (name := point.id or point.id_v11 or "") != device.registration.home_name:
            device.is_home_refused |= name not in self._homes.index_by_name
            self._check_home(request.client, name)
            self._move_device(device, name, request.now_s)
        self.registry.check_access(device)
        return Reply(status=HTTPStatus.CREATED, location=f"{device.href}/cp")

    def _list_assignments(self, request: Request, device: Device) -> Reply:
        items, href = [self._get_assignments(request, device).body], f"{device.href}/fsa"
        return self._render_page(request, "FunctionSetAssignmentsList", href, items, str)

    def _get_assignments(self, request: Request, device: Device) -> Reply:
        return Reply(discovery.render_assignments(device, self._renderer.mrid_suffix))

    # Controls

    def _serve_controls(self, request: Request, device: Device) -> list[Control]:
        if (home := self._find_home(device)) is not None:
            self._contacts.record_poll(request.client, home, request.now_s)
        declarations = device.registration.declarations
        return self._issuer.serve_controls(device.schedule, home, declarations, request.now_s)

    def _list_programs(self, request: Request, device: Device) -> Reply:
        items = [self._get_program(request, device).body]
        return self._render_page(request, "DERProgramList", f"{device.href}/derp", items, str)

    def _get_program(self, request: Request, device: Device) -> Reply:
        control_count = len(self._serve_controls(request, device))
        return Reply(self._renderer.render_program(device.registration.lfdi, control_count))

    def _get_default(self, request: Request, device: Device) -> Reply:
        home, schedule, registration = self._find_home(device), device.schedule, device.registration
        default = self._issuer.serve_default(
            schedule, home, registration.declarations, request.now_s
        )

        def confirm_receipt(now_s: float) -> None:
            if home is not None and self._find_home(device) == home:
                self._issuer.confirm_default(schedule, home, default, request.now_s)
                self._save_state(device, now_s)

        body = self._renderer.render_default(
            registration.lfdi, default.base, default.ramp_rate, default.enabled_modes
        )
        return Reply(body, confirm_receipt=confirm_receipt)

    def _list_controls(self, request: Request, device: Device) -> Reply:
        controls = self._serve_controls(request, device)
        self._issuer.record_fetch(device.schedule, self._find_home(device), request.now_s)
        return self._render_page(
            request,
            "DERControlList",
            f"{device.href}/derc",
            controls,
            lambda control: self._renderer.render_control(device.registration.lfdi, control.event),
        )

    def _get_control(self, request: Request, device: Device, control_id: str) -> Reply:
        control = _find_control(device, control_id, HTTPStatus.NOT_FOUND)
        return Reply(self._renderer.render_control(device.registration.lfdi, control.event))

    def _add_response(self, request: Request, device: Device) -> Reply:
        document = parse_document(
            request.body, request.version, schema.DERControlResponse, schema.Response
        )
        if document.endDeviceLFDI.upper() != device.registration.lfdi:
            raise RequestError(f"endDeviceLFDI must be {device.registration.lfdi}")
        control_id = document.subject.upper().removesuffix(self._renderer.mrid_suffix)
        control = _find_control(device, control_id, HTTPStatus.BAD_REQUEST)
        state = evidence.classify_response(document.status)
        if (home := self._find_home(device)) is not None:
            self._issuer.record_response(device.schedule, control, state, home, request.now_s)
        return Reply(status=HTTPStatus.CREATED)

    # Settings and status

    def _list_ders(self, request: Request, device: Device) -> Reply:
        href = f"{device.href}/ders"
        return self._render_page(request, "DERList", href, [device], discovery.render_der)

    def _get_der(self, request: Request, device: Device) -> Reply:
        return Reply(discovery.render_der(device))

    def _get_der_document(self, request: Request, device: Device, name: str) -> Reply:
        if name not in device.documents:
            raise RequestError(f"the DER has no {name!r}", HTTPStatus.NOT_FOUND)
        return Reply(device.documents[name])

    def _set_der_document(self, request: Request, device: Device, name: str) -> Reply:
        if name not in _DER_DOCUMENTS:
            raise RequestError(f"the DER has no {name!r}", HTTPStatus.NOT_FOUND)
        document = parse_document(request.body, request.version, _DER_DOCUMENTS[name])
        declarations = device.registration.declarations.apply_document(document, request.version)
        charge_fraction = evidence.find_charge_fraction(document)
        self.registry.set_declarations(device, declarations)
        self._update_evidence(device, request.now_s)
        if charge_fraction is not None and (home := self._find_home(device)) is not None:
            row = self._homes.rows[home]
            row["charge_fraction"], row["charge_fraction_s"] = charge_fraction, request.now_s
        href = f"{device.href}/der/{name}"
        device.documents[name] = render_document(document.model_copy(update={"href": href}))
        return _NO_CONTENT

    # Telemetry

    def _list_usage_points(self, request: Request) -> Reply:
        return self._render_page(
            request,
            "MirrorUsagePointList",
            "/mup",
            self.registry.get_listing(request.client).usage_points,
            lambda item: discovery.render_usage_point(*item, self._post_rate_s),
        )

    def _add_usage_point(self, request: Request) -> Reply:
        document = parse_document(request.body, request.version, schema.MirrorUsagePoint)
        device = self.registry.get_device(request.client, document.deviceLFDI)
        self._assign_implied_home(device, request.now_s)
        self.registry.check_access(device)
        mrid, readings = document.mRID.upper(), document.mirrorMeterReadings or []
        if not (mrid.isascii() and mrid.isalnum() and document.roleFlags.isalnum()):
            raise RequestError("mRID and roleFlags must consist of hexadecimal digits")
        previous = device.registration.usage_points.get(mrid)
        role_flags, now = int(document.roleFlags, 16), request.now_s + self._issuer.unix_offset_s
        point = UsagePoint(role_flags, {}, now)
        if previous:
            point = self._create_meters(device).redeclare_point(mrid, now)
            point = replace(point, role_flags=role_flags)
        if not previous and len(device.registration.usage_points) >= MAX_USAGE_POINT_COUNT:
            for replaced_id in self._create_meters(device).find_replaced_ids(now):
                self.registry.remove_usage_point(device, replaced_id)
        self._record_readings(device, mrid, point, readings, request.now_s)
        self._save_state(device, request.now_s)
        status = HTTPStatus.NO_CONTENT if previous else HTTPStatus.CREATED
        return Reply(status=status, location=f"{device.href}/mup/{mrid}")

    def _get_usage_point(self, request: Request, device: Device, mrid: str) -> Reply:
        return Reply(discovery.render_usage_point(device, mrid, self._post_rate_s))

    def _remove_usage_point(self, request: Request, device: Device, mrid: str) -> Reply:
        device.get_usage_point(mrid)
        self.registry.remove_usage_point(device, mrid)
        return _NO_CONTENT

    def _add_readings(self, request: Request, device: Device, mrid: str) -> Reply:
        point = device.get_usage_point(mrid)
        document = parse_document(
            request.body, request.version, schema.MirrorMeterReadingList, schema.MirrorMeterReading
        )
        readings = getattr(document, "mirrorMeterReadings", [document]) or []
        self._record_readings(device, mrid, point, readings, request.now_s)
        return _NO_CONTENT

    def _record_readings(
        self,
        device: Device,
        mrid: str,
        point: UsagePoint,
        readings: list[schema.MirrorMeterReading],
        now_s: float,
    ) -> None:
        now = now_s + self._issuer.unix_offset_s
        point, samples = define_channels(point, readings), {}
        for reading in readings:
            channel = point.channels[reading.mRID.upper()]
            sample = find_newest_sample(reading, channel, now)
            if sample and channel:
                samples[reading.mRID.upper()] = sample
                if channel.is_directed and channel.quantity == "site_export_w" and sample.value < 0:
                    point = replace(point, has_negative_power=True)
        if samples:
            point = confirm_point(point, device.registration.usage_points, now)
        self.registry.set_usage_point(device, mrid, point)
        stored = device.samples.setdefault(mrid, {})
        for reading_id, sample in samples.items():
            if sample.time >= stored.get(reading_id, sample).time:
                stored[reading_id] = sample
        if (home := self._find_home(device)) is not None:
            self._update_home(device, home, now)

    def _create_meters(self, device: Device) -> Meters:
        points, terms = device.registration.usage_points, self._homes.terms
        start_time = device.schedule.created_s + self._issuer.unix_offset_s
        return Meters(points, device.samples, terms, start_time)

    def _update_home(self, device: Device, home: int, now: float) -> None:
        row, offset_s = self._homes.rows[home], self._issuer.unix_offset_s
        meters, margin_s = self._create_meters(device), self._post_rate_s / 2
        measurement = meters.combine_samples(now)
        # A client posts its meters one by one. The previous measurement stays until all have come,
        # or until the last post before it expires.
        is_recent = now - offset_s + margin_s < row["reading_expiry_s"]
        if is_recent and row["is_reading_complete"] and not measurement.is_complete:
            return
        if not measurement.is_complete and measurement.expiry_time <= now + margin_s:
            # A silent meter's last sample would expire the other meters' readings with it.
            measurement = meters.combine_samples(now, margin_s)
        settings = self.registry.get_settings(device)
        measurement = evidence.interpret_measurement(row, measurement, settings)
        for quantity in READING_COLUMNS:
            row[quantity] = measurement.values.get(quantity, math.nan)
        row["reading_s"] = measurement.time - offset_s
        row["newest_reading_s"] = measurement.newest_time - offset_s
        row["reading_duration_s"] = measurement.duration_s
        row["reading_expiry_s"] = measurement.expiry_time - offset_s
        row["is_reading_complete"] = measurement.is_complete
        record_load(row, self._homes.terms)
        record_baseline(row, self._homes.terms)
        if measurement.is_trusted:
            advance_counter(row, measurement.energy, offset_s)
            self._issuer.release_leases(device.schedule, home)


def _find_control(device: Device, control_id: str, error_status: HTTPStatus) -> Control:
    for control in device.schedule.controls:
        if control.event.id == control_id:
            return control
    raise RequestError(f"the EndDevice has no DERControl {control_id!r}", error_status)
