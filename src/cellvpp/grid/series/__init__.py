"""The reader of time series of power: meter data, forecasts and targets.

`cells` splits a table, `columns` and `times` interpret its header and its time column, `layouts`
divides it into series, and `nem12` reads AEMO's meter data format. All return `Series`.
"""

from collections.abc import Collection
from pathlib import Path

from cellvpp.grid.series.cells import split_cells
from cellvpp.grid.series.layouts import read_series_table
from cellvpp.grid.series.nem12 import NEM_HEADER, read_nem12
from cellvpp.grid.series.readings import SeriesFile
from cellvpp.grid.tables import read_text


def read_series(path: Path, names: Collection[str] = ()) -> SeriesFile:
    """Return every series of active power in a CSV table or a NEM12 file, or raise `InputError`.

    With `names`, read only the columns that have one of them, normalised, and a unit.
    """
    text = read_text(path)
    if not names and (header := NEM_HEADER.search(text[:4096])):
        return read_nem12(path, text, header["delimiter"])
    cells = split_cells(path, text)
    return read_series_table(cells.select_columns(names) if names else cells)
