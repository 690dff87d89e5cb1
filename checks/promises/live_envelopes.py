"""Reconstructs from the frames the largest limits that each home could act on at any time."""

from bisect import bisect_right
from collections.abc import Iterator
from functools import cached_property
from itertools import accumulate

import numpy as np

from cellvpp.grid.model import Grid
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from checks.promises.promise import CLOCK_DRIFT, OFFLINE, SETTLE_S
from checks.promises.record import UNKNOWN, Frame, Record, get_token_key

DIRECTIONS = ("export", "import")

HomeTimes = float | np.ndarray  # one time for all homes, or one for each


class ShardEnvelopes:
    """An envelope is live from when a node sends it, delivered or not, until release or expiry."""

    def __init__(self, record: Record, shard_id: int, grid: Grid) -> None:
        self.id, self.grid = shard_id, grid
        self.rounds = record.group_frames("Envelopes")[shard_id]
        self.telemetry = record.group_frames("Telemetry")[shard_id]
        polls = record.group_frames("Poll")[shard_id]
        first_version = self.rounds[0]["model_version"]
        new_polls_s = [poll.sent_s for poll in polls if poll["model_version"] > first_version]
        self.activated_s = min(new_polls_s, default=np.inf)
        self._settled_ids = list(accumulate(map(_get_settled_ids, self.telemetry), np.maximum))
        self._settle_s = SETTLE_S[record.settings.field_model]
        self._home_counts = np.diff(grid.lv.connection_start)
        token_times = record.get_token_times()
        self._cell_expiries_s = [
            token_times[get_token_key(frame)] + frame["duration_s"] / np.float64(1 - CLOCK_DRIFT)
            for frame in self.rounds
        ]

    @cached_property
    def default_history(self) -> list[tuple[float, np.ndarray]]:
        return list(self._iterate_default_changes())

    def compute_live_limits(self, start_s: float, end_s: float) -> np.ndarray:
        """Return the (2, homes) limits that are live throughout `start_s` to `end_s`."""
        first, last = (
            bisect_right(self.default_history, time_s, key=lambda change: change[0])
            for time_s in (start_s, end_s)
        )
        limits_w = np.min([held_w for _, held_w in self.default_history[first - 1 : last]], axis=0)
        newest = bisect_right(self.telemetry, end_s, key=lambda frame: frame.sent_s) - 1
        for frame, is_live in self._iterate_unexpired(start_s, end_s - self._settle_s):
            is_live &= self._settled_ids[newest] <= _pack_lease_id(*frame["lease_id"])
            for row, name in zip(limits_w, DIRECTIONS, strict=True):
                np.maximum(row, frame[f"{name}_limit_w"] * is_live, out=row)
        return limits_w

    def find_leased_homes(self, delivered_by_s: float, unexpired_at_s: HomeTimes) -> np.ndarray:
        is_leased = np.zeros(self.grid.home_count, bool)
        for frame, is_unexpired in self._iterate_unexpired(delivered_by_s, unexpired_at_s):
            is_leased |= is_unexpired & (frame.delivered_s <= delivered_by_s)
        return is_leased

    def has_lapsed(self, start_s: float, end_s: float) -> bool:
        """Return whether every delivered lease had expired at some time in `start_s` to `end_s`."""
        leased_until_s = start_s
        for frame, expiries_s in zip(self.rounds, self._cell_expiries_s, strict=True):
            if frame.delivered_s <= leased_until_s:
                leased_until_s = max(leased_until_s, expiries_s.max())
        return leased_until_s < end_s

    def sum_by_feeder(self, limits_w: np.ndarray) -> np.ndarray:
        first_homes = self.grid.lv.connection_start[self.grid.mv.connection_start[:-1]]
        return np.add.reduceat(limits_w, first_homes, axis=1, dtype=np.int64)

    def _iterate_default_changes(self) -> Iterator[tuple[float, np.ndarray]]:
        """Yield each time at which the (2, homes) largest defaults that homes may hold change.

        A home may hold the default that it last reported, or any that was sent with a lease newer
        than its settled one.
        """
        stored_w = held_w = _stack_defaults(self.telemetry[0])
        yield -np.inf, held_w
        # By version: the flat indices and the values of the defaults that are not acknowledged.
        unacknowledged: dict[int, tuple[np.ndarray, np.ndarray]] = {}
        settled_ids = iter(self._settled_ids)
        for frame in sorted(self.rounds + self.telemetry, key=lambda frame: frame.sent_s):
            defaults_w = _stack_defaults(frame)
            if frame["type"] == "Envelopes":
                version = _pack_lease_id(*frame["lease_id"])
                indices = np.flatnonzero(defaults_w >= 0)
                unacknowledged[version] = indices, defaults_w.take(indices)
            else:
                stored_w = np.where(frame["status"] == OFFLINE, stored_w, defaults_w)
                home_versions = next(settled_ids)
                for version, (indices, sent_w) in unacknowledged.items():
                    is_pending = home_versions.take(indices, mode="wrap") < version
                    unacknowledged[version] = indices[is_pending], sent_w[is_pending]
            largest_w = stored_w.copy()
            for indices, sent_w in unacknowledged.values():
                largest_w.put(indices, np.maximum(largest_w.take(indices), sent_w))
            if not np.array_equal(largest_w, held_w):
                held_w = largest_w
                yield frame.sent_s, held_w

    def _iterate_unexpired(
        self, sent_by_s: float, unexpired_at_s: HomeTimes
    ) -> Iterator[tuple[Frame, np.ndarray]]:
        earliest_s = np.min(unexpired_at_s)
        for frame, expiries_s in zip(self.rounds, self._cell_expiries_s, strict=True):
            if frame.sent_s <= sent_by_s and expiries_s.max() > earliest_s:
                is_unexpired = np.repeat(expiries_s, self._home_counts) > unexpired_at_s
                yield frame, is_unexpired & (frame["export_limit_w"] >= 0)


def _stack_defaults(frame: Frame) -> np.ndarray:
    shape = frame["status" if frame["type"] == "Telemetry" else "export_limit_w"].shape
    rows_w = [frame.fields.get(f"default_{name}_w", np.int32(UNKNOWN)) for name in DIRECTIONS]
    return np.stack([np.broadcast_to(row_w, shape) for row_w in rows_w])


def _pack_lease_id(epoch: int | np.ndarray, sequence: int | np.ndarray) -> np.ndarray:
    return np.int64(epoch) << 32 | sequence


def _get_settled_ids(telemetry: Frame) -> np.ndarray:
    ids = _pack_lease_id(telemetry["settled_epoch"], telemetry["settled_sequence"])
    return ids * (telemetry["status"] != OFFLINE)


def iterate_shards(record: Record) -> Iterator[ShardEnvelopes]:
    source = open_grid(GridSpec(**record.grid_table))
    first_cell = 0
    for shard_id, frames in sorted(record.group_frames("Envelopes").items()):
        end_cell = first_cell + len(frames[0]["duration_s"])
        feeders = range(*source.layout.cell_start.searchsorted([first_cell, end_cell]))
        yield ShardEnvelopes(record, shard_id, source.build(feeders))
        first_cell = end_cell
