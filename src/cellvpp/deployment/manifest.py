"""The manifest that tells an external gateway its nodes, homes, devices and default envelopes."""

from collections.abc import Iterator
from typing import Any

import msgspec

from cellvpp.arrays import EXPORT, IMPORT
from cellvpp.deployment.cluster_file import ClusterConfig, GatewayConfig
from cellvpp.model.build.assembly import build_models


def encode_manifest(config: ClusterConfig, gateway: GatewayConfig) -> bytes:
    cells = range(gateway.first_cell, gateway.first_cell + gateway.cell_count)
    manifest = {
        "cluster_id": config.cluster_id,
        "fingerprint": config.compute_fingerprint(),
        "gateway_id": gateway.id,
        "first_cell": gateway.first_cell,
        "cell_count": gateway.cell_count,
        "settle_s": config.timing.margins.settle_s,
        "nodes": [
            {"id": node.id, "address": node.address, "port": node.port}
            for node in config.active_nodes
        ],
        "revoked_nodes": config.revoked_nodes,
        "homes": list(_describe_homes(config, cells)),
    }
    return msgspec.json.encode(manifest)


def _describe_homes(config: ClusterConfig, cells: range) -> Iterator[dict[str, Any]]:
    source = config.open_grid()
    cell_start, home_start = source.layout.cell_start, source.layout.home_start
    first_feeder, last_feeder = cell_start.searchsorted([cells[0], cells[-1]], side="right") - 1
    grid = source.build(range(first_feeder, last_feeder + 1))
    _, cell_model = build_models(grid, config.planning)
    for cell in cells:
        for home in range(home_start[cell], home_start[cell + 1]):
            index = home - grid.first_home
            yield {
                "id": home,
                "name": source.get_home_name(home),
                "cell": cell,
                "battery_w": int(grid.homes.battery_w[index]),
                "ev_charger_w": int(grid.homes.ev_charger_w[index]),
                "solar_w": int(grid.homes.solar_w[index]),
                "default_export_limit_w": int(cell_model.default_limits_w[EXPORT, index]),
                "default_import_limit_w": int(cell_model.default_limits_w[IMPORT, index]),
            }
