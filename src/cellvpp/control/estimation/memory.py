"""An `OfferTable`'s part of its group's log.

Invariant: a head starts with its predecessor's table as of the last report, or of about one
renewal period before that head ended, at the true times. Its children are unreachable until they
send a summary.
"""

import numpy as np

from cellvpp.control.estimation.children import TIME_COLUMN_COUNT, OfferTable
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.log_clock import Instant
from cellvpp.grid.ids import ABSENT, IdList
from cellvpp.numerics.arrays import Int64Array
from cellvpp.numerics.packing import pack_columns, unpack_columns
from cellvpp.protocol.entries import ChildEvidence


class TableMemory:
    """Nothing waits for these entries: losing one costs only accuracy."""

    def __init__(self, context: HeadContext, table: OfferTable, ids: IdList) -> None:
        self._context, self._table, self._ids = context, table, ids
        self._committed_s = context.now_s
        context.call_later(context.timing.renewal_s, self._commit_periodically)

    def restore_table(self, entry: ChildEvidence | None, baselines_w: Int64Array | None) -> None:
        """Without an `entry`, use the undated `baselines_w` that 0.5.0 and earlier have logged."""
        now_s = self._context.now_s
        columns = self._table.describe_columns(now_s).astype(np.float64)
        logged = Instant(-np.inf, now_s, now_s)
        if entry:
            children = self._ids.find_positions(entry.ids)
            is_kept, logged = children != ABSENT, self._context.convert_log_time(entry.logged_at)
            self._detect_outage(logged.expected_s)
            # An entry of an earlier version lacks the last columns.
            stored = unpack_columns(entry.columns, 1).reshape(-1, len(entry.ids))
            columns[: len(stored), children[is_kept]] = stored[:, is_kept]
        elif baselines_w is not None:
            columns[TIME_COLUMN_COUNT:][: baselines_w.shape[1]] = baselines_w.T
            is_known = baselines_w.any(axis=1)
            columns[:3, is_known] = np.c_[[0, 0, self._context.timing.grant_lease_s]]
        self._table.restore_columns(columns, logged, now_s)

    def commit_table(self) -> None:
        self._detect_outage(self._committed_s)
        context, self._committed_s = self._context, self._context.now_s
        columns = pack_columns(self._table.describe_columns(context.now_s))
        entry = ChildEvidence(context.create_log_time(), np.asarray(self._ids), columns)
        context.commit(entry, lambda: None)

    def _detect_outage(self, committed_s: float) -> None:
        """Children whose leases ended while their parent was down are probably resuming with it."""
        now_s, timing = self._context.now_s, self._context.timing
        if now_s > committed_s + timing.envelope_lease_s:
            self._table.resuming_until_s = now_s + timing.renewal_s

    def _commit_periodically(self) -> None:
        """The entries of a desk that posts in each renewal period are enough."""
        context = self._context
        period_s = context.timing.renewal_s + context.timing.retry_s
        if context.now_s >= self._committed_s + context.timing.renewal_s:
            self.commit_table()
        context.call_later(self._committed_s + period_s - context.now_s, self._commit_periodically)
