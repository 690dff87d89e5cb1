"""Writes and reads the directory of a model's tables."""

from pathlib import Path
from typing import Any, Final

import msgspec
import polars as pl

from cellvpp.errors import InputError
from cellvpp.grid.tables import MAX_TABLE_BYTES, read_table
from cellvpp.model.tables.schema import KEY_COLUMNS, Column, ModelTables, list_columns

MAX_MODEL_TABLE_BYTES: Final = 8_000_000_000
_HEADER_BYTES: Final = 8192
# A spreadsheet would run a text that starts like this, unless an apostrophe precedes it.
_FORMULA_START: Final = r"('*[=+\-@\t\r])"


def is_model_directory(path: Path) -> bool:
    return any((path / f"{name}.csv").exists() for name in ("feeder_buses", "cell_buses"))


def write_tables(tables: ModelTables, directory: Path) -> None:
    for name, rows in tables._asdict().items():
        write_table(rows, directory / f"{name}.csv")


def write_table(rows: pl.DataFrame, path: Path) -> None:
    rows.with_columns(pl.col(pl.String).str.replace(f"^{_FORMULA_START}", "'$1")).write_csv(path)


def read_tables(directory: Path) -> ModelTables:
    """Return tables that have the required values, and numbers in their ranges."""
    paths = [directory / f"{name}.csv" for name in ModelTables._fields]
    for path in paths:
        if not path.is_file():
            raise InputError(f"{directory} lacks the table {path.name}")
    with (directory / "cell_buses.csv").open("rb") as file:
        letters = bytes(filter(lambda byte: chr(byte).isalpha(), file.read(_HEADER_BYTES).lower()))
    phase_count = 3 if b"resistanceaapu" in letters else 1
    return ModelTables(
        *(read_rows(path, list_columns(path.stem, phase_count), path.stem) for path in paths)
    )


def read_rows(path: Path, columns: list[Column], table: str) -> pl.DataFrame:
    """Read a file that has rows of the model's `table`."""
    if not path.is_file():
        raise InputError(f"{path} is not a file")
    if path.stat().st_size > MAX_MODEL_TABLE_BYTES:
        raise InputError(f"{path} is larger than the limit of {MAX_MODEL_TABLE_BYTES:,} bytes")
    try:
        rows = _read_plain_csv(path, columns)
    except pl.exceptions.PolarsError as error:
        if path.stat().st_size > MAX_TABLE_BYTES:
            raise InputError(
                f"{path}: {str(error).splitlines()[0]}; a table above {MAX_TABLE_BYTES:,} bytes "
                "must keep the header, commas and decimal points of `cellvpp model export`"
            ) from error
        rows = _read_spreadsheet_csv(path, columns)
    if rows.is_empty():
        raise InputError(f"{path} has no rows")
    rows = rows.with_columns(pl.col(pl.String).str.replace(f"^'{_FORMULA_START}", "$1"))
    for column in columns:
        if column.value_range and column.name in rows:
            _check_range(path, rows, table, column.name, *column.value_range)
    return rows


def _get_types(columns: list[Column]) -> dict[str, Any]:
    return {column.name: pl.Float64 if column.value_range else pl.String for column in columns}


def _read_plain_csv(path: Path, columns: list[Column]) -> pl.DataFrame:
    """Read a table in the form that `write_tables` gives it, 100 times faster than `read_table`."""
    types = _get_types(columns)
    with path.open("rb") as file:
        rows = pl.read_csv(file, infer_schema=False)
    if unknown := [name for name in rows.columns if name not in types]:
        raise pl.exceptions.SchemaError(f"unknown column {unknown[0]}")
    rows = rows.select(
        pl.col(name).str.strip_chars().replace("", None).cast(types[name]) for name in rows.columns
    ).filter(pl.any_horizontal(pl.all().is_not_null()))
    for name, is_required, _ in columns:
        if is_required and rows[name].has_nulls():
            row = rows.filter(pl.col(name).is_null()).row(0)
            raise pl.exceptions.SchemaError(f"no value for {name} in the row {row}")
    return rows


def _read_spreadsheet_csv(path: Path, columns: list[Column]) -> pl.DataFrame:
    fields: list[Any] = []
    for name, is_required, value_range in columns:
        value_type = float if value_range else str
        fields.append((name, value_type) if is_required else (name, value_type | None, None))
    table = read_table(path, msgspec.defstruct("Row", fields, kw_only=True))
    if table.ignored_columns:
        raise InputError(
            f"{path}: unknown column {table.ignored_columns[0]}; "
            f"the columns are {', '.join(column.name for column in columns)}"
        )
    values = {name: [getattr(row, name) for row in table.rows] for name in table.columns}
    types = _get_types(columns)
    return pl.DataFrame(values, {name: types[name] for name in values})


def _check_range(
    path: Path, rows: pl.DataFrame, table: str, name: str, minimum: float, maximum: float
) -> None:
    invalid = rows.filter(~pl.col(name).is_between(minimum, maximum))
    if not invalid.is_empty():
        key = "/".join(invalid.select(KEY_COLUMNS[table]).row(0))
        raise InputError(
            f"{path}: {name} of {key} must be from {minimum:g} to {maximum:g}, "
            f"not {invalid[name][0]:g}"
        )
