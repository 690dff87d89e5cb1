"""Parses and renders the XML documents.

`envoy-schema` defines their types. Those that every poll fetches are rendered from string
templates instead, for speed (journal/csip-aus-gateway.md), and contain no text from a client.
"""

from collections.abc import Sequence
from typing import Final, TypeVar

from envoy_schema.server.schema.sep2 import der
from envoy_schema.server.schema.sep2.base import BaseXmlModelWithNS, nsmap
from envoy_schema.server.schema.sep2.primitive_types import HexBinary8
from lxml import etree
from pydantic import ValidationError
from pydantic_xml import element
from pydantic_xml.errors import ParsingError

from cellvpp.gateways.csip_aus.controls import Control, DeviceScale, Limits
from cellvpp.gateways.csip_aus.errors import RequestError
from cellvpp.numerics.arrays import UNKNOWN

_Document = TypeVar("_Document", bound=BaseXmlModelWithNS)

_PARSER: Final = etree.XMLParser(resolve_entities=False, remove_comments=True, remove_pis=True)
_NAMESPACES: Final = f'xmlns="{nsmap[""]}" xmlns:csipaus="{nsmap["csipaus"]}"'
_MAX_POWER_VALUE: Final = 2**15 - 1
_MAX_RAMP_TIME: Final = 2**16 - 1  # in 0.01 s
# A `refType` of 1 makes the value a percentage of `setMaxW`.
_ZERO_VAR: Final = "<opModFixedVar><refType>1</refType><value>0</value></opModFixedVar>"


class DERCapability(der.DERCapability):
    """Accepts a document without the CSIP-AUS extension, as py20305 0.16 sends it."""

    doeModesSupported: HexBinary8 = element(ns="csipaus", default="00")  # noqa: N815


def parse_document(body: bytes, *document_types: type[_Document]) -> _Document:
    """Return `body` as the one of `document_types` that has its root element."""
    try:
        root = etree.fromstring(body, _PARSER)
        if root.getroottree().docinfo.doctype:
            raise RequestError("a document type declaration is not allowed")
        by_tag = {option.__xml_tag__ or option.__name__: option for option in document_types}
        return by_tag.get(etree.QName(root).localname, document_types[0]).from_xml_tree(root)
    except ValidationError as error:
        first = error.errors()[0]
        raise RequestError(f"{'.'.join(map(str, first['loc']))}: {first['msg']}") from error
    except (etree.XMLSyntaxError, ParsingError) as error:
        raise RequestError(f"invalid XML: {error}") from error


def render_document(document: BaseXmlModelWithNS) -> str:
    return str(etree.tostring(document.to_xml_tree(exclude_none=True), encoding="unicode"))


def render_time(now: int) -> str:
    return (
        f'<Time {_NAMESPACES} href="/tm"><currentTime>{now}</currentTime>'
        "<dstEndTime>0</dstEndTime><dstOffset>0</dstOffset><dstStartTime>0</dstStartTime>"
        "<quality>4</quality><tzOffset>0</tzOffset></Time>"
    )


class ProgramRenderer:
    """Renders the one `DERProgram` of a device, and its controls."""

    def __init__(self, enterprise_number: int) -> None:
        self.mrid_suffix = f"{enterprise_number:08}"

    def render_program(self, lfdi: str, control_count: int) -> str:
        return (
            f'<DERProgram {_NAMESPACES} href="/edev/{lfdi}/program">'
            f"<mRID>01{lfdi[:22]}{self.mrid_suffix}</mRID>"
            f'<DefaultDERControlLink href="/edev/{lfdi}/dderc"/>'
            f'<DERControlListLink href="/edev/{lfdi}/derc" all="{control_count}"/>'
            "<primacy>1</primacy></DERProgram>"
        )

    def render_default(self, lfdi: str, limits: Limits, scale: DeviceScale) -> str:
        """The mRID depends on the content, because clients apply a default once per mRID."""
        content_id = hash((limits, scale)) % 2**48
        return (
            f'<DefaultDERControl {_NAMESPACES} href="/edev/{lfdi}/dderc">'
            f"<mRID>02{lfdi[:10]}{content_id:012X}{self.mrid_suffix}</mRID>"
            f"{_render_limits(limits, scale)}"
            f"<setGradW>{scale.ramp_rate}</setGradW></DefaultDERControl>"
        )

    def render_control(self, lfdi: str, control: Control, scale: DeviceScale) -> str:
        return (
            f'<DERControl {_NAMESPACES} href="/edev/{lfdi}/derc/{control.id}" '
            f'replyTo="/edev/{lfdi}/rsp" responseRequired="03">'
            f"<mRID>{control.id}{self.mrid_suffix}</mRID>"
            f"<creationTime>{control.creation_time}</creationTime>"
            f"<EventStatus><currentStatus>{control.status:d}</currentStatus>"
            f"<dateTime>{control.status_time}</dateTime>"
            "<potentiallySuperseded>false</potentiallySuperseded></EventStatus>"
            f"<interval><duration>{control.end_time - control.start_time}</duration>"
            f"<start>{control.start_time}</start></interval>"
            f"{_render_limits(control.limits, scale, control.ramp_s)}</DERControl>"
        )


def render_list(
    tag: str, href: str, items: Sequence[str], total_count: int, poll_rate_s: int | None
) -> str:
    poll_rate = f' pollRate="{poll_rate_s}"' if poll_rate_s else ""
    return (
        f'<{tag} {_NAMESPACES} href="{href}" all="{total_count}" results="{len(items)}"{poll_rate}>'
        f"{''.join(items)}</{tag}>"
    )


def _render_limits(limits: Limits, scale: DeviceScale, ramp_s: float | None = None) -> str:
    """An absent cap is sent as the rating, because py20305 keeps an omitted cap.

    `opModExpLimW` is a magnitude, so a negative export limit becomes the stricter generation cap 0.
    """
    if limits.forbids_generation:
        limits = limits._replace(export_w=0, generation_w=0)
    generation_w = scale.generation_w if limits.generation_w == UNKNOWN else limits.generation_w
    load_w = scale.load_w if limits.load_w == UNKNOWN else limits.load_w
    ramp = (
        "" if ramp_s is None else f"<rampTms>{min(round(100 * ramp_s), _MAX_RAMP_TIME)}</rampTms>"
    )
    return (
        f"<DERControlBase>{_ZERO_VAR * scale.supports_fixed_var}{ramp}"
        f"{_render_power('opModImpLimW', limits.import_w)}"
        f"{_render_power('opModExpLimW', limits.export_w)}"
        f"{_render_power('opModGenLimW', generation_w)}"
        f"{_render_power('opModLoadLimW', load_w)}</DERControlBase>"
    )


def _render_power(tag: str, power_w: int) -> str:
    """Round `power_w` down to an Int16 times a power of ten."""
    if power_w == UNKNOWN:
        return ""
    value, multiplier = power_w, 0
    while value > _MAX_POWER_VALUE:
        value, multiplier = value // 10, multiplier + 1
    return (
        f"<csipaus:{tag}><multiplier>{multiplier}</multiplier>"
        f"<value>{value}</value></csipaus:{tag}>"
    )
