"""The types of `envoy-schema` that real clients' documents need widened."""

# mypy: disable-error-code=assignment
# ruff: noqa: N815

from envoy_schema.server.schema.sep2 import der, metering, metering_mirror, response
from envoy_schema.server.schema.sep2.der_control_types import WattHour
from envoy_schema.server.schema.sep2.primitive_types import HexBinary8
from pydantic_xml import element


class DERCapability(der.DERCapability):
    """Accepts a document without the CSIP-AUS extension, as py20305 0.16 sends it."""

    doeModesSupported: HexBinary8 | None = element(ns="csipaus", default=None)
    vppModesSupported: HexBinary8 | None = element(ns="csipaus", default=None)


class DERSettings(der.DERSettings):
    """Adds the storage elements of CSIP-AUS 1.3."""

    vppModesEnabled: HexBinary8 | None = element(ns="csipaus", default=None)
    setMinWh: WattHour | None = element(ns="csipaus", default=None)


class DERStatus(der.DERStatus):
    """Adds the element that replaces `genConnectStatus` in IEEE 2030.5-2023."""

    connectStatus: der.ConnectStatusTypeValue | None = element(tag="connectStatus", default=None)


class Response(response.Response):
    """Accepts every status. `evidence` decides which are valid."""

    status: int | None = element(default=None)


class DERControlResponse(Response, tag="DERControlResponse"):
    pass


class ReadingType(metering.ReadingType):
    """Accepts every code, so that one reading of no use does not refuse its usage point."""

    accumulationBehaviour: int | None = element(default=None)
    commodity: int | None = element(default=None)
    dataQualifier: int | None = element(default=None)
    flowDirection: int | None = element(default=None)
    kind: int | None = element(default=None)
    phase: int | None = element(default=None)
    uom: int | None = element(default=None)


class MirrorMeterReading(metering_mirror.MirrorMeterReading, tag="MirrorMeterReading"):
    readingType: ReadingType | None = element(tag="ReadingType", default=None)


class MirrorMeterReadingList(metering_mirror.MirrorMeterReadingListRequest):
    mirrorMeterReadings: list[MirrorMeterReading] | None = element(
        tag="MirrorMeterReading", default=None
    )


class MirrorUsagePoint(metering_mirror.MirrorUsagePointRequest):
    mirrorMeterReadings: list[MirrorMeterReading] | None = element(
        tag="MirrorMeterReading", default=None
    )
