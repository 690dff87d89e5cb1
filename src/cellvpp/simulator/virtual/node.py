"""One machine of a virtual cluster: its disk, and the node process while that runs."""

import copy
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from io import BytesIO
from pathlib import Path
from typing import Any, Final

from cellvpp.consensus.blobs import DamagedBlobError
from cellvpp.consensus.storage import RecoveredState, WriteBatch
from cellvpp.control.host.settings import NodeSettings
from cellvpp.control.node import ControlNode, Output, Roles
from cellvpp.protocol.requests import Refusal, Request, Response
from cellvpp.runtime.wal.marker import LogMarker
from cellvpp.runtime.wal.store import LogStore
from cellvpp.simulator.clock import DriftingClock
from cellvpp.simulator.node_events import DiskState
from cellvpp.simulator.virtual.disk import VirtualDisk
from cellvpp.simulator.virtual.environment import Environment
from cellvpp.simulator.virtual.network import GATEWAY, Packet
from cellvpp.simulator.virtual.process import Process, count_passes

FSYNC_S: Final = 0.0004
RESTART_DELAY_S: Final = 1.0  # as in `cellvpp host`

_LOG_DIRECTORY: Final = Path("log")
_MAX_CLOCK_ORIGIN_S: Final = 100_000


class VirtualNode:
    """`process` is None while the node is down. Each boot has a clock with a new origin."""

    def __init__(
        self,
        environment: Environment,
        settings: NodeSettings,
        roles: Roles,
        on_exit: Callable[[int], None],
    ) -> None:
        self.environment = environment
        self._first_store = copy.deepcopy(settings.store)
        self.settings = replace(settings, store=copy.deepcopy(settings.store))
        self.roles = roles
        self.disk = VirtualDisk()
        self.backup_disk = VirtualDisk()  # what a stale disk rolls back to
        self.shared_memory = BytesIO()
        self.has_lost_disk = False
        self.fsync_s = FSYNC_S
        self.process: NodeProcess | None = None
        self._clock_rate = 1.0
        self._on_exit = on_exit
        self._is_restart_pending = False

    def start(self) -> None:
        """Boot from the disk, unless the process runs."""
        environment = self.environment
        origin_s = environment.rng.uniform(0, _MAX_CLOCK_ORIGIN_S)
        clock = DriftingClock(environment.loop.get_time_s, origin_s, self._clock_rate)
        try:
            self.process = self.process or NodeProcess(self, clock)
        except (OSError, DamagedBlobError):
            self._schedule_restart()

    def handle_disk_error(self) -> None:
        """End the process, as a real one exits, and restart it as its supervisor does."""
        self.kill(discard_unsynced=False)
        self._on_exit(self.settings.node_id)
        self._schedule_restart()

    def kill(self, discard_unsynced: bool = True) -> None:
        self._is_restart_pending = False
        if self.process:
            self.process.kill()
            self.process = None
        if discard_unsynced:
            self.shared_memory = BytesIO()
            self.environment.counters["write torn"] += self.disk.lose_power(self.environment.rng)

    def damage_disk(self, state: DiskState) -> None:
        """Change the disk of a node that is down."""
        match state:
            case "intact":
                return
            case "stale":
                self.disk = self.backup_disk.copy_durable_files()
            case "empty":
                self.disk = VirtualDisk()
        self.settings = replace(self.settings, store=copy.deepcopy(self._first_store))
        self.has_lost_disk = True
        self.environment.counters[f"disk {state}"] += 1

    def back_up_disk(self) -> None:
        self.backup_disk = self.disk.copy_durable_files()

    def set_clock_rate(self, rate: float) -> None:
        if self.process and rate != self._clock_rate:
            self.process.clock.set_rate(rate)
        self._clock_rate = rate

    def read_durable_state(self) -> RecoveredState:
        """Return what the node would recover after a power loss now."""
        return LogStore(_LOG_DIRECTORY, self.disk.copy_durable_files()).read_state()

    def _schedule_restart(self) -> None:
        self._is_restart_pending = True
        self.environment.loop.call_later(RESTART_DELAY_S, self._restart_process)

    def _restart_process(self) -> None:
        if self._is_restart_pending:
            self._is_restart_pending = False
            self.start()


class NodeProcess(Process[ControlNode]):
    """A batch reaches the log store when its fsync would return, or in part when it is killed."""

    def __init__(self, node: VirtualNode, clock: DriftingClock) -> None:
        environment = node.environment
        self._node = node
        marker = LogMarker(node.shared_memory) if node.settings.has_several_sites else None
        self._store = LogStore(_LOG_DIRECTORY, node.disk, marker)
        self._pending_batch: WriteBatch | None = None
        self._open_requests: list[Callable[[Response], None]] = []
        recovered = self._store.recover()
        environment.counters["corrupt frame skipped"] += recovered.damaged_bytes > 0
        settings = replace(node.settings, boot_id=environment.rng.getrandbits(63))
        recovered.incarnation = self._store.marker.choose_incarnation(settings.boot_id)
        self.blobs = self._store.blobs
        with self.blobs.withdraw_damaged_file():
            machine = ControlNode(settings, recovered, clock.read_s(), node.roles)
        super().__init__(environment, settings.node_id, machine, clock)

    def run_step(
        self, handler: Callable[..., None] | None = None, *arguments: Any, pass_count: int = 0
    ) -> None:
        try:
            super().run_step(handler, *arguments, pass_count=pass_count)
        except DamagedBlobError as error:
            self.blobs.withdraw_file(error.reference)
            self._node.handle_disk_error()

    def receive_packet(self, packet: Packet) -> None:
        if packet.source == GATEWAY:
            frame = packet.message
            self.run_step(
                self.machine.receive_from_gateway,
                frame.gateway,
                frame,
                pass_count=count_passes([frame]),
            )
        else:
            self.run_step(self.machine.receive_from_node, packet.source, packet.message)

    def submit_request(self, request: Request, respond: Callable[[Response], None]) -> None:
        def respond_once(response: Response) -> None:
            self._open_requests.remove(respond_once)
            respond(response)

        def submit(now_s: float) -> None:
            for observe in self._environment.request_observers:
                observe(request)
            self.machine.submit(request, respond_once, now_s)

        self._open_requests.append(respond_once)
        self.run_step(submit)

    def kill(self) -> None:
        self.is_alive = False
        for respond in self._open_requests.copy():
            respond(Refusal("outcome_unknown", "the connection was reset"))
        if self._pending_batch:
            disk = self._node.disk
            # A killed process does not handle the interruption, so it leaves its marker intact.
            self._node.shared_memory = copy.copy(self._node.shared_memory)
            disk.is_sync_interrupted = True
            with suppress(OSError):
                self._store.write(self._pending_batch)
            disk.is_sync_interrupted = False

    def _count_output_passes(self, output: Output) -> int:
        return count_passes(frame for _, frame in output.gateway_frames)

    def _emit_output(self, output: Output) -> None:
        send_packet = self._environment.network.send_packet
        for record in output.records:
            self._environment.headroom_records.append((self._loop.now_s, record))
        for peer, messages in output.node_messages.items():
            for message in messages:
                send_packet(Packet(self._address, peer, message))
        for _, frame in output.gateway_frames:
            send_packet(Packet(self._address, GATEWAY, frame))
        if output.write_batch:
            self._pending_batch = output.write_batch
            self._loop.call_later(self._node.fsync_s, self._finish_write, output.write_batch)

    def _finish_write(self, batch: WriteBatch) -> None:
        if not self.is_alive:
            return
        self._pending_batch = None
        try:
            self._store.write(batch)
        except OSError:
            self._environment.counters["write failed"] += 1
            self.call_when_running(self._node.handle_disk_error)
        else:
            self.run_step(self.machine.confirm_durable, batch.id)
