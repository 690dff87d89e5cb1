"""How a home's controller turns its envelope and setpoints into commands for its devices."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.audit.true_state import ControllerState, HomePowers, sum_devices
from cellvpp.market.devices import DeviceTable
from cellvpp.market.home import DevicePowers, clip_change, clip_to_envelope, shift_in_merit_order
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    KIND_COUNT,
    MAX_HOME_POWER_W,
    Float32Array,
    Int32Array,
)
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.vectorisation import get_span, narrow_int32

_DOWN: Final = 0
_UP: Final = 1


class Baseline(NamedTuple):
    """One home's undispatched device powers, and what bounds a change from them."""

    power_w: DevicePowers
    minimum_w: DevicePowers
    maximum_w: DevicePowers
    envelope: tuple[int, int, int]  # the load, the export limit and the import limit


@inline_kernel
def get_devices(power_w: Int32Array, home: int) -> DevicePowers:
    return power_w[0, home], power_w[1, home], power_w[2, home]


@inline_kernel
def _clip_total(power_w: Int32Array, load_w: Int32Array, limits_w: Int32Array, home: int) -> int:
    total_w = sum_devices(power_w, home)
    return clip_to_envelope(total_w, load_w[home], limits_w[EXPORT, home], limits_w[IMPORT, home])


@inline_kernel
def narrow_devices(power_w: DevicePowers) -> DevicePowers:
    return narrow_int32(power_w[0]), narrow_int32(power_w[1]), narrow_int32(power_w[2])


@inline_kernel
def compute_baseline(powers: HomePowers, limits_w: Int32Array, home: int) -> Baseline:
    envelope = (powers.load_w[home], limits_w[EXPORT, home], limits_w[IMPORT, home])
    minimum_w = get_devices(powers.minimum_w, home)
    battery_w, ev_charger_w, solar_w = get_devices(powers.maximum_w, home)
    # The import limit overrides the charging that a vehicle needs for its departure.
    excess_w = narrow_int32(-sum_devices(powers.maximum_w, home) - envelope[2])
    ev_charger_w = max(narrow_int32(ev_charger_w + excess_w), ev_charger_w)
    maximum_w = narrow_devices((battery_w, ev_charger_w, solar_w))
    preferred_total_w = sum_devices(powers.preferred_w, home)
    power_w = shift_in_merit_order(
        clip_to_envelope(preferred_total_w, *envelope) - preferred_total_w,
        get_devices(powers.preferred_w, home),
        minimum_w,
        maximum_w,
    )
    return Baseline(narrow_devices(power_w), narrow_devices(minimum_w), maximum_w, envelope)


@inline_kernel
def add_changes(baseline: Baseline, change_w: DevicePowers) -> DevicePowers:
    """Return the baseline plus the part of each change that its device can take."""
    power_w, minimum_w, maximum_w, _ = baseline
    return (
        narrow_int32(power_w[0] + clip_change(change_w[0], power_w[0], minimum_w[0], maximum_w[0])),
        narrow_int32(power_w[1] + clip_change(change_w[1], power_w[1], minimum_w[1], maximum_w[1])),
        narrow_int32(power_w[2] + clip_change(change_w[2], power_w[2], minimum_w[2], maximum_w[2])),
    )


@inline_kernel
def shift_towards(baseline: Baseline, power_w: DevicePowers, total_w: int) -> DevicePowers:
    """Move `power_w` in merit order to the sum nearest to `total_w` that the envelope allows."""
    change_w = clip_to_envelope(total_w, *baseline.envelope) - sum_powers(power_w)
    return narrow_devices(
        shift_in_merit_order(change_w, power_w, baseline.minimum_w, baseline.maximum_w)
    )


@inline_kernel
def sum_powers(power_w: DevicePowers) -> int:
    return narrow_int32(power_w[0] + power_w[1] + power_w[2])


@inline_kernel
def compute_command(baseline: Baseline, setpoint_w: DevicePowers) -> DevicePowers:
    """Return the baseline plus the setpoints, inside the envelope.

    What a saturated device cannot take passes to the others in merit order.
    """
    total_w = sum_powers(baseline.power_w) + sum_powers(setpoint_w)
    return shift_towards(baseline, add_changes(baseline, setpoint_w), total_w)


@kernel
def actuate_devices(powers: HomePowers, state: ControllerState) -> None:
    """Set `powers.actual_w` for devices that follow their commands at once and exactly."""
    for home in range(len(powers.load_w)):
        baseline = compute_baseline(powers, state.applied_w, home)
        command_w = compute_command(baseline, get_devices(state.setpoint_w, home))
        powers.actual_w[0, home], powers.actual_w[1, home], powers.actual_w[2, home] = command_w


@kernel
def compute_change_range(powers: HomePowers, state: ControllerState, range_w: Int32Array) -> None:
    """Set the lowest and highest change, of shape (2, homes), that setpoints can achieve."""
    for home in range(len(powers.load_w)):
        baseline_w = _clip_total(powers.preferred_w, powers.load_w, state.held_w, home)
        down_w = _clip_total(powers.minimum_w, powers.load_w, state.held_w, home) - baseline_w
        up_w = _clip_total(powers.maximum_w, powers.load_w, state.held_w, home) - baseline_w
        limit_w = narrow_int32(MAX_HOME_POWER_W * state.is_leased[home])
        range_w[_DOWN, home] = max(narrow_int32(down_w), narrow_int32(-limit_w))
        range_w[_UP, home] = min(narrow_int32(up_w), limit_w)


@kernel
def confirm_setpoints(table: DeviceTable, change_w: Int32Array, range_w: Int32Array) -> Int32Array:
    """Return the change, of shape (homes,), that `change_w`, of shape (devices,), achieves."""
    confirmed_w = np.empty(range_w.shape[1], np.int32)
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
