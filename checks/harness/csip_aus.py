"""A gateway in virtual time, without sockets."""

import math

import numpy as np
from envoy_schema.server.schema.sep2.der import DefaultDERControl, DERControlListResponse
from msgspec.structs import replace

from cellvpp.gateways.csip_aus.access import ClientAccess, HomeSettings
from cellvpp.gateways.csip_aus.client_states import ClientStateStore
from cellvpp.gateways.csip_aus.controls import ControlIssuer
from cellvpp.gateways.csip_aus.homes import HomeTable
from cellvpp.gateways.csip_aus.registry import Registry
from cellvpp.gateways.csip_aus.resources import Request, Resources
from cellvpp.gateways.csip_aus.uplink import Uplink
from cellvpp.gateways.csip_aus.versions import DEFAULT_VERSION
from cellvpp.leases.terms import LeaseClass, LeaseId
from cellvpp.protocol.gateway_frames import Envelopes, HomeRegister, Poll

TERMS = LeaseClass()
UNIX_OFFSET_S = 1_800_000_000.6
CLIENT, OTHER_CLIENT = "A" * 40, "B" * 40
CSIP_NAMESPACE = "https://csipaus.org/ns"
SITE_ROLE, DEVICE_ROLE = "03", "49"  # `roleFlags`


def encode_document(tag, content):
    return f'<{tag} xmlns="urn:ieee:std:2030.5:ns">{content}</{tag}>'.encode()


def encode_device(lfdi):
    return encode_document(
        "EndDevice", f"<lFDI>{lfdi}</lFDI><sFDI>0</sFDI><changedTime>0</changedTime>"
    )


def encode_response(lfdi, mrid, status):
    return encode_document(
        "DERControlResponse",
        f"<endDeviceLFDI>{lfdi}</endDeviceLFDI><status>{status}</status><subject>{mrid}</subject>",
    )


def _encode_channels(lfdi, contents):
    return "".join(
        f"<MirrorMeterReading><mRID>{lfdi[:30]}{index:02}</mRID>{content}</MirrorMeterReading>"
        for index, content in enumerate(contents)
    )


def encode_site_meter(lfdi, units=(38, 63, 29)):
    """The default channels are active power, reactive power and voltage."""
    types = [f"<ReadingType><uom>{unit}</uom></ReadingType>" for unit in units]
    return encode_document(
        "MirrorUsagePoint",
        "<mRID>01</mRID><roleFlags>03</roleFlags><serviceCategoryKind>0</serviceCategoryKind>"
        f"<status>1</status><deviceLFDI>{lfdi}</deviceLFDI>{_encode_channels(lfdi, types)}",
    )


def encode_period(end_s, duration_s=0):
    """`end_s` is on the monotonic clock. The gateway clips a period's end to its receipt."""
    start = math.ceil(end_s + UNIX_OFFSET_S) - duration_s
    return f"<timePeriod><duration>{duration_s}</duration><start>{start}</start></timePeriod>"


def encode_readings(lfdi, export_w, period=""):
    values = [f"<Reading>{period}<value>{value}</value></Reading>" for value in (-export_w, 0, 253)]
    return encode_document("MirrorMeterReadingList", _encode_channels(lfdi, values))


def encode_single_reading(lfdi, channel, value):
    reading = f"<Reading><value>{value}</value></Reading>"
    return encode_document("MirrorMeterReading", f"<mRID>{lfdi[:30]}{channel:02}</mRID>{reading}")


def create_register(header, names, initial_export_w=None):
    """Return one cell of polled homes, each with 5 kW of solar."""
    count = len(names)
    return HomeRegister(
        *header,
        1.0,
        np.int32([0]),
        np.int32([count]),
        np.arange(count, dtype=np.int32),
        "".join(names).encode(),
        np.int32([len(name) for name in names]),
        np.ones(count, np.uint8),
        *(np.full(count, value, np.int32) for value in (0, 0, 0, 5000)),
        initial_export_w,
        TERMS,
        np.float32([230]),
    )


def encode_settings(rating_w, ramp_rate=0, modes=None, limits="0F"):
    """`modes` and `limits` are `modesEnabled` and `doeModesEnabled`. None leaves one out."""
    return encode_document(
        "DERSettings",
        (f"<modesEnabled>{modes}</modesEnabled>" if modes else "")
        + f"<setGradW>{ramp_rate}</setGradW><setMaxW><multiplier>0</multiplier>"
        f"<value>{rating_w}</value></setMaxW><updatedTime>0</updatedTime>"
        + (
            f'<doeModesEnabled xmlns="{CSIP_NAMESPACE}">{limits}</doeModesEnabled>'
            if limits
            else ""
        ),
    )


class Gateway:
    """Each of `clients` is registered for one home with 5 kW of solar, with a site meter.

    Unless `has_settings` is false, each has reported that its four limits are enabled.
    """

    def __init__(
        self, directory, clients=(CLIENT, OTHER_CLIENT), now_s=0.0, home_count=3, has_settings=True
    ):
        self.now_s, self._home_count, self._confirmations = now_s, home_count, {}
        access = {lfdi: ClientAccess(False, {f"{home:06}"}) for home, lfdi in enumerate(clients)}
        self.homes, self.version = HomeTable(), DEFAULT_VERSION
        path = directory / "registrations.sqlite"
        self.registry = Registry(path, access, now_s)
        self.states = ClientStateStore(path, self.homes, UNIX_OFFSET_S)
        issuer = ControlIssuer(self.homes, UNIX_OFFSET_S)
        self.resources = Resources(self.registry, self.homes, issuer, self.states)
        self.uplink = Uplink(self.homes, boot_id=int(now_s))
        self.send_register(shard=0, version=1)
        for lfdi in clients:
            if not self.registry.devices[lfdi]:
                self.send_request("POST", "/edev", encode_device(lfdi), lfdi)
                self.send_request("POST", "/mup", encode_site_meter(lfdi), lfdi)
                if has_settings:
                    self.send_request("PUT", f"/edev/{lfdi}/der/settings", encode_settings(0), lfdi)
        self.now_s += 1

    def set_home_settings(self, **fields):
        """Fill the optional columns of `CLIENT`'s row of the client table."""
        settings = {"000000": HomeSettings(**fields)}
        self.registry.access[CLIENT] = self.registry.access[CLIENT]._replace(settings=settings)

    def _fill_homes(self, value):
        return np.full(self._home_count, value, np.int32)

    def send_register(self, shard, version, initial_export_w=None, **fields):
        self.header, names = (0, shard, version), [f"{home:06}" for home in range(self._home_count)]
        register = replace(create_register(self.header, names, initial_export_w), **fields)
        self.register = register
        self.uplink.receive_frame(0, register, self.now_s)
        self.states.restore_states(self.now_s)

    def get_telemetry(self):
        return self.uplink.receive_frame(0, Poll(*self.header), self.now_s)[0]

    def send_lease(
        self, sequence, export_w, duration_s=TERMS.lease_s, token=None, checksum=0, **terms
    ):
        """Each of `terms` is the value of a per-home field of `Envelopes`."""
        frame = Envelopes(
            *self.header,
            token or self.get_telemetry().token,
            LeaseId(1, sequence),
            np.float32([12]),
            self._fill_homes(export_w),
            self._fill_homes(1500),
            np.float32([duration_s]),
            checksum=checksum,
            **{name: self._fill_homes(value) for name, value in terms.items()},
        )
        self.uplink.receive_frame(0, frame, self.now_s)

    def send_request(self, method, path, body=b"", client=CLIENT):
        """Each client keeps one connection open, until `close_connections`."""
        if confirm_receipt := self._confirmations.pop(client, None):
            confirm_receipt(self.now_s)
        request = Request(client, self.now_s, body, limit=255, version=self.version)
        reply = self.resources.handle_request(method, path, request)
        self._confirmations[client] = reply.confirm_receipt
        return reply.body

    def close_connections(self):
        self._confirmations.clear()

    def list_controls(self):
        body = self.send_request("GET", f"/edev/{CLIENT}/derc")
        return DERControlListResponse.from_xml(body).DERControl or []

    def get_default(self):
        return DefaultDERControl.from_xml(self.send_request("GET", f"/edev/{CLIENT}/dderc"))

    def send_response(self, status=2, index=0):
        body = encode_response(CLIENT, self.list_controls()[index].mRID, status)
        self.send_request("POST", f"/edev/{CLIENT}/rsp", body)

    def add_meter(self, mrid, role_flags, phases=(0,), first_id=0):
        """Declare active power on each of `phases`, with reading mRIDs from `first_id` on."""
        readings = "".join(
            f"<MirrorMeterReading><mRID>{first_id + index:02}</mRID>"
            f"<ReadingType><phase>{phase}</phase><uom>38</uom></ReadingType></MirrorMeterReading>"
            for index, phase in enumerate(phases)
        )
        content = (
            f"<mRID>{mrid}</mRID><roleFlags>{role_flags}</roleFlags>"
            "<serviceCategoryKind>0</serviceCategoryKind><status>1</status>"
            f"<deviceLFDI>{CLIENT}</deviceLFDI>{readings}"
        )
        self.send_request("POST", "/mup", encode_document("MirrorUsagePoint", content))

    def send_powers(self, mrid, *exports_w, first_id=0):
        """Post a value for the first readings of a meter from `add_meter`."""
        readings = "".join(
            f"<MirrorMeterReading><mRID>{first_id + index:02}</mRID>"
            f"<Reading>{encode_period(self.now_s)}<value>{-export_w}</value></Reading>"
            "</MirrorMeterReading>"
            for index, export_w in enumerate(exports_w)
        )
        body = encode_document("MirrorMeterReadingList", readings)
        self.send_request("POST", f"/edev/{CLIENT}/mup/{mrid}", body)

    def send_reading(self, export_w, period=None):
        """Return the sequence of the lease that is then settled."""
        period = encode_period(self.now_s) if period is None else period
        self.send_request(
            "POST", f"/edev/{CLIENT}/mup/01", encode_readings(CLIENT, export_w, period)
        )
        return self.get_telemetry().settled_sequence[0]
