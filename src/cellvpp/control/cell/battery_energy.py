"""Adds to a shard's offers the battery power that can be held for each horizon."""

from typing import Final

import numpy as np

from cellvpp.arrays import BATTERY, KIND_COUNT, UNKNOWN, BoolArray
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.market.endurance import BATTERY_EFFICIENCY, BatteryOffers, compute_sustained_fractions
from cellvpp.market.flexibility import Flexibility
from cellvpp.market.offers import DOWN, HORIZONS_S, SUSTAINED_W, UP, Offers, sum_spans
from cellvpp.model.register import Register

_MAX_SAMPLE_COUNT: Final = 512
_UPDATE_PERIOD_S: Final = 15.0
_READING_VALIDITY_S: Final = 60.0


class EnduranceEstimator:
    """Simulates holds on a sample of the shard's batteries."""

    def __init__(self, telemetry: TelemetryStore, register: Register) -> None:
        table, self._telemetry = telemetry.table, telemetry
        bands = np.repeat(np.arange(len(table.band_start) - 1), np.diff(table.band_start))
        devices = np.flatnonzero(bands % KIND_COUNT == BATTERY)
        self._devices = devices[:: len(devices) // _MAX_SAMPLE_COUNT + 1]
        self._homes, self._cells = table.home[self._devices], bands[self._devices] // KIND_COUNT
        self._capacity_wh = register.battery_wh[self._homes].astype(np.float64)
        self._cell_capacity_wh = sum_spans(register.battery_wh, table.home_start).clip(1)
        self._fractions = np.zeros((2, len(HORIZONS_S)))
        self._updated_s = self._measured_s = -np.inf

    def update_offers(
        self, offers: Offers, flexibility: Flexibility, is_offering: BoolArray, now_s: float
    ) -> None:
        """Fill the `SUSTAINED_W` columns of `offers`."""
        is_sampled = is_offering[self._homes]
        if (self._telemetry.battery_energy_wh[self._devices[is_sampled]] != UNKNOWN).any():
            if now_s >= self._measured_s + _UPDATE_PERIOD_S:
                self._measured_s = now_s
                self._update_fractions(flexibility, now_s)
        elif is_sampled.any() and now_s >= self._updated_s + _READING_VALIDITY_S:
            self._update_fractions(flexibility, now_s)
        sustained_w = offers.available_w[:, :, BATTERY, None] * self._fractions
        offers.totals[:, SUSTAINED_W] = sustained_w.reshape(len(sustained_w), -1)

    def _update_fractions(self, flexibility: Flexibility, now_s: float) -> None:
        """A battery without a reading takes its cell's state of charge."""
        self._updated_s = now_s
        reading_wh = self._telemetry.battery_energy_wh[self._devices]
        charge = (self._telemetry.stored_wh / self._cell_capacity_wh)[self._cells]
        vacancy = (self._telemetry.storable_wh / self._cell_capacity_wh)[self._cells]
        stored_wh = np.where(reading_wh == UNKNOWN, charge * self._capacity_wh, reading_wh)
        storable_wh = (charge + vacancy) * self._capacity_wh - stored_wh
        baseline_w = flexibility.device_baseline_w[self._devices].astype(np.float64)
        up_w, down_w = flexibility.device_w[:, self._devices].astype(np.float64, order="C")
        self._fractions[UP] = compute_sustained_fractions(
            BatteryOffers(up_w, baseline_w, stored_wh * BATTERY_EFFICIENCY)
        )
        self._fractions[DOWN] = compute_sustained_fractions(
            BatteryOffers(down_w, -baseline_w, storable_wh / BATTERY_EFFICIENCY)
        )
