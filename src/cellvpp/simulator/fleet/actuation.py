"""How a home's controller turns its envelope and setpoints into device powers."""

from typing import Final

import numpy as np

from cellvpp.arrays import (
    EXPORT,
    IMPORT,
    KIND_COUNT,
    MAX_HOME_POWER_W,
    BoolArray,
    Float32Array,
    Int16Array,
    Int32Array,
)
from cellvpp.audit.true_state import ControllerState, HomePowers, sum_devices
from cellvpp.compiler import inline_kernel, kernel
from cellvpp.market.devices import DeviceTable
from cellvpp.market.home import DevicePowers, clip_change, clip_to_envelope, shift_in_merit_order
from cellvpp.vectorisation import get_span, narrow_int32

_DOWN: Final = 0
_UP: Final = 1


@inline_kernel
def _get_devices(power_w: Int16Array, home: int) -> DevicePowers:
    return power_w[0, home], power_w[1, home], power_w[2, home]


@inline_kernel
def _clip_total(power_w: Int16Array, load_w: Int16Array, limits_w: Int16Array, home: int) -> int:
    total_w = sum_devices(power_w, home)
    return clip_to_envelope(total_w, load_w[home], limits_w[EXPORT, home], limits_w[IMPORT, home])


@kernel
def actuate_devices(powers: HomePowers, state: ControllerState) -> None:
    """Set `powers.actual_w` to the baseline plus the setpoints, inside the applied limits.

    What a saturated device cannot take passes to the others in merit order.
    """
    for home in range(len(powers.load_w)):
        envelope = (
            powers.load_w[home],
            state.applied_w[EXPORT, home],
            state.applied_w[IMPORT, home],
        )
        minimum_w = _get_devices(powers.minimum_w, home)
        battery_w, ev_charger_w, solar_w = _get_devices(powers.maximum_w, home)
        # The import limit overrides the charging that a vehicle needs for its departure.
        excess_w = narrow_int32(-sum_devices(powers.maximum_w, home) - envelope[2])
        ev_charger_w = max(narrow_int32(ev_charger_w + excess_w), ev_charger_w)
        maximum_w = (battery_w, ev_charger_w, solar_w)

        preferred_total_w = sum_devices(powers.preferred_w, home)
        baseline_total_w = clip_to_envelope(preferred_total_w, *envelope)
        battery_w, ev_charger_w, solar_w = shift_in_merit_order(
            baseline_total_w - preferred_total_w,
            _get_devices(powers.preferred_w, home),
            minimum_w,
            maximum_w,
        )
        setpoint_w = _get_devices(state.setpoint_w, home)
        battery_w += clip_change(setpoint_w[0], battery_w, minimum_w[0], maximum_w[0])
        ev_charger_w += clip_change(setpoint_w[1], ev_charger_w, minimum_w[1], maximum_w[1])
        solar_w += clip_change(setpoint_w[2], solar_w, minimum_w[2], maximum_w[2])
        total_w = clip_to_envelope(
            baseline_total_w + sum_devices(state.setpoint_w, home), *envelope
        )
        powers.actual_w[0, home], powers.actual_w[1, home], powers.actual_w[2, home] = (
            shift_in_merit_order(
                total_w - (battery_w + ev_charger_w + solar_w),
                (battery_w, ev_charger_w, solar_w),
                minimum_w,
                maximum_w,
            )
        )


@kernel
def compute_change_range(powers: HomePowers, state: ControllerState, range_w: Int16Array) -> None:
    """Set the lowest and highest change, of shape (2, homes), that setpoints can achieve."""
    for home in range(len(powers.load_w)):
        baseline_w = _clip_total(powers.preferred_w, powers.load_w, state.held_w, home)
        down_w = _clip_total(powers.minimum_w, powers.load_w, state.held_w, home) - baseline_w
        up_w = _clip_total(powers.maximum_w, powers.load_w, state.held_w, home) - baseline_w
        limit_w = narrow_int32(MAX_HOME_POWER_W * state.is_leased[home])
        range_w[_DOWN, home] = max(narrow_int32(down_w), narrow_int32(-limit_w))
        range_w[_UP, home] = min(narrow_int32(up_w), limit_w)


@kernel
def confirm_setpoints(table: DeviceTable, change_w: Int16Array, range_w: Int16Array) -> Int16Array:
    """Return the change, of shape (homes,), that `change_w`, of shape (devices,), achieves."""
    confirmed_w = np.empty(range_w.shape[1], np.int16)
    total_w = np.zeros((table.home_start[1:] - table.home_start[:-1]).max(), np.int32)
    device_start = table.band_start[::KIND_COUNT].copy()
    for cell in range(len(device_start) - 1):
        first_home = table.home_start[cell]
        for device in get_span(device_start, cell):
            total_w[np.uint32(table.home[device] - first_home)] += change_w[device]
        for home in get_span(table.home_start, cell):
            index = home - np.uint64(first_home)
            confirmed_w[home] = min(max(total_w[index], range_w[_DOWN, home]), range_w[_UP, home])
            total_w[index] = 0
    return confirmed_w


@kernel
def compute_injections(powers: HomePowers, reactive_ratio: np.float32) -> Float32Array:
    """Return each home's net active and reactive export, of shape (2, homes)."""
    injections = np.empty((2, len(powers.load_w)), np.float32)
    for home in range(len(powers.load_w)):
        injections[0, home] = np.int32(sum_devices(powers.actual_w, home) - powers.load_w[home])
        injections[1, home] = -reactive_ratio * np.float32(powers.load_w[home])
    return injections


@kernel
def read_meters(
    powers: HomePowers, state: ControllerState, home_start: Int32Array, is_reachable: BoolArray
) -> Int32Array:
    """Return the reachable homes' change from baseline, net export and count, as (3, cells)."""
    sums_w = np.empty((3, len(home_start) - 1), np.int32)
    for cell in range(len(home_start) - 1):
        change_w = net_export_w = home_count = 0
        for home in get_span(home_start, cell):
            total_w = sum_devices(powers.actual_w, home)
            baseline_w = _clip_total(powers.preferred_w, powers.load_w, state.remembered_w, home)
            change_w += (total_w - baseline_w) * is_reachable[home]
            net_export_w += (total_w - powers.load_w[home]) * is_reachable[home]
            home_count += is_reachable[home]
        sums_w[0, cell], sums_w[1, cell], sums_w[2, cell] = change_w, net_export_w, home_count
    return sums_w
