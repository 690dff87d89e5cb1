"""What a node publishes for the audit."""

import msgspec

from cellvpp.leases.terms import LeaseId
from cellvpp.numerics.arrays import Float32Array, Int64Array


class HeadroomRecord(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """The headroom of a shard's feeders, from one committed round of grants until the next."""

    first_feeder: int
    lease_id: LeaseId
    headroom_w: Int64Array  # (2, feeders) the budgets of all live grants
    rating_factor: Float32Array  # (feeders,)
    model_version: int = 1
    # The budgets that fit this round's conditions and ratings. The rest of `headroom_w` is excess.
    computed_w: Int64Array | None = None
    # The part of `computed_w` for old defaults of the cells that the round did not reach.
    old_default_w: Int64Array | None = None

    @property
    def has_excess(self) -> bool:
        return bool((self.headroom_w > self.get_computed_w()).any())

    def get_computed_w(self) -> Int64Array:
        return self.headroom_w if self.computed_w is None else self.computed_w
