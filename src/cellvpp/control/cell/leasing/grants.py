"""The grants that a shard's cells hold. A new head starts with none (rule 9)."""

import numpy as np

from cellvpp.envelopes.safety.grants import BAND, Grant, add_leased_rows
from cellvpp.leases.holder import accept_leases, create_holders
from cellvpp.leases.horizons import Horizon
from cellvpp.numerics.arrays import BoolArray, Float64Array, Int32Array
from cellvpp.protocol.messages import Grants


class HeldGrants:
    """Each cell's newest grant, with its expiry for the leases of each horizon."""

    def __init__(
        self, default_grants: Int32Array, phase_count: int, boot_id: int, unused_s: Float64Array
    ) -> None:
        """Grants last for the longest extension. Each cell ends its own `unused_s` earlier."""
        cell_count = default_grants.shape[1]
        self._phase_count, self._boot_id, self._unused_s = phase_count, boot_id, unused_s
        unlimited = Grant.create_unlimited(cell_count, phase_count)
        self._grants = self._unlimited_grants = unlimited.to_rows(default_grants[BAND:])
        self.default_grants = default_grants
        self.holders = create_holders(cell_count)
        self.expiry_s: Float64Array = np.full((len(Horizon), cell_count), -np.inf)

    def accept(self, message: Grants) -> bool:
        """Return whether `message` has the newest grant of any cell."""
        is_accepted = accept_leases(
            self.holders,
            message.lease_id.pack(),
            message.present & (message.token.boot_id == self._boot_id),
            message.token.time_s,
            message.duration_s,
        )
        durations_s = np.array([[np.inf], [message.slow_duration_s], [message.duration_s]])
        np.copyto(self.expiry_s, message.token.time_s + durations_s, where=is_accepted)
        self.expiry_s[Horizon.FAST] -= self._unused_s * is_accepted
        self._grants = np.where(is_accepted, message.grants, self._grants)
        self.default_grants = np.where(is_accepted, message.default_grants, self.default_grants)
        return bool(is_accepted.any())

    def is_valid_at(
        self, now_s: float | Float64Array, horizon: Horizon = Horizon.FAST
    ) -> BoolArray:
        is_valid: BoolArray = self.expiry_s[horizon] > now_s
        return is_valid

    def get_grants(self, now_s: float) -> Int32Array:
        """Return the rows of the grants, with the default grant for each that has expired."""
        return np.where(self.is_valid_at(now_s), self._grants, add_leased_rows(self.default_grants))

    def get_planned_grant(self, now_s: float) -> Grant:
        """A cell with no valid grant leases nothing, and plans as if it were alone."""
        rows = np.where(self.is_valid_at(now_s), self._grants, self._unlimited_grants)
        return Grant.from_rows(rows, self._phase_count)
