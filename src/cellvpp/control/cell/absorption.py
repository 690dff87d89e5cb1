"""The reactive power that each cell's homes absorb per exported watt, and how that ratio changes.

    steady -> announced -> widened -> sent -> steady

A higher ratio is first announced to the feeder, until no valid grant can be older. The cell's model
then covers the old and the new ratio. The new one is sent once the live envelopes fit both, and the
model narrows to it once no home can still follow the old one.
"""

from typing import Final

import numpy as np

from cellvpp.arrays import BoolArray, Int32Array, Selection
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.leases.horizons import Horizon
from cellvpp.leases.ledger import Round
from cellvpp.protocol.timing import Timing

# Near tan(30 degrees), where absorption starts to raise another phase through the neutral.
MAX_VAR_PER_KW: Final = 600
LOGGED_ROW_COUNT: Final = 3

_UNSENT_ID: Final = np.iinfo(np.int64).max


class AbsorptionLedger:
    """Ratios are in var per kW, of shape (cells,)."""

    def __init__(
        self, telemetry: TelemetryStore, timing: Timing, logged: Int32Array | None
    ) -> None:
        """`logged` has the rows of `summarise_ratios` from the previous head's last round."""
        cell_count = len(telemetry.home_counts)
        self._telemetry, self._timing = telemetry, timing
        rows = np.zeros((LOGGED_ROW_COUNT, cell_count), np.int32) if logged is None else logged
        self._least, self._most, self._sent = rows.copy()
        self.target: Int32Array = self._sent.copy()  # the planner changes it in place
        self.is_chosen = np.full(cell_count, logged is not None)  # likewise
        self.is_capable: BoolArray = np.zeros(cell_count, np.bool_)
        # A new cluster announces the highest ratio from the start, so its first choice is prompt.
        self._announced = np.where(self.is_chosen, self._most, np.int32(MAX_VAR_PER_KW))
        self._raised_s = np.full(cell_count, -np.inf)  # when `_announced` last rose
        self._first_id = np.full(cell_count, _UNSENT_ID)  # of this head's rounds with `_sent`
        self._old_expiry_s = np.full(cell_count, np.inf)  # of all leases before that round

    def update_ranges(
        self, is_above_default: BoolArray, is_capable: BoolArray, now_s: float
    ) -> None:
        """`is_above_default` marks homes, and `is_capable` the cells whose exporters all absorb."""
        telemetry = self._telemetry
        is_old = telemetry.settled_id < self._first_id.repeat(telemetry.home_counts)
        is_steady = telemetry.count_homes(is_old & is_above_default) == 0
        is_steady |= self._old_expiry_s <= now_s
        for bound in (self._least, self._most):
            np.copyto(bound, self._sent, where=is_steady)
        self.is_capable = is_capable
        self.target *= is_capable
        announced = np.maximum(self._most, self.target)
        np.copyto(announced, self._announced, where=is_capable & ~self.is_chosen)
        self._raised_s[announced > self._announced] = now_s
        self._announced = announced
        delay_s = self._timing.renewal_s + self._timing.longest_grant_lease_s
        is_granted = (self.target <= self._most) | (self._raised_s + delay_s <= now_s)
        next_ratio = np.where(is_granted, self.target, self._sent)
        np.minimum(self._least, next_ratio, out=self._least)
        np.maximum(self._most, next_ratio, out=self._most)

    def select_ratios(self, lease_round: Round, now_s: float) -> None:
        """Set each cell's ratio in a round that was checked against the present ranges."""
        is_covered = (self._least <= self.target) & (self.target <= self._most)
        is_changed = lease_round.fits[Horizon.FAST] & is_covered & (self.target != self._sent)
        np.copyto(self._sent, self.target, where=is_changed)
        is_changed |= self._first_id == _UNSENT_ID
        self._first_id[is_changed] = lease_round.lease_id.pack()
        self._old_expiry_s[is_changed] = now_s + self._timing.compute_lifetime_s(
            self._timing.direct
        )

    def list_sent_ratios(self, homes: Selection) -> Int32Array | None:
        """Return `Envelopes.absorbed_var_per_kw` of the newest round."""
        return self._sent.repeat(self._telemetry.home_counts)[homes] if self._sent.any() else None

    def list_home_ranges(self) -> Int32Array:
        """Return `ConnectionReadings.absorbed_var_per_kw`."""
        rows = np.stack([self._least, self._most, self._announced])
        return rows.repeat(self._telemetry.home_counts, axis=1)

    def summarise_ratios(self) -> Int32Array:
        return np.stack([self._least, self._most, self._sent])
