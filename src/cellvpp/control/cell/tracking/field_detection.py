"""Decides whether a shard's devices follow their setpoints exactly."""

from typing import NamedTuple

import numpy as np

from cellvpp.control.cell.tracking.readings import ShardReading
from cellvpp.market.clearing import compute_tolerance_w
from cellvpp.model.gateway_scope import GatewayScope
from cellvpp.numerics.arrays import BoolArray, Int32Array
from cellvpp.numerics.masks import count_marked, sum_marked
from cellvpp.protocol.gateway_frames import NO_ANSWER


class _Mismatch(NamedTuple):
    start_s: float
    relative_error: float  # of the newest reading that showed it
    missed_w: float  # the part of the confirmed change that this reading lacked
    has_lasted: bool
    is_interrupted: bool  # by a matching reading that could not refute it


class FieldDetector:
    """A mismatch must last, because one event can explain all readings that are close in time.

    It lasts until a reading refutes it. A change that is too small to show the same relative error
    refutes nothing, and neither does a change in the other direction, which other devices make.
    But such a match suggests a passing offset, as from changing limits, so more time is required.
    """

    def __init__(
        self, is_direct: BoolArray, dispatch_interval_s: float, members: BoolArray | None = None
    ) -> None:
        """`members` marks the homes of its resource, by which the tolerance scales; None is all."""
        self._is_direct = is_direct
        self._members = np.ones_like(is_direct) if members is None else members
        # Two readings at the usual rate of targets, less their jitter.
        self._min_duration_s = 0.75 * dispatch_interval_s
        self._min_interrupted_s = 2.75 * dispatch_interval_s
        self._mismatches: dict[tuple[int, bool], _Mismatch] = {}  # by gateway id and direction

    def detect_mismatch(
        self, gateway: GatewayScope, reading: ShardReading, answers_w: Int32Array, now_s: float
    ) -> bool:
        """Return whether the direct homes have kept missing their confirmed change."""
        has_answer, change_w = answers_w != NO_ANSWER, reading.direct_change_w[gateway.cells]
        answer_counts = count_marked(has_answer, gateway.home_start)
        cells = (reading.home_count[gateway.cells] == answer_counts) & np.isfinite(change_w)
        is_counted = has_answer & self._is_direct[gateway.homes]
        confirmed_w = sum_marked(answers_w, is_counted, gateway.home_start)[cells].sum()
        error_w = abs(change_w[cells].sum() - confirmed_w)
        home_count = int(np.count_nonzero(self._members[gateway.homes]))
        key = gateway.id, bool(confirmed_w > 0)
        if error_w <= compute_tolerance_w(confirmed_w, home_count) / 2:
            self._remove_if_refuted(key, confirmed_w, error_w, home_count)
            for each in self._mismatches.keys() & {(gateway.id, False), (gateway.id, True)}:
                self._mismatches[each] = self._mismatches[each]._replace(is_interrupted=True)
            return False
        start_s, *_, is_interrupted = self._mismatches.get(key, (now_s, False))
        duration_s = self._min_interrupted_s if is_interrupted else self._min_duration_s
        has_lasted, relative_error = (
            now_s >= start_s + duration_s,
            error_w / max(abs(confirmed_w), 1),
        )
        missed_w = np.sign(confirmed_w) * (confirmed_w - change_w[cells].sum())
        self._mismatches[key] = _Mismatch(
            start_s, relative_error, max(missed_w, 0), has_lasted, is_interrupted
        )
        return has_lasted

    def compute_missed_fraction(self, change_w: int) -> float:
        """Return the part of `change_w` that homes lack if each unrefuted mismatch repeats."""
        missed_w = sum(
            each.missed_w for key, each in self._mismatches.items() if key[1] == (change_w > 0)
        )
        return min(missed_w / max(abs(change_w), 1), 1.0)

    def refute_mismatches(self, reading: ShardReading, command_w: float) -> bool:
        """Apply a `reading` that matches `command_w`. Return whether no mismatch has lasted."""
        error_w = abs(reading.direct_change_w.sum() - command_w)
        for key in [key for key in self._mismatches if key[1] == (command_w > 0)]:
            self._remove_if_refuted(key, command_w, error_w, int(reading.home_count.sum()))
        return not any(mismatch.has_lasted for mismatch in self._mismatches.values())

    def _remove_if_refuted(
        self, key: tuple[int, bool], change_w: float, error_w: float, home_count: int
    ) -> None:
        if mismatch := self._mismatches.get(key):
            expected_error_w = mismatch.relative_error * max(abs(change_w), 1)
            if expected_error_w - error_w > compute_tolerance_w(change_w, home_count) / 4:
                del self._mismatches[key]
