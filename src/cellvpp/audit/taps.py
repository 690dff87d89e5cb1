"""Regulators in the power flow.

The sweeps have no ratio within a tree, so each zone is referred to its feeder's source. Behind a
total ratio G, that divides its impedances by G^2 and multiplies its cells' ratios by G.
"""

from typing import Final

import numpy as np

from cellvpp.audit.compensation import Compensators
from cellvpp.audit.imbalance import Imbalance
from cellvpp.audit.sweeps import ComplexArray, Flow
from cellvpp.grid.model import Grid
from cellvpp.numerics.arrays import PHASORS, BoolArray, Float64Array

_RATIO_TOLERANCE: Final = 2e-5


class TappedGrid:
    """`mv` and `lv` are the forests at `taps`, of shape (3, regulators).

    It reads the power flow's `imbalance` and `voltage_pu`, and updates the former.
    """

    def __init__(self, grid: Grid, imbalance: Imbalance, voltage_pu: ComplexArray) -> None:
        self._grid, self._imbalance, self.mv, self.lv = grid, imbalance, grid.mv, grid.lv
        self._buses = np.flatnonzero(grid.regulators.tap_step)
        self.regulators = grid.regulators.select_buses(self._buses)
        self.taps: Float64Array = np.full((3, len(self._buses)), np.nan)
        self.gain: Float64Array = np.ones(1)  # G, by MV bus if there are regulators
        if not self.taps.size:
            return
        mv = grid.mv
        self._voltage_pu = voltage_pu.reshape(len(mv.parent), -1)
        self._negative_pu = imbalance.negative.impedance_pu.copy()
        self._zero_pu = imbalance.zero.impedance_pu.copy()
        self._asymmetry_pu = imbalance.asymmetry_pu.copy()
        self._is_grounded = grid.grounding.mark_grounded(len(mv.parent))
        self._feeders = mv.bus_start.searchsorted(self._buses, side="right") - 1
        parents = mv.parent + mv.bus_start[:-1].repeat(np.diff(mv.bus_start))
        self._zone = np.full(len(parents), -1)  # each bus's nearest regulator
        self._zone[self._buses] = range(len(self._buses))
        for bus in np.flatnonzero((self._zone < 0) & (mv.parent >= 0)):
            self._zone[bus] = self._zone[parents[bus]]
        self._upstream = np.where(mv.parent < 0, -1, self._zone[parents])[self._buses]
        cell_buses = mv.connection_bus + mv.bus_start[:-1].repeat(np.diff(mv.connection_start))
        self._cell_zone = self._zone[cell_buses]
        self._sensed_phasors = np.exp(1j * np.radians(self.regulators.sensed_angle_deg)) * np.where(
            self.regulators.is_per_phase, PHASORS[:, None], 1
        )
        is_outside = [self._multiply_along_paths(row) for row in 1 - np.eye(len(self._buses))]
        is_below = np.array(is_outside)[:, self._cell_zone] == 0
        self._compensators = Compensators(
            grid, imbalance, self._buses, self._sensed_phasors, cell_buses, is_below
        )
        self.set_taps(np.tile(self.regulators.initial_tap.astype(np.float64), (3, 1)))

    def set_taps(self, taps: Float64Array) -> None:
        if np.array_equal(taps, self.taps):
            return
        mv, lv, regulators, buses = self._grid.mv, self._grid.lv, self.regulators, self._buses
        self.taps, self._ratios = taps.copy(), regulators.compute_ratio(taps)
        mean_ratio = self._ratios.mean(axis=0)
        turns = mean_ratio / regulators.neutral_ratio
        winding_pu = regulators.tap_reactance_pu * (taps**2).mean(axis=0) * turns**2
        charging_rise_pu = winding_pu * regulators.charging_var
        zone_gain = self._multiply_along_paths(mean_ratio / (1 - charging_rise_pu))
        self.gain = zone_gain[self._zone]
        scale = self.gain**-2
        scale[buses] *= np.where(regulators.is_input_tapped, 1, turns**2)
        added_pu = np.zeros(len(scale))
        added_pu[buses] = winding_pu
        reactance_pu = mv.reactance_pu + added_pu[:, None, None] * np.eye(mv.reactance_pu.shape[1])
        self.mv = mv._replace(
            resistance_pu=(scale[:, None, None] * mv.resistance_pu).astype(np.float32),
            reactance_pu=(scale[:, None, None] * reactance_pu).astype(np.float32),
        )
        cell_ratio = lv.voltage_ratio * zone_gain[self._cell_zone]
        self.lv = lv._replace(voltage_ratio=cell_ratio.astype(np.float32))
        negative, zero, is_polyphase, *_ = self._imbalance
        if self._asymmetry_pu.size:
            self._imbalance.asymmetry_pu[:] = scale[:, None, None] * self._asymmetry_pu
        reactor_pu = 1j * added_pu * is_polyphase
        negative.impedance_pu[:] = scale * (self._negative_pu + reactor_pu)
        zero.impedance_pu[:] = scale * (self._zero_pu + reactor_pu * self._is_grounded)
        imbalance_pu = ((self._ratios / mean_ratio - 1) * self._sensed_phasors**2).mean(axis=0)
        negative.tap_source_pu[buses] = source_pu = imbalance_pu / self.gain[buses]
        zero.tap_source_pu[buses] = source_pu.conj() * self._is_grounded[buses]

    def measure_currents(self, mv: Flow, lv: Flow, feeders: range) -> None:
        """Give the line drop compensators of `feeders` the currents of a sweep."""
        with np.errstate(all="ignore"):  # the currents of a feeder that diverged can overflow
            self._compensators.measure_currents(mv, lv, self._mark_regulators(feeders))

    def restore_currents(self, current_pu: ComplexArray) -> None:
        """Convert the MV currents of a solution to each zone's own base, in place."""
        by_bus = current_pu.reshape(len(self.gain), -1)
        with np.errstate(all="ignore"):  # the currents of unsolved feeders are uninitialised
            by_bus /= self.gain[:, None]

    def measure_sensed_pu(self) -> Float64Array:
        """Return the voltage that each control senses, of shape (3, regulators)."""
        positive_pu = abs(self._voltage_pu[self._buses]).mean(axis=1)
        direction = np.exp(1j * np.angle(self._voltage_pu[self._buses, 0]))
        negative, zero, squares = *self._imbalance[:2], self._sensed_phasors**2
        negative_pu = negative.voltage_pu[self._buses] / direction / squares
        zero_pu = np.where(
            self._is_grounded[self._buses],
            zero.voltage_pu[self._buses] / direction * squares,
            positive_pu * (self._ratios / self._ratios.mean(axis=0) - 1) / 2,  # of its own taps
        )
        gain, rise_pu = self.gain[self._buses], self._compensators.rise_pu
        sensed_pu = abs(gain * (positive_pu + negative_pu + zero_pu) + rise_pu / gain)
        return np.asarray(np.nan_to_num(sensed_pu, nan=1).clip(0.1, 10))

    def find_tap_directions(self) -> Float64Array:
        """Return the sign of the step that takes each unit towards its band, if it has one left."""
        regulators, sensed_pu = self.regulators, self.measure_sensed_pu()
        target_pu = sensed_pu.clip(regulators.min_voltage_pu, regulators.max_voltage_pu)
        change = regulators.compute_taps(self._ratios * target_pu / sensed_pu) - self.taps
        return np.asarray(np.sign(change.round(6)))

    def find_pending_cells(self) -> BoolArray:
        return np.asarray(self._find_pending_zones()[self._cell_zone])

    def find_pending_buses(self) -> BoolArray:
        return np.asarray(self._find_pending_zones()[self._zone])

    def try_approach_target(self, band_position: float, feeders: range) -> bool:
        """Move to the fractional taps for `band_position`, from -1 to 1. Return whether any did."""
        regulators = self.regulators
        low_pu, high_pu = regulators.min_voltage_pu, regulators.max_voltage_pu
        target_pu = low_pu + (high_pu - low_pu) * (band_position + 1) / 2
        taps = regulators.compute_taps(self._ratios * target_pu / self.measure_sensed_pu())
        is_moved = abs((taps - self.taps) * regulators.tap_step) > _RATIO_TOLERANCE
        is_moved &= self._mark_regulators(feeders)
        self.set_taps(np.where(is_moved, taps, self.taps))
        return bool(is_moved.any())

    def _find_pending_zones(self) -> BoolArray:
        is_settled = self._multiply_along_paths(1 - abs(self.find_tap_directions()).max(axis=0))
        return np.asarray(is_settled == 0)

    def _mark_regulators(self, feeders: range) -> BoolArray:
        return np.asarray((feeders.start <= self._feeders) & (self._feeders < feeders.stop))

    def _multiply_along_paths(self, values: Float64Array) -> Float64Array:
        """Return each regulator's value times those of the regulators above it, and a final 1."""
        products = np.append(values, 1.0)
        for index, upstream in enumerate(self._upstream):
            products[index] *= products[upstream]
        return products
