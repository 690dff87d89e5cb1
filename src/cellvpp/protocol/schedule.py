"""Blocks: power that a desk schedules ahead for a resource. These structs are stored formats."""

from datetime import datetime, timedelta
from typing import Final, NamedTuple

import msgspec

from cellvpp.numerics.arrays import Int64Array

DEFAULT_RESOURCE: Final = "default"  # the feeders that belong to no other resource
ALL_RESOURCES: Final = "*"  # in place of a name, for the capacity of the whole plant
MIN_BLOCK_DURATION_S: Final = 300.0
MAX_SCHEDULE_HORIZON_S: Final = 48 * 3600.0
MAX_BLOCK_COUNT: Final = 577  # those of the shortest duration in the horizon, and a running one
LIMIT_LEVEL_COUNT: Final = 17  # of `BlockOffers.limit_w`, evenly spaced from 0 to 1


class Block(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """A constant power for a period. Exactly one of the two powers is set."""

    starts_at: datetime
    duration_s: float
    ramp_s: float = 0.0
    export_change_mw: float | None = None
    net_export_mw: float | None = None
    minimum_stored_mwh: float | None = None  # replaces the schedule's while the block runs

    @property
    def ends_at(self) -> datetime:
        return self.starts_at + timedelta(seconds=self.duration_s)

    def compute_progress(self, now: datetime, step_s: float) -> float:
        """Return the fraction of the ramp at the end of the `step_s` that contains `now`."""
        step_count = (now - self.starts_at).total_seconds() // step_s + 1
        return min(step_count * step_s / self.ramp_s, 1.0) if self.ramp_s else 1.0


class BlockPower(NamedTuple):
    """A point on a ramp. It is the baseline by default."""

    power_mw: float = 0.0  # the weighted sum of changes and net exports
    net_weight: float = 0.0  # the weight of the net exports; the baseline has the rest


class Commitment(NamedTuple):
    """The period in which polled homes may follow blocks that have been removed."""

    starts_at: datetime
    ends_at: datetime


class BlockPart(NamedTuple):
    """What polled homes contribute to `block`. Both fractions are negative for less export."""

    block: Block
    battery_fraction: float  # of the power that each battery can sustain
    limit_level: float  # the fraction that is removed from each home's export or import limit
    feeder_ids: tuple[int, ...] | None = None  # those of the block's resource; None for all


class BlockPeriod(NamedTuple):
    """The times of a part. A ramp spreads the homes' starts or ends evenly over its duration."""

    start_s: float
    start_ramp_s: float
    end_s: float
    end_ramp_s: float  # that of the next block, if it starts at `end_s`


class BlockOffers(NamedTuple):
    """What the polled homes of a shard's feeders can contribute, as magnitudes up and down."""

    battery_w: Int64Array  # (feeders, 2, horizons) for each of `HORIZONS_S`
    limit_w: Int64Array  # (feeders, 2, `LIMIT_LEVEL_COUNT`)
