"""The view of the devices that acknowledge setpoints and do not follow them."""

from typing import Final

from cellvpp.protocol.views import View

CURSOR_SHARD_STRIDE: Final = 10**9  # a cursor is `shard * stride + device index`


class UnresponsiveDevice(View, frozen=True):
    """A home has at most one device of each kind."""

    home: int
    home_name: str
    cell: int
    kind: str


class UnresponsivePage(View, frozen=True):
    """`next_cursor` is null on the last page, and valid for one model version."""

    devices: list[UnresponsiveDevice]
    next_cursor: int | None
