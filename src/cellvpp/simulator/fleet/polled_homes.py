"""Homes that contact their gateway only once in each poll interval."""

from typing import Final

import numpy as np

from cellvpp.numerics.arrays import (
    UNKNOWN,
    BoolArray,
    Int32Array,
    Int64Array,
)
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.simulator.fleet.block_terms import HeldBlockTerms

_MAX_FETCH_AGE_S: Final = 86_400
_TERMS: Final = ("export_limit_w", "import_limit_w")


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
        self._terms_w = np.full((len(_TERMS), len(self.indices)), UNKNOWN, np.int32)
        self.fetched_s, self._expiry_s = np.full((2, len(self.indices)), -np.inf)
        self._missed_poll_counts = np.zeros(len(self.indices), np.int32)
        self.blocks = HeldBlockTerms(self.indices)

    def pop_due_homes(self, is_own: BoolArray, now_s: float) -> BoolArray:
        """Mark those of one gateway's homes whose time to poll has come."""
        is_due = (self._due_s <= now_s) & is_own[self.indices]
        next_s = now_s + self.interval_s - (now_s - self._phase_s) % self.interval_s
        np.copyto(self._due_s, next_s, where=is_due & self._was_ever_leased)
        is_polling = np.zeros_like(is_own)
        is_polling[self.indices] = is_due
        return is_polling

    def record_leases(
        self, frame: Envelopes, is_accepted: BoolArray, home_start: Int32Array
    ) -> None:
        is_new = is_accepted[self.indices]
        self._was_ever_leased |= is_new
        self._missed_poll_counts[is_new] = 0
        homes = self.indices[is_new]
        for row, name in enumerate(_TERMS):
            values_w = getattr(frame, name)
            self._terms_w[row, is_new] = UNKNOWN if values_w is None else values_w[homes]
        duration_s = frame.duration_s[home_start.searchsorted(homes, side="right") - 1]
        self._expiry_s[is_new] = frame.token.time_s + duration_s.astype(np.float64)
        self.blocks.record_terms(frame, is_new)

    def record_missed_polls(self, is_due: BoolArray, is_served: BoolArray) -> BoolArray:
        """Return the homes whose report ends. Like the CSIP-AUS gateway, tolerate one miss."""
        self._missed_poll_counts += (is_due & ~is_served)[self.indices]
        return is_served | (is_due & self.find_unserved_homes())

    def find_unserved_homes(self) -> BoolArray:
        """Mark the homes that were offline at two polls since their last lease."""
        is_unserved = np.zeros_like(self.is_polled)
        is_unserved[self.indices] = self._missed_poll_counts >= 2
        return is_unserved

    def record_fetches(self, is_served: BoolArray, now_s: float) -> None:
        """Call this after the served homes have been offered their lease."""
        has_fetched = is_served[self.indices] & self._was_ever_leased
        self.fetched_s[has_fetched] = now_s

    def find_lapsed_homes(self, now_s: float) -> Int64Array:
        """A gateway knows when each lease that it has served ends."""
        return self.indices.compress(self._expiry_s <= now_s)

    def report_fetches(self, now_s: float) -> dict[str, Int32Array]:
        """Return the fields of `Telemetry` that describe each home's last fetch."""
        values = np.full((2 + len(_TERMS), len(self.is_polled)), UNKNOWN, np.int32)
        known = np.flatnonzero(self.fetched_s > now_s - _MAX_FETCH_AGE_S)
        fetched_s, homes = self.fetched_s[known], self.indices[known]
        values[0, homes] = 1000 * (now_s - fetched_s)
        values[1, homes] = 1000 * (self._expiry_s[known] - fetched_s).clip(0)
        values[2:, homes] = self._terms_w[:, known]
        fields = dict(zip(("fetch_age_ms", "fetched_duration_ms", *_TERMS), values, strict=True))
        return fields | self.blocks.report_terms(now_s, len(self.is_polled))
