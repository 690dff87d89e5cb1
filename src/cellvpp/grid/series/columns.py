"""The columns of a table of readings.

No title is interpreted: it equals a documented name or a home's name, or the user maps it to one.
Any other column is `UNKNOWN`, and the table is refused unless the user ignores that column.
"""

import re
import unicodedata
from collections.abc import Collection, Container
from enum import Enum, auto
from typing import Final, NamedTuple

from cellvpp.errors import InputError
from cellvpp.grid.series.options import ALL_OTHERS, TableOptions
from cellvpp.grid.series.readings import WATTS_BY_UNIT
from cellvpp.grid.tables import normalise_name


class Role(Enum):
    ELAPSED = auto()  # a number of seconds, minutes or hours
    START = auto()  # a timestamp or a time of day, of the start of an interval
    END = auto()  # likewise, of its end
    TIME = auto()  # likewise, of either
    DATE = auto()
    METER = auto()
    CHANNEL = auto()
    UNIT = auto()
    QUALITY = auto()
    VALUE = auto()
    CLOCK = auto()  # the readings of one time of day
    IGNORED = auto()
    UNKNOWN = auto()


TIME_ROLES: Final = Role.ELAPSED, Role.START, Role.END, Role.TIME, Role.DATE
SECONDS_BY_COLUMN: Final = {"time_s": 1, "at_s": 1, "time_min": 60, "time_h": 3600}
UTC_UNIT: Final = "utc"
_CLOCK_ROLES: Final = {
    "intervalstart": Role.START,
    "intervalend": Role.END,
    "timestamp": Role.TIME,
    "time": Role.TIME,
}
_ROLE_BY_KEY: Final = {
    **_CLOCK_ROLES,
    **{key + UTC_UNIT: role for key, role in _CLOCK_ROLES.items()},
    **dict.fromkeys(("connectionpoint", "home", "nmi", "mpan"), Role.METER),
    "date": Role.DATE,
    "channel": Role.CHANNEL,
    "unit": Role.UNIT,
    "quality": Role.QUALITY,
}
_TIME_OF_DAY: Final = r"\d\d?:[0-5]\d(?::[0-5]\d)? ?(?:[ap]m)?"
_CLOCK_TITLE: Final = re.compile(rf"(?i)({_TIME_OF_DAY})(?: ?[-\u2013] ?{_TIME_OF_DAY})?")
_SPREADSHEET_MIDNIGHT: Final = re.compile(r"(0?1/0?1/1900|1900-01-01) 0?0:00(:00)?")  # was 24:00
_SUFFIXED_TITLE: Final = re.compile(r"(?i)(.+?)(?:[ _]| ?[(\[])([km]?wh?|quality)[)\]]?")


class Column(NamedTuple):
    position: int
    title: str
    role: Role
    name: str = ""  # of readings and quality flags, their meter; of a clock column, its time
    quantity: str = ""  # empty if the title names none
    unit: str = ""  # in lower case; `UTC_UNIT` for times in UTC
    is_mapped: bool = False


def build_key(text: str) -> str:
    """Return `text` without letter case, spacing and brackets: `Load (kW)` equals `load_kw`."""
    return re.sub(r"[\s_()\[\]-]", "", unicodedata.normalize("NFKC", text).casefold())


def find_column(columns: list[Column], *roles: Role) -> Column | None:
    """Return the first column of the first of `roles` that the table has."""
    matches = (column for column in columns if column.role in roles)
    return min(matches, key=lambda column: roles.index(column.role), default=None)


class ColumnResolver:
    """Gives each title its column. `home_keys` has the homes' case-folded names.

    An empty string in `quantities` admits `value`, `kw` and `kwh`, which name no quantity.
    """

    def __init__(
        self, quantities: Collection[str], home_keys: Container[str], options: TableOptions
    ) -> None:
        self._home_keys, self._options = home_keys, options
        self._name_by_key = {build_key(title): name for title, name in options.columns.items()}
        self._ignored_keys = set(map(build_key, options.ignore_columns))
        self._readings_by_key = {
            build_key(quantity + unit) or "value": (quantity, unit)
            for quantity in quantities
            for unit in ("", *WATTS_BY_UNIT)
        }

    def resolve_titles(self, titles: list[str]) -> list[Column]:
        """A blank title is named by its position, as `column 3`."""
        titles = [title or f"column {position + 1}" for position, title in enumerate(titles)]
        names = (self._name_by_key.get(build_key(title), title) for title in titles)
        is_wide = Role.METER not in map(_ROLE_BY_KEY.get, map(build_key, names))
        return [self._resolve_title(*pair, is_wide) for pair in enumerate(titles)]

    def check_options(self, columns: list[Column]) -> None:
        """Refuse an option that names no title, or maps one to no name."""
        keys = {build_key(column.title) for column in columns} | {ALL_OTHERS}
        for title in (*self._options.columns, *self._options.ignore_columns):
            if build_key(title) not in keys:
                raise InputError(f"the options name a column {title!r}, which the table lacks")
        for column in columns:
            if column.is_mapped and column.role == Role.UNKNOWN:
                raise InputError(
                    f"{column.title!r} is mapped to {self._name_by_key[build_key(column.title)]!r}"
                    ", which is neither a column name, such as load_kwh, nor a home's name"
                )

    def _resolve_title(self, position: int, title: str, is_wide: bool) -> Column:
        key = build_key(title)
        if key in self._ignored_keys:
            return Column(position, title, Role.IGNORED)
        name = self._name_by_key.get(key, title)
        column = self._resolve_name(Column(position, title, Role.UNKNOWN), name, is_wide)
        if key in self._name_by_key:
            return column._replace(is_mapped=True)
        if column.role == Role.UNKNOWN and ALL_OTHERS in self._ignored_keys:
            return column._replace(role=Role.IGNORED)
        return column

    def _resolve_name(self, column: Column, name: str, is_wide: bool) -> Column:
        key = build_key(name)
        if normalise_name(name) in SECONDS_BY_COLUMN:  # by words, because `Times` is no `time_s`
            return column._replace(role=Role.ELAPSED, name=normalise_name(name))
        if key in _ROLE_BY_KEY:
            return column._replace(role=_ROLE_BY_KEY[key], unit=UTC_UNIT * key.endswith(UTC_UNIT))
        if is_wide and name.casefold() in self._home_keys:
            return column._replace(role=Role.VALUE, name=name)
        match = _SUFFIXED_TITLE.fullmatch(unicodedata.normalize("NFKC", name))
        meter, suffix = (match[1], match[2].lower()) if match else (name, "")
        is_home = is_wide and meter.casefold() in self._home_keys
        if key in self._readings_by_key and not is_home:
            quantity, unit = self._readings_by_key[key]
            return column._replace(role=Role.VALUE, quantity=quantity, unit=unit)
        if clock := _CLOCK_TITLE.fullmatch(_SPREADSHEET_MIDNIGHT.sub("24:00", name)):
            return column._replace(role=Role.CLOCK, name=clock[1])
        if not (is_home or (is_wide and self._options.assign_in_turn)):
            return column
        if suffix == "quality":
            return column._replace(role=Role.QUALITY, name=meter)
        return column._replace(role=Role.VALUE, name=meter, unit=suffix)
