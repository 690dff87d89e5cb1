"""Parses mirrored meter readings into channels and samples."""

from collections.abc import Iterable
from typing import Final, NamedTuple

import msgspec
from envoy_schema.server.schema.sep2.metering import ReadingType
from envoy_schema.server.schema.sep2.metering_mirror import MirrorMeterReading
from envoy_schema.server.schema.sep2.types import (
    DataQualifierType,
    FlowDirectionType,
    QualityFlagsType,
    RoleFlagsType,
    UomType,
)
from msgspec.structs import replace

from cellvpp.gateways.csip_aus.errors import RequestError

MAX_CHANNEL_COUNT: Final = 128
_MAX_VALUE: Final = 2**47  # of an Int48
_MAX_MULTIPLIER: Final = 9
_PHASES: Final = {128: "A", 129: "A", 64: "B", 65: "B", 32: "C", 33: "C", 0: "", 224: "", 225: ""}
_UNUSABLE_QUALITY: Final = QualityFlagsType.QUESTIONABLE | QualityFlagsType.FORECAST
_USED_QUALIFIERS: Final = (
    None,
    DataQualifierType.NOT_APPLICABLE,
    DataQualifierType.AVERAGE,
    DataQualifierType.STANDARD,
)
# The column of `HomeTable`, by the unit and by whether the meter is at the connection point.
_QUANTITIES: Final[dict[tuple[UomType | None, bool], str]] = {
    (UomType.REAL_POWER_WATT, True): "site_export_w",
    (UomType.REAL_POWER_WATT, False): "device_export_w",
    (UomType.REACTIVE_POWER_VAR, True): "site_export_var",
    (UomType.VOLTAGE, True): "voltage_v",
    (UomType.VOLTAGE, False): "voltage_v",
}


class Channel(msgspec.Struct, frozen=True, gc=False):
    """The meaning of one `MirrorMeterReading`."""

    quantity: str
    phase: str  # empty for all phases together
    scale: float  # to SI units, with export positive


class UsagePoint(msgspec.Struct, frozen=True, gc=False):
    role_flags: int
    channels: dict[str, Channel | None]  # by mRID; None if the gateway has no use for it
    declared_time: float = 0.0  # Unix time; absent from the records of 0.4.0 and earlier
    confirmed_time: float = 0.0  # of its first sample after its device's newest declaration
    is_redeclared: bool = False  # its client has returned to it after declaring a newer one

    @property
    def is_site(self) -> bool:
        """Whether the meter is at the connection point."""
        return bool(self.role_flags & RoleFlagsType.IS_PREMISES_AGGREGATION_POINT)


class Sample(NamedTuple):
    time: float  # Unix time of the end of its period
    value: float
    duration_s: float  # over which the value may be an average
    received_time: float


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
    is_positive = quantity == "voltage_v" or reading_type.flowDirection == FlowDirectionType.REVERSE
    return Channel(quantity, phase, (1 if is_positive else -1) * 10.0**multiplier)


def find_newest_sample(meter_reading: MirrorMeterReading, now: float) -> Sample | None:
    """Return the newest unscaled value. Its time is at most `now`."""
    readings = (
        [(meter_reading.reading, meter_reading.reading.timePeriod)] if meter_reading.reading else []
    )
    for group in meter_reading.mirrorReadingSets or ():
        readings += [
            (reading, reading.timePeriod or group.timePeriod) for reading in group.readings or ()
        ]
    newest = None
    for reading, period in readings:
        if reading.value is None or int(reading.qualityFlags or "0", 16) & _UNUSABLE_QUALITY:
            continue
        if abs(reading.value) > _MAX_VALUE:
            raise RequestError(f"the value of reading {meter_reading.mRID} exceeds an Int48")
        time = max(min(period.start + period.duration if period else now, now), 0)
        if newest is None or time >= newest.time:
            newest = Sample(time, reading.value, max(period.duration, 0) if period else 0, now)
    return newest
