"""Homes that an external gateway serves beside a simulated fleet."""

from collections.abc import Set
from typing import NamedTuple

import numpy as np

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.errors import InputError
from cellvpp.grid.model import DIRECT_CLASS, NO_GATEWAY, POLLED_CLASS, Grid
from cellvpp.grid.source import GridSource
from cellvpp.model.bundle import BundleSource
from cellvpp.model.store import load_record


class ExternalHome(NamedTuple):
    id: int
    name: str
    solar_w: int
    battery_w: int
    battery_wh: int
    is_polled: bool


class ExternalHomesGrid:
    """A grid in which `gateway_id` serves the first `home_count` eligible homes.

    With `has_batteries`, they are direct homes with a battery. Else they are polled.
    """

    def __init__(
        self, source: GridSource, home_count: int, gateway_id: int, has_batteries: bool = False
    ) -> None:
        self._source, self._gateway_id = source, gateway_id
        self._lease_class = DIRECT_CLASS if has_batteries else POLLED_CLASS
        self.layout, self.phase_count = source.layout, source.phase_count
        self.fingerprint = source.fingerprint
        grid = source.build(range(1))
        homes = grid.homes
        is_eligible = (homes.solar_w > 0) != (homes.battery_w > 0)
        option, devices = "--external-homes", "only solar or only a battery"
        if has_batteries:
            is_eligible = homes.battery_w > 0
            option, devices = "--sunspec-homes", "a battery and no charger"
        is_eligible &= homes.ev_charger_w == 0
        order = np.argsort(homes.battery_w[is_eligible] > 0, kind="stable")  # solar homes first
        self._home_ids = np.asarray(grid.ids.homes)[is_eligible][order][:home_count]
        if len(self._home_ids) < home_count:
            raise InputError(
                f"{option} {home_count} exceeds the {len(self._home_ids)} homes "
                f"of the first feeder that have {devices}"
            )

    def build(self, feeders: range) -> Grid:
        grid = self._source.build(feeders)
        contracts, is_external = grid.get_contracts(), np.isin(grid.ids.homes, self._home_ids)
        gateway, lease_class = contracts.gateway.copy(), contracts.lease_class.copy()
        gateway[gateway == self._gateway_id] = NO_GATEWAY
        gateway[is_external], lease_class[is_external] = self._gateway_id, self._lease_class
        return grid._replace(contracts=contracts._replace(gateway=gateway, lease_class=lease_class))


def list_external_homes(directory: ClusterDirectory, gateway_ids: Set[int]) -> list[ExternalHome]:
    """Return the homes of `gateway_ids` in the directory's model."""
    homes = []
    for shard in directory.load_index().shards:
        if not gateway_ids.isdisjoint(shard.gateway_ids):
            grid = load_record(directory.store, shard.bundle_digest, BundleSource).grid
            is_external = np.isin(grid.get_contracts().gateway, list(gateway_ids))
            homes += [
                ExternalHome(
                    int(grid.ids.homes[home]),
                    grid.get_home_name(home),
                    int(grid.homes.solar_w[home]),
                    int(grid.homes.battery_w[home]),
                    int(grid.homes.battery_wh[home]),
                    bool(grid.get_contracts().lease_class[home] == POLLED_CLASS),
                )
                for home in np.flatnonzero(is_external).tolist()
            ]
    return homes
