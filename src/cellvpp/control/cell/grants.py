"""The grants that a shard's cells hold. A new head starts with none (rule 9)."""

import numpy as np

from cellvpp.arrays import BoolArray, Int32Array
from cellvpp.leases.holder import accept_leases, create_holders
from cellvpp.leases.terms import LeaseId
from cellvpp.protocol.messages import Grants


class HeldGrants:
    """Each cell's newest grant."""

    def __init__(self, default_grants: Int32Array, boot_id: int) -> None:
        self._default_grants = default_grants
        self._boot_id = boot_id
        self._grants = default_grants.copy()
        self.holders = create_holders(default_grants.shape[1])
        self.newest_id = LeaseId(0, 0)

    def accept(self, message: Grants) -> None:
        is_accepted = accept_leases(
            self.holders,
            message.lease_id.pack(),
            message.present & (message.token.boot_id == self._boot_id),
            message.token.time_s,
            message.duration_s,
        )
        np.copyto(self._grants, message.grants, where=is_accepted)
        if is_accepted.any():
            self.newest_id = max(self.newest_id, message.lease_id)

    def check_validity(self, now_s: float) -> BoolArray:
        return self.holders.expiry_s > now_s

    def get_grants(self, now_s: float) -> Int32Array:
        """Return the grants, with the default grant in place of each that has expired."""
        return np.where(self.check_validity(now_s), self._grants, self._default_grants)
