"""Bounds on the numbers that any earlier cluster with the same id can have used.

That includes a cluster that was restored from another backup, which this one knows nothing about.
Only the clock is common to both, so each counter has a minimum that rises with it at a rate that no
cluster sustains. A later restore then starts above an earlier one, whichever backups they read.
"""

import math
from datetime import UTC, datetime
from typing import Final, NamedTuple

import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.ids import AXES
from cellvpp.model.index import ModelIndex, NextIds
from cellvpp.model.topology import DISPATCHER_GROUP

# Moving the origin forward, or lowering a rate, would repeat the numbers of earlier restores.
_ORIGIN: Final = datetime(2025, 1, 1, tzinfo=UTC)
_MAX_EPOCHS_PER_S: Final = 0.1  # also of model versions, since each activation starts an epoch
_MAX_SEQUENCES_PER_S: Final = 100_000  # each `recover` or restore skips a further million
_MAX_IDS_PER_S: Final = 1  # ids have 31 bits


class CounterBounds(NamedTuple):
    """Each method takes a counter's value in the backup of `created_at`."""

    created_at: datetime
    now: datetime

    def compute_sequence(self, sequence: int) -> int:
        return self._advance_counter(sequence, _MAX_SEQUENCES_PER_S)

    def compute_model_version(self, version: int) -> int:
        return self._advance_counter(version, _MAX_EPOCHS_PER_S)

    def compute_epoch(self, group: int, epoch: int) -> int:
        """No home holds the dispatcher's epoch, and JSON numbers include it, so it stays small."""
        if group == DISPATCHER_GROUP:
            return _add_elapsed_count(epoch, _MAX_EPOCHS_PER_S, self.now, self.created_at)
        return self._advance_counter(epoch, _MAX_EPOCHS_PER_S)

    def compute_next_ids(self, index: ModelIndex) -> NextIds:
        """One model change can add many elements at once, so this allows for twice as many."""
        next_ids = [
            self._advance_counter(next_id + len(getattr(index.ids, axis)), _MAX_IDS_PER_S)
            for axis, next_id in zip(AXES, index.next_ids, strict=True)
        ]
        if max(next_ids) > np.iinfo(np.int32).max:
            raise InputError(
                f"the backup is from {self.created_at} and this machine's clock says {self.now}, "
                "which leaves no ids for new homes"
            )
        return NextIds(*next_ids)

    def _advance_counter(self, value: int, rate_per_s: float) -> int:
        return max(
            _add_elapsed_count(value, rate_per_s, self.now, self.created_at),
            _add_elapsed_count(0, rate_per_s, self.now, _ORIGIN),
        )


def compute_sequence_bound(now: datetime) -> int:
    """Return the lowest sequence at which a restore at `now` can start."""
    return _add_elapsed_count(0, _MAX_SEQUENCES_PER_S, now, _ORIGIN)


def compute_version_bound(now: datetime) -> int:
    """Return the lowest model version that a restore at `now` can choose."""
    return _add_elapsed_count(0, _MAX_EPOCHS_PER_S, now, _ORIGIN)


def _add_elapsed_count(value: int, rate_per_s: float, now: datetime, since: datetime) -> int:
    return value + math.ceil(rate_per_s * (now - since).total_seconds()) + 1
