"""Assigns users' profiles to homes, and plays them."""

from pathlib import Path
from typing import NamedTuple

import numpy as np

from cellvpp.arrays import Float32Array, Int32Array, Int64Array
from cellvpp.grid.importers.formats import import_reader, is_opendss_file
from cellvpp.grid.model import Grid
from cellvpp.grid.profiles import Profiles, read_csv_profiles
from cellvpp.simulator.field_settings import FieldSettings


class FieldProfiles(NamedTuple):
    load: list[Profiles]
    solar: list[Profiles]


class _Assignment(NamedTuple):
    table: Profiles
    homes: Int64Array
    columns: Int64Array  # of each of `homes`


class ProfilePlayer:
    """A home plays the column with its name. Other homes take a shared table's columns in turn."""

    def __init__(self, tables: list[Profiles], grid: Grid) -> None:
        names = np.strings.decode(grid.list_names("homes")).tolist() if tables else []
        self.has_profile = np.zeros(grid.home_count, np.bool_)
        self._assignments = []
        for table in tables:
            columns = table.find_columns(names)
            if table.is_shared:
                in_turn = np.asarray(grid.ids.homes) % len(table.names)
                columns = np.where(columns < 0, in_turn, columns)
            homes = np.flatnonzero(columns >= 0)
            self.has_profile[homes] = True
            self._assignments.append(_Assignment(table, homes, columns[homes]))

    def set_power(self, time_s: float, power_w: Int32Array) -> None:
        """Overwrite `power_w`, of shape (homes,), for the homes that have a profile."""
        for table, homes, columns in self._assignments:
            power_w[homes] = np.rint(table.power_w[table.find_row(time_s)]).astype(np.int32)[
                columns
            ]

    def set_reactive_power(self, time_s: float, factor: float, reactive_var: Float32Array) -> None:
        """Overwrite `reactive_var` with `factor` times the profile's, where it states one."""
        for table, homes, columns in self._assignments:
            if table.reactive_var is not None:
                reactive_var[homes] = factor * table.reactive_var[table.find_row(time_s), columns]


def read_field_profiles(field: FieldSettings) -> FieldProfiles:
    def read_file(name: str | None, is_solar: bool) -> list[Profiles]:
        if name is None:
            return []
        if is_opendss_file(path := Path(name)):
            return list(import_reader("opendss.profiles", path).read_profiles(path, is_solar))
        return [read_csv_profiles(path)]

    return FieldProfiles(
        read_file(field.load_profiles, is_solar=False),
        read_file(field.solar_profiles, is_solar=True),
    )
