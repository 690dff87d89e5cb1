"""`devices.csv`: the address and the stated properties of each home's devices."""

from collections import defaultdict
from pathlib import Path
from typing import Final

import msgspec

from cellvpp.errors import InputError
from cellvpp.grid.tables import read_table

INVERTER_KINDS: Final = ("battery", "solar")
KINDS: Final = (*INVERTER_KINDS, "meter")
EXPORT_SIGNS: Final = {"export": 1, "import": -1}  # by the direction that a meter calls positive
_RANGES: Final = {
    "port": (1, 65_535),
    "unit_id": (0, 255),
    "power_on_w": (0, 1_000_000),
    "reserve_percent": (0, 100),
}


class DeviceRow(msgspec.Struct, frozen=True):
    home: str
    kind: str
    host: str
    port: float = 502
    unit_id: float = 1
    power_on_w: float | None = None  # at the connection, until the first write; None: its rating
    reserve_percent: float = 10  # a battery's lowest state of charge
    positive_direction: str = ""  # of a meter

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port:g}/{self.unit_id:g}"


def read_device_table(path: Path) -> dict[str, dict[str, DeviceRow]]:
    """Return the rows by home name and kind. Raise `InputError` for any invalid row."""
    table = read_table(path, DeviceRow)
    if table.ignored_columns:
        raise InputError(
            f"{path}: unknown columns {', '.join(table.ignored_columns)}; "
            f"the columns are {', '.join(DeviceRow.__struct_fields__)}"
        )
    homes = defaultdict[str, dict[str, DeviceRow]](dict)
    line_by_address: dict[tuple[str, float, float], int] = {}
    for line_number, row in zip(table.line_numbers, table.rows, strict=True):
        problem = _find_invalid_value(row)
        first_line = line_by_address.setdefault((row.host, row.port, row.unit_id), line_number)
        if first_line != line_number:
            problem = f"line {first_line} has the same host, port and unit_id"
        elif row.kind in homes[row.home]:
            problem = f"home {row.home!r} already has a device of kind {row.kind}"
        if problem:
            raise InputError(f"{path}, line {line_number}: {problem}")
        homes[row.home][row.kind] = row
    return dict(homes)


def _find_invalid_value(row: DeviceRow) -> str:
    if row.kind not in KINDS:
        return f"kind must be one of {', '.join(KINDS)}, not {row.kind!r}"
    try:
        row.host.encode("idna")
    except UnicodeError:
        return f"host must be an IP address or a host name, not {row.host!r}"
    for name, (minimum, maximum) in _RANGES.items():
        value = getattr(row, name)
        if value is not None and not (minimum <= value <= maximum and value % 1 == 0):
            return f"{name} must be an integer from {minimum} to {maximum}, not {value:g}"
    if row.kind == "meter" and row.positive_direction not in EXPORT_SIGNS:
        return f"positive_direction must be export or import, not {row.positive_direction!r}"
    return ""
