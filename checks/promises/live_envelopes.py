"""Reconstructs from the frames the largest limits that each home could act on at any time."""

from bisect import bisect_right
from collections.abc import Iterator

import numpy as np

from cellvpp.grid.model import Grid
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from checks.promises.promise import CLOCK_DRIFT, SETTLE_S
from checks.promises.record import Frame, Record, get_token_key

DIRECTIONS = ("export", "import")


class ShardEnvelopes:
    """An envelope is live from when a node sends it, delivered or not, until release or expiry."""

    def __init__(self, record: Record, shard_id: int, grid: Grid) -> None:
        self.id, self.grid = shard_id, grid
        self.rounds = record.group_frames("Envelopes")[shard_id]
        self.telemetry = record.group_frames("Telemetry")[shard_id]
        self.defaults_w = np.stack([self.telemetry[0][f"default_{name}_w"] for name in DIRECTIONS])
        self._home_counts = np.diff(grid.lv.connection_start)
        token_times = record.get_token_times()
        self._cell_expiries_s = [
            token_times[get_token_key(frame)] + frame["duration_s"] / np.float64(1 - CLOCK_DRIFT)
            for frame in self.rounds
        ]

    def compute_live_limits(self, start_s: float, end_s: float) -> np.ndarray:
        """Return the (2, homes) limits that are live throughout `start_s` to `end_s`."""
        limits_w = self.defaults_w.copy()
        for frame, is_live in self._iterate_unexpired(start_s, end_s - SETTLE_S):
            first, last = (
                bisect_right(self.telemetry, time_s, key=lambda each: each.sent_s)
                for time_s in (frame.sent_s, end_s)
            )
            for telemetry in self.telemetry[max(first - 1, 0) : last]:
                if telemetry["lease_id"] > frame["lease_id"]:
                    epoch, sequence = frame["lease_id"]
                    is_later = telemetry["settled_sequence"] > sequence
                    is_live &= telemetry["settled_epoch"] + is_later <= epoch
            for row, name in zip(limits_w, DIRECTIONS, strict=True):
                np.maximum(row, frame[f"{name}_limit_w"] * is_live, out=row)
        return limits_w

    def find_leased_homes(self, delivered_by_s: float, unexpired_at_s: float) -> np.ndarray:
        is_leased = np.zeros(self.grid.home_count, bool)
        for frame, is_unexpired in self._iterate_unexpired(delivered_by_s, unexpired_at_s):
            is_leased |= is_unexpired & (frame.delivered_s <= delivered_by_s)
        return is_leased

    def sum_by_feeder(self, limits_w: np.ndarray) -> np.ndarray:
        first_homes = self.grid.lv.connection_start[self.grid.mv.connection_start[:-1]]
        return np.add.reduceat(limits_w, first_homes, axis=1, dtype=np.int64)

    def _iterate_unexpired(
        self, sent_by_s: float, unexpired_at_s: float
    ) -> Iterator[tuple[Frame, np.ndarray]]:
        for frame, expiries_s in zip(self.rounds, self._cell_expiries_s, strict=True):
            if frame.sent_s <= sent_by_s and expiries_s.max() > unexpired_at_s:
                is_unexpired = np.repeat(expiries_s > unexpired_at_s, self._home_counts)
                yield frame, is_unexpired & (frame["export_limit_w"] >= 0)


def iterate_shards(record: Record) -> Iterator[ShardEnvelopes]:
    source = open_grid(GridSpec(**record.grid_table))
    first_cell = 0
    for shard_id, frames in sorted(record.group_frames("Envelopes").items()):
        end_cell = first_cell + len(frames[0]["duration_s"])
        feeders = range(*source.layout.cell_start.searchsorted([first_cell, end_cell]))
        yield ShardEnvelopes(record, shard_id, source.build(feeders))
        first_cell = end_cell
