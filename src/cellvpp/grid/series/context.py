"""Refuses a table in which a column that is not read would change the meaning of the readings."""

import re
from typing import Final

import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.series.cells import Cells
from cellvpp.grid.series.channels import find_channel_kind, has_ambiguous_direction, is_production
from cellvpp.grid.series.columns import MULTIPLIER_TITLE, Column, Role, find_column, split_words
from cellvpp.grid.tables import normalise_name

_MONEY_TITLE: Final = re.compile(
    r"((import|export|peak)_)?(price|tariff|cost|rate|charge)s?_?multiplier"
)
_EXPONENT_TITLE: Final = re.compile(r"power_?of_?(ten|10)|exponent")
_NO_VALUE: Final = r"|-+|n/?a|none|null"
_UNITY: Final = re.compile(rf"(?i)x?1(?!,000$)([.,]0*)?x?|([1-9]\d*) ?[:/] ?\2{_NO_VALUE}")
_ZERO: Final = re.compile(rf"(?i)0([.,]0*)?{_NO_VALUE}")
_QUALIFIER: Final = r"(solar|pv|grid|net|total|active|energy|power|k?wh?)"
_EXPORT_DIRECTION: Final = re.compile(
    rf"({_QUALIFIER}_)*(export(s|ed)?|generat(ion|ed)|feed_?in|to_grid)(_{_QUALIFIER})*"
)
# Under another title, such as Tariff, a text such as Solar describes the customer.
_DIRECTION_TITLE: Final = re.compile(
    r"((energy|power|reading|usage|register|channel|data|measurement|flow)_?)*"
    r"(type|category|flow|direction)"
)
_NMI_SUFFIX: Final = re.compile(r"[bekq]\w")


def check_unread_columns(cells: Cells, columns: list[Column]) -> None:
    """`columns` are those of the readings."""
    channel_column = find_column(cells.columns, Role.CHANNEL)
    for other in cells.columns:
        is_read = other in columns or other == channel_column
        if not is_read and other.role in (Role.VALUE, Role.LABEL, Role.CHANNEL):
            _check_multiplier(cells, other)
            _check_direction(cells, other, columns, channel_column)


def _check_multiplier(cells: Cells, column: Column) -> None:
    title = split_words(column.title)
    if not MULTIPLIER_TITLE.search(title) or _MONEY_TITLE.fullmatch(title):
        return
    neutral_value, pattern = (0, _ZERO) if _EXPONENT_TITLE.search(title) else (1, _UNITY)
    if not all(map(pattern.fullmatch, cells.factorise_column(column)[0])):
        raise InputError(
            f"{cells.path}: {column.title} is not {neutral_value} in every row, and may or may not "
            "have been applied; give the true readings, and delete that column"
        )


def _check_direction(
    cells: Cells, other: Column, columns: list[Column], channel_column: Column | None
) -> None:
    """Refuse rows that `other` marks as no load, unless their channels already say which are."""
    has_directions = other.role == Role.CHANNEL or _DIRECTION_TITLE.fullmatch(
        split_words(other.title)
    )
    texts, indices = cells.factorise_column(other)
    is_marked = np.array(
        [
            bool(_EXPORT_DIRECTION.fullmatch(name) or (has_directions and _may_be_no_load(name)))
            for name in map(normalise_name, texts)
        ]
    )
    if not is_marked.any():
        return
    channels, channel_indices = cells.factorise_column(channel_column)
    titles = [column.name for column in columns if not column.is_home] or [""]
    labels = {
        normalise_name(channels[index] or title)
        for index in np.unique(channel_indices[is_marked[indices]])
        for title in titles
    }
    has_output = any(find_channel_kind(label) in ("export", "solar") for label in labels)
    if not (has_output or all(map(_NMI_SUFFIX.fullmatch, labels))):
        advice = " instead of the present one" if channel_column else ""
        raise InputError(
            f"{cells.path}: {other.title} has {texts[is_marked.argmax()]}, so some readings may "
            f"not be load; title that column channel{advice}, or delete it"
        )


def _may_be_no_load(channel: str) -> bool:
    is_output = find_channel_kind(channel) in ("export", "solar") or is_production(channel)
    return has_ambiguous_direction(channel) or (
        is_output and not channel.startswith(("no_", "non"))
    )
