"""Queues a background check of the boxes for each round in which a limit or a default grew."""

from collections import deque
from collections.abc import Callable, Iterator
from typing import Final

import numpy as np

from cellvpp.arrays import Int32Array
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
        self._queue: deque[tuple[LeaseRound, Int32Array]] = deque()  # the first is running
        self._previous_w = state.held_w.copy()  # the box at the start of this round
        self._peak_w = state.held_w.copy()  # the largest limits since then
        self._checked_planned_w = np.empty_like(state.held_w)
        self._needs_full_check = True
        self._reserve_due_s = -np.inf

    def observe_limits(self) -> None:
        np.maximum(self._peak_w, self._state.held_w, out=self._peak_w)

    def request_full_check(self) -> None:
        """Treat every limit and default as grown, because the network has changed."""
        self._needs_full_check = True
        self._previous_w = create_closed_limits_w(self._network.grid.home_count)
        self._peak_w[:] = self._state.held_w

    def end_round(self, polled_s: float) -> Iterator[None] | None:
        """Return the task that empties the queue, unless it is running or no limit has grown.

        A full queue drops its oldest waiting check, and counts it in `skipped_count`.
        """
        lease_round, default_w = self._capture_round(polled_s), self._state.default_w
        self._previous_w = np.maximum(self._state.held_w, default_w)
        self._peak_w[:] = self._previous_w
        planned_w = default_w if self._network.limits.is_measured else lease_round.limits_w
        if not (
            self._needs_full_check
            or (lease_round.limits_w > lease_round.previous_limits_w).any()
            or (planned_w > self._checked_planned_w).any()
        ):
            return None
        if len(self._queue) == _MAX_QUEUE_LENGTH:
            del self._queue[1]
            self.skipped_count += 1
        self.round_count += 1
        self._queue.append((lease_round, planned_w.copy()))
        return self._run_checks() if len(self._queue) == 1 else None

    def sample_reserves(self) -> Iterator[None]:
        """Apply the change bound to the feeders with the lowest and the highest worst case."""
        network, voltages = self._network, self.live_box.voltages
        if network.history.is_empty:
            return
        box = create_live_box(network, self._capture_round(network.history.now_s))
        power_w = self._powers.actual_w.sum(axis=0, dtype=np.int32)
        actual = box._replace(minimum_w=power_w, maximum_w=power_w)
        is_extreme = np.zeros(network.grid.cell_count, np.bool_)
        is_extreme[[voltages.minimum_pu.argmin(), voltages.maximum_pu.argmax()]] = True
        for feeder in network.list_feeders(slice(0, None), is_extreme):
            for result, powers in ((self.step_voltages, actual), (self.coincidence_voltages, box)):
                inputs = powers.select_homes(feeder.homes), network.history.get_present(feeder)
                for item_pu in iterate_disturbed_extremes_pu(feeder.grid, network.limits, *inputs):
                    result.add_extremes(feeder.cells, item_pu)
                    yield

    def _capture_round(self, polled_s: float) -> LeaseRound:
        ratios = self._network.world.absorbed_var_per_kw
        return LeaseRound(
            np.maximum(self._peak_w, self._state.default_w),
            self._previous_w,
            polled_s,
            ratios.copy() if ratios is not None and ratios.any() else None,
            self._network.compute_recent_curve_var(),
        )

    def _run_checks(self) -> Iterator[None]:
        history = self._network.history
        while self._queue:
            lease_round, planned_w = self._queue[0]
            for check in (self._check_defaults(planned_w), self.live_box.check_round(lease_round)):
                for failure in check:
                    if failure:
                        self._record_failure(failure)
                    yield
            if history.now_s >= self._reserve_due_s:
                self._reserve_due_s = history.now_s + _RESERVE_PERIOD_S
                yield from self.sample_reserves()
            self._queue.popleft()

    def _check_defaults(self, planned_w: Int32Array) -> Iterator[Failure | None]:
        """Check the feeders whose `planned_w` is not inside the box that they last had checked."""
        grid, limits = self._network.records, self._network.limits
        has_grown = (planned_w > self._checked_planned_w).any(axis=0) | self._needs_full_check
        self._needs_full_check = False
        first_homes = grid.lv.connection_start[grid.mv.connection_start[:-1]]
        name = "stored defaults" if limits.is_measured else "held envelopes"
        for index in np.flatnonzero(np.logical_or.reduceat(has_grown, first_homes)).tolist():
            feeder = Feeder(grid, index, limits.thermal_limits)
            self._checked_planned_w[:, feeder.homes] = planned_w[:, feeder.homes]
            yield from check_default_box(feeder, limits, planned_w[:, feeder.homes], name)
