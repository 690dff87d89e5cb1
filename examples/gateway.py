"""A small gateway, written from docs/gateway-protocol.md. It does not import cellvpp.

    python examples/gateway.py HOST_DIRECTORY/gateway-0.json

It drives the devices itself, so it times every lease on its own clock. To connect real equipment,
replace `Home.read_devices` and `Home.write_devices`.
"""

import asyncio
import contextlib
import io
import json
import logging
import os
import secrets
import ssl
import struct
import sys
import time
from collections import defaultdict, deque
from dataclasses import dataclass
from functools import partial
from itertools import compress, islice
from pathlib import Path
from typing import NamedTuple

import msgspec

KINDS = ("battery", "ev_charger", "solar")  # in merit order
UINT8, INT32, FLOAT32, NARROW_INT32 = 2, 4, 6, 8
FORMATS = {UINT8: "B", INT32: "i", FLOAT32: "f", NARROW_INT32: "h"}
UNKNOWN = {INT32: -(2**31), NARROW_INT32: -(2**15)}
MAX_INT32 = 2**31 - 1
COUNTERS = ("net_export_ws", "change_ws", "curtailed_dispatch_ws")
COUNTER_MODULUS = 2**31
CHANGE_POINT_INTERVAL_S, CHANGE_POINT_COUNT = 0.5, 240
OFFLINE, LAPSED, LEASED = 0, 1, 2
VOLT_VAR_DISABLED = 4
POLLED_CLASS = 1
ANY_VERSION = 0
BASELINE_MEMORY_S = 300.0
MAX_FRAME_BYTES = 32 << 20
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
    """Saturate, so that one home's reading cannot prevent the frame. None means unknown."""
    return encode_array(
        INT32,
        [
            UNKNOWN[INT32] if value is None else round(clamp_value(value, -MAX_INT32, MAX_INT32))
            for value in values
        ],
    )


def decode_array(code, payload):
    values = struct.iter_unpack(f"<{FORMATS[code]}", payload)
    return [None if value == UNKNOWN.get(code) else value for (value,) in values]


@dataclass
class Lease:
    """The newest envelope or setpoints that a home has accepted."""

    id: tuple = (0, 0)
    revision: int = 0
    shard: int | None = None
    model_version: int = 0
    expiry_s: float = 0.0
    value: object = None

    def accept_newer(self, frame, duration_s, value):
        order = tuple(frame["lease_id"]), frame.get("revision", 0)
        is_newer = order > (self.id, self.revision)
        if frame["shard"] != self.shard:
            is_newer = frame["model_version"] > self.model_version
        if is_newer:
            (self.id, self.revision), self.value = order, value
            self.shard, self.model_version = frame["shard"], frame["model_version"]
            self.expiry_s = frame["token"][1] + duration_s
        return is_newer

    def get_live_value(self):
        # Expiring one control step early ensures that no device acts on an expired lease.
        return self.value if read_clock_s() + CONTROL_INTERVAL_S < self.expiry_s else None


class Listing(NamedTuple):
    """The newest register that had a home."""

    shard: int | None
    model_version: int
    initial_export_w: int


class Home:
    def __init__(self, name, ratings_w, default_limits_w=(0, 0), listing=(None, 0, 0)):
        self.name, self.ratings_w, self.default_limits_w = name, ratings_w, tuple(default_limits_w)
        self.listing = Listing(*listing)
        self.envelope, self.setpoints = Lease(), Lease()
        self.settled_shard, self.settled_id = None, (0, 0)
        self.load_w = self.voltage_mpu = self.stored_wh = self.storable_wh = 0
        self.has_volt_var = True
        self.preferred_w, self.minimum_w, self.maximum_w, self.measured_w = (
            dict.fromkeys(KINDS, 0) for _ in range(4)
        )
        self.energy_ws, self.counted_w = dict.fromkeys(COUNTERS, 0.0), {}
        self.reported_change_ws = 0  # in its shard's change series
        self.counted_s, self.counter_epoch = read_clock_s(), secrets.randbits(31)
        self.control_devices()

    def read_devices(self):
        """Model steady sunshine, a small load, a half-full battery and a charging vehicle."""
        battery_w, charger_w, solar_w = self.ratings_w.values()
        available_w = int(0.8 * solar_w)
        self.load_w, self.voltage_mpu = 500, 1000
        self.has_volt_var = False  # with real inverters: disable it, and read the setting back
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
        """Model devices that follow at once. With real ones, measure `measured_w`.

        Return the power that each device has accepted, or None if the devices do not say.
        """
        self.measured_w = powers_w
        return powers_w

    @property
    def total_w(self):
        return sum(self.measured_w.values())

    def control_devices(self):
        """An `OSError` from the devices takes only this home offline."""
        previous_s, self.counted_s = self.counted_s, read_clock_s()
        for name, power_w in self.counted_w.items():
            self.energy_ws[name] += power_w * (self.counted_s - previous_s)
        try:
            self.change_w, self.is_online = self._apply_leases(), True
            self.counted_w = dict(zip(COUNTERS, self._measure_counted_powers_w(), strict=True))
        except OSError:
            self.change_w, self.is_online = None, False
            self.counted_w, self.counter_epoch = {}, secrets.randbits(31)  # the counters stop

    def get_confirmed_w(self, lease_id):
        return self.change_w if self.setpoints.id == lease_id or not self.is_online else 0

    def get_status(self):
        if not self.is_online:
            return OFFLINE
        return LEASED if self.envelope.get_live_value() else LAPSED

    def get_settled_id(self, shard):
        """It outlasts a lapse, because a head takes its absence for a restart."""
        if self.get_status() == LEASED and self.bounds_w[0] <= self.total_w <= self.bounds_w[1]:
            self.settled_shard, self.settled_id = self.envelope.shard, self.envelope.id
        return self.settled_id if self.settled_shard == self.envelope.shard == shard else (0, 0)

    def measure_change_w(self):
        """Return the change from the baseline, which keeps a lapsed envelope for a while."""
        is_recent = read_clock_s() < self.envelope.expiry_s + BASELINE_MEMORY_S
        export_limit_w, import_limit_w = (
            is_recent and self.envelope.value
        ) or self.default_limits_w
        preferred_w = sum(self.preferred_w.values())
        return self.total_w - clamp_value(
            preferred_w, -import_limit_w, max(export_limit_w + self.load_w, 0)
        )

    def _measure_counted_powers_w(self):
        is_dispatched = any((self.setpoints.get_live_value() or {}).values())
        curtailed_w = max(self.baseline_solar_w - self.measured_w["solar"], 0) * is_dispatched
        return self.total_w - self.load_w, self.measure_change_w(), curtailed_w

    def _apply_leases(self):
        """Set the devices from the live leases or the default, and return the accepted change."""
        limits_w = self.envelope.get_live_value()
        if limits_w is None or self.setpoints.shard != self.envelope.shard:
            self.setpoints.value = None
        export_limit_w, import_limit_w = limits_w or self.default_limits_w
        self.read_devices()
        self.bounds_w = -import_limit_w, max(export_limit_w + self.load_w, 0)
        powers_w = dict(self.preferred_w)
        baseline_w = self._shift_total(powers_w, sum(powers_w.values()))
        self.baseline_solar_w = powers_w["solar"]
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


class HomeStore:
    """The homes by id. Their ratings and defaults are on disk, for a start without a node."""

    def __init__(self, path):
        self._path = path
        entries = json.loads(path.read_text()) if path.exists() else []
        self.homes = {home_id: Home(*fields) for home_id, *fields in entries}

    def register_home(self, home_id, name, ratings_w, listing):
        if home_id not in self.homes:
            self.homes[home_id] = Home(name, ratings_w, (listing.initial_export_w, 0))
        home = self.homes[home_id]
        home.name, home.ratings_w = name, ratings_w
        if listing.model_version >= home.listing.model_version:
            home.listing = listing
        return home

    def reset_unlisted_homes(self, shard, model_version):
        """No ledger charges a home that has left the model, as after a restore of an older one."""
        for home in self.homes.values():
            if home.listing.shard == shard and home.listing.model_version < model_version:
                export_w = min(home.default_limits_w[0], home.listing.initial_export_w)
                home.default_limits_w = export_w, 0
        self.save_homes()

    def save_homes(self):
        """Exit on a failure, because a home must never report a default that is not stored."""
        entries = [
            (home_id, home.name, home.ratings_w, home.default_limits_w, home.listing)
            for home_id, home in self.homes.items()
        ]
        try:
            write_atomically(self._path, json.dumps(entries))
        except OSError as error:
            sys.exit(f"cannot write {self._path}: {error}")


class Register:
    """The order of one shard's cells, homes and devices in one model version."""

    def __init__(self, frame, store):
        names = io.BytesIO(frame["names"])
        self.homes = [
            store.register_home(
                home_id,
                names.read(frame["name_lengths"][index]).decode(),
                {kind: frame[f"{kind}_w"][index] for kind in KINDS},
                Listing(
                    frame["shard"],
                    frame["model_version"],
                    frame["initial_export_w"][index] if "initial_export_w" in frame else 0,
                ),
            )
            for index, home_id in enumerate(frame["home_ids"])
        ]
        self.cell_ids = frame["cell_ids"]
        self.lease_classes = frame["lease_class"]
        remaining_homes = iter(self.homes)
        self.cells = [list(islice(remaining_homes, count)) for count in frame["home_counts"]]
        self.cell_indices = [index for index, cell in enumerate(self.cells) for _ in cell]
        feeder_ids = frame.get("feeder_ids") or [0] * len(self.cells)
        self.direct_homes = {feeder_id: [] for feeder_id in feeder_ids}
        for home, cell, lease_class in zip(
            self.homes, self.cell_indices, self.lease_classes, strict=True
        ):
            if lease_class != POLLED_CLASS:
                self.direct_homes[feeder_ids[cell]].append(home)
        self.devices = [
            (home, kind)
            for cell in self.cells
            for kind in KINDS
            for home in cell
            if home.ratings_w[kind]
        ]

    def sum_by_cell(self, get_value):
        return encode_readings(
            sum(get_value(home) for home in cell if home.is_online) for cell in self.cells
        )


class Shard:
    """Answers one shard's frames. `send(type, **fields)` writes to the node that asked."""

    def __init__(self, store):
        self._store = store
        self._registers = {}  # by model version
        self._polled_version = None
        self._boot_id = secrets.randbits(63)
        self._newest_envelopes = self._newest_setpoints = (0, 0), 0  # an id and its checksum
        self._sequences = {}  # by cell id, of its newest dispatch
        self._pending_readings = {}  # by sequence: the time that it is due, and the call to send it
        self._periodic_reading = None  # its period, and the call that sends it
        self._periodic_sent_s = 0.0
        self._change_series = deque([(read_clock_s(), 0, 0)], CHANGE_POINT_COUNT)
        self._feeder_series = {}  # by feeder id, also of feeders that have lately left the register

    def handle_frame(self, frame, send):
        version = frame["model_version"] or self._polled_version
        reply = partial(send, gateway=frame["gateway"], shard=frame["shard"], model_version=version)
        register = self._registers.get(version)
        match frame:
            case {"type": "HomeRegister"}:
                self._add_register(frame)
            case {"type": "Poll"} if register:
                self._answer_poll(frame, register, reply)
            case {"type": "Poll"} if version:
                reply("RegisterRequest")
            case {"type": "Envelopes", "token": [self._boot_id, _]} if register:
                self._accept_envelopes(frame, register)
            case {"type": "Setpoints", "token": [self._boot_id, _]} if register:
                self._accept_setpoints(frame, register, reply)

    def send_due_readings(self):
        now_s = read_clock_s()
        for sequence, (due_s, _) in list(self._pending_readings.items()):
            if now_s >= due_s:
                self._pending_readings.pop(sequence)[1]()
        if self._periodic_reading and now_s >= self._periodic_sent_s + self._periodic_reading[0]:
            self._periodic_sent_s = now_s
            self._periodic_reading[1]()
        if now_s >= self._change_series[-1][0] + CHANGE_POINT_INTERVAL_S:
            self._add_change_point()

    def _add_change_point(self):
        register, total_ws, total_count = self._registers.get(self._polled_version), 0, 0
        start_s, now_s = self._change_series[-1][0], read_clock_s()
        for feeder_id, homes in register.direct_homes.items() if register else ():
            change_ws = -sum(home.reported_change_ws for home in homes)
            for home in homes:
                home.reported_change_ws = round(home.energy_ws["change_ws"])
                change_ws += home.reported_change_ws
            home_count = sum(home.is_online for home in homes)
            total_ws, total_count = total_ws + change_ws, total_count + home_count
            points = self._feeder_series.setdefault(feeder_id, deque(maxlen=CHANGE_POINT_COUNT))
            if not points or points[-1][0] < start_s:
                points.append((start_s, 0, 0))
            points.append((now_s, change_ws, home_count))
        self._change_series.append((now_s, total_ws, total_count))

    def _list_feeder_series(self):
        oldest_s = self._change_series[0][0]
        return [
            (feeder_id, [each for each in points if each[0] >= oldest_s])
            for feeder_id, points in self._feeder_series.items()
            if points[-1][0] > oldest_s
        ]

    def _add_register(self, frame):
        for version in self._registers.keys() - {self._polled_version}:
            del self._registers[version]
        self._registers[frame["model_version"]] = Register(frame, self._store)
        self._store.save_homes()

    def _answer_poll(self, frame, register, reply):
        if frame["model_version"] not in (ANY_VERSION, self._polled_version):
            self._store.reset_unlisted_homes(frame["shard"], frame["model_version"])
        if frame["model_version"] != ANY_VERSION:
            self._polled_version, period_s = frame["model_version"], frame.get("meter_period_s")
            send_reading = partial(send_meter_reading, register, reply, None)
            self._periodic_reading = (period_s, send_reading) if period_s else None
        homes, devices = register.homes, register.devices
        settled_ids = [home.get_settled_id(frame["shard"]) for home in homes]
        readings = {
            "settled_epoch": [epoch for epoch, _ in settled_ids],
            "settled_sequence": [sequence for _, sequence in settled_ids],
            "default_export_w": [home.default_limits_w[0] for home in homes],
            "default_import_w": [home.default_limits_w[1] for home in homes],
            "load_w": [home.load_w for home in homes],
            "voltage_mpu": [home.voltage_mpu for home in homes],
            "preferred_w": [home.preferred_w[kind] for home, kind in devices],
            "minimum_w": [home.minimum_w[kind] for home, kind in devices],
            "maximum_w": [home.maximum_w[kind] for home, kind in devices],
        }
        if frame.get("needs_device_readings"):
            readings["measured_w"] = [home.measured_w[kind] for home, kind in devices]
        if frame.get("needs_home_readings"):
            readings["net_export_w"] = [home.total_w - home.load_w for home in homes]
            readings["counter_epoch"] = [home.counter_epoch for home in homes]
            for name in COUNTERS:
                readings[name] = [round(home.energy_ws[name]) % COUNTER_MODULUS for home in homes]
        capabilities = [VOLT_VAR_DISABLED * (not home.has_volt_var) for home in homes]
        reply(
            "Telemetry",
            token=[self._boot_id, read_clock_s()],
            lease_id=self._newest_envelopes[0],
            lease_checksum=self._newest_envelopes[1],
            setpoints_id=self._newest_setpoints[0],
            setpoints_checksum=self._newest_setpoints[1],
            status=encode_array(UINT8, [home.get_status() for home in homes]),
            capabilities=encode_array(UINT8, capabilities),
            change_series=list(self._change_series),
            feeder_series=self._list_feeder_series() if frame.get("needs_feeder_series") else [],
            stored_wh=register.sum_by_cell(lambda home: home.stored_wh),
            storable_wh=register.sum_by_cell(lambda home: home.storable_wh),
            **{name: encode_readings(values) for name, values in readings.items()},
        )

    def _accept_envelopes(self, frame, register):
        received = tuple(frame["lease_id"]), frame.get("checksum", 0)
        self._newest_envelopes = max(self._newest_envelopes, received)
        for index, home in enumerate(register.homes):
            limits_w = frame["export_limit_w"][index], frame["import_limit_w"][index]
            if limits_w[0] is None:
                continue
            is_polled = register.lease_classes[index] == POLLED_CLASS
            durations_s = frame["polled_duration_s" if is_polled else "duration_s"]
            duration_s = durations_s[register.cell_indices[index]]
            if (
                home.envelope.accept_newer(frame, duration_s, limits_w)
                and "default_export_w" in frame
            ):
                defaults_w = frame["default_export_w"][index], frame["default_import_w"][index]
                home.default_limits_w = home.default_limits_w if None in defaults_w else defaults_w
        if "default_export_w" in frame:
            self._store.save_homes()
        for home in register.homes:
            home.control_devices()

    def _accept_setpoints(self, frame, register, reply):
        lease_id = tuple(frame["lease_id"])
        self._newest_setpoints = max(self._newest_setpoints, (lease_id, frame.get("checksum", 0)))
        # Dispatches of different resources address different cells, and run concurrently.
        sequence, cell_ids = lease_id[1], list(compress(register.cell_ids, frame["addressed"]))
        previous = {self._sequences.get(cell_id, 0) for cell_id in cell_ids}
        if sequence > max(previous, default=0) and sequence not in self._pending_readings:
            for each in previous & self._pending_readings.keys():
                self._pending_readings.pop(each)[1]()
            self._sequences |= dict.fromkeys(cell_ids, sequence)
            send_reading = partial(send_meter_reading, register, reply, sequence)
            self._pending_readings[sequence] = read_clock_s() + frame["meter_after_s"], send_reading
        changes_w = {home: {} for home in register.homes}
        for (home, kind), change_w in zip(register.devices, frame["change_w"], strict=True):
            changes_w[home][kind] = change_w
        confirmed_w = []
        for home, cell in zip(register.homes, register.cell_indices, strict=True):
            if frame["addressed"][cell] and home.envelope.get_live_value():
                home.setpoints.accept_newer(frame, frame["duration_s"], changes_w[home])
            home.control_devices()
            has_answer = frame["addressed"][cell] or home.setpoints.id == lease_id
            confirmed_w.append(home.get_confirmed_w(lease_id) if has_answer else None)
        if read_clock_s() >= self._change_series[-1][0] + CHANGE_POINT_INTERVAL_S / 2:
            self._add_change_point()  # more would push the recent seconds out of the series
        confirmed = encode_readings(confirmed_w)
        reply("Acknowledgement", lease_id=lease_id, is_final=True, confirmed_w=confirmed)


def send_meter_reading(register, reply, sequence):
    reply(
        "MeterReading",
        sequence=sequence,
        change_w=register.sum_by_cell(Home.measure_change_w),
        net_export_w=register.sum_by_cell(lambda home: home.total_w - home.load_w),
        home_count=register.sum_by_cell(lambda _: 1),
    )


class Gateway:
    """Keeps a connection to every node."""

    def __init__(self, manifest_path):
        self._manifest = manifest = json.loads(manifest_path.read_text())
        self._store = HomeStore(manifest_path.with_suffix(".homes"))
        self._shards = defaultdict(partial(Shard, self._store))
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
                for home in self._store.homes.values():
                    home.control_devices()
                for shard in self._shards.values():
                    shard.send_due_readings()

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
        identity = {"kind": "gateway", "id": manifest["gateway_id"]}
        write_frame(
            writer, "Hello", version=2, lane="urgent", cluster_id=manifest["cluster_id"], **identity
        )
        while True:
            match frame := await read_frame(reader):
                case {"type": "Rejection", "reason": reason}:
                    raise ConnectionError(reason)
                case {"type": "NodeAddress"}:
                    self.handle_announcement(frame)
                case {"shard": shard}:
                    self._shards[shard].handle_frame(frame, partial(write_frame, writer))


def write_atomically(path, text):
    temporary_path = path.with_suffix(".tmp")
    temporary_path.touch(0o600)
    with temporary_path.open("w") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)
    directory = os.open(path.parent, os.O_RDONLY)
    os.fsync(directory)
    os.close(directory)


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
