"""Sends a sample of a shard's homes to the shard's replicas every few rounds.

    take -> date -> confirm leadership -> send to the replicas -> receipts -> log its time

A sample has each home's energy counters, so the head keeps no energy between two samples. It counts
for the time since the previous logged one, whichever head or model version that came from.
The log thereby decides which samples a period consists of. One that was sent but not logged is
replaced by the next head's first.

A home counts any lapse as a change. After a usual one, which is baseline, its counter of the change
is left out until a sample has it leased, so that no backfill includes that lapse.
"""

import math
from collections.abc import Callable
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.history.clock import SampleClock
from cellvpp.control.cell.history.limits import HeldLimits
from cellvpp.control.cell.offering import CellOffering
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.control.host.shedding import Priority
from cellvpp.control.shard_model import ShardModel
from cellvpp.model.gateway_scope import create_selection
from cellvpp.numerics.arrays import UNKNOWN, Int32Array, Int64Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.narrowing import split_bytes
from cellvpp.protocol.entries import SampleTime
from cellvpp.protocol.gateway_frames import LEASED, OFFLINE
from cellvpp.protocol.history import (
    MIN_SAMPLE_INTERVAL_S,
    Column,
    CounterColumn,
    HistorySample,
    compress_planes,
)
from cellvpp.protocol.messages import SampleReceipt

_CELLS_PER_SLICE: Final = 64
# A sample waits this much longer for a home that is online, and while the node sheds history.
# It then has the priority of a renewal, because an overloaded node never gets to a lower one.
_MAX_DELAY_S: Final = 8
_RECEIPT_TIMEOUT_S: Final = 8  # a sample that is lost on the way must not stop the later ones


class _SentSample(NamedTuple):
    entry: SampleTime
    next_due_s: float
    receiver_ids: set[int]
    returned_homes: Int64Array  # that have a lease again after a usual lapse


class HistoryRecorder:
    def __init__(
        self,
        context: HeadContext,
        state: CellState,
        model: ShardModel,
        telemetry: TelemetryStore,
        limits: HeldLimits,
        clock: SampleClock,
        create_sampler: Callable[[], Callable[[range], Int32Array]],
        offering: CellOffering,
    ) -> None:
        self._context, self._model, self._telemetry = context, model, telemetry
        self._limits, self._create_sampler = limits, create_sampler
        self._state, self._clock, self._offering = state, clock, offering
        # Since its last logged sample with a lease, the home has had a lapse that is baseline.
        self._had_usual_lapse = np.zeros(len(telemetry.status), np.bool_)
        self._task: Task | None = None  # of the sample that is due
        self._sent: _SentSample | None = None  # until it is proposed to the log
        self._due_s = self._round_s = context.now_s  # the former is infinite until it is logged
        self._first_round_deadline_s = context.now_s + context.timing.renewal_s

    def record_round(self) -> None:
        context, telemetry = self._context, self._telemetry
        self._limits.record_round(context.now_s)
        self._record_usual_lapses()
        # Only a round starts a sample. If rounds are slow, the next one may be too late for it.
        is_shed = context.is_shed(Priority.HISTORY_AND_VIEWS)
        lateness_s = is_shed * max(context.now_s - self._round_s - context.timing.renewal_s, 0)
        self._round_s = context.now_s
        is_starting = (
            not self._limits.has_sent_round and context.now_s < self._first_round_deadline_s
        )
        if is_starting:
            return
        is_ready = not is_shed and (telemetry.status != OFFLINE).any()
        if context.now_s >= self._due_s + max(_MAX_DELAY_S - lateness_s, 0):
            self._due_s, self._task = math.inf, self._task or self._publish_sample()
            context.start_task(self._task, Priority.RENEWAL)
        elif self._task is None and is_ready and self._is_sample_due():
            self._due_s, self._task = min(self._due_s, context.now_s), self._publish_sample()
            context.start_task(self._task, Priority.HISTORY_AND_VIEWS)

    def handle_receipt(self, receipt: SampleReceipt) -> None:
        if self._sent and self._sent.entry.time_s == receipt.time_s:
            self._record_receipt(self._sent, receipt.node)

    def _record_usual_lapses(self) -> None:
        record = self._offering.record
        homes = np.flatnonzero(record.evidence.readings.status == OFFLINE)
        has_lapsed = record.evidence.leases.earliest_expiry_s[homes] < self._context.now_s
        self._had_usual_lapse[homes] = has_lapsed & record.usual_lapses.is_usual[homes]

    def _is_sample_due(self) -> bool:
        """Sample every round while a period or a model may end, where energy is interpolated."""
        context, state = self._context, self._state
        is_ending = self._clock.is_period_ending(state.sample_time, context.timing.renewal_s)
        is_ending |= state.model.pending is not None
        return context.now_s >= self._due_s or (is_ending and self._due_s < math.inf)

    def _read_counters(self, homes: slice, is_observed: Int32Array, now_s: float) -> Int32Array:
        """Return the `CounterColumn`s of `homes`, with the ages that they have at `now_s`."""
        telemetry = self._telemetry
        counters = _select_counters(
            telemetry.counters, telemetry.reading_age_ms, int(homes.start), is_observed
        )
        counters[CounterColumn.CHANGE_WS, self._had_usual_lapse[homes]] = UNKNOWN
        ages_ms = counters[CounterColumn.AGE_MS]
        for gateway, request in telemetry.list_requests():
            first, stop = gateway.home_indices.searchsorted([homes.start, homes.stop])
            indices = create_selection(gateway.home_indices[first:stop] - homes.start)
            ages_ms[indices] += round(1000 * (now_s - request.received_s))
        return counters

    def _publish_sample(self) -> Task:
        context, model, grid = self._context, self._model, self._model.grid
        sample_cells, started_s = self._create_sampler(), context.now_s
        status = self._telemetry.status
        offline = self._offering.estimator.estimate_homes(status == OFFLINE, started_s)
        returned_homes = np.flatnonzero(self._had_usual_lapse & (status == LEASED))
        rebounds = self._offering.rebounds
        rebounds_w, offline_w = rebounds.list_home_rebounds_w(), rebounds.sums.offline_w
        parts, counter_parts, rebound_parts = [], [], []
        limit_names: dict[int, str] = {}
        for cell in range(0, grid.cell_count, _CELLS_PER_SLICE):
            cells = range(cell, min(cell + _CELLS_PER_SLICE, grid.cell_count))
            homes = slice(*grid.lv.connection_start[[cells.start, cells.stop]])
            values = sample_cells(cells)
            parts.append(compress_planes(split_bytes(values.ravel())))
            counters = self._read_counters(homes, values[Column.IS_OBSERVED], started_s)
            counter_parts.append(compress_planes(split_bytes(counters.ravel())))
            if rebounds_w is not None:
                rebound_parts.append(compress_planes(split_bytes(rebounds_w[homes])))
            limit_names |= self._limits.limit_names  # a round before the next slice may drop some
            yield
        previous, due_s = self._state.sample_time, context.now_s + MIN_SAMPLE_INTERVAL_S
        entry = self._clock.create_time(previous)
        self._clock.request_readings()
        self._task, self._due_s = None, math.inf if entry else context.now_s
        if entry is None:
            return
        sample = HistorySample(
            model.shard.id,
            entry.time_s,
            context.topology.index.version,
            grid.ids,
            grid.mv.connection_start,
            grid.lv.connection_start,
            limit_names,
            parts,
            previous.time_s if previous and previous.time_s < entry.time_s else None,
            counter_parts=counter_parts,
            read_at_s=self._clock.convert_time(started_s, entry),
            model_since_s=context.catalog.decided_s.get(self._state.model.active),
            offline_change_w=offline.expected_w + offline_w,
            rebound_parts=rebound_parts,
        )
        sent = _SentSample(entry, due_s, set(), returned_homes)
        context.confirm_leadership(lambda: self._send_sample(sample, sent))

    def _send_sample(self, sample: HistorySample, sent: _SentSample) -> None:
        """A log entry overtakes a sample, so it waits until a successor would have the sample."""
        context, self._sent = self._context, sent
        context.publish(context.group, sample)
        if context.is_closed:
            return
        context.call_later(_RECEIPT_TIMEOUT_S, lambda: self._log_sample(sent))
        self._record_receipt(sent, context.settings.node_id)

    def _record_receipt(self, sent: _SentSample, node_id: int) -> None:
        sent.receiver_ids.add(node_id)
        node_ids = self._context.list_nodes(self._context.group)
        if 2 * len(sent.receiver_ids.intersection(node_ids)) > len(node_ids):
            self._log_sample(sent)

    def _log_sample(self, sent: _SentSample) -> None:
        def schedule_next_sample() -> None:
            self._due_s, self._had_usual_lapse[sent.returned_homes] = sent.next_due_s, False

        if sent is self._sent:
            self._sent = None
            self._context.commit(sent.entry, schedule_next_sample)


@kernel
def _select_counters(
    counters: Int32Array, age_ms: Int32Array, first_home: int, is_observed: Int32Array
) -> Int32Array:
    """Return the columns of the homes from `first_home` on, with the ages of their telemetry."""
    values = np.empty((len(counters) + 1, len(is_observed)), np.int32)
    for column in range(len(counters)):
        source = counters[column, first_home:]
        for index in range(len(is_observed)):
            values[column, index] = source[index] if is_observed[index] else UNKNOWN
    for index, home_age_ms in enumerate(age_ms[first_home : first_home + len(is_observed)]):
        values[CounterColumn.AGE_MS.value, index] = max(home_age_ms, 0)
    return values
