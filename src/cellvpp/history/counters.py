"""Turns the readings of each home's energy counters into the energy of its rows.

Invariant: between two comparable readings, a home's rows and their backfill add up to the
difference of its counters, whichever heads or model versions took the samples.

That difference is spread evenly over the time between the readings. A row takes the share of its
observed time, and holds the sampled power after its last reading. The next reading shows what
earlier rows and unobserved time lack, which is that period's *backfill*, so no finished row
changes. A `Checkpoint` passes the last readings to the next period, and `moves` to another shard.
"""

from collections.abc import Sequence
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np

from cellvpp.grid.ids import ABSENT, IdList
from cellvpp.numerics.arrays import UNKNOWN, BoolArray, Float64Array, Int32Array, Int64Array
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
_ARRIVAL_COLUMN_COUNT: Final = len(CounterColumn) + 2
_VERSION_MODULUS: Final = 1 << 31
_TIME_TOLERANCE_S: Final = 2.0  # of a reading's time, which varies with its frame's delay
_SURGE_W: Final = 100_000  # a mean above this plus twice the sampled power is a faulty jump
_SUSTAINED_W: Final = 24_000  # by which a mean over hours may exceed the sampled power


class Checkpoint(msgspec.Struct, frozen=True, array_like=True):
    """The `HomeCounters` at the end of a period's samples. It is a stored format."""

    home_ids: IdList
    time_s: int  # Unix time, from which the ages count
    values: bytes  # the `CounterColumn`s, and then each counter's held energy
    # The `CounterColumn`s of `Arrivals`, its power and its version. Empty if none is open.
    arrivals: bytes = b""


class Departure(msgspec.Struct, frozen=True, array_like=True):
    """The homes that a model version has taken from a shard. It is a stored format."""

    model_version: int
    sample_count: int  # of two summations of a period, that from more samples counts
    checkpoint: Checkpoint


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


class Arrivals(NamedTuple):
    """The homes whose last reading in their previous shard is still missing."""

    model_version: Int32Array  # that brought the home; `UNKNOWN` unless its arrival is open
    counters_ws: Int32Array  # (counters, homes) its first reading, less the energy booked before
    epoch: Int32Array  # `UNKNOWN` before that reading
    read_s: Float64Array
    power_w: Int32Array  # the largest magnitude in that sample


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
        arrivals: Arrivals,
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

        is_first = is_new & (arrivals.model_version != UNKNOWN) & (arrivals.epoch == UNKNOWN)
        if is_first.any():
            first_ws = _shift_counters(counters_ws, shift_ws - self.earlier_ws - self.held_ws)
            _set_values(arrivals[1:], (first_ws, epoch, moved_s, abs(power_w).max(0)), is_first)
        moved_ws = _shift_counters(counters_ws, shift_ws)
        _set_values(self, (moved_ws, epoch, moved_s, 0, after_ws, after_s), is_new)
        is_counted = np.where(is_new, is_paired, is_known)[:BACKFILLED_COUNT].all(axis=0)
        is_measured = has_reading & is_counted & (age_s <= MAX_SAMPLE_INTERVAL_S)
        return Energy(row_ws, backfill_ws, is_observed & ~is_measured)


class ShardCounters:
    """The counters of a shard's homes while one period is summed."""

    def __init__(self, checkpoint: Checkpoint | None = None) -> None:
        self.has_checkpoint = self._knows_homes = checkpoint is not None
        self.booked_s = self.end_s = 0  # the length and the end of the intervals so far
        self.departures: list[tuple[int, Checkpoint]] = []  # each with its model version
        self._home_ids = checkpoint.home_ids if checkpoint else IdList.from_range(0, 1)
        self._homes, self._arrivals = _decode_checkpoint(checkpoint)

    def start_model(self, version: int, home_ids: IdList, intervals: Sequence[Interval]) -> None:
        """Reorder the homes for the samples of one model version, which count for `intervals`."""
        self.end_s = intervals[-1].end_s
        if not (duration_s := sum(interval.duration_s for interval in intervals)):
            return  # another period has this version's time, and so its moves
        self.booked_s += duration_s
        old_ids = np.asarray(self._home_ids)
        departed = np.flatnonzero(home_ids.find_positions(old_ids) == ABSENT)
        if self._knows_homes and len(departed):
            state = IdList.from_array(old_ids[departed]), *self._take_homes(departed)
            self.departures.append((version, _encode_checkpoint(self.end_s, *state)))
        positions = self._home_ids.find_positions(np.asarray(home_ids))
        self._homes, self._arrivals = self._take_homes(positions)
        is_new = positions == ABSENT
        _set_values(self._homes, (UNKNOWN, UNKNOWN, self.end_s, 0, 0, 0), is_new)
        new_version = version % _VERSION_MODULUS if self._knows_homes else UNKNOWN
        _set_values(self._arrivals, (new_version, UNKNOWN, UNKNOWN, self.end_s, 0), is_new)
        self._home_ids, self._knows_homes = home_ids, True

    def select_homes(self, homes: slice) -> tuple[HomeCounters, Arrivals]:
        """Return views, which `HomeCounters.add_sample` updates in place."""
        return (
            HomeCounters._make(values[..., homes] for values in self._homes),
            Arrivals._make(values[..., homes] for values in self._arrivals),
        )

    def has_open_arrivals(self) -> bool:
        return bool((self._arrivals.model_version != UNKNOWN).any())

    def apply_departure(self, departure: Departure) -> None:
        """Put the homes' time in their previous shard before their time in this one.

        What no row has is taken from `earlier_ws`, so the next reading backfills it.
        """
        old_homes, old_arrivals = _decode_checkpoint(departure.checkpoint)
        positions = departure.checkpoint.home_ids.find_positions(np.asarray(self._home_ids))
        old = HomeCounters._make(each.take(positions, -1) for each in old_homes)
        older = Arrivals._make(each.take(positions, -1) for each in old_arrivals)
        homes, arrivals = self._homes, self._arrivals
        is_open = arrivals.model_version == departure.model_version % _VERSION_MODULUS
        is_open &= positions != ABSENT

        has_first = arrivals.epoch != UNKNOWN
        step_ws = subtract_counters(arrivals.counters_ws, old.counters_ws).astype(np.float64)
        is_paired = (arrivals.counters_ws != UNKNOWN) & (old.counters_ws != UNKNOWN)
        is_paired &= is_open & has_first & (arrivals.epoch == old.epoch)
        elapsed_s = (arrivals.read_s - old.read_s).clip(0)
        is_paired &= _is_plausible(step_ws, elapsed_s, arrivals.power_w[None])
        homes.earlier_ws[:] -= is_paired * (step_ws - old.earlier_ws)
        _set_values(homes[:4], (*old[:3], homes.earlier_ws + old.earlier_ws), is_open & ~has_first)

        # Without a reading in the previous shard, the first one here also closes its arrival.
        keeps_first = has_first & (old.epoch == UNKNOWN)
        first_ws = _shift_counters(arrivals.counters_ws, -old.earlier_ws)
        _set_values(arrivals[:2], (older.model_version, first_ws), is_open & keeps_first)
        _set_values(arrivals, older, is_open & ~keeps_first)

    def create_checkpoint(self) -> Checkpoint:
        return _encode_checkpoint(self.end_s, self._home_ids, self._homes, self._arrivals)

    def _take_homes(self, positions: Int32Array | Int64Array) -> tuple[HomeCounters, Arrivals]:
        return (
            HomeCounters._make(each.take(positions, -1) for each in self._homes),
            Arrivals._make(each.take(positions, -1) for each in self._arrivals),
        )


def _encode_checkpoint(
    time_s: int, home_ids: IdList, homes: HomeCounters, arrivals: Arrivals
) -> Checkpoint:
    """Forget a reading whose age or held energy no longer fits 32 bits."""
    age_ms = 1000 * (time_s - arrivals.read_s)
    is_open = (arrivals.model_version != UNKNOWN) & (abs(age_ms) < COUNTER_MODULUS // 2)
    open_arrivals = b""
    if is_open.any():
        columns = np.vstack(
            [arrivals.counters_ws, arrivals.epoch, age_ms, arrivals.power_w, arrivals.model_version]
        )
        columns = np.where(is_open, np.rint(columns), UNKNOWN)
        open_arrivals = compress_values(columns.astype(np.int32))
    values = np.vstack([1000 * (time_s - homes.read_s), homes.earlier_ws + homes.held_ws])
    is_kept = (abs(values) < COUNTER_MODULUS // 2).all(axis=0)
    epoch = np.where(is_kept, homes.epoch, UNKNOWN)
    is_kept &= is_open | (epoch != UNKNOWN)
    values *= is_kept
    rows = homes.counters_ws, epoch, np.rint(values, out=values)
    columns = np.vstack(rows, dtype=np.int32, casting="unsafe")
    return Checkpoint(home_ids, time_s, compress_values(columns), open_arrivals)


def _decode_checkpoint(checkpoint: Checkpoint | None) -> tuple[HomeCounters, Arrivals]:
    """Without `checkpoint`, return one home that has no reading."""
    values, time_s = np.full((_CHECKPOINT_COLUMN_COUNT, 1), UNKNOWN, np.int32), 0
    values[CounterColumn.AGE_MS :] = 0
    if checkpoint:
        values = decompress_values(checkpoint.values, _CHECKPOINT_COLUMN_COUNT)
        time_s = checkpoint.time_s
    arrivals = np.full((_ARRIVAL_COLUMN_COUNT, values.shape[1]), UNKNOWN, np.int32)
    if checkpoint and checkpoint.arrivals:
        arrivals = decompress_values(checkpoint.arrivals, _ARRIVAL_COLUMN_COUNT)

    def get_reading(columns: Int32Array) -> tuple[Int32Array, Int32Array, Float64Array]:
        read_s = time_s - columns[CounterColumn.AGE_MS] / 1000
        return columns[:COUNTER_COUNT], columns[CounterColumn.EPOCH], read_s

    earlier_ws = values[len(CounterColumn) :].astype(np.float64)
    held = np.zeros_like(earlier_ws), np.zeros_like(earlier_ws[0])
    power_w, model_version = arrivals[len(CounterColumn) :]
    return (
        HomeCounters(*get_reading(values), earlier_ws, *held),
        Arrivals(model_version, *get_reading(arrivals), power_w.clip(0)),
    )


def _shift_counters(counters_ws: Int32Array, shift_ws: Float64Array) -> Int64Array:
    shifted_ws = (counters_ws + np.rint(shift_ws).astype(np.int64)) % COUNTER_MODULUS
    return np.where(counters_ws != UNKNOWN, shifted_ws, UNKNOWN)


def _set_values(arrays: Sequence[Any], new_values: Sequence[Any], is_set: BoolArray) -> None:
    for values, new in zip(arrays, new_values, strict=True):
        np.copyto(values, np.asarray(new), where=is_set)


def _is_plausible(step_ws: Float64Array, elapsed_s: Float64Array, power_w: Int32Array) -> BoolArray:
    """Mark the homes whose counters have not jumped, and cannot have got there by a wrap."""
    sampled_w = abs(power_w).max(axis=0).astype(np.float64)
    is_jump = abs(step_ws) > (2 * sampled_w + _SURGE_W) * (elapsed_s + _TIME_TOLERANCE_S)
    max_mean_w = sampled_w + np.maximum(sampled_w, _SUSTAINED_W)
    may_have_wrapped = max_mean_w * elapsed_s >= COUNTER_MODULUS - abs(step_ws)
    may_have_wrapped |= _SUSTAINED_W * elapsed_s >= COUNTER_MODULUS // 2  # after 12.4 hours
    return np.asarray(~is_jump & ~may_have_wrapped)
