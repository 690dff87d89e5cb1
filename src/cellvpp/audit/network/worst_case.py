"""Queues a background check of the boxes for each round in which a limit or a default grew."""

from collections import deque
from collections.abc import Callable, Iterator
from itertools import chain
from typing import Final

import numpy as np

from cellvpp.audit.network.box import Box
from cellvpp.audit.network.default_box import check_default_box
from cellvpp.audit.network.feeder import Failure, Feeder
from cellvpp.audit.network.live_box import (
    LeaseRound,
    LiveBoxChecker,
    create_closed_limits_w,
    create_live_box,
)
from cellvpp.audit.network.reserve import iterate_disturbed_extremes_pu
from cellvpp.audit.network.shard import ShardNetwork
from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.audit.voltage import VoltageRange
from cellvpp.grid.model import Grid
from cellvpp.numerics.arrays import EXPORT, UNKNOWN, Int32Array, Selection

_MAX_QUEUE_LENGTH: Final = 4
_RESERVE_PERIOD_S: Final = 60.0


class WorstCaseChecker:
    def __init__(
        self,
        network: ShardNetwork,
        powers: HomePowers,
        state: ControllerState,
        record_failure: Callable[[Failure], None],
    ) -> None:
        self._network, self._powers, self._state = network, powers, state
        self._record_failure = record_failure
        self.live_box = LiveBoxChecker(network)
        self.step_voltages = VoltageRange(network.grid.cell_count)
        self.coincidence_voltages = VoltageRange(network.grid.cell_count)
        self.round_count = self.skipped_count = 0
        self._queue: deque[LeaseRound] = deque()  # the first is running
        self._previous_w = state.held_w.copy()  # the box at the start of this round
        self._peak_w = state.held_w.copy()  # the largest limits since then
        # Below every limit. Only leases without measured state are checked like defaults.
        self._checked_defaults_w = np.full_like(state.held_w, UNKNOWN)
        self._checked_leases_w = self._checked_defaults_w[
            :, : 0 if network.limits.is_measured else None
        ].copy()
        self._waiting_defaults_w: dict[int, list[Int32Array]] = {}  # by feeder
        self._previous_ratios: Int32Array | None = None  # of absorption, at the round's start
        self._needs_check = True
        self._reserve_due_s = -np.inf

    def observe_limits(self, homes: Selection = slice(None)) -> None:
        peak_w = self._peak_w[:, homes]  # a view for a slice, which NumPy does not copy onto itself
        self._peak_w[:, homes] = np.maximum(peak_w, self._state.held_w[:, homes], out=peak_w)

    def request_full_check(self) -> None:
        """Treat every limit as grown, because the network has changed."""
        self._needs_check = True
        self._previous_w = create_closed_limits_w(self._network.grid.home_count)
        self._peak_w[:] = self._state.held_w

    def end_round(self, polled_s: float) -> Iterator[None] | None:
        """Return a task that checks what has grown, unless one is running.

        A full queue drops its oldest waiting check, and counts it in `skipped_count`.
        """
        lease_round, is_running = self._capture_round(polled_s), bool(self._queue)
        self._previous_w = np.maximum(self._state.held_w, self._state.default_w)
        self._peak_w[:] = self._previous_w
        self._previous_ratios = _copy_ratios(self._network.world.absorbed_var_per_kw)
        if self._needs_check or (lease_round.limits_w > lease_round.previous_limits_w).any():
            if len(self._queue) == _MAX_QUEUE_LENGTH:
                del self._queue[1]
                self.skipped_count += 1
            self._queue.append(lease_round)
            self._needs_check, self.round_count = False, self.round_count + 1
        self._enqueue_defaults()
        if is_running:
            return None
        # One feeder at a time, because all of a new model's defaults would delay many rounds.
        defaults = self._record_failures(self._check_defaults(max_feeder_count=1))
        return chain(self._run_checks(), defaults) if self._queue else defaults

    def finish_checks(self) -> None:
        """Check the defaults that are still waiting, and take a last sample of the reserves."""
        self._enqueue_defaults()
        defaults = self._record_failures(self._check_defaults())
        deque(chain(defaults, self._sample_reserves()), maxlen=0)

    def _sample_reserves(self) -> Iterator[None]:
        """Apply the change bound to the feeders with the lowest and the highest worst case."""
        network, voltages = self._network, self.live_box.voltages
        if network.history.is_empty:
            return
        box = create_live_box(network, self._capture_round(network.history.now_s))
        box = box.replace_arrays(curve_var=network.world.curve_var)
        power_w = self._powers.actual_w.sum(axis=0, dtype=np.int32)
        actual = box._replace(minimum_w=power_w, maximum_w=power_w)
        cells = voltages.minimum_pu.argmin(), voltages.maximum_pu.argmax()
        for index in sorted({network.grid.mv.find_tree(int(cell)) for cell in cells}):
            feeder = Feeder(network.grid, index, has_ratings=False)
            for result, powers in ((self.step_voltages, actual), (self.coincidence_voltages, box)):
                inputs = powers.select_homes(feeder.homes), network.history.get_present(feeder)
                for item_pu in iterate_disturbed_extremes_pu(feeder.grid, network.limits, *inputs):
                    result.add_extremes(feeder.cells, item_pu)
                    yield

    def _capture_round(self, polled_s: float) -> LeaseRound:
        """The box still has a limit that has lapsed in this round, and so its absorption too."""
        state, ratios = self._state, self._network.world.absorbed_var_per_kw
        limits_w = np.maximum(self._peak_w, state.default_w)
        if ratios is not None and self._previous_ratios is not None:
            has_lapsed = ~state.is_leased & (limits_w[EXPORT] > state.default_w[EXPORT])
            ratios = np.where(has_lapsed, self._previous_ratios, ratios)
        return LeaseRound(limits_w, self._previous_w, polled_s, _copy_ratios(ratios))

    def _run_checks(self) -> Iterator[None]:
        history = self._network.history
        while self._queue:
            if not self._network.limits.is_measured:
                yield from self._record_failures(self._check_planned_box(self._queue[0]))
            yield from self._record_failures(self.live_box.check_round(self._queue[0]))
            if history.now_s >= self._reserve_due_s:
                self._reserve_due_s = history.now_s + _RESERVE_PERIOD_S
                yield from self._sample_reserves()
            self._queue.popleft()

    def _record_failures(self, check: Iterator[Failure | None]) -> Iterator[None]:
        for failure in check:
            if failure:
                self._record_failure(failure)
            yield

    def _enqueue_defaults(self) -> None:
        """Copy the defaults that have grown, because they may fall before their feeder's turn."""
        for index, box_w in _collect_grown_boxes(
            self._network.records, self._state.default_w, self._checked_defaults_w
        ):
            waiting = self._waiting_defaults_w.get(index, [])
            uncovered = [earlier_w for earlier_w in waiting if (earlier_w > box_w).any()]
            self._waiting_defaults_w[index] = [*uncovered, box_w]

    def _check_defaults(self, max_feeder_count: int | None = None) -> Iterator[Failure | None]:
        for index in list(self._waiting_defaults_w)[:max_feeder_count]:
            for box_w in self._waiting_defaults_w.pop(index):
                feeder = self._create_recorded_feeder(index)
                box = Box.from_ratings(feeder.grid, box_w)
                if (has_curve := self._network.world.has_curve) is not None:
                    curve_va = np.asarray(box.maximum_w * has_curve[feeder.homes], np.float32)
                    box = box._replace(curve_va=curve_va)
                yield from check_default_box(feeder, self._network.limits, box, "stored defaults")

    def _check_planned_box(self, lease_round: LeaseRound) -> Iterator[Failure | None]:
        """Unlike a default, a lease ends before the sun has moved far, so it has the clear sky."""
        network, name = self._network, "held envelopes within the planning bounds"
        box = create_live_box(network, lease_round)
        box = box._replace(
            home_bit=Box.from_ratings(network.records, lease_round.limits_w).home_bit
        )
        for index, _ in _collect_grown_boxes(
            network.records, lease_round.limits_w, self._checked_leases_w
        ):
            feeder = self._create_recorded_feeder(index)
            yield from check_default_box(
                feeder, network.limits, box.select_homes(feeder.homes), name
            )

    def _create_recorded_feeder(self, index: int) -> Feeder:
        return Feeder(self._network.records, index, self._network.limits.thermal_limits)


def _copy_ratios(ratios: Int32Array | None) -> Int32Array | None:
    return ratios.copy() if ratios is not None and ratios.any() else None


def _collect_grown_boxes(
    grid: Grid, limits_w: Int32Array, checked_w: Int32Array
) -> list[tuple[int, Int32Array]]:
    """Return the feeders where `limits_w` exceeds `checked_w`, with their box, and update it."""
    has_grown, boxes = (limits_w > checked_w).any(axis=0), []
    home_start = grid.lv.connection_start[grid.mv.connection_start]
    for index in np.flatnonzero(np.logical_or.reduceat(has_grown, home_start[:-1])).tolist():
        homes = slice(*home_start[index : index + 2])
        checked_w[:, homes] = limits_w[:, homes]
        boxes.append((index, limits_w[:, homes].copy()))
    return boxes
