"""Refuses a header that the reader cannot use, with the options that would let it."""

from collections import Counter
from typing import Final

import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.series.cells import Cells
from cellvpp.grid.series.columns import TIME_ROLES, Column, Role, find_column
from cellvpp.grid.series.options import MissingOptionsError, TableOptions

_MAX_LISTED_COUNT: Final = 20
_MAX_EXAMPLE_COUNT: Final = 4
_MAX_EXAMPLE_LENGTH: Final = 40
_SINGLE_ROLES: Final = Role.DATE, Role.METER, Role.CHANNEL, Role.UNIT
_ADVICE: Final = """\
Map each to a NAME, or ignore it. Ignoring * ignores every column without a name. NAME is one of:
  interval_start, interval_end, date, time_s   the time; add _utc to the first two if it is UTC
  load_kwh, import_kwh, export_kwh, solar_kwh  readings; also _kw, _wh or _w; parts are summed
  connection_point                             the home's name in the network
  channel, value, kw, kwh, unit, quality       for readings of several quantities in one column;
                                               also map each channel to its quantity
Typical profiles for all homes need only assignment in turn, and a unit.\
"""


def check_header(cells: Cells) -> None:
    if unknown := [column for column in cells.columns if column.role == Role.UNKNOWN]:
        listed = unknown[:_MAX_LISTED_COUNT]
        lines = [
            f"{cells.path}: {len(unknown):,} of its columns have neither a documented name nor a "
            "home's name:",
            *(f"  {column.title}: {_format_examples(cells, column)}" for column in listed),
            _ADVICE,
        ]
        options = TableOptions(columns={column.title: "NAME" for column in listed})
        alternatives = TableOptions(
            ignore_columns=("TITLE",),
            channels={"VALUE": "QUANTITY"},
            unit="UNIT",
            assign_in_turn=True,
        )
        raise MissingOptionsError("\n".join(lines), options, alternatives)
    if not find_column(cells.columns, *TIME_ROLES):
        raise InputError(
            f"{cells.path}: the header row lacks a time column, such as timestamp or time_s; a "
            "number of a period or an hour does not say when it starts"
        )
    for role in _SINGLE_ROLES:
        titles = [column.title for column in cells.columns if column.role == role]
        if titles[1:]:
            raise InputError(
                f"{cells.path}: {' and '.join(titles)} are each the {role.name.lower()} of a row; "
                "ignore all but one"
            )
    readings = [column for column in cells.columns if column.role in (Role.VALUE, Role.CLOCK)]
    for title, count in Counter(column.title.casefold() for column in readings).items():
        if count > 1:
            raise InputError(f"{cells.path}: column {title} appears more than once")
    by_ownership = {bool(column.name): column for column in readings if column.role == Role.VALUE}
    if len(by_ownership) > 1:
        raise InputError(
            f"{cells.path}: {by_ownership[True].title} names a meter, but "
            f"{by_ownership[False].title} does not; ignore it, or map it to a home's name"
        )


def _format_examples(cells: Cells, column: Column) -> str:
    """Return all of a column's values if it has few, as a channel does, or else its first."""
    codes = cells.codes[:, column.position]
    distinct = np.unique(codes)
    examples = distinct if len(distinct) <= _MAX_EXAMPLE_COUNT else codes[:1]
    texts = [repr(cells.texts[code][:_MAX_EXAMPLE_LENGTH]) for code in examples]
    return ", ".join(texts + ["..."] * (len(examples) < len(distinct)))
