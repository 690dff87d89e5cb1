"""The evidence's part of the cell group's log.

Invariant: a head starts with its predecessor's evidence on every home that was unreachable or had
missed its setpoints, at the true times. Such a home is logged when its evidence changes. The others
are logged as sums by *group*: the homes of one cell, gateway and lease class. Each starts with its
part of those sums and of the logged commands, until its own telemetry replaces that.
"""

from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.control.cell.evidence import restoration
from cellvpp.control.cell.evidence.arrays import Leases
from cellvpp.control.cell.evidence.record import EvidenceRecord, SentLeases
from cellvpp.control.cell.evidence.relief import Relief, inherit_relief
from cellvpp.control.cell.logged_evidence import HOME_TIME_COUNT
from cellvpp.control.cell.state import CellState
from cellvpp.control.host.context import HeadContext
from cellvpp.control.shard_model import ShardModel
from cellvpp.grid.ids import ABSENT
from cellvpp.leases.image import is_empty
from cellvpp.numerics.arrays import (
    KIND_COUNT,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.masks import find_spans
from cellvpp.numerics.packing import pack_columns, unpack_columns
from cellvpp.protocol.entries import HomeEvidence
from cellvpp.protocol.gateway_frames import LEASED

_COMPARED_COUNT: Final = 17  # the later columns of a home are readings, which telemetry repeats
_FLAGS: Final = 15  # the column of `is_common`, with `is_usual` in its second bit
_TIME_TOLERANCE_S: Final = 0.5  # by which a gateway's ages move a polled home's expiry; below 1 W
# The columns of a group: three expiries, the lapse change, and its cell's means and restart event.
_LAPSE_CHANGE: Final = 3
_RESTART_TIME: Final = 7
_GROUP_COLUMN_COUNT: Final = 11


class _Rows(NamedTuple):
    """The compared columns of the listed homes. At a start, those are all homes."""

    homes: Int64Array  # ascending
    times_s: Float64Array  # (homes, `HOME_TIME_COUNT`)
    values: Int32Array  # (homes, the other columns)

    @classmethod
    def from_columns(cls, columns: list[NDArray[Any]], homes: Int64Array) -> "_Rows":
        times_s = np.empty((len(homes), HOME_TIME_COUNT))
        values = np.empty((len(homes), _COMPARED_COUNT - HOME_TIME_COUNT), np.int32)
        for target, column in zip([*times_s.T, *values.T], columns, strict=False):
            target[:] = column.take(homes)
        return cls(homes, times_s, values)


class EvidenceMemory:
    """Nothing waits for these entries: losing one costs only accuracy."""

    def __init__(
        self, context: HeadContext, state: CellState, model: ShardModel, record: EvidenceRecord
    ) -> None:
        self._context, self._state, self._record = context, state, record
        self._register, self._home_ids = model.register, model.shard.homes
        self._keys, self._group_cells, self._groups = _find_groups(model)
        self._group_columns = np.zeros((_GROUP_COLUMN_COUNT, 0))
        self._sent_id, self._started_s = state.sent_id, context.now_s
        self._has_leases = not is_empty(state.ledger)
        self._logged: _Rows | None = None
        self.relief: Relief | None = None  # of the newest offers; each entry logs it

    def try_restore_relief(self) -> bool:
        """Return whether the log has a `relief` that is still valid."""
        cell_count = len(self._record.lease_s)
        self.relief = inherit_relief(self._context, self._state.homes.entry, cell_count)
        return self.relief is not None

    def restore_evidence(self, sent: SentLeases) -> None:
        """Call this before the first round. `sent` has the ledger's limits."""
        if not self._has_leases:
            return
        table, record = self._state.homes, self._record
        homes = self._home_ids.find_positions(table.ids)
        self._restore_groups(sent, homes[homes != ABSENT])
        columns, homes = (
            table.unpack_columns()[:, homes != ABSENT].astype(np.float64),
            homes[homes != ABSENT],
        )
        if table.entry:
            earliest_s, expected_s, latest_s = self._context.convert_log_time(table.entry.logged_at)
            columns[:HOME_TIME_COUNT] += np.c_[
                [earliest_s, expected_s, latest_s, expected_s, latest_s]
            ]
            for values, column in zip(views := self._list_home_columns(), columns, strict=True):
                values[homes] = column
            record.usual_lapses.is_usual[:], record.evidence.is_common[:] = divmod(views[_FLAGS], 2)
            record.usual_lapses.observed[:] = table.entry.observed_churn
        self._restore_commands(record.is_offering.copy(), homes)

    def commit_round(self, lapse_change_w: Int32Array) -> None:
        """Log the evidence after a round, in which offering homes have `lapse_change_w`."""
        record = self._record
        sums = _sum_groups(
            self._groups,
            len(self._keys),
            record.is_offering,
            record.evidence.leases,
            lapse_change_w,
            float(record.round_s),
        )
        means = [mean.describe_values() for mean in record.means]
        cell_columns = np.vstack([*means, record.restarts.columns])[:, self._group_cells]
        self._group_columns, self._sent_id = np.vstack([sums, cell_columns]), self._state.sent_id
        self.commit_homes(is_forced=True)

    def commit_homes(self, is_forced: bool = False) -> None:
        """Log the homes whose evidence has changed, if there are any or if `is_forced`."""
        record, now_s = self._record, self._context.now_s
        homes = np.flatnonzero(~record.is_offering | record.has_missed_setpoints)
        views, returned_ids = self._list_home_columns(), None
        rows = _Rows.from_columns(views, homes)
        old_rows = self._logged or _Rows.from_columns(views, homes[:0])
        is_new, has_returned = _compare_rows(rows, old_rows)
        if self._logged:
            returned_ids = self._home_ids.select_ids(old_rows.homes[has_returned])
            if not (is_forced or is_new.any() or len(returned_ids)):
                return
        self._logged, new_homes, groups = rows, homes[is_new], self._group_columns.copy()
        columns = np.empty((len(views), len(new_homes)), np.float32)
        for index, view in enumerate(views):
            values = view.take(new_homes)
            columns[index] = values - now_s if index < HOME_TIME_COUNT else values
        groups[[*range(_LAPSE_CHANGE), _RESTART_TIME]] -= now_s
        entry = HomeEvidence(
            self._context.create_log_time(),
            self._sent_id,
            self._keys,
            pack_columns(groups.astype(np.float32)),
            self._home_ids.select_ids(new_homes),
            pack_columns(columns),
            returned_ids,
            (record.usual_lapses.observed.item(0), record.usual_lapses.observed.item(1)),
            self.relief.describe_for_log(now_s) if self.relief else None,
        )
        self._context.commit(entry, lambda: None)

    def _list_home_columns(self) -> list[NDArray[Any]]:
        """Return views of the record, and a copy as `_FLAGS`. Their order is a stored format."""
        record = self._record
        commands, leases, readings, is_common = record.evidence
        flags = is_common + np.uint8(2) * record.usual_lapses.is_usual
        return [
            *(leases.earliest_expiry_s, leases.expected_expiry_s, leases.latest_expiry_s),
            *(commands.held_expiry_s, commands.sent_expiry_s),
            *(commands.held_w, commands.low_w, commands.high_w),
            *(*leases.margin_w, *leases.lapse_range_w, *readings.default_w),
            *(readings.status, flags, record.is_offering),
            *(record.has_reading, readings.load_w, *readings.preferred_w),
            *(*readings.battery_range_w, *readings.weather),
        ]

    def _restore_groups(self, sent: SentLeases, listed_homes: Int32Array) -> None:
        """Make every home a leased one whose reading has its part of its group's lapse change."""
        record, entry, groups = self._record, self._state.homes.entry, self._groups
        columns = np.full((_GROUP_COLUMN_COUNT, len(self._keys)), np.nan)
        if entry:
            logged = unpack_columns(entry.group_columns, _GROUP_COLUMN_COUNT)
            _, new, old = np.intersect1d(self._keys, entry.group_keys, True, return_indices=True)
            columns[:, new] = logged[:, old]
            logged_at = self._context.convert_log_time(entry.logged_at)
            columns[:_LAPSE_CHANGE] += np.c_[list(logged_at)]
            columns[_RESTART_TIME] += logged_at.expected_s
            record.restarts.columns[:, self._group_cells[new]] = columns[_RESTART_TIME:, new]
        for mean, values in zip(
            record.means, columns[_LAPSE_CHANGE + 1 : _RESTART_TIME], strict=True
        ):
            mean.restore_values(self._group_cells, values)
        record.weather.update_values()
        # A round that `entry` lacks was sent at some time before this head started.
        polled = self._context.timing.polled
        latest_s = self._started_s + record.lease_s[self._group_cells]
        latest_s += (self._keys & 1) * (polled.lease_s if polled else 0)
        is_known = ~np.isnan(columns[1])
        is_newest = is_known & bool(entry and entry.sent_id == self._sent_id)
        restored = restoration.Groups(
            is_known,
            np.where(is_known, columns[0], -np.inf),
            np.where(is_known, columns[1], latest_s),
            np.where(is_newest, columns[2], latest_s),
            np.nan_to_num(columns[_LAPSE_CHANGE]),
        )
        is_listed = np.zeros(len(groups), np.bool_)
        is_listed[listed_homes] = True
        limits_w = sent.limits_w, sent.default_limits_w, sent.charges_w, self._register.installed_w
        restoration.restore_leases(groups, restored, is_listed, limits_w, record.evidence)
        record.evidence.readings.status[:], record.is_offering[:] = LEASED, True

    def _restore_commands(self, may_hold: BoolArray, listed_homes: Int32Array) -> None:
        """Divide the unexpired commands by the ratings of the homes that `may_hold` setpoints.

        One group may hold all of a cell's command, up to its ratings. The `listed_homes` keep the
        setpoints that they are logged to hold.
        """
        register, shares, commands = self._register, self._state.shares, self._record.evidence[0]
        settled_s = self._context.now_s - self._context.timing.margins.settle_s
        held_w, low_w, high_w = np.zeros((3, len(self._record.lease_s), KIND_COUNT))
        held_expiry_s, sent_expiry_s = np.full((2, len(held_w)), -np.inf)
        for terms, band_w in self._state.commands:
            expiry = self._context.convert_log_time(terms.logged_at).add_duration(terms.duration_s)
            rows = terms.addressed
            if expiry.latest_s > settled_s:
                held_w[rows], held_expiry_s[rows] = band_w[rows], expiry.expected_s
                sent_expiry_s[rows] = np.maximum(sent_expiry_s[rows], expiry.latest_s)
                low_w, high_w = np.minimum(low_w, band_w), np.maximum(high_w, band_w)
        may_hold &= ~register.is_polled
        if shares and shares.added_homes is not None:
            may_hold[shares.added_homes] = False  # any other home may have opted out since
        else:
            may_hold &= ~register.is_opted_out
        # A battery can go from charging at its rating to discharging at it.
        ratings_w = 2 * register.battery_w, register.ev_charger_w, register.solar_w
        cells, is_new = self._group_cells, may_hold.copy()
        is_new[listed_homes] = False
        group_w = restoration.sum_ratings(self._groups, len(cells), ratings_w, may_hold)
        cell_w = np.column_stack([np.bincount(cells, each)[cells] for each in group_w.T])
        fractions = np.array([held_w[cells], low_w[cells], high_w[cells]])
        fractions = (fractions / np.clip([cell_w, group_w, group_w], 1, None)).clip(-1, 1)
        expiries_s = held_expiry_s[cells], sent_expiry_s[cells]
        homes = self._groups, may_hold, is_new
        restoration.restore_commands(homes, ratings_w, fractions, expiries_s, commands)


def _find_groups(model: ShardModel) -> tuple[Int64Array, Int64Array, Int32Array]:
    """Return the groups' ascending keys and their cells, and the group of each home."""
    classes, home_start = (
        2 * model.register.gateway + model.register.is_polled,
        model.devices.home_start,
    )
    is_run_start = np.diff(classes, prepend=classes[:1], append=classes[-1:]) != 0
    is_run_start[home_start] = True
    run_start = np.flatnonzero(is_run_start)  # sorting only one home of each run is far faster
    cells = find_spans(run_start[:-1], home_start)
    keys = np.asarray(model.shard.cells, np.int64)[cells] << 32 | classes[run_start[:-1]]
    keys, first_runs, groups = np.unique(keys, True, True)
    return keys, cells[first_runs], groups.astype(np.int32).repeat(np.diff(run_start))


@kernel
def _compare_rows(rows: _Rows, old_rows: _Rows) -> tuple[BoolArray, BoolArray]:
    """Mark the new or changed `rows`, and the `old_rows` whose homes they lack.

    An unchanged home gets its old times, so that small changes cannot add up unlogged.
    """
    (homes, times_s, values), (old_homes, old_times_s, old_values) = rows, old_rows
    is_new, has_returned = np.ones(len(homes), np.bool_), np.ones(len(old_homes), np.bool_)
    old_index = 0
    for index, home in enumerate(homes):
        while old_index < len(old_homes) and old_homes[old_index] < home:
            old_index += 1
        if old_index < len(old_homes) and old_homes[old_index] == home:
            has_changed = has_returned[old_index] = False
            for column in range(HOME_TIME_COUNT):  # equal infinities have a difference of NaN
                change_s = times_s[index, column] - old_times_s[old_index, column]
                has_changed |= abs(change_s) > _TIME_TOLERANCE_S
            for column in range(_COMPARED_COUNT - HOME_TIME_COUNT):
                has_changed |= values[index, column] != old_values[old_index, column]
            is_new[index] = has_changed
            for column in range(HOME_TIME_COUNT * (not has_changed)):
                times_s[index, column] = old_times_s[old_index, column]
    return is_new, has_returned


@kernel
def _sum_groups(
    groups: Int32Array,
    count: int,
    is_counted: BoolArray,
    leases: Leases,
    change_w: Int32Array,
    now_s: float,
) -> Float64Array:
    """Return the least, mean and greatest expiry, and the sum of `change_w`: (4, `count`).

    A group without a counted home has expiries of NaN.
    """
    sums, home_counts = np.zeros((4, count)), np.zeros(count)
    sums[0], sums[2] = np.inf, -np.inf
    for home, group in enumerate(groups):
        if is_counted[home]:
            sums[0, group] = min(sums[0, group], leases.earliest_expiry_s[home])
            sums[2, group] = max(sums[2, group], leases.latest_expiry_s[home])
            sums[3, group] += change_w[home]
            if leases.expected_expiry_s[home] > now_s:  # a home that reports a lapse is renewed
                sums[1, group] += leases.expected_expiry_s[home]
            else:
                sums[1, group] += leases.latest_expiry_s[home]
            home_counts[group] += 1
    sums[1] /= home_counts
    sums[:3] *= home_counts / home_counts
    return sums
