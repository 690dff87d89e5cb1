"""Finds homes and cells by name on any node, whichever bundles it holds."""

import re
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from functools import lru_cache, partial
from typing import Literal, NamedTuple

import numpy as np

from cellvpp.arrays import Int32Array
from cellvpp.grid.ids import IdList
from cellvpp.grid.names import NameArray, get_default_prefix
from cellvpp.model.index import ModelIndex
from cellvpp.model.store import ModelStore, load_record

NamedAxis = Literal["cells", "homes"]


class NameTable(NamedTuple):
    """The elements that have no default name."""

    ids: Int32Array
    names: NameArray


class NameDirectory(NamedTuple):
    """The tables of all shards, sorted by case-folded name."""

    cells: NameTable
    homes: NameTable


def create_name_table(ids: IdList, names: NameArray) -> NameTable:
    positions = np.flatnonzero(names != b"")
    return NameTable(ids.select_ids(positions), names[positions])


def merge_name_tables(tables: Sequence[NameTable]) -> NameTable:
    ids, names = map(np.concatenate, zip(*tables, strict=True))
    keys = list(map(_fold_name, names.tolist()))
    order = np.array(sorted(range(len(keys)), key=keys.__getitem__), np.int32)
    return NameTable(ids[order], names[order])


class NameSearch:
    """Keeps the directory of the version that was last searched."""

    def __init__(self, store: ModelStore) -> None:
        self._load_directory = lru_cache(1)(partial(load_record, store, record_type=NameDirectory))

    def find_by_name(self, index: ModelIndex, axis: NamedAxis, name: str) -> dict[int, str]:
        """Return the names, by id, of the elements whose whole name is `name`, ignoring case."""
        ids, names = getattr(self._load_directory(index.directory_digest), axis)
        key = name.casefold()
        start, stop = (bisect(names, key, key=_fold_name) for bisect in (bisect_left, bisect_right))
        found = {int(ids[row]): names[row].decode() for row in range(start, stop)}
        if match := re.fullmatch(f"{get_default_prefix(axis)}(0|[1-9][0-9]{{0,9}})", key):
            element_id = int(match[1])
            if index.find_shard(axis, element_id) and element_id not in ids:
                found[element_id] = key
        return dict(sorted(found.items()))


def _fold_name(name: bytes) -> str:
    return name.decode().casefold()
