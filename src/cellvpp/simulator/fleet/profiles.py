"""Assigns users' profiles to homes, and plays them."""

from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cellvpp.errors import InputError
from cellvpp.grid.importers.formats import import_reader, is_opendss_file
from cellvpp.grid.model import Grid
from cellvpp.grid.names import NO_NAMES
from cellvpp.grid.profile_matching import (
    HomeKeys,
    join_split_profiles,
    match_profiles,
    report_unused_profiles,
)
from cellvpp.grid.profiles import Profiles
from cellvpp.grid.series.options import MissingOptionsError
from cellvpp.grid.source import GridSource
from cellvpp.grid.stored import StoredGrid
from cellvpp.model.directory import NameDirectory
from cellvpp.model.index import ModelIndex
from cellvpp.model.store import ModelStore, load_record
from cellvpp.numerics.arrays import Float32Array, Int32Array, Int64Array
from cellvpp.simulator.field_settings import FieldSettings, ProfileFile
from cellvpp.simulator.fleet.metered_days import read_metered_days


class FieldProfiles(NamedTuple):
    load: list[Profiles]
    solar: list[Profiles]


class _Assignment(NamedTuple):
    table: Profiles
    homes: Int64Array
    columns: Int64Array  # of each of `homes`


class ProfilePlayer:
    """A home plays the column with its name, or takes a shared table's columns in turn."""

    def __init__(self, tables: list[Profiles], grid: Grid) -> None:
        names = np.strings.decode(grid.list_names("homes")).tolist() if tables else []
        self.has_profile = np.zeros(grid.home_count, np.bool_)
        self._assignments = []
        for table in tables:
            if table.is_shared:
                columns = np.asarray(grid.ids.homes, np.int64) % len(table.names)
            else:
                columns = table.find_columns(names)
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


def read_field_profiles(
    field: FieldSettings, index: ModelIndex, store: ModelStore
) -> FieldProfiles:
    """Read the files of `field`, and match their names with those of the whole model."""
    if not (field.load_profiles or field.solar_profiles):
        return FieldProfiles([], [])
    ids, names = load_record(store, index.directory_digest, NameDirectory).homes
    return _read_files(field, HomeKeys(names, np.setdiff1d(index.ids.homes, ids)))


def check_field_profiles(field: FieldSettings, source: GridSource | ModelIndex) -> list[str]:
    """Return the assumptions and warnings about the files of `field`, or raise `InputError`."""
    if not (field.load_profiles or field.solar_profiles):
        return []
    if isinstance(source, StoredGrid):
        profiles = _read_files(field, HomeKeys(source.grid.list_names("homes")))
    elif isinstance(source, ModelIndex):  # its names are in its store, so the fleets match them
        profiles = _read_files(field, None)
    else:
        profiles = _read_files(field, HomeKeys(NO_NAMES, np.arange(source.layout.home_start[-1])))
    return [
        note.replace(": ", f": {kind}_profiles: ", 1)
        for kind, tables in profiles._asdict().items()
        for table in tables
        for note in table.notes
    ]


def _read_files(field: FieldSettings, homes: HomeKeys | None) -> FieldProfiles:
    return FieldProfiles(
        *(
            _read_file(ProfileFile.create(file), is_solar, homes) if file else []
            for file, is_solar in ((field.load_profiles, False), (field.solar_profiles, True))
        )
    )


def _read_file(file: ProfileFile, is_solar: bool, homes: HomeKeys | None) -> list[Profiles]:
    """Without `homes`, any unknown title may be a home's name."""
    if is_opendss_file(path := Path(file.path)):
        tables = import_reader("opendss.profiles", path).read_profiles(path, is_solar)
        if homes is None:
            return list(tables)
        return [
            report_unused_profiles(join_split_profiles(table, homes), homes) for table in tables
        ]
    try:
        if homes is None:
            return [read_metered_days(path, is_solar, (), replace(file, assign_in_turn=True))]
        profiles = read_metered_days(path, is_solar, homes, file)
        return [match_profiles(path, profiles, homes, file.assign_in_turn)]
    except MissingOptionsError as error:
        raise InputError(error.format_keys()) from error
