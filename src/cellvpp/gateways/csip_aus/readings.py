"""Parses mirrored meter readings into channels and samples."""

import math
from collections.abc import Iterable
from typing import Final, NamedTuple

import msgspec
from envoy_schema.server.schema.sep2.metering import Reading
from envoy_schema.server.schema.sep2.metering_mirror import MirrorReadingSet
from envoy_schema.server.schema.sep2.types import (
    AccumulationBehaviourType,
    DataQualifierType,
    DateTimeIntervalType,
    FlowDirectionType,
    QualityFlagsType,
    RoleFlagsType,
    UomType,
)
from msgspec.structs import replace

from cellvpp.gateways.csip_aus.errors import RequestError
from cellvpp.gateways.csip_aus.schema import MirrorMeterReading, ReadingType

MAX_CHANNEL_COUNT: Final = 128
_MAX_VALUE: Final = 2**47  # of an Int48
_MAX_MULTIPLIER: Final = 9
_PHASES: Final = {128: "A", 129: "A", 64: "B", 65: "B", 32: "C", 33: "C", 0: "", 224: "", 225: ""}
_NET_FLOW: Final = 4  # forward minus reverse, in IEEE 2030.5-2023
_DIRECTED_FLOWS: Final = (FlowDirectionType.FORWARD, FlowDirectionType.REVERSE)
_UNUSABLE_QUALITY: Final = QualityFlagsType.QUESTIONABLE | QualityFlagsType.FORECAST
_USED_QUALIFIERS: Final = (
    None,
    DataQualifierType.NOT_APPLICABLE,
    DataQualifierType.AVERAGE,
    DataQualifierType.STANDARD,
)
# The quantity, by the unit and by whether the meter is at the connection point.
_QUANTITIES: Final[dict[tuple[int | None, bool], str]] = {
    (UomType.REAL_POWER_WATT, True): "site_export_w",
    (UomType.REAL_POWER_WATT, False): "device_export_w",
    (UomType.REACTIVE_POWER_VAR, True): "site_export_var",
    (UomType.REAL_ENERGY_WATT_HOURS, True): "site_export_ws",
    (UomType.VOLTAGE, True): "voltage_v",
    (UomType.VOLTAGE, False): "voltage_v",
}


class Channel(msgspec.Struct, frozen=True, gc=False):
    """The meaning of one `MirrorMeterReading`."""

    quantity: str
    phase: str  # empty for all phases together
    scale: float  # to SI units, with reverse flow positive
    is_directed: bool = False  # it names one direction, so its values may be magnitudes
    interval_s: int = 0  # the duration of a reading that has no `timePeriod`


class UsagePoint(msgspec.Struct, frozen=True, gc=False):
    role_flags: int
    channels: dict[str, Channel | None]  # by mRID; None if the gateway has no use for it
    declared_time: float = 0.0  # Unix time; absent from the records of 0.4.0 and earlier
    confirmed_time: float = 0.0  # of its first sample after its device's newest declaration
    is_redeclared: bool = False  # its client has returned to it after declaring a newer one
    has_negative_power: bool = False  # it has posted one, so its powers are no magnitudes

    @property
    def is_site(self) -> bool:
        """Whether the meter is at the connection point."""
        return bool(self.role_flags & RoleFlagsType.IS_PREMISES_AGGREGATION_POINT)


class Sample(NamedTuple):
    time: float  # Unix time of the end of its period
    value: float
    duration_s: float  # over which the value may be an average
    received_time: float
    is_dated: bool  # otherwise `time` is `received_time`, and its age is unknown


class _Value(NamedTuple):
    value: float  # NaN if it is unusable
    period: DateTimeIntervalType | None


def define_channels(point: UsagePoint, readings: Iterable[MirrorMeterReading]) -> UsagePoint:
    """Return `point` with the reading types that `readings` declare."""
    channels = dict(point.channels)
    for reading in readings:
        if reading.readingType:
            channels[reading.mRID.upper()] = _create_channel(reading.readingType, point.is_site)
        elif reading.mRID.upper() not in channels:
            raise RequestError(f"the new MirrorMeterReading {reading.mRID} has no ReadingType")
    if len(channels) > MAX_CHANNEL_COUNT:
        raise RequestError(f"a MirrorUsagePoint has at most {MAX_CHANNEL_COUNT} reading types")
    return replace(point, channels=channels)


def _create_channel(reading_type: ReadingType, is_site: bool) -> Channel | None:
    multiplier = reading_type.powerOfTenMultiplier or 0
    if abs(multiplier) > _MAX_MULTIPLIER:
        raise RequestError(f"powerOfTenMultiplier must be from -9 to 9, not {multiplier}")
    quantity = _QUANTITIES.get((reading_type.uom, is_site))
    phase = _PHASES.get(reading_type.phase or 0)
    if quantity is None or phase is None or reading_type.dataQualifier not in _USED_QUALIFIERS:
        return None
    flow, scale = reading_type.flowDirection or 0, 10.0**multiplier
    interval_s = max(reading_type.intervalLength or 0, 0)
    if quantity == "voltage_v":
        return Channel(quantity, phase, scale, False, interval_s)
    if quantity == "site_export_ws":
        if reading_type.accumulationBehaviour != AccumulationBehaviourType.SUMMATION or not flow:
            return None
        scale *= 3600
    if flow not in (0, _NET_FLOW, *_DIRECTED_FLOWS):
        return None
    scale *= 1 if flow == FlowDirectionType.REVERSE else -1
    return Channel(quantity, phase, scale, flow in _DIRECTED_FLOWS, interval_s)


def find_newest_sample(
    meter_reading: MirrorMeterReading, channel: Channel | None, now: float
) -> Sample | None:
    """Return the newest unscaled value. Its time is at most `lastUpdateTime`, and at most `now`."""
    interval_s = channel.interval_s if channel else 0
    is_power = channel is not None and channel.quantity.endswith(("_w", "_var"))
    single = meter_reading.reading
    values = [_Value(_parse_value(single), single.timePeriod)] if single else []
    for group in meter_reading.mirrorReadingSets or ():
        values += _list_set_values(group, interval_s, is_power)
    update_times = [] if meter_reading.lastUpdateTime is None else [meter_reading.lastUpdateTime]
    newest = None
    for value, period in values:
        if math.isnan(value):
            continue
        times = [*update_times, period.start + period.duration] if period else update_times
        time = max(min([now, *times]), 0)
        duration_s = min(max(period.duration, 0) if period else interval_s, time)
        if newest is None or time >= newest.time:
            newest = Sample(time, value, duration_s, now, bool(times))
    return newest


def _parse_value(reading: Reading) -> float:
    if reading.value is None or int(reading.qualityFlags or "0", 16) & _UNUSABLE_QUALITY:
        return math.nan
    if abs(reading.value) > _MAX_VALUE:
        raise RequestError(f"the value {reading.value} of a reading exceeds an Int48")
    return reading.value


def _list_set_values(group: MirrorReadingSet, interval_s: int, is_power: bool) -> list[_Value]:
    """Several readings without a period are successive intervals from the start of their set.

    Powers whose intervals fill the set's period become its mean.
    """
    readings, period = group.readings or [], group.timePeriod
    if len(readings) < 2 or not period or any(reading.timePeriod for reading in readings):
        return [_Value(_parse_value(each), each.timePeriod or period) for each in readings]
    readings = sorted(readings, key=lambda reading: int(reading.localID or "0", 16))
    values, step_s = list(map(_parse_value, readings)), max(period.duration // len(readings), 0)
    if is_power and not 0 < interval_s < step_s and not math.isnan(total := sum(values)):
        return [_Value(total / len(values), period)]
    step_s = min(interval_s or step_s, step_s)
    return [
        _Value(value, DateTimeIntervalType(duration=step_s, start=period.start + index * step_s))
        for index, value in enumerate(values)
    ]
