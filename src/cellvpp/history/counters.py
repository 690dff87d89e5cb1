"""Turns the readings of each home's energy counters into the energy of its rows.

Invariant: between two comparable readings, a home's rows and their backfill add up to the
difference of its counters, whichever heads or model versions took the samples.

That difference is spread evenly over the time between the readings. A row takes the share of its
observed time, and holds the sampled power after its last reading. The next reading shows what
earlier rows and unobserved time lack, which is that period's *backfill*, so no finished row
changes. A `Checkpoint` passes the last readings from one period to the next.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

import msgspec
import numpy as np

from cellvpp.grid.ids import ABSENT, IdList
from cellvpp.numerics.arrays import UNKNOWN, BoolArray, Float64Array, Int32Array
from cellvpp.protocol.gateway_frames import COUNTER_FIELDS, COUNTER_MODULUS, subtract_counters
from cellvpp.protocol.history import (
    MAX_SAMPLE_INTERVAL_S,
    CounterColumn,
    compress_values,
    decompress_values,
)

COUNTER_COUNT: Final = len(COUNTER_FIELDS)
BACKFILLED_COUNT: Final = 2  # the first counters: net export and its change
_CHECKPOINT_COLUMN_COUNT: Final = len(CounterColumn) + COUNTER_COUNT
_TIME_TOLERANCE_S: Final = 2.0  # of a reading's time, which varies with its frame's delay
# A home's mean power is taken to be below twice its sampled power plus these, when judging whether
_SURGE_W: Final = 100_000  # a difference is a faulty jump
_SUSTAINED_W: Final = 24_000  # a counter may have wrapped, which takes 12 hours


class Checkpoint(msgspec.Struct, frozen=True, array_like=True):
    """The `HomeCounters` at the end of a period's samples. It is a stored format."""

    home_ids: IdList
    time_s: int  # Unix time, from which the ages count
    values: bytes  # the `CounterColumn`s, and then each counter's held energy


class Interval(NamedTuple):
    """The part of a period that one sample counts for, in Unix time."""

    duration_s: int
    end_s: int
    period_end_s: int


class Energy(NamedTuple):
    """What one sample adds to the rows of some homes."""

    row_ws: Float64Array  # (counters, homes)
    backfill_ws: Float64Array  # (counters, homes)
    is_estimated: BoolArray  # no recent reading of the counters supports it


class HomeCounters(NamedTuple):
    """Each home's newest reading, and what was booked after it. The last axis is the home."""

    counters_ws: Int32Array  # (counters, homes)
    epoch: Int32Array  # `UNKNOWN` without a reading
    read_s: Float64Array
    earlier_ws: Float64Array  # (counters, homes) held power, in the rows of earlier periods
    held_ws: Float64Array  # (counters, homes) held power, in this period's row
    held_s: Float64Array  # the observed time of `held_ws`

    def add_sample(
        self,
        readings: Int32Array,
        read_at_s: float,
        power_w: Int32Array,
        is_observed: BoolArray,
        interval: Interval,
    ) -> Energy:
        """Book `interval`. `readings` has the `CounterColumn`s, whose ages count from `read_at_s`.

        `power_w`, of shape (counters, homes), is 0 where a home is not observed.
        """
        counters_ws, epoch = readings[:COUNTER_COUNT], readings[CounterColumn.EPOCH]
        age_s, is_known = readings[CounterColumn.AGE_MS] / 1000, counters_ws != UNKNOWN
        row_ws = power_w.astype(np.float64) * interval.duration_s
        self.held_ws[:] += row_ws
        self.held_s[:] += is_observed * interval.duration_s

        read_s, has_reading = read_at_s - age_s, is_observed & (epoch != UNKNOWN)
        elapsed_s, is_same_epoch = read_s - self.read_s, epoch == self.epoch
        has_moved = (counters_ws != self.counters_ws).any(axis=0)
        is_later = elapsed_s > np.where(has_moved, 0, _TIME_TOLERANCE_S)
        is_new = has_reading & (is_later | ~is_same_epoch)
        step_ws = subtract_counters(counters_ws, self.counters_ws).astype(np.float64)
        is_paired = is_known & (self.counters_ws != UNKNOWN) & is_new & is_same_epoch
        is_paired &= _is_plausible(step_ws, elapsed_s, power_w)

        # Move the reading into the period. Without a pair, move it to the end of the booked time.
        has_pair = is_paired.any(axis=0)
        moved_s = np.where(has_pair, np.minimum(read_s, interval.period_end_s), interval.end_s)
        rate_w = np.where(is_paired, step_ws / np.maximum(elapsed_s, 1e-3), power_w)
        shift_ws = np.rint(rate_w * (moved_s - read_s))
        step_ws += shift_ws
        after_s = np.minimum(interval.end_s - moved_s, self.held_s)
        share = ((self.held_s - after_s) / np.maximum(moved_s - self.read_s, 1e-3)).clip(0, 1)
        after_ws = power_w * after_s
        row_ws += is_paired * (share * step_ws + after_ws - self.held_ws)
        backfill_ws = is_paired * ((1 - share) * step_ws - self.earlier_ws)

        moved_ws = (counters_ws + shift_ws.astype(np.int64)) % COUNTER_MODULUS
        new_values = np.where(is_known, moved_ws, UNKNOWN), epoch, moved_s, 0, after_ws, after_s
        for values, new in zip(self, new_values, strict=True):
            np.copyto(np.asarray(values), np.asarray(new), where=is_new)
        is_counted = np.where(is_new, is_paired, is_known)[:BACKFILLED_COUNT].all(axis=0)
        is_measured = has_reading & is_counted & (age_s <= MAX_SAMPLE_INTERVAL_S)
        return Energy(row_ws, backfill_ws, is_observed & ~is_measured)


class ShardCounters:
    """The counters of a shard's homes while one period is summed."""

    def __init__(self, checkpoint: Checkpoint | None = None) -> None:
        self.has_checkpoint = checkpoint is not None
        self.booked_s = self.end_s = 0  # the length and the end of the intervals so far
        self._home_ids, time_s = IdList.from_range(0, 1), 0
        values = np.full((_CHECKPOINT_COLUMN_COUNT, 1), UNKNOWN, np.int32)
        values[CounterColumn.AGE_MS :] = 0
        if checkpoint:
            self._home_ids, time_s = checkpoint.home_ids, checkpoint.time_s
            values = decompress_values(checkpoint.values, _CHECKPOINT_COLUMN_COUNT)
        earlier_ws = values[len(CounterColumn) :].astype(np.float64)
        self._homes = HomeCounters(
            values[:COUNTER_COUNT],
            values[CounterColumn.EPOCH],
            time_s - values[CounterColumn.AGE_MS] / 1000,
            earlier_ws,
            np.zeros_like(earlier_ws),
            np.zeros_like(earlier_ws[0]),
        )

    def start_model(self, home_ids: IdList, intervals: Sequence[Interval]) -> None:
        """Reorder the homes for the samples of one model version, which count for `intervals`."""
        positions = self._home_ids.find_positions(np.asarray(home_ids))
        self._homes = HomeCounters._make(each.take(positions, -1) for each in self._homes)
        self._homes.epoch[positions == ABSENT] = UNKNOWN
        self._home_ids, self.end_s = home_ids, intervals[-1].end_s
        self.booked_s += sum(interval.duration_s for interval in intervals)

    def select_homes(self, homes: slice) -> HomeCounters:
        """Return views, which `HomeCounters.add_sample` updates in place."""
        return HomeCounters._make(values[..., homes] for values in self._homes)

    def create_checkpoint(self) -> Checkpoint:
        """Forget a reading whose age or held energy no longer fits 32 bits."""
        homes = self._homes
        values = np.vstack([1000 * (self.end_s - homes.read_s), homes.earlier_ws + homes.held_ws])
        is_kept = (abs(values) < COUNTER_MODULUS // 2).all(axis=0) & (homes.epoch != UNKNOWN)
        epoch = np.where(is_kept, homes.epoch, UNKNOWN)
        columns = np.vstack([homes.counters_ws, epoch, np.rint(values * is_kept)])
        return Checkpoint(self._home_ids, self.end_s, compress_values(columns.astype(np.int32)))


def _is_plausible(step_ws: Float64Array, elapsed_s: Float64Array, power_w: Int32Array) -> BoolArray:
    """Mark the homes whose counters have neither jumped nor had the time to wrap."""
    bound_w = 2.0 * abs(power_w).max(axis=0)
    is_jump = abs(step_ws) > (bound_w + _SURGE_W) * (elapsed_s + _TIME_TOLERANCE_S)
    may_have_wrapped = (bound_w + _SUSTAINED_W) * elapsed_s >= COUNTER_MODULUS // 2
    return np.asarray(~is_jump & ~may_have_wrapped)
