"""Records the SunSpec homes' registers and power, and compares them with the cluster's setpoints.

Each home's battery can absorb all its solar surplus, so its baseline net export is 0 W in any
envelope, and its true change is its net export. No figure of the gateway enters that truth.
"""

import asyncio
import contextlib
import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from cellvpp.api.errors import ApiError
from cellvpp.gateways.sunspec.simulated_home import SimulatedHome

MAX_SOLAR_W = 1500
DEVICE_INTERVAL_S, SETPOINT_INTERVAL_S = 0.2, 0.5
FOLLOW_S = 2.5  # for the gateway's write and the inverter's ramp
EARLY_EXPIRY_S = 4.5  # a SunSpec home drops setpoints that no target renews before their end
TOLERANCE_W = 50  # the gateway's deadband is 25 W
MIN_DISPATCHED_W = 200
MIN_JUDGED_FRACTION = 0.6
MIN_FOLLOWED_FRACTION = 0.995
MIN_DISPATCHED_FRACTION = 0.9  # of the homes; an envelope can leave one no room
FAILOVER_WINDOW_S = 20.0
READING_NAMES = "the register WSet", "the register W", "the net export"


class Reading(NamedTuple):
    """Each power is a change from the home's baseline."""

    setting_w: float  # 704.WSet
    register_w: float  # 701.W
    net_export_w: float

    def is_idle(self):
        return max(map(abs, self)) <= TOLERANCE_W


class BatteryHome(SimulatedHome):
    def __init__(self, name, solar_w, battery_w, battery_wh):
        super().__init__(name, solar_w, battery_w, battery_wh)
        self.battery = next(each for each in self.inverters.values() if each.kind == "battery")
        available_w = min(0.8 * solar_w, MAX_SOLAR_W)
        for inverter in self.inverters.values():
            inverter.available_w = available_w
        self.baseline_battery_w = self.load_w - available_w


def read_home(home):
    net_export_w, registers = home.measure_net_export_w(), home.battery.registers
    setting_w = registers[704, "WSet"] * registers[704, "WSetEna"]
    baseline_w = home.baseline_battery_w
    return Reading(setting_w - baseline_w, registers[701, "W"] - baseline_w, net_export_w)


@dataclass
class BatteryRecord:
    """The samples of one resource's SunSpec homes. Times are Unix times."""

    reading_times_s: list = field(default_factory=list)
    readings_w: list = field(default_factory=list)  # (samples, homes, fields of `Reading`)
    setpoint_times_s: list = field(default_factory=list)
    setpoints_w: list = field(default_factory=list)  # (samples, homes); NaN without an answer

    def interpolate_change_mw(self, times_s):
        changes_w = np.array(self.readings_w)[:, :, -1].sum(axis=1)
        return np.interp(times_s, self.reading_times_s, changes_w) / 1e6


@contextlib.contextmanager
def record_batteries(cluster, homes_by_resource, read_homes):
    """Yield a `BatteryRecord` for each resource, which grows until the context exits."""
    records = {resource: BatteryRecord() for resource in homes_by_resource}
    stop_requested = threading.Event()

    def record_readings():
        while not stop_requested.wait(DEVICE_INTERVAL_S):
            readings, time_s = iter(read_homes()), time.time()
            for resource, homes in homes_by_resource.items():
                records[resource].reading_times_s.append(time_s)
                records[resource].readings_w.append(np.array([next(readings) for _ in homes]))

    async def record_setpoints(client, record, homes):
        home_ids = [(await client.find_ids("homes", home.name))[0] for home in homes]
        cell_ids = {(await client.get_home(home_id)).cell for home_id in home_ids}
        while not stop_requested.is_set():
            setpoints_w = {}
            with contextlib.suppress(ApiError):
                for cell in await asyncio.gather(*map(client.get_cell, cell_ids)):
                    setpoints_w |= {home.id: home.setpoints_w.get("battery") for home in cell.homes}
            record.setpoint_times_s.append(time.time())
            record.setpoints_w.append([setpoints_w.get(each, math.nan) for each in home_ids])
            await asyncio.sleep(SETPOINT_INTERVAL_S)

    async def record_all_setpoints(client):
        pairs = zip(records.values(), homes_by_resource.values(), strict=True)
        await asyncio.gather(*(record_setpoints(client, *pair) for pair in pairs))

    with ThreadPoolExecutor() as executor:
        tasks = (
            executor.submit(record_readings),
            executor.submit(cluster.call_api, record_all_setpoints),
        )
        try:
            yield records
        finally:
            stop_requested.set()
            for task in tasks:
                task.result()


def check_batteries(record, failover_s):
    """Yield a description of each check, and whether it has passed."""
    times_s, setpoints_w = np.array(record.setpoint_times_s), np.array(record.setpoints_w, float)
    is_judged = np.zeros(setpoints_w.shape, np.bool_)
    for index, time_s in enumerate(times_s):
        first, last = times_s.searchsorted([time_s - FOLLOW_S, time_s + EARLY_EXPIRY_S])
        recent_w = setpoints_w[max(first - 1, 0) : index + 1]
        is_steady = (abs(recent_w - setpoints_w[index]) <= TOLERANCE_W / 2).all(axis=0)
        is_expiring = (setpoints_w[index] != 0) & (setpoints_w[index : last + 1] == 0).any(axis=0)
        is_judged[index] = is_steady & ~is_expiring & (first > 0)
    readings_w = np.array(record.readings_w)[np.searchsorted(record.reading_times_s, times_s) - 1]
    is_followed = abs(readings_w - setpoints_w[:, :, None]) <= TOLERANCE_W
    is_dispatched = is_judged & (abs(setpoints_w) >= MIN_DISPATCHED_W)

    yield (
        f"{is_judged.mean():.0%} of the samples have a steady setpoint to compare",
        is_judged.mean() >= MIN_JUDGED_FRACTION,
    )
    for name, is_met in zip(READING_NAMES, is_followed[is_judged].T, strict=True):
        yield (
            f"{name} is at the setpoint in {is_met.sum()} of {len(is_met)} samples",
            is_met.sum() >= MIN_FOLLOWED_FRACTION * len(is_met) > 0,
        )
    periods_s = {"before": (-FAILOVER_WINDOW_S, 0), "after": (0, FAILOVER_WINDOW_S)}
    for name, (start_s, end_s) in periods_s.items():
        is_inside = (start_s <= times_s - failover_s) & (times_s - failover_s < end_s)
        has_sample = is_dispatched[is_inside].any(axis=0)
        has_error = (is_judged & ~is_followed.all(axis=2))[is_inside].any(axis=0)
        yield (
            f"{(has_sample & ~has_error).sum()} of {len(has_sample)} batteries follow a dispatch "
            f"in the {FAILOVER_WINDOW_S:g} s {name} the failover; {has_error.sum()} deviate",
            has_sample.mean() >= MIN_DISPATCHED_FRACTION and not has_error.any(),
        )
