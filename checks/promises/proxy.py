"""A TCP proxy in front of every node, which partitions links and records the frames on them."""

import asyncio
import contextlib
import time

import msgspec
import numpy as np

from checks.promises.alignment import DEVICE_FIELDS
from checks.promises.promise import OFFLINE
from checks.promises.record import (
    UNKNOWN,
    Frame,
    LogAcknowledgement,
    LogEntry,
    Record,
    RunSettings,
    decode_array,
)

Peer = tuple[str, int]  # kind and id
Link = tuple[Peer, Peer]  # source and destination
Message = Frame | LogAcknowledgement
# By shard, gateway and model version: the highest acknowledged lease id, and its `confirmed_w`.
NewestAnswers = dict[tuple[int, int, int], tuple[list[int], np.ndarray]]

STREAM_BUFFER_BYTES = 1 << 22
ROUND_TAG, SHARES_TAG, REVISION_TAG = 1, 2, 14  # of log entries
BLOCK_PREFIXES = ("block_", "next_block_")
UNUSED_TELEMETRY_FIELDS = """net_export_ws change_ws curtailed_dispatch_ws counter_epoch
    measured_w battery_energy_wh battery_storable_wh net_export_w capabilities fetch_age_ms
    net_export_var storable_wh fetched_duration_ms export_limit_w import_limit_w"""


async def read_payload(reader: asyncio.StreamReader) -> bytes:
    return await reader.readexactly(int.from_bytes(await reader.readexactly(4)))


def write_payload(writer: asyncio.StreamWriter, payload: bytes) -> None:
    writer.writelines([len(payload).to_bytes(4), payload])


def decode_fields(payload: bytes, settings: RunSettings, newest_answers: NewestAnswers) -> dict:
    """Decode a frame, and reduce the arrays that no check needs in full."""
    fields = msgspec.msgpack.decode(payload, ext_hook=decode_array)
    match fields["type"]:
        case "Telemetry":
            for key in UNUSED_TELEMETRY_FIELDS.split():
                fields.pop(key, None)
            if not settings.is_ideal:
                for key in DEVICE_FIELDS - {"preferred_w"}:
                    fields.pop(key, None)
            voltages_mpu = fields.pop("voltage_mpu")[fields["status"] != OFFLINE]
            if len(known_mpu := voltages_mpu[voltages_mpu != UNKNOWN]):
                fields["voltage_range_pu"] = [
                    int(known_mpu.min()) / 1e3,
                    int(known_mpu.max()) / 1e3,
                ]
            _summarise_block_terms(fields)
        case "Envelopes":
            _summarise_block_terms(fields)
        case "Setpoints" | "MeterReading":
            change_w = fields.pop("change_w")
            fields["total_w"] = int(change_w.sum())
            if (pulse_w := fields.pop("pulse_w", None)) is not None:
                fields["pulsed_device_count"] = int((pulse_w != change_w).sum())
        case "Acknowledgement":
            confirmed_w = fields.pop("confirmed_w")
            confirmed_w[confirmed_w == UNKNOWN] = 0
            fields["total_w"] = int(confirmed_w.sum())
            fields["acting_bits"] = np.packbits(confirmed_w != 0)
            _mark_changed_answers(fields, confirmed_w, newest_answers)
            if settings.is_ideal:
                narrow_type = np.min_scalar_type(-1 - np.abs(confirmed_w).max())
                fields["confirmed_w"] = confirmed_w.astype(narrow_type)
    return fields


def _summarise_block_terms(fields: dict) -> None:
    """Replace the terms by their latest end, and their largest excess over the envelope."""
    terms = {key: fields.pop(key) for key in list(fields) if key.startswith(BLOCK_PREFIXES)}
    for prefix in BLOCK_PREFIXES if fields["type"] == "Envelopes" else ():
        if (end_ms := np.max(terms.get(f"{prefix}end_ms", UNKNOWN))) != UNKNOWN:
            fields["terms_end_s"] = max(int(end_ms) / 1e3, fields.get("terms_end_s", -np.inf))
        for name in {"export_limit_w", "import_limit_w"} & {
            key.removeprefix(prefix) for key in terms
        }:
            excess_w = terms[prefix + name].astype(np.int64) - fields[name].clip(0)
            largest_w = int(excess_w.max(initial=0, where=fields[name] != UNKNOWN))
            fields["terms_excess_w"] = max(largest_w, fields.get("terms_excess_w", 0))


def _mark_changed_answers(
    fields: dict, confirmed_w: np.ndarray, newest_answers: NewestAnswers
) -> None:
    """Add `changed_bits` if an earlier acknowledgement had the same `lease_id`."""
    key = fields["shard"], fields["gateway"], fields["model_version"]
    lease_id, previous_w = newest_answers.get(key, ([0, 0], 0))
    if lease_id == fields["lease_id"]:
        fields["changed_bits"] = np.packbits(confirmed_w != previous_w)
    if lease_id <= fields["lease_id"]:
        newest_answers[key] = fields["lease_id"], confirmed_w


async def relay_bytes(
    address: tuple[str, int], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    """Relay a connection to `address` unrecorded. The fleets fetch a new model through it."""

    async def copy_stream(source: asyncio.StreamReader, destination: asyncio.StreamWriter) -> None:
        with contextlib.closing(destination), contextlib.suppress(OSError):
            while (data := await source.read(STREAM_BUFFER_BYTES)) and not destination.is_closing():
                destination.write(data)

    with contextlib.closing(writer), contextlib.suppress(OSError):
        node_reader, node_writer = await asyncio.open_connection(*address)
        await asyncio.gather(copy_stream(reader, node_writer), copy_stream(node_reader, writer))


class Proxy:
    """A link in `blocked_links` buffers its frames and its close, as TCP does in a partition."""

    def __init__(self, record: Record) -> None:
        self.blocked_links: set[Link] = set()
        self.setpoints_sent = asyncio.Event()
        self._record = record
        self._newest_answers: NewestAnswers = {}

    async def relay_connection(
        self,
        node: int,
        address: tuple[str, int],
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            payload = await read_payload(reader)
            hello = msgspec.msgpack.decode(payload)
            link = (hello["kind"], hello["id"]), ("node", node)
            if {link, link[::-1]} & self.blocked_links:
                return
            node_reader, node_writer = await asyncio.open_connection(
                *address, limit=STREAM_BUFFER_BYTES
            )
            write_payload(node_writer, payload)
            await asyncio.gather(
                self._relay_link(link, reader, node_writer),
                self._relay_link(link[::-1], node_reader, writer),
            )

    async def _relay_link(
        self, link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        queue: asyncio.Queue[tuple[bytes | None, Message | None]] = asyncio.Queue()

        async def receive_frames() -> None:
            with contextlib.suppress(OSError, EOFError):
                while True:
                    payload = await read_payload(reader)
                    queue.put_nowait((payload, self._record_message(link, payload)))
            queue.put_nowait((None, None))

        async def deliver_frames() -> None:
            while True:
                payload, frame = await queue.get()
                while link in self.blocked_links:
                    await asyncio.sleep(0.01)
                if payload is None or writer.is_closing():
                    break
                if frame:
                    frame.delivered_s = time.monotonic()
                write_payload(writer, payload)
            writer.close()

        await asyncio.gather(receive_frames(), deliver_frames())

    def _record_message(self, link: Link, payload: bytes) -> Message | None:
        ids = dict(link)
        if not payload:
            return None
        if "gateway" not in ids:
            return self._record_replication(link[1][1], payload)
        sent_s = time.monotonic()
        fields = decode_fields(payload, self._record.settings, self._newest_answers)
        frame = Frame(ids["node"], sent_s, fields)
        self._record.frames.append(frame)
        if frame["type"] == "Setpoints":
            self.setpoints_sent.set()
        return frame

    def _record_replication(self, receiver: int, payload: bytes) -> LogAcknowledgement | None:
        message = msgspec.msgpack.decode(payload)
        match message:
            case ["Relayed", [*_, destination], inner] if destination == receiver:
                message = inner
        match message:
            case ["Append", group, _, _, previous_index, entries, *_]:
                for index, (term, command, *_) in enumerate(entries, start=previous_index + 1):
                    if command and isinstance(command, bytes):
                        self._record_entry(group, term, index, command)
            case ["AppendAccepted", group, term, _, match_index]:
                acknowledgement = LogAcknowledgement(receiver, group, term, match_index)
                self._record.log_acknowledgements.append(acknowledgement)
                return acknowledgement
        return None

    def _record_entry(self, group: int, term: int, index: int, command: bytes) -> None:
        tag, *fields = msgspec.msgpack.decode(command)
        if tag == ROUND_TAG:
            self._record.log_entries.append(LogEntry(group, term, index, None))
        elif tag in (SHARES_TAG, REVISION_TAG):
            revision = fields[1] if tag == REVISION_TAG else 0
            self._record.log_entries.append(LogEntry(group, term, index, (fields[0], revision)))
