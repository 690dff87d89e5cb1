"""Hands a fleet's homes and events over to the simulations of the next model version."""

from collections.abc import Mapping
from itertools import product
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cellvpp.grid.ids import ABSENT, Axis
from cellvpp.model.index import ModelIndex
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.gateway_frames import NO_LEASE, Envelopes, iterate_arrays
from cellvpp.simulator.field_events import DerateFeeders, FieldEvent, RebootDevices, SourceVoltage
from cellvpp.simulator.fleet.carry_over import Match, StateCopier, match_devices
from cellvpp.simulator.fleet.shard import ShardSimulation


class ShardSuccession:
    """Matches the homes when it is built, which any thread may do, and copies their state later."""

    def __init__(self, predecessors: Mapping[int, ShardSimulation], new: ShardSimulation) -> None:
        self._new = new
        self._sources: list[tuple[ShardSimulation, StateCopier]] = []
        for old in sorted(predecessors.values(), key=lambda old: old.shard.id != new.shard.id):
            homes = Match.from_ids(old.shard.homes, new.shard.homes)
            if (is_same_shard := old.shard.id == new.shard.id) or len(homes.new):
                tables = old.homes.equipment.table, new.homes.equipment.table
                matches = {
                    "homes": homes,
                    "cells": Match.from_ids(old.shard.cells, new.shard.cells),
                    "devices": match_devices(homes, *tables),
                }
                self._sources.append((old, StateCopier(matches, is_same_shard)))

    def carry_over_state(self) -> None:
        """A home that this process did not simulate starts with a default of zero or less."""
        new, state = self._new, self._new.homes.leases.state
        for limits_w in (state.default_w, state.held_w, state.applied_w, state.remembered_w):
            np.minimum(limits_w, 0, out=limits_w)
        if absorption := new.homes.leases.absorption:
            absorption.settled_w[:] = state.applied_w
        history = new.homes.audit.network.history
        for old, copier in self._sources:
            copier.copy_object(old.homes, new.homes)
            homes, old_history = copier.matches["homes"], old.homes.audit.network.history
            history.inherit_loads(old_history, homes.find_new_positions())
            new.homes.audit.network.reported_loads.inherit_loads(
                old.homes.audit.network.reported_loads, homes.find_new_positions()
            )
            for gateway_id, gateway in new.gateways.members.items():
                if old_gateway := old.gateways.members.get(gateway_id):
                    copier.copy_object(old_gateway.telemetry, gateway.telemetry)
        for old, copier in self._sources:
            self._move_telemetry(old, copier)
        old, copier = self._sources[0]
        for gateway_id in old.gateways.members.keys() & new.gateways.members.keys():
            source, meters = (each.gateways.members[gateway_id].meters for each in (old, new))
            meters.change_points, meters.feeder_points = source.change_points, source.feeder_points
            if frame := old.gateways.members[gateway_id].polled_envelopes:
                new.gateways.members[gateway_id].polled_envelopes = self._remap_envelopes(frame)

    def _move_telemetry(self, old: ShardSimulation, copier: StateCopier) -> None:
        """Copy the answers of each home that changes gateway from the gateway that served it."""
        new, old_count = self._new, copier.matches["homes"].old_count
        positions = copier.remap_value(np.arange(old_count), "homes", ABSENT)
        tables = old.homes.equipment.table, new.homes.equipment.table
        for old_id, new_id in product(old.gateways.members, new.gateways.members):
            source, target = old.gateways.members[old_id], new.gateways.members[new_id]
            is_moved = (
                copier.remap_value(source.telemetry.is_own, "homes") & target.telemetry.is_own
            )
            if old_id != new_id and is_moved.any():
                homes = Match.from_positions(np.where(is_moved, positions, ABSENT), old_count)
                cell_count = copier.matches["cells"].old_count
                cells = copier.remap_value(np.arange(cell_count), "cells", ABSENT)
                cells[~np.logical_or.reduceat(is_moved, new.grid.lv.connection_start[:-1])] = ABSENT
                matches = {
                    "homes": homes,
                    "cells": Match.from_positions(cells, cell_count),
                    "devices": match_devices(homes, *tables),
                }
                StateCopier(matches, copier.is_same_shard).copy_object(
                    source.telemetry, target.telemetry
                )

    def _remap_envelopes(self, frame: Envelopes) -> Envelopes:
        """A gateway serves its leases across versions, except to a home that has changed cell."""
        old, copier = self._sources[0]
        arrays: dict[str, Any] = {
            name: copier.remap_value(values, axis, UNKNOWN if axis == "homes" else 0)
            for name, axis, values in iterate_arrays(frame)
        }
        old_cells, new_cells = (
            np.repeat(np.asarray(each.shard.cells), np.diff(each.grid.lv.connection_start))
            for each in (old, self._new)
        )
        arrays["export_limit_w"][copier.remap_value(old_cells, "homes") != new_cells] = NO_LEASE
        return replace(frame, **arrays)


def locate_targets(
    event: FieldEvent, positions: NDArray[np.integer], first: ModelIndex, index: ModelIndex
) -> NDArray[np.integer]:
    """Return where `index` has the feeders or cells that are at `positions` in `first`."""
    if index is first or isinstance(event, RebootDevices):
        return positions
    axis: Axis = "feeders" if isinstance(event, DerateFeeders | SourceVoltage) else "cells"
    ids = np.asarray(getattr(first.ids, axis)).take(positions, mode="clip")
    located = getattr(index.ids, axis).find_positions(ids)
    return np.asarray(located[located != ABSENT])
