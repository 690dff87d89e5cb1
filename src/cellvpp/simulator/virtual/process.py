"""Drives one sans-IO state machine in virtual time. By default a step takes no time."""

import math
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, Final, Generic, TypeVar

from cellvpp.control.node import ControlNode
from cellvpp.protocol.gateway_frames import (
    Acknowledgement,
    Envelopes,
    GatewayFrame,
    Setpoints,
    Telemetry,
)
from cellvpp.simulator.clock import DriftingClock
from cellvpp.simulator.fleet.fleet import Fleet, FleetOutput
from cellvpp.simulator.virtual.environment import Environment
from cellvpp.simulator.virtual.network import GATEWAY, Packet

_Machine = TypeVar("_Machine", bound=ControlNode | Fleet)
_LargeFrame = Telemetry | Envelopes | Setpoints | Acknowledgement

# Timers fire this late, so that rounding between two clocks cannot make one fire early.
_TIMER_LATENCY_S: Final = 1e-6
_BACKGROUND_SLICE_S: Final = 1e-4


def count_passes(frames: Iterable[GatewayFrame]) -> int:
    return sum(isinstance(frame, _LargeFrame) for frame in frames)


class Process(ABC, Generic[_Machine]):
    """One boot of a node or of the fleet.

    If a step observer pauses the process, the step's output is sent on resumption. If it kills the
    process, that output is lost.

    A slow processor is modelled by `pass_duration_s`. A pass over a shard's arrays is a
    background slice, or the writing or reading of a frame with values per home. Input queues
    during a pass.
    """

    def __init__(
        self, environment: Environment, address: int, machine: _Machine, clock: DriftingClock
    ) -> None:
        self.machine = machine
        self.clock = clock
        self.is_alive = True
        self.pass_count = 0
        self.pass_duration_s = 0.0
        self._environment = environment
        self._address = address
        self._loop = loop = environment.loop
        self._is_paused = self._is_busy = False
        self._backlog: deque[Callable[[], None]] = deque()
        self._wake_at_s = math.inf
        self._has_background_work = False
        loop.call_later(0, self.run_step)

    @property
    def is_running(self) -> bool:
        return self.is_alive and not self._is_paused

    def run_step(
        self, handler: Callable[..., None] | None = None, *arguments: Any, pass_count: int = 0
    ) -> None:
        """Call `handler(*arguments, now_s)` and advance the machine, once it is not paused."""
        if not self.is_alive:
            return
        if self._is_paused or self._is_busy:
            self._backlog.append(partial(self.run_step, handler, *arguments, pass_count=pass_count))
            return
        now_s = self.clock.read_s()
        queued_count = self.machine.frame_queue.queued_count
        if handler:
            handler(*arguments, now_s)
        if self.machine.frame_queue.queued_count > queued_count:
            pass_count = 0  # a background slice will read the frame
        output = self.machine.advance(now_s)
        self._has_background_work = output.has_background_work
        self._schedule_wake(output.wake_at_s)
        for observe in self._environment.step_observers:
            observe(self._address, output)
        self._charge_passes(pass_count + self._count_output_passes(output))
        if self._is_paused or self._is_busy:
            self._backlog.appendleft(partial(self._emit_output, output))
        elif self.is_alive:
            self._emit_output(output)

    def call_when_running(self, callback: Callable[[], None]) -> None:
        if self._is_paused:
            self._backlog.append(callback)
        else:
            callback()

    def pause(self) -> None:
        self._is_paused = True

    def resume(self) -> None:
        self._is_paused = False
        self._run_backlog()

    @abstractmethod
    def _emit_output(self, output: Any) -> None: ...

    @abstractmethod
    def _count_output_passes(self, output: Any) -> int: ...

    def _charge_passes(self, pass_count: int) -> None:
        self.pass_count += pass_count
        if duration_s := pass_count * self.pass_duration_s:
            self._is_busy = True
            self._loop.call_later(duration_s, self._finish_passes)

    def _finish_passes(self) -> None:
        self._is_busy = False
        self._run_backlog()

    def _run_backlog(self) -> None:
        while self._backlog and self.is_running and not self._is_busy:
            self._backlog.popleft()()

    def _schedule_wake(self, local_s: float) -> None:
        now_s, due_s = self._loop.now_s, self.clock.convert_to_true_s(local_s)
        wake_at_s = (due_s if due_s > now_s else now_s) + _TIMER_LATENCY_S
        if self._has_background_work:
            wake_at_s = min(wake_at_s, now_s + _BACKGROUND_SLICE_S)
        if wake_at_s < self._wake_at_s:
            self._wake_at_s = wake_at_s
            self._loop.call_at(wake_at_s, self._handle_timer, wake_at_s)

    def _handle_timer(self, scheduled_s: float) -> None:
        if self._is_busy:
            self._backlog.append(partial(self._handle_timer, scheduled_s))
        elif scheduled_s == self._wake_at_s:
            self._wake_at_s = math.inf
            if self._has_background_work:
                self.run_step(self.machine.run_background, pass_count=1)
            else:
                self.run_step()


class FleetProcess(Process[Fleet]):
    """The only gateway. Its clock is the true time, and each of its homes drifts from that."""

    def receive_packet(self, packet: Packet) -> None:
        self.run_step(
            self.machine.receive,
            packet.source,
            packet.message,
            pass_count=count_passes([packet.message]),
        )

    def _count_output_passes(self, output: FleetOutput) -> int:
        return count_passes(frame for _, frame in output.frames)

    def _emit_output(self, output: FleetOutput) -> None:
        environment = self._environment
        for record in output.records:
            environment.field_records.append((self._loop.now_s, record))
        for node_id, frame in output.frames:
            environment.network.send_packet(Packet(GATEWAY, node_id, frame))
