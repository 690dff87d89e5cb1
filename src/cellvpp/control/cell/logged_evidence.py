"""What every replica of a cell group derives from the entries on commands and homes."""

import math
from itertools import pairwise
from typing import Final, NamedTuple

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
_MAX_BATCH_COUNT: Final = 32  # bounds the time that a new head takes to unpack them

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


class _Batch(NamedTuple):
    """The homes' columns of one entry."""

    packed_columns: bytes  # empty once later entries have replaced all of its rows
    row_end: int  # rows are numbered through all batches
    elapsed_s: float  # since the previous entry, by which the earlier rows' times move


class HomeTable:
    """The newest `HomeEvidence`, with the columns of every home that its head has listed.

    The columns stay packed. At a start or in a gateway's outage they cover a whole shard, on every
    replica, and only a new head or a snapshot reads them.
    """

    def __init__(self) -> None:
        self.entry: HomeEvidence | None = None
        self.ids = np.zeros(0, np.int32)
        self._rows = np.zeros(0, np.int32)  # of each of `ids`; ascending
        self._batches: list[_Batch] = []

    def apply_entry(self, entry: HomeEvidence) -> None:
        """A head's first entry replaces the table, so all times are on one clock."""
        previous, self.entry = self.entry, entry
        if previous is None or entry.returned_ids is None:
            self._replace_rows(entry.home_ids, entry.home_columns)
            return
        changed_ids = np.concatenate([entry.home_ids, entry.returned_ids])
        # NumPy's own choice sorts, unless the ids are far denser than offline homes are.
        is_dense = len(changed_ids) and np.ptp(changed_ids) < _MAX_ID_TABLE_BYTES
        is_kept = np.isin(self.ids, changed_ids, invert=True, kind="table" if is_dense else None)
        row_start = self._batches[-1].row_end
        row_end = row_start + len(entry.home_ids)
        self.ids = np.concatenate([self.ids[is_kept], entry.home_ids])
        self._rows = np.append(self._rows[is_kept], np.arange(row_start, row_end, dtype=np.int32))
        elapsed_s = entry.logged_at.time_s - previous.logged_at.time_s
        self._batches.append(_Batch(entry.home_columns, row_end, elapsed_s))
        self._batches = [
            batch if start < end else batch._replace(packed_columns=b"")
            for batch, (start, end) in zip(self._batches, self._list_spans(), strict=True)
        ]
        if len(self._batches) > _MAX_BATCH_COUNT:
            self._merge_batches()

    def unpack_columns(self) -> Float32Array:
        """Return the columns of `ids`, of shape (`HOME_COLUMN_COUNT`, homes)."""
        columns, row_start = np.empty((HOME_COLUMN_COUNT, len(self.ids)), np.float32), 0
        for batch, (start, end) in zip(self._batches, self._list_spans(), strict=True):
            columns[:HOME_TIME_COUNT, :start] -= batch.elapsed_s
            if start < end:
                rows = self._rows[start:end] - row_start
                columns[:, start:end] = unpack_columns(
                    batch.packed_columns, HOME_COLUMN_COUNT, rows
                )
            row_start = batch.row_end
        return columns

    def create_entry(self) -> HomeEvidence | None:
        """Return the entry that restores this table."""
        if self.entry is None:
            return None
        if len(self._batches) > 1:
            self._merge_batches()
        packed_columns = self._batches[0].packed_columns
        return replace(
            self.entry, home_ids=self.ids, home_columns=packed_columns, returned_ids=None
        )

    def _list_spans(self) -> list[tuple[int, int]]:
        """Return the range of indices in `ids` whose rows each batch has."""
        row_ends = np.array([batch.row_end for batch in self._batches], np.int32)
        return list(pairwise([0, *self._rows.searchsorted(row_ends).tolist()]))

    def _merge_batches(self) -> None:
        self._replace_rows(self.ids, pack_columns(self.unpack_columns()))

    def _replace_rows(self, ids: Int32Array, packed_columns: bytes) -> None:
        self.ids, self._rows = ids, np.arange(len(ids), dtype=np.int32)
        self._batches = [_Batch(packed_columns, len(ids), 0.0)]
