"""Digests that tell which feeders have the same physics in two model versions.

Invariant: a digest covers every field of `Grid` and `Planning` that is not listed as exempt.
"""

import hashlib
from collections.abc import Iterator
from itertools import pairwise
from typing import Any, Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.model import Grid
from cellvpp.grid.selection import select_feeders
from cellvpp.grid.substations import find_source_start
from cellvpp.model.index import Shard
from cellvpp.numerics.arrays import BoolArray

_DIGEST_LENGTH: Final = 32
_EXEMPT_PLANNING_KEYS: Final = ("policy", "imported_keys")
# No limit allows more power when one of these changes.
_EXEMPT_GRID_FIELDS: Final = frozenset(
    {"names", "homes.battery_wh", "contracts.is_opted_out", "contracts.gateway"}
)


def compute_physics_digests(grid: Grid, planning: Planning) -> tuple[str, ...]:
    """Hash all that decides whether limits are safe on each feeder.

    That includes the device ratings: a home's reach is min(limit + load, installed power).
    """
    neutral = {key: getattr(Planning(), key) for key in _EXEMPT_PLANNING_KEYS}
    settings = msgspec.json.encode(msgspec.structs.replace(planning, **neutral))
    digests = []
    for start, stop in pairwise(find_source_start(grid).tolist()):
        feeder, digest = select_feeders(grid, range(start, stop)), hashlib.sha256(settings)
        for path, array in _list_arrays(feeder._replace(contracts=feeder.get_contracts())):
            if array.any():  # an empty array stands for zeros
                digest.update(f"{path}{array.shape}".encode() + array.tobytes())
        digests += [digest.hexdigest()[:_DIGEST_LENGTH]] * (stop - start)
    return tuple(digests)


def mark_unchanged_feeders(old: Shard, new: Shard) -> BoolArray:
    """Mark the feeders of `new` that `old` has with the same cells, homes, devices and settings."""
    return np.isin(new.physics_digests, old.physics_digests)


def _list_arrays(grid: Grid) -> Iterator[tuple[str, NDArray[Any]]]:
    for field, record in grid._asdict().items():
        parts = {"": record} if isinstance(record, np.ndarray) else record._asdict()
        for name, values in parts.items():
            if _EXEMPT_GRID_FIELDS.isdisjoint((field, path := f"{field}.{name}")):
                yield path, np.asarray(values)
