"""Refuses a table in which a column that is not read would change the meaning of the readings."""

import re
from typing import Final

from cellvpp.errors import InputError
from cellvpp.grid.series.cells import Cells
from cellvpp.grid.series.columns import Column, Role
from cellvpp.grid.tables import normalise_name

_MULTIPLIER_TITLE: Final = re.compile(r"(\w+_)?(multiplier|scal(e|ing)_factor|[cv]t_ratio)")
_UNITY: Final = re.compile(r"(1([.,]0*)?)?")
_EXPORT_DIRECTION: Final = re.compile(r"export(s|ed)?|generation|feed_?in|to_grid")


def check_unread_columns(cells: Cells, columns: list[Column]) -> None:
    """`columns` are those of the readings."""
    has_channel = any(column.role == Role.CHANNEL for column in cells.columns)
    for other in cells.columns:
        if other in columns or other.role not in (Role.VALUE, Role.LABEL):
            continue
        texts = cells.factorise_column(other)[0]
        is_multiplier = _MULTIPLIER_TITLE.fullmatch(normalise_name(other.title))
        if is_multiplier and not all(map(_UNITY.fullmatch, texts)):
            raise InputError(
                f"{cells.path}: {other.title} is not 1 in every row, and may or may not have been "
                "applied; give the true readings, and delete that column"
            )
        for text in () if has_channel else texts:
            if _EXPORT_DIRECTION.fullmatch(normalise_name(text)):
                raise InputError(
                    f"{cells.path}: {other.title} has {text}, so some readings may not be load; "
                    "title that column channel, or delete it"
                )
