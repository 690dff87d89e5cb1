"""Applies a user's register of homes to an imported grid."""

from pathlib import Path
from typing import Final

import polars as pl

from cellvpp.errors import InputError
from cellvpp.grid.model import Grid
from cellvpp.model.tables.assembly import assemble_grid
from cellvpp.model.tables.cap_check import check_caps
from cellvpp.model.tables.files import read_rows
from cellvpp.model.tables.schema import list_columns
from cellvpp.model.tables.tabulation import tabulate_grid

_NETWORK_COLUMNS: Final = ("cell", "bus", "phases")
_KEY: Final = pl.col("name").str.to_lowercase().alias("key")


def apply_register(grid: Grid, path: Path) -> Grid:
    """Give the homes that `path` names its values. Other homes and columns keep the grid's."""
    columns = [column for column in list_columns("homes", 1) if column.name not in _NETWORK_COLUMNS]
    rows = read_rows(path, columns, "homes")
    tables = tabulate_grid(grid)
    homes, rows = tables.homes, _match_names(rows, tables.homes["name"], path)
    blanks = rows.clear(len(homes)).drop(homes.columns, strict=False)
    homes = pl.concat([homes, blanks], how="horizontal").cast(rows.schema)
    homes = homes.update(rows, on="name", include_nulls=True)
    try:
        registered = assemble_grid(tables._replace(homes=homes))
        check_caps(registered, [grid])
    except InputError as error:
        raise InputError(str(error).replace("homes.csv", str(path), 1)) from error
    return registered


def _match_names(rows: pl.DataFrame, names: pl.Series, path: Path) -> pl.DataFrame:
    """Spell each name as the grid does. Letter case matters only where it separates two homes."""
    unique = names.to_frame().with_columns(_KEY).filter(pl.col("key").is_unique())
    respelt = _KEY.replace_strict(unique["key"], unique["name"], default=pl.col("name"))
    rows = rows.with_columns(name=respelt)
    for is_invalid, problem in (
        (~rows["name"].is_in(names.implode()), f"is no home of the network, as {names[0]} is"),
        (rows["name"].is_duplicated(), "appears more than once"),
    ):
        if len(invalid := rows["name"].filter(is_invalid).unique(maintain_order=True)):
            others = f" (and {len(invalid) - 1:,} more names)" if len(invalid) > 1 else ""
            raise InputError(f"{path}: {invalid[0]} {problem}{others}")
    return rows
