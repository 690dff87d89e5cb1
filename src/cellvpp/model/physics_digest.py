"""Digests that tell which feeders have the same physics in two model versions."""

import hashlib
from itertools import pairwise
from typing import Final

import msgspec
import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.equipment import EQUIPMENT_RECORDS
from cellvpp.grid.model import Grid
from cellvpp.grid.selection import select_feeders
from cellvpp.grid.substations import find_source_start
from cellvpp.model.index import Shard
from cellvpp.numerics.arrays import BoolArray

_DIGEST_LENGTH: Final = 32


def compute_physics_digests(grid: Grid, planning: Planning) -> tuple[str, ...]:
    """Hash all that decides whether limits are safe on each feeder: not its register or names."""
    settings = msgspec.json.encode(msgspec.structs.replace(planning, policy=Planning().policy))
    digests = []
    for start, stop in pairwise(find_source_start(grid).tolist()):
        feeder, digest = select_feeders(grid, range(start, stop)), hashlib.sha256(settings)
        arrays = [*map(np.asarray, feeder.ids), feeder.source_voltage_pu]
        for field in ("mv", "lv", *EQUIPMENT_RECORDS):
            arrays += getattr(feeder, field)
        for index, array in enumerate(arrays):
            if array.any():  # an empty array stands for zeros
                digest.update(f"{index}{array.shape}".encode() + array.tobytes())
        digests += [digest.hexdigest()[:_DIGEST_LENGTH]] * (stop - start)
    return tuple(digests)


def mark_unchanged_feeders(old: Shard, new: Shard) -> BoolArray:
    """Mark the feeders of `new` that `old` has with the same cells, homes, network and planning."""
    return np.isin(new.physics_digests, old.physics_digests)
