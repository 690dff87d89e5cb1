"""The fixed description of one shard that its two heads work from."""

from collections.abc import Callable, Set
from typing import NamedTuple

from cellvpp.control.host.settings import NodeSettings
from cellvpp.envelopes.models import CellModel, FeederModel
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.model import Grid
from cellvpp.grid.source import GridSource
from cellvpp.market.devices import DeviceTable, build_device_table
from cellvpp.model.build.assembly import build_models
from cellvpp.model.register import Register, build_register
from cellvpp.model.topology import DISPATCHER_GROUP, Shard


class ShardModel(NamedTuple):
    """Every replica builds this in advance, so that a takeover does not wait for it."""

    shard: Shard
    grid: Grid
    feeders: FeederModel
    cells: CellModel
    devices: DeviceTable
    register: Register


# Starts to build a shard's model without blocking, and returns None until it is complete.
ModelPoller = Callable[[Shard], ShardModel | None]


def build_shard_model(shard: Shard, source: GridSource, planning: Planning) -> ShardModel:
    grid = source.build(shard.feeders)
    homes = grid.homes
    devices = build_device_table(
        grid.lv.connection_start, homes.battery_w, homes.ev_charger_w, homes.solar_w
    )
    return ShardModel(
        shard, grid, *build_models(grid, planning), devices, build_register(homes, devices)
    )


class ShardModels:
    """The models of the shards that a node hosts."""

    def __init__(self, settings: NodeSettings, poll_model: ModelPoller | None) -> None:
        self._settings = settings
        self._poll_model = poll_model
        self._models: dict[int, ShardModel] = {}

    def request_model(self, group: int) -> bool:
        """Return False while the driver builds the model of `group` in the background."""
        topology = self._settings.topology
        if self._poll_model is None or not DISPATCHER_GROUP < group < topology.group_count:
            return True
        shard = topology.get_shard(group)
        if shard.id not in self._models and (model := self._poll_model(shard)):
            self._models[shard.id] = model
        return shard.id in self._models

    def get_model(self, group: int) -> ShardModel:
        """Return the model of `group`, which is built now if it is missing."""
        settings = self._settings
        shard = settings.topology.get_shard(group)
        if shard.id not in self._models:
            self._models[shard.id] = build_shard_model(
                shard, settings.grid_source, settings.planning
            )
        return self._models[shard.id]

    def discard_unused(self, hosted_groups: Set[int]) -> None:
        self._models = {
            shard_id: model
            for shard_id, model in self._models.items()
            if {model.shard.feeder_group, model.shard.cell_group} & hosted_groups
        }
