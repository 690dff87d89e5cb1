"""What the plant does not control: load, source, taps and fixed power, now and in the past."""

import math
from collections.abc import Iterator
from typing import Any, Final, NamedTuple

import numpy as np

from cellvpp.audit.network.feeder import Feeder
from cellvpp.audit.power_flow import Injections
from cellvpp.numerics.arrays import Float32Array, Float64Array, Int64Array

HISTORY_S: Final = 48.0  # over which the change bound applies
_MAX_OLD_STATE_COUNT: Final = 48  # that are replayed from before `HISTORY_S`
_SHARED_FIELDS: Final = ("source_pu", "taps", "fixed_shares")  # of `Injections`; no home has them


class Conditions(NamedTuple):
    load_w: Float32Array  # (homes,) which an export limit is net of
    load_alone: Injections  # with the power that disobedient homes have above their envelopes
    # The true taps. Those of `load_alone` are where the controls would be without device power.
    taps: Float64Array | None = None
    is_on_records: bool = False  # the network equals its records


class LoadChanges(NamedTuple):
    """An undo log with one entry for each change of a home, oldest first."""

    time_s: Float64Array
    home: Int64Array
    # Before the change:
    load_w: Float32Array
    active_w: Float32Array
    reactive_var: Float32Array


class ConditionHistory:
    """Stores only the changes, because few homes change their load in one physics step."""

    def __init__(self, retention_s: float) -> None:
        self._retention_s = retention_s
        self.present: Conditions
        self.start_s = self.now_s = math.inf
        self.changes = LoadChanges(np.zeros(0), np.zeros(0, np.int64), *np.zeros((3, 0), "f4"))
        # The time of each change of a source, a tap or fixed power, with all three before it:
        # the fields of load alone, and the true taps.
        self._source_changes: list[tuple[float, dict[str, Any], Float64Array | None]] = []

    @property
    def is_empty(self) -> bool:
        return self.start_s == math.inf

    def append_conditions(self, conditions: Conditions, now_s: float) -> None:
        """The caller must not modify the arrays of `conditions` afterwards."""
        if self.is_empty:
            self.start_s = now_s
        else:
            self._log_changes(self.present, conditions, now_s)
        self.present, self.now_s = conditions, now_s

    def inherit_loads(self, old: "ConditionHistory", new_homes: Int64Array) -> None:
        """Add the past of the previous model's homes. `new_homes` has their new indices, or -1.

        An added home has no past, so its first load excuses nothing: the change announced it.
        """
        log = old.changes._replace(home=new_homes[old.changes.home])
        pairs: Iterator[Any] = zip(self.changes, log, strict=True)
        merged = LoadChanges._make(map(np.hstack, pairs))
        order = merged.time_s.argsort(kind="stable")
        order = order[merged.home[order] >= 0]
        self.changes = LoadChanges._make(np.asarray(column)[order] for column in merged)

    def get_present(self, feeder: Feeder) -> Conditions:
        load_w, load_alone, taps, _ = self.present
        return Conditions(
            load_w[feeder.homes], feeder.select_injections(load_alone), feeder.select_taps(taps)
        )

    def iterate_past(self, feeder: Feeder, since_s: float) -> Iterator[Conditions]:
        """Yield the conditions that `feeder` has had since `since_s`, oldest first."""
        home = self.changes.home - feeder.homes.start
        is_selected = (home >= 0) & (home < feeder.grid.home_count)
        is_selected &= self.changes.time_s > since_s
        log = LoadChanges(*(column[is_selected] for column in self.changes._replace(home=home)))
        sources = [change for change in self._source_changes if change[0] > since_s]
        times_s = np.union1d(log.time_s, [change[0] for change in sources])
        old_count = int(times_s.searchsorted(self.now_s - HISTORY_S))
        stride = 1 + old_count // _MAX_OLD_STATE_COUNT
        for time_s in (*times_s[:old_count:stride], *times_s[old_count:]):
            load_alone, taps = self.present.load_alone, self.present.taps
            if later := [change for change in sources if change[0] >= time_s]:
                load_alone, taps = load_alone._replace(**later[0][1]), later[0][2]
            first = log.time_s.searchsorted(time_s)
            homes, offsets = np.unique(log.home[first:], return_index=True)
            rows = np.stack([row[feeder.homes] for row in _list_rows(self.present)])
            rows[:, homes] = [column[first + offsets] for column in log[2:]]
            load_alone = feeder.select_injections(load_alone)
            load_alone = load_alone._replace(active_w=rows[1], reactive_var=rows[2])
            yield Conditions(rows[0], load_alone, feeder.select_taps(taps))

    def _log_changes(self, old: Conditions, new: Conditions, now_s: float) -> None:
        before, after, expired_s = old.load_alone, new.load_alone, now_s - self._retention_s
        is_changed = before.active_w != after.active_w
        is_changed |= before.reactive_var != after.reactive_var
        if len(homes := np.flatnonzero(is_changed)):
            first = self.changes.time_s.searchsorted(expired_s)
            entries = np.full(len(homes), now_s), homes, *(row[homes] for row in _list_rows(old))
            kept = (np.asarray(column)[first:] for column in self.changes)
            self.changes = LoadChanges._make(map(np.append, kept, entries))
        has_tap_moved = np.any(before.taps != after.taps) or np.any(old.taps != new.taps)
        has_switched = before.fixed_shares != after.fixed_shares
        if has_tap_moved or has_switched or (before.source_pu != after.source_pu).any():
            self._source_changes = [item for item in self._source_changes if item[0] >= expired_s]
            self._source_changes.append(
                (now_s, {name: getattr(before, name) for name in _SHARED_FIELDS}, old.taps)
            )


def _list_rows(conditions: Conditions) -> tuple[Float32Array, ...]:
    return conditions.load_w, conditions.load_alone.active_w, conditions.load_alone.reactive_var
