"""The simulated homes' non-volatile memory: their default limits outlast a fleet process."""

import io
from pathlib import Path

import numpy as np

from cellvpp.deployment.files import write_file_atomically
from cellvpp.grid.ids import ABSENT
from cellvpp.model.topology import Shard
from cellvpp.numerics.arrays import Int32Array


class StoredDefaults:
    """One file per shard, whose rows are the home ids and their export and import defaults."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._saved: dict[int, tuple[Shard, Int32Array]] = {}

    def restore_defaults(self, shard: Shard, default_w: Int32Array) -> None:
        """Overwrite the model's `default_w`, of shape (2, homes), for each home that was saved."""
        if (path := self._get_path(shard)).exists():
            rows = np.load(path)
            positions = shard.homes.find_positions(rows[0])
            default_w[:, positions[positions != ABSENT]] = rows[1:, positions != ABSENT]

    def save_defaults(self, shard: Shard, default_w: Int32Array) -> None:
        """Call this before sending telemetry, which may acknowledge a new default."""
        saved = self._saved.get(shard.id)
        if not (saved and saved[0] is shard):
            np.save(content := io.BytesIO(), np.vstack([np.asarray(shard.homes), default_w]))
            write_file_atomically(self._get_path(shard), content.getvalue())
            self._saved[shard.id] = shard, default_w.copy()
        elif not np.array_equal(saved[1], default_w):
            # Homes are independent, so an interrupted update in place leaves a valid state.
            rows = np.load(self._get_path(shard), mmap_mode="r+")
            is_changed = saved[1] != default_w
            rows[1:][is_changed] = saved[1][is_changed] = default_w[is_changed]
            rows.flush()

    def _get_path(self, shard: Shard) -> Path:
        return self._directory / f"shard-{shard.id}.npy"
