"""The index of one model version: what every process of a cluster holds about the whole grid."""

import math
from bisect import bisect_right
from collections.abc import Sequence
from functools import cached_property
from itertools import accumulate
from typing import Final, NamedTuple

import msgspec
import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.ids import ABSENT, AXES, Axis, GridIds, IdList
from cellvpp.grid.model import Layout
from cellvpp.leases.extension import compute_extensions_s
from cellvpp.model.container import encode_container
from cellvpp.model.store import ModelStore, compute_digest, load_record, save_record
from cellvpp.numerics.arrays import SOLAR, Float64Array, Int32Array
from cellvpp.protocol.timing import Timing

# Raise this when a change makes the same grid compile to other coefficients.
COMPILER_VERSION: Final = 8
FIRST_VERSION: Final = 1

_GOLDEN_RATIO: Final = (1 + math.sqrt(5)) / 2


class GatewayRange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A gateway, and the ids of the cells whose homes it serves unless the register says not."""

    id: int
    first_cell: int
    cell_count: int


class Shard(NamedTuple):
    """Whole feeders that share a bundle and two Raft groups."""

    id: int
    feeders: IdList
    cells: IdList
    homes: IdList
    device_count: int
    gateway_ids: tuple[int, ...] = ()
    bundle_digest: str = ""
    input_digest: str = ""  # of everything that the bundle was compiled from
    physics_digests: tuple[str, ...] = ()  # by feeder

    @property
    def feeder_group(self) -> int:
        return 2 * self.id + 1

    @property
    def cell_group(self) -> int:
        return 2 * self.id + 2

    @property
    def stagger(self) -> float:
        """The phase of periodic work, from 0 to 1. Any number of shards spreads evenly."""
        return self.id * _GOLDEN_RATIO % 1


class NextIds(NamedTuple):
    """The lowest ids that no version has used."""

    feeders: int
    cells: int
    homes: int


class ModelIndex(msgspec.Struct, dict=True, eq=False, kw_only=True):
    """`layout` and `feeder_names` have the elements of all shards, in the order of the shards."""

    version: int
    compiler_version: int
    source_fingerprint: str  # of the `GridSource` that was last compiled
    planning: Planning
    timing: Timing
    phase_count: int
    shards: tuple[Shard, ...]
    gateways: tuple[GatewayRange, ...]
    is_simulated: bool  # the gateways are simulated fleets, which serve whole shards
    layout: Layout
    feeder_names: tuple[str, ...]
    next_ids: NextIds
    directory_digest: str  # of the `NameDirectory`
    previous_digest: str = ""  # of the index that this one was compiled against
    has_unlogged_defaults: bool = False  # homes may hold defaults from 0.1.0 or 0.2.0
    earlier_defaults_kw: tuple[float, float] = (0.0, 0.0)  # the largest of all earlier versions
    # Feeders of the previous version that started at a source, and whose lines now form feeders.
    split_feeder_ids: tuple[int, ...] = ()

    @cached_property
    def digest(self) -> str:
        """The name of this index's file."""
        return compute_digest(encode_container(self))

    @property
    def largest_defaults_kw(self) -> tuple[float, float]:
        """The largest export and import default that a home may have stored up to this version."""
        (export_kw, import_kw), planning = self.earlier_defaults_kw, self.planning
        return (
            max(export_kw, planning.default_export_kw),
            max(import_kw, planning.default_import_kw),
        )

    @cached_property
    def ids(self) -> GridIds:
        """The id at each position of `layout`."""
        by_axis = ([getattr(shard, axis) for shard in self.shards] for axis in AXES)
        return GridIds(*map(IdList.concatenate, by_axis))

    @cached_property
    def lease_extensions_s(self) -> Float64Array:
        """What each cell of `layout` adds to its direct leases and its fast grants."""
        by_shard = np.split(self.layout.device_counts[:, SOLAR], self._shard_start["cells"][1:-1])
        longest_s = self.timing.lease_extension_s
        return np.concatenate([compute_extensions_s(counts, longest_s) for counts in by_shard])

    def get_lease_extensions_s(self, shard: Shard) -> Float64Array:
        return self.lease_extensions_s[self.get_positions(shard, "cells")]

    def get_positions(self, shard: Shard, axis: Axis) -> slice:
        """Return where `layout` has the feeders, cells or homes of `shard`."""
        return slice(*self._shard_start[axis][shard.id : shard.id + 2])

    def find_shard(self, axis: Axis, element_id: int) -> Shard | None:
        """Return the shard that holds a feeder, cell or home, if it exists."""
        try:
            position = getattr(self.ids, axis).index(element_id)
        except ValueError:
            return None
        return self.shards[bisect_right(self._shard_start[axis], position) - 1]

    def locate_homes(self, axis: Axis, ids: Sequence[int]) -> Int32Array:
        """Return the first and the end position in `layout` of each element's homes, as (2, ids).

        Ids that this version does not have are omitted.
        """
        positions = getattr(self.ids, axis).find_positions(np.array(ids, np.int64))
        spans: Int32Array = positions[positions != ABSENT] + np.array([[0], [1]], np.int32)
        if axis == "feeders":
            spans = self.layout.cell_start[spans]
        return spans if axis == "homes" else self.layout.home_start[spans]

    def list_digests(self) -> list[str]:
        """Return the files that this index refers to."""
        return [self.directory_digest, *(shard.bundle_digest for shard in self.shards)]

    @cached_property
    def _shard_start(self) -> dict[Axis, list[int]]:
        return {
            axis: [0, *accumulate(len(getattr(shard, axis)) for shard in self.shards)]
            for axis in AXES
        }


def save_index(store: ModelStore, index: ModelIndex) -> str:
    return save_record(store, index)


def load_index(store: ModelStore, digest: str) -> ModelIndex:
    index = load_record(store, digest, ModelIndex)
    index.digest = digest  # another release may encode the same index differently
    return index
