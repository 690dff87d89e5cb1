"""The choice of reader for a network file."""

import shlex
import sys
from collections.abc import Collection
from importlib import import_module
from pathlib import Path
from types import ModuleType
from typing import Final

from cellvpp.errors import InputError
from cellvpp.grid.importers.network import Network

MAX_FILE_BYTES: Final = 500_000_000

# Modules by file suffix. Each is imported on demand, because its library is optional and slow.
_READER_BY_SUFFIX: Final = {
    ".dss": "opendss",
    ".txt": "opendss",
    ".json": "pandapower.reader",
    ".csv": "csv_tables",
}


def list_network_files(path: Path) -> list[Path]:
    """Return the files that `path` stands for, without those that an OpenDSS script includes."""
    directory = path if path.is_dir() else path.parent
    tables = [directory / f"{name}.csv" for name in ("buses", "branches", "homes")]
    return [path, *filter(Path.exists, tables)]


def read_network(path: Path, open_branches: Collection[str] = ()) -> Network:
    """Read the network without the lines, switches and transformers named `open_branches`."""
    if not path.exists():
        raise InputError(f"network {path} does not exist")
    if path.stat().st_size > MAX_FILE_BYTES:
        raise InputError(f"{path} is larger than the limit of {MAX_FILE_BYTES:,} bytes")
    reader_name = _READER_BY_SUFFIX.get(".csv" if path.is_dir() else path.suffix.lower())
    if reader_name is None or (path.is_dir() and not (path / "buses.csv").exists()):
        raise InputError(
            f"{path} is not an OpenDSS master file (.dss, .txt), a pandapower file (.json) "
            "or a directory with buses.csv, branches.csv and homes.csv"
        )
    network: Network = import_reader(reader_name, path).read_network(path, open_branches)
    if unknown_names := sorted(set(open_branches) - set(network.opened_branches)):
        raise InputError(f"{path} has no branch to open with the name {', '.join(unknown_names)}")
    if open_branches:
        network.assumptions.add("opened on request, so it must be open", *network.opened_branches)
    return network


def is_opendss_file(path: Path) -> bool:
    return _READER_BY_SUFFIX.get(path.suffix.lower()) == "opendss"


def import_reader(reader_name: str, path: Path) -> ModuleType:
    try:
        return import_module(f"{__package__}.{reader_name}")
    except ModuleNotFoundError as error:
        command = [sys.executable, "-m", "pip", "install", "cellvpp[opendss,pandapower]"]
        raise InputError(
            f"reading {path} needs the package {error.name}; run: {shlex.join(command)}"
        ) from error
