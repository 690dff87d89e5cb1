"""One shard in one model version, as its two heads use it."""

from collections.abc import Callable, Set
from typing import NamedTuple

from cellvpp.control.host.settings import NodeSettings
from cellvpp.envelopes.hierarchy import CellModel, FeederModel
from cellvpp.grid.model import Grid
from cellvpp.market.devices import DeviceTable, build_device_table
from cellvpp.model.bundle import load_bundle
from cellvpp.model.index import ModelIndex, Shard
from cellvpp.model.register import Register, get_register
from cellvpp.model.store import ModelStore
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.model.valid_ranges import ValidRanges, build_valid_ranges


class ShardModel(NamedTuple):
    """Every replica loads this in advance, so that a takeover does not wait for it."""

    shard: Shard
    version: int
    grid: Grid
    register: Register
    feeders: FeederModel
    cells: CellModel
    devices: DeviceTable
    valid_ranges: ValidRanges


# Starts to load the model of a shard id without blocking, and returns None until it is complete.
ModelPoller = Callable[[ModelIndex, int], ShardModel | None]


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
        build_valid_ranges(homes, devices),
    )


class ShardModels:
    """The models of the shards that a node hosts."""

    def __init__(self, settings: NodeSettings, poll_model: ModelPoller | None) -> None:
        self._settings = settings
        self._poll_model = poll_model
        self._models: dict[int, ShardModel] = {}

    def request_model(self, group: int) -> bool:
        """Return False while the driver loads the model of `group` in the background."""
        topology = self._settings.topology
        if self._poll_model is None or not DISPATCHER_GROUP < group < topology.group_count:
            return True
        shard = topology.get_shard(group)
        if shard.id not in self._models and (model := self._poll_model(topology.index, shard.id)):
            self._models[shard.id] = model
        return shard.id in self._models

    def get_model(self, group: int) -> ShardModel:
        """Return the model of `group`, which is loaded now if it is missing."""
        settings = self._settings
        shard = settings.topology.get_shard(group)
        if shard.id not in self._models:
            self._models[shard.id] = load_shard_model(
                settings.topology.index, shard.id, settings.store
            )
        return self._models[shard.id]

    def discard_unused(self, hosted_groups: Set[int]) -> None:
        self._models = {
            shard_id: model
            for shard_id, model in self._models.items()
            if {model.shard.feeder_group, model.shard.cell_group} & hosted_groups
        }
