"""The recent commands of a shard, from which the power that is still to come is predicted."""

from collections.abc import Sequence

import numpy as np

from cellvpp.control.cell.tracking.response import KNOTS_S, ResponseCurve
from cellvpp.numerics.arrays import KIND_COUNT, BoolArray, Float64Array, Int32Array
from cellvpp.protocol.entries import Pulse


class CommandHistory:
    """Steps in each band's command, oldest first. Steps that have settled are merged.

    The end of a pulse is a step in the future, which a newer command removes.
    """

    def __init__(self, cell_count: int) -> None:
        self.sent_s = np.zeros(0)
        self.steps_w = np.zeros((0, cell_count, KIND_COUNT))
        self.band_w = np.zeros((cell_count, KIND_COUNT))  # the sum of the steps: the held commands
        self.expiry_s = np.inf  # of the newest command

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
        weights = np.ones(len(self.band_w)) if is_counted is None else is_counted.astype(np.float64)
        return weights @ self.steps_w

    def sum_commands_w(self, time_s: float) -> Float64Array:
        """Return each kind's command at `time_s`, which is a pulse while that lasts."""
        return np.asarray((self.sent_s <= time_s) @ self.sum_steps_w())

    def predict_kinds_w(
        self, curve: ResponseCurve, times_s: Float64Array, end_s: float = np.inf
    ) -> Float64Array:
        """Return each kind's power at `times_s` (times, kinds), if all commands end at `end_s`."""
        is_sent = self.sent_s <= end_s
        steps_w = self.sum_steps_w()[is_sent]
        fractions = curve.compute_fractions(times_s[:, None] - self.sent_s[is_sent, None])
        ended_w = curve.compute_fractions(times_s - end_s) * steps_w.sum(axis=0)
        return np.asarray(np.einsum("tsk,sk->tk", fractions, steps_w) - ended_w)

    def compute_range_w(self, from_s: float) -> Float64Array:
        """Return each cell's largest command since `from_s`, up and down: (cells, 2)."""
        first = max(int(np.searchsorted(self.sent_s, from_s, side="right")) - 1, 0)
        commands_w = self.steps_w.sum(axis=2).cumsum(axis=0)[first:]
        return np.column_stack([(sign * commands_w).max(axis=0, initial=0) for sign in (1, -1)])

    def find_steady_kinds(self, from_s: float) -> BoolArray:
        """Mark the kinds whose command has been at least half of the newest since `from_s`."""
        first = int(np.searchsorted(self.sent_s, from_s, side="right")) - 1
        if first < 0:
            return np.zeros(KIND_COUNT, np.bool_)
        commands_w, newest_w = self.sum_steps_w().cumsum(axis=0)[first:], self.band_w.sum(axis=0)
        return np.asarray((2 * commands_w * newest_w >= newest_w**2).all(axis=0) & (newest_w != 0))

    def scale_commands(self, factors: Float64Array) -> None:
        """Multiply every command by its kind's element of `factors`."""
        self.steps_w *= factors
        self.band_w *= factors

    def clip_commands(self, floors_w: Float64Array, until_s: float = np.inf) -> None:
        """Raise the commands sent by `until_s` to `floors_w`. Copies are not changed."""
        count = int(np.searchsorted(self.sent_s, until_s, side="right"))
        commands_w = self.steps_w.cumsum(axis=0)
        np.maximum(commands_w[:count], floors_w, out=commands_w[:count])
        self.steps_w = np.diff(commands_w, axis=0, prepend=0)
        if count == len(self.sent_s):
            self.band_w = np.maximum(self.band_w, floors_w)

    def _append_step(self, band_w: Int32Array | Float64Array, now_s: float) -> None:
        first = max(int(np.searchsorted(self.sent_s, now_s - KNOTS_S[-1])) - 1, 0)
        stop = int(np.searchsorted(self.sent_s, now_s, side="right"))
        present_w = self.band_w - self.steps_w[stop:].sum(axis=0)
        steps_w = np.concatenate([self.steps_w[first:stop], [band_w - present_w]])
        steps_w[0] += self.steps_w[:first].sum(axis=0)
        self.sent_s, self.steps_w = np.append(self.sent_s[first:stop], now_s), steps_w
        self.band_w = band_w.astype(np.float64)
