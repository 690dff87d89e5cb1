"""Negotiates the CSIP-AUS version. The versions differ in their namespace, and 1.3 adds storage.

Documents are parsed and rendered in the namespace of 1.2, and translated for a request of 1.3.
"""

import re
from http import HTTPStatus
from typing import Final

from cellvpp.gateways.csip_aus.errors import RequestError

DEFAULT_VERSION: Final = "v1.2"
STORAGE_VERSION: Final = "v1.3"
NAMESPACES: Final = {
    DEFAULT_VERSION: "https://csipaus.org/ns",
    STORAGE_VERSION: "https://csipaus.org/ns/v1.3",
}
_MEDIA_PARAMETER: Final = re.compile(r';\s*(csipaus|q)\s*=\s*"?([^;"\s]*)')
_SERVED_TEXT: Final = " or ".join(f"csipaus={version}" for version in NAMESPACES)


def select_version(accept: str, content_type: str) -> str:
    """Return the version that `Content-Type` names, or else the one that `Accept` prefers."""
    if "csipaus" not in (accept + content_type).lower():
        return DEFAULT_VERSION
    ranges = [dict(_MEDIA_PARAMETER.findall(each)) for each in accept.lower().split(",")]
    weights = {each["csipaus"]: _parse_weight(each) for each in ranges if "csipaus" in each}
    versions = [version for version in NAMESPACES if not weights or weights.get(version, 0) > 0]
    if not versions:
        message = f"Accept must allow {_SERVED_TEXT}, not {accept!r}"
        raise RequestError(message, HTTPStatus.NOT_ACCEPTABLE)
    version: str | None = dict(_MEDIA_PARAMETER.findall(content_type.lower())).get("csipaus")
    if version is None:
        return max(versions, key=lambda each: weights.get(each, 0))
    if version not in versions:
        message = f"Content-Type must have csipaus={' or '.join(versions)}, not {version!r}"
        raise RequestError(message, HTTPStatus.UNSUPPORTED_MEDIA_TYPE)
    return version


def translate_document(document: str, version: str) -> str:
    if version == DEFAULT_VERSION:
        return document
    return document.replace(f'="{NAMESPACES[DEFAULT_VERSION]}"', f'="{NAMESPACES[version]}"')


def _parse_weight(parameters: dict[str, str]) -> float:
    text = parameters.get("q", "1")
    return float(text) if re.fullmatch(r"[01](\.[0-9]*)?", text) else 0
