"""One shard in one model version, as its two heads use it."""

from typing import NamedTuple

from cellvpp.envelopes.hierarchy import CellModel, FeederModel
from cellvpp.grid.model import Grid
from cellvpp.market.devices import DeviceTable, build_device_table
from cellvpp.model.bundle import load_bundle
from cellvpp.model.index import ModelIndex, Shard
from cellvpp.model.register import Register, get_register
from cellvpp.model.store import ModelStore


class ShardModel(NamedTuple):
    """Every replica loads this in advance, so that a takeover does not wait for it."""

    shard: Shard
    version: int
    grid: Grid
    register: Register
    feeders: FeederModel
    cells: CellModel
    devices: DeviceTable


def load_shard_model(index: ModelIndex, shard_id: int, store: ModelStore) -> ShardModel:
    shard = index.shards[shard_id]
    bundle = load_bundle(store, shard.bundle_digest)
    grid, homes = bundle.grid, bundle.grid.homes
    devices = build_device_table(
        grid.lv.connection_start, homes.battery_w, homes.ev_charger_w, homes.solar_w
    )
    return ShardModel(
        shard,
        index.version,
        grid,
        get_register(grid),
        *bundle.create_models(),
        devices,
    )
