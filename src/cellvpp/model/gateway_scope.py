"""Which of a shard's homes, devices and cells each gateway's frames cover."""

from dataclasses import dataclass
from functools import cache
from typing import TypeVar

import numpy as np

from cellvpp.market.devices import DeviceTable
from cellvpp.numerics.arrays import KIND_COUNT, Int32Array, Int64Array, Selection


@dataclass(eq=False)
class GatewayScope:
    """One gateway's part of one shard. Each selection indexes the shard's arrays."""

    header: tuple[int, int, int]  # of its frames: gateway, shard and model version
    cells: Selection  # those that contain one of its homes
    bands: Selection
    homes: Selection
    devices: Selection
    lengths: dict[str, int]  # of the four selections, by name
    home_indices: Int64Array
    home_start: Int32Array  # (cells + 1,) each cell's first position in `home_indices`

    @property
    def id(self) -> int:
        return self.header[0]

    @property
    def home_span(self) -> slice:
        """The shortest slice of the shard that contains its homes."""
        return slice(int(self.home_indices[0]), int(self.home_indices[-1]) + 1)


_Scope = TypeVar("_Scope", bound=GatewayScope)


def locate_gateways(
    scope_type: type[_Scope],
    shard_id: int,
    model_version: int,
    table: DeviceTable,
    home_gateway: Int32Array,
) -> dict[int, _Scope]:
    """Return each gateway's scope by id. `home_gateway` has the gateway id of each home."""
    devices_by_gateway = _group_indices(home_gateway.take(table.home))
    scopes = {}
    for gateway_id, homes in _group_indices(home_gateway).items():
        starts = homes.searchsorted(table.home_start)
        cells = np.flatnonzero(np.diff(starts))
        indices = {
            "cells": cells,
            "bands": (KIND_COUNT * cells[:, None] + np.arange(KIND_COUNT)).ravel(),
            "homes": homes,
            "devices": devices_by_gateway.get(gateway_id, homes[:0]),
        }
        scopes[gateway_id] = scope_type(
            (gateway_id, shard_id, model_version),
            **{axis: create_selection(values) for axis, values in indices.items()},
            lengths={axis: len(values) for axis, values in indices.items()},
            home_indices=_share_indices(homes),
            home_start=np.unique(starts).astype(np.int32),
        )
    return scopes


def find_shard_indices(selection: Selection, positions: Int64Array) -> Int64Array:
    """Return the index in the shard of each of the `positions` in a frame's array."""
    return (
        positions + int(selection.start) if isinstance(selection, slice) else selection[positions]
    )


def _share_indices(indices: Int64Array) -> Int64Array:
    """Return the ascending `indices`. Without a gap, they are a view that all shards share."""
    selection = create_selection(indices)
    if isinstance(selection, slice):
        return _get_all_indices(int(indices[-1]).bit_length())[selection]
    return indices


@cache
def _get_all_indices(bit_count: int) -> Int64Array:
    return np.arange(1 << bit_count)


def _group_indices(keys: Int32Array) -> dict[int, Int64Array]:
    order = keys.argsort(kind="stable")
    groups = np.split(order, np.flatnonzero(np.diff(keys.take(order))) + 1)
    return {int(keys[group[0]]): group for group in groups if len(group)}


def create_selection(indices: Int64Array) -> Selection:
    """Return the ascending `indices` as a slice, if they have no gap."""
    if len(indices) and indices[-1] - indices[0] + 1 == len(indices):
        return slice(int(indices[0]), int(indices[-1]) + 1)
    return indices
