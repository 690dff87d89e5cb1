"""Forecasts a shard's solar, load and EV offers from its own past, by the wall clock's time of day.

The forecast follows the previous days. During the first day, the sun and the load continue the last
hour's trend. The other columns depend on the dispatch and the envelopes, so they stay as they are.
"""

from typing import Final

import numpy as np

from cellvpp.numerics.arrays import Float32Array, Float64Array

# Columns:
IRRADIANCE: Final = 0  # the available fraction of the solar rating
LOAD: Final = 1  # watts per home
EV_OFFERS: Final = slice(2, 4)  # watts per home, up and down
GRID_BATTERY: Final = 4  # the preferred power per battery without solar, which may follow a tariff
ADMITTED_FRACTION: Final = 5  # of the batteries' upward range, by their envelopes
COLUMN_COUNT: Final = 6

SLOT_S: Final = 300.0
_SLOT_COUNT: Final = 288
_NEWEST_DAY_WEIGHT: Final = 0.3
_MIN_KNOWN_FRACTION: Final = 0.8  # of the slots ahead
# A forecast scales the profile's change by (present + offset) / (profile + offset).
_SCALE_OFFSET: Final = 0.2  # of the profile's peak
_TREND_SLOT_COUNT: Final = 12
_TREND_SHRINKAGE_S: Final = 850.0  # a trend over less than about this time is mostly noise
_NOON_IRRADIANCE: Final = 0.85  # under a clear sky
_DAILY_RADIANS_PER_S: Final = 2 * np.pi / (SLOT_S * _SLOT_COUNT)


class DailyProfile:
    """`values` (slots, columns) is NaN where unknown. A slot is written once it has passed."""

    def __init__(self) -> None:
        self.values: Float32Array = np.full((_SLOT_COUNT, COLUMN_COUNT), np.nan, np.float32)
        self._time_s, self._present = 0.0, np.zeros(COLUMN_COUNT)
        self._slot_samples: list[Float64Array] = []

    def record_sample(self, sample: Float64Array, time_s: float) -> None:
        if self._slot_samples and time_s // SLOT_S != self._time_s // SLOT_S:
            row = self.values[int(self._time_s // SLOT_S) % _SLOT_COUNT]
            mean, self._slot_samples = np.mean(self._slot_samples, axis=0), []
            row[:] = np.where(np.isnan(row), mean, row + _NEWEST_DAY_WEIGHT * (mean - row))
        self._time_s, self._present = time_s, sample
        self._slot_samples.append(sample)

    def compute_forecast(self, leads_s: Float64Array) -> Float64Array:
        """Return (leads, columns) values for increasing `leads_s` from 0, the newest sample."""
        if self.covers_lead(leads_s[-1]):
            return self._follow_profile(*self._select_ahead(leads_s[-1]), leads_s).clip(0)
        return self._continue_trend(leads_s).clip(0)

    def covers_lead(self, lead_s: float) -> bool:
        """Return whether previous days, and not a trend, give the forecast up to `lead_s`."""
        return bool(len(self._select_ahead(lead_s)[0]) > _MIN_KNOWN_FRACTION * lead_s / SLOT_S)

    def _select_ahead(self, lead_s: float) -> tuple[Float64Array, Float32Array]:
        """The previous slot is included, because the present one's centre may be ahead."""
        return self._select_slots(-1, int(lead_s / SLOT_S) + 2)

    def _select_slots(self, start: int, stop: int) -> tuple[Float64Array, Float32Array]:
        """Return the known slots' centres and values. Slots and times count from the present."""
        slots = int(self._time_s // SLOT_S) + np.arange(start, stop)
        slots = slots[~np.isnan(self.values[slots % _SLOT_COUNT, 0])]
        return (slots + 0.5) * SLOT_S - self._time_s, self.values[slots % _SLOT_COUNT]

    def _follow_profile(
        self, times_s: Float64Array, values: Float32Array, leads_s: Float64Array
    ) -> Float64Array:
        profile = np.column_stack([np.interp(leads_s, times_s, column) for column in values.T])
        offsets = _SCALE_OFFSET * np.nanmax(self.values, axis=0) + 1e-9
        scales = (self._present + offsets) / (profile[0] + offsets)
        forecast: Float64Array = self._present + scales * (profile - profile[0])
        return forecast

    def _continue_trend(self, leads_s: Float64Array) -> Float64Array:
        """Fit `slope * sin(angle)`. Solar also has the curvature of the sun's daily cosine."""
        times_s, values = self._select_slots(-_TREND_SLOT_COUNT, 0)
        angles = _DAILY_RADIANS_PER_S * np.append(times_s, leads_s)
        levels = np.tile(self._present, (len(angles), 1))
        levels[:, IRRADIANCE] *= np.cos(angles)
        past_sines, sines = np.split(np.sin(angles), [len(times_s)])
        information = past_sines @ past_sines
        weight = information / (information**2 + (_DAILY_RADIANS_PER_S * _TREND_SHRINKAGE_S) ** 4)
        slopes = weight * past_sines @ (values - levels[: len(times_s)])
        # Without a trend, the sun is assumed to be setting, which promises the least solar power.
        steepest = max(_NOON_IRRADIANCE**2 - self._present[IRRADIANCE] ** 2, 0) ** 0.5
        sun_slope = slopes[IRRADIANCE] - (1 - weight * information) * steepest
        slopes[IRRADIANCE], slopes[LOAD + 1 :] = np.clip(sun_slope, -steepest, steepest), 0
        forecast: Float64Array = levels[len(times_s) :] + np.outer(sines, slopes)
        return forecast
