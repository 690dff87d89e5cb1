"""Bounds the steps of the baseline that limits are about to cause, and that no trend shows.

The first lease of a returning home can be as low as its default, and the next rounds raise it. The
expiry of an operator limit raises limits at once. Either can release all that limits withhold.
The load of an offline home no longer makes room for export, so the next rounds can take as much
from its neighbours' limits.
"""

from collections import deque
from datetime import timedelta
from typing import Final

import numpy as np

from cellvpp.control.cell.evidence.record import EvidenceRecord
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.control.limits.scope import select_homes
from cellvpp.market.offers import DOWN, UP, Offers, split_by_side
from cellvpp.model.topology import Shard
from cellvpp.numerics.arrays import Int32Array, Int64Array

_ROUND_COUNT: Final = 3  # in which limits follow a home's last lapse, or its departure


class BaselineSteps:
    def __init__(
        self,
        context: HeadContext,
        state: CellState,
        shard: Shard,
        telemetry: TelemetryStore,
        record: EvidenceRecord,
    ) -> None:
        self._context, self._state, self._shard = context, state, shard
        self._telemetry, self._record = telemetry, record
        self._lapsed_homes: deque[tuple[float, Int64Array]] = deque()  # by time, oldest first
        self._departed_loads_w: deque[tuple[float, Int64Array]] = deque()  # likewise, by cell

    def add_bounds(self, offers: Offers, baseline_w: Int32Array) -> None:
        """Call this in each round, with the `baseline_w` of the offering homes."""
        context, timing, history = self._context, self._context.timing, self._lapsed_homes
        while history and history[0][0] < context.now_s - _ROUND_COUNT * timing.renewal_s:
            history.popleft()
        if len(homes := self._record.returns.list_lapsed_homes()):
            history.append((context.now_s, homes))
        if history:
            steps_w = self._bound_steps_w([homes for _, homes in history], baseline_w)
            np.maximum(offers.unobserved_baseline_w, steps_w, out=offers.unobserved_baseline_w)
        offers.unobserved_baseline_w[:, DOWN] += self._sum_departed_load_w()
        if expiring_homes := self._list_expiring_homes():
            offers.expiring_w[:] = self._bound_steps_w(expiring_homes, baseline_w)

    def _sum_departed_load_w(self) -> Int64Array:
        """Sum by cell the last loads of the homes that have recently gone offline together."""
        record, history, now_s = self._record, self._departed_loads_w, self._context.now_s
        load_w, homes = np.zeros(len(self._telemetry.home_counts), np.int64), record.departed_homes
        if len(homes := homes[record.evidence.is_common[homes]]):
            cells, readings = self._telemetry.find_cells(homes), record.evidence.readings
            sums_w = np.bincount(cells, readings.load_w[homes], len(load_w))
            history.append((now_s, sums_w.astype(np.int64)))
        while history and history[0][0] < now_s - _ROUND_COUNT * self._context.timing.renewal_s:
            history.popleft()
        return sum((each for _, each in history), load_w)

    def _list_expiring_homes(self) -> list[Int64Array]:
        """Return the homes of each limit that may expire in an interval that these offers serve."""
        context, timing = self._context, self._context.timing
        lead = timedelta(seconds=timing.renewal_s + timing.dispatch_interval_s)
        return [
            select_homes(limit, context.topology.index, self._shard)
            for limit in self._state.limit_table.limits.values()
            if limit.expires_at and limit.expires_at <= context.settings.read_wall_clock() + lead
        ]

    def _bound_steps_w(self, home_sets: list[Int64Array], baseline_w: Int32Array) -> Int64Array:
        """Return how far the baseline of the union of `home_sets` may rise and fall: (cells, 2)."""
        record, is_listed = self._record, np.zeros(len(baseline_w), np.bool_)
        for homes in home_sets:
            is_listed[homes] = True
        homes, readings = np.flatnonzero(is_listed), record.evidence.readings
        cells, is_offering = self._telemetry.find_cells(homes), record.is_offering[homes]
        leased_w, default_w = record.weather.estimate_powers_w(record.evidence, homes, cells)
        unlimited_w = readings.preferred_w[:, homes].sum(axis=0) - readings.load_w[homes]
        ranges_w = np.maximum(
            split_by_side(unlimited_w - np.where(is_offering, baseline_w[homes], leased_w)),
            split_by_side((default_w - leased_w) * ~is_offering),
        )
        cell_count = len(self._telemetry.home_counts)
        sums_w = [np.bincount(cells, ranges_w[:, side], cell_count) for side in (UP, DOWN)]
        return np.column_stack(sums_w).astype(np.int64)
