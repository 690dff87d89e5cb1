"""The registered devices. A registration is in the database file before its client's response."""

import logging
import sqlite3
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, field
from http import HTTPStatus
from pathlib import Path
from typing import Final, NamedTuple

import msgspec
from msgspec.structs import replace

from cellvpp.errors import InputError
from cellvpp.gateways.csip_aus.access import LFDI_PATTERN, ClientAccess, HomeSettings
from cellvpp.gateways.csip_aus.controls import Schedule
from cellvpp.gateways.csip_aus.errors import RequestError
from cellvpp.gateways.csip_aus.evidence import FIXED_VAR_MODE, Declarations
from cellvpp.gateways.csip_aus.measurements import fill_declared_times
from cellvpp.gateways.csip_aus.readings import Sample, UsagePoint

MAX_USAGE_POINT_COUNT: Final = 16

_logger = logging.getLogger(__name__)


class Registration(msgspec.Struct, frozen=True):
    client: str  # the LFDI of the certificate
    lfdi: str
    changed_time: int
    category: str | None = None
    home_name: str | None = None
    usage_points: dict[str, UsagePoint] = {}  # by mRID
    declarations: Declarations = Declarations()
    is_home_implied: bool = True  # False if its client chose `home_name` among several
    revoked_home_name: str | None = None  # its last home, which another client has registered

    def list_reading_ids(self) -> list[str]:
        """Return the mRIDs of the readings that the gateway uses."""
        points = self.usage_points.values()
        return [mrid for point in points for mrid, channel in point.channels.items() if channel]


@dataclass(slots=True, eq=False)
class Device:
    """An `EndDevice`. Only its registration survives a restart."""

    registration: Registration
    schedule: Schedule
    samples: dict[str, dict[str, Sample]] = field(default_factory=dict)  # by point, then reading
    documents: dict[str, str] = field(default_factory=dict)  # settings and status, by resource
    is_home_refused: bool = False  # it has named a home that its client has no access to

    @property
    def href(self) -> str:
        return f"/edev/{self.registration.lfdi}"

    def get_usage_point(self, mrid: str) -> UsagePoint:
        if (point := self.registration.usage_points.get(mrid)) is None:
            raise RequestError(f"there is no MirrorUsagePoint {mrid!r}", HTTPStatus.NOT_FOUND)
        return point


class Listing(NamedTuple):
    """What one client finds in its lists, for as long as it has this `access`."""

    access: ClientAccess
    devices: list[Device]
    usage_points: list[tuple[Device, str]]  # with the mRID of each


class Registry:
    """Devices are indexed by client first, so a request can reach only those of its client."""

    def __init__(self, path: Path, access: dict[str, ClientAccess], now_s: float) -> None:
        self._start_s = now_s
        self.access = access  # replace it when the client table changes
        self.devices = defaultdict[str, dict[str, Device]](dict)  # by client, then by LFDI
        self.devices_by_home: dict[str, Device] = {}
        self._devices_by_reading: dict[str, Device] = {}  # one of those that use each mRID
        self._shared_reading_ids: set[str] = set()  # that several devices have used at once
        self._listings: dict[str, Listing] = {}  # by client
        try:
            _restrict_file_modes(path)
            self._database = sqlite3.connect(path, isolation_level=None)
            self._database.executescript(
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
                "CREATE TABLE IF NOT EXISTS devices (client, lfdi, record, UNIQUE (client, lfdi))"
            )
            for (record,) in self._database.execute("SELECT record FROM devices ORDER BY rowid"):
                self._index_device(Device(_decode_registration(record), Schedule(now_s)))
        except (OSError, sqlite3.Error, msgspec.DecodeError) as error:
            raise InputError(f"cannot read the registrations in {path}: {error}") from error
        self._run_checkpoint()

    def close(self) -> None:
        self._database.close()

    def get_home_name(self, device: Device) -> str | None:
        """Return the device's home, if its client still has access to that home."""
        name, access = device.registration.home_name, self.access.get(device.registration.client)
        if name and access and name in access.home_names:
            return name if self.devices_by_home.get(name) is device else None
        return None

    def is_revoked(self, device: Device) -> bool:
        """Whether its row has left the client table, or its home has passed to another client."""
        if device.registration.revoked_home_name:
            return True
        name, access = device.registration.home_name, self.access.get(device.registration.client)
        return name is not None and not (access and name in access.home_names)

    def check_access(self, device: Device) -> None:
        if self.is_revoked(device):
            name = device.registration.home_name or device.registration.revoked_home_name
            message = f"this client no longer has access to connection point {name!r}"
            raise RequestError(message, HTTPStatus.FORBIDDEN)

    def get_settings(self, device: Device) -> HomeSettings:
        settings = self.access[device.registration.client].settings
        return settings.get(device.registration.home_name or "", HomeSettings())

    def is_aggregator_device(self, device: Device) -> bool:
        """Whether `device` stands for an aggregator itself, and so takes no home's slot."""
        client, lfdi = device.registration.client, device.registration.lfdi
        has_home = device.registration.home_name or device.registration.revoked_home_name
        return lfdi == client and self.access[client].is_aggregator and not has_home

    def get_listing(self, client: str) -> Listing:
        """Omit an aggregator's revoked devices, so that their refusals do not stop its poll."""
        access, listing = self.access[client], self._listings.get(client)
        if listing is None or listing.access is not access:
            devices = list(self.devices[client].values())
            if access.is_aggregator:
                devices = [each for each in devices if each.registration.lfdi != client]
                devices = [self.get_device(client, client), *devices]
                devices = [each for each in devices if not self.is_revoked(each)]
            points = [(each, mrid) for each in devices for mrid in each.registration.usage_points]
            listing = self._listings[client] = Listing(access, devices, points)
        return listing

    def get_device(self, client: str, lfdi: str) -> Device:
        """An aggregator always has a device of its own, which is stored once it is changed."""
        if device := self.devices[client].get(lfdi.upper()):
            return device
        if lfdi.upper() == client and self.access[client].is_aggregator:
            return Device(Registration(client, client, 0), Schedule(self._start_s))
        raise RequestError(f"this client has no EndDevice {lfdi!r}", HTTPStatus.NOT_FOUND)

    def add_device(self, registration: Registration, now_s: float) -> Device:
        """Register a device. A direct client with one home need not send its connection point.

        A revoked device that is registered again stays revoked until it names a permitted home.
        """
        client, lfdi = registration.client, registration.lfdi
        access = self.access[client]
        if not LFDI_PATTERN.fullmatch(lfdi):
            raise RequestError(f"lFDI must be 40 hexadecimal digits, not {lfdi!r}")
        if not access.is_aggregator and lfdi != client:
            raise RequestError(f"lFDI {lfdi} is not that of the certificate", HTTPStatus.FORBIDDEN)
        devices = self.devices[client]
        if lfdi == client and access.is_aggregator:
            return self.get_device(client, lfdi)
        if lfdi in devices and not (access.is_aggregator and self.is_revoked(devices[lfdi])):
            raise RequestError(f"EndDevice {lfdi} is already registered", HTTPStatus.CONFLICT)
        if lfdi in devices:
            return devices[lfdi]
        home_count = len(access.home_names)
        if len(devices) >= home_count:
            listed = self.get_listing(client).devices
            if sum(not self.is_aggregator_device(each) for each in listed) >= home_count:
                self._evict_refused_device(client)
        device = Device(registration, Schedule(now_s))
        if access.only_home_name:
            self.set_home(device, access.only_home_name)
        else:
            self._store_registration(device, device.registration)
        return device

    def remove_device(self, device: Device) -> None:
        client, lfdi = device.registration.client, device.registration.lfdi
        self._database.execute("DELETE FROM devices WHERE client = ? AND lfdi = ?", (client, lfdi))
        self._run_checkpoint()
        self._unindex_device(device)
        self.devices[client].pop(lfdi, None)
        self._listings.pop(client, None)

    def set_home(self, device: Device, name: str) -> None:
        if name not in self.access[device.registration.client].home_names:
            device.is_home_refused = True
            raise RequestError(f"this client has no access to connection point {name!r}")
        owner = self.devices_by_home.get(name, device)
        if owner is not device:
            if self.get_home_name(owner):
                message = f"connection point {name!r} has another EndDevice"
                raise RequestError(message, HTTPStatus.CONFLICT)
            self._detach_device(owner)
        is_implied = self.access[device.registration.client].only_home_name == name
        registration = replace(device.registration, home_name=name, is_home_implied=is_implied)
        self._store_registration(device, replace(registration, revoked_home_name=None))

    def set_declarations(self, device: Device, declarations: Declarations) -> None:
        if device.registration.declarations != declarations:
            registration = replace(device.registration, declarations=declarations)
            self._store_registration(device, registration)

    def set_usage_point(self, device: Device, mrid: str, point: UsagePoint) -> None:
        """Devices may share reading mRIDs, but none may redefine a reading under another's own.

        Conformance procedure S-ALL-05 requires that refusal. Samples are stored by device, so it
        protects no data: the mRID then counts as shared, and the client's retry succeeds.
        """
        if (previous := device.registration.usage_points.get(mrid)) == point:
            return
        channels = previous.channels if previous else {}
        for reading_id in point.channels.keys() - channels:
            channel = point.channels[reading_id]
            if channel and channel in channels.values() and self._is_foreign(reading_id, device):
                self._shared_reading_ids.update(point.channels.keys() - channels)
                message = f"reading {reading_id} belongs to another EndDevice"
                raise RequestError(message, HTTPStatus.FORBIDDEN)
        points = device.registration.usage_points | {mrid: point}
        if len(points) > MAX_USAGE_POINT_COUNT:
            raise RequestError(f"an EndDevice has at most {MAX_USAGE_POINT_COUNT} usage points")
        self._store_registration(device, replace(device.registration, usage_points=points))
        for reading_id in point.channels:  # their units may have changed
            if point.channels[reading_id] != channels.get(reading_id):
                device.samples.get(mrid, {}).pop(reading_id, None)

    def remove_usage_point(self, device: Device, mrid: str) -> None:
        points = dict(device.registration.usage_points)
        del points[mrid]
        self._store_registration(device, replace(device.registration, usage_points=points))
        device.samples.pop(mrid, None)

    def _detach_device(self, device: Device) -> None:
        """Free the home of a revoked device. An aggregator's stays stored, and so stays revoked."""
        old = device.registration
        access = self.access.get(old.client)
        if access and access.only_home_name:  # its next request moves it to that home
            self._store_registration(device, replace(old, home_name=None))
        elif old.lfdi != old.client:
            revoked = replace(old, home_name=None, usage_points={}, revoked_home_name=old.home_name)
            self._store_registration(device, revoked)
            device.samples.clear()
        else:
            self.remove_device(device)

    def _evict_refused_device(self, client: str) -> None:
        """Remove one device that has named only homes without access, or raise `RequestError`."""
        for device in self.devices[client].values():
            has_no_home = device.registration.home_name is None and not self.is_revoked(device)
            if device.is_home_refused and has_no_home:
                self.remove_device(device)
                return
        raise RequestError("this client has one EndDevice per home", HTTPStatus.FORBIDDEN)

    def _is_foreign(self, reading_id: str, device: Device) -> bool:
        """Whether one other device alone uses `reading_id`, and has from its first declaration.

        An mRID that a device has changed to comes from a client update, which others will repeat.
        """
        owner = self._devices_by_reading.get(reading_id, device)
        if owner is device or reading_id in self._shared_reading_ids:
            return False
        return any(
            next(mrid for mrid, other in point.channels.items() if other == channel) == reading_id
            for point in owner.registration.usage_points.values()
            if (channel := point.channels.get(reading_id))
        )

    def _store_registration(self, device: Device, registration: Registration) -> None:
        self._database.execute(
            "REPLACE INTO devices VALUES (?, ?, ?)",
            (registration.client, registration.lfdi, msgspec.json.encode(registration)),
        )
        self._run_checkpoint()
        old = device.registration
        if (
            old.lfdi not in self.devices[old.client]
            or (old.home_name, old.revoked_home_name)
            != (registration.home_name, registration.revoked_home_name)
            or old.usage_points.keys() != registration.usage_points.keys()
        ):
            self._listings.pop(old.client, None)
        self._unindex_device(device)
        device.registration = registration
        self._index_device(device)

    def _run_checkpoint(self) -> None:
        """Move the write-ahead log into the database file, which operators copy as a backup.

        Each change is already durable, so a failure must not fail its request.
        """
        try:
            self._database.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchall()
        except sqlite3.Error as error:
            _logger.error("checkpoint of the registrations failed", extra={"reason": str(error)})

    def _index_device(self, device: Device) -> None:
        registration = device.registration
        self.devices[registration.client][registration.lfdi] = device
        if registration.home_name:
            self.devices_by_home[registration.home_name] = device
        for reading_id in registration.list_reading_ids():
            if self._devices_by_reading.get(reading_id, device) is not device:
                self._shared_reading_ids.add(reading_id)
            self._devices_by_reading[reading_id] = device

    def _unindex_device(self, device: Device) -> None:
        if device.registration.home_name:
            del self.devices_by_home[device.registration.home_name]
        for reading_id in device.registration.list_reading_ids():
            if self._devices_by_reading.get(reading_id) is device:
                del self._devices_by_reading[reading_id]


def _decode_registration(record: bytes) -> Registration:
    """Releases up to 0.5.0 stored only two of the declarations, beside the other fields."""
    fields = msgspec.json.decode(record, type=dict)
    if "declarations" not in fields:
        modes = FIXED_VAR_MODE if fields.get("supports_fixed_var") else None
        fields["declarations"] = {"rating_w": fields.get("rating_w"), "supported_modes": modes}
    registration = msgspec.convert(fields, Registration)
    return replace(registration, usage_points=fill_declared_times(registration.usage_points))


def _restrict_file_modes(path: Path) -> None:
    """SQLite gives new log files the mode of `path`. Releases up to 0.4.0 left all at 0644."""
    path.touch(0o600)
    for suffix in ("", "-wal", "-shm"):
        with suppress(FileNotFoundError):
            Path(f"{path}{suffix}").chmod(0o600)
