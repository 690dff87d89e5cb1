"""One shard as its two heads use it. Model versions with the same bundle share it."""

from typing import NamedTuple

from cellvpp.envelopes.hierarchy import CellModel, FeederModel
from cellvpp.envelopes.safety.estimation import State
from cellvpp.envelopes.safety.planned_state import bound_state, reserve_load_current
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.grid.model import Grid
from cellvpp.market.devices import DeviceTable, build_device_table
from cellvpp.model.bundle import Bundle, decode_bundle
from cellvpp.model.index import ModelIndex, Shard
from cellvpp.model.possible_load import compute_possible_load_va
from cellvpp.model.register import Register, get_register
from cellvpp.model.store import ModelStore
from cellvpp.numerics.arrays import BoolArray, Int32Array


class ShardModel(NamedTuple):
    """Every replica loads this in advance, so that a takeover does not wait for it."""

    shard: Shard
    grid: Grid
    register: Register
    feeders: FeederModel  # at the planning bounds, as is `cells`
    cells: CellModel
    devices: DeviceTable
    tiers: Tiers
    bounded_state: State | None  # what leases assume without `planning.measured_state`
    possible_load_va: Int32Array  # (homes,)
    has_unsafe_curve: BoolArray  # as in `Bundle`


def load_shard_model(index: ModelIndex, shard_id: int, store: ModelStore) -> ShardModel:
    shard = index.shards[shard_id]
    model = store.read_derived(
        shard.bundle_digest,
        lambda content: _build_model(shard, decode_bundle(content, shard.bundle_digest), index),
    )
    return model._replace(shard=shard)


def _build_model(shard: Shard, bundle: Bundle, index: ModelIndex) -> ShardModel:
    grid, homes = bundle.grid, bundle.grid.homes
    devices = build_device_table(
        grid.lv.connection_start, homes.battery_w, homes.ev_charger_w, homes.solar_w
    )
    (feeders, cells), tiers = bundle.create_models(), Tiers(grid, index.planning)
    networks = feeders.arrays.network, cells.arrays.network, feeders.arrays.source_squares
    return ShardModel(
        shard,
        grid,
        get_register(grid),
        feeders,
        cells,
        devices,
        tiers,
        None
        if index.planning.measured_state
        else reserve_load_current(tiers, bound_state(tiers, *networks)),
        compute_possible_load_va(tiers),
        bundle.has_unsafe_curve,
    )
