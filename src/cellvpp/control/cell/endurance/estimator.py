"""Adds to a shard's offers the power that lasts for each horizon, and the energy to recover."""

from typing import Final

import numpy as np

from cellvpp.control.cell.endurance.battery_sample import MAX_SAMPLE_COUNT, BatterySample
from cellvpp.control.cell.endurance.daily_profile import (
    EV_OFFERS,
    IRRADIANCE,
    SLOT_S,
    DailyProfile,
)
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.cell.undispatched.estimator import ReboundEstimator
from cellvpp.control.host.context import HeadContext
from cellvpp.market.endurance import (
    EXTRA_CHARGING_H,
    LEADS_S,
    OfferForecast,
    compute_sustained_fractions,
)
from cellvpp.market.flexibility import Flexibility
from cellvpp.market.offers import DOWN, HORIZONS_S, UP, Offers
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import (
    EV_CHARGER,
    KIND_COUNT,
    SOLAR,
    BoolArray,
    Float64Array,
)
from cellvpp.protocol.entries import EnergyDigest

_UPDATE_PERIOD_S: Final = 15.0
# Until a profile shows when vehicles finish, leave and arrive, their offers decay in about an hour.
_CHARGER_DECAY_S: Final = 3600.0


class EnduranceEstimator:
    """Simulates holds on samples of the shard's batteries and solar systems."""

    def __init__(
        self,
        context: HeadContext,
        telemetry: TelemetryStore,
        register: Register,
        rebounds: ReboundEstimator,
        digest: EnergyDigest | None,
    ) -> None:
        table, self._context, self._telemetry = telemetry.table, context, telemetry
        kinds = (np.arange(len(table.band_start) - 1) % KIND_COUNT).repeat(
            np.diff(table.band_start)
        )
        solar = np.flatnonzero(kinds == SOLAR)
        self._solar_devices = solar[:: len(solar) // MAX_SAMPLE_COUNT + 1].copy()
        self._solar_homes = table.home[self._solar_devices]
        self._solar_rating_w = register.solar_w[self._solar_homes].astype(np.float64)
        self._batteries, self._profile = (
            BatterySample(telemetry, register, rebounds),
            DailyProfile(),
        )
        self._fractions = np.zeros((2, len(HORIZONS_S)))
        if digest:
            self._profile.values = digest.daily_profile.copy()
        self._rebounds, self._logged_s, self._updated_s = rebounds, context.now_s, -np.inf

    def update_offers(
        self, offers: Offers, flexibility: Flexibility, is_offering: BoolArray
    ) -> None:
        """Fill `sustained_w` and `recovery_wh`, after the round of the `ReboundEstimator`."""
        now_s = self._context.now_s
        if now_s >= self._updated_s + _UPDATE_PERIOD_S and is_offering.any():
            self._updated_s = now_s
            self._batteries.record_telemetry(flexibility, is_offering)
            self._update_fractions(offers, flexibility, is_offering)
        offers.sustained_w[:] = offers.available_w.sum(axis=2)[:, :, None] * self._fractions
        offers.recovery_wh[:] = self._rebounds.sums.deficit_wh
        if now_s >= self._logged_s + SLOT_S:
            self._logged_s = now_s
            self._context.commit(EnergyDigest(self._profile.values.copy()), lambda: None)

    def _update_fractions(
        self, offers: Offers, flexibility: Flexibility, is_offering: BoolArray
    ) -> None:
        batteries, available_w = self._batteries, offers.available_w.sum(axis=0)
        home_count = np.count_nonzero(is_offering)
        is_sampled = is_offering[self._solar_homes]
        devices, rating_w = self._solar_devices[is_sampled], self._solar_rating_w[is_sampled]
        solar_w = self._telemetry.powers.preferred_w[devices].astype(np.float64)
        sums_w = [self._telemetry.load_w.sum(where=is_offering), *available_w[:, EV_CHARGER]]
        sample = np.append(solar_w.sum() / max(rating_w.sum(), 1), np.array(sums_w) / home_count)
        sample = np.append(sample, batteries.compute_profile_values())
        self._profile.record_sample(sample, self._context.settings.read_wall_clock().timestamp())
        forecast = self._profile.compute_forecast(LEADS_S)

        scale = 1 / (batteries.cell_scales.sum() or 1)  # from the shard to the sampled batteries
        charger_w = scale * home_count * np.ascontiguousarray(forecast[:, EV_OFFERS].T)
        if not self._profile.covers_lead(LEADS_S[-1]):
            charger_w *= np.exp(-LEADS_S / _CHARGER_DECAY_S)
        charger_wh = EXTRA_CHARGING_H * charger_w
        charger_wh[UP] = np.inf  # a vehicle that pauses keeps its demand
        output_w = flexibility.device_baseline_w[devices]
        output_w = np.minimum(
            _forecast_solar_w(solar_w, rating_w, forecast[:, IRRADIANCE]),
            np.where(output_w < solar_w, output_w, np.inf),
        ).sum(axis=1)
        solar_offer_w = np.outer(scale * available_w[:, SOLAR], output_w / max(output_w[0], 1))
        home_solar_w = _forecast_solar_w(
            batteries.solar_w, batteries.solar_rating_w, forecast[:, IRRADIANCE]
        )
        for direction in (UP, DOWN):
            arrays = batteries.forecast_offers(
                direction, forecast, home_solar_w - batteries.solar_w
            )
            preferred_w, limit_w, energy_wh, opposite_wh, deficit_wh = (
                array.astype(np.float32) for array in arrays
            )
            others = charger_w[direction], charger_wh[direction], solar_offer_w[direction]
            self._fractions[direction] = compute_sustained_fractions(
                OfferForecast(
                    preferred_w,
                    limit_w,
                    energy_wh,
                    opposite_wh,
                    *others,
                    deficit_wh,
                    self._rebounds.taper_h,
                )
            )


def _forecast_solar_w(
    solar_w: Float64Array, rating_w: Float64Array, irradiance: Float64Array
) -> Float64Array:
    """Return (leads, systems). A fall scales the present power, and a rise the rating."""
    factors = (irradiance / max(irradiance[0], 1e-9)).clip(max=1)
    rises = (irradiance - irradiance[0]).clip(0)
    forecast_w: Float64Array = np.outer(factors, solar_w) + np.outer(rises, rating_w)
    return forecast_w
