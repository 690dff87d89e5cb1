"""An imported grid as a NumPy archive, so that nodes need neither the file nor its library."""

import tempfile
import zlib
from functools import cached_property
from pathlib import Path
from typing import Any, Final, NamedTuple
from zipfile import BadZipFile

import numpy as np
import xxhash
from numpy.typing import NDArray

from cellvpp.errors import InputError
from cellvpp.grid.layout import draw_positions_km
from cellvpp.grid.model import Forest, Grid, Homes, Layout

FORMAT_VERSION: Final = 1
ARCHIVE_SUFFIX: Final = ".npz"


class Names(NamedTuple):
    """The user's names, in the order of the grid's arrays."""

    homes: NDArray[np.str_]
    lv_buses: NDArray[np.str_]
    mv_buses: NDArray[np.str_]


class StoredGrid:
    """A `GridSource` that holds its whole grid in memory."""

    def __init__(self, grid: Grid, names: Names) -> None:
        self.grid, self.names = grid, names
        self.phase_count: int = grid.lv.resistance_pu.shape[1]
        self.layout = compute_layout(grid)
        digest = xxhash.xxh3_64()
        for array in self._collect_arrays().values():
            digest.update(array.tobytes())
        self.fingerprint = digest.hexdigest()

    @classmethod
    def load(cls, path: Path) -> "StoredGrid":
        def read_fields(prefix: str, fields: tuple[str, ...]) -> list[Any]:
            return [archive[f"{prefix}.{field}"] for field in fields]

        def read_forest(level: str) -> Forest:
            """An archive of an earlier release lacks some of the optional fields."""
            arrays = {f"{level}.{key}": value for key, value in Forest._field_defaults.items()}
            arrays |= {key: archive[key] for key in archive if key.startswith(f"{level}.")}
            return Forest(*(arrays[f"{level}.{field}"] for field in Forest._fields))

        try:
            with path.open("rb") as file, np.lib.npyio.NpzFile(file) as archive:
                if (version := archive["format_version"]) != FORMAT_VERSION:
                    raise ValueError(f"its format version is {version}, not {FORMAT_VERSION}")
                mv, lv = read_forest("mv"), read_forest("lv")
                homes = Homes(*read_fields("homes", Homes._fields))
                grid = Grid(0, 0, 0, mv, lv, homes, archive["source_voltage_pu"])
                return cls(grid, Names(*read_fields("names", Names._fields)))
        except (OSError, BadZipFile, zlib.error, KeyError, ValueError) as error:
            raise InputError(f"cannot read the imported grid {path}: {error}") from error

    def save(self, directory: Path) -> Path:
        """Write the archive atomically. Its name has the fingerprint, so no other is replaced."""
        directory.mkdir(parents=True, exist_ok=True)
        path = directory / f"network-{self.fingerprint}{ARCHIVE_SUFFIX}"
        # The temporary file has mode 0600, which the archive needs because it names the homes.
        with tempfile.NamedTemporaryFile(dir=directory, suffix=".partial", delete=False) as file:
            np.savez_compressed(file, allow_pickle=False, **self._collect_arrays())
        return Path(file.name).replace(path)

    def build(self, feeders: range) -> Grid:
        grid = self.grid
        cells = range(*grid.mv.connection_start[[feeders.start, feeders.stop]])
        first_home, end_home = grid.lv.connection_start[[cells.start, cells.stop]].tolist()
        return Grid(
            first_feeder=feeders.start,
            first_cell=cells.start,
            first_home=first_home,
            mv=_slice_forest(grid.mv, feeders),
            lv=_slice_forest(grid.lv, cells),
            homes=Homes(*(ratings[first_home:end_home] for ratings in grid.homes)),
            source_voltage_pu=grid.source_voltage_pu[feeders.start : feeders.stop].copy(),
        )

    def get_home_name(self, home: int) -> str:
        return str(self.names.homes[home])

    def find_homes(self, name: str) -> list[int]:
        key = name.casefold()
        candidates = np.flatnonzero(self._home_name_hashes == hash(key)).tolist()
        return [home for home in candidates if self.get_home_name(home).casefold() == key]

    def get_bus_name(self, cell: int, bus: int) -> str:
        return str(self.names.lv_buses[self.grid.lv.bus_start[cell] + bus])

    @cached_property
    def _home_name_hashes(self) -> NDArray[np.int64]:
        return np.fromiter((hash(name.casefold()) for name in self.names.homes), np.int64)

    def _collect_arrays(self) -> dict[str, NDArray[Any]]:
        grid = self.grid
        arrays = {
            "format_version": np.array(FORMAT_VERSION),
            "source_voltage_pu": grid.source_voltage_pu,
        }
        parts: dict[str, NamedTuple] = {
            "mv": grid.mv,
            "lv": grid.lv,
            "homes": grid.homes,
            "names": self.names,
        }
        for prefix, part in parts.items():
            arrays |= {f"{prefix}.{field}": array for field, array in part._asdict().items()}
        return arrays


def compute_layout(grid: Grid) -> Layout:
    """Count a whole grid's devices by cell. Positions are synthetic: only clouds use them."""
    cell_start, home_start = grid.mv.connection_start, grid.lv.connection_start
    homes = grid.homes
    has_device = np.stack([homes.battery_w, homes.ev_charger_w, homes.solar_w], axis=1) > 0
    device_counts = np.add.reduceat(has_device, home_start[:-1], dtype=np.int32)
    cell_feeder = np.repeat(np.arange(grid.feeder_count, dtype=np.int32), np.diff(cell_start))
    position_km = draw_positions_km(np.random.default_rng(0), cell_feeder)
    return Layout(cell_start, home_start, device_counts, position_km)


def _slice_forest(forest: Forest, trees: range) -> Forest:
    bus_start = forest.bus_start[trees.start : trees.stop + 1]
    connection_start = forest.connection_start[trees.start : trees.stop + 1]
    buses = slice(bus_start[0], bus_start[-1])
    connections = slice(connection_start[0], connection_start[-1])
    return Forest(
        bus_start=bus_start - bus_start[0],
        parent=forest.parent[buses],
        resistance_pu=forest.resistance_pu[buses],
        reactance_pu=forest.reactance_pu[buses],
        rating_va=forest.rating_va[buses],
        voltage_ratio=forest.voltage_ratio[trees.start : trees.stop],
        connection_start=connection_start - connection_start[0],
        connection_bus=forest.connection_bus[connections],
        connection_phases=forest.connection_phases[connections],
        fixed_power=np.ascontiguousarray(forest.fixed_power[:, buses]),
        unbalanced_power=np.ascontiguousarray(forest.unbalanced_power[:, buses]),
        neutral_rating_va=forest.neutral_rating_va[buses],
    )
