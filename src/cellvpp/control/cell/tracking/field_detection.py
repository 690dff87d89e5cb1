"""Decides whether a shard's devices follow their setpoints exactly and at once."""

from typing import Final

import numpy as np

from cellvpp.control.cell.tracking.readings import ShardReading
from cellvpp.market.clearing import compute_tolerance_w
from cellvpp.market.offers import sum_spans
from cellvpp.model.gateway_scope import GatewayScope
from cellvpp.numerics.arrays import BoolArray, Float64Array, Int32Array
from cellvpp.protocol.gateway_frames import NO_ANSWER, MeterReading

_MIN_STEP_TOLERANCE_COUNT: Final = 3  # a smaller step could match in spite of a lag
_MIN_MATCH_COUNT: Final = 3  # of consecutive periodic readings


class FieldDetector:
    """Both decisions need repeated evidence, because one event can explain a single reading."""

    def __init__(self, has_polled_homes: BoolArray) -> None:
        self._has_polled_homes = has_polled_homes  # (cells,) whose sums include old readings
        self._mismatched_gateways: set[int] = set()  # in their newest reading
        self._matched_commands_w: list[Float64Array] = []

    def detect_mismatch(
        self, gateway: GatewayScope, frame: MeterReading, answers_w: Int32Array
    ) -> bool:
        """Return whether `gateway` has missed its confirmed change in two dispatches."""
        has_answer = (answers_w != NO_ANSWER).astype(np.int32)
        cells = frame.home_count == sum_spans(has_answer, gateway.home_start)
        cells &= ~self._has_polled_homes[gateway.cells]
        confirmed_w = sum_spans(answers_w * has_answer, gateway.home_start)[cells].sum()
        error_w = frame.change_w[cells].sum() - confirmed_w
        was_mismatched = gateway.id in self._mismatched_gateways
        self._mismatched_gateways.discard(gateway.id)
        if abs(error_w) <= compute_tolerance_w(confirmed_w, len(gateway.home_indices)) / 2:
            return False
        self._mismatched_gateways.add(gateway.id)
        return was_mismatched

    def detect_instant_response(self, reading: ShardReading, band_w: Float64Array) -> bool:
        """Return whether the newest readings have matched the commands `band_w` across a step."""
        command_w, change_w = band_w.sum(axis=1), reading.change_w
        tolerance_w = float(compute_tolerance_w(command_w, reading.home_count).sum())
        if not np.abs(change_w - command_w).sum() <= tolerance_w:
            if not self._is_step_partly_read(change_w, command_w, tolerance_w):
                self._matched_commands_w = []
            return False
        matches_w = [*self._matched_commands_w, command_w][-_MIN_MATCH_COUNT:]
        self._matched_commands_w = matches_w
        step_w = np.abs(command_w - matches_w[0]).sum()
        return len(matches_w) == _MIN_MATCH_COUNT and bool(
            step_w > _MIN_STEP_TOLERANCE_COUNT * tolerance_w
        )

    def _is_step_partly_read(
        self, change_w: Float64Array, command_w: Float64Array, tolerance_w: float
    ) -> bool:
        """Return whether some gateways read `command_w`, and the others the previous command."""
        if not self._matched_commands_w:
            return False
        previous_errors_w = np.abs(change_w - self._matched_commands_w[-1])
        errors_w = np.minimum(np.abs(change_w - command_w), previous_errors_w)
        return bool(errors_w.sum() <= tolerance_w < previous_errors_w.sum())
