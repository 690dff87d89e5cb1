"""Sends a sample of a shard's homes to the shard's replicas every few rounds.

    take -> date -> confirm leadership -> send to the replicas -> receipts -> log its time

The head only averages the rounds between two samples. A sample counts for the time since the
previous logged one, whichever head or model version that came from, so a takeover loses nothing.
The log thereby decides which samples a period consists of. One that was sent but not logged is
replaced by the next head's first.
"""

import math
from collections.abc import Callable, Iterator
from typing import Final, NamedTuple

from cellvpp.control.cell.dispatch_loop import DispatchLoop
from cellvpp.control.cell.history.averaging import PowerAverages
from cellvpp.control.cell.history.clock import SampleClock
from cellvpp.control.cell.history.limits import HeldLimits
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.control.host.shedding import Priority
from cellvpp.control.shard_model import ShardModel
from cellvpp.numerics.arrays import UNKNOWN, Int32Array
from cellvpp.protocol.entries import SampleTime
from cellvpp.protocol.history import (
    MAX_SAMPLE_INTERVAL_S,
    MIN_SAMPLE_INTERVAL_S,
    Column,
    HistorySample,
    compress_values,
)
from cellvpp.protocol.messages import SampleReceipt

_CELLS_PER_SLICE: Final = 64
# A sample waits this much longer for a poll with power readings, and while the node sheds history.
# It then has the priority of a renewal, because an overloaded node never gets to a lower one.
_MAX_DELAY_S: Final = 8
_RECEIPT_TIMEOUT_S: Final = 8  # a sample that is lost on the way must not stop the later ones


class _SentSample(NamedTuple):
    entry: SampleTime
    next_due_s: float
    receiver_ids: set[int]


class HistoryRecorder:
    def __init__(
        self,
        context: HeadContext,
        state: CellState,
        model: ShardModel,
        telemetry: TelemetryStore,
        limits: HeldLimits,
        dispatch: DispatchLoop,
        clock: SampleClock,
        create_sampler: Callable[[], Callable[[range], Int32Array]],
    ) -> None:
        self._context, self._model, self._telemetry = context, model, telemetry
        self._limits, self._create_sampler = limits, create_sampler
        self._state, self._dispatch = state, dispatch
        self._clock = clock
        self._is_first_sample = True
        self._averages, self._read_s = PowerAverages(), context.now_s
        self._task: Task | None = None  # of the sample that is due
        self._sent: _SentSample | None = None  # until it is proposed to the log
        self._due_s = self._round_s = context.now_s
        self._first_round_deadline_s = context.now_s + context.timing.renewal_s

    def record_round(self) -> None:
        context, telemetry = self._context, self._telemetry
        self._limits.record_round(context.now_s)
        # Only a round starts a sample. If rounds are slow, the next one may be too late for it.
        is_shed = context.is_shed(Priority.HISTORY_AND_VIEWS)
        lateness_s = is_shed * max(context.now_s - self._round_s - context.timing.renewal_s, 0)
        self._round_s = context.now_s
        is_starting = (
            not self._limits.has_sent_round and context.now_s < self._first_round_deadline_s
        )
        if is_starting:
            return
        readings = telemetry.measured_w, telemetry.net_export_w
        is_ready = any((power_w != UNKNOWN).any() for power_w in readings)
        is_ready &= not is_shed
        if context.now_s >= self._due_s + max(_MAX_DELAY_S - lateness_s, 0):
            self._due_s, self._task = math.inf, self._task or self._publish_sample()
            context.start_task(self._task, Priority.RENEWAL)
        elif self._task is None and context.now_s >= self._due_s:
            if is_ready or self._is_first_sample:
                self._task = self._publish_sample()
                context.start_task(self._task, Priority.HISTORY_AND_VIEWS)
        elif self._task is None and is_ready and not self._is_provisional():
            context.start_task(self._add_round(), Priority.HISTORY_AND_VIEWS)

    def handle_receipt(self, receipt: SampleReceipt) -> None:
        if self._sent and self._sent.entry.time_s == receipt.time_s:
            self._record_receipt(self._sent, receipt.node)

    def _add_round(self) -> Task:
        """Stop once a sample or a later round has started."""
        duration_s, read_s = self._start_reading(), self._read_s
        for cell, values in self._sample_slices():
            if self._read_s != read_s:
                return
            self._averages.add_round(cell, values, duration_s)
            yield

    def _start_reading(self) -> float:
        """Return the time since the previous reading, which is positive."""
        previous_s, self._read_s = self._read_s, self._context.now_s
        return max(self._read_s - previous_s, 1e-3)

    def _sample_slices(self) -> Iterator[tuple[int, Int32Array]]:
        """Yield the first cell and the values of each slice."""
        sample_cells, cells = self._create_sampler(), range(self._model.grid.cell_count)
        for cell in cells[::_CELLS_PER_SLICE]:
            yield cell, sample_cells(cells[cell : cell + _CELLS_PER_SLICE])

    def _publish_sample(self) -> Task:
        context, model, grid = self._context, self._model, self._model.grid
        is_provisional, duration_s, parts = self._is_provisional(), self._start_reading(), []
        limit_names: dict[int, str] = {}
        for cell, values in self._sample_slices():
            self._averages.average_powers(cell, values, duration_s)
            ages_ms = self._telemetry.reading_age_ms[grid.lv.connection_start[cell] :]
            is_old = ages_ms[: values.shape[1]] > 1000 * MAX_SAMPLE_INTERVAL_S
            values[Column.IS_ESTIMATED] |= values[Column.IS_OBSERVED] & (is_old | is_provisional)
            parts.append(compress_values(values))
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
            model.version,
            grid.ids,
            grid.mv.connection_start,
            grid.lv.connection_start,
            limit_names,
            parts,
            previous.time_s if previous and previous.time_s < entry.time_s else None,
            is_provisional,
        )
        context.confirm_leadership(lambda: self._send_sample(sample, entry, due_s))

    def _send_sample(self, sample: HistorySample, entry: SampleTime, next_due_s: float) -> None:
        """A log entry overtakes a sample, so it waits until a successor would have the sample."""
        context = self._context
        sent = self._sent = _SentSample(entry, next_due_s, set())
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
            self._due_s, self._is_first_sample = sent.next_due_s, False

        if sent is self._sent:
            self._sent = None
            self._context.commit(sent.entry, schedule_next_sample)

    def _is_provisional(self) -> bool:
        """A retry or a wrong wall clock can hide that the logged dispatch is still in force."""
        dispatch = self._dispatch
        is_unknown = dispatch.may_have_inherited_setpoints() > dispatch.has_inherited_setpoints()
        return self._is_first_sample or is_unknown
