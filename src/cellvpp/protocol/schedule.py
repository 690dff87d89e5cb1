"""Blocks: power that a desk schedules ahead for a resource. These structs are stored formats."""

from datetime import datetime
from typing import Final

import msgspec

DEFAULT_RESOURCE: Final = "default"  # the feeders that belong to no other resource
MIN_BLOCK_DURATION_S: Final = 300.0
MAX_SCHEDULE_HORIZON_S: Final = 48 * 3600.0


class Block(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """A constant power for a period. Exactly one of the two powers is set."""

    starts_at: datetime
    duration_s: float
    ramp_s: float = 0.0
    export_change_mw: float | None = None
    net_export_mw: float | None = None
