"""The checksum of a lease id. A gateway echoes it, so a faulty one cannot invent an id."""

import xxhash

from cellvpp.leases.terms import NO_LEASE_ID, LeaseId
from cellvpp.protocol.gateway_frames import Envelopes, Setpoints, Telemetry


def compute_checksum(frame_type: type[Envelopes | Setpoints], shard: int, lease_id: LeaseId) -> int:
    """Return a value from 1 to 2^31 - 1. Gateways store it, so the function must never change."""
    key = f"{frame_type.__name__} {shard} {lease_id.epoch} {lease_id.sequence}"
    return xxhash.xxh3_64_intdigest(key.encode()) % (2**31 - 1) + 1


def list_false_ids(frame: Telemetry, head_epoch: int) -> list[str]:
    """Return the names of the fields of `frame` whose id no head has issued.

    A gateway that echoes no checksum is trusted, because a missed loss can grant headroom twice.
    But with a right clock, no issued epoch is above `head_epoch`.
    """

    def is_issued(kind: type[Envelopes | Setpoints], lease_id: LeaseId, checksum: int) -> bool:
        if frame.lease_checksum or frame.setpoints_checksum:
            return lease_id == NO_LEASE_ID or checksum == compute_checksum(
                kind, frame.shard, lease_id
            )
        return lease_id.epoch <= head_epoch

    fields = {
        "lease_id": is_issued(Envelopes, frame.lease_id, frame.lease_checksum),
        "setpoints_id": is_issued(Setpoints, frame.setpoints_id, frame.setpoints_checksum),
    }
    return [name for name, is_valid in fields.items() if not is_valid]
