"""Finds feeders, cells and homes by name on any node, whichever bundles it holds."""

import re
import string
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from functools import lru_cache, partial
from typing import Final, NamedTuple

import numpy as np

from cellvpp.grid.ids import ABSENT, Axis, IdList
from cellvpp.grid.names import NameArray, encode_names, get_default_prefix
from cellvpp.model.index import ModelIndex
from cellvpp.model.store import ModelStore, load_record
from cellvpp.numerics.arrays import Int32Array

_SCAN_BLOCK_LENGTH: Final = 16_384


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

    def find_by_name(self, index: ModelIndex, axis: Axis, name: str) -> dict[int, str]:
        """Return the names, by id, of the elements whose whole name is `name`, ignoring case."""
        ids, names = self._load_table(index, axis)
        key = name.casefold()
        start, stop = (bisect(names, key, key=_fold_name) for bisect in (bisect_left, bisect_right))
        found = {int(ids[row]): names[row].decode() for row in range(start, stop)}
        if match := re.fullmatch(f"{get_default_prefix(axis)}(0|[1-9][0-9]{{0,9}})", key):
            element_id = int(match[1])
            if index.find_shard(axis, element_id) and element_id not in ids:
                found[element_id] = key
        return dict(sorted(found.items()))

    def find_by_ids(self, index: ModelIndex, axis: Axis, ids: Sequence[int]) -> dict[int, str]:
        """Return the names of those of `ids` that `index` has."""
        table = self._load_table(index, axis)
        all_ids = np.array(ids, np.int64)
        present_ids = all_ids[getattr(index.ids, axis).find_positions(all_ids) != ABSENT]
        found = {key: f"{get_default_prefix(axis)}{key}" for key in present_ids.tolist()}
        for row in np.flatnonzero(np.isin(table.ids, present_ids)):
            found[int(table.ids[row])] = table.names[row].decode()
        return found

    def scan_names(self, index: ModelIndex, axis: Axis, text: str) -> Iterator[dict[int, str]]:
        """Yield, for each block of names, those that contain `text`, ignoring case."""
        table, key = self._load_table(index, axis), text.casefold()
        for start in range(0, len(table.ids), _SCAN_BLOCK_LENGTH):
            ids, names = (column[start : start + _SCAN_BLOCK_LENGTH] for column in table)
            may_match = key in _fold_name(names.tobytes())
            rows = zip(ids.tolist(), names.tolist(), strict=True) if may_match else ()
            yield {
                element_id: name.decode() for element_id, name in rows if key in _fold_name(name)
            }
        yield from _scan_default_names(
            getattr(index.ids, axis), table, get_default_prefix(axis), key
        )

    def _load_table(self, index: ModelIndex, axis: Axis) -> NameTable:
        if axis == "feeders":
            names = encode_names(index.feeder_names)
            return merge_name_tables([create_name_table(index.ids.feeders, names)])
        table: NameTable = getattr(self._load_directory(index.directory_digest), axis)
        return table


def _scan_default_names(
    ids: IdList, table: NameTable, prefix: str, key: str
) -> Iterator[dict[int, str]]:
    """`key` must have a part of `prefix`, because a number alone means an id."""
    letters, digits = key.rstrip(string.digits), key[len(key.rstrip(string.digits)) :]
    if not letters or not (prefix.endswith(letters) if digits else letters in prefix):
        return
    unnamed_ids = np.setdiff1d(ids, table.ids, assume_unique=True)
    for start in range(0, len(unnamed_ids), _SCAN_BLOCK_LENGTH):
        block = unnamed_ids[start : start + _SCAN_BLOCK_LENGTH]
        matches = block[np.strings.startswith(block.astype(np.bytes_), digits.encode())]
        yield {element_id: f"{prefix}{element_id}" for element_id in matches.tolist()}


def _fold_name(name: bytes) -> str:
    return name.decode().casefold()
