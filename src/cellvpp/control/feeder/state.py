"""The replicated state of a shard's feeders: the grant ledger, derates and unreachable cells."""

from typing import Final

import numpy as np

from cellvpp.arrays import GRANT_ROW_COUNT, Float32Array, Int64Array
from cellvpp.codec import ENCODER, create_decoder
from cellvpp.leases.image import apply_change, create_empty_image, decode_image, encode_image
from cellvpp.model.topology import Shard
from cellvpp.protocol.entries import (
    Derate,
    FeederEntry,
    FeederSnapshot,
    LeaseRound,
    UnreachableCells,
    UnreachableChildren,
)

_ENTRY_DECODER: Final = create_decoder(FeederEntry)
_SNAPSHOT_DECODER: Final = create_decoder(FeederSnapshot)


class FeederState:
    """What every replica of a feeder group holds."""

    def __init__(self, shard: Shard) -> None:
        self.ledger = create_empty_image((GRANT_ROW_COUNT, len(shard.cells)))
        self.rating_factor: Float32Array = np.ones(len(shard.feeders), np.float32)
        self.rating_version: Int64Array = np.zeros(len(shard.feeders), np.int64)
        self.unreachable_cells: UnreachableChildren | None = None
        self.baselines_w: Int64Array | None = None

    def apply(self, data: bytes) -> None:
        match _ENTRY_DECODER.decode(data):
            case LeaseRound(change):
                self.ledger = apply_change(self.ledger, change)
            case Derate(feeder, factor, version) if version == self.rating_version[feeder]:
                self.rating_factor[feeder] = factor
                self.rating_version[feeder] += 1
            case UnreachableCells(cells, baselines_w):
                self.unreachable_cells = cells
                if baselines_w is not None:
                    self.baselines_w = baselines_w

    def create_snapshot(self) -> list[bytes]:
        ledger = encode_image(self.ledger)
        snapshot = FeederSnapshot(
            ledger,
            self.rating_factor,
            self.rating_version,
            self.unreachable_cells,
            self.baselines_w,
        )
        return [ENCODER.encode(snapshot)]

    def restore_snapshot(self, parts: list[bytes]) -> None:
        snapshot: FeederSnapshot = _SNAPSHOT_DECODER.decode(parts[0])
        self.ledger = decode_image(snapshot.ledger, self.ledger.limits.shape)
        self.rating_factor, self.rating_version = snapshot.rating_factor, snapshot.rating_version
        self.unreachable_cells, self.baselines_w = snapshot.unreachable_cells, snapshot.baselines_w
