"""The grants that a shard's cells hold. A new head starts with none (rule 9)."""

import numpy as np

from cellvpp.arrays import BoolArray, Float64Array, Int32Array
from cellvpp.leases.holder import accept_leases, create_holders
from cellvpp.leases.horizons import Horizon
from cellvpp.leases.terms import LeaseId
from cellvpp.protocol.messages import Grants


class HeldGrants:
    """Each cell's newest grant of each horizon. They arrive together, under one lease id."""

    def __init__(self, default_grants: Int32Array, boot_id: int, unused_s: Float64Array) -> None:
        """A cell plans with `default_grants` until it has a grant, but leases nothing.

        Fast grants last for the longest extension. Each cell ends its own `unused_s` earlier.
        """
        cell_count = default_grants.shape[1]
        self._boot_id = boot_id
        self._unused_s = unused_s
        self._grants = np.stack([default_grants] * len(Horizon))
        self.holders = create_holders(cell_count)
        self.expiry_s: Float64Array = np.full((len(Horizon), cell_count), -np.inf)
        self.newest_id = LeaseId(0, 0)

    def accept(self, message: Grants) -> None:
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
        np.copyto(self._grants, message.grants, where=is_accepted)
        if is_accepted.any():
            self.newest_id = max(self.newest_id, message.lease_id)

    def holds_newest(self) -> BoolArray:
        return np.equal(self.holders.lease_id, self.newest_id.pack())

    def is_valid_at(
        self, now_s: float | Float64Array, horizon: Horizon = Horizon.FAST
    ) -> BoolArray:
        is_valid: BoolArray = self.expiry_s[horizon] > now_s
        return is_valid

    def get_grants(self, now_s: float) -> Int32Array:
        """Return the fast grants, with the default grant in place of each that has expired."""
        default, _, fast = self._grants
        return np.asarray(np.where(self.is_valid_at(now_s), fast, default))

    def nest_grants(self, now_s: float) -> Int32Array:
        """Return, for each horizon, the maximum of the valid grants that last at least as long."""
        is_valid = (self.expiry_s > now_s)[:, None]
        valid = np.where(is_valid, self._grants, self._grants[Horizon.DEFAULT])
        nested: Int32Array = np.maximum.accumulate(valid)
        return nested
