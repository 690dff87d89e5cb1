"""The fixed description of one shard that its two heads work from."""

from typing import NamedTuple

from cellvpp.control.topology import Shard
from cellvpp.envelopes.models import CellModel, FeederModel, build_models
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.model import Grid
from cellvpp.grid.source import GridSource
from cellvpp.market.devices import DeviceTable, build_device_table


class ShardModel(NamedTuple):
    """Every replica builds this in advance, so that a takeover does not wait for it."""

    shard: Shard
    grid: Grid
    feeders: FeederModel
    cells: CellModel
    devices: DeviceTable


def build_shard_model(shard: Shard, source: GridSource, planning: Planning) -> ShardModel:
    grid = source.build(shard.feeders)
    homes = grid.homes
    devices = build_device_table(
        grid.lv.connection_start, homes.battery_w, homes.ev_charger_w, homes.solar_w
    )
    return ShardModel(shard, grid, *build_models(grid, planning), devices)
