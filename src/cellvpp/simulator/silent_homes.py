"""With `silent_homes` in `[field]`, a home without a device has no link and no lease."""

import numpy as np

from cellvpp.grid.model import Homes
from cellvpp.model.bundle import load_grid
from cellvpp.model.index import ModelIndex
from cellvpp.model.store import ModelStore
from cellvpp.numerics.arrays import BoolArray
from cellvpp.simulator.field_settings import FieldSettings


def mark_silent_homes(field: FieldSettings, homes: Homes) -> BoolArray:
    return np.asarray(~np.any(homes, axis=0) & field.silent_homes)


def count_silent_homes(field: FieldSettings, index: ModelIndex, store: ModelStore) -> int:
    if not field.silent_homes:
        return 0
    grids = (load_grid(store, shard.bundle_digest) for shard in index.shards)
    return sum(int(mark_silent_homes(field, grid.homes).sum()) for grid in grids)
