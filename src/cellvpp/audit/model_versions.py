"""Puts one shard's per-feeder records of all model versions on a common axis of feeders."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cellvpp.audit.records import FeederRatings, HeldEnvelopes, ModelSwitch
from cellvpp.audit.run_records import RunRecords
from cellvpp.model.topology import Shard


class ShardVersions:
    """The versions that the true network of a shard has had."""

    def __init__(self, records: RunRecords, shard: Shard) -> None:
        version = records.topology.index.version
        self.feeder_ids = {version: np.asarray(shard.feeders)}
        # Each with its time and its version, oldest first:
        self.ratings: list[tuple[float, int, FeederRatings]] = []
        self.held: list[tuple[float, int, HeldEnvelopes]] = []
        shard_records = (item for item in records.field if item[1].shard == shard.id)
        for time_s, record in sorted(shard_records, key=lambda item: item[0]):
            if isinstance(record, ModelSwitch):
                version = record.model_version
                self.feeder_ids[version] = record.feeder_ids
            elif isinstance(record, FeederRatings):
                self.ratings.append((time_s, version, record))
            elif isinstance(record, HeldEnvelopes):
                self.held.append((time_s, version, record))
        self.all_feeder_ids = np.unique(np.concatenate(list(self.feeder_ids.values())))

    def expand_values(self, version: int, values: NDArray[Any]) -> NDArray[np.float64]:
        """Return shape (2, all feeders), with zero for the feeders that `version` lacks."""
        expanded = np.zeros((2, len(self.all_feeder_ids)))
        expanded[:, self.all_feeder_ids.searchsorted(self.feeder_ids[version])] = values
        return expanded
