"""A SunSpec gateway with a scripted head, and simulated devices on loopback sockets."""

import asyncio
import contextlib
import struct
import threading

import numpy as np
from msgspec.structs import replace

from cellvpp.gateways.sunspec.homes import Homes
from cellvpp.gateways.sunspec.simulated_home import SimulatedHome
from cellvpp.gateways.sunspec.store import HomeStore
from cellvpp.gateways.sunspec.timing import DeviceTiming
from cellvpp.gateways.sunspec.trial import list_device_rows
from cellvpp.gateways.sunspec.uplink import Uplink
from cellvpp.leases.terms import LeaseId
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.gateway_frames import (
    Acknowledgement,
    Envelopes,
    HomeRegister,
    Poll,
    Setpoints,
    check_lengths,
)
from cellvpp.runtime.clock import read_monotonic_s
from checks.harness.processes import TIMEOUT_S

TIMING = DeviceTiming(max_write_delay_s=1.0, response_s=2.0, read_interval_s=0.25)
SETTLE_S = 8.0


class FaultyHome(SimulatedHome):
    """Can delay or lose writes, silence a unit, and freeze its meter."""

    def __init__(self, name="home", solar_w=5000, battery_w=5000, battery_wh=10_000):
        super().__init__(name, solar_w, battery_w, battery_wh)
        self.by_kind = {inverter.kind: inverter for inverter in self.inverters.values()}
        self.write_delay_s, self.loses_writes, self.silent_kinds = 0.0, False, set()
        self.is_meter_frozen = False

    async def answer_request(self, unit_id, request):
        kind = self.inverters[unit_id].kind if unit_id in self.inverters else "meter"
        if kind in self.silent_kinds:
            return await super().answer_request(0, request)
        if kind == "meter" and self.is_meter_frozen:
            data = self.meter.read_data(*struct.unpack_from(">HH", request, 1))
            return bytes([request[0], len(data)]) + data
        if request[0] == 16:
            if self.loses_writes:
                return None
            await asyncio.sleep(self.write_delay_s)
        return await super().answer_request(unit_id, request)

    def measure_powers_w(self):
        self.measure_net_export_w()
        return {kind: round(inverter.power_w) for kind, inverter in self.by_kind.items()}

    async def cycle_power(self):
        self.close()
        while self._writers:  # a write that was received must not outlast the restart
            await asyncio.sleep(0.01)
        for inverter in self.inverters.values():
            inverter.restart()
        await self.listen()


@contextlib.contextmanager
def serve_homes(homes, measure_home=FaultyHome.measure_powers_w):
    """Yield a function that calls `measure_home` for each home, in the thread that serves them."""

    async def call_function(function):
        return function()

    loop = asyncio.new_event_loop()
    for home in homes:
        loop.run_until_complete(home.listen())
    (thread := threading.Thread(target=loop.run_forever)).start()
    try:
        yield lambda: asyncio.run_coroutine_threadsafe(
            call_function(lambda: [measure_home(home) for home in homes]), loop
        ).result()
    finally:
        for home in homes:
            loop.call_soon_threadsafe(home.close)
        loop.call_soon_threadsafe(loop.call_later, 0.1, loop.stop)
        thread.join()
        loop.close()


def create_register(homes, version, settle_s=SETTLE_S, shard=0):
    """Return a register of one cell."""

    def list_values(kind, name):
        return np.int32([getattr(home.by_kind.get(kind), name, 0) for home in homes])

    zeros = np.zeros(len(homes), np.int32)
    return HomeRegister(
        *(0, shard, version, settle_s),
        cell_ids=np.int32([0]),
        home_counts=np.int32([len(homes)]),
        home_ids=np.arange(len(homes), dtype=np.int32),
        names="".join(home.name for home in homes).encode(),
        name_lengths=np.int32([len(home.name) for home in homes]),
        lease_class=zeros.astype(np.uint8),
        battery_w=list_values("battery", "rating_w"),
        battery_wh=list_values("battery", "capacity_wh"),
        ev_charger_w=zeros,
        solar_w=list_values("solar", "rating_w"),
        feeder_ids=np.int32([7]),
        nominal_voltage_v=np.float32([230]),
    )


class Gateway:
    """Its homes' ids are their indices. Each `start` is a new boot."""

    def __init__(self, directory, homes, timing=TIMING):
        self.homes, self.path, self._timing = homes, directory / "gateway.json", timing
        self.rows = {home.name: {row.kind: row for row in list_device_rows(home)} for home in homes}
        self.sequence = self._boot_id = 0
        self.acknowledgement = None  # the newest final one
        self.register = create_register(homes, version=1)

    def start(self, task_group):
        self._task_group, self._boot_id = task_group, self._boot_id + 1
        self.controllers = Homes(HomeStore(self.path), self.rows, self._timing, task_group)
        self.uplink = Uplink(self.controllers, self._boot_id)

    def kill(self):
        """End every task and connection at once, as the death of its process does."""
        self.controllers.close()

    def restart(self):
        self.kill()
        self.start(self._task_group)

    def change_row(self, kind, **fields):
        rows = self.rows[self.homes[0].name]
        rows[kind] = replace(rows[kind], **fields)

    def send_frame(self, frame):
        return self.uplink.receive_frame(0, frame, read_monotonic_s())

    def get_telemetry(self):
        poll = Poll(*self._get_header())
        if not hasattr(reply := self.send_frame(poll)[0], "token"):
            self.send_frame(self.register)
            (reply,) = self.send_frame(poll)
        check_lengths(reply, self._get_lengths())
        return reply

    def send_envelopes(self, export_w, import_w=5000, duration_s=40.0, default_export_w=1500):
        """Return the end of the lease."""
        token, self.sequence = self.get_telemetry().token, self.sequence + 1
        count = len(self.register.home_ids)
        self.send_frame(
            Envelopes(
                *(*self._get_header(), token, LeaseId(1, self.sequence), np.float32([duration_s])),
                np.full(count, export_w, np.int32),
                np.full(count, import_w, np.int32),
                default_export_w=np.full(count, default_export_w, np.int32),
                default_import_w=np.zeros(count, np.int32),
            )
        )
        return token.time_s + duration_s

    async def send_setpoints(self, change_w, duration_s=12.0):
        """Give each battery `change_w`. Return the final acknowledgement's `confirmed_w`."""
        token, self.sequence = self.get_telemetry().token, self.sequence + 1
        changes_w = np.zeros(self._get_lengths()["devices"], np.int32)
        changes_w[: np.count_nonzero(self.register.battery_w)] = change_w
        lease = token, LeaseId(1, self.sequence), duration_s, 3.6
        frames = self.send_frame(Setpoints(*self._get_header(), *lease, np.uint8([1]), changes_w))
        while True:
            for frame in frames:
                if isinstance(frame, Acknowledgement) and frame.is_final:
                    self.acknowledgement = frame
                    return frame.confirmed_w.tolist()
            await asyncio.sleep(0.05)
            frames = [frame for _, frame in self.uplink.pop_due_frames(read_monotonic_s())]

    async def wait_for_telemetry(self, predicate):
        async with asyncio.timeout(TIMEOUT_S):
            while not predicate(telemetry := self.get_telemetry()):
                await asyncio.sleep(0.05)
        return telemetry

    async def settle_lease(self, export_w, has_load=True, **terms):
        """Lease every home once it is online, and wait until they settle. Return the end."""
        await self.wait_for_telemetry(lambda telemetry: telemetry.status.all())
        end_s = self.send_envelopes(export_w, **terms)
        await self.wait_for_telemetry(lambda each: (each.settled_sequence == self.sequence).all())
        await self.wait_for_telemetry(lambda each: not has_load or UNKNOWN not in each.load_w)
        return end_s

    def _get_header(self):
        return 0, self.register.shard, self.register.model_version

    def _get_lengths(self):
        register = self.register
        ratings_w = register.battery_w, register.ev_charger_w, register.solar_w
        return {"cells": 1, "homes": len(register.home_ids), "devices": np.count_nonzero(ratings_w)}


@contextlib.asynccontextmanager
async def run_gateway(directory, *homes, timing=TIMING):
    """Yield a `Gateway` that has yet to receive a register, so its rows can still change."""
    with contextlib.ExitStack() as stack:
        for home in homes:
            await home.listen()
            stack.callback(home.close)
        gateway = Gateway(directory, homes, timing)
        async with asyncio.TaskGroup() as tasks:
            gateway.start(tasks)
            try:
                yield gateway
            finally:
                gateway.kill()
