"""Rules 2 and 3 of the gateway protocol, for one home's envelope or setpoints."""

import math
from dataclasses import dataclass
from typing import Generic, TypeVar

from cellvpp.leases.terms import NO_LEASE_ID, LeaseId
from cellvpp.protocol.gateway_frames import Envelopes, Setpoints

ValueT = TypeVar("ValueT")


@dataclass
class HeldLease(Generic[ValueT]):
    """The newest lease that a home has accepted."""

    value: ValueT
    id: LeaseId = NO_LEASE_ID
    revision: int = 0
    shard: int | None = None
    model_version: int = 0
    expiry_s: float = -math.inf

    def accept_newer(self, frame: Envelopes | Setpoints, duration_s: float, value: ValueT) -> bool:
        revision = frame.revision if isinstance(frame, Setpoints) else 0
        if frame.shard == self.shard:
            is_newer = (frame.lease_id, revision) > (self.id, self.revision)
        else:
            is_newer = frame.model_version > self.model_version
        if is_newer:
            self.value, self.id, self.revision = value, frame.lease_id, revision
            self.shard, self.model_version = frame.shard, frame.model_version
            self.expiry_s = frame.token.time_s + duration_s
        return is_newer
