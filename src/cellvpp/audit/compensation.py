"""The voltage that each regulator's line drop compensator adds to the voltage at its own bus.

A compensator carries one true phase's current. A grounded bus has those currents. At any other,
the negative sequence is turned to the sensed phase, and the cells' zero sequence is added here.
"""

import numpy as np

from cellvpp.audit.imbalance import Imbalance
from cellvpp.audit.sweeps import Flow
from cellvpp.grid.model import Grid
from cellvpp.numerics.arrays import PHASORS, BoolArray, ComplexArray, Int64Array


class Compensators:
    """`rise_pu`, of shape (3, regulators), is in the angle of the phase that each unit senses."""

    def __init__(
        self,
        grid: Grid,
        imbalance: Imbalance,
        buses: Int64Array,
        sensed_phasors: ComplexArray,
        cell_buses: Int64Array,
        is_below: BoolArray,  # (regulators, cells)
    ) -> None:
        self._grid, self._negative, self._buses = grid, imbalance.negative, buses
        self._is_polyphase = imbalance.is_polyphase
        self._is_grounded = grid.grounding.mark_grounded(len(grid.mv.parent))
        self._sensed_squares, self._cell_buses = sensed_phasors**2, cell_buses
        self._cells = [np.flatnonzero(row) for row in is_below]
        self._impedance_pu = grid.compensation.get_impedance_pu(len(grid.mv.parent))[:, buses]
        self.rise_pu = np.zeros_like(self._impedance_pu)

    def measure_currents(self, mv: Flow, lv: Flow, is_solved: BoolArray) -> None:
        """Update `rise_pu` where `is_solved`, for currents that are referred to the source."""
        negative, bus_count = self._negative, len(self._grid.mv.parent)
        for index in np.flatnonzero(is_solved & self._impedance_pu.any(axis=0)).tolist():
            bus, impedance_pu = self._buses[index], self._impedance_pu[:, index]
            current_pu = mv.current_pu.reshape(bus_count, -1)[bus]
            if len(current_pu) == 1:
                current_pu = current_pu / 3
            elif self._is_polyphase[bus] and self._is_grounded[bus]:
                current_pu = current_pu / PHASORS
            elif self._is_polyphase[bus]:
                negative_pu = negative.current_pu[bus]
                current_pu = (current_pu - negative_pu * negative.bus_phasors[bus]) / PHASORS
                current_pu += negative_pu / self._sensed_squares[:, index]
                current_pu += self._sum_zero_sequence_pu(index, mv, lv)
            else:
                current_pu = (current_pu / PHASORS).sum()
            rise_pu = impedance_pu * current_pu
            if not self._grid.regulators.is_per_phase[bus]:
                rise_pu = rise_pu.sum()
            angle = np.angle(mv.voltage_pu.reshape(bus_count, -1)[bus, 0])
            self.rise_pu[:, index] = rise_pu * np.exp(-1j * angle)

    def _sum_zero_sequence_pu(self, index: int, mv: Flow, lv: Flow) -> ComplexArray:
        """An LV conductor in phase or in antiphase with an MV phase returns by the ground."""
        forest, cells = self._grid.lv, self._cells[index]
        current_pu = lv.current_pu.reshape(-1, 3)[forest.bus_start[cells]] / PHASORS
        direction = np.exp(1j * np.angle(mv.voltage_pu[3 * self._cell_buses[cells]]))
        current_pu *= (direction * forest.voltage_ratio[cells])[:, None]
        # The square of each sensed phasor over that of each conductor.
        turns = self._sensed_squares[:, index, None, None] * self._negative.cell_phasors[cells]
        turns /= PHASORS
        is_grounded = (turns**3).real > 0
        return np.asarray((turns * is_grounded * current_pu).sum(axis=(1, 2)) / 3)
