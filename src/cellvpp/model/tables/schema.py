"""The tables of a model and their columns."""

from itertools import product
from typing import Final, NamedTuple

import polars as pl

from cellvpp.grid.equipment import Charging, Compensation, SiteRatings, VoltageMargins
from cellvpp.numerics.arrays import MAX_HOME_POWER_W

PHASE_NAMES: Final = ("A", "B", "AB", "C", "AC", "BC", "ABC")  # by bit mask, from 1
DEFAULT_BUS_PREFIX: Final = "bus-"
PER_MVA: Final = 1e6  # the tables' impedances are per unit on 1 MVA, and a grid's on 1 W
FIXED_POWER_NAMES: Final = ("load_kw", "load_kvar", "generation_kw", "generation_kvar")
# The arrays of `Forest` that hold such power, by the prefix of their columns.
POWER_FIELDS: Final = {
    "": "fixed_power",
    "unbalanced_": "unbalanced_power",
    "metered_": "metered_power",
}
DEVICE_NAMES: Final = ("solar_kw", "battery_kw", "battery_kwh", "ev_charger_kw")
CAP_NAMES: Final = ("export_limit_kw", "import_limit_kw")
_ZERO_SEQUENCE_NAMES: Final = ("zero_sequence_resistance_pu", "zero_sequence_reactance_pu")
_MAX_KILO: Final = 2e6  # of a value that a grid stores as int32, in units of 1,000


class ModelTables(NamedTuple):
    """Each is the file of its name with the suffix `.csv`."""

    feeders: pl.DataFrame
    feeder_buses: pl.DataFrame
    cells: pl.DataFrame
    cell_buses: pl.DataFrame
    homes: pl.DataFrame


class Column(NamedTuple):
    """A column is text unless it has a `value_range`."""

    name: str
    is_required: bool = False
    value_range: tuple[float, float] | None = None


KEY_COLUMNS: Final = {
    "feeders": ["name"],
    "feeder_buses": ["feeder", "name"],
    "cells": ["name"],
    "cell_buses": ["cell", "name"],
    "homes": ["name"],
}


# By field of `Grid`: the table of an optional record, and the range of each field. A field's column
# has its name, and a blank is 0.
EQUIPMENT_COLUMNS: Final[dict[str, tuple[str, dict[str, tuple[float, float]]]]] = {
    "supplies": (
        "cells",
        {"nominal_voltage_v": (50, 1000), **{f"shift_{phase}_deg": (-360, 360) for phase in "abc"}},
    ),
    "regulators": (
        "feeder_buses",
        {
            "tap_step": (-0.5, 0.5),
            **dict.fromkeys(("neutral_ratio", "min_voltage_pu", "max_voltage_pu"), (0.5, 2)),
            **dict.fromkeys(("min_tap", "max_tap", "initial_tap"), (-1e4, 1e4)),
            **dict.fromkeys(("delay_s", "step_delay_s"), (0, 1e5)),
            **dict.fromkeys(("is_input_tapped", "is_per_phase", "tap_reactance_pu"), (0, 1)),
            "charging_var": (-1e12, 1e12),
            "sensed_angle_deg": (-360, 360),
        },
    ),
    "charging": ("feeder_buses", dict.fromkeys(Charging._fields, (-1e12, 1e12))),
    "compensation": ("feeder_buses", dict.fromkeys(Compensation._fields, (-100, 100))),
    "voltage_margins": ("feeder_buses", dict.fromkeys(VoltageMargins._fields, (0, 0.5))),
    "substations": (
        "feeder_buses",
        {"reverse_derating": (0, 1), **dict.fromkeys(("busbar", "supply_busbar"), (1, 1e6))},
    ),
    "grounding": (
        "feeder_buses",
        {
            **dict.fromkeys(("is_grounded", "has_delta_winding"), (0, 1)),
            **dict.fromkeys(_ZERO_SEQUENCE_NAMES, (-1e6, 1e6)),
            **{f"bus_shift_{phase}_deg": (-360, 360) for phase in "abc"},
        },
    ),
    "site_ratings": ("homes", dict.fromkeys(SiteRatings._fields, (0.001, MAX_HOME_POWER_W / 1000))),
    "metered_loads": ("homes", {"metered_load_kw": (0, 1e9)}),
    "primaries": ("cells", {"has_grounded_primary": (0, 1)}),
}


def get_equipment_factor(name: str) -> float:
    """Return the value in a column of `EQUIPMENT_COLUMNS` per unit of its field."""
    impedance_names = "tap_reactance_pu", *Compensation._fields, *_ZERO_SEQUENCE_NAMES
    return PER_MVA if name in impedance_names else 1


def list_matrix_columns(quantity: str, phase_count: int) -> list[str]:
    """Name the elements of a resistance or reactance matrix, row by row."""
    if phase_count == 1:
        return [f"{quantity}_pu"]
    return [f"{quantity}_{row}{column}_pu" for row, column in product("abc", repeat=2)]


def list_power_columns(prefix: str, phase_count: int) -> list[str]:
    """Name the elements of one bus's uncontrolled power, by kind and then by phase."""
    phases = [""] if phase_count == 1 else ["_a", "_b", "_c"]
    return [
        prefix + name.replace("_", f"{phase}_") for name in FIXED_POWER_NAMES for phase in phases
    ]


def list_columns(table: str, phase_count: int) -> list[Column]:
    return _list_basic_columns(table, phase_count) + [
        Column(name, False, value_range)
        for owner, ranges in EQUIPMENT_COLUMNS.values()
        for name, value_range in ranges.items()
        if owner == table
    ]


def _list_basic_columns(table: str, phase_count: int) -> list[Column]:
    keys = [Column(name, is_required=True) for name in KEY_COLUMNS[table]]
    ratio = Column("voltage_ratio", True, (0.5, 2.0))
    if table == "feeders":
        return [*keys, Column("source_voltage_pu", True, (0.8, 1.2)), ratio]
    if table == "cells":
        return [*keys, Column("feeder", True), Column("bus", True), Column("phases"), ratio]
    if table == "homes":
        return [
            *keys,
            Column("cell", True),
            Column("bus", True),
            Column("phases"),
            *(
                Column(name, False, (0, _MAX_KILO if "kwh" in name else MAX_HOME_POWER_W / 1000))
                for name in DEVICE_NAMES
            ),
            *(Column(name, False, (0, MAX_HOME_POWER_W / 1000)) for name in CAP_NAMES),
            Column("opt_out"),
            Column("lease_class"),
            Column("gateway", False, (0, 65535)),
        ]
    power_names = [
        name for prefix in POWER_FIELDS for name in list_power_columns(prefix, phase_count)
    ]
    resistance_names = list_matrix_columns("resistance", phase_count)
    return [
        *keys,
        Column("parent"),
        Column("branch"),
        Column("rating_kva", False, (1e-3, 1e9)),
        *(
            Column(name, True, (-1e6 if index % (phase_count + 1) else 0, 1e6))
            for index, name in enumerate(resistance_names)
        ),
        *(
            Column(name, True, (-1e6, 1e6))
            for name in list_matrix_columns("reactance", phase_count)
        ),
        Column("neutral_rating_kva", False, (1e-3, 1e9)),
        *(Column(name, False, (0, 1e9)) for name in power_names),
    ]
