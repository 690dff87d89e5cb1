"""The solar power that polled homes surely had when their neighbours read a voltage.

Each polled reading is compared with a model in which the other homes have their last reported
power. If a cloud had removed that power, the reading hides part of the voltage without devices.

Invariant: a cloud that shades a home's neighbours shades that home too, and so shows in its next
report. A home's power thus counts as sure except for the largest relative change between the last
two reports of any home in its cell, or of all but a few in its MV tree.
"""

import math
from itertools import pairwise
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.envelopes.safety.bounds import get_larger, get_smaller
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.flows import Phasors
from cellvpp.envelopes.safety.power_errors import READ_TIME_ERROR_S
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import (
    EXPORT,
    KIND_COUNT,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
    UInt8Array,
)
from cellvpp.numerics.compiler import kernel
from cellvpp.protocol.gateway_frames import LEASED, OFFLINE

# At a 300 s poll, the other homes report within 15 s, and room needs 30 s of agreeing readings.
_TREE_QUANTILE: Final = 0.95


class _Systems(NamedTuple):
    """The polled solar systems, by cell. The last three are of each one's newest report."""

    devices: Int64Array
    homes: Int64Array
    cells: Int64Array
    has_no_battery: BoolArray
    read_s: Float64Array
    available_w: Float32Array
    changes: Float32Array  # relative to the report before it; 1 for a first report or none


class PolledSolar:
    """Remembers each polled solar system's last report. A battery's power is never sure."""

    def __init__(self, tiers: Tiers, register: Register, telemetry: TelemetryStore) -> None:
        self._telemetry, table = telemetry, telemetry.table
        kinds = (np.arange(len(table.band_start) - 1) % KIND_COUNT).repeat(
            np.diff(table.band_start)
        )
        devices = np.flatnonzero((kinds == SOLAR) & register.is_polled[table.home])
        homes = table.home[devices].astype(np.int64)
        cells = table.home_start.searchsorted(homes, side="right") - 1
        self._tree_start = cells.searchsorted(tiers.grid.mv.connection_start).tolist()
        self._systems = _Systems(
            devices,
            homes,
            cells,
            register.battery_w[homes] == 0,
            np.full(len(homes), -np.inf),
            np.zeros(len(homes), np.float32),
            np.ones(len(homes), np.float32),
        )

    def subtract_sure_power(self, readings: Readings) -> None:
        """Lower each home's export `error_w` by the export that it has reported, less changes."""
        telemetry, systems = self._telemetry, self._systems
        cell_changes = np.zeros(len(telemetry.table.home_start), np.float32)
        changes = _update_changes(
            systems, telemetry.status, readings.read_s, telemetry.powers.maximum_w, cell_changes
        )
        for start, stop in pairwise(self._tree_start):
            if start < stop:
                rank = math.ceil((stop - start - 1) * _TREE_QUANTILE)
                changes[start:stop].partition(rank)
                cells = cell_changes[systems.cells[start] : systems.cells[stop - 1] + 1]
                np.maximum(cells, changes[start + rank], out=cells)
        powers = telemetry.net_export_w, readings.load_w, readings.device_va
        _subtract_power(systems, telemetry.status, powers, cell_changes, readings.error_w[EXPORT])


@kernel
def _update_changes(
    systems: _Systems,
    status: UInt8Array,
    read_s: Float64Array,
    maximum_w: Int32Array,
    cell_changes: Float32Array,
) -> Float32Array:
    """Record new reports, and return the changes, or 0 if offline. Each cell gets its largest."""
    changes = np.empty_like(systems.changes)
    for index in range(len(changes)):
        home, cell = np.uint64(systems.homes[index]), np.uint64(systems.cells[index])
        is_online, old_s = status[home] != OFFLINE, systems.read_s[index]
        if is_online & (read_s[home] > old_s + READ_TIME_ERROR_S):
            old_w, new_w = systems.available_w[index], max(maximum_w[systems.devices[index]], 0)
            change = abs(new_w - old_w) / max(old_w, new_w, 1)
            systems.changes[index] = change if old_s > -np.inf else 1
            systems.available_w[index], systems.read_s[index] = new_w, read_s[home]
        changes[index] = systems.changes[index] * np.float32(is_online)
        if changes[index] > cell_changes[cell]:
            cell_changes[cell] = changes[index]
    return changes


@kernel
def _subtract_power(
    systems: _Systems,
    status: UInt8Array,
    powers: tuple[Int32Array, Float32Array, Phasors],
    cell_changes: Float32Array,
    error_w: Float32Array,
) -> None:
    net_export_w, load_w, device_va = powers
    for index in range(len(systems.homes)):
        home = np.uint64(systems.homes[index])
        is_sure = (status[home] == LEASED) & (net_export_w[home] != UNKNOWN)
        share = np.float32(is_sure & systems.has_no_battery[index])
        power_w = get_smaller(device_va[home].real, np.float32(net_export_w[home]) + load_w[home])
        error_w[home] -= get_larger(power_w, 0) * share * (1 - cell_changes[systems.cells[index]])
