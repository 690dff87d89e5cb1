"""The network as flat arrays.

A feeder's cells, and a cell's homes, have contiguous positions. A `Grid` holds whole feeders, and
every index in it is such a position. Its `ids` give the stable id at each position.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from cellvpp.grid.equipment import (
    Charging,
    Compensation,
    Grounding,
    MeteredLoads,
    Primaries,
    Regulators,
    SiteRatings,
    Substations,
    Supplies,
    VoltageMargins,
)
from cellvpp.grid.ids import Axis, GridIds
from cellvpp.grid.names import (
    NameArray,
    Names,
    append_name,
    fill_default_names,
    get_default_prefix,
    get_stored_name,
)
from cellvpp.numerics.arrays import IMPORT, BoolArray, Float32Array, Int32Array, UInt8Array

# Rows of `Forest.fixed_power`.
FIXED_LOAD_W: Final = 0
FIXED_LOAD_VAR: Final = 1
FIXED_GENERATION_W: Final = 2
FIXED_GENERATION_VAR: Final = 3
FIXED_ROW_COUNT: Final = 4

UNRATED_VA: Final = 1e9  # the rating of a branch that has none

# Values of `Contracts`.
NO_CAP: Final = np.iinfo(np.int32).max
NO_GATEWAY: Final = -1
DIRECT_CLASS: Final = 0
POLLED_CLASS: Final = 1
LEASE_CLASS_NAMES: Final = ("direct", "polled")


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
    # The part of `fixed_power` that homes' meters measure, or empty if there is none
    metered_power: Float32Array = np.zeros((FIXED_ROW_COUNT, 0, 1), np.float32)

    def find_tree(self, connection: int) -> int:
        """Return the position of the cell that has a home, or of the feeder that has a cell."""
        return int(self.connection_start.searchsorted(connection, "right")) - 1


class Homes(NamedTuple):
    """Device ratings, each of shape (homes,). Zero means that the home has no such device."""

    solar_w: Int32Array
    battery_w: Int32Array
    battery_wh: Int32Array
    ev_charger_w: Int32Array


class Contracts(NamedTuple):
    """The terms of each home's connection."""

    cap_w: Int32Array  # (2, homes) the largest export and import limit, or `NO_CAP`
    is_opted_out: BoolArray  # (homes,) gets envelopes, but no setpoints
    lease_class: UInt8Array  # (homes,)
    gateway: Int32Array  # (homes,) an id, or `NO_GATEWAY` for the gateway of the home's cell


def create_default_contracts(home_count: int) -> Contracts:
    return Contracts(
        np.full((2, home_count), NO_CAP, np.int32),
        np.zeros(home_count, np.bool_),
        np.full(home_count, DIRECT_CLASS, np.uint8),
        np.full(home_count, NO_GATEWAY, np.int32),
    )


class Layout(NamedTuple):
    """The sizes of the whole grid: small enough for every process to hold."""

    cell_start: Int32Array  # (feeders + 1,) each feeder's first cell
    home_start: Int32Array  # (cells + 1,) each cell's first home
    device_counts: Int32Array  # (cells, KIND_COUNT)
    position_km: Float32Array  # (cells, 2) east and north
    source_start: Int32Array = np.zeros(0, np.int32)  # (sources + 1,) empty if no source is shared


class Grid(NamedTuple):
    """Whole feeders with everything below them."""

    ids: GridIds
    mv: Forest
    lv: Forest
    homes: Homes
    source_voltage_pu: Float32Array  # (feeders,) the setpoint of each feeder's source
    names: Names = Names()
    contracts: Contracts | None = None  # None if every home has the default terms
    supplies: Supplies = Supplies()
    regulators: Regulators = Regulators()
    charging: Charging = Charging()
    substations: Substations = Substations()
    compensation: Compensation = Compensation()
    voltage_margins: VoltageMargins = VoltageMargins()
    grounding: Grounding = Grounding()
    primaries: Primaries = Primaries()
    site_ratings: SiteRatings = SiteRatings()
    metered_loads: MeteredLoads = MeteredLoads()

    @property
    def first_feeder(self) -> int:
        return self.ids.feeders[0]

    @property
    def first_cell(self) -> int:
        return self.ids.cells[0]

    @property
    def first_home(self) -> int:
        return self.ids.homes[0]

    @property
    def feeder_count(self) -> int:
        return len(self.mv.bus_start) - 1

    @property
    def cell_count(self) -> int:
        return len(self.lv.bus_start) - 1

    @property
    def home_count(self) -> int:
        return len(self.lv.connection_bus)

    def get_contracts(self) -> Contracts:
        return self.contracts or create_default_contracts(self.home_count)

    def compute_caps_w(self, load_w: ArrayLike) -> Int32Array:
        """Return the largest limits, of shape (2, homes), that the contracts allow at `load_w`."""
        cap_w, site_w = self.get_contracts().cap_w, 1000 * self.site_ratings.site_import_limit_kw
        if site_w.any():
            cap_w, spare_w = (
                cap_w.copy(),
                np.subtract(site_w.round(), load_w).clip(0).astype(np.int32),
            )
            np.minimum(cap_w[IMPORT], spare_w, out=cap_w[IMPORT], where=site_w > 0)
        return cap_w

    def get_feeder_name(self, feeder: int) -> str:
        return self._get_name("feeders", feeder)

    def get_cell_name(self, cell: int) -> str:
        return self._get_name("cells", cell)

    def get_home_name(self, home: int) -> str:
        return self._get_name("homes", home)

    def get_bus_name(self, cell: int, bus: int) -> str:
        """Name an LV bus, counted from the first of `cell`."""
        name = get_stored_name(self.names.lv_buses, self.lv.bus_start[cell] + bus)
        return name or f"{self.get_cell_name(cell)}/bus-{bus}"

    def get_mv_bus_name(self, feeder: int, bus: int) -> str:
        name = get_stored_name(self.names.mv_buses, self.mv.bus_start[feeder] + bus)
        return name or f"{self.get_feeder_name(feeder)}/bus-{bus}"

    def describe_branch(self, cell: int, bus: int) -> str:
        """Identify the branch that supplies an LV bus."""
        name = get_stored_name(self.names.lv_branches, self.lv.bus_start[cell] + bus)
        return append_name(f"the branch to {self.get_bus_name(cell, bus)}", name)

    def describe_element(self, axis: Axis, position: int | np.integer) -> str:
        """Identify a feeder, cell or home in a message, as in `cell 4 (mill)`."""
        label = f"{axis.removesuffix('s')} {getattr(self.ids, axis)[position]}"
        return append_name(label, get_stored_name(getattr(self.names, axis), int(position)))

    def list_names(self, axis: Axis, positions: slice = slice(None)) -> NameArray:
        ids = getattr(self.ids, axis)
        selected_ids = ids.select_ids(np.arange(*positions.indices(len(ids))))
        return fill_default_names(getattr(self.names, axis)[positions], axis, selected_ids)

    def _get_name(self, axis: Axis, position: int) -> str:
        name = get_stored_name(getattr(self.names, axis), position)
        return name or f"{get_default_prefix(axis)}{getattr(self.ids, axis)[position]}"
