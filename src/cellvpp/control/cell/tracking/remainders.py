"""The part of their commands that homes had yet to follow when they became unreachable.

Invariant: a home's response to a command is predicted until it has settled, whether or not the
home is reachable. Its span covers the setpoints that it may hold, and the *remainder* their lag:

    remainder(t) = sum over its commands of step_w * (response(t - sent_s) - gain)
"""

from copy import copy
from typing import NamedTuple

import numpy as np

from cellvpp.control.cell.tracking.commands import CommandHistory
from cellvpp.control.cell.tracking.response import ResponseModel
from cellvpp.control.cell.tracking.sums import sum_kinds
from cellvpp.numerics.arrays import Float64Array, Int64Array


class _Outcome(NamedTuple):
    time_s: float
    commands: CommandHistory
    offering_counts: Int64Array  # (cells,) the homes that share `commands`
    home_counts: Int64Array  # (cells,) those of them that this record is for


class Remainders:
    def __init__(self, duration_s: float) -> None:
        """A remainder counts for `duration_s` after its homes' last outcome."""
        self._duration_s = duration_s
        self._reachable: _Outcome | None = None
        self._unreachable: list[_Outcome] = []  # oldest first

    def record_outcome(
        self,
        commands: CommandHistory,
        offering_counts: Int64Array,
        reachable_counts: Int64Array,
        now_s: float,
    ) -> None:
        """Counts do not say which homes return, so the last to leave are taken to return first."""
        if previous := self._reachable:
            steps = reachable_counts - previous.home_counts
            returned_counts = steps.clip(0)
            for outcome in reversed(self._unreachable):
                counts = np.minimum(outcome.home_counts, returned_counts)
                outcome.home_counts[:] -= counts
                returned_counts -= counts
            self._unreachable.append(previous._replace(home_counts=(-steps).clip(0)))
        self._unreachable = [
            each
            for each in self._unreachable
            if each.home_counts.any() and now_s < each.time_s + self._duration_s
        ]
        self._reachable = _Outcome(now_s, copy(commands), offering_counts, reachable_counts)

    def predict_power_w(self, model: ResponseModel, time_s: float) -> Float64Array | float:
        """Return each cell's remainder at `time_s`."""
        power_w: Float64Array | float = 0.0
        for _, commands, offering_counts, home_counts in self._unreachable:
            fractions = model.compute_fractions(time_s - commands.sent_s) - model.gains
            band_w = commands.weigh_steps_w(fractions)
            power_w += sum_kinds(band_w) * home_counts / offering_counts.clip(1)
        return power_w
