"""The reader of CSV tables, in the forms that spreadsheets and people save them.

It accepts comma, semicolon, tab and pipe delimiters, titles above the header, blank and comment
rows, any order, case and spacing of column names, decimal commas and thousands separators.
"""

import csv
import io
import json
import math
import re
import unicodedata
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Final, Generic, NamedTuple, TypeVar, get_args

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from cellvpp.errors import InputError
from cellvpp.numerics.arrays import MAX_HOME_POWER_W, Float64Array

MAX_TABLE_BYTES: Final = 64_000_000

DELIMITERS: Final = ",;\t|"
MISSING_NUMBERS: Final = frozenset({"", "-", "na", "n/a", "#n/a", "null", "none"})
_MAX_USUAL_CAP_KW: Final = 100
_MAX_CAP_PER_DEVICE_KW: Final = 20
_LOOKUP_ERROR: Final = "#n/a"
_NOT_AVAILABLE: Final = "na", "n/a", "null"
_TOTAL_LABELS: Final = frozenset({"total", "totals", "grand_total", "sum"})
_UNIT: Final = re.compile("[km]?(wh?|var?|v|ohms?)|pu")
_LIMIT_SUFFIXES: Final = ("limit_kw", "rating_kva")  # of columns in which a blank means no limit
_NUMBER_BY_DECIMAL_MARK: Final = {
    mark: re.compile(
        rf"[+-]?(?=[{mark}]?\d)([1-9]\d{{0,2}}([{separator}' ]\d{{3}})+|\d*)"
        rf"([{mark}]\d*)?([eE][+-]?\d+)?"
    )
    for mark, separator in (".,", ",.")
}
_PLAIN_NUMBER: Final = re.compile(r"-?\d{1,20}(\.\d*)?([eE][+-]?\d\d?)?")
_USUAL_DECIMAL_MARK: Final = {",": ".", ";": ","}

Row = TypeVar("Row", bound=msgspec.Struct)


@dataclass(frozen=True)
class Table(Generic[Row]):
    rows: list[Row]
    line_numbers: list[int]  # of each row, for error messages
    columns: list[str]  # those of the row type that the file has
    ignored_columns: list[str]


class _Record(NamedTuple):
    line_number: int
    cells: list[str]


def raise_error(error: InputError) -> None:
    raise error


def read_table(
    path: Path, row_type: type[Row], report_row: Callable[[InputError], None] = raise_error
) -> Table[Row]:
    """Read one `row_type` per row. Its fields, of type `str` or `float`, name the columns.

    A field with a default is an optional column, and may be blank. Numbers are finite. A row
    with too many or too few values is passed to `report_row`, and left out.
    """
    fields = msgspec.structs.fields(row_type)
    required = [field.name for field in fields if field.required]
    numeric = {field.name for field in fields if float in (field.type, *get_args(field.type))}
    delimiter, titles, records = _split_table(path, required)
    header = list(map(normalise_name, titles))
    columns = {
        name: index for index, name in enumerate(header) if name in row_type.__struct_fields__
    }
    for name in columns:
        if header.count(name) > 1:
            raise InputError(f"{path}: column {name} appears more than once")
    texts = {}  # by line number
    for record in _omit_summary_rows(path, records, header, columns, numeric, required):
        try:
            _check_ambiguous_cells(path, record, columns, numeric)
            texts[record.line_number] = _select_cells(
                path, record, header, columns, numeric, required
            )
        except InputError as error:
            report_row(error)
    numbers = {text for row in texts.values() for name, text in row.items() if name in numeric}
    values = parse_numbers(numbers, delimiter)

    rows = []
    for line_number, row in texts.items():
        location = f"{path}, line {line_number}"
        parsed = {
            name: get_only_value(values[text], f"{location}: {name} = {text!r}")
            for name, text in row.items()
            if name in numeric
        }
        rows.append(row_type(**(row | parsed)))
    ignored = [name for name in header if name and name not in columns]
    return Table(rows, list(texts), list(columns), ignored)


def compute_max_cap_kw(device_kw: ArrayLike) -> Float64Array:
    """Return the largest plausible cap. A larger one could never bind, so it is likely in watts."""
    usable_kw = np.where(device_kw, np.multiply(_MAX_CAP_PER_DEVICE_KW, device_kw), np.inf)
    return np.asarray(usable_kw.clip(_MAX_USUAL_CAP_KW, MAX_HOME_POWER_W / 1000))


def normalise_name(title: str) -> str:
    return re.sub(r"[\W_]+", "_", unicodedata.normalize("NFKC", title).lower()).strip("_")


def read_text(path: Path) -> str:
    try:
        with path.open("rb") as file:
            data = file.read(MAX_TABLE_BYTES + 1)
        if len(data) > MAX_TABLE_BYTES:
            raise InputError(f"{path} is larger than the limit of {MAX_TABLE_BYTES:,} bytes")
        return data.decode(json.detect_encoding(data))
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is not Unicode text ({error}); save it as CSV UTF-8") from error


def _split_table(path: Path, required: list[str]) -> tuple[str, list[str], list[_Record]]:
    """Return the delimiter, the header's cells and the data rows below the header."""
    text = read_text(path)
    missing = required
    lines = io.StringIO(text, newline=None)
    try:
        for line_number, line in enumerate(lines, start=1):
            for delimiter in DELIMITERS:
                cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
                header = set(map(normalise_name, cells))
                missing = min(missing, [name for name in required if name not in header], key=len)
                if not missing:
                    titles = [cell.strip() for cell in cells]
                    return delimiter, titles, _read_records(lines, delimiter, line_number)
    except csv.Error as error:
        raise InputError(f"{path} is not valid CSV: {error}") from error
    raise InputError(f"{path}: the header row lacks the columns {', '.join(missing)}")


def _read_records(lines: io.StringIO, delimiter: str, header_line_number: int) -> list[_Record]:
    return [
        _Record(line_number, [" ".join(cell.split()) for cell in row])
        for line_number, row in iterate_rows(lines, delimiter, header_line_number)
    ]


def iterate_rows(
    lines: Iterator[str], delimiter: str, skipped_line_count: int
) -> Iterator[tuple[int, list[str]]]:
    """Yield each row that is neither blank nor a comment, with its line number."""
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
    for row in filter(None, reader):
        if row[0].lstrip()[:1] not in ("", "#") or "".join(row[1:]).strip():
            yield skipped_line_count + reader.line_num, row


def check_row_length(path: Path, line_number: int, cells: list[str], column_count: int) -> None:
    if "".join(cells[column_count:]).strip():
        raise InputError(
            f"{path}, line {line_number}: {len(cells)} values for {column_count} columns; "
            "quote any value that contains the delimiter"
        )


def _omit_summary_rows(
    path: Path,
    records: list[_Record],
    header: list[str],
    columns: dict[str, int],
    numeric: set[str],
    required: list[str],
) -> list[_Record]:
    """Omit a first row of units and a last row of totals, if they lack a required value."""

    def is_incomplete(record: _Record) -> bool:
        return not all("".join(record.cells[columns[name] :][:1]) for name in required)

    if records and is_incomplete(records[0]) and is_unit_row(records[0].cells):
        for name, text in zip(header, records[0].cells, strict=False):
            unit = normalise_name(
                text.replace("%", "percent").replace("\N{GREEK CAPITAL LETTER OMEGA}", "ohm")
            )
            if unit and name in numeric and not name.endswith(f"_{unit.replace('_', '')}"):
                raise InputError(
                    f"{path}, line {records[0].line_number}: the row of units gives {text} for "
                    f"{name}; convert the values to the unit in that name"
                )
        records = records[1:]
    if records and is_incomplete(records[-1]) and has_total_label(records[-1].cells):
        return records[:-1]
    return records


def is_unit_row(cells: list[str]) -> bool:
    """Return whether `cells` have an electrical unit, and no number."""
    has_unit = any(_UNIT.fullmatch(normalise_name(text).replace("_", "")) for text in cells)
    return has_unit and not any(map(str.isdigit, "".join(cells)))


def has_total_label(cells: list[str]) -> bool:
    return not _TOTAL_LABELS.isdisjoint(map(normalise_name, cells))


def _check_ambiguous_cells(
    path: Path, record: _Record, columns: dict[str, int], numeric: set[str]
) -> None:
    for name, index in columns.items():
        text = "".join(record.cells[index : index + 1])
        if text == "-" and name.endswith(_LIMIT_SUFFIXES):
            cause = "could mean 0 or no limit"
        elif name in numeric and text.lower() == _LOOKUP_ERROR:
            cause = "is a spreadsheet's error"
        elif name in numeric and text.lower() in _NOT_AVAILABLE:
            cause = "could mean none or unknown"
        else:
            continue
        raise InputError(
            f"{path}, line {record.line_number}: {name} = {text!r} {cause}; "
            "write a number, or leave it blank for none"
        )


def _select_cells(
    path: Path,
    record: _Record,
    header: list[str],
    columns: dict[str, int],
    numeric: set[str],
    required: list[str],
) -> dict[str, str]:
    """Return the record's non-blank cells by column name."""
    check_row_length(path, *record, len(header))
    cells = {
        name: record.cells[index] for name, index in columns.items() if index < len(record.cells)
    }
    cells = {
        name: text
        for name, text in cells.items()
        if text and not (name in numeric and text.lower() in MISSING_NUMBERS)
    }
    if missing := [name for name in required if name not in cells]:
        raise InputError(f"{path}, line {record.line_number}: no value for {', '.join(missing)}")
    return cells


def parse_numbers(numbers: set[str], delimiter: str) -> dict[str, set[float | None]]:
    """Return the value of each text under each decimal mark that the table may be using."""
    if delimiter == "," and all(map(_PLAIN_NUMBER.fullmatch, numbers)):  # 10 times faster
        return {text: {float(text)} for text in numbers}
    marks = _infer_decimal_marks(numbers, delimiter)
    return {text: {_parse_number(text, mark) for mark in marks} for text in numbers}


def _parse_number(text: str, decimal_mark: str) -> float | None:
    text = text.replace("\N{MINUS SIGN}", "-")
    if not _NUMBER_BY_DECIMAL_MARK[decimal_mark].fullmatch(text):
        return None
    value = float(re.sub(rf"[^\deE{decimal_mark}+-]", "", text).replace(",", "."))
    return value if math.isfinite(value) else None


def _infer_decimal_marks(numbers: set[str], delimiter: str) -> list[str]:
    """Return the decimal mark that fits the most `numbers`, or both if the table cannot tell."""
    fit_counts = {
        mark: sum(_parse_number(text, mark) is not None for text in numbers) for mark in ".,"
    }
    used_marks = [mark for mark in ".," if any(mark in text for text in numbers)]
    if used_marks == [_USUAL_DECIMAL_MARK.get(delimiter)] and fit_counts["."] == fit_counts[","]:
        return used_marks
    return [mark for mark, count in fit_counts.items() if count == max(fit_counts.values())]


def get_only_value(values: set[float | None], description: str) -> float:
    if len(values) > 1:
        raise InputError(
            f"{description} is ambiguous; use one decimal mark and no thousands separator"
        )
    (value,) = values
    if value is None:
        raise InputError(f"{description} is not a finite number in this table's format")
    return value
