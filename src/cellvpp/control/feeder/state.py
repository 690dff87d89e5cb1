"""The replicated state of a shard's feeders: the grant ledger, derates and unreachable cells."""

from typing import Final

import numpy as np

from cellvpp.arrays import GRANT_ROW_COUNT, Float32Array, Int32Array, Int64Array
from cellvpp.codec import ENCODER, create_decoder
from cellvpp.control.model_change.state import (
    apply_model_entry,
    find_old_positions,
    remap_array,
    remap_unreachable,
)
from cellvpp.leases.image import apply_change, create_empty_image, decode_image, encode_image
from cellvpp.model.topology import Shard
from cellvpp.protocol.conditions import apply_conditions
from cellvpp.protocol.entries import (
    ActivateModel,
    Derate,
    FeederEntry,
    FeederSnapshot,
    LeaseRound,
    ModelEntry,
    ModelState,
    UnreachableCells,
    UnreachableChildren,
)

_ENTRY_DECODER: Final = create_decoder(FeederEntry)
_SNAPSHOT_DECODER: Final = create_decoder(FeederSnapshot)


class FeederState:
    """What every replica of a feeder group holds."""

    def __init__(self, shard: Shard) -> None:
        self.model = ModelState()
        self.conditions: Int32Array | None = None  # that the newest round assumed
        self.ledger = create_empty_image((GRANT_ROW_COUNT, len(shard.cells)))
        self.rating_factor: Float32Array = np.ones(len(shard.feeders), np.float32)
        self.rating_version: Int64Array = np.zeros(len(shard.feeders), np.int64)
        self.unreachable_cells: UnreachableChildren | None = None
        self.baselines_w: Int64Array | None = None

    def apply(self, data: bytes) -> None:
        match _ENTRY_DECODER.decode(data):
            case LeaseRound(change, conditions):
                self.conditions = apply_conditions(self.conditions, conditions)
                self.ledger = apply_change(self.ledger, change)
            case Derate(feeder, factor, version) if version == self.rating_version[feeder]:
                self.rating_factor[feeder] = factor
                self.rating_version[feeder] += 1
            case UnreachableCells(cells, baselines_w):
                self.unreachable_cells = cells
                if baselines_w is not None:
                    self.baselines_w = baselines_w
            case entry if isinstance(entry, ModelEntry):
                self.model = apply_model_entry(self.model, entry)
                if isinstance(entry, ActivateModel):
                    self._remap_arrays(entry)

    def create_snapshot(self) -> list[bytes]:
        ledger = encode_image(self.ledger)
        snapshot = FeederSnapshot(
            ledger,
            self.rating_factor,
            self.rating_version,
            self.unreachable_cells,
            self.baselines_w,
            model=self.model,
            cell_count=self.ledger.limits.shape[1],
            conditions=self.conditions,
        )
        return [ENCODER.encode(snapshot)]

    def restore_snapshot(self, parts: list[bytes]) -> None:
        snapshot: FeederSnapshot = _SNAPSHOT_DECODER.decode(parts[0])
        self.conditions = snapshot.conditions
        shape = GRANT_ROW_COUNT, snapshot.cell_count or self.ledger.limits.shape[1]
        self.model, self.ledger = snapshot.model, decode_image(snapshot.ledger, shape)
        self.rating_factor, self.rating_version = snapshot.rating_factor, snapshot.rating_version
        self.unreachable_cells, self.baselines_w = snapshot.unreachable_cells, snapshot.baselines_w

    def _remap_arrays(self, entry: ActivateModel) -> None:
        self.conditions = None
        old, new = entry.old_ids, entry.ids
        feeders = find_old_positions(old.feeders, new.feeders)
        self.ledger = decode_image(entry.grant_ledger, (GRANT_ROW_COUNT, len(new.cells)))
        self.rating_factor = remap_array(self.rating_factor, feeders, fill=1)
        self.rating_version = remap_array(self.rating_version, feeders)
        self.unreachable_cells = remap_unreachable(self.unreachable_cells, old.cells, new.cells)
        if self.baselines_w is not None:
            self.baselines_w = remap_array(
                self.baselines_w, find_old_positions(old.cells, new.cells)
            )
