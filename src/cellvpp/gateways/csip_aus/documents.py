"""Parses and renders the XML documents.

`envoy-schema` defines their types. Those that every poll fetches are rendered from string
templates instead, for speed (journal/csip-aus-gateway.md), and contain no text from a client.
"""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Final, NamedTuple, TypeVar

from envoy_schema.server.schema.sep2.base import BaseXmlModelWithNS, nsmap
from envoy_schema.server.schema.sep2.event import EventStatusType
from lxml import etree
from pydantic import ValidationError
from pydantic_xml.errors import ParsingError

from cellvpp.gateways.csip_aus.errors import RequestError
from cellvpp.gateways.csip_aus.versions import DEFAULT_VERSION, NAMESPACES

_Document = TypeVar("_Document", bound=BaseXmlModelWithNS)

_PARSER: Final = etree.XMLParser(resolve_entities=False, remove_comments=True, remove_pis=True)
_NAMESPACES: Final = f'xmlns="{nsmap[""]}" xmlns:csipaus="{nsmap["csipaus"]}"'
_MAX_POWER_VALUE: Final = 2**15 - 1
_MAX_RAMP_TIME: Final = 2**16 - 1  # in 0.01 s
# A `refType` of 1 makes the value a percentage of `setMaxW`.
_ZERO_VAR: Final = "<opModFixedVar><refType>1</refType><value>0</value></opModFixedVar>"


class ControlBase(NamedTuple):
    """A `DERControlBase`. Its limits are magnitudes, and an element that is None is left out."""

    export_w: int | None
    import_w: int | None
    generation_w: int | None
    load_w: int | None
    is_energised: bool | None = None
    is_zero_var: bool = False  # a setpoint of 0 var replaces the inverter's volt-var response
    ramp_s: float | None = None  # replaces the default control's ramp rate
    # A battery's power, with discharge positive:
    storage_target_w: int | None = None
    fixed_fraction: float | None = None  # of `setMaxW`


@dataclass(slots=True)
class Event:
    """A `DERControl`, of which only the status changes. Its `*_time` fields are Unix times."""

    id: str  # the mRID without the enterprise number
    base: ControlBase
    creation_time: int
    start_time: int
    end_time: int
    status_time: int
    status: EventStatusType


def parse_document(body: bytes, version: str, *document_types: type[_Document]) -> _Document:
    """Return `body` as the one of `document_types` that has its root element."""
    try:
        root = etree.fromstring(body, _PARSER)
        if root.getroottree().docinfo.doctype:
            raise RequestError("a document type declaration is not allowed")
        for name in set(root.xpath("//namespace::*")):
            _check_namespace(root, name[1], NAMESPACES[version])
        if version != DEFAULT_VERSION:
            for element in list(root.iter(f"{{{NAMESPACES[version]}}}*")):
                element.tag = etree.QName(nsmap["csipaus"], etree.QName(element).localname)
        by_tag = {option.__xml_tag__ or option.__name__: option for option in document_types}
        return by_tag.get(etree.QName(root).localname, document_types[0]).from_xml_tree(root)
    except ValidationError as error:
        first = error.errors()[0]
        raise RequestError(f"{'.'.join(map(str, first['loc']))}: {first['msg']}") from error
    except (etree.XMLSyntaxError, ParsingError) as error:
        raise RequestError(f"invalid XML: {error}") from error


def _check_namespace(root: etree._Element, namespace: str, expected_namespace: str) -> None:
    """The parser would skip the elements of another version, and with them the client's modes."""
    is_foreign = "csipaus.org" in namespace and namespace != expected_namespace
    if is_foreign and any(etree.QName(each).namespace == namespace for each in root.iter()):
        raise RequestError(f"the namespace must be {expected_namespace}, not {namespace!r}")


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

    def render_default(self, lfdi: str, base: ControlBase, ramp_rate: int, modes: int) -> str:
        """Clients apply a default once per mRID, so that depends on its content and their modes."""
        content = f"{_render_base(base)}<setGradW>{ramp_rate}</setGradW>"
        content_id = hashlib.blake2b(f"{modes}{content}".encode(), digest_size=6).hexdigest()
        return (
            f'<DefaultDERControl {_NAMESPACES} href="/edev/{lfdi}/dderc">'
            f"<mRID>02{lfdi[:10]}{content_id.upper()}{self.mrid_suffix}</mRID>"
            f"{content}</DefaultDERControl>"
        )

    def render_control(self, lfdi: str, event: Event) -> str:
        return (
            f'<DERControl {_NAMESPACES} href="/edev/{lfdi}/derc/{event.id}" '
            f'replyTo="/edev/{lfdi}/rsp" responseRequired="03">'
            f"<mRID>{event.id}{self.mrid_suffix}</mRID>"
            f"<creationTime>{event.creation_time}</creationTime>"
            f"<EventStatus><currentStatus>{event.status:d}</currentStatus>"
            f"<dateTime>{event.status_time}</dateTime>"
            "<potentiallySuperseded>false</potentiallySuperseded></EventStatus>"
            f"<interval><duration>{event.end_time - event.start_time}</duration>"
            f"<start>{event.start_time}</start></interval>"
            f"{_render_base(event.base)}</DERControl>"
        )


def render_list(
    tag: str, href: str, items: Sequence[str], total_count: int, poll_rate_s: int | None
) -> str:
    poll_rate = f' pollRate="{poll_rate_s}"' if poll_rate_s else ""
    return (
        f'<{tag} {_NAMESPACES} href="{href}" all="{total_count}" results="{len(items)}"{poll_rate}>'
        f"{''.join(items)}</{tag}>"
    )


def _render_base(base: ControlBase) -> str:
    energise = fixed = ramp = ""
    if base.fixed_fraction is not None:
        fixed = f"<opModFixedW>{int(10_000 * base.fixed_fraction)}</opModFixedW>"
    if base.is_energised is not None:
        energise = f"<opModEnergize>{str(base.is_energised).lower()}</opModEnergize>"
    if base.ramp_s is not None:
        ramp = f"<rampTms>{min(round(100 * base.ramp_s), _MAX_RAMP_TIME)}</rampTms>"
    return (
        f"<DERControlBase>{energise}{_ZERO_VAR * base.is_zero_var}{fixed}{ramp}"
        f"{_render_power('opModImpLimW', base.import_w)}"
        f"{_render_power('opModExpLimW', base.export_w)}"
        f"{_render_power('opModGenLimW', base.generation_w)}"
        f"{_render_power('opModLoadLimW', base.load_w)}"
        f"{_render_power('opModStorageTargetW', base.storage_target_w)}</DERControlBase>"
    )


def _render_power(tag: str, power_w: int | None) -> str:
    """Round `power_w` towards 0, to an Int16 times a power of ten."""
    if power_w is None:
        return ""
    value, multiplier = power_w, 0
    while abs(value) > _MAX_POWER_VALUE:
        value, multiplier = int(value / 10), multiplier + 1
    return (
        f"<csipaus:{tag}><multiplier>{multiplier}</multiplier>"
        f"<value>{value}</value></csipaus:{tag}>"
    )
