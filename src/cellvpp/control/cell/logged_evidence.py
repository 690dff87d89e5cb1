"""What every replica of a cell group derives from the entries on commands and homes."""

import math
from typing import Final

import numpy as np
from msgspec.structs import replace

from cellvpp.control.cell.tracking.response import KNOTS_S
from cellvpp.numerics.arrays import Float32Array, Int32Array
from cellvpp.numerics.packing import pack_columns, unpack_columns
from cellvpp.protocol.entries import AcceptedRevision, AcceptedShares, CommandTerms, HomeEvidence
from cellvpp.protocol.log_time import LogTime
from cellvpp.protocol.timing import Timing

HOME_COLUMN_COUNT: Final = 26
HOME_TIME_COUNT: Final = 5  # the first columns are times
_MAX_ID_TABLE_BYTES: Final = 1 << 22

LoggedCommands = list[tuple[CommandTerms, Int32Array]]  # each with its `band_w`; oldest first


def append_command(commands: LoggedCommands, entry: AcceptedShares | AcceptedRevision) -> None:
    """Add the command of `entry`, and remove those whose expiry has settled in every device."""
    if entry.band_w is None:
        return
    if entry.command:
        terms = entry.command
    elif isinstance(entry, AcceptedShares):  # of 0.5.0 or earlier, which logged only a wall clock
        unix_s = entry.accepted_at.timestamp() if entry.accepted_at else math.inf
        time, share_w = LogTime(0, 0.0, unix_s), int(entry.share_w.sum())
        terms = CommandTerms(time, Timing().target_validity_s, entry.addressed, share_w, 0, 0)
    elif commands:
        terms = commands[-1][0]
    else:
        return
    commands.append((terms, entry.band_w))
    age_s, newer = 0.0, terms.logged_at
    for index in reversed(range(len(commands))):
        older = commands[index][0].logged_at
        # No replica may depend on its own clock, so the gap between two heads counts as 0.
        age_s, newer = (
            age_s + (newer.time_s - older.time_s) * (newer.boot_id == older.boot_id),
            older,
        )
        if age_s > max(KNOTS_S[-1], 2 * commands[index][0].duration_s):
            del commands[:index]
            return


class HomeTable:
    """The newest `HomeEvidence`, with the columns of every home that its head has listed."""

    def __init__(self) -> None:
        self.entry: HomeEvidence | None = None
        self.ids = np.zeros(0, np.int32)
        self._rows: Float32Array = np.zeros((0, HOME_COLUMN_COUNT), np.float32)

    @property
    def columns(self) -> Float32Array:
        return self._rows.T

    def apply_entry(self, entry: HomeEvidence) -> None:
        """A head's first entry replaces the table, so all times are on one clock."""
        kept = np.zeros(0, np.intp)
        if self.entry and entry.returned_ids is not None:
            changed_ids = np.concatenate([entry.home_ids, entry.returned_ids])
            # NumPy's own choice sorts, unless the ids are far denser than offline homes are.
            is_dense = len(changed_ids) and np.ptp(changed_ids) < _MAX_ID_TABLE_BYTES
            is_kept = np.isin(
                self.ids, changed_ids, invert=True, kind="table" if is_dense else None
            )
            kept = np.flatnonzero(is_kept)
            for times_s in self.columns[:HOME_TIME_COUNT]:
                times_s -= entry.logged_at.time_s - self.entry.logged_at.time_s
        rows = np.empty((len(kept) + len(entry.home_ids), HOME_COLUMN_COUNT), np.float32)
        self._rows.take(kept, axis=0, out=rows[: len(kept)], mode="clip")
        rows[len(kept) :] = unpack_columns(entry.home_columns, HOME_COLUMN_COUNT).T
        self.entry, self._rows = entry, rows
        self.ids = np.concatenate([self.ids[kept], entry.home_ids])

    def create_entry(self) -> HomeEvidence | None:
        """Return the entry that restores this table."""
        return self.entry and replace(
            self.entry,
            home_ids=self.ids,
            home_columns=pack_columns(self.columns),
            returned_ids=None,
        )
