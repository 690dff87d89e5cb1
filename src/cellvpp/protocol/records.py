"""What a node publishes for the audit."""

import msgspec

from cellvpp.arrays import Float32Array, Int64Array
from cellvpp.leases.terms import LeaseId


class HeadroomRecord(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """The headroom of a shard's feeders, from one committed round of grants until the next."""

    first_feeder: int
    lease_id: LeaseId
    headroom_w: Int64Array  # (2, feeders)
    rating_factor: Float32Array  # (feeders,)
    model_version: int = 1
