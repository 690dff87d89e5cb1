"""One framed TCP connection with a bounded send queue, a keepalive and a receive rate limit."""

import asyncio
import logging
import ssl
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, Final, cast

from cellvpp.errors import ProtocolError
from cellvpp.protocol.gateway_frames import MAX_FRAME_BYTES
from cellvpp.runtime.transport.framing import HEADER, KEEPALIVE_FRAME, FrameReader, encode_frames
from cellvpp.runtime.transport.handshake import MAX_HELLO_BYTES
from cellvpp.runtime.transport.rate_limiter import RateLimiter

MAX_QUEUE_BYTES: Final = 64 << 20
LIVENESS_CHECK_INTERVAL_S: Final = 0.125
KEEPALIVE_INTERVAL_S: Final = 0.5
SILENCE_TIMEOUT_S: Final = 3.0
THROTTLE_TIMEOUT_S: Final = 3.0
# A received frame costs one token, and one more per `BYTES_PER_TOKEN`. A sent frame adds
# `ANSWERS_PER_FRAME` times its own cost, so the limit rises with the dispatch rate and shard size.
BYTES_PER_TOKEN: Final = 128 << 10
ANSWERS_PER_FRAME: Final = 20

_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class TrafficCounters:
    """Totals over all connections of a process."""

    sent_bytes: int = 0
    received_bytes: int = 0
    dropped_batches: int = 0
    protocol_errors: int = 0
    failed_handshakes: int = 0
    throttled_frames: int = 0


class Connection(asyncio.BufferedProtocol):
    """Passes each frame to a handler. A `ProtocolError` from the handler closes the connection."""

    def __init__(
        self, handle_hello: Callable[["Connection", memoryview], None], counters: TrafficCounters
    ) -> None:
        self.handshake_ended = asyncio.Event()
        self.closed = asyncio.Event()
        self.is_established = False
        self.error: Exception | None = None
        self._handle_frame: Callable[[memoryview], None] = lambda frame: handle_hello(self, frame)
        self._handle_close: Callable[[], None] = lambda: None
        self._counters = counters
        self._reader = FrameReader(MAX_HELLO_BYTES)
        self._transport: asyncio.Transport | None = None
        self._rate_limiter: RateLimiter | None = None
        self._keepalive_interval_s = KEEPALIVE_INTERVAL_S
        self._idle_s = 0.0  # since the last frame was sent
        self._is_throttled = False
        self._was_throttled = False  # since the last `check_liveness`
        self._throttled_s = 0.0
        self._certificate_expiry_s: float | None = None
        self.silence_s = 0.0

    def establish(
        self,
        handle_frame: Callable[[memoryview], None],
        handle_close: Callable[[], None],
        rate_limiter: RateLimiter | None,
    ) -> None:
        """End the handshake and accept frames of full size."""
        self._handle_frame, self._handle_close = handle_frame, handle_close
        self._rate_limiter = rate_limiter
        self._reader.max_frame_bytes = MAX_FRAME_BYTES
        self._certificate_expiry_s = self.get_certificate_expiry_s()
        self.is_established = True
        self.handshake_ended.set()

    def get_certificate_subject(self) -> dict[str, str]:
        """Return the subject attributes of the peer's verified certificate, if there is one."""
        subject = self._get_certificate().get("subject", ())
        return dict[str, str](attributes[0] for attributes in subject)

    def get_certificate_expiry_s(self) -> float | None:
        """Return the Unix time at which the peer's certificate expires, if there is one."""
        not_after = self._get_certificate().get("notAfter")
        return ssl.cert_time_to_seconds(not_after) if not_after else None

    def send_messages(self, messages: Sequence[object]) -> None:
        """Write `messages` with one system call, or drop them all if the send queue is full."""
        transport = self._transport
        if (
            transport is None
            or transport.is_closing()
            or transport.get_write_buffer_size() > MAX_QUEUE_BYTES
        ):
            self._counters.dropped_batches += 1
            return
        frames = _encode_valid_frames(messages) or KEEPALIVE_FRAME
        transport.write(memoryview(frames))  # uvloop would copy the unsent part of a bytearray
        self._counters.sent_bytes += len(frames)
        self._idle_s = 0.0
        if self._rate_limiter:
            token_count = len(messages) + len(frames) / BYTES_PER_TOKEN
            self._rate_limiter.add_tokens(ANSWERS_PER_FRAME * token_count)

    def set_keepalive_interval(self, interval_s: float) -> None:
        """Send and expect keepalives less often than by default. The peer must do the same."""
        interval_s = max(interval_s, KEEPALIVE_INTERVAL_S)
        if interval_s < self._keepalive_interval_s:
            self.silence_s = 0.0
        self._keepalive_interval_s = interval_s

    def check_liveness(self, delay_s: float = 0.0) -> None:
        """Send a keepalive if idle, and close if silent or throttled for too long.

        It also closes once the peer's certificate has expired, which TLS checks only at the start.
        Call it every `LIVENESS_CHECK_INTERVAL_S`. Silence is counted in calls, so a stall of this
        process does not count against the peer. Only the keepalive counts this call's `delay_s`.
        """
        elapsed_s = LIVENESS_CHECK_INTERVAL_S
        self._idle_s += elapsed_s + delay_s
        if self._idle_s >= self._keepalive_interval_s:
            self.send_messages(())
        self.silence_s += elapsed_s
        if self.silence_s > SILENCE_TIMEOUT_S and self.silence_s > 2 * self._keepalive_interval_s:
            self.abort(TimeoutError(f"nothing received for {self.silence_s - elapsed_s} s"))
        self._throttled_s = self._throttled_s + elapsed_s if self._was_throttled else 0.0
        self._was_throttled = self._is_throttled
        if self._throttled_s > THROTTLE_TIMEOUT_S:
            self.abort(ProtocolError(f"above the frame rate limit for {THROTTLE_TIMEOUT_S} s"))
        if self._certificate_expiry_s is not None and time.time() > self._certificate_expiry_s:
            self.abort(ProtocolError("the peer's certificate has expired"))

    def abort(self, error: Exception | None = None) -> None:
        self.error = self.error or error
        if self._transport is not None:
            self._transport.abort()
            self._transport = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)  # uvloop has set TCP_NODELAY

    def connection_lost(self, exc: Exception | None) -> None:
        self.error = self.error or exc
        self._transport = None
        self.handshake_ended.set()
        self.closed.set()
        self._handle_close()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._reader.get_free_buffer()

    def buffer_updated(self, nbytes: int) -> None:
        self._counters.received_bytes += nbytes
        self._reader.commit_bytes(nbytes)
        self._handle_frames()

    def _get_certificate(self) -> dict[str, Any]:
        return (self._transport.get_extra_info("peercert") if self._transport else None) or {}

    def _handle_frames(self) -> bool:
        """Handle the buffered frames. Return False if the rate limit has paused reading."""
        self.silence_s = 0.0
        try:
            while (transport := self._transport) and (
                payload := self._reader.read_frame()
            ) is not None:
                if payload:
                    self._handle_frame(payload)
                if (limiter := self._rate_limiter) and self._throttle_reading(
                    transport, limiter, len(payload)
                ):
                    return False
        except ProtocolError as error:
            self._counters.protocol_errors += 1
            self.abort(error)
        return True

    def _throttle_reading(
        self, transport: asyncio.Transport, limiter: RateLimiter, payload_bytes: int
    ) -> bool:
        """Charge for one frame. Return whether reading has paused until the deficit is refilled."""
        delay_s = limiter.reserve_tokens(1 + payload_bytes / BYTES_PER_TOKEN)
        if delay_s:
            self._is_throttled = self._was_throttled = True
            self._counters.throttled_frames += 1
            transport.pause_reading()
            asyncio.get_running_loop().call_later(delay_s, self._resume_reading)
        return delay_s > 0

    def _resume_reading(self) -> None:
        self._is_throttled = False
        if self._handle_frames() and self._transport:
            self._transport.resume_reading()


def _encode_valid_frames(messages: Sequence[object]) -> bytearray:
    """Omit each oversized message, for which the peer would close the connection of all shards."""
    frames = encode_frames(messages)
    if len(frames) <= HEADER.size + MAX_FRAME_BYTES:
        return frames
    if len(messages) > 1:
        return bytearray().join(_encode_valid_frames([message]) for message in messages)
    fields = {"type": type(messages[0]).__name__, "size_bytes": len(frames) - HEADER.size}
    _logger.error("oversized frame dropped", extra=fields | {"limit_bytes": MAX_FRAME_BYTES})
    return bytearray()
