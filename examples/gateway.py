"""A gateway for one cell, written from docs/gateway-protocol.md. It does not import cellvpp.

    python examples/gateway.py HOST_DIRECTORY/gateway-0.json

It drives the devices itself, so it times every lease on its own clock. To connect real equipment,
replace `Home.read_devices` and `Home.write_devices`.
"""

import asyncio
import contextlib
import json
import logging
import os
import secrets
import ssl
import struct
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec

KINDS = ("battery", "ev_charger", "solar")  # in merit order
UINT8, INT16, INT32, FLOAT32 = 2, 3, 4, 6
FORMATS = {UINT8: "B", INT16: "h", INT32: "i", FLOAT32: "f"}
OFFLINE, LAPSED, LEASED, SETTLED = 0, 1, 2, 3
NO_LEASE = -1
NO_ANSWER = -32_768
MAX_INT16 = 32_767
BASELINE_MEMORY_S = 300.0
MAX_FRAME_BYTES = 16 << 20
SILENCE_TIMEOUT_S = 3.0
KEEPALIVE_INTERVAL_S = 0.5
REDIAL_DELAY_S = 0.2
CONTROL_INTERVAL_S = 0.1
CLOCK_ID = time.CLOCK_BOOTTIME if sys.platform == "linux" else time.CLOCK_MONOTONIC_RAW


def read_clock_s():
    return time.clock_gettime(CLOCK_ID)  # unlike `time.monotonic`, it counts suspend


def clamp_value(value, minimum, maximum):
    return max(minimum, min(value, maximum))


def encode_array(code, values):
    return msgspec.msgpack.Ext(code, struct.pack(f"<{len(values)}{FORMATS[code]}", *values))


def encode_readings(values):
    """Saturate, so that one home's reading cannot prevent the frame. None means no answer."""
    return encode_array(
        INT16,
        [
            NO_ANSWER if value is None else round(clamp_value(value, -MAX_INT16, MAX_INT16))
            for value in values
        ],
    )


def decode_array(code, payload):
    return [value for (value,) in struct.iter_unpack(f"<{FORMATS[code]}", payload)]


@dataclass
class Lease:
    """The newest envelope or setpoints that a home has accepted."""

    id: tuple = (0, 0)
    revision: int = 0
    expiry_s: float = 0.0
    value: object = None

    def accept_newer(self, frame, duration_s, value):
        order = tuple(frame["lease_id"]), frame.get("revision", 0)
        if order > (self.id, self.revision):
            (self.id, self.revision), self.value = order, value
            self.expiry_s = frame["token"][1] + duration_s

    def get_live_value(self):
        # Expiring one control step early ensures that no device acts on an expired lease.
        return self.value if read_clock_s() + CONTROL_INTERVAL_S < self.expiry_s else None


class Home:
    def __init__(self, entry):
        self.ratings_w = {kind: entry[f"{kind}_w"] for kind in KINDS}
        self.default_limits_w = entry["default_export_limit_w"], entry["default_import_limit_w"]
        self.envelope, self.setpoints = Lease(), Lease()
        self.load_w = self.voltage_mpu = self.stored_wh = self.storable_wh = 0
        self.preferred_w, self.minimum_w, self.maximum_w = (
            dict.fromkeys(KINDS, 0) for _ in range(3)
        )
        self.control_devices()

    def read_devices(self):
        """Model steady sunshine, a small load, a half-full battery and a charging vehicle."""
        battery_w, charger_w, solar_w = self.ratings_w.values()
        available_w = int(0.8 * solar_w)
        self.load_w, self.voltage_mpu = 500, 1000
        self.stored_wh = self.storable_wh = battery_w
        self_consumption_w = clamp_value(self.load_w - available_w, -battery_w, battery_w)
        self.preferred_w = {
            "battery": self_consumption_w,
            "ev_charger": -charger_w,
            "solar": available_w,
        }
        self.minimum_w = {"battery": -battery_w, "ev_charger": -charger_w, "solar": 0}
        self.maximum_w = {"battery": battery_w, "ev_charger": 0, "solar": available_w}

    def write_devices(self, powers_w):
        """Model devices that follow at once. With real ones, `total_w` must be measured.

        Return the power that each device has accepted, or None if the devices do not say.
        """
        self.total_w = sum(powers_w.values())
        return powers_w

    def control_devices(self):
        """An `OSError` from the devices takes only this home offline."""
        try:
            self.change_w, self.is_online = self._apply_leases(), True
        except OSError:
            self.change_w, self.is_online = None, False

    def get_confirmed_w(self, lease_id):
        return self.change_w if self.setpoints.id == lease_id or not self.is_online else 0

    def get_status(self, newest_lease_id):
        if not self.is_online:
            return OFFLINE
        if self.envelope.get_live_value() is None:
            return LAPSED
        is_inside = self.bounds_w[0] <= self.total_w <= self.bounds_w[1]
        return SETTLED if is_inside and self.envelope.id == newest_lease_id else LEASED

    def measure_change_w(self):
        """Return the change from the baseline, which keeps a lapsed envelope for a while."""
        is_recent = read_clock_s() < self.envelope.expiry_s + BASELINE_MEMORY_S
        export_limit_w, import_limit_w = (
            is_recent and self.envelope.value
        ) or self.default_limits_w
        preferred_w = sum(self.preferred_w.values())
        return self.total_w - clamp_value(
            preferred_w, -import_limit_w, export_limit_w + self.load_w
        )

    def _apply_leases(self):
        """Set the devices from the live leases or the default, and return the accepted change."""
        limits_w = self.envelope.get_live_value()
        if limits_w is None:
            self.setpoints.value = None
        export_limit_w, import_limit_w = limits_w or self.default_limits_w
        self.read_devices()
        self.bounds_w = -import_limit_w, export_limit_w + self.load_w
        powers_w = dict(self.preferred_w)
        baseline_w = self._shift_total(powers_w, sum(powers_w.values()))
        changes_w = self.setpoints.get_live_value() or {}
        for kind, change_w in changes_w.items():
            self._move_device(powers_w, kind, change_w)
        self._shift_total(powers_w, baseline_w + sum(changes_w.values()))
        accepted_w = self.write_devices(powers_w)
        return (self.total_w if accepted_w is None else sum(accepted_w.values())) - baseline_w

    def _shift_total(self, powers_w, target_w):
        target_w = clamp_value(target_w, *self.bounds_w)
        for kind in KINDS:
            self._move_device(powers_w, kind, target_w - sum(powers_w.values()))
        return sum(powers_w.values())

    def _move_device(self, powers_w, kind, change_w):
        power_w = powers_w[kind] + change_w
        powers_w[kind] = clamp_value(power_w, self.minimum_w[kind], self.maximum_w[kind])


class Cell:
    """Answers the head's frames. `reply(type, **fields)` sends to the node that asked."""

    def __init__(self, home_entries):
        self.homes = [Home(entry) for entry in home_entries]
        self._devices = [
            (home, kind) for kind in KINDS for home in self.homes if home.ratings_w[kind]
        ]
        self._boot_id = secrets.randbits(63)
        self._newest_lease_id = (0, 0)
        self._newest_sequence = 0
        self._pending_reading = None  # the time that it is due, and its `reply`

    def handle_frame(self, frame, reply):
        match frame:
            case {"type": "Poll"}:
                self._send_telemetry(reply)
            case {"type": "Envelopes", "token": [self._boot_id, _]}:
                self._accept_envelopes(frame)
            case {"type": "Setpoints", "token": [self._boot_id, _], "addressed": [1]}:
                self._accept_setpoints(frame, reply)

    def control_homes(self):
        for home in self.homes:
            home.control_devices()
        if self._pending_reading and read_clock_s() >= self._pending_reading[0]:
            self._send_meter_reading()

    def _send_telemetry(self, reply):
        homes, devices = self.homes, self._devices
        reply(
            "Telemetry",
            token=[self._boot_id, read_clock_s()],
            lease_id=self._newest_lease_id,
            status=encode_array(UINT8, [home.get_status(self._newest_lease_id) for home in homes]),
            load_w=encode_readings([home.load_w for home in homes]),
            voltage_mpu=encode_readings([home.voltage_mpu for home in homes]),
            preferred_w=encode_readings([home.preferred_w[kind] for home, kind in devices]),
            minimum_w=encode_readings([home.minimum_w[kind] for home, kind in devices]),
            maximum_w=encode_readings([home.maximum_w[kind] for home, kind in devices]),
            stored_wh=encode_array(INT32, [sum(home.stored_wh for home in homes)]),
            storable_wh=encode_array(INT32, [sum(home.storable_wh for home in homes)]),
        )

    def _accept_envelopes(self, frame):
        self._newest_lease_id = max(self._newest_lease_id, tuple(frame["lease_id"]))
        rows = zip(self.homes, frame["export_limit_w"], frame["import_limit_w"], strict=True)
        for home, *limits_w in rows:
            if limits_w[0] != NO_LEASE:
                home.envelope.accept_newer(frame, frame["duration_s"][0], limits_w)
        self.control_homes()

    def _accept_setpoints(self, frame, reply):
        lease_id = tuple(frame["lease_id"])
        if lease_id[1] > self._newest_sequence:
            if self._pending_reading:
                self._send_meter_reading()
            self._newest_sequence = lease_id[1]
            self._pending_reading = read_clock_s() + frame["meter_after_s"], reply
        changes_w = {home: {} for home in self.homes}
        for (home, kind), change_w in zip(self._devices, frame["change_w"], strict=True):
            changes_w[home][kind] = change_w
        confirmed_w = []
        for home in self.homes:
            if home.envelope.get_live_value():
                home.setpoints.accept_newer(frame, frame["duration_s"], changes_w[home])
            home.control_devices()
            confirmed_w.append(home.get_confirmed_w(lease_id))
        confirmed = encode_readings(confirmed_w)
        reply("Acknowledgement", lease_id=lease_id, is_final=True, confirmed_w=confirmed)

    def _send_meter_reading(self):
        (_, reply), self._pending_reading = self._pending_reading, None
        homes = [home for home in self.homes if home.is_online]
        net_export_w = sum(home.total_w - home.load_w for home in homes)
        reply(
            "MeterReading",
            sequence=self._newest_sequence,
            change_w=encode_array(INT32, [sum(home.measure_change_w() for home in homes)]),
            net_export_w=encode_array(INT32, [net_export_w]),
            home_count=encode_array(INT32, [len(homes)]),
        )


class Gateway:
    """Keeps a connection to every node."""

    def __init__(self, manifest_path):
        self._manifest = manifest = json.loads(manifest_path.read_text())
        if manifest["cell_count"] != 1:
            sys.exit(f"{manifest_path} has cell_count = {manifest['cell_count']}, expected 1")
        self._cell = Cell(manifest["homes"])
        self._nodes = {}  # by id
        self._nodes_path = manifest_path.with_suffix(".nodes")
        self._tasks = asyncio.TaskGroup()
        directory = manifest_path.parent
        self._tls = ssl.create_default_context(cafile=directory / "ca.pem")
        self._tls.load_cert_chain(directory / "secrets" / f"gateway-{manifest['gateway_id']}.pem")

    async def run(self):
        async with self._tasks:
            for node in self._list_initial_nodes():
                self._add_node(node)
            while True:
                await asyncio.sleep(CONTROL_INTERVAL_S)
                self._cell.control_homes()

    def _list_initial_nodes(self):
        """Include the nodes announced before a restart: those of the manifest may be retired."""
        path = self._nodes_path
        nodes = [*(json.loads(path.read_text()) if path.exists() else ()), *self._manifest["nodes"]]
        return list({node["id"]: node for node in nodes if not self._is_revoked(node)}.values())

    def handle_announcement(self, frame):
        node = {key: frame[key] for key in ("id", "address", "port")}
        if node != self._nodes.get(node["id"]) and not self._is_revoked(node):
            self._add_node(node)
            write_atomically(self._nodes_path, json.dumps(list(self._nodes.values())))

    def _is_revoked(self, node):
        return node["id"] in self._manifest.get("revoked_nodes", ())

    def _add_node(self, node):
        if node["id"] not in self._nodes:
            self._tasks.create_task(self._maintain_connection(node["id"]))
        self._nodes[node["id"]] = node

    async def _maintain_connection(self, node_id):
        name = f"node-{node_id}"
        while True:
            node = self._nodes[node_id]
            try:
                async with asyncio.timeout(SILENCE_TIMEOUT_S):
                    reader, writer = await asyncio.open_connection(
                        node["address"], node["port"], ssl=self._tls, server_hostname=name
                    )
                with contextlib.ExitStack() as cleanup:
                    cleanup.callback(writer.transport.abort)
                    cleanup.callback(asyncio.create_task(send_keepalives(writer)).cancel)
                    await self._serve_node(reader, writer)
            except (OSError, EOFError, msgspec.DecodeError) as error:
                logging.warning("%s: %r", name, error)
            await asyncio.sleep(REDIAL_DELAY_S)

    async def _serve_node(self, reader, writer):
        manifest = self._manifest

        def reply(frame_type, **fields):
            write_frame(
                writer, frame_type, first_cell=manifest["first_cell"], cell_count=1, **fields
            )

        cluster = {key: manifest[key] for key in ("cluster_id", "fingerprint")}
        identity = {"kind": "gateway", "id": manifest["gateway_id"]}
        write_frame(writer, "Hello", version=1, lane="urgent", **cluster, **identity)
        while True:
            match frame := await read_frame(reader):
                case {"type": "Rejection", "reason": reason}:
                    raise ConnectionError(reason)
                case {"type": "NodeAddress"}:
                    self.handle_announcement(frame)
                case _:
                    self._cell.handle_frame(frame, reply)


def write_atomically(path, text):
    temporary_path = path.with_suffix(".tmp")
    with temporary_path.open("w") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)


async def read_frame(reader):
    """Return the next frame, or None for a keepalive."""
    async with asyncio.timeout(SILENCE_TIMEOUT_S):
        length = int.from_bytes(await reader.readexactly(4))
        if length > MAX_FRAME_BYTES:
            raise ConnectionError(f"frame of {length} bytes exceeds {MAX_FRAME_BYTES}")
        payload = await reader.readexactly(length)
    return msgspec.msgpack.decode(payload, ext_hook=decode_array) if payload else None


def write_frame(writer, frame_type, **fields):
    payload = msgspec.msgpack.encode({"type": frame_type, **fields})
    if not writer.is_closing():
        writer.write(len(payload).to_bytes(4) + payload)


async def send_keepalives(writer):
    while not writer.is_closing():
        writer.write(bytes(4))
        await asyncio.sleep(KEEPALIVE_INTERVAL_S)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Gateway(Path(sys.argv[1])).run())
