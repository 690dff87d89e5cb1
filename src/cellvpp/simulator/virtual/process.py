"""Drives one sans-IO state machine in virtual time. A step takes no time."""

import math
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any, Final, Generic, TypeVar

from cellvpp.control.node import ControlNode
from cellvpp.simulator.clock import DriftingClock
from cellvpp.simulator.fleet.fleet import Fleet, FleetOutput
from cellvpp.simulator.virtual.environment import Environment
from cellvpp.simulator.virtual.network import GATEWAY, Packet

_Machine = TypeVar("_Machine", bound=ControlNode | Fleet)

# Timers fire this late, so that rounding between two clocks cannot make one fire early.
_TIMER_LATENCY_S: Final = 1e-6
_BACKGROUND_SLICE_S: Final = 1e-4


class Process(ABC, Generic[_Machine]):
    """One boot of a node or of the fleet.

    If a step observer pauses the process, the step's output is sent on resumption. If it kills the
    process, that output is lost.
    """

    def __init__(
        self, environment: Environment, address: int, machine: _Machine, clock: DriftingClock
    ) -> None:
        self.machine = machine
        self.clock = clock
        self.is_alive = True
        self._environment = environment
        self._address = address
        self._loop = loop = environment.loop
        self._is_paused = False
        self._backlog: deque[Callable[[], None]] = deque()
        self._wake_at_s = math.inf
        self._has_background_work = False
        loop.call_later(0, self.run_step)

    @property
    def is_running(self) -> bool:
        return self.is_alive and not self._is_paused

    def run_step(self, handler: Callable[..., None] | None = None, *arguments: Any) -> None:
        """Call `handler(*arguments, now_s)` and advance the machine, once it is not paused."""
        if not self.is_alive:
            return
        if self._is_paused:
            self._backlog.append(partial(self.run_step, handler, *arguments))
            return
        now_s = self.clock.read_s()
        if handler:
            handler(*arguments, now_s)
        output = self.machine.advance(now_s)
        self._has_background_work = output.has_background_work
        self._schedule_wake(output.wake_at_s)
        for observe in self._environment.step_observers:
            observe(self._address, output)
        if self._is_paused:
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
        while self._backlog and self.is_running:
            self._backlog.popleft()()

    @abstractmethod
    def _emit_output(self, output: Any) -> None: ...

    def _schedule_wake(self, local_s: float) -> None:
        now_s, due_s = self._loop.now_s, self.clock.convert_to_true_s(local_s)
        wake_at_s = (due_s if due_s > now_s else now_s) + _TIMER_LATENCY_S
        if self._has_background_work:
            wake_at_s = min(wake_at_s, now_s + _BACKGROUND_SLICE_S)
        if wake_at_s < self._wake_at_s:
            self._wake_at_s = wake_at_s
            self._loop.call_at(wake_at_s, self._handle_timer, wake_at_s)

    def _handle_timer(self, scheduled_s: float) -> None:
        if scheduled_s == self._wake_at_s:
            self._wake_at_s = math.inf
            self.run_step(self.machine.run_background if self._has_background_work else None)


class FleetProcess(Process[Fleet]):
    """The only gateway. Its clock is the true time, and each of its homes drifts from that."""

    def receive_packet(self, packet: Packet) -> None:
        self.run_step(self.machine.receive, packet.source, packet.message)

    def _emit_output(self, output: FleetOutput) -> None:
        environment = self._environment
        for record in output.records:
            environment.field_records.append((self._loop.now_s, record))
        for node_id, frame in output.frames:
            environment.network.send_packet(Packet(GATEWAY, node_id, frame))
