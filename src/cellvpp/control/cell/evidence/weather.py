"""Homes without a fresh reading share the sun and the EV charging of their online neighbours."""

from collections import deque
from typing import Final

import numpy as np

from cellvpp.control.cell.evidence.arrays import Evidence, Readings
from cellvpp.control.cell.evidence.neighbours import NeighbourMean
from cellvpp.market.home import clip_to_envelope
from cellvpp.market.offers import DOWN, UP
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import (
    BATTERY,
    EV_CHARGER,
    EXPORT,
    IMPORT,
    SOLAR,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.masks import count_marked, sum_marked
from cellvpp.numerics.vectorisation import get_span
from cellvpp.protocol.gateway_frames import OFFLINE

# Rows of the weather.
IRRADIANCE: Final = 0  # the available fraction of the solar rating
CHARGING: Final = 1  # the fraction of the chargers that are active
# The other elements of the surroundings.
DEFAULT_EXPORT: Final = 2  # per home, in W
SPREAD: Final = 3  # the standard deviation of the irradiance
# Of the sun's movement since a polled home's reading, by which its own roof may differ.
_STALE_SOLAR_ERROR: Final = 0.5
# The same of the direct homes' mean load, which is older than the sun and has a sampling error.
_STALE_LOAD_ERROR: Final = 1.5
_HOME_LOAD_NOISE_W: Final = 500.0  # of one home's load from one poll to the next; independent


class Weather:
    """Polled homes' readings are minutes old, so they count only in a shard without direct ones."""

    def __init__(self, register: Register, home_start: Int32Array, poll_round_count: int) -> None:
        """A polled home's reading is up to `poll_round_count` rounds old."""
        cell_count = len(home_start) - 1
        self._home_start, self._ratings_w = home_start, (register.solar_w, register.ev_charger_w)
        self._is_counted = ~register.is_polled | register.is_polled.all()
        self.means = NeighbourMean(cell_count), NeighbourMean(cell_count)
        self.values = np.full((2, cell_count), np.nan)  # NaN until a home has been online
        self.surroundings = np.full(4, np.nan)  # see `PlanTerms`
        self._polled_rating_w = sum_marked(register.solar_w, register.is_polled, home_start)
        self._polled_counts = count_marked(register.is_polled, home_start)
        # Of the rounds in one poll interval: each cell's irradiance, and the observers' mean load.
        self._irradiances: deque[Float64Array] = deque(maxlen=poll_round_count)
        self._loads_w: deque[float] = deque(maxlen=poll_round_count)
        self._load_noise_w = 0.0
        self._was_observed, self._spread = np.zeros(cell_count, np.bool_), np.nan

    def record_readings(self, readings: Readings) -> None:
        sums = _sum_readings(self._home_start, self._ratings_w, self._is_counted, readings)
        self.sums = sums.transpose(2, 0, 1)
        for row, mean in enumerate(self.means):
            mean.update_values(sums[row, 0], sums[row, 1], self.surroundings[row])
        self._reduce_deviations(self.means[IRRADIANCE].values, sums[IRRADIANCE, 1] > 0)
        self.update_values()
        self._irradiances.append(self.values[IRRADIANCE].copy())
        if self._loads_w.maxlen:
            loads_w = readings.load_w.compress(self._is_counted & (readings.status != OFFLINE))
            if len(loads_w):
                self._loads_w.append(float(loads_w.mean()))
                self._load_noise_w = _HOME_LOAD_NOISE_W / len(loads_w) ** 0.5

    def update_values(self) -> None:
        self.values[:] = [mean.describe_values().clip(0, 1) for mean in self.means]

    def estimate_powers_w(
        self, evidence: Evidence, homes: Int64Array, cells: Int64Array
    ) -> Float64Array:
        """Return the net export of `homes`, in `cells`, leased and on defaults: (2, homes)."""
        return _estimate_powers_w(evidence, self._ratings_w, self.values, homes, cells)

    def compute_sun_range_w(self, readings: Readings) -> Int64Array:
        """Return the most that the sun can add to and remove from each cell's default export."""
        return _sum_sun_range_w(self._home_start, self._ratings_w[0], self.values, readings)

    def estimate_stale_power_w(self) -> Float64Array:
        """Return the error of each cell's polled homes, from the weather since their readings.

        Their sun follows their neighbours', but their loads stay as read.
        """
        moved = np.nan_to_num(self.values[IRRADIANCE] - list(self._irradiances or self.values[:1]))
        solar_w = self._polled_rating_w * _STALE_SOLAR_ERROR * np.abs(moved.mean(axis=0))
        moved_w = abs(np.array(self._loads_w or [0.0]) - (self._loads_w or [0.0])[-1])
        # The loads' last step may repeat in each of the two rounds that a report looks ahead.
        changes_w = np.array([moved_w.mean(), moved_w[-2:][0]]) - self._load_noise_w
        load_w = _STALE_LOAD_ERROR * changes_w.clip(0) @ (1, 2)
        return np.asarray(solar_w + self._polled_counts * load_w)

    def _reduce_deviations(self, irradiance: Float64Array, is_observed: BoolArray) -> None:
        """As the observed cells become more uniform, the others approach their mean too."""
        mean, spread = self.surroundings[[IRRADIANCE, SPREAD]]
        if is_observed.any():
            mean, spread = irradiance[is_observed].mean(), irradiance[is_observed].std()
        if spread < self._spread and (is_observed == self._was_observed).all():
            irradiance += ~is_observed * (mean - irradiance) * (1 - spread / self._spread)
        self._was_observed[:], self._spread = is_observed, spread


@kernel
def _sum_readings(
    home_start: Int32Array,
    ratings_w: tuple[Int32Array, Int32Array],
    is_counted: BoolArray,
    readings: Readings,
) -> Int64Array:
    """Return the numerator and the denominator of each row of the weather: (2, 2, cells)."""
    sums = np.empty((2, 2, len(home_start) - 1), np.int64)
    for cell in range(sums.shape[2]):
        solar_w = rated_w = active_count = charger_count = 0
        for home in get_span(home_start, cell):
            is_online = is_counted[home] & (readings.status[home] != OFFLINE)
            solar_w += readings.preferred_w[SOLAR, home] * is_online
            rated_w += ratings_w[0][home] * is_online
            active_count += (readings.preferred_w[EV_CHARGER, home] < 0) & is_online
            charger_count += (ratings_w[1][home] > 0) & is_online
        sums[IRRADIANCE, 0, cell], sums[IRRADIANCE, 1, cell] = solar_w, rated_w
        sums[CHARGING, 0, cell], sums[CHARGING, 1, cell] = active_count, charger_count
    return sums


@kernel
def _sum_sun_range_w(
    home_start: Int32Array, rating_w: Int32Array, weather: Float64Array, readings: Readings
) -> Int64Array:
    """By day, solar power is between 0 and its rating. The result has shape (cells, 2)."""
    range_w, preferred_w = np.zeros((len(home_start) - 1, 2), np.int64), readings.preferred_w
    for cell in range(len(range_w)):
        up_w = down_w = 0
        for home in get_span(home_start, cell):
            solar_w = int(preferred_w[SOLAR, home])
            rise = weather[IRRADIANCE, cell] - readings.weather[IRRADIANCE, home]
            if readings.status[home] == OFFLINE and np.isfinite(rise):
                solar_w = max(solar_w + int(rating_w[home] * rise), 0)
            other_w = preferred_w[BATTERY, home] + preferred_w[EV_CHARGER, home]
            default_w = readings.default_w[EXPORT, home], readings.default_w[IMPORT, home]
            envelope = (readings.load_w[home], *default_w)
            power_w = clip_to_envelope(other_w + solar_w, *envelope)
            highest_w = max(solar_w, rating_w[home] * (solar_w > 0))
            up_w += clip_to_envelope(other_w + highest_w, *envelope) - power_w
            down_w += power_w - clip_to_envelope(other_w, *envelope)
        range_w[cell, UP], range_w[cell, DOWN] = up_w, down_w
    return range_w


@kernel
def _estimate_powers_w(
    evidence: Evidence,
    ratings_w: tuple[Int32Array, Int32Array],
    weather: Float64Array,
    homes: Int64Array,
    cells: Int64Array,
) -> Float64Array:
    """A charger has switched as often as the neighbours' chargers have left its last state."""
    powers_w, readings = np.zeros((2, len(homes))), evidence.readings
    default_w, margin_w = readings.default_w, evidence.leases.margin_w
    for index, home in enumerate(homes):
        solar_step_w = probability = 0.0
        charger_w = readings.preferred_w[EV_CHARGER, home]
        if readings.status[home] == OFFLINE:
            rise = weather[IRRADIANCE, cells[index]] - readings.weather[IRRADIANCE, home]
            solar_step_w = ratings_w[0][home] * rise if np.isfinite(rise) else 0.0
            old, new = float(readings.weather[CHARGING, home]), weather[CHARGING, cells[index]]
            ratio = new / old if charger_w < 0 else (1 - new) / (1 - old)
            probability = 1 - ratio if ratio < 1 else 0.0
        step_w = max(int(solar_step_w), min(-readings.preferred_w[SOLAR, home], 0))
        switch_w = -charger_w if charger_w < 0 else -ratings_w[1][home]
        for weight, added_w in ((1 - probability, step_w), (probability, step_w + switch_w)):
            preferred_w, load_w = _apply_step(readings, home, added_w), readings.load_w[home]
            for row, is_leased in enumerate((1, 0)):
                export_w = default_w[EXPORT, home] + margin_w[EXPORT, home] * is_leased
                import_w = default_w[IMPORT, home] + margin_w[IMPORT, home] * is_leased
                powers_w[row, index] += weight * (
                    clip_to_envelope(preferred_w, load_w, export_w, import_w) - load_w
                )
    return powers_w


@inline_kernel
def _apply_step(readings: Readings, home: int, step_w: int) -> int:
    """A battery in self-consumption opposes `step_w` while that brings net export nearer to 0."""
    _, load_w, preferred_w, range_w, _, _ = readings
    total_w = preferred_w[BATTERY, home] + preferred_w[EV_CHARGER, home] + preferred_w[SOLAR, home]
    opposing_w = -min(max(total_w + step_w - load_w[home], min(step_w, 0)), max(step_w, 0))
    opposing_w = min(max(opposing_w, -range_w[DOWN, home]), range_w[UP, home])
    return int(total_w + step_w + opposing_w)
