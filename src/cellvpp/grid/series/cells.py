"""A table of time series as text. Each distinct text is kept, and later parsed, only once."""

import csv
import io
import re
from array import array
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, replace
from itertools import count, islice
from pathlib import Path
from typing import Final

import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.series.columns import (
    TIME_ROLES,
    Column,
    ColumnResolver,
    Role,
    build_key,
    find_column,
)
from cellvpp.grid.series.readings import WATTS_BY_UNIT
from cellvpp.grid.tables import (
    DELIMITERS,
    MISSING_NUMBERS,
    check_row_length,
    get_only_value,
    has_total_label,
    is_unit_row,
    iterate_rows,
    parse_numbers,
)
from cellvpp.numerics.arrays import Float64Array, Int32Array, Int64Array

MAX_CELL_COUNT: Final = 50_000_000
_MISSING_READINGS: Final = MISSING_NUMBERS | {"nan"}
_MAX_HEADER_LINE: Final = 100
_TIME_START: Final = re.compile(r"\W*(\w{3,9} \d+,? )?\d")  # a digit, or a date like July 1, 2026
_DATE_OR_TIME: Final = re.compile(r"\d[-/:]\d")
_MAX_TITLE_LENGTH: Final = 200


@dataclass(frozen=True)
class Cells:
    path: Path
    delimiter: str
    columns: list[Column]
    codes: Int32Array  # (rows, columns) into `texts`
    texts: list[str]
    line_numbers: Int64Array  # (rows,)

    def get_location(self, row: int | np.integer) -> str:
        return f"{self.path}, line {self.line_numbers[row]}"

    def factorise_column(
        self, column: Column | None, normalise: Callable[[str], str] = str
    ) -> tuple[list[str], Int64Array]:
        """Return the first text of each `normalise` value, and each row's index. None is blank."""
        if column is None:
            return [""], np.zeros(len(self.codes), np.int64)
        codes, indices = np.unique(self.codes[:, column.position], return_inverse=True)
        index_by_text: dict[str, int] = defaultdict(count().__next__)
        merged = np.array([index_by_text[normalise(self.texts[code])] for code in codes], np.int64)
        first_codes = codes[np.unique(merged, return_index=True)[1]]
        return [self.texts[code] for code in first_codes], merged[indices]

    def parse_columns(self, columns: list[Column]) -> Float64Array:
        """Return the numbers, of shape (columns, rows), with NaN for each missing one."""
        codes = self.codes.T[[column.position for column in columns]]
        is_used = np.zeros(len(self.texts), np.bool_)
        is_used[codes] = True
        texts = {code: self.texts[code] for code in np.flatnonzero(is_used).tolist()}
        texts = {
            code: text for code, text in texts.items() if text.lower() not in _MISSING_READINGS
        }
        candidates = parse_numbers(set(texts.values()), self.delimiter)
        numbers = np.full(len(self.texts), np.nan)
        for code, text in texts.items():
            description = ""
            if len(candidates[text]) > 1 or None in candidates[text]:
                row, index = np.argwhere(code == codes.T)[0]
                description = f"{self.get_location(row)}: {columns[index].title} = {text!r}"
            numbers[code] = get_only_value(candidates[text], description)
        return np.asarray(numbers[codes])

    def stack_columns(self, columns: list[Column], time_role: Role) -> "Cells":
        """Return a row for each cell of the clock `columns`, with its column's time."""
        others = [column for column in self.columns if column not in columns]
        repeated = self.codes[:, [column.position for column in others]]
        codes = np.column_stack(
            [
                repeated.repeat(len(columns), axis=0),
                np.tile(len(self.texts) + np.arange(len(columns), dtype=np.int32), len(self.codes)),
                self.codes[:, [column.position for column in columns]].ravel(),
            ]
        )
        stacked = [*others, Column(0, "time", time_role), Column(0, "value", Role.VALUE)]
        return replace(
            self,
            columns=[column._replace(position=index) for index, column in enumerate(stacked)],
            codes=codes,
            texts=self.texts + [column.name for column in columns],
            line_numbers=self.line_numbers.repeat(len(columns)),
        )


def split_cells(path: Path, text: str, resolver: ColumnResolver) -> Cells:
    """Return the rows below the header, without a row of units and a last row of totals."""
    lines = io.StringIO(text, newline=None)
    try:
        header_index, delimiter = _find_header(list(islice(lines, _MAX_HEADER_LINE)), resolver)
        lines.seek(0)
        titles = _split_line(next(islice(lines, header_index, None), ""), delimiter)
        columns = resolver.resolve_titles(titles)
        code_by_text: dict[str, int] = defaultdict(count().__next__)
        codes, line_numbers, blanks = array("i"), array("q"), [""] * len(titles)
        for line_number, row in iterate_rows(lines, delimiter, header_index + 1):
            if len(row) != len(titles):
                check_row_length(path, line_number, row, len(titles))
                row = (row + blanks)[: len(titles)]
                if len(codes) > MAX_CELL_COUNT:
                    raise InputError(f"{path} has more than the limit of {MAX_CELL_COUNT:,} cells")
            if not codes and is_unit_row(row):
                columns = [_add_unit(path, *pair) for pair in zip(columns, row, strict=True)]
                continue
            codes.extend(map(code_by_text.__getitem__, row))
            line_numbers.append(line_number)
    except csv.Error as error:
        raise InputError(f"{path} is not valid CSV: {error}") from error
    texts = [" ".join(text.split()) for text in code_by_text]
    table = np.array(codes, np.int32).reshape(len(line_numbers), len(titles))
    if len(table) and _is_total_row([texts[code] for code in table[-1]], columns):
        table = table[:-1]
    is_blank = np.array([not text for text in texts], np.bool_)
    columns = [
        column
        for column, title in zip(columns, titles, strict=True)
        if title or not is_blank[table[:, column.position]].all()
    ]
    return Cells(path, delimiter, columns, table, texts, np.array(line_numbers[: len(table)]))


def _find_header(lines: list[str], resolver: ColumnResolver) -> tuple[int, str]:
    """Return the index and the delimiter of the header.

    That is the first line that titles a column with a time below it, which `Date,1 July` does not.
    Without one, it is the widest line above a row with a date or a time, which a refusal lists.
    """
    candidates = []
    for index, line in enumerate(lines):
        delimiter = max(DELIMITERS, key=line.count)
        titles = _split_line(line, delimiter)
        rows = (row for _, row in iterate_rows(iter(lines[index + 1 :]), delimiter, 0))
        row = next((row for row in rows if not is_unit_row(row)), [])
        column = find_column(resolver.resolve_titles(titles), *TIME_ROLES)
        if column and _TIME_START.match("".join(row[column.position : column.position + 1])):
            return index, delimiter
        has_time = any(map(_DATE_OR_TIME.search, row))
        candidates.append((has_time, sum(map(bool, titles)), index, delimiter))
    return max(candidates, key=lambda candidate: candidate[:2], default=(False, 0, 0, ","))[2:]


def _split_line(line: str, delimiter: str) -> list[str]:
    cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
    return [" ".join(cell.split())[:_MAX_TITLE_LENGTH] for cell in cells]


def _is_total_row(row: list[str], columns: list[Column]) -> bool:
    times = "".join(row[column.position] for column in columns if column.role in TIME_ROLES)
    return has_total_label(row) and not any(map(str.isdigit, times))


def _add_unit(path: Path, column: Column, text: str) -> Column:
    unit = build_key(text)
    if not unit or column.role not in (Role.VALUE, Role.CLOCK):
        return column
    if unit not in WATTS_BY_UNIT or column.unit not in ("", unit):
        raise InputError(f"{path}: column {column.title} has the unit {text} below its title")
    return column._replace(unit=unit)
