"""The network as flat arrays.

Feeders, cells and homes are numbered so that a feeder's cells, and a cell's homes, are
contiguous. A `Grid` holds a contiguous range of feeders, with indices local to that range.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from cellvpp.arrays import Float32Array, Int32Array, UInt8Array

# Rows of `Forest.fixed_power`.
FIXED_LOAD_W: Final = 0
FIXED_LOAD_VAR: Final = 1
FIXED_GENERATION_W: Final = 2
FIXED_GENERATION_VAR: Final = 3
FIXED_ROW_COUNT: Final = 4

UNRATED_VA: Final = 1e9  # the rating of a branch that has none


def accumulate_starts(counts: ArrayLike) -> Int32Array:
    """Return the first index of each of consecutive ranges of `counts` items, then the total."""
    return np.cumulative_sum(np.asarray(counts), dtype=np.int32, include_initial=True)


class Forest(NamedTuple):
    """Radial trees: one per feeder on the MV side, one per cell on the LV side.

    Each bus owns the branch that supplies it. A tree's first bus is supplied by the tree's source,
    so a cell's first branch is its transformer. Parents precede their children. A connection is a
    cell on the MV side and a home on the LV side.

    `P` is the phase count, 1 (balanced) or 3. Impedances are in per unit on a base of 1 W: with
    `P` = 1, ohms / V_line_to_line**2, and power is the three-phase total; with `P` = 3,
    ohms / V_line_to_neutral**2, and power and ratings are per phase. Element [i, j] is the
    voltage on phase i per current in phase j, and the matrices need not be symmetric. Phases 0, 1
    and 2 are at 0, -120 and +120 degrees. A phase that a branch lacks has zero impedance.

    `fixed_power` bounds the uncontrolled power that belongs to no home, such as MV customers, wind
    farms and cable capacitance. Each entry is a magnitude, and may be anywhere from 0 up to it.
    """

    bus_start: Int32Array  # (trees + 1,)
    parent: Int32Array  # (buses,) counted from the tree's first bus; -1 for the source
    resistance_pu: Float32Array  # (buses, P, P)
    reactance_pu: Float32Array  # (buses, P, P)
    rating_va: Float32Array  # (buses,) at nominal voltage
    voltage_ratio: Float32Array  # (trees,) no-load voltage of the buses over that of the source
    connection_start: Int32Array  # (trees + 1,)
    connection_bus: Int32Array  # (connections,) counted from the tree's first bus
    connection_phases: UInt8Array  # (connections,) bit mask; power divides equally among them
    # (FIXED_ROW_COUNT, buses, P), or empty if there is none
    fixed_power: Float32Array = np.zeros((FIXED_ROW_COUNT, 0, 1), np.float32)
    # The part of `fixed_power` from elements on one or two phases, or empty if it is not known
    unbalanced_power: Float32Array = np.zeros((FIXED_ROW_COUNT, 0, 1), np.float32)
    # (buses,) the rating for the sum of the phase currents, or empty if no neutral is rated
    neutral_rating_va: Float32Array = np.zeros(0, np.float32)


class Homes(NamedTuple):
    """Device ratings, each of shape (homes,). Zero means that the home has no such device."""

    solar_w: Int32Array
    battery_w: Int32Array
    battery_wh: Int32Array
    ev_charger_w: Int32Array


class Layout(NamedTuple):
    """The sizes of the whole grid: small enough for every process to hold."""

    cell_start: Int32Array  # (feeders + 1,) each feeder's first cell
    home_start: Int32Array  # (cells + 1,) each cell's first home
    device_counts: Int32Array  # (cells, KIND_COUNT)
    position_km: Float32Array  # (cells, 2) east and north


class Grid(NamedTuple):
    """A contiguous range of feeders with everything below them."""

    first_feeder: int
    first_cell: int
    first_home: int
    mv: Forest
    lv: Forest
    homes: Homes
    source_voltage_pu: Float32Array  # (feeders,) the setpoint of each feeder's source

    @property
    def feeder_count(self) -> int:
        return len(self.mv.bus_start) - 1

    @property
    def cell_count(self) -> int:
        return len(self.lv.bus_start) - 1

    @property
    def home_count(self) -> int:
        return len(self.lv.connection_bus)
