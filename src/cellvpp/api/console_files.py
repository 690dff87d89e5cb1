"""Serves the console's static files from memory, so that no disk read blocks the event loop."""

from pathlib import Path
from typing import Final

from starlette.responses import Response

from cellvpp.api.endpoint import Call, Endpoint
from cellvpp.api.schemas import ResourceFilter

CONSOLE_DIRECTORY: Final = Path(__file__).with_name("console")

_MEDIA_TYPE_BY_SUFFIX: Final = {
    ".css": "text/css",
    ".html": "text/html",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}
_HEADERS: Final = {
    # `connect-src *` lets the page fail over to other nodes, including ones added later.
    "content-security-policy": (
        "default-src 'self'; connect-src *; base-uri 'none'; frame-ancestors 'none'"
    ),
    "x-content-type-options": "nosniff",
    "cache-control": "no-cache",
}


def create_static_endpoint(url_path: str, content: bytes, media_type: str) -> Endpoint:
    async def get_static_file(call: Call[ResourceFilter, None]) -> Response:
        return Response(content, headers=_HEADERS, media_type=media_type)

    return Endpoint("GET", url_path, get_static_file, media_type, permission=None)


def create_console_endpoints() -> list[Endpoint]:
    """Return `/` for `index.html`, and `/console/NAME` for each other file."""
    endpoints = []
    for path in sorted(CONSOLE_DIRECTORY.rglob("*")):
        if media_type := _MEDIA_TYPE_BY_SUFFIX.get(path.suffix):
            name = path.relative_to(CONSOLE_DIRECTORY).as_posix()
            url_path = "/" if name == "index.html" else f"/console/{name}"
            endpoints.append(create_static_endpoint(url_path, path.read_bytes(), media_type))
    return endpoints
