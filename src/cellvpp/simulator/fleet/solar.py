"""Available solar power, from the sun's position, each roof's orientation and moving cloud."""

import math
from typing import Final

import numpy as np

from cellvpp.numerics.arrays import Float32Array, Int32Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.vectorisation import get_span
from cellvpp.simulator.fleet.daily import DAY_S
from cellvpp.simulator.fleet.profiles import ProfilePlayer

_LATITUDE: Final = math.radians(35)
_DECLINATION: Final = math.radians(12)  # late spring
_ROOF_TILT: Final = math.radians(22)
_SYSTEM_EFFICIENCY: Final = 0.93
_DIFFUSE_SHARE: Final = 0.12

# Thin cloud is the product of two travelling waves. Columns: east and north, in radians per km.
_WAVE_VECTORS: Final = np.array([[0.8, 0.3], [-0.2, 0.55]])
_WIND_KM_PER_S: Final = np.array([0.008, 0.004])
_THIN_CLOUD_DEPTH: Final = 0.1


class SolarSystems:
    """The solar systems of one shard."""

    def __init__(
        self,
        rating_w: Int32Array,
        home_start: Int32Array,
        position_km: Float32Array,
        generator: np.random.Generator,
        profiles: ProfilePlayer | None = None,
    ) -> None:
        self._profiles = profiles
        azimuth = generator.normal(0, math.radians(40), len(rating_w))  # east of the equator
        self._rating_w = rating_w
        self._eastward = np.sin(azimuth).astype(np.float32)
        self._home_start = home_start
        self._wave_phase = _WAVE_VECTORS @ position_km.T

    def compute_power(
        self, solar_time_s: float, irradiance: Float32Array, available_w: Int32Array
    ) -> None:
        """`irradiance`, of shape (cells,), is the fraction that the scenario's clouds transmit."""
        self._compute_modelled_power(solar_time_s, irradiance, available_w)
        if profiles := self._profiles:
            profile_w = available_w.astype(np.int32)  # a profile can exceed the ratings
            profiles.set_power(solar_time_s, profile_w)
            shaded_w = profile_w * np.repeat(irradiance, np.diff(self._home_start))
            shaded_w = np.minimum(shaded_w, self._rating_w)
            np.copyto(available_w, shaded_w, "unsafe", where=profiles.has_profile)

    def _compute_modelled_power(
        self, solar_time_s: float, irradiance: Float32Array, available_w: Int32Array
    ) -> None:
        sun = _compute_sun_direction(solar_time_s)
        if sun[2] <= 0:
            available_w.fill(0)
            return
        # Transmittance of the air mass 1 / sin(elevation), relative to the zenith.
        clear_sky = 0.7 ** (sun[2] ** -0.678 - 1)
        waves = np.sin(self._wave_phase - (_WAVE_VECTORS @ _WIND_KM_PER_S * solar_time_s)[:, None])
        thin_cloud = 1 - _THIN_CLOUD_DEPTH / 2 * (1 + waves[0] * waves[1])
        intensity = (_SYSTEM_EFFICIENCY * clear_sky * thin_cloud * irradiance).astype(np.float32)
        _compute_available(
            self._rating_w, self._eastward, self._home_start, sun, intensity, available_w
        )


def _compute_sun_direction(solar_time_s: float) -> tuple[float, float, float]:
    """Return the unit vector to the sun: east, towards the equator, and up."""
    hour_angle = math.tau * (solar_time_s / DAY_S - 0.5)
    meridian, polar = math.cos(_DECLINATION) * math.cos(hour_angle), math.sin(_DECLINATION)
    return (
        -math.cos(_DECLINATION) * math.sin(hour_angle),
        math.sin(_LATITUDE) * meridian - math.cos(_LATITUDE) * polar,
        math.cos(_LATITUDE) * meridian + math.sin(_LATITUDE) * polar,
    )


@kernel
def _compute_available(
    rating_w: Int32Array,
    eastward: Float32Array,
    home_start: Int32Array,
    sun: tuple[float, float, float],
    intensity: Float32Array,
    available_w: Int32Array,
) -> None:
    """available = rating * intensity[cell] * (diffuse + (1 - diffuse) * max(0, sun . normal))."""
    east = np.float32((1 - _DIFFUSE_SHARE) * sun[0] * math.sin(_ROOF_TILT))
    equator = np.float32((1 - _DIFFUSE_SHARE) * sun[1] * math.sin(_ROOF_TILT))
    up = np.float32((1 - _DIFFUSE_SHARE) * sun[2] * math.cos(_ROOF_TILT))
    for cell in range(len(intensity)):
        for home in get_span(home_start, cell):
            sine = eastward[home]
            direct = east * sine + equator * np.sqrt(np.float32(1) - sine * sine) + up
            share = np.float32(_DIFFUSE_SHARE) + max(direct, np.float32(0))
            available_w[home] = np.float32(rating_w[home]) * intensity[cell] * share
