"""The reader of time series of power: meter data, forecasts and targets.

`cells` splits a table, `columns` names its columns, `header` checks them, `times` parses its time
column, `layouts` divides it into series, `intervals` converts those to power, and `nem12` reads
AEMO's meter data format.
"""

from collections.abc import Collection, Container
from pathlib import Path
from typing import Final

from cellvpp.errors import InputError
from cellvpp.grid.series.cells import split_cells
from cellvpp.grid.series.columns import ColumnResolver, build_key
from cellvpp.grid.series.header import check_header
from cellvpp.grid.series.layouts import read_series_table
from cellvpp.grid.series.nem12 import NEM_HEADER, read_nem12
from cellvpp.grid.series.options import NO_OPTIONS, TableOptions
from cellvpp.grid.series.readings import METER_QUANTITIES, WATTS_BY_UNIT, SeriesFile
from cellvpp.grid.tables import read_text

_TABLE_ONLY_OPTIONS: Final = set(TableOptions.__struct_fields__) - {"assign_in_turn"}


def read_series(
    path: Path,
    home_keys: Container[str] = (),
    options: TableOptions = NO_OPTIONS,
    *,
    quantities: Collection[str] = ("", *METER_QUANTITIES),
    is_relative: bool = False,
) -> SeriesFile:
    """Return every series of active power in a CSV table or a NEM12 file, or raise `InputError`.

    A column whose case-folded title is in `home_keys` has that home's readings. With `is_relative`,
    the caller counts time from the first row, so the starts and the ends of intervals are equal.
    """
    if options.unit is not None and build_key(options.unit) not in WATTS_BY_UNIT:
        raise InputError(f"unit must be W, kW, MW, Wh, kWh or MWh, not {options.unit!r}")
    text = read_text(path)
    if not is_relative and (header := NEM_HEADER.search(text[:4096])):
        if any(getattr(options, name) for name in _TABLE_ONLY_OPTIONS):
            raise InputError(f"{path} is NEM12, so it takes no options for columns, units or times")
        return read_nem12(path, text, header["delimiter"])
    resolver = ColumnResolver(quantities, home_keys, options)
    cells = split_cells(path, text, resolver)
    try:
        resolver.check_options(cells.columns)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    check_header(cells)
    return read_series_table(cells, options, is_relative)
