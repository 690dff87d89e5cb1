"""Homes that contact their gateway only once in each poll interval, and follow only caps."""

import numpy as np

from cellvpp.arrays import (
    EV_CHARGER,
    EXPORT,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Int32Array,
    Int64Array,
)
from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.compiler import kernel
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.simulator.fleet.actuation import compute_baseline, sum_powers


class PolledHomes:
    """Each has its own phase. Until its first lease it polls at once, as after a registration."""

    def __init__(
        self, is_polled: BoolArray, interval_s: float, generator: np.random.Generator
    ) -> None:
        self.is_polled, self.is_direct, self.interval_s = is_polled, ~is_polled, interval_s
        self.indices = np.flatnonzero(is_polled)
        self._phase_s = generator.uniform(0, interval_s, len(self.indices))
        self._due_s = np.full(len(self.indices), -np.inf)
        self._was_ever_leased = np.zeros(len(self.indices), np.bool_)
        self._caps_w = np.full((2, len(self.indices)), UNKNOWN, np.int32)  # generation, load

    def pop_due_homes(self, is_own: BoolArray, now_s: float) -> BoolArray:
        """Mark those of one gateway's homes whose time to poll has come."""
        is_due = (self._due_s <= now_s) & is_own[self.indices]
        next_s = now_s + self.interval_s - (now_s - self._phase_s) % self.interval_s
        np.copyto(self._due_s, next_s, where=is_due & self._was_ever_leased)
        is_polling = np.zeros_like(is_own)
        is_polling[self.indices] = is_due
        return is_polling

    def record_leases(self, frame: Envelopes, is_accepted: BoolArray) -> None:
        is_new = is_accepted[self.indices]
        self._was_ever_leased |= is_new
        for row, cap_w in enumerate((frame.generation_cap_w, frame.load_cap_w)):
            self._caps_w[row, is_new] = UNKNOWN if cap_w is None else cap_w[self.indices[is_new]]

    def apply_caps(self, powers: HomePowers, state: ControllerState) -> None:
        _apply_caps(self.indices, self._caps_w, powers, state)


@kernel
def _apply_caps(
    homes: Int64Array, caps_w: Int32Array, powers: HomePowers, state: ControllerState
) -> None:
    """Set the setpoints that bring the baselines of `homes` inside their caps, (2, homes)."""
    for index, home in enumerate(homes):
        solar_w = ev_charger_w = 0
        generation_cap_w, load_cap_w = caps_w[0, index], caps_w[1, index]
        if state.is_leased[home] and max(generation_cap_w, load_cap_w) >= 0:
            baseline_w, _, maximum_w, _ = compute_baseline(powers, state.applied_w, home)
            if load_cap_w >= 0:
                capped_w = min(-load_cap_w, maximum_w[EV_CHARGER])
                ev_charger_w = max(capped_w - baseline_w[EV_CHARGER], 0)
            export_w = sum_powers(baseline_w) + ev_charger_w - powers.load_w[home]
            solar_w = min(state.applied_w[EXPORT, home] - export_w, 0)
            if generation_cap_w >= 0:
                solar_w = min(generation_cap_w - baseline_w[SOLAR], solar_w)
        state.setpoint_w[EV_CHARGER, home], state.setpoint_w[SOLAR, home] = ev_charger_w, solar_w
