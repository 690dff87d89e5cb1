"""What homes have measured, and what is assumed of those that have not."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, UNKNOWN, BoolArray, Int32Array
from cellvpp.compiler import kernel
from cellvpp.envelopes.measured.loads import GENERATION_W, LAGGING_VAR, LEADING_VAR
from cellvpp.vectorisation import get_span

# A reading this close to the power factor or to the export limit is taken as a meter error.
_METER_ERROR_W: Final = 50
_METER_GAIN_ERROR: Final = 0.03

# Rows of `HomeState.credited`.
SELF_SUPPLY_W: Final = 0  # the part of the load and its drift that firm power covers
SUPPLIED_LOAD_W: Final = 1  # the same without the drift
EXPORT_W: Final = 2  # the net export that needs no dispatch
ZERO_LIMIT_W: Final = 3  # the net export under limits of zero
LOAD_EXPORT_VAR: Final = 4  # without the absorption
PASSIVE_LOAD_W: Final = 5  # of a home with no device that can export
CREDITED_ROW_COUNT: Final = 6

# Rows of `ConnectionReadings.absorbed_var_per_kw`.
LEAST_LIVE: Final = 0  # of any lease that a home may be following
MOST_LIVE: Final = 1
ANNOUNCED: Final = 2  # to the feeder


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
    absorbed_var_per_kw: Int32Array  # (3, homes) of net export


class Readings(NamedTuple):
    load_w: Int32Array  # (homes,) or `UNKNOWN`
    connections: ConnectionReadings | None = None


class HomeState(NamedTuple):
    """The last axis is the home. One without readings has its cell's mean load."""

    net_export_w: Int32Array
    net_export_var: Int32Array
    uncontrolled: Int32Array  # the rows of `loads`
    credited: Int32Array
    charges_w: Int32Array


@kernel
def derive_home_states(
    home_start: Int32Array,
    load_w: Int32Array,
    readings: ConnectionReadings,
    reactive_ratio: float,
    drift_w: float,
    power: Int32Array,
) -> HomeState:
    """Also write the rows of `power` that need connection readings. Its LOAD_W must be set."""
    net_w, net_var = np.empty_like(load_w), np.empty_like(load_w)
    credited = np.empty((CREDITED_ROW_COUNT, len(load_w)), np.int32)
    for cell in range(len(home_start) - 1):
        total_w = known_count = 0
        for home in get_span(home_start, cell):
            total_w += max(load_w[home], 0)
            known_count += load_w[home] != UNKNOWN
        for home in get_span(home_start, cell):
            is_known = load_w[home] != UNKNOWN
            expected_w = load_w[home] if is_known else total_w // max(known_count, 1)
            expected_var = -int(reactive_ratio * expected_w)
            net_w[home] = -expected_w
            if is_known and readings.net_export_w[home] != UNKNOWN:
                net_w[home] = readings.net_export_w[home]
            export_w = readings.charges_w[EXPORT, home]
            excess_w = net_w[home] - int((1 + _METER_GAIN_ERROR) * export_w)
            power[GENERATION_W, home] = excess_w = max(excess_w - _METER_ERROR_W, 0)
            limited_kw = max(net_w[home] - excess_w, 0) / 1000
            highest_var = expected_var - limited_kw * readings.absorbed_var_per_kw[LEAST_LIVE, home]
            lowest_var = expected_var - limited_kw * readings.absorbed_var_per_kw[MOST_LIVE, home]
            has_var = is_known and readings.net_export_var[home] != UNKNOWN
            net_var[home] = readings.net_export_var[home] if has_var else int(highest_var)
            power[LAGGING_VAR, home] = max(lowest_var - net_var[home] - _METER_ERROR_W, 0)
            power[LEADING_VAR, home] = max(net_var[home] - highest_var - _METER_ERROR_W, 0)

            baseline_w, firm_w = max(readings.baseline_w[home], 0) * is_known, readings.firm_w[home]
            credited[SELF_SUPPLY_W, home] = min(firm_w, expected_w + drift_w)
            credited[SUPPLIED_LOAD_W, home] = min(firm_w, expected_w)
            credited[EXPORT_W, home] = max(baseline_w - expected_w, 0)
            credited[ZERO_LIMIT_W, home] = excess_w + min(baseline_w - expected_w, 0)
            credited[LOAD_EXPORT_VAR, home] = expected_var - power[LAGGING_VAR, home]
            credited[LOAD_EXPORT_VAR, home] += power[LEADING_VAR, home]
            is_passive = is_known and not readings.may_export[home]
            is_passive &= readings.voltage_mpu[home] != UNKNOWN  # as in every stale reading
            credited[PASSIVE_LOAD_W, home] = min(expected_w, max(-net_w[home], 0)) * is_passive
    return HomeState(net_w, net_var, power, credited, readings.charges_w)
