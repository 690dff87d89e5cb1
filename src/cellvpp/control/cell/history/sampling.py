"""Derives each home's power and its losses from its readings and the limits that it holds."""

from typing import NamedTuple

import numpy as np

from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.envelopes.assumed_errors import CONFIRMING_GAIN_ERROR, READING_ERROR_W
from cellvpp.market.devices import DeviceTable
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
from cellvpp.numerics.compiler import inline_kernel, noalias_kernel
from cellvpp.numerics.vectorisation import get_span
from cellvpp.protocol.gateway_frames import LAPSED, OFFLINE
from cellvpp.protocol.history import Cause, Column


class HomeLimits(NamedTuple):
    """Shapes are (2, homes)."""

    limits_w: Int32Array
    network_limits_w: Int32Array  # without operator limits
    causes: Int32Array  # as `Column.CAUSE`
    # A polled home's reading may precede its fetch, so these may apply to it. `UNKNOWN` if direct.
    previous_limits_w: Int32Array


class _Readings(NamedTuple):
    """The telemetry of a range of homes."""

    status: UInt8Array
    has_load_reading: BoolArray
    import_limit_includes_load: BoolArray
    voltage_mpu: Int32Array
    net_export_w: Int32Array
    load_w: Int32Array
    hidden_solar_w: Int32Array  # from `estimate_hidden_solar_w`
    default_export_w: Int32Array
    default_import_w: Int32Array


class _Devices(NamedTuple):
    """Shapes are (devices,), or (kinds, homes) with 0 for a device that a home lacks."""

    preferred_w: Int32Array
    minimum_w: Int32Array
    maximum_w: Int32Array
    measured_w: Int32Array
    setpoints_w: Int32Array
    previous_setpoints_w: Int32Array  # which a reading may still show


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
    homes = slice(table.home_start[0], table.home_start[-1])
    arrays = [getattr(telemetry, name)[homes] for name in _Readings._fields[:-4]]
    arrays += [telemetry.compute_expected_load_w(homes), hidden_solar_w[homes]]
    readings = _Readings._make([*arrays, *telemetry.default_w[:, homes]])
    by_device = _Devices(*telemetry.powers, telemetry.measured_w, setpoints_w, previous_setpoints_w)
    by_home = _Devices(*np.zeros((len(by_device), KIND_COUNT, len(readings.status)), np.int32))
    _scatter_devices(table, by_device, by_home)
    values = np.zeros((len(Column), len(readings.status)), np.int32)
    _sample_homes(readings, by_home, limits, tuple(values))
    return values


@noalias_kernel
def _scatter_devices(table: DeviceTable, by_device: _Devices, by_home: _Devices) -> None:
    for band in range(len(table.band_start) - 1):
        kind = np.uint32(band % KIND_COUNT)
        for device in get_span(table.band_start, band):
            home = np.uint32(table.home[device] - table.home_start[0])
            for field in range(len(by_device)):
                by_home[field][kind, home] = by_device[field][device]


@noalias_kernel
def _sample_homes(
    readings: _Readings, devices: _Devices, limits: HomeLimits, values: tuple[Int32Array, ...]
) -> None:
    """LLVM vectorises this loop, because each column is an array of its own."""
    for index in range(len(readings.status)):
        if readings.status[index] != OFFLINE:
            _sample_home(readings, devices, limits, index, values)


@inline_kernel
def _sample_home(
    readings: _Readings,
    devices: _Devices,
    limits: HomeLimits,
    index: int,
    values: tuple[Int32Array, ...],
) -> None:
    """Fill element `index` of each column in `values`, which starts as 0."""
    load_w = readings.load_w[index]
    preferred_w = _get_kinds(devices.preferred_w, index)
    home = _Home(
        load_w,
        preferred_w,
        _get_kinds(devices.minimum_w, index),
        _get_kinds(devices.maximum_w, index),
    )
    export_w, import_w = limits.limits_w[EXPORT, index], limits.limits_w[IMPORT, index]
    change_w = _get_kinds(devices.setpoints_w, index)
    is_lapsed = readings.status[index] == LAPSED
    if is_lapsed:
        export_w, import_w = readings.default_export_w[index], readings.default_import_w[index]
        change_w = (0, 0, 0)
    values[Column.IMPORT_LIMIT_W.value][index] = import_w
    included_load_w = load_w * readings.import_limit_includes_load[index]
    import_w -= included_load_w  # if negative, the charger leaves that much generation to the load
    is_dispatched = (change_w[0] | change_w[1] | change_w[2]) != 0
    net_export_w = readings.net_export_w[index]
    actual_w = _get_kinds(devices.measured_w, index)
    hidden_w = readings.hidden_solar_w[index]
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
        is_estimated |= not readings.has_load_reading[index]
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
        values[Column.CURTAILED_OPERATOR_W.value][index] = operator_w
        curtailed_w -= operator_w
    values[Column.CURTAILED_LAPSE_W.value][index] = curtailed_w * is_lapsed
    values[Column.CURTAILED_NETWORK_W.value][index] = curtailed_w * (not is_lapsed)
    previous_w = _get_kinds(devices.previous_setpoints_w, index)
    if is_dispatched or (not is_lapsed and (previous_w[0] | previous_w[1] | previous_w[2]) != 0):
        values[Column.DISPATCHED_W.value][index] = sum(actual_w) - sum(baseline_w)
        values[Column.CURTAILED_DISPATCH_W.value][index] = max(
            baseline_w[SOLAR] - actual_w[SOLAR], 0
        )
    if is_lapsed:
        values[Column.CAUSE.value][index] = Cause.LAPSED_LEASE.value
    elif withheld_w:
        export_cause, import_cause = limits.causes[EXPORT, index], limits.causes[IMPORT, index]
        values[Column.CAUSE.value][index] = export_cause if withheld_w > 0 else import_cause
    if withheld_w:
        values[Column.WITHHELD_W.value][index] = withheld_w
        charging_w = min(baseline_w[EV_CHARGER], actual_w[EV_CHARGER])
        values[Column.WITHHELD_EV_W.value][index] = max(charging_w - preferred_w[EV_CHARGER], 0)
    values[Column.IS_OBSERVED.value][index] = True
    values[Column.IS_ESTIMATED.value][index] = is_estimated
    values[Column.EXPORT_LIMIT_W.value][index] = max(export_w, -load_w)  # no limit forces import
    values[Column.NET_EXPORT_W.value][index] = net_export_w
    values[Column.VOLTAGE_MPU.value][index] = max(readings.voltage_mpu[index], 0)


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
def _get_kinds(power_w: Int32Array, index: int) -> DevicePowers:
    return power_w[0, index] + 0, power_w[1, index] + 0, power_w[2, index] + 0  # as int64
