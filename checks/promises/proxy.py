"""A TCP proxy in front of every node, which partitions links and records the gateways' frames."""

import asyncio
import contextlib
import time

import msgspec
import numpy as np

from checks.promises.record import UNKNOWN, Frame, decode_array

Peer = tuple[str, int]  # kind and id
Link = tuple[Peer, Peer]  # source and destination

STREAM_BUFFER_BYTES = 1 << 22


async def read_payload(reader: asyncio.StreamReader) -> bytes:
    return await reader.readexactly(int.from_bytes(await reader.readexactly(4)))


def write_payload(writer: asyncio.StreamWriter, payload: bytes) -> None:
    writer.writelines([len(payload).to_bytes(4), payload])


def decode_fields(payload: bytes) -> dict:
    """Decode a frame, and reduce the arrays that no check needs in full."""
    fields = msgspec.msgpack.decode(payload, ext_hook=decode_array)
    match fields["type"]:
        case "Telemetry":
            for key in ("load_w", "voltage_mpu", "preferred_w", "minimum_w", "maximum_w"):
                del fields[key]
        case "Setpoints" | "MeterReading":
            fields["total_w"] = int(fields.pop("change_w").sum())
        case "Acknowledgement":
            confirmed_w = fields.pop("confirmed_w")
            confirmed_w[confirmed_w == UNKNOWN] = 0
            fields["total_w"] = int(confirmed_w.sum())
            fields["acting_bits"] = np.packbits(confirmed_w != 0)
    return fields


class Proxy:
    """A link in `blocked_links` buffers its frames and its close, as TCP does in a partition."""

    def __init__(self, frames: list[Frame]) -> None:
        self.blocked_links: set[Link] = set()
        self.setpoints_sent = asyncio.Event()
        self._frames = frames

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
        queue: asyncio.Queue[tuple[bytes | None, Frame | None]] = asyncio.Queue()

        async def receive_frames() -> None:
            with contextlib.suppress(OSError, EOFError):
                while True:
                    payload = await read_payload(reader)
                    queue.put_nowait((payload, self._record_frame(link, payload)))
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

    def _record_frame(self, link: Link, payload: bytes) -> Frame | None:
        ids = dict(link)
        if "gateway" not in ids or not payload:
            return None
        frame = Frame(ids["node"], time.monotonic(), decode_fields(payload))
        self._frames.append(frame)
        if frame["type"] == "Setpoints":
            self.setpoints_sent.set()
        return frame
