import asyncio
import math
import socket
import time
from types import SimpleNamespace

import pytest

from cellvpp.errors import ProtocolError, SafetyError
from cellvpp.runtime.clock import read_monotonic_s
from cellvpp.runtime.driver import MAX_BACKGROUND_DELAY_S, STALL_THRESHOLD_S, Driver
from cellvpp.runtime.wal.writer import LogWriter
from checks.harness.processes import run_async, wait_until


class TracingDriver(Driver):
    """Records its calls. Each byte sent to `sender` is one input, and each poll reads one."""

    def __init__(self, clock=read_monotonic_s):
        super().__init__(clock)
        self.trace = []
        self.slice_count = 0
        self.wake_at_s = math.inf
        self.sender, self._receiver = socket.socketpair()

    async def run_with(self, script):
        async def run_script():
            await script()
            self.stop_requested.set()

        self._loop.add_reader(self._receiver, self.deliver_input, self._read_input)
        with self.sender, self._receiver:
            try:
                await self.run_until_stopped([run_script()])
            finally:
                self._loop.remove_reader(self._receiver)

    def _read_input(self, now_s):
        self._receiver.recv(1)
        self.trace.append("input")

    def run_background(self, now_s):
        self.slice_count -= 1
        self.trace.append("slice")

    def flush_output(self, now_s):
        self.trace.append("advance")
        if now_s >= self.wake_at_s:
            self.wake_at_s = math.inf
            self.trace.append("timer")
        return SimpleNamespace(wake_at_s=self.wake_at_s, has_background_work=self.slice_count > 0)

    async def shut_down(self):
        self.trace.append("shut_down")

    def list_events(self):
        return [event for event in self.trace if event not in ("advance", "shut_down")]


@run_async
async def test_burst_of_input_shares_one_advance():
    driver = TracingDriver()

    async def send_burst():
        await wait_until(lambda: driver.trace)
        for _ in range(3):
            driver.deliver_input(lambda now_s: driver.trace.append("input"))
        await wait_until(lambda: driver.trace[-1] == "advance")

    await driver.run_with(send_burst)
    assert driver.trace == ["advance", "input", "input", "input", "advance", "shut_down"]


@run_async
async def test_background_work_waits_until_the_sockets_are_drained():
    driver = TracingDriver(clock=lambda: 0.0)
    driver.slice_count = 3
    driver.sender.send(bytes(20))
    await driver.run_with(lambda: wait_until(lambda: len(driver.list_events()) == 23))
    assert driver.list_events() == ["input"] * 20 + ["slice"] * 3


@run_async
async def test_continuous_input_does_not_starve_background_work():
    trace = []
    driver = TracingDriver(clock=lambda: trace.count("input") * MAX_BACKGROUND_DELAY_S / 10)
    driver.trace, driver.slice_count = trace, 3
    driver.sender.send(bytes(50))
    await driver.run_with(lambda: wait_until(lambda: len(driver.list_events()) == 53))
    assert driver.list_events()[:45].count("slice") == 3


@run_async
async def test_input_that_arrived_during_a_stall_precedes_the_timer():
    driver = TracingDriver()

    def stall_process():
        driver.sender.send(bytes(1))
        driver.wake_at_s = read_monotonic_s()
        time.sleep(2 * STALL_THRESHOLD_S)

    async def stall_before_step():
        await wait_until(lambda: driver.trace)
        asyncio.get_running_loop().call_soon(stall_process)
        driver.deliver_input(lambda now_s: None)
        await wait_until(lambda: len(driver.list_events()) == 2)

    await driver.run_with(stall_before_step)
    assert driver.list_events() == ["input", "timer"]


@run_async
async def test_machine_advances_when_every_loop_iteration_stalls():
    offsets_s = []
    driver = TracingDriver(clock=lambda: sum(offsets_s))

    async def stall_every_iteration():
        for _ in range(20):
            offsets_s.append(1.2 * STALL_THRESHOLD_S)
            driver.deliver_input(lambda now_s: None)
            await asyncio.sleep(0)
        assert driver.trace.count("advance") >= 9

    await driver.run_with(stall_every_iteration)


@run_async
async def test_timer_follows_a_clock_that_jumps_during_suspend():
    offsets_s = []
    driver = TracingDriver(clock=lambda: read_monotonic_s() + sum(offsets_s))
    driver.wake_at_s = driver.clock() + 3600

    async def suspend_machine():
        await wait_until(lambda: driver.trace)
        offsets_s.append(3600)
        await wait_until(driver.list_events)

    await driver.run_with(suspend_machine)
    assert driver.list_events() == ["timer"]


@run_async
async def test_own_error_stops_the_machine_and_a_protocol_error_does_not():
    driver = TracingDriver()

    def raise_error(error, now_s):
        driver.trace.append(type(error).__name__)
        raise error

    async def deliver_errors():
        with pytest.raises(ProtocolError):
            driver.deliver_input(raise_error, ProtocolError())
        await wait_until(lambda: driver.trace[-1] == "advance")
        driver.deliver_input(raise_error, SafetyError())
        driver.deliver_input(raise_error, KeyError())
        await asyncio.Event().wait()

    with pytest.raises(SafetyError):
        await driver.run_with(deliver_errors)
    assert driver.trace[-1] == "SafetyError"


@run_async
async def test_log_writer_confirms_in_order_and_nothing_after_a_failure():
    confirmed, errors = [], []

    def write_batch(batch):
        if batch == 3:
            raise OSError("fsync failed")

    writer = LogWriter(write_batch, lambda batch, _: confirmed.append(batch), errors.append)
    for batch in range(6):
        writer.submit_batch(batch)
    writer.close()
    await wait_until(lambda: errors)
    assert confirmed == [0, 1, 2]


@run_async
async def test_longest_step_covers_inputs_and_background_slices():
    time_s = [0.0]
    driver = TracingDriver(clock=lambda: time_s[0])

    def advance_clock(duration_s, _now_s):
        time_s[0] += duration_s

    async def run_steps():
        driver.deliver_input(advance_clock, 0.25)
        assert driver.longest_step_s.get_value() == 0.25
        driver.slice_count, driver.run_background = 1, lambda now_s: advance_clock(0.5, now_s)
        await wait_until(lambda: time_s[0] > 0.25)

    await driver.run_with(run_steps)
    assert driver.longest_step_s.get_value() == 0.5
