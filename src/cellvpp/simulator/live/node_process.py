"""A production node on a faulty clock, disk and network, which its standard input controls."""

import asyncio
import socket
import ssl
import sys
from datetime import UTC, datetime, timedelta
from functools import partial
from io import FileIO
from pathlib import Path
from typing import BinaryIO

import msgspec

from cellvpp.api.server import serve_api
from cellvpp.control.node import PRODUCTION_ROLES
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.node_process import NodeEnvironment, run_node
from cellvpp.protocol.requests import PostTarget, Request, Response
from cellvpp.runtime.clock import read_monotonic_s
from cellvpp.runtime.process.node_runtime import NodeRuntime
from cellvpp.runtime.tokens import Tokens
from cellvpp.runtime.transport.handshake import Peer
from cellvpp.simulator.clock import DriftingClock
from cellvpp.simulator.fault_state import FaultState, NodeOptions
from cellvpp.simulator.feeder_links import FeederLinkFilter
from cellvpp.simulator.flaws import FLAWS
from cellvpp.simulator.live.console_events import request_event
from cellvpp.simulator.live.disk import FaultyFileSystem


class SimulatedNode:
    """`commands` is an unbuffered pipe: one `NodeOptions`, then a `FaultState` per change."""

    def __init__(self, directory: ClusterDirectory, commands: BinaryIO) -> None:
        self._directory = directory
        self._commands = commands
        self._options = msgspec.json.decode(commands.readline(), type=NodeOptions)
        self._clock = DriftingClock(read_monotonic_s, read_monotonic_s())
        self._file_system = FaultyFileSystem(self._options.buffers_unsynced_writes)
        self._link_filter = FeederLinkFilter(self._options.seed)
        self._read_fault_state()

    def run_node(self, node_id: int) -> None:
        flaw = self._options.flaw
        environment = NodeEnvironment(
            clock=self._clock.read_s,
            read_wall_clock=lambda: self._add_offset(datetime.now(UTC)),
            file_system=self._file_system,
            is_unreachable=self._is_unreachable,
            roles=self._link_filter.wrap_roles(FLAWS[flaw] if flaw else PRODUCTION_ROLES),
            marker_directory=self._directory.path,
        )
        run_node(self._directory, node_id, self._serve_api, environment)

    def _read_fault_state(self) -> None:
        self._faults = faults = msgspec.json.decode(self._commands.readline(), type=FaultState)
        self._clock.set_rate(faults.clock_rate)
        self._file_system.faults = faults
        self._link_filter.set_cuts(faults.feeder_cuts)

    def _add_offset(self, time: datetime) -> datetime:
        return time + timedelta(seconds=self._faults.clock_offset_s)

    def _is_unreachable(self, peer: Peer) -> bool:
        return peer.kind == "node" and peer.id in self._faults.unreachable_nodes

    async def _serve_api(
        self,
        runtime: NodeRuntime,
        listener: socket.socket,
        tokens: Tokens,
        tls: ssl.SSLContext | None,
    ) -> None:
        submit = runtime.submit

        async def submit_with_offset(request: Request) -> Response:
            if isinstance(request, PostTarget):  # the API dates it by the machine's clock
                issued_at = self._add_offset(request.issued_at)
                request = msgspec.structs.replace(request, issued_at=issued_at)
            return await submit(request)

        runtime.submit = submit_with_offset  # type: ignore[method-assign]
        asyncio.get_running_loop().add_reader(self._commands, self._read_fault_state)
        inject_event = partial(request_event, self._directory.path)
        await serve_api(runtime, listener, tokens, tls, inject_event=inject_event)


if __name__ == "__main__":
    with FileIO(sys.stdin.fileno()) as pipe:
        SimulatedNode(ClusterDirectory(Path(sys.argv[1])), pipe).run_node(int(sys.argv[2]))
