"""Checks every corner of each round of held envelopes, in the background."""

from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from functools import partial
from typing import Final

import numpy as np

from cellvpp.arrays import BoolArray, Int32Array
from cellvpp.audit.change_bound import LoadHistory
from cellvpp.audit.network import NetworkChecker
from cellvpp.audit.power_flow import PowerFlow, split_into_slices
from cellvpp.audit.recent_state import RecentState, SupplyHistory
from cellvpp.audit.records import ViolationKind
from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.audit.voltage import TOLERANCE_PU, NetworkLimits
from cellvpp.audit.worst_case.corners import UNIFORM_CORNER_COUNT, Corners
from cellvpp.audit.worst_case.injections import SUDDEN_CASES
from cellvpp.audit.worst_case.screen import CornerScreen, can_screen
from cellvpp.grid.model import Grid

_HOMES_PER_FULL_CHECK: Final = 2000
_TAP_COST_FACTOR: Final = 5  # about how many more sweeps a corner takes with regulators
_MAX_QUEUE_LENGTH: Final = 4  # each entry has 12 bytes a home, or 36 with three phases


class WorstCaseChecker:
    """Checks run one at a time: a corner and its load-only reference need the same state."""

    def __init__(
        self,
        grid: Grid,
        limits: NetworkLimits,
        powers: HomePowers,
        state: ControllerState,
        response_terms: Int32Array | None,
        record_violation: Callable[[ViolationKind, int, str], None],
    ) -> None:
        self._grid, self._response_terms = grid, response_terms
        self._record_violation = record_violation
        self.corners = Corners(grid, limits)
        self.network = NetworkChecker(grid, limits, self.corners.iterate_load_only_pu)
        self.loads = LoadHistory(grid, limits.change, powers.load_w) if limits.change else None
        self._supply: SupplyHistory | None = None
        if limits.change and response_terms is not None:
            self._supply = SupplyHistory(powers, state, limits.change.horizon_s)
        # A corner can lie exactly on a limit, so its error must be well below the tolerance.
        self._flows: dict[int, PowerFlow] = defaultdict(
            lambda: PowerFlow(self.corners.grid, change_pu=TOLERANCE_PU)
        )
        self._screen = CornerScreen(self.corners, limits) if can_screen(grid) else None
        self._slices = split_into_slices(grid)
        self._queue: deque[tuple[Int32Array, RecentState | None]] = deque()  # the first is running
        self._check_count = self.skipped_count = 0

    def observe_powers(self, now_s: float) -> None:
        if self.loads:
            self.loads.observe_load(now_s)
        if self._supply:
            self._supply.observe_supply(now_s)

    def capture_state(self) -> RecentState | None:
        if not self.loads:
            return None
        load_w = self.loads.get_least_load_w()
        if self._supply is None or self._response_terms is None:
            return RecentState(load_w)
        return RecentState(load_w, self._response_terms.copy(), self._supply.compute_peaks_w())

    def enqueue_check(self, held_w: Int32Array) -> Iterator[None] | None:
        """Return the task that empties the queue, unless it is already running.

        A full queue drops its oldest waiting check, and counts it in `skipped_count`.
        """
        if len(self._queue) == _MAX_QUEUE_LENGTH:
            del self._queue[1]
            self.skipped_count += 1
        self._queue.append((held_w, self.capture_state()))
        return self._run_checks() if len(self._queue) == 1 else None

    def _run_checks(self) -> Iterator[None]:
        while self._queue:
            held_w, state = self._queue[0]
            self.corners.set_state(state)
            yield from self._check_corners(held_w)
            self._queue.popleft()

    def _select_corners(self) -> list[int]:
        """A shard with regulators checks only every `stride`-th corner of mixed directions."""
        self._check_count, stride = self._check_count + 1, 1
        if self._grid.regulators.tap_step.size:
            stride = _TAP_COST_FACTOR * (1 + self._grid.home_count // _HOMES_PER_FULL_CHECK)
        mixed = range(UNIFORM_CORNER_COUNT, self.corners.count)
        stride = max(min(stride, len(mixed)), 1)
        return [*range(UNIFORM_CORNER_COUNT), *mixed[self._check_count % stride :: stride]]

    def _select_feeders(self, index: int, is_uncleared: BoolArray) -> list[range]:
        """A response solves every feeder of its range at each step, until the last is done."""
        if self._screen and self.corners.patterns[index].case not in SUDDEN_CASES:
            return [range(feeder, feeder + 1) for feeder in np.flatnonzero(is_uncleared).tolist()]
        return [feeders for feeders in self._slices if is_uncleared[feeders].any()]

    def _check_corners(self, held_w: Int32Array) -> Iterator[None]:
        corners = self.corners
        is_uncleared = np.ones((corners.count, self._grid.feeder_count), np.bool_)
        if self._screen:
            voltages = self.network.voltages
            is_uncleared = yield from self._screen.find_uncleared_corners(held_w, voltages)
        for slot, index in enumerate(self._select_corners()):
            slices = self._select_feeders(index, is_uncleared[index])
            if not slices:
                continue
            corner, power_flow = corners.build_corner(index, held_w), self._flows[slot]
            for feeders in slices:
                solution = corners.solve_corner(power_flow, index, corner, feeders)
                corners.first_index = index
                for kind, count, detail in self.network.find_violations(
                    solution,
                    feeders,
                    corner.source_pu,
                    partial(corners.solve_load_only, index, feeders),
                    checks_feeder_ratings=index < UNIFORM_CORNER_COUNT,
                ):
                    if kind == "overload" and index >= corners.first_credit_index:
                        continue  # its recent export can exceed the held limits
                    self._record_violation(
                        kind,
                        count,
                        f"worst case of held envelopes: {detail}",
                    )
                yield
