"""What homes have measured, and what is assumed of those that have not."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, UNKNOWN, BoolArray, Int32Array
from cellvpp.compiler import kernel
from cellvpp.envelopes.measured.credit import HomeState
from cellvpp.envelopes.measured.loads import GENERATION_W, LAGGING_VAR, LEADING_VAR, LOAD_W
from cellvpp.vectorisation import get_span

# A reading this close to the power factor or to the export limit is taken as a meter error.
_METER_ERROR_W: Final = 50
_METER_GAIN_ERROR: Final = 0.03


class ConnectionReadings(NamedTuple):
    """Arrays of shape (homes,). The first three may be `UNKNOWN`."""

    net_export_w: Int32Array
    net_export_var: Int32Array
    voltage_mpu: Int32Array
    baseline_w: Int32Array  # the sum of the device powers inside the envelope, with no dispatch
    firm_w: Int32Array  # the least device power that a home has for its own load, at any limit
    has_voltage_response: BoolArray
    may_export: BoolArray  # is online, and has a device that exports
    charges_w: Int32Array  # (2, homes) the largest limits that the home may have been following


class Readings(NamedTuple):
    load_w: Int32Array  # (homes,) or `UNKNOWN`
    connections: ConnectionReadings | None = None


@kernel
def derive_home_states(
    home_start: Int32Array,
    load_w: Int32Array,
    readings: ConnectionReadings,
    reactive_ratio: float,
    power: Int32Array,
) -> HomeState:
    """Also write the rows of `power` that need connection readings. Its LOAD_W must be set."""
    net_w, net_var = np.empty_like(load_w), np.empty_like(load_w)
    limited_w, uncredited_w = np.empty_like(load_w), np.empty_like(load_w)
    credited_w, assumed_w = np.empty_like(load_w), power[LOAD_W]
    for cell in range(len(home_start) - 1):
        total_w = known_count = 0
        for home in get_span(home_start, cell):
            total_w += max(load_w[home], 0)
            known_count += load_w[home] != UNKNOWN
        for home in get_span(home_start, cell):
            is_known = load_w[home] != UNKNOWN
            expected_w = load_w[home] if is_known else total_w // max(known_count, 1)
            expected_var = -int(reactive_ratio * expected_w)
            net_w[home], net_var[home] = -expected_w, expected_var
            if is_known and readings.net_export_w[home] != UNKNOWN:
                net_w[home] = readings.net_export_w[home]
            if is_known and readings.net_export_var[home] != UNKNOWN:
                net_var[home] = readings.net_export_var[home]
            export_w, import_w = readings.charges_w[EXPORT, home], readings.charges_w[IMPORT, home]
            excess_w = net_w[home] - int((1 + _METER_GAIN_ERROR) * export_w)
            power[GENERATION_W, home] = max(excess_w - _METER_ERROR_W, 0)
            power[LAGGING_VAR, home] = max(expected_var - net_var[home] - _METER_ERROR_W, 0)
            power[LEADING_VAR, home] = max(net_var[home] - expected_var - _METER_ERROR_W, 0)
            limited_w[home] = net_w[home] - power[GENERATION_W, home]
            device_w = max(net_w[home] + expected_w, -import_w)
            credited_w[home] = max(readings.baseline_w[home], 0) * is_known
            uncredited_w[home] = device_w - credited_w[home] + assumed_w[home] - expected_w
    is_responsive = readings.has_voltage_response & readings.may_export
    import_limit_w = readings.charges_w[IMPORT]
    return HomeState(
        assumed_w,
        net_w,
        net_var,
        limited_w,
        uncredited_w,
        credited_w,
        readings.firm_w,
        import_limit_w,
        is_responsive,
    )
