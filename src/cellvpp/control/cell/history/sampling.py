"""Adds one sample of a shard's homes to the sums of a period."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import (
    EXPORT,
    IMPORT,
    KIND_COUNT,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Float32Array,
    Int32Array,
    UInt8Array,
)
from cellvpp.compiler import inline_kernel, kernel
from cellvpp.market.devices import DeviceRanges, DeviceTable
from cellvpp.market.home import DevicePowers, clip_change, clip_to_envelope, shift_in_merit_order
from cellvpp.protocol.gateway_frames import LAPSED, OFFLINE
from cellvpp.protocol.history import Cause, Column
from cellvpp.vectorisation import get_span

_NO_DEVICE: Final = -1


class Sample(NamedTuple):
    """The newest telemetry, and what the head has sent. Limits have shape (2, homes)."""

    status: UInt8Array
    load_w: Int32Array
    voltage_mpu: Int32Array
    net_export_w: Int32Array
    powers: DeviceRanges
    measured_w: Int32Array
    setpoints_w: Int32Array
    default_w: Int32Array
    limits_w: Int32Array
    voltage_ceilings_w: Int32Array
    operator_caps_w: Int32Array
    contract_caps_w: Int32Array
    is_budget_full: BoolArray  # (2, cells)


@kernel
def add_sample(
    table: DeviceTable, sample: Sample, duration_s: float, sums: Float32Array, leads_j: Float32Array
) -> None:
    """Add `duration_s` of `sample` to `sums`, of shape (homes, columns), in joules and seconds.

    A power without a reading is that of a home which follows its envelope and setpoints exactly.
    Causes are chosen by a streaming majority vote on the withheld energy, and `leads_j`, of shape
    (2, homes), is the lead of each present cause.
    """
    devices = np.full((len(sums), KIND_COUNT), _NO_DEVICE, np.int32)
    for band in range(len(table.band_start) - 1):
        for device in get_span(table.band_start, band):
            devices[table.home[device], band % KIND_COUNT] = device
    for cell in range(len(table.home_start) - 1):
        for home in get_span(table.home_start, cell):
            if sample.status[home] != OFFLINE:
                indices = devices[home, 0], devices[home, 1], devices[home, 2]
                _add_home(sample, cell, home, indices, duration_s, sums, leads_j)


@inline_kernel
def _add_home(
    sample: Sample,
    cell: int,
    home: int,
    devices: DevicePowers,
    duration_s: float,
    sums: Float32Array,
    leads_j: Float32Array,
) -> None:
    is_lapsed, load_w = sample.status[home] == LAPSED, sample.load_w[home]
    export_w = sample.default_w[EXPORT, home] if is_lapsed else sample.limits_w[EXPORT, home]
    import_w = sample.default_w[IMPORT, home] if is_lapsed else sample.limits_w[IMPORT, home]
    preferred_w = _gather(sample.powers.preferred_w, devices)
    minimum_w = _gather(sample.powers.minimum_w, devices)
    maximum_w = _gather(sample.powers.maximum_w, devices)
    shift_w = clip_to_envelope(sum(preferred_w), load_w, export_w, import_w) - sum(preferred_w)
    actual_w = baseline_w = shift_in_merit_order(shift_w, preferred_w, minimum_w, maximum_w)
    change_w = _gather(sample.setpoints_w, devices)
    if not is_lapsed and (change_w[0] | change_w[1] | change_w[2]):
        actual_w = _gather(sample.measured_w, devices)
        if min(actual_w) == UNKNOWN:
            total_w = clip_to_envelope(sum(baseline_w) + sum(change_w), load_w, export_w, import_w)
            actual_w = (
                baseline_w[0] + clip_change(change_w[0], baseline_w[0], minimum_w[0], maximum_w[0]),
                baseline_w[1] + clip_change(change_w[1], baseline_w[1], minimum_w[1], maximum_w[1]),
                baseline_w[2] + clip_change(change_w[2], baseline_w[2], minimum_w[2], maximum_w[2]),
            )
            actual_w = shift_in_merit_order(total_w - sum(actual_w), actual_w, minimum_w, maximum_w)
    net_export_w = sample.net_export_w[home]
    if net_export_w == UNKNOWN:
        net_export_w = sum(actual_w) - load_w
    curtailed = Column.CURTAILED_LAPSE_WH if is_lapsed else Column.CURTAILED_NETWORK_WH
    sums[home, Column.OBSERVED_S.value] += duration_s
    sums[home, Column.EXPORT_LIMIT_W.value] += duration_s * max(export_w, 0)
    sums[home, Column.IMPORT_LIMIT_W.value] += duration_s * import_w
    sums[home, Column.NET_EXPORT_WH.value] += duration_s * net_export_w
    sums[home, Column.DISPATCHED_WH.value] += duration_s * (sum(actual_w) - sum(baseline_w))
    sums[home, curtailed.value] += duration_s * (
        preferred_w[SOLAR] - min(max(baseline_w[SOLAR], actual_w[SOLAR]), preferred_w[SOLAR])
    )
    sums[home, Column.CURTAILED_DISPATCH_WH.value] += duration_s * max(
        baseline_w[SOLAR] - actual_w[SOLAR], 0
    )
    if shift_w:
        direction = EXPORT if shift_w < 0 else IMPORT
        cause = Cause.LAPSED_LEASE if is_lapsed else _find_cause(sample, cell, home, direction)
        column, withheld_j = Column.EXPORT_CAUSE.value + direction, duration_s * abs(shift_w)
        lead_j = leads_j[direction, home] if sums[home, column] else 0.0
        lead_j += withheld_j if sums[home, column] == cause.value else -withheld_j
        if lead_j < 0:
            sums[home, column] = cause.value
        leads_j[direction, home] = abs(lead_j)
    voltage_mpu, low, high = (
        sample.voltage_mpu[home],
        Column.VOLTAGE_MIN_MPU.value,
        Column.VOLTAGE_MAX_MPU.value,
    )
    if voltage_mpu != UNKNOWN:
        sums[home, low] = min(sums[home, low], voltage_mpu) if sums[home, low] else voltage_mpu
        sums[home, high] = max(sums[home, high], voltage_mpu)


@inline_kernel
def _gather(power_w: Int32Array, devices: DevicePowers) -> DevicePowers:
    return (
        0 if devices[0] == _NO_DEVICE else power_w[devices[0]],
        0 if devices[1] == _NO_DEVICE else power_w[devices[1]],
        0 if devices[2] == _NO_DEVICE else power_w[devices[2]],
    )


@inline_kernel
def _find_cause(sample: Sample, cell: int, home: int, direction: int) -> Cause:
    limit_w = sample.limits_w[direction, home]
    if limit_w >= sample.contract_caps_w[direction, home]:
        return Cause.CONTRACT
    if limit_w >= sample.operator_caps_w[direction, home]:
        return Cause.OPERATOR_LIMIT
    if limit_w >= sample.voltage_ceilings_w[direction, home]:
        return Cause.MEASURED_VOLTAGE
    return Cause.FEEDER_BUDGET if sample.is_budget_full[direction, cell] else Cause.CELL_NETWORK
