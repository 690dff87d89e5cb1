"""Sends a sample of a shard's homes to the shard's replicas every few rounds.

The head keeps no sums. A stored sample counts for the time since the previous one, whichever head
or model version that came from, so a takeover loses nothing.
"""

import math
from collections.abc import Callable
from typing import Final

from cellvpp.control.cell.history.limits import HeldLimits
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.control.host.shedding import Priority
from cellvpp.control.shard_model import ShardModel
from cellvpp.numerics.arrays import UNKNOWN, Int32Array
from cellvpp.protocol.history import MIN_SAMPLE_INTERVAL_S, HistorySample, compress_values

_CELLS_PER_SLICE: Final = 64
# A sample waits this much longer for a poll with power readings, and while the node sheds history.
_MAX_DELAY_S: Final = 8


class HistoryRecorder:
    def __init__(
        self,
        context: HeadContext,
        model: ShardModel,
        telemetry: TelemetryStore,
        limits: HeldLimits,
        create_sampler: Callable[[], Callable[[range], Int32Array]],
    ) -> None:
        self._context, self._model, self._telemetry = context, model, telemetry
        self._limits, self._create_sampler = limits, create_sampler
        self._due_s = context.now_s - _MAX_DELAY_S
        self._first_round_deadline_s = context.now_s + context.timing.renewal_s

    def record_round(self) -> None:
        context, telemetry = self._context, self._telemetry
        self._limits.record_round(context.now_s)
        is_starting = (
            not self._limits.has_sent_round and context.now_s < self._first_round_deadline_s
        )
        if is_starting or context.now_s < self._due_s:
            return
        readings = telemetry.measured_w, telemetry.net_export_w
        is_ready = any((power_w != UNKNOWN).any() for power_w in readings)
        is_ready &= not context.is_shed(Priority.HISTORY_AND_VIEWS)
        if is_ready or context.now_s >= self._due_s + _MAX_DELAY_S:
            self._due_s = math.inf
            context.start_task(self._publish_sample(), Priority.HISTORY_AND_VIEWS)

    def _publish_sample(self) -> Task:
        context, model, grid = self._context, self._model, self._model.grid
        sample_cells, cells, parts = self._create_sampler(), range(grid.cell_count), []
        limit_names: dict[int, str] = {}
        for cell in cells[::_CELLS_PER_SLICE]:
            parts.append(compress_values(sample_cells(cells[cell : cell + _CELLS_PER_SLICE])))
            limit_names |= self._limits.limit_names  # a round before the next slice may drop some
            yield
        sample = HistorySample(
            model.shard.id,
            round(context.settings.read_wall_clock().timestamp()),
            model.version,
            grid.ids,
            grid.mv.connection_start,
            grid.lv.connection_start,
            limit_names,
            parts,
        )
        context.publish(context.group, sample)
        self._due_s = context.now_s + MIN_SAMPLE_INTERVAL_S
