"""Bounds the caps that polled homes may hold without the head's knowledge.

A silent gateway may be down, so that its homes keep their caps until their leases end. It may also
be only cut off, so that they fetch the last caps that it received, and later none.
"""

from datetime import datetime
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.caps.powers import PolledDevices
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.leases.terms import LeaseClass
from cellvpp.market.offers import split_by_side, sum_spans
from cellvpp.numerics.arrays import BoolArray, Float64Array, Int32Array, Int64Array
from cellvpp.protocol.entries import HomeDigest
from cellvpp.protocol.forecast import compute_leads_s
from cellvpp.protocol.timing import Timing

_EXPIRY_BIN_COUNT: Final = 16


class HeldCaps(NamedTuple):
    """The caps of single homes, or of groups. Shapes are (caps,)."""

    cells: Int64Array
    change_w: Float64Array
    expiry_s: Float64Array  # of their leases


class CapBounds(NamedTuple):
    capped_w: Int64Array  # (cells,) the change if each home holds its largest possible cap
    range_w: Float64Array  # (cells, 2) around the estimate, from the homes of silent gateways
    inherited: HeldCaps  # that the previous head expected of the homes that this one has not seen


class OutageEstimator:
    """`digest` is the previous head's. Arrays are by polled home."""

    def __init__(
        self,
        devices: PolledDevices,
        telemetry: TelemetryStore,
        timing: Timing,
        terms: LeaseClass,
        digest: HomeDigest | None,
    ) -> None:
        self._devices, self._telemetry, self._timing = devices, telemetry, timing
        self._lifetime_s = timing.target_validity_s + terms.lease_s + timing.margins.settle_s
        cell_count, home_count = len(telemetry.home_counts), len(devices.homes)
        self._bin_s = terms.lease_s / _EXPIRY_BIN_COUNT
        self._inherited_w = np.zeros(cell_count, np.int32)
        self._inherited_bins_w = np.zeros((cell_count, _EXPIRY_BIN_COUNT), np.int32)
        if digest and digest.capped_w is not None:
            self._inherited_w = digest.capped_w
        self._started_s = np.inf
        self._contact_s = np.full(home_count, -np.inf)  # of its gateway's newest telemetry
        # The largest change of the caps that were sent since then, and when one was last sent.
        self._sent_w, self._sent_s = np.zeros(home_count, np.int32), np.full(home_count, -np.inf)

    def inherit_held_caps(self, digest: HomeDigest, started_at: datetime) -> None:
        """Advance `held_caps_w` by the whole bins that passed before this head's `started_at`."""
        if digest.held_caps_w is None:
            return
        age_s = (started_at - (digest.held_caps_at or started_at)).total_seconds()
        bin_count = int(max(age_s - self._timing.renewal_s / 2, 0) / self._bin_s)
        remaining_w = digest.held_caps_w[:, bin_count:]
        padding = (0, 0), (0, _EXPIRY_BIN_COUNT - remaining_w.shape[1])
        self._inherited_bins_w = np.pad(remaining_w, padding)

    def find_silent_homes(self) -> BoolArray:
        """Mark the homes whose gateway does not answer."""
        is_silent = np.ones(len(self._telemetry.status), np.bool_)
        for gateway, _ in self._telemetry.list_requests():
            is_silent[gateway.homes] = not gateway.is_responsive
        return is_silent[self._devices.homes]

    def update_bounds(self, changes_w: Int32Array, now_s: float) -> CapBounds:
        """`changes_w`, (3, homes), are those of the previous, the held and the sent caps."""
        telemetry, timing, homes = self._telemetry, self._timing, self._devices.homes
        previous_w, held_w, sent_w = changes_w
        self._record_sent_caps(sent_w, now_s)
        fetched_s, expiry_s = telemetry.fetched_s[homes], telemetry.fetched_expiry_s[homes]
        settled_s, end_s = now_s - timing.margins.settle_s, now_s + compute_leads_s(timing)[-1]
        held_w = held_w * (expiry_s > settled_s)
        contact_s = np.where(np.isfinite(self._contact_s), self._contact_s, now_s)
        due_s = timing.predict_polls_s(fetched_s, contact_s)
        may_have_fetched = due_s < np.minimum(end_s, self._sent_s + timing.target_validity_s)
        unreported_w = self._sent_w * (may_have_fetched & (now_s < self._sent_s + self._lifetime_s))
        largest_w = _select_larger(held_w, previous_w * (fetched_s > settled_s))
        capped_w = sum_spans(_select_larger(largest_w, unreported_w), self._devices.cell_start)
        range_w = np.zeros((len(capped_w), 2))
        is_silent = self.find_silent_homes()
        is_unknown = is_silent & np.isinf(fetched_s)
        inherited = self._list_inherited_caps(is_unknown, settled_s)
        if is_silent.any():
            possible_w = np.stack([held_w * (due_s >= end_s), unreported_w])
            possible_w[1] = np.where(unreported_w != 0, unreported_w, possible_w[0])
            expected_w = np.stack([held_w, held_w * (expiry_s > end_s)])
            up_w = (possible_w.max(axis=0) - expected_w.min(axis=0)).clip(0)
            down_w = (expected_w.max(axis=0) - possible_w.min(axis=0)).clip(0)
            for side, span_w in enumerate((up_w, down_w)):
                range_w[:, side] = sum_spans(span_w * is_silent, self._devices.cell_start)
            inherited_w = self._compute_inherited_w(is_unknown, now_s)
            present_w, remaining_w = (
                np.bincount(inherited.cells, inherited.change_w * is_held, len(capped_w))
                for is_held in (True, inherited.expiry_s > end_s)
            )
            capped_w += inherited_w
            range_w += split_by_side(inherited_w - remaining_w) + split_by_side(-present_w)
        return CapBounds(capped_w, range_w, inherited)

    def bin_held_caps(self, caps: HeldCaps, now_s: float) -> Int32Array | None:
        """Return `HomeDigest.held_caps_w`."""
        bins = ((caps.expiry_s - now_s) / self._bin_s).clip(0, _EXPIRY_BIN_COUNT - 1)
        bins_w = np.zeros((len(self._inherited_w), _EXPIRY_BIN_COUNT), np.int32)
        change_w = (caps.change_w * (caps.expiry_s > now_s)).astype(np.int32)
        np.add.at(bins_w, (caps.cells, bins.astype(np.int64)), change_w)
        return bins_w if bins_w.any() else None

    def _list_inherited_caps(self, is_unknown: BoolArray, settled_s: float) -> HeldCaps:
        """The homes `is_unknown` hold a cell's logged caps in proportion to their ratings."""
        cells, bins = self._inherited_bins_w.nonzero()
        change_w = self._inherited_bins_w[cells, bins].astype(np.float64)
        # The digest is up to one round older than this head.
        expiry_s = self._started_s - self._timing.renewal_s / 2 + (bins + 0.5) * self._bin_s
        if not is_unknown.any():
            return HeldCaps(cells[:0], change_w[:0], expiry_s[:0])
        cell_start = self._devices.cell_start
        up_fractions, down_fractions = (
            sum_spans(rating_w * is_unknown, cell_start) / sum_spans(rating_w, cell_start).clip(1)
            for rating_w in self._devices.ratings_w
        )
        change_w *= np.where(change_w > 0, up_fractions[cells], down_fractions[cells])
        return HeldCaps(cells, change_w * (expiry_s > settled_s), expiry_s)

    def _record_sent_caps(self, sent_w: Int32Array, now_s: float) -> None:
        received_s = np.full(len(self._telemetry.status), -np.inf)
        for gateway, request in self._telemetry.list_requests():
            received_s[gateway.homes] = request.received_s
        received_s = received_s[self._devices.homes]
        self._sent_w = _select_larger(sent_w, self._sent_w * (received_s <= self._contact_s))
        self._sent_s[sent_w != 0] = now_s
        self._contact_s = np.maximum(self._contact_s, received_s)
        self._started_s = min(self._started_s, now_s)

    def _compute_inherited_w(self, is_unknown: BoolArray, now_s: float) -> Int64Array:
        """Return the part of each cell's inherited caps that the homes `is_unknown` can hold."""
        is_unknown = is_unknown & (now_s < self._started_s + self._lifetime_s)
        up_w, down_w = (
            sum_spans(rating_w * is_unknown, self._devices.cell_start)
            for rating_w in self._devices.ratings_w
        )
        return np.asarray(np.clip(self._inherited_w, -down_w, up_w))


def _select_larger(first_w: Int32Array, second_w: Int32Array) -> Int32Array:
    return np.where(np.abs(first_w) >= np.abs(second_w), first_w, second_w)
