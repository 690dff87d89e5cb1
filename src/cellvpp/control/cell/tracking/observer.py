"""Predicts the change that a shard's reachable homes make: a Smith predictor.

    prediction = the learnt response to all recent commands + residual

The *residual* is the part of the newest meter readings that the response does not explain, so
feedback never acts on power that is only delayed.
"""

from collections import deque
from copy import copy
from math import hypot
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.tracking.commands import CommandHistory
from cellvpp.control.cell.tracking.readings import ShardReading
from cellvpp.control.cell.tracking.response import (
    NORMAL_QUANTILE,
    ResponseModel,
    compute_knot_weights,
)
from cellvpp.control.cell.tracking.sums import sum_cells, sum_kinds
from cellvpp.market.clearing import CORRECTION_PERIOD_S, HOME_TOLERANCE_W, is_material_change
from cellvpp.numerics.arrays import KIND_COUNT, SOLAR, BoolArray, Float64Array

_RESIDUAL_TIME_CONSTANT_S: Final = 1.0  # about one reading, because large sums have little noise
_SAMPLE_COUNT: Final = 12  # after as many seconds without a usable reading, the residual is halved
_BIAS_SAMPLE_COUNT: Final = 4
_MAX_EXTRAPOLATION: Final = 1.5  # from the homes with usable readings to all offering homes
# The response is fitted to `reading - _WHITENING * previous reading`, which removes slow errors.
_WHITENING: Final = 0.8
_HOME_NOISE_W: Final = 10.0  # of one home's reading from one second to the next; independent
_RELATIVE_NOISE: Final = 0.005  # of a kind's command, by which no candidate fits the true response
_GAIN_ADAPTATION: Final = 0.2  # of a reading's relative error, so a gain follows in five readings
_SMALL_CHANGE_HOME_W: Final = 30.0  # a smaller change says little about the response
_HOME_ERROR_W: Final = 150.0  # independent; a meter's 2% and an inverter's 5% of 5 kW, uniform


class _Sample(NamedTuple):
    time_s: float
    regressors_w: Float64Array  # (kinds, knots)
    change_w: float
    weight: float = 1.0


class PlantObserver:
    """Learns `model` from the readings and from `commands`, to which the tracker appends."""

    def __init__(self, cell_count: int) -> None:
        self.model = ResponseModel()
        self.commands = CommandHistory(cell_count)
        self._samples: deque[_Sample] = deque(maxlen=_SAMPLE_COUNT)
        self._previous: tuple[ShardReading, BoolArray, float] | None = None

    def record_reading(
        self,
        reading: ShardReading,
        is_usable: BoolArray,
        age_s: float,
        offering_count: int,
        floors_w: Float64Array,
    ) -> None:
        """Update the response and the residual from the cells in `is_usable`.

        The part of a command below `floors_w` is no error of either.
        """
        previous_commands = copy(self.commands)
        self.commands.clip_commands(floors_w, reading.time_s - age_s)
        has_kinds = is_usable & np.isfinite(sum_kinds(reading.kind_change_w))
        if has_kinds.any():
            self._learn_response(reading, has_kinds, age_s, previous_commands)
        self._previous = reading, has_kinds, age_s
        scale = min(offering_count / reading.home_count[is_usable].sum(), _MAX_EXTRAPOLATION)
        regressors_w = self._compute_regressors_w(reading.time_s, age_s, is_usable)
        change_w = reading.direct_change_w[is_usable].sum()
        error_w = np.vdot(self._compute_timing_errors_w(reading.time_s, age_s), self.model.values)
        weight = 1 / (1 + (float(error_w) / (HOME_TOLERANCE_W * offering_count)) ** 2)
        self._samples.append(
            _Sample(reading.time_s, scale * regressors_w, scale * change_w, weight)
        )

    def is_exact(self, reading: ShardReading) -> bool:
        """Return whether `reading` equals the commands, and the kinds in use are instant."""
        command_w = sum_kinds(self.commands.band_w)
        error_w = np.abs(reading.direct_change_w - command_w).sum()
        if np.isnan(error_w) or is_material_change(
            error_w, command_w.sum(), reading.home_count.sum()
        ):
            return False
        is_used = self.commands.band_w.any(axis=0)
        rise_times_s = self.model.compute_rise_times_s(0.5)[is_used]
        return bool(is_used.any() and rise_times_s.max() < CORRECTION_PERIOD_S / 2)

    def reset_response(self) -> None:
        """Assume an instant response, until readings contradict it."""
        self.model = ResponseModel()
        self.discard_samples()

    def discard_samples(self) -> None:
        self._samples.clear()

    def describe_samples(self, now_s: float) -> Float64Array:
        """Return a row for each sample that bounds the bias: age, change, weight, regressors."""
        rows = [
            [now_s - each.time_s, each.change_w, each.weight, *each.regressors_w.flat]
            for each in list(self._samples)[-_BIAS_SAMPLE_COUNT:]
        ]
        return np.array(rows, np.float64)

    def restore_samples(self, rows: Float64Array, now_s: float) -> None:
        for row in rows:
            regressors_w = row[3:].reshape(self.model.values.shape).copy()
            self._samples.append(_Sample(now_s - row[0], regressors_w, *row[1:3]))

    def exclude_commands(self, fractions: Float64Array) -> None:
        """Remove the `fractions` (kinds,) of all commands that went to unresponsive devices."""
        factors = np.maximum(1 - fractions, 1e-3)
        self.commands.scale_commands(factors)
        self.model.scale_gains(1 / factors)
        for sample in self._samples:
            sample.regressors_w[:] *= factors[:, None]

    def compute_residual_w(self, now_s: float) -> float:
        """Compare recent readings with the present response, so that no error counts twice."""
        ages_s = np.array([now_s - sample.time_s for sample in self._samples])
        weights = np.exp((_SAMPLE_COUNT - ages_s) / _RESIDUAL_TIME_CONSTANT_S)
        weights *= [sample.weight for sample in self._samples]
        return float(weights @ self._compute_residuals_w() / (weights.sum() + 1))

    def predict_bands_w(self, time_s: float) -> Float64Array:
        """Return the change at `time_s` without the residual, in shape (cells, kinds)."""
        fractions = self.model.compute_fractions(time_s - self.commands.sent_s)
        return self.commands.weigh_steps_w(fractions)

    def predict_kinds_w(self, time_s: float) -> Float64Array:
        """Return `predict_bands_w` summed over the cells."""
        regressors_w = self._compute_regressors_w(time_s)
        kind_w: Float64Array = (regressors_w * self.model.values).sum(axis=1)
        return kind_w

    def compute_bias_w(
        self, time_s: float, offering_count: int, plant_home_count: int
    ) -> Float64Array:
        """Return how far the true change at `time_s` may be above and below the prediction."""
        residuals_w = self._compute_residuals_w()[-_BIAS_SAMPLE_COUNT:]
        deviation_count = 1.0
        if self.predict_kinds_w(time_s)[SOLAR] <= -1:
            # No meter shows a curtailed inverter's error. Margins add over shards, so this is the
            # shard's part of the quantile of the whole plant's error.
            deviation_count = max(NORMAL_QUANTILE * (offering_count / plant_home_count) ** 0.5, 1)
        margins_w = (
            np.ptp(residuals_w) if len(residuals_w) else 0,
            deviation_count * _HOME_ERROR_W * offering_count**0.5,
        )
        errors_w = self.model.compute_deviations_w(self._compute_regressors_w(time_s))
        errors_w += self._compute_spreads_w(time_s)
        errors_w = self._clip_errors_w(errors_w, time_s)
        return np.asarray(HOME_TOLERANCE_W * offering_count + np.hypot(errors_w, hypot(*margins_w)))

    def compute_spread_w(self, time_s: float) -> Float64Array:
        """Return the part of `compute_bias_w` from a response whose timing is not learnt yet."""
        return self._clip_errors_w(self._compute_spreads_w(time_s), time_s)

    def _compute_spreads_w(self, time_s: float) -> Float64Array:
        """The residual cannot correct the part of the response that follows the newest reading."""
        read_w = self._samples[-1].regressors_w if self._samples else 0
        return self.model.compute_spreads_w(self._compute_regressors_w(time_s) - read_w)

    def _clip_errors_w(self, errors_w: Float64Array, time_s: float) -> Float64Array:
        """Sum `errors_w` (kinds,), up and down. No kind leaves the range of its commands."""
        commands_w = self.commands.sum_steps_w().cumsum(axis=0)
        ends_w = np.array([commands_w.max(axis=0, initial=0), commands_w.min(axis=0, initial=0)])
        room_w = np.abs(ends_w - self.predict_kinds_w(time_s))
        return np.asarray(np.minimum(errors_w, room_w).sum(axis=1))

    def _compute_residuals_w(self) -> Float64Array:
        values = self.model.values
        return np.array(
            [sample.change_w - np.vdot(sample.regressors_w, values) for sample in self._samples]
        )

    def _compute_regressors_w(
        self, time_s: float, age_s: float = 0.0, is_counted: BoolArray | None = None
    ) -> Float64Array:
        weights = compute_knot_weights(
            time_s - self.commands.sent_s, self.model.link_delay_s, age_s
        )
        return self.commands.sum_steps_w(is_counted).T @ weights

    def _compute_timing_errors_w(self, time_s: float, age_s: float) -> Float64Array:
        """An age beyond the link delay and the meter period shows samples at unknown instants."""
        if (error_s := age_s - self.model.link_delay_s - CORRECTION_PERIOD_S / 2) <= 0:
            return np.zeros_like(self.model.values)
        late_w = self._compute_regressors_w(time_s + error_s, age_s)
        return (late_w - self._compute_regressors_w(time_s - error_s, age_s)) / 2

    def _learn_response(
        self,
        reading: ShardReading,
        cells: BoolArray,
        age_s: float,
        previous_commands: CommandHistory,
    ) -> None:
        regressors_w, measured_w = np.zeros_like(self.model.values), np.zeros(KIND_COUNT)
        if self._previous and (cells & self._previous[1]).any():
            previous, previous_cells, previous_age_s = self._previous
            cells = cells & previous_cells
            ages_s = previous.time_s - previous_commands.sent_s
            weights = compute_knot_weights(ages_s, self.model.link_delay_s, previous_age_s)
            regressors_w -= _WHITENING * previous_commands.sum_steps_w(cells).T @ weights
            measured_w -= _WHITENING * sum_cells(previous.kind_change_w[None], cells)[0]
        change_w = sum_cells(reading.kind_change_w[None], cells)[0]
        home_count = reading.home_count[cells].sum()
        # Whitening hides a lasting error, which shows that devices have stopped or resumed.
        level_w = self._compute_regressors_w(reading.time_s, age_s, cells)
        predicted_w = (level_w * self.model.values).sum(axis=1)
        scale_w = np.abs(predicted_w) + _SMALL_CHANGE_HOME_W * home_count
        errors = (np.abs(change_w - predicted_w) / scale_w).clip(max=1)
        self.model.widen_gains(_GAIN_ADAPTATION * errors * np.abs(predicted_w) / scale_w)
        pending_w = np.abs(level_w.sum(axis=1) * self.model.gains - predicted_w)
        noise_w = _RELATIVE_NOISE * (scale_w + pending_w) + _HOME_NOISE_W * home_count**0.5
        noise_w += np.abs(self._compute_timing_errors_w(reading.time_s, age_s).sum(axis=1))
        self.model.update_values(regressors_w + level_w, measured_w + change_w, noise_w)
