"""Flap damping: the link to a gateway counts as unreliable for longer after each failure."""

import math
from dataclasses import dataclass
from typing import Final, Literal

LinkState = Literal["up", "held_down", "flapping", "down"]

_STABLE_AFTER_S: Final = 10.0
_MAX_FLAP_DURATION_S: Final = 5.0  # leaves time for a takeover before the shortest lease lapses
_HOLD_DOWN_S: Final = (0.0, 30.0, 300.0, 3600.0)  # by flap count
_MIN_UPTIME_S: Final = (_STABLE_AFTER_S, 60.0, 300.0)  # by failed takeover count


@dataclass
class GatewayLink:
    """After a flap, a link is `flapping` until it has its minimum uptime, and then `held_down`.

    A faulty gateway may lose its connection to whichever node is the head. So the minimum uptime
    grows if the link flaps after a takeover. Every replica's link is then soon `flapping`, so that
    all cost the same and the head stops moving.
    """

    is_connected: bool = True
    is_silent: bool = False  # the gateway may only be slow, so this is no flap
    has_new_head: bool = False  # this node has taken over some of its cells since the last failure
    changed_s: float = -math.inf
    previous_outage_s: float = 0.0
    flap_count: int = 0
    failed_takeover_count: int = 0

    def record_change(self, is_connected: bool, now_s: float) -> None:
        if is_connected == self.is_connected:
            return
        elapsed_s = now_s - self.changed_s
        if is_connected:
            self.previous_outage_s = elapsed_s
        else:
            self._record_failure(elapsed_s)
        self.is_connected, self.changed_s = is_connected, now_s

    def get_state(self, now_s: float, counts_silence: bool) -> LinkState:
        """An unusually long outage is no flap, so a head still leaves that link."""
        elapsed_s = now_s - self.changed_s
        if not self.is_connected:
            flap_duration_s = min(2 * self.previous_outage_s, _MAX_FLAP_DURATION_S)
            return "flapping" if self.flap_count and elapsed_s < flap_duration_s else "down"
        if self.is_silent and counts_silence:
            return "down"
        if elapsed_s >= _HOLD_DOWN_S[self.flap_count]:
            return "up"
        return "flapping" if elapsed_s < _MIN_UPTIME_S[self.failed_takeover_count] else "held_down"

    def _record_failure(self, uptime_s: float) -> None:
        if uptime_s > _STABLE_AFTER_S + 2 * _HOLD_DOWN_S[self.flap_count]:
            self.flap_count = self.failed_takeover_count = 0
        else:
            self.flap_count = min(self.flap_count + 1, len(_HOLD_DOWN_S) - 1)
            count = self.failed_takeover_count + self.has_new_head
            self.failed_takeover_count = min(count, len(_MIN_UPTIME_S) - 1)
        self.has_new_head = False
