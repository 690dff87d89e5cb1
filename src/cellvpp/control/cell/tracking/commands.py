"""The recent commands of a shard, from which the power that is still to come is predicted."""

from collections.abc import Sequence

import numpy as np

from cellvpp.control.cell.tracking.response import KNOTS_S, ResponseCurve, interpolate_curve
from cellvpp.control.cell.tracking.sums import sum_cells
from cellvpp.market.offers import DOWN, UP
from cellvpp.numerics.arrays import (
    KIND_COUNT,
    BoolArray,
    Float64Array,
    Int32Array,
)
from cellvpp.numerics.compiler import kernel
from cellvpp.protocol.entries import Pulse


class CommandHistory:
    """Steps in each band's command, oldest first. Steps that have settled are merged.

    The end of a pulse is a step in the future, which a newer command removes. `steps_w` is
    replaced and never changed, so a copy of the history shares it.
    """

    def __init__(self, cell_count: int) -> None:
        self.sent_s = np.zeros(0)
        self.steps_w = np.zeros((0, cell_count, KIND_COUNT))
        self.band_w = np.zeros((cell_count, KIND_COUNT))  # the sum of the steps: the held commands
        self.expiry_s = np.inf  # of the newest command
        self._sums_w: tuple[Float64Array, Float64Array] | None = (
            None  # some `steps_w`, and its sums
        )

    def record_command(
        self, band_w: Int32Array, now_s: float, expiry_s: float = np.inf, pulse: Pulse | None = None
    ) -> None:
        self.record_expiry(now_s)
        self._append_step(pulse.band_w if pulse else band_w, now_s)
        if pulse:
            self._append_step(band_w, min(now_s + pulse.duration_s, max(expiry_s, now_s)))
        self.expiry_s = expiry_s

    def record_expiry(self, now_s: float) -> None:
        """Add the step to zero, if the newest command has expired by `now_s`."""
        if self.expiry_s <= now_s and self.band_w.any():
            self._append_step(np.zeros_like(self.band_w), max(self.expiry_s, self.sent_s[-1]))

    def merge_histories(self, histories: Sequence["CommandHistory"], cells: BoolArray) -> None:
        """Replace all steps by those that `histories`, of disjoint cells, have for `cells`."""
        sources = [each for each in histories if each.steps_w[:, cells].any()]
        sent_s = np.concatenate([np.zeros(0), *(each.sent_s for each in sources)])
        steps_w = np.concatenate([self.steps_w[:0], *(each.steps_w for each in sources)])
        order = sent_s.argsort(kind="stable")
        self.sent_s, self.steps_w = sent_s[order], steps_w[order] * cells[:, None]
        self.band_w = self.steps_w.sum(axis=0)
        self.expiry_s = max((each.expiry_s for each in sources), default=np.inf)

    def sum_steps_w(self, is_counted: BoolArray | None = None) -> Float64Array:
        """Sum the steps of the cells in `is_counted`, or of all: (commands, kinds)."""
        if is_counted is not None:
            return sum_cells(self.steps_w, is_counted)
        if not self._sums_w or self._sums_w[0] is not self.steps_w:
            sums_w = sum_cells(self.steps_w, np.ones(len(self.band_w), np.bool_))
            self._sums_w = self.steps_w, sums_w
        return self._sums_w[1]

    def weigh_steps_w(self, fractions: Float64Array) -> Float64Array:
        """Sum the steps, each multiplied by its `fractions` (commands, kinds): (cells, kinds)."""
        return _weigh_steps(self.steps_w, fractions)

    def sum_commands_w(self, time_s: float) -> Float64Array:
        """Return each kind's command at `time_s`, which is a pulse while that lasts."""
        return np.asarray((self.sent_s <= time_s) @ self.sum_steps_w())

    def predict_kinds_w(
        self, curve: ResponseCurve, times_s: Float64Array, end_s: float = np.inf
    ) -> Float64Array:
        """Return each kind's power at `times_s` (times, kinds), if all commands end at `end_s`."""
        return _predict_kinds(
            self.sum_steps_w(), self.sent_s, curve.fractions, times_s, float(end_s)
        )

    def compute_range_w(self, from_s: float) -> Float64Array:
        """Return each cell's largest command since `from_s`, up and down: (cells, 2)."""
        first = max(int(np.searchsorted(self.sent_s, from_s, side="right")) - 1, 0)
        return _compute_range(self.steps_w, first)

    def find_steady_kinds(self, from_s: float) -> BoolArray:
        """Mark the kinds whose command has been at least half of the newest since `from_s`."""
        first = int(np.searchsorted(self.sent_s, from_s, side="right")) - 1
        if first < 0:
            return np.zeros(KIND_COUNT, np.bool_)
        commands_w, newest_w = self.sum_steps_w().cumsum(axis=0)[first:], self.band_w.sum(axis=0)
        return np.asarray((2 * commands_w * newest_w >= newest_w**2).all(axis=0) & (newest_w != 0))

    def scale_commands(self, factors: Float64Array) -> None:
        """Multiply every command by its kind's element of `factors`."""
        if (factors != 1).any():
            factors = np.ascontiguousarray(np.broadcast_to(factors, self.band_w.shape))
            self.steps_w, self.band_w = self.steps_w * factors, self.band_w * factors

    def clip_commands(self, floors_w: Float64Array, until_s: float = np.inf) -> None:
        """Raise the commands sent by `until_s` to `floors_w`."""
        count = int(np.searchsorted(self.sent_s, until_s, side="right"))
        self.steps_w = _clip_steps(self.steps_w, floors_w + np.zeros_like(self.band_w), count)
        if count == len(self.sent_s):
            self.band_w = np.maximum(self.band_w, floors_w)

    def _append_step(self, band_w: Int32Array | Float64Array, now_s: float) -> None:
        first = max(int(np.searchsorted(self.sent_s, now_s - KNOTS_S[-1])) - 1, 0)
        stop = int(np.searchsorted(self.sent_s, now_s, side="right"))
        present_w = self.band_w - self.steps_w[stop:].sum(axis=0)
        steps_w = np.concatenate([self.steps_w[first:stop], (band_w - present_w)[None]])
        if first:
            steps_w[0] += self.steps_w[:first].sum(axis=0)
        self.sent_s, self.steps_w = np.append(self.sent_s[first:stop], now_s), steps_w
        self.band_w = band_w.astype(np.float64)


# These kernels index a step as (cells * kinds,), which gives LLVM a constant stride.
@kernel
def _weigh_steps(steps_w: Float64Array, fractions: Float64Array) -> Float64Array:
    band_w = np.zeros(steps_w.shape[1:])
    sums_w = band_w.ravel()
    for command in range(len(steps_w)):
        step_w = steps_w[command].ravel()
        weights = fractions[command, 0], fractions[command, 1], fractions[command, 2]
        for cell in range(len(band_w)):
            for kind in range(KIND_COUNT):
                sums_w[KIND_COUNT * cell + kind] += weights[kind] * step_w[KIND_COUNT * cell + kind]
    return band_w


@kernel
def _clip_steps(steps_w: Float64Array, floors_w: Float64Array, count: int) -> Float64Array:
    """Return the steps between the running sums, of which the first `count` have `floors_w`."""
    clipped_w, floor_w = np.empty_like(steps_w), floors_w.ravel()
    command_w, previous_w = np.zeros(len(floor_w)), np.zeros(len(floor_w))
    for command in range(len(steps_w)):
        step_w, result_w = steps_w[command].ravel(), clipped_w[command].ravel()
        for band in range(len(floor_w)):
            command_w[band] = band_w = command_w[band] + step_w[band]
            band_w = max(band_w, floor_w[band]) if command < count else band_w
            result_w[band], previous_w[band] = band_w - previous_w[band], band_w
    return clipped_w


@kernel
def _compute_range(steps_w: Float64Array, first: int) -> Float64Array:
    command_w, range_w = np.zeros(steps_w.shape[1]), np.zeros((steps_w.shape[1], 2))
    for command in range(len(steps_w)):
        step_w = steps_w[command].ravel()
        for cell in range(len(command_w)):
            band = KIND_COUNT * cell
            command_w[cell] += step_w[band] + step_w[band + 1] + step_w[band + 2]
        for cell in range(len(command_w) * (command >= first)):
            range_w[cell, UP] = max(range_w[cell, UP], command_w[cell])
            range_w[cell, DOWN] = max(range_w[cell, DOWN], -command_w[cell])
    return range_w


@kernel
def _predict_kinds(
    steps_w: Float64Array,
    sent_s: Float64Array,
    fractions: Float64Array,
    times_s: Float64Array,
    end_s: float,
) -> Float64Array:
    """`steps_w` has shape (commands, kinds), and `fractions` is that of a `ResponseCurve`."""
    power_w = np.zeros(times_s.shape)
    for kind in range(KIND_COUNT):
        total_w = 0.0
        for command in range(len(sent_s)):
            step_w = steps_w[command, kind]
            if sent_s[command] <= end_s and step_w != 0:
                total_w += step_w
                for row in range(len(times_s)):
                    age_s = times_s[row, kind] - sent_s[command]
                    power_w[row, kind] += interpolate_curve(fractions, kind, age_s) * step_w
        for row in range(len(times_s)):
            age_s = times_s[row, kind] - end_s
            power_w[row, kind] -= interpolate_curve(fractions, kind, age_s) * total_w
    return power_w
