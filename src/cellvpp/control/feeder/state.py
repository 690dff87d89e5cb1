"""The replicated state of a shard's feeders: the grant ledger, derates and unreachable cells."""

from typing import Final

import numpy as np

from cellvpp.codec import ENCODER, create_decoder
from cellvpp.control.model_change.state import (
    apply_model_entry,
    find_old_positions,
    remap_array,
)
from cellvpp.envelopes.safety.grants import LEASED_ROW_COUNT, add_leased_rows
from cellvpp.leases.image import (
    LedgerImage,
    apply_change,
    create_empty_image,
    decode_image,
    encode_image,
)
from cellvpp.model.topology import Shard
from cellvpp.numerics.arrays import GRANT_ROW_COUNT, Float32Array, Int64Array
from cellvpp.protocol.entries import (
    ActivateModel,
    ChildEvidence,
    Derate,
    FeederEntry,
    FeederSnapshot,
    LeaseRound,
    ModelEntry,
    ModelState,
    UnreachableCells,
)

_ENTRY_DECODER: Final = create_decoder(FeederEntry)
_SNAPSHOT_DECODER: Final = create_decoder(FeederSnapshot)


def widen_image(image: LedgerImage) -> LedgerImage:
    """Return `image` with all rows of a leased grant. Versions up to 0.3.0 logged only four.

    The added rows start empty. That is safe, because a cell reports its residual before any round.
    """
    if len(image.limits) == LEASED_ROW_COUNT:
        return image
    arrays = {name: rows for name, rows in image._asdict().items() if rows is not None}
    return LedgerImage(**{name: add_leased_rows(rows) for name, rows in arrays.items()})


class FeederState:
    """What every replica of a feeder group holds."""

    def __init__(self, shard: Shard) -> None:
        self.model = ModelState()
        self.ledger = create_empty_image((GRANT_ROW_COUNT, len(shard.cells)))
        self.rating_factor: Float32Array = np.ones(len(shard.feeders), np.float32)
        self.rating_version: Int64Array = np.zeros(len(shard.feeders), np.int64)
        self.cells: ChildEvidence | None = None
        self.baselines_w: Int64Array | None = (
            None  # logged by 0.5.0 or earlier; `cells` replaces it
        )

    def apply(self, data: bytes) -> None:
        match _ENTRY_DECODER.decode(data):
            case LeaseRound(change, grant_row_count=row_count):
                if row_count != len(self.ledger.limits):
                    self.ledger = widen_image(self.ledger)
                self.ledger = apply_change(self.ledger, change)
            case Derate(feeder, factor, old, new) if old == self.rating_version[feeder]:
                self.rating_factor[feeder] = factor
                self.rating_version[feeder] = new or old + 1
            case ChildEvidence() as cells:
                self.cells, self.baselines_w = cells, None
            case UnreachableCells(baselines_w=baselines_w) if baselines_w is not None:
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
            baselines_w=self.baselines_w,
            cells=self.cells,
            model=self.model,
            cell_count=self.ledger.limits.shape[1],
            grant_row_count=len(self.ledger.limits),
        )
        return [ENCODER.encode(snapshot)]

    def restore_snapshot(self, parts: list[bytes]) -> None:
        snapshot: FeederSnapshot = _SNAPSHOT_DECODER.decode(parts[0])
        shape = snapshot.grant_row_count, snapshot.cell_count or self.ledger.limits.shape[1]
        self.model, self.ledger = snapshot.model, decode_image(snapshot.ledger, shape)
        self.rating_factor, self.rating_version = snapshot.rating_factor, snapshot.rating_version
        self.cells, self.baselines_w = snapshot.cells, snapshot.baselines_w

    def _remap_arrays(self, entry: ActivateModel) -> None:
        old, new = entry.old_ids, entry.ids
        feeders = find_old_positions(old.feeders, new.feeders)
        self.ledger = decode_image(entry.grant_ledger, (entry.grant_row_count, len(new.cells)))
        self.rating_factor = remap_array(self.rating_factor, feeders, fill=1)
        self.rating_version = remap_array(self.rating_version, feeders)
        if self.baselines_w is not None:
            self.baselines_w = remap_array(
                self.baselines_w, find_old_positions(old.cells, new.cells)
            )
