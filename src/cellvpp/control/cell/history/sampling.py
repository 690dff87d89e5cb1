"""Derives each home's power and its losses from its readings and the limits that it holds."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.envelopes.assumed_errors import CONFIRMING_GAIN_ERROR, READING_ERROR_W
from cellvpp.market.devices import DeviceRanges, DeviceTable
from cellvpp.market.home import DevicePowers, clip_change, clip_to_envelope, shift_in_merit_order
from cellvpp.numerics.arrays import (
    EV_CHARGER,
    EXPORT,
    IMPORT,
    KIND_COUNT,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Int32Array,
    UInt8Array,
)
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.vectorisation import get_span
from cellvpp.protocol.gateway_frames import LAPSED, OFFLINE
from cellvpp.protocol.history import Cause, Column

_NO_DEVICE: Final = -1


class HomeLimits(NamedTuple):
    """Shapes are (2, homes)."""

    limits_w: Int32Array
    network_limits_w: Int32Array  # without operator limits
    causes: Int32Array  # as `Column.CAUSE`
    # A polled home's reading may precede its fetch, so these may apply to it. `UNKNOWN` if direct.
    previous_limits_w: Int32Array


class _Readings(NamedTuple):
    """A whole shard's telemetry and setpoints."""

    status: UInt8Array
    load_w: Int32Array
    has_load_reading: BoolArray
    import_limit_includes_load: BoolArray
    voltage_mpu: Int32Array
    net_export_w: Int32Array
    default_w: Int32Array
    powers: DeviceRanges
    measured_w: Int32Array
    setpoints_w: Int32Array
    previous_setpoints_w: Int32Array  # which a reading may still show
    hidden_solar_w: Int32Array  # by home, from `estimate_hidden_solar_w`


class _Home(NamedTuple):
    load_w: int
    preferred_w: DevicePowers
    minimum_w: DevicePowers
    maximum_w: DevicePowers


def sample_cells(
    telemetry: TelemetryStore,
    setpoints_w: Int32Array,
    cells: range,
    limits: HomeLimits,
    previous_setpoints_w: Int32Array,
    hidden_solar_w: Int32Array,
) -> Int32Array:
    """Return the values of the homes of `cells`, which hold `limits`, as (columns, homes)."""
    table = telemetry.table
    table = table._replace(
        home_start=table.home_start[cells.start : cells.stop + 1],
        band_start=table.band_start[cells.start * KIND_COUNT : cells.stop * KIND_COUNT + 1],
    )
    arrays = [getattr(telemetry, name) for name in _Readings._fields[:-3]]
    readings = _Readings._make([*arrays, setpoints_w, previous_setpoints_w, hidden_solar_w])
    readings = readings._replace(load_w=telemetry.compute_expected_load_w())
    return _sample_homes(table, readings, limits)


@kernel
def _sample_homes(table: DeviceTable, readings: _Readings, limits: HomeLimits) -> Int32Array:
    first_home, home_count = table.home_start[0], table.home_start[-1] - table.home_start[0]
    values = np.zeros((Column.CAUSE.value + 1, home_count), np.int32)
    devices = np.full((home_count, KIND_COUNT), _NO_DEVICE, np.int32)
    for band in range(len(table.band_start) - 1):
        for device in get_span(table.band_start, band):
            devices[table.home[device] - first_home, band % KIND_COUNT] = device
    for index in range(home_count):
        if readings.status[first_home + index] != OFFLINE:
            indices = devices[index, 0], devices[index, 1], devices[index, 2]
            _sample_home(readings, first_home + index, indices, limits, index, values)
    return values


@inline_kernel
def _sample_home(
    readings: _Readings,
    position: int,
    devices: DevicePowers,
    limits: HomeLimits,
    index: int,
    values: Int32Array,
) -> None:
    """Fill `values[:, index]` for the home at `position` in the shard."""
    powers, load_w = readings.powers, readings.load_w[position]
    preferred_w = _gather(powers.preferred_w, devices)
    home = _Home(
        load_w, preferred_w, _gather(powers.minimum_w, devices), _gather(powers.maximum_w, devices)
    )
    export_w, import_w = limits.limits_w[EXPORT, index], limits.limits_w[IMPORT, index]
    change_w = _gather(readings.setpoints_w, devices)
    is_lapsed = readings.status[position] == LAPSED
    if is_lapsed:
        export_w, import_w = (
            readings.default_w[EXPORT, position],
            readings.default_w[IMPORT, position],
        )
        change_w = (0, 0, 0)
    values[Column.IMPORT_LIMIT_W.value, index] = import_w
    included_load_w = load_w * readings.import_limit_includes_load[position]
    import_w -= included_load_w  # if negative, the charger leaves that much generation to the load
    is_dispatched = (change_w[0] | change_w[1] | change_w[2]) != 0
    net_export_w = readings.net_export_w[position]
    actual_w = _gather(readings.measured_w, devices)
    hidden_w = readings.hidden_solar_w[position]
    if hidden_w != UNKNOWN:
        earlier_w = limits.previous_limits_w[EXPORT, index]
        earlier_w = export_w if earlier_w == UNKNOWN else earlier_w
        # A block holds the home at a lower limit.
        lowest_w = -load_w if is_dispatched else min(export_w, earlier_w)
        limits_w = lowest_w, max(export_w, earlier_w)
        home = _replace_hidden_solar(home, hidden_w, actual_w, net_export_w, limits_w)
        preferred_w = home.preferred_w
    expected_w = _compute_expected_powers(home, change_w, export_w, import_w)

    is_estimated = min(actual_w) == UNKNOWN and net_export_w == UNKNOWN
    if min(actual_w) == UNKNOWN:
        actual_w = (
            expected_w if is_estimated else _divide_net_export(home, expected_w, net_export_w)
        )
    if net_export_w == UNKNOWN:
        net_export_w = sum(actual_w) - load_w
        is_estimated |= not readings.has_load_reading[position]
    if limits.previous_limits_w[EXPORT, index] != UNKNOWN:
        widest_export_w = max(
            export_w, limits.previous_limits_w[EXPORT, index], limits.limits_w[EXPORT, index]
        )
        held_import_w = max(limits.previous_limits_w[IMPORT, index], limits.limits_w[IMPORT, index])
        widest_import_w = max(import_w, held_import_w - included_load_w, 0)
        obedient_w = clip_to_envelope(sum(actual_w), load_w, widest_export_w, widest_import_w)
        is_obedient = _is_meter_error(obedient_w - sum(actual_w), net_export_w)
        read_home = _limit_to_reading(home, actual_w)
        expected_w = _compute_expected_powers(read_home, change_w, export_w, import_w)
        # The setpoints of a block count from the dispatch loop's own estimate of hidden power.
        is_obedient &= hidden_w == UNKNOWN or not is_dispatched
        if is_obedient and not _is_meter_error(sum(expected_w) - sum(actual_w), net_export_w):
            net_export_w += sum(expected_w) - sum(actual_w)  # it has since followed its fetch
            actual_w, is_estimated = expected_w, True

    # A limit withholds only the power that the home really gives up.
    followed_export_w = max(export_w, sum(actual_w) - load_w)
    followed_import_w = max(import_w, -sum(actual_w))
    baseline_w = _compute_baseline(home, followed_export_w, followed_import_w)
    withheld_w = sum(preferred_w) - sum(baseline_w)
    curtailed_w = max(preferred_w[SOLAR] - max(baseline_w[SOLAR], actual_w[SOLAR]), 0)
    if curtailed_w and not is_lapsed and limits.causes[EXPORT, index] < 0:
        network_w = _compute_baseline(
            home, limits.network_limits_w[EXPORT, index], followed_import_w
        )
        operator_w = max(curtailed_w - (preferred_w[SOLAR] - network_w[SOLAR]), 0)
        values[Column.CURTAILED_OPERATOR_W.value, index] = operator_w
        curtailed_w -= operator_w
    column = Column.CURTAILED_LAPSE_W if is_lapsed else Column.CURTAILED_NETWORK_W
    values[column.value, index] = curtailed_w
    previous_w = _gather(readings.previous_setpoints_w, devices)
    if is_dispatched or (not is_lapsed and (previous_w[0] | previous_w[1] | previous_w[2]) != 0):
        values[Column.DISPATCHED_W.value, index] = sum(actual_w) - sum(baseline_w)
        values[Column.CURTAILED_DISPATCH_W.value, index] = max(
            baseline_w[SOLAR] - actual_w[SOLAR], 0
        )
    if is_lapsed:
        values[Column.CAUSE.value, index] = Cause.LAPSED_LEASE.value
    elif withheld_w:
        values[Column.CAUSE.value, index] = limits.causes[
            EXPORT if withheld_w > 0 else IMPORT, index
        ]
    if withheld_w:
        values[Column.WITHHELD_W.value, index] = withheld_w
        charging_w = min(baseline_w[EV_CHARGER], actual_w[EV_CHARGER])
        values[Column.WITHHELD_EV_W.value, index] = max(charging_w - preferred_w[EV_CHARGER], 0)
    values[Column.IS_OBSERVED.value, index] = True
    values[Column.IS_ESTIMATED.value, index] = is_estimated
    values[Column.EXPORT_LIMIT_W.value, index] = max(export_w, -load_w)  # no limit forces import
    values[Column.NET_EXPORT_W.value, index] = net_export_w
    values[Column.VOLTAGE_MPU.value, index] = max(readings.voltage_mpu[position], 0)


@inline_kernel
def _replace_hidden_solar(
    home: _Home,
    estimate_w: int,
    actual_w: DevicePowers,
    net_export_w: int,
    limits_w: tuple[int, int],
) -> _Home:
    """Take `estimate_w` as available while the home is at an export limit within `limits_w`.

    A home below its limit, or one that ignores it, produces all that is available.
    """
    preferred_w, minimum_w, maximum_w = home.preferred_w, home.minimum_w, home.maximum_w
    available_w, has_device_readings = estimate_w, min(actual_w) != UNKNOWN
    if has_device_readings or net_export_w != UNKNOWN:
        total_w = sum(actual_w) if net_export_w == UNKNOWN else net_export_w + home.load_w
        solar_w = actual_w[SOLAR]
        if not has_device_readings:
            solar_w = max(total_w - sum(preferred_w) + preferred_w[SOLAR], 0)
        error_w = READING_ERROR_W + CONFIRMING_GAIN_ERROR * abs(total_w)
        lowest_w, highest_w = max(limits_w[0] + home.load_w, 0), max(limits_w[1] + home.load_w, 0)
        is_limited = lowest_w - error_w <= total_w <= highest_w + error_w
        available_w = max(estimate_w, solar_w) if is_limited else solar_w
    has_range = minimum_w[SOLAR] < maximum_w[SOLAR]
    return _Home(
        home.load_w,
        (preferred_w[0], preferred_w[1], available_w),
        (minimum_w[0], minimum_w[1], 0 if has_range else available_w),
        (maximum_w[0], maximum_w[1], available_w),
    )


@inline_kernel
def _compute_baseline(home: _Home, export_w: int, import_w: int) -> DevicePowers:
    total_w = sum(home.preferred_w)
    shift_w = clip_to_envelope(total_w, home.load_w, export_w, import_w) - total_w
    return _shift_preferred_powers(home, shift_w)


@inline_kernel
def _shift_preferred_powers(home: _Home, shift_w: int) -> DevicePowers:
    """Beyond the ranges on offer, a limit can still lower a charger or solar to 0."""
    power_w = shift_in_merit_order(shift_w, home.preferred_w, home.minimum_w, home.maximum_w)
    remaining_w = sum(home.preferred_w) + shift_w - sum(power_w)
    battery_w, ev_charger_w, solar_w = power_w
    return shift_in_merit_order(
        remaining_w, power_w, (battery_w, ev_charger_w, 0), (battery_w, 0, solar_w)
    )


@inline_kernel
def _limit_to_reading(home: _Home, actual_w: DevicePowers) -> _Home:
    """A device that offers no range may prefer an assumed rating, which predicts no rise."""
    battery_w, ev_charger_w, solar_w = home.preferred_w
    if home.minimum_w[EV_CHARGER] == home.maximum_w[EV_CHARGER]:
        ev_charger_w = max(ev_charger_w, actual_w[EV_CHARGER])
    if home.minimum_w[SOLAR] == home.maximum_w[SOLAR]:
        solar_w = min(solar_w, actual_w[SOLAR])
    change_w = (0, ev_charger_w - home.preferred_w[EV_CHARGER], solar_w - home.preferred_w[SOLAR])
    return _Home(
        home.load_w,
        (battery_w, ev_charger_w, solar_w),
        _add_powers(home.minimum_w, change_w),
        _add_powers(home.maximum_w, change_w),
    )


@inline_kernel
def _add_powers(first_w: DevicePowers, second_w: DevicePowers) -> DevicePowers:
    return first_w[0] + second_w[0], first_w[1] + second_w[1], first_w[2] + second_w[2]


@inline_kernel
def _compute_expected_powers(
    home: _Home, change_w: DevicePowers, export_w: int, import_w: int
) -> DevicePowers:
    baseline_w = _compute_baseline(home, export_w, import_w)
    if (change_w[0] | change_w[1] | change_w[2]) == 0:
        return baseline_w
    minimum_w, maximum_w = home.minimum_w, home.maximum_w
    total_w = sum(baseline_w) + sum(change_w)
    total_w = clip_to_envelope(total_w, home.load_w, export_w, max(import_w, 0))
    power_w = (
        baseline_w[0] + clip_change(change_w[0], baseline_w[0], minimum_w[0], maximum_w[0]),
        baseline_w[1] + clip_change(change_w[1], baseline_w[1], minimum_w[1], maximum_w[1]),
        baseline_w[2] + clip_change(change_w[2], baseline_w[2], minimum_w[2], maximum_w[2]),
    )
    return shift_in_merit_order(total_w - sum(power_w), power_w, minimum_w, maximum_w)


@inline_kernel
def _divide_net_export(home: _Home, expected_w: DevicePowers, net_export_w: int) -> DevicePowers:
    """Return device powers that explain the connection meter's reading."""
    total_w = net_export_w + home.load_w
    if _is_meter_error(total_w - sum(expected_w), net_export_w):
        return expected_w
    if _is_meter_error(total_w - sum(home.preferred_w), net_export_w):
        return home.preferred_w
    shift_w = total_w - sum(home.preferred_w)
    return _shift_preferred_powers(home, shift_w)


@inline_kernel
def _is_meter_error(difference_w: int, net_export_w: int) -> bool:
    return abs(difference_w) <= CONFIRMING_GAIN_ERROR * abs(net_export_w)


@inline_kernel
def _gather(power_w: Int32Array, devices: DevicePowers) -> DevicePowers:
    return (
        0 if devices[0] == _NO_DEVICE else power_w[devices[0]],
        0 if devices[1] == _NO_DEVICE else power_w[devices[1]],
        0 if devices[2] == _NO_DEVICE else power_w[devices[2]],
    )
