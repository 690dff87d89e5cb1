"""Homes that contact their gateway only once in each poll interval."""

from typing import Final

import numpy as np

from cellvpp.numerics.arrays import (
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import kernel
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
        columns = np.flatnonzero(self._due_s <= now_s)
        columns = columns[is_own[self.indices[columns]]]
        leased = columns[self._was_ever_leased[columns]]
        elapsed_s = (now_s - self._phase_s[leased]) % self.interval_s
        self._due_s[leased] = now_s + self.interval_s - elapsed_s
        return self._mark_homes(columns)

    def record_leases(
        self, frame: Envelopes, is_accepted: BoolArray, home_start: Int32Array
    ) -> None:
        columns = self._find_columns(is_accepted)
        self.blocks.record_terms(frame, columns)
        if not len(homes := self.indices[columns]):
            return
        self._was_ever_leased[columns], self._missed_poll_counts[columns] = True, 0
        for row, name in enumerate(_TERMS):
            values_w = getattr(frame, name)
            self._terms_w[row, columns] = UNKNOWN if values_w is None else values_w[homes]
        duration_s = frame.duration_s[home_start.searchsorted(homes, side="right") - 1]
        self._expiry_s[columns] = frame.token.time_s + duration_s.astype(np.float64)

    def record_missed_polls(self, is_due: BoolArray, is_served: BoolArray) -> BoolArray:
        """Return the homes whose report ends. Like the CSIP-AUS gateway, tolerate one miss."""
        self._missed_poll_counts[self._find_columns(is_due & ~is_served)] += 1
        return is_served | (is_due & self.find_unserved_homes())

    def find_unserved_homes(self) -> BoolArray:
        """Mark the homes that were offline at two polls since their last lease."""
        return self._mark_homes(np.flatnonzero(self._missed_poll_counts >= 2))

    def record_fetches(self, is_served: BoolArray, now_s: float) -> None:
        """Call this after the served homes have been offered their lease."""
        columns = self._find_columns(is_served)
        self.fetched_s[columns[self._was_ever_leased[columns]]] = now_s

    def find_lapsed_homes(self, now_s: float) -> Int64Array:
        """A gateway knows when each lease that it has served ends."""
        return self.indices.compress(self._expiry_s <= now_s)

    def report_fetches(self, now_s: float) -> dict[str, Int32Array]:
        """Return the fields of `Telemetry` that describe each home's last fetch."""
        values = np.full((2 + len(_TERMS), len(self.is_polled)), UNKNOWN, np.int32)
        _report_fetches(
            self.indices, (self.fetched_s, self._expiry_s), self._terms_w, now_s, values
        )
        fields = dict(zip(("fetch_age_ms", "fetched_duration_ms", *_TERMS), values, strict=True))
        return fields | self.blocks.report_terms(now_s, len(self.is_polled))

    def _find_columns(self, is_marked: BoolArray) -> Int64Array:
        """Return the positions in `indices` of the marked homes that are polled."""
        return self.indices.searchsorted((is_marked & self.is_polled).nonzero()[0])

    def _mark_homes(self, columns: Int64Array) -> BoolArray:
        is_marked = np.zeros(len(self.is_polled), np.bool_)
        is_marked[self.indices[columns]] = True
        return is_marked


@kernel
def _report_fetches(
    homes: Int64Array,
    times_s: tuple[Float64Array, Float64Array],
    terms_w: Int32Array,
    now_s: float,
    values: Int32Array,
) -> None:
    """Set the age, the duration and the terms of each fetch. `times_s` has its time and expiry."""
    for column in range(len(homes)):
        home, fetched_s = np.uint64(homes[column]), times_s[0][column]
        if fetched_s > now_s - _MAX_FETCH_AGE_S:
            values[0, home] = 1000 * (now_s - fetched_s)
            values[1, home] = 1000 * max(times_s[1][column] - fetched_s, 0.0)
            values[2, home], values[3, home] = terms_w[0, column], terms_w[1, column]
