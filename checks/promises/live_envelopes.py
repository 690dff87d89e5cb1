"""Reconstructs from the frames the largest limits that each home could act on at any time."""

from bisect import bisect_right
from collections.abc import Iterator
from functools import cached_property
from itertools import accumulate

import numpy as np

from cellvpp.grid.model import POLLED_CLASS, Grid
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from checks.promises.physics import locate_connections
from checks.promises.promise import (
    BASELINE_MEMORY_S,
    CLOCK_DRIFT,
    CSIP_GATEWAY,
    LEASED,
    NO_GENERATION_W,
    OFFLINE,
    POLLED_BATTERY_FRACTION,
    POLLED_FRACTION,
    POLLED_TERMS,
    SETTLE_S,
    choose_cell_move,
)
from checks.promises.record import UNKNOWN, Frame, Record, get_token_key

DIRECTIONS = ("export", "import")
NO_POWER_W = np.array([[NO_GENERATION_W], [0]], np.int32)  # the limits that forbid all device power

HomeTimes = float | np.ndarray  # one time for all homes, or one for each


class ShardEnvelopes:
    """An envelope is live from when a node sends it, delivered or not, until release or expiry."""

    def __init__(self, record: Record, shard_id: int, grid: Grid, has_moved_cell: bool) -> None:
        self.id, self.grid, self._has_moved_cell = shard_id, grid, has_moved_cell
        self.has_curves = record.settings.has_curves
        self.rounds = record.group_frames("Envelopes")[shard_id]
        self.telemetry = record.group_frames("Telemetry")[shard_id]
        polls = record.group_frames("Poll")[shard_id]
        first_version = self.rounds[0]["model_version"]
        new_polls_s = [poll.sent_s for poll in polls if poll["model_version"] > first_version]
        self.activated_s = min(new_polls_s, default=np.inf)
        self._settled_ids = list(accumulate(map(_get_settled_ids, self.telemetry), np.maximum))
        is_polled = grid.get_contracts().lease_class == POLLED_CLASS
        is_polled |= np.isin(grid.ids.homes, list(record.client_exchanges))
        self.is_polled = is_polled
        self.home_cells = np.arange(grid.cell_count).repeat(np.diff(grid.lv.connection_start))
        self._settle_s = np.where(
            is_polled, POLLED_TERMS["settle_s"], SETTLE_S[record.settings.field_model]
        )
        self._expiry_indices = self.home_cells + grid.cell_count * is_polled
        token_times = record.get_token_times()
        # By round: each cell's expiry for direct homes, and then each cell's for polled homes.
        self._cell_expiries_s = [
            token_times[get_token_key(frame)] + _compute_lifetimes_s(frame) for frame in self.rounds
        ]

    @cached_property
    def default_history(self) -> list[tuple[float, np.ndarray]]:
        return list(self._iterate_default_changes())

    @cached_property
    def absorbed_var_per_w(self) -> float:
        """The least ratio that any lease commands."""
        arrays = [each.fields.get("absorbed_var_per_kw", np.zeros(1)) for each in self.rounds]
        return min((each[each > 0].min() / 1e3 for each in arrays if each.max() > 0), default=0)

    def compute_live_limits(
        self, start_s: float, end_s: float, includes_absorbing: bool = True
    ) -> np.ndarray:
        """Return the (2, homes) limits that are live throughout `start_s` to `end_s`."""
        first, last = (
            bisect_right(self.default_history, time_s, key=lambda change: change[0])
            for time_s in (start_s, end_s)
        )
        limits_w = np.min([held_w for _, held_w in self.default_history[first - 1 : last]], axis=0)
        newest = bisect_right(self.telemetry, end_s, key=lambda frame: frame.sent_s) - 1
        settling_since_s = end_s - self._settle_s
        for frame, expiries_s in self._iterate_unexpired(start_s, settling_since_s):
            is_held = self._settled_ids[newest] <= _pack_lease_id(*frame["lease_id"])
            is_held &= frame["export_limit_w"] != UNKNOWN
            if not includes_absorbing:
                is_held &= frame.fields.get("absorbed_var_per_kw", 0) <= 0
            homes = np.flatnonzero(is_held)
            homes = homes[expiries_s[self._expiry_indices[homes]] > settling_since_s[homes]]
            for row, name in zip(limits_w, DIRECTIONS, strict=True):
                row[homes] = np.maximum(row[homes], frame[f"{name}_limit_w"][homes])
        return limits_w

    def get_measured_load_w(self, time_s: float) -> np.ndarray:
        return _get_newest_values(self.telemetry, "load_w", time_s).clip(0)

    def get_reported_default_w(self, direction: str, time_s: float) -> np.ndarray:
        return _get_newest_values(self.telemetry, f"default_{direction}_w", time_s)

    def get_newest_limits_w(self, time_s: float) -> np.ndarray:
        """Return the (2, homes) limits that each home was last sent."""
        return np.array(
            [_get_newest_values(self.rounds, f"{name}_limit_w", time_s) for name in DIRECTIONS]
        )

    def find_offline_homes(self, time_s: float) -> np.ndarray:
        newest = {frame["gateway"]: frame for frame in self.telemetry if frame.sent_s <= time_s}
        return np.all([frame["status"] == OFFLINE for frame in newest.values()], axis=0)

    def compute_capacity_w(self, time_s: float) -> np.ndarray:
        """Return each cell's lowest and highest change, by the protocol's rules for a home's power.

        They are infinite for a cell whose homes are all offline.
        """
        export_w, import_w = self.get_newest_limits_w(time_s)
        frame = next(each for each in reversed(self.telemetry) if each.sent_s <= time_s)
        powers_w = np.array([frame[f"{name}_w"] for name in ("minimum", "maximum", "preferred")])
        allowed_w = powers_w.clip(-import_w, (export_w + self.get_measured_load_w(time_s)).clip(0))
        allowed_w = allowed_w.clip(*powers_w[:2])
        is_online, starts = frame["status"] != OFFLINE, self.grid.lv.connection_start[:-1]
        capacity_w = np.add.reduceat((allowed_w[:2] - allowed_w[2]) * is_online, starts, axis=1)
        return np.where(np.add.reduceat(is_online, starts), capacity_w, [[-np.inf], [np.inf]])

    def compute_forgotten_change_w(self, time_s: float) -> float:
        """Return the change from the baseline that a restarted fleet's samples omit at `time_s`.

        A lapse counts against a home's last envelope, which the fleet lost with its process. So
        this uses the frames, for each home that has reported no lease since the restart.
        """
        frames = [
            each
            for each in self.telemetry
            if each["gateway"] != CSIP_GATEWAY and each.sent_s <= time_s
        ]
        earlier = [each for each in frames if each["token"][0] != frames[-1]["token"][0]]
        if not earlier:
            return 0.0
        is_pending = ~np.any([each["status"] == LEASED for each in frames[len(earlier) :]], axis=0)
        preferred_w = _get_newest_values(frames, "preferred_w", time_s)
        load_w = self.get_measured_load_w(time_s)

        def clip_preferred_w(export_w: np.ndarray, import_w: np.ndarray) -> np.ndarray:
            return preferred_w.clip(-import_w, (export_w + load_w).clip(0))

        default_w = (self.get_reported_default_w(name, time_s) for name in DIRECTIONS)
        lapsed_w, change_w = clip_preferred_w(*default_w), 0.0
        for frame in reversed(earlier):
            is_last_lease = is_pending & (frame["status"] == LEASED)
            is_pending &= ~is_last_lease
            is_last_lease &= self.find_leased_homes(frame.sent_s, time_s - BASELINE_MEMORY_S)
            if is_last_lease.any():
                leased_w = clip_preferred_w(*self.get_newest_limits_w(frame.sent_s))
                change_w += (lapsed_w - leased_w)[is_last_lease].sum()
        return change_w

    def find_leased_homes(self, delivered_by_s: float, unexpired_at_s: HomeTimes) -> np.ndarray:
        is_leased = np.zeros(self.grid.home_count, bool)
        for frame, expiries_s in self._iterate_unexpired(delivered_by_s, unexpired_at_s):
            if frame.delivered_s <= delivered_by_s:
                is_unexpired = expiries_s.take(self._expiry_indices) > unexpired_at_s
                is_leased |= is_unexpired & (frame["export_limit_w"] != UNKNOWN)
        return is_leased

    def has_lapsed(self, start_s: float, end_s: float) -> bool:
        """Return whether every delivered lease had expired at some time in `start_s` to `end_s`."""
        leased_until_s = start_s
        for frame, expiries_s in zip(self.rounds, self._cell_expiries_s, strict=True):
            if frame.delivered_s <= leased_until_s:
                leased_until_s = max(leased_until_s, expiries_s.max())
        return leased_until_s < end_s

    def locate_cells(self, time_s: float) -> np.ndarray:
        """Return the MV bus of each cell, in the model that is active at `time_s`."""
        buses = locate_connections(self.grid.mv)
        if self._has_moved_cell and time_s >= self.activated_s:
            cell, feeder = choose_cell_move(self.grid)
            buses[cell] = self.grid.mv.bus_start[feeder]
        return buses

    def locate_feeders(self, time_s: float) -> np.ndarray:
        return self.grid.mv.bus_start.searchsorted(self.locate_cells(time_s), "right") - 1

    def sum_by_cell(self, limits_w: np.ndarray) -> np.ndarray:
        """A negative limit counts as zero, because it admits zero net export at zero load."""
        return np.add.reduceat(limits_w.clip(0), self.grid.lv.connection_start[:-1], 1, np.int64)

    def sum_by_feeder(self, limits_w: np.ndarray, time_s: float) -> np.ndarray:
        cell_w, feeders = self.sum_by_cell(limits_w), self.locate_feeders(time_s)
        return np.array([np.bincount(feeders, row_w, self.grid.feeder_count) for row_w in cell_w])

    def _iterate_default_changes(self) -> Iterator[tuple[float, np.ndarray]]:
        """Yield each time at which the (2, homes) largest defaults that homes may hold change.

        A home may hold the default that it last reported, or any that was sent with a lease newer
        than its settled one.
        """
        # A simulated gateway's first frame has the defaults of its offline homes too.
        first_frames = {frame["gateway"]: frame for frame in reversed(self.telemetry)}.values()
        stored_w = held_w = np.max([*map(_stack_defaults, first_frames)], axis=0).clip(NO_POWER_W)
        yield -np.inf, held_w
        # By version: the flat indices and the values of the defaults that are not acknowledged.
        unacknowledged: dict[int, tuple[np.ndarray, np.ndarray]] = {}
        settled_ids = iter(self._settled_ids)
        for frame in sorted(self.rounds + self.telemetry, key=lambda frame: frame.sent_s):
            defaults_w = _stack_defaults(frame)
            if frame["type"] == "Envelopes":
                version = _pack_lease_id(*frame["lease_id"])
                indices = np.flatnonzero(defaults_w != UNKNOWN)
                unacknowledged[version] = indices, defaults_w.take(indices)
            else:
                stored_w = np.where(
                    frame["status"] == OFFLINE, stored_w, defaults_w.clip(NO_POWER_W)
                )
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
        """Yield each round that some home may still hold, with its expiries."""
        earliest_s = np.min(unexpired_at_s)
        for frame, expiries_s in zip(self.rounds, self._cell_expiries_s, strict=True):
            if frame.sent_s <= sent_by_s and expiries_s.max() > earliest_s:
                yield frame, expiries_s


def _get_newest_values(frames: list[Frame], name: str, time_s: float) -> np.ndarray:
    """Return each home's last known `name`, or else 0."""
    frames = [frame for frame in frames if name in frame.fields]
    values = np.zeros_like(frames[0][name])
    is_missing = np.ones(len(values), bool)
    for frame in reversed(frames[: bisect_right(frames, time_s, key=lambda each: each.sent_s)]):
        is_known = (frame[name] != UNKNOWN) & (frame.fields.get("status") != OFFLINE)
        np.copyto(values, frame[name], where=is_known & is_missing)
        is_missing &= ~is_known
        if not is_missing.any():
            break
    return values


def _compute_lifetimes_s(envelopes: Frame) -> np.ndarray:
    direct_s = envelopes["duration_s"].astype(float)
    polled_s = np.zeros_like(direct_s)
    if "polled_duration_s" in envelopes.fields:
        polled_s += envelopes["polled_duration_s"] + POLLED_TERMS["clock_allowance_s"]
    return np.concatenate([direct_s, polled_s]) / (1 - CLOCK_DRIFT)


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
    has_polled_homes = record.settings.has_polled_homes
    fractions = (POLLED_FRACTION, POLLED_BATTERY_FRACTION) if has_polled_homes else ()
    source = open_grid(GridSpec(**record.grid_table), *fractions)
    first_cell, is_move_pending = 0, True
    for shard_id, frames in sorted(record.group_frames("Envelopes").items()):
        end_cell = first_cell + len(frames[0]["duration_s"])
        feeders = range(*source.layout.cell_start.searchsorted([first_cell, end_cell]))
        has_moved_cell = is_move_pending and len(feeders) > 1
        is_move_pending &= not has_moved_cell
        yield ShardEnvelopes(record, shard_id, source.build(feeders), has_moved_cell)
        first_cell = end_cell
