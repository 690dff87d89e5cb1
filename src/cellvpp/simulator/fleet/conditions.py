"""What the scenario's events impose on one shard at any scenario time."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from cellvpp.grid.model import Layout
from cellvpp.market.devices import DeviceTable
from cellvpp.model.topology import Shard
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array
from cellvpp.simulator import field_events
from cellvpp.simulator.field_events import (
    CloudEdge,
    CutCells,
    DerateFeeders,
    EvSurge,
    FieldEvent,
    FieldLink,
    HeatWave,
    MeterFault,
    RebootDevices,
    SourceVoltage,
    SwitchUnmetered,
    UnresponsiveDevices,
    VoltageReadingFault,
)
from cellvpp.simulator.fleet.arrivals import Impairments
from cellvpp.simulator.fleet.settings import FleetSettings
from cellvpp.simulator.fleet.true_network import FIXED_SHARES

# The share of `ramp_s` in which a cloud's edge passes over one cell.
_EDGE_WIDTH: Final = 1 / 3


def select_targets(event: FieldEvent, layout: Layout, seed: int) -> NDArray[np.integer]:
    """Return the global indices of the cells, feeders, homes or devices that `event` affects."""
    match event:
        case CloudEdge() | EvSurge():
            return field_events.select_area(event, layout, seed)
        case DerateFeeders() | SourceVoltage():
            return field_events.select_feeders(event, layout, seed)
        case CutCells() | FieldLink():
            return field_events.select_cells(event, layout, seed)
        case RebootDevices():
            return field_events.select_devices(event, layout, seed)
        case MeterFault():
            return field_events.select_cell_range(event, layout, seed)
        case VoltageReadingFault():
            return np.array([event.home])
        case UnresponsiveDevices() | HeatWave() | SwitchUnmetered():  # they affect every shard
            return np.zeros(0, np.int32)


class Conditions:
    def __init__(
        self,
        settings: FleetSettings,
        shard: Shard,
        devices: DeviceTable,
        is_silent: BoolArray,
    ) -> None:
        self._is_silent = is_silent
        self._settings, self._shard, self._home_start = settings, shard, devices.home_start
        self._feeders = settings.index.get_positions(shard, "feeders")
        self._device_home = devices.home
        self._generator = np.random.default_rng([settings.seed, shard.cells[0], 1])
        self._clouds: list[tuple[CloudEdge, Int32Array, Float32Array]] = []
        self._surges: list[tuple[EvSurge, Int32Array]] = []
        self._load_events: list[HeatWave | SwitchUnmetered] = []
        self._source_steps: list[tuple[SourceVoltage, Int32Array]] = []
        self._derates: list[tuple[DerateFeeders, Int32Array]] = []
        self._lossy_cells: list[tuple[FieldLink, Int32Array]] = []
        self._cut_off_homes: list[tuple[FieldEvent, Int32Array]] = []
        self._device_failures: list[UnresponsiveDevices] = []
        self._meter_faults: list[tuple[MeterFault, Int32Array]] = []
        self._voltage_faults: list[VoltageReadingFault] = []

    def add_event(self, event: FieldEvent, indices: NDArray[np.integer]) -> None:
        """Add `event`, with the `indices` that `select_targets` returns for it."""
        shard = self._shard
        positions = self._settings.index.get_positions(shard, "cells")
        cells, ranks = _localise_indices(indices, positions)
        match event:
            case CloudEdge() if len(cells):
                self._clouds.append((event, cells, ranks * (1 - _EDGE_WIDTH) * event.ramp_s))
            case EvSurge() if len(cells):
                self._surges.append((event, cells))
            case HeatWave() | SwitchUnmetered():
                self._load_events.append(event)
            case DerateFeeders():
                self._derates.append((event, _localise_indices(indices, self._feeders)[0]))
            case SourceVoltage():
                self._source_steps.append((event, _localise_indices(indices, self._feeders)[0]))
            case CutCells() if len(cells):
                self._cut_off_homes.append((event, self._list_homes(cells)))
            case FieldLink() if len(cells):
                homes = self._list_homes(cells)
                self._lossy_cells.append((event, cells))
                self._cut_off_homes.append(
                    (event, homes[self._generator.random(len(homes)) < event.offline])
                )
            case RebootDevices():
                first = self._settings.index.layout.device_counts[: positions.start].sum()
                rebooted, _ = _localise_indices(indices, slice(first, first + shard.device_count))
                self._cut_off_homes.append((event, np.unique(self._device_home[rebooted])))
            case UnresponsiveDevices():
                self._device_failures.append(event)
            case MeterFault() if len(cells):
                self._meter_faults.append((event, cells))
            case VoltageReadingFault() if event.home in shard.homes:
                self._voltage_faults.append(event)

    def compute_irradiance(self, time_s: float) -> Float32Array:
        irradiance = np.ones(len(self._shard.cells), np.float32)
        for event, cells, delay_s in self._clouds:
            passage_s = max(_EDGE_WIDTH * event.ramp_s, 1e-6)
            arrival = ((time_s - event.at_s - delay_s) / passage_s).clip(0, 1)
            clearing = ((time_s - event.end_s - delay_s) / passage_s).clip(0, 1)
            irradiance[cells] *= 1 - (1 - event.irradiance) * (arrival - clearing)
        return irradiance

    def compute_surge_fraction(self, time_s: float) -> Float32Array:
        fraction = np.zeros(len(self._shard.cells), np.float32)
        for event, cells in self._surges:
            if event.is_active(time_s):
                fraction[cells] += (time_s - event.at_s) / event.ramp_s if event.ramp_s else 1
        return fraction

    def compute_load_factor(self, time_s: float) -> float:
        factor = 1.0
        for event in (each for each in self._load_events if isinstance(each, HeatWave)):
            elapsed_s = time_s - np.array([event.at_s, event.end_s])
            rise, fall = (elapsed_s / max(event.ramp_s, 1e-6)).clip(0, 1).tolist()
            factor *= 1 + (event.factor - 1) * (rise - fall)
        return factor

    def compute_source_step_pu(self, time_s: float) -> Float32Array:
        step_pu = np.zeros(len(self._shard.feeders), np.float32)
        for event, feeders in self._source_steps:
            step_pu[feeders] += event.step_pu * event.is_active(time_s)
        return step_pu

    def compute_fixed_shares(self, time_s: float) -> tuple[float, float]:
        """Return the shares of the fixed load and generation. Overlapping factors multiply."""
        load_share, generation_share = FIXED_SHARES
        for event in self._load_events:
            if isinstance(event, SwitchUnmetered) and event.is_active(time_s):
                load_share *= event.load_factor
                generation_share *= event.generation_factor
        return min(load_share, 1.0), generation_share

    def compute_rating_factor(self, time_s: float) -> Float32Array:
        factor = np.ones(len(self._shard.feeders), np.float32)
        for event, feeders in self._derates:
            if event.is_active(time_s):
                np.minimum.at(factor, feeders, event.factor)
        return factor

    def compute_failed_fraction(self, time_s: float) -> float:
        return sum(event.fraction for event in self._device_failures if event.is_active(time_s))

    def compute_meter_faults(self, time_s: float) -> tuple[Float32Array, BoolArray]:
        """Return the factor of each cell's meter readings, and whether they are frozen."""
        factor = np.ones(len(self._shard.cells), np.float32)
        is_frozen = np.zeros(len(factor), np.bool_)
        for event, cells in self._meter_faults:
            if event.factor is None:
                is_frozen[cells] |= event.is_active(time_s)
            elif event.is_active(time_s):
                factor[cells] *= event.factor
        return factor, is_frozen

    def find_voltage_faults(self, time_s: float) -> dict[int, float | None]:
        return {
            self._shard.homes.index(event.home): event.voltage_pu
            for event in self._voltage_faults
            if event.is_active(time_s)
        }

    def compute_impairments(self, time_s: float) -> Impairments | None:
        """Return None if every home's link is perfect."""
        is_offline = self._is_silent.copy()
        for event, homes in self._cut_off_homes:
            if event.is_active(time_s) and getattr(event, "link", "devices") == "devices":
                is_offline[homes] = True
        loss, duplicate, max_delay_s = rates = np.zeros((3, len(self._shard.cells)), np.float32)
        for link, cells in self._lossy_cells:
            if link.is_active(time_s):
                loss[cells] += (1 - loss[cells]) * link.loss
                duplicate[cells] += (1 - duplicate[cells]) * link.duplicate
                max_delay_s[cells] += link.delay_s
        impairments = Impairments(self._home_start, is_offline, loss, duplicate)
        shortest_s, longest_s = self._settings.field.create_model().link_delay_s
        if not (longest_s or max_delay_s.any()):
            return impairments if is_offline.any() or rates.any() else None
        # A new generator with the same seed gives each home the same delay at every call.
        generator = np.random.default_rng([self._settings.seed, self._shard.cells[0], 4])
        model_share, event_share = generator.random((2, len(is_offline)), np.float32)
        delay_s = event_share * np.repeat(max_delay_s, np.diff(self._home_start))
        delay_s += shortest_s + model_share * (longest_s - shortest_s)
        return impairments._replace(delay_s=delay_s, max_delay_s=float(delay_s.max()))

    def find_cut_off_homes(self, time_s: float) -> BoolArray:
        """Mark the homes that are out of their head's reach, or were within the last lease."""
        is_cut_off = self._is_silent.copy()
        for event, homes in self._cut_off_homes:
            is_cut_off[homes] |= self._is_recent(event, time_s)
        return is_cut_off

    def find_impaired_homes(self, time_s: float) -> BoolArray:
        """Mark the homes that are cut off, and likewise those with a lossy link."""
        is_impaired = self.find_cut_off_homes(time_s)
        for event, cells in self._lossy_cells:
            if (event.loss or event.delay_s) and self._is_recent(event, time_s):
                is_impaired[self._list_homes(cells)] = True
        return is_impaired

    def get_rebooted_homes(self, reboot: RebootDevices) -> Int32Array:
        return next(homes for event, homes in self._cut_off_homes if event is reboot)

    def _is_recent(self, event: FieldEvent, time_s: float) -> bool:
        return event.at_s <= time_s < event.end_s + self._settings.timing.envelope_lease_s

    def _list_homes(self, cells: Int32Array) -> Int32Array:
        is_selected = np.zeros(len(self._shard.cells), np.bool_)
        is_selected[cells] = True
        return np.flatnonzero(np.repeat(is_selected, np.diff(self._home_start))).astype(np.int32)


def _localise_indices(indices: NDArray[np.integer], span: slice) -> tuple[Int32Array, Float32Array]:
    """Return the indices in `span`, counted from its start, and their positions from 0 to 1."""
    positions = np.flatnonzero((indices >= span.start) & (indices < span.stop))
    ranks = (positions / len(indices)).astype(np.float32)
    return (indices[positions] - span.start).astype(np.int32), ranks
