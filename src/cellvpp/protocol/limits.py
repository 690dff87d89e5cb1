"""The values that the requests, entries, messages and views of operator limits share."""

from datetime import datetime
from typing import Final, NamedTuple

import msgspec

from cellvpp.numerics.arrays import Int64Array
from cellvpp.protocol.views import View

MAX_LIMIT_COUNT: Final = 256
MAX_ID_COUNT: Final = 50_000  # of all limits together


class OperatorLimit(View, frozen=True, kw_only=True):
    """A bound on the total net power of all the homes that `feeders`, `cells` and `homes` name."""

    name: str
    feeders: tuple[int, ...] = ()
    cells: tuple[int, ...] = ()
    homes: tuple[int, ...] = ()
    export_limit_mw: float | None = None
    import_limit_mw: float | None = None  # includes uncontrolled load
    expires_at: datetime | None = None
    stops_inverters: bool = False  # an emergency stop, with an `export_limit_mw` of 0


class UnacknowledgedHome(msgspec.Struct, frozen=True):
    """A home that may still act on an envelope or a default from before a limit."""

    id: int
    name: str
    is_online: bool


class LimitUsage(NamedTuple):
    """How far one shard's homes meet one limit."""

    charged_w: Int64Array  # (2,) the sum of the envelopes and defaults that they may act on
    load_w: int
    unacknowledged_home_count: int
    unacknowledged_homes: list[UnacknowledgedHome]
    metered_w: int  # the net export of the homes with a reading
    metered_home_count: int
    unread_cell_count: int  # cells in which none of the homes has a load reading


class NextUsage(NamedTuple):
    """The usage of those of a shard's homes that one limit covers in the next model."""

    change_id: int
    charged_w: Int64Array  # (2,)
    load_w: int
    unread_cell_count: int
    # The homes that come under an emergency stop, and may still generate.
    unstopped_home_count: int
    unstopped_homes: list[UnacknowledgedHome]


class LimitView(OperatorLimit, frozen=True, kw_only=True):
    """A limit, and how far it is met. The powers are null while a shard has not reported."""

    is_met: bool  # each shard's permitted power is inside its part of the limit
    home_count: int
    permitted_export_mw: float | None  # by every envelope and default that a home may act on
    permitted_import_mw: float | None  # likewise, plus `load_mw`
    load_mw: float | None  # uncontrolled; homes without a reading count at the planning bound
    unreported_shard_count: int  # their homes count as unacknowledged, and are not named
    unacknowledged_home_count: int
    unacknowledged_homes: list[UnacknowledgedHome]  # at most 100
    metered_net_export_mw: float | None = None  # null if no home has a reading
    metered_home_count: int = 0
    unread_cell_count: int = 0  # with no load reading under it; an import limit is then not met


class LimitList(View, frozen=True, kw_only=True):
    """Every limit in force, by name."""

    version: int  # grows with each change
    limits: list[LimitView]
