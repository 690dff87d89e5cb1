"""Measures each of a scenario's resources in one shard, apart from the others."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from cellvpp.audit.dispatches import DispatchObserver
from cellvpp.audit.leases import LeaseChecker
from cellvpp.audit.recorder import Recorder
from cellvpp.audit.records import ResourceSample
from cellvpp.audit.tracking import TrackingMeter
from cellvpp.grid.model import Grid
from cellvpp.market.devices import DeviceTable
from cellvpp.numerics.arrays import BoolArray
from cellvpp.protocol.schedule import DEFAULT_RESOURCE


class _Part(NamedTuple):
    homes: BoolArray
    dispatches: DispatchObserver


class ResourceMeter:
    """Takes the feeders from the scenario, and nothing from the controller."""

    def __init__(
        self,
        feeder_ids: Mapping[str, Sequence[int]],
        grid: Grid,
        devices: DeviceTable,
        recorder: Recorder,
    ) -> None:
        shard_ids = np.asarray(grid.ids.feeders)
        feeders = {name: np.isin(shard_ids, ids) for name, ids in feeder_ids.items()}
        feeders[DEFAULT_RESOURCE] = ~np.any(list(feeders.values()), axis=0)
        self._parts = {}
        for name, is_member in feeders.items():
            if is_member.any():
                cells = is_member.repeat(np.diff(grid.mv.connection_start))
                homes = cells.repeat(np.diff(devices.home_start))
                self._parts[name] = _Part(homes, DispatchObserver(devices, recorder, cells))

    def list_observers(self) -> list[DispatchObserver]:
        return [part.dispatches for part in self._parts.values()]

    def measure_step(self, meter: TrackingMeter) -> dict[str, tuple[int, int]]:
        return {name: meter.measure_homes(part.homes) for name, part in self._parts.items()}

    def measure_interval(
        self, meter: TrackingMeter, leases: LeaseChecker, is_polled: BoolArray
    ) -> dict[str, ResourceSample]:
        samples = {}
        for name, (homes, dispatches) in self._parts.items():
            is_dispatched = leases.find_dispatched_homes(dispatches.sequence) | is_polled
            is_unaddressed = dispatches.find_unaddressed_homes()
            samples[name] = ResourceSample(
                dispatches.sequence,
                meter.measure_interval(~is_dispatched, is_unaddressed, homes),
                meter.measure_homes(homes)[1],
                int(np.count_nonzero(homes)),
            )
        return samples
