"""The documents through which a client finds the resources of a device."""

from typing import Final

from envoy_schema.server.schema.csip_aus.connection_point import ConnectionPointLink
from envoy_schema.server.schema.sep2.der import DER
from envoy_schema.server.schema.sep2.end_device import EndDeviceResponse, RegistrationResponse
from envoy_schema.server.schema.sep2.function_set_assignments import FunctionSetAssignmentsResponse
from envoy_schema.server.schema.sep2.identification import Link, ListLink
from envoy_schema.server.schema.sep2.metering_mirror import MirrorUsagePoint
from envoy_schema.server.schema.sep2.types import ServiceKind

from cellvpp.gateways.csip_aus.access import append_check_digit, compute_sfdi
from cellvpp.gateways.csip_aus.documents import render_document
from cellvpp.gateways.csip_aus.registry import Device

REGISTRATION_PIN: Final = append_check_digit(11111)  # not a secret: certificates authenticate


def render_device(device: Device, is_aggregator: bool) -> str:
    """An aggregator's own device has no controls."""
    href, registration = device.href, device.registration
    return render_document(
        EndDeviceResponse(
            href=href,
            lFDI=registration.lfdi,
            sFDI=compute_sfdi(registration.lfdi),
            changedTime=registration.changed_time,
            deviceCategory=registration.category,
            DERListLink=None if is_aggregator else ListLink(href=f"{href}/ders", all_=1),
            FunctionSetAssignmentsListLink=(
                None if is_aggregator else ListLink(href=f"{href}/fsa", all_=1)
            ),
            RegistrationLink=Link(href=f"{href}/rg"),
            ConnectionPointLink=ConnectionPointLink(href=f"{href}/cp"),
        )
    )


def render_registration(device: Device) -> str:
    return render_document(
        RegistrationResponse(
            href=f"{device.href}/rg",
            dateTimeRegistered=device.registration.changed_time,
            pIN=REGISTRATION_PIN,
        )
    )


def render_assignments(device: Device, mrid_suffix: str) -> str:
    return render_document(
        FunctionSetAssignmentsResponse(
            href=f"{device.href}/assignments",
            mRID=f"03{device.registration.lfdi[:22]}{mrid_suffix}",
            DERProgramListLink=ListLink(href=f"{device.href}/derp", all_=1),
            TimeLink=Link(href="/tm"),
        )
    )


def render_der(device: Device) -> str:
    href = f"{device.href}/der"
    return render_document(
        DER(
            href=href,
            DERAvailabilityLink=Link(href=f"{href}/availability"),
            DERCapabilityLink=Link(href=f"{href}/capability"),
            DERSettingsLink=Link(href=f"{href}/settings"),
            DERStatusLink=Link(href=f"{href}/status"),
        )
    )


def render_usage_point(device: Device, mrid: str, post_rate_s: int) -> str:
    return render_document(
        MirrorUsagePoint(
            roleFlags=f"{device.get_usage_point(mrid).role_flags:04X}",
            href=f"{device.href}/mup/{mrid}",
            mRID=mrid,
            serviceCategoryKind=ServiceKind.ELECTRICITY,
            status=1,
            deviceLFDI=device.registration.lfdi,
            postRate=post_rate_s,
        )
    )
