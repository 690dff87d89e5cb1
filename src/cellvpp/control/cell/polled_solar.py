"""The solar power that polled homes surely had when their neighbours read a voltage.

Each polled reading is compared with a model in which the other homes have their last reported
power. If a cloud had removed that power, the reading hides part of the voltage without devices.

Invariant: a cloud that shades a home's neighbours shades that home too, and so shows in its next
report. A home's power thus counts as sure except for the largest relative change between the last
two reports of any home in its cell, or of all but a few in its MV tree.
"""

from itertools import pairwise
from typing import Final

import numpy as np

from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.power_errors import READ_TIME_ERROR_S
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import KIND_COUNT, SOLAR, UNKNOWN, Float32Array
from cellvpp.protocol.gateway_frames import LEASED, OFFLINE

# At a 300 s poll, the other homes report within 15 s, and room needs 30 s of agreeing readings.
_TREE_QUANTILE: Final = 0.95


class PolledSolar:
    """Remembers each polled solar system's last report. A battery's power is never sure."""

    def __init__(self, tiers: Tiers, register: Register, telemetry: TelemetryStore) -> None:
        self._telemetry, table = telemetry, telemetry.table
        kinds = (np.arange(len(table.band_start) - 1) % KIND_COUNT).repeat(
            np.diff(table.band_start)
        )
        self._devices = np.flatnonzero((kinds == SOLAR) & register.is_polled[table.home])
        self._homes = homes = table.home[self._devices]
        self._has_no_battery = register.battery_w[homes] == 0
        self._cells = table.home_start.searchsorted(homes, side="right") - 1
        self._tree_start = self._cells.searchsorted(tiers.grid.mv.connection_start).tolist()
        self._read_s = np.full(len(homes), -np.inf)
        self._available_w, self._changes = np.zeros((2, len(homes)), np.float32)

    def compute_sure_power_w(self, readings: Readings) -> Float32Array:
        """Return the part of each home's estimated export that it has reported, less changes."""
        telemetry, homes = self._telemetry, self._homes
        sure_w = np.zeros_like(readings.load_w)
        if len(homes):
            net_w = telemetry.net_export_w[homes]
            is_sure = (
                self._has_no_battery & (telemetry.status[homes] == LEASED) & (net_w != UNKNOWN)
            )
            power_w = np.minimum(readings.device_va.real[homes], net_w + readings.load_w[homes])
            sure_w[homes] = power_w.clip(0) * is_sure * (1 - self._update_changes(readings))
        return sure_w

    def _update_changes(self, readings: Readings) -> Float32Array:
        """Return the change that applies to each system. A first report is a change of 1."""
        telemetry, read_s = self._telemetry, readings.read_s[self._homes]
        is_online = telemetry.status[self._homes] != OFFLINE
        new = np.flatnonzero(is_online & (read_s > self._read_s + READ_TIME_ERROR_S))
        old_w, new_w = (
            self._available_w[new],
            telemetry.powers.maximum_w[self._devices[new]].clip(0),
        )
        is_known = self._read_s[new] > -np.inf
        self._changes[new] = np.where(
            is_known, abs(new_w - old_w) / np.maximum(old_w, new_w).clip(1), 1
        )
        self._available_w[new], self._read_s[new] = new_w, read_s[new]
        changes = np.where(self._read_s > -np.inf, self._changes, 1) * is_online
        cell_changes = np.zeros(len(telemetry.table.home_start), np.float32)
        np.maximum.at(cell_changes, self._cells, changes)
        applied = cell_changes[self._cells]
        for start, stop in pairwise(self._tree_start):
            if start < stop:
                least = np.quantile(changes[start:stop], _TREE_QUANTILE, method="higher")
                np.maximum(applied[start:stop], least, out=applied[start:stop])
        return np.asarray(applied)
