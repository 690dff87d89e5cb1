"""An imported grid as a NumPy archive, which can be compiled without the file or its library."""

import os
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
from cellvpp.grid.equipment import EQUIPMENT_RECORDS
from cellvpp.grid.ids import create_ids
from cellvpp.grid.layout import draw_positions_km
from cellvpp.grid.model import Contracts, Forest, Grid, Homes, Layout
from cellvpp.grid.names import Names, encode_names
from cellvpp.grid.selection import select_feeders
from cellvpp.grid.substations import find_source_start

FORMAT_VERSION: Final = 1
ARCHIVE_SUFFIX: Final = ".npz"


class ArchivedNames(NamedTuple):
    """`Names` as text."""

    homes: NDArray[np.str_]
    lv_buses: NDArray[np.str_]
    mv_buses: NDArray[np.str_]
    cells: NDArray[np.str_]
    feeders: NDArray[np.str_]
    lv_branches: NDArray[np.str_]
    mv_branches: NDArray[np.str_]


class StoredGrid:
    """A `GridSource` that holds its whole grid in memory."""

    def __init__(self, grid: Grid) -> None:
        self.grid = grid
        self.phase_count: int = grid.lv.resistance_pu.shape[1]
        self.layout = compute_layout(grid)

    @cached_property
    def names(self) -> ArchivedNames:
        return ArchivedNames(*map(np.strings.decode, self.grid.names))

    @property
    def fingerprint(self) -> str:
        digest = xxhash.xxh3_64()
        for array in self._collect_arrays().values():
            digest.update(array.tobytes())
        return digest.hexdigest()

    @classmethod
    def load(cls, path: Path) -> "StoredGrid":
        def read_fields(record: str) -> dict[str, Any]:
            """An archive of an earlier release lacks some of the optional fields."""
            keys = (key for key in archive if key.startswith(f"{record}."))
            return {key.removeprefix(f"{record}."): archive[key] for key in keys}

        try:
            with path.open("rb") as file, np.lib.npyio.NpzFile(file) as archive:
                if (version := archive["format_version"]) != FORMAT_VERSION:
                    raise ValueError(f"its format version is {version}, not {FORMAT_VERSION}")
                mv, lv = Forest(**read_fields("mv")), Forest(**read_fields("lv"))
                names = {key: encode_names(text) for key, text in read_fields("names").items()}
                contracts = read_fields("contracts")
                counts = len(mv.voltage_ratio), len(lv.voltage_ratio), len(lv.connection_bus)
                grid = Grid(
                    ids=create_ids(counts),
                    mv=mv,
                    lv=lv,
                    homes=Homes(**read_fields("homes")),
                    source_voltage_pu=archive["source_voltage_pu"],
                    names=Names(**names),
                    contracts=Contracts(**contracts) if contracts else None,
                    **{
                        field: record_type(**read_fields(field))
                        for field, (record_type, _) in EQUIPMENT_RECORDS.items()
                    },
                )
                return cls(grid)
        except (OSError, BadZipFile, zlib.error, KeyError, TypeError, ValueError) as error:
            raise InputError(f"cannot read the imported grid {path}: {error}") from error

    def save(self, directory: Path) -> Path:
        """Write the archive atomically. Its name has the fingerprint, so no other is replaced."""
        directory.mkdir(parents=True, exist_ok=True)
        path = directory / f"network-{self.fingerprint}{ARCHIVE_SUFFIX}"
        # The temporary file has mode 0600, which the archive needs because it names the homes.
        descriptor, draft_name = tempfile.mkstemp(dir=directory, suffix=".partial")
        try:
            with os.fdopen(descriptor, "wb") as file:
                np.savez_compressed(file, allow_pickle=False, **self._collect_arrays())
            return Path(draft_name).replace(path)
        finally:
            Path(draft_name).unlink(missing_ok=True)

    def build(self, feeders: range) -> Grid:
        return select_feeders(self.grid, feeders)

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
        if grid.contracts:
            parts["contracts"] = grid.contracts
        parts |= {field: getattr(grid, field) for field in EQUIPMENT_RECORDS}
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
    layout = Layout(cell_start, home_start, device_counts, position_km)
    has_substation = grid.substations.supply_busbar.any()
    return layout._replace(source_start=find_source_start(grid)) if has_substation else layout
