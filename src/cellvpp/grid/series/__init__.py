"""The reader of time series of power: meter data, forecasts and targets.

`cells` splits a table, `columns` and `times` interpret its header and its time column, `layouts`
divides it into series, and `nem12` reads AEMO's meter data format. All return `Series`.
"""

from collections.abc import Collection
from dataclasses import replace
from pathlib import Path

from cellvpp.grid.names import NO_NAMES, NameArray
from cellvpp.grid.series.cells import split_cells
from cellvpp.grid.series.columns import mark_home_column
from cellvpp.grid.series.layouts import read_series_table
from cellvpp.grid.series.nem12 import NEM_HEADER, read_nem12
from cellvpp.grid.series.readings import SeriesFile
from cellvpp.grid.tables import read_text


def read_series(
    path: Path,
    names: Collection[str] = (),
    home_names: NameArray = NO_NAMES,
    *,
    is_relative: bool = False,
) -> SeriesFile:
    """Return every series of active power in a CSV table or a NEM12 file, or raise `InputError`.

    With `names`, read only the columns that have one of them, normalised, and a unit. A column
    whose title is in `home_names` has that home's readings. With `is_relative`, the caller counts
    time from the first row, so the starts and the ends of intervals are equivalent.
    """
    text = read_text(path)
    if not names and (header := NEM_HEADER.search(text[:4096])):
        return read_nem12(path, text, header["delimiter"])
    cells = split_cells(path, text)
    home_keys = {name.decode().casefold() for name in home_names.tolist()}
    cells = replace(cells, columns=[mark_home_column(each, home_keys) for each in cells.columns])
    return read_series_table(cells.select_columns(names) if names else cells, is_relative)
