"""The manifest that tells an external gateway its nodes, homes, devices and default envelopes."""

from collections.abc import Iterator
from typing import Any

import msgspec
import numpy as np

from cellvpp.arrays import EXPORT, IMPORT
from cellvpp.deployment.cluster_file import ClusterConfig, GatewayConfig
from cellvpp.model.bundle import Bundle, load_bundle
from cellvpp.model.index import load_index
from cellvpp.model.store import ModelStore


def encode_manifest(config: ClusterConfig, gateway: GatewayConfig, store: ModelStore) -> bytes:
    index = load_index(store, config.model_digest)
    shards = [shard for shard in index.shards if gateway.id in shard.gateway_ids]
    bundles = (load_bundle(store, shard.bundle_digest) for shard in shards)
    manifest = {
        "cluster_id": config.cluster_id,
        "fingerprint": config.compute_fingerprint(),
        "gateway_id": gateway.id,
        "first_cell": gateway.first_cell,
        "cell_count": gateway.cell_count,
        "settle_s": index.timing.margins.settle_s,
        "nodes": [
            {"id": node.id, "address": node.address, "port": node.port}
            for node in config.active_nodes
        ],
        "revoked_nodes": config.revoked_nodes,
        "homes": [home for bundle in bundles for home in _describe_homes(bundle, gateway.id)],
    }
    return msgspec.json.encode(manifest)


def _describe_homes(bundle: Bundle, gateway_id: int) -> Iterator[dict[str, Any]]:
    grid, default_w = bundle.grid, bundle.cell_arrays.default_limits_w
    home_ids, names = np.asarray(grid.ids.homes), grid.list_names("homes")
    cell_ids = np.repeat(grid.ids.cells, np.diff(grid.lv.connection_start))
    for home in np.flatnonzero(grid.get_contracts().gateway == gateway_id):
        yield {
            "id": int(home_ids[home]),
            "name": names[home].decode(),
            "cell": int(cell_ids[home]),
            "battery_w": int(grid.homes.battery_w[home]),
            "ev_charger_w": int(grid.homes.ev_charger_w[home]),
            "solar_w": int(grid.homes.solar_w[home]),
            "default_export_limit_w": int(default_w[EXPORT, home]),
            "default_import_limit_w": int(default_w[IMPORT, home]),
        }
