"""The replicated state of a shard's cells: the envelope ledger and the dispatch log."""

from collections import deque
from typing import Final

from cellvpp.codec import ENCODER, create_decoder
from cellvpp.errors import SafetyError
from cellvpp.leases.image import apply_change, create_empty_image, decode_image, encode_image
from cellvpp.model.topology import Shard
from cellvpp.protocol.entries import (
    HISTORY_LENGTH,
    AcceptedShares,
    CellEntry,
    CellSnapshot,
    HomeDigest,
    LeaseRound,
)

_ENTRY_DECODER: Final = create_decoder(CellEntry)
_SNAPSHOT_DECODER: Final = create_decoder(CellSnapshot)


class CellState:
    """What every replica of a cell group holds."""

    def __init__(self, shard: Shard) -> None:
        self.ledger = create_empty_image((2, len(shard.homes)))
        self.shares: AcceptedShares | None = None  # the newest
        self.digest: HomeDigest | None = None
        self.history: deque[tuple[int, int]] = deque(maxlen=HISTORY_LENGTH)

    @property
    def last_sequence(self) -> int:
        return self.shares.sequence if self.shares else 0

    def apply(self, data: bytes) -> None:
        match _ENTRY_DECODER.decode(data):
            case LeaseRound(change):
                self.ledger = apply_change(self.ledger, change)
            case HomeDigest() as digest:
                self.digest = digest
            case AcceptedShares(sequence) as shares:
                if sequence <= self.last_sequence:
                    raise SafetyError(f"dispatch {sequence} logged after {self.last_sequence}")
                self.shares = shares
                self.history.append((sequence, int(shares.share_w.sum())))

    def create_snapshot(self) -> list[bytes]:
        snapshot = CellSnapshot(
            encode_image(self.ledger), self.shares, list(self.history), digest=self.digest
        )
        return [ENCODER.encode(snapshot)]

    def restore_snapshot(self, parts: list[bytes]) -> None:
        snapshot: CellSnapshot = _SNAPSHOT_DECODER.decode(parts[0])
        self.ledger = decode_image(snapshot.ledger, self.ledger.limits.shape)
        self.shares, self.digest = snapshot.shares, snapshot.digest
        self.history = deque(snapshot.history, maxlen=HISTORY_LENGTH)
