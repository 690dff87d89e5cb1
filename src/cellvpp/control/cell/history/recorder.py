"""Samples a shard every few rounds, and publishes each finished period to the shard's replicas.

Nothing is logged, so a new head starts with empty sums, and that period shows less observed time.
"""

from collections.abc import Callable
from typing import Final

import numpy as np

from cellvpp.arrays import KIND_COUNT, Float32Array, Int32Array
from cellvpp.control.cell.envelope_loop import EnvelopeLoop
from cellvpp.control.cell.history.rows import aggregate_rows, convert_sums, round_rows
from cellvpp.control.cell.history.sampling import Sample, add_sample
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.safety.grants import BAND
from cellvpp.grid.ids import Axis
from cellvpp.market.offers import sum_by_parent
from cellvpp.protocol.history import PERIOD_S, Column, HistoryRows

_CELLS_PER_SLICE: Final = 64
_SAMPLE_INTERVAL_S: Final = 10  # at least; a period's end is sampled at once


class HistoryRecorder:
    """Periods follow the wall clock, so a step of that clock shortens or skips one."""

    def __init__(
        self,
        context: HeadContext,
        model: ShardModel,
        telemetry: TelemetryStore,
        envelopes: EnvelopeLoop,
    ) -> None:
        self._context, self._model = context, model
        self._telemetry, self._envelopes = telemetry, envelopes
        self._sums = np.zeros((len(model.shard.homes), len(Column)), np.float32)
        self._leads_j = np.zeros((2, len(model.shard.homes)), np.float32)
        self._sampled_until_s = context.settings.read_wall_clock().timestamp()
        self._requests = telemetry.list_requests()

    def record_sample(self, setpoints_w: Int32Array) -> None:
        """Count the present state for the time since the previous sample, while that is recent."""
        previous, self._requests = self._requests, self._telemetry.list_requests()
        if previous and previous == self._requests:
            return  # a second round for the same telemetry
        now_s = self._context.settings.read_wall_clock().timestamp()
        start_s = int(self._sampled_until_s // PERIOD_S) * PERIOD_S
        due_s = min(self._sampled_until_s + _SAMPLE_INTERVAL_S, start_s + PERIOD_S)
        if self._sampled_until_s <= now_s < due_s:
            return
        max_age_s = _SAMPLE_INTERVAL_S + self._context.timing.renewal_s
        since_s = max(self._sampled_until_s, now_s - max_age_s)
        sample, table = self._create_sample(setpoints_w), self._telemetry.table
        if now_s >= (end_s := start_s + PERIOD_S):
            add_sample(table, sample, max(end_s - since_s, 0.0), self._sums, self._leads_j)
            self._context.start_task(self._publish_period(start_s, self._sums))
        if not self._sampled_until_s <= now_s < end_s:
            self._sums = np.zeros(self._sums.shape, np.float32)
        since_s = max(since_s, now_s - now_s % PERIOD_S)
        add_sample(table, sample, max(now_s - since_s, 0.0), self._sums, self._leads_j)
        self._sampled_until_s = now_s

    def create_sampler(self, setpoints_w: Int32Array) -> Callable[[range], Float32Array]:
        """Return a function from cells to their homes' sums of one second, where joules are watts.

        It may be called once for each cell.
        """
        table, sums = self._telemetry.table, np.zeros(self._sums.shape, np.float32)
        sample, leads_j = self._create_sample(setpoints_w), np.empty_like(self._leads_j)

        def sample_cells(cells: range) -> Float32Array:
            part = table._replace(
                home_start=table.home_start[cells.start : cells.stop + 1],
                band_start=table.band_start[cells.start * KIND_COUNT : cells.stop * KIND_COUNT + 1],
            )
            add_sample(part, sample, 1.0, sums, leads_j)
            return sums[part.home_start[0] : part.home_start[-1]]

        return sample_cells

    def _create_sample(self, setpoints_w: Int32Array) -> Sample:
        telemetry, envelopes = self._telemetry, self._envelopes
        limits_w = envelopes.issuer.ledger.limits
        budget_w = envelopes.issuer.grants.get_grants(self._context.now_s)[:BAND]
        leased_w = np.stack([sum_by_parent(row, telemetry.table.home_start) for row in limits_w])
        return Sample(
            telemetry.status,
            telemetry.load_w,
            telemetry.voltage_mpu,
            telemetry.net_export_w,
            telemetry.powers,
            telemetry.measured_w,
            setpoints_w,
            telemetry.default_w,
            envelopes.self_supply.apply_limits(limits_w),
            envelopes.self_supply.apply_limits(envelopes.backstop.ceilings_w),
            np.require(envelopes.limits.caps_w, requirements=["C", "W"]),
            np.require(self._model.register.cap_w, requirements=["C", "W"]),
            is_budget_full=leased_w >= 0.99 * budget_w,
        )

    def _publish_period(self, start_s: int, sums: Float32Array) -> Task:
        grid, cell_rows = self._model.grid, []
        for cell in range(0, grid.cell_count, _CELLS_PER_SLICE):
            home_start = grid.lv.connection_start[cell : cell + _CELLS_PER_SLICE + 1]
            homes = slice(int(home_start[0]), int(home_start[-1]))
            convert_sums(sums[homes])
            cell_rows.append(aggregate_rows(sums[homes], home_start - home_start[0]))
            self._publish_rows("homes", start_s, homes, sums[homes])
            yield
        cells = np.concatenate(cell_rows)
        self._publish_rows("cells", start_s, slice(None), cells)
        self._publish_rows(
            "feeders", start_s, slice(None), aggregate_rows(cells, grid.mv.connection_start)
        )

    def _publish_rows(self, axis: Axis, start_s: int, positions: slice, rows: Float32Array) -> None:
        ids = np.asarray(getattr(self._model.shard, axis)[positions]).astype(np.int64)
        values = round_rows(rows)
        is_observed = values[Column.OBSERVED_S] > 0
        message = HistoryRows(axis, start_s, ids[is_observed], values.compress(is_observed, axis=1))
        self._context.publish(self._context.group, message)
