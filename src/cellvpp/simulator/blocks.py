"""A scenario's blocks, and the target that each of the desk's posts must therefore get."""

import math
from datetime import datetime, timedelta
from itertools import product
from typing import Final

import numpy as np
from msgspec.structs import replace

from cellvpp.audit.false_report import ROUNDING_MW
from cellvpp.audit.run_records import DeskRecord
from cellvpp.protocol.schedule import Block
from cellvpp.simulator.targets import ScenarioBlock

_CLOCK_ERROR_S: Final = 0.1  # between the desk and the dispatcher


class DeskSchedule:
    """Derives each target from the scenario, apart from the dispatcher's code.

    Times count from the first dispatch. The desk stores when each request has been answered.
    """

    def __init__(self, blocks: tuple[ScenarioBlock, ...], origin_s: float, step_s: float) -> None:
        """`step_s` is the `dispatch_interval_s` in which ramps move."""
        self.blocks, self._origin_s, self._step_s = blocks, origin_s, step_s
        self.set_s = math.inf
        self.cancelled_s: dict[ScenarioBlock, float] = {}

    def list_blocks(self, origin: datetime) -> tuple[Block, ...]:
        return tuple(
            Block(
                origin + timedelta(seconds=block.at_s),
                *(block.duration_s, block.ramp_s, block.export_change_mw, block.net_export_mw),
                block.minimum_stored_mwh,
            )
            for block in self.blocks
        )

    def add_blocks(self, record: DeskRecord) -> DeskRecord:
        """Return `record` with the block of any time from its post to its answer.

        If several are possible, the report selects one. A ramp between a net export and the
        baseline has only the report's value, because the desk does not know that baseline.
        """
        if record.is_absolute or not self.blocks:
            return record
        start_s, end_s = record.scheduled_s - self._origin_s, record.completed_s - self._origin_s
        start_s = round(start_s, 6)
        times_s = [*np.arange(start_s, end_s, self._step_s).tolist(), end_s]
        times_s += [start_s - _CLOCK_ERROR_S, end_s + _CLOCK_ERROR_S]
        targets = [
            self._compute_target(self._list_live_blocks(start_s, end_s, is_early), time_s)
            for is_early, time_s in product((True, False), times_s)
        ]
        targets = [(power_mw + record.target_mw, is_absolute) for power_mw, is_absolute in targets]
        target_mw, is_absolute = targets[0]
        if report := record.report:
            is_net = report.target_net_export_mw is not None
            reported_mw = report.target_net_export_mw or 0.0 if is_net else report.target_mw
            if any(
                kind == is_net and not abs(mw - reported_mw) > ROUNDING_MW for mw, kind in targets
            ):
                target_mw, is_absolute = reported_mw, is_net
        if math.isnan(target_mw):
            return record
        has_block = is_absolute or abs(target_mw - record.target_mw) > ROUNDING_MW
        posted_mw = record.target_mw if has_block else None
        return replace(
            record, target_mw=target_mw, is_absolute=is_absolute, posted_change_mw=posted_mw
        )

    def _list_live_blocks(
        self, start_s: float, end_s: float, is_early: bool
    ) -> list[ScenarioBlock]:
        """Requests take effect when they are sent if `is_early`, or else when they are answered."""
        if is_early:
            return [each for each in self.blocks if (each.cancel_at_s or math.inf) > end_s]
        is_set = self.set_s <= start_s
        return [b for b in self.blocks if is_set and self.cancelled_s.get(b, math.inf) > start_s]

    def _compute_target(self, blocks: list[ScenarioBlock], time_s: float) -> tuple[float, bool]:
        """Return the power, or NaN if it depends on the baseline, and whether it is absolute."""
        block = next((each for each in blocks if each.at_s <= time_s < each.end_s), None)
        if block is None:
            return 0.0, False
        elapsed_s = ((time_s - block.at_s) // self._step_s + 1) * self._step_s
        if elapsed_s >= block.ramp_s:
            return block.power_mw, block.is_absolute
        previous = next((each for each in blocks if each.end_s == block.at_s), None)
        if block.is_absolute != bool(previous and previous.is_absolute):
            return math.nan, True
        first_mw = previous.power_mw if previous else 0.0
        return first_mw + (block.power_mw - first_mw) * elapsed_s / block.ramp_s, block.is_absolute
