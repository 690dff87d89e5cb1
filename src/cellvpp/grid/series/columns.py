"""What a column's title says: its role, its name and its unit."""

import re
from collections.abc import Container
from enum import Enum, auto
from typing import Final, NamedTuple

from cellvpp.grid.tables import normalise_name


class Role(Enum):
    ELAPSED = auto()  # a number of seconds, minutes or hours
    START = auto()  # a timestamp or a time of day
    END = auto()  # likewise, of the end of an interval
    DATE = auto()
    METER = auto()
    CHANNEL = auto()
    UNIT = auto()
    QUALITY = auto()
    LABEL = auto()  # of a row, and no reading
    VALUE = auto()


SECONDS_BY_COLUMN: Final = {"time_s": 1, "at_s": 1, "time_min": 60, "time_h": 3600}
# In order of precedence, without spaces or punctuation.
_NAMES_BY_ROLE: Final = {
    Role.START: "timestamp datetime intervalstart intervalstarttime startdatetime starttime "
    "periodstart intervalbeginning start from localtime readingdatetime readingtime readtime time",
    Role.END: "intervalend intervalending intervalendtime enddatetime endtime periodend end to",
    Role.DATE: "date intervaldate startdate readdate readingdate",
    Role.METER: "connectionpoint home homeid nmi mpan icp name site siteid customer customerid "
    "meter meterid meternumber id",
    Role.CHANNEL: "nmisuffix suffix channel register direction",
    Role.UNIT: "unit units uom unitofmeasure unitofmeasurement valueunit readingunit "
    "consumptionunit usageunit valueuom readinguom consumptionuom usageuom",
    Role.LABEL: "period interval tradinginterval settlementperiod index row step year month day "
    "weekday hour hours minute minutes total sum average mean temperature unnamed0",
}
_ROLE_BY_NAME: Final = {
    name: (role, rank)
    for role, names in _NAMES_BY_ROLE.items()
    for rank, name in enumerate(names.split())
}
_QUALITY: Final = re.compile(
    r"(.*?)_?(?:data_?)?(?:quality(?:_?code|_?indicator)?|status|(?<![a-z])flag)(?:_?flag|_?method)?"
)
_UNITS: Final = r"[km]?wh?|[km]?varh?|[km]vah?"
KNOWN_UNIT: Final = re.compile(rf"{_UNITS}|k?v|k?a|hz|pu|pf|%")
_TITLE: Final = re.compile(
    rf"(.*?)(?:(?:^|[\s_,/]+)({_UNITS})|\s*[(\[]({KNOWN_UNIT.pattern})[)\]])", re.IGNORECASE
)
_INNER_UNIT: Final = re.compile(
    r"[(\[_]?(?<![a-z\d])([km]?wh|[km]w|kvarh?)(?![a-z\d])(?:[^()\[\]]*[)\]]|_)?", re.IGNORECASE
)
_SPELLED_WATT: Final = re.compile(r"(?i)(?<![a-z])(?:(k)ilo|(m)ega)[ -]?watts?")
_FINAL_WATT: Final = re.compile(r"(?i)\s*(?:[(\[]watts?[)\]]|\bin watts)$")  # not Watts Rd
_SPACED_HOUR: Final = re.compile(  # as in kW h, kW-hr or watt hours
    r"(?i)(?<![a-z\d])([km]?)w(?!h(?![a-z]))(?:atts?)?"
    r"[ _.*\u00b7\u22c5\u2219\u2022\u00d7\u2010-\u2013-]{0,3}"
    r"(?:h|hrs?|hours?)(?![a-z\d])"
)
_SPACED_PREFIX: Final = re.compile(r"(?i)(?<![a-z\d])([km])[ _](?=wh?\b)")  # as in k Wh
_JOINED_UNIT: Final = re.compile(  # as in UsageKWh
    r"^((?i:usage|consumption|import|export|energy|power|load|demand|generation|solar))"
    r"([Kk][Ww][Hh]?|MWh?|Wh)$"
)
_LITERAL_TEXT: Final = re.compile(  # an hourly average of power, or initials as in W H Smith
    r"((?i:(?<![a-z\d])[km]?w[ _](?:hr|hour)[ _](?:avg|average|mean))"
    r"|(?<![^\W_])(?:[A-Z][ ._]+){2,}(?!(?i:hours?|hrs)(?![a-z]))[A-Z][A-Za-z']{2,})"
)
_ZONE_NAME: Final = re.compile(r"\b((?!Date/)[A-Z][a-z]+/[\w/+-]+|(?i:utc|gmt)\b(?! ?[+\u2212-]))")
_ZONE: Final = re.compile(rf"(.*?)[\s_]*[(\[]?{_ZONE_NAME.pattern}[)\]]?")
# Quantities other than power that a site's download has beside its readings.
_OTHER_QUANTITY: Final = re.compile(
    r"((total|average|avg|min|max|grid|ac|battery|outside|ambient|import|export|usage|energy)_)*"
    r"(voltage|volts|current|amps|frequency|power_factor|cost|price|tariff|rate|temp|temperature"
    r"|humidity|irradiance|soc|state_of_charge)(_(\w{1,3}|cents|dollars|deg_?[cf]))*"
)
MULTIPLIER_TITLE: Final = re.compile(  # searched in the result of `split_words`
    r"multiplier|scal(e|ing)_?factor|power_?of_?(ten|10)"
    r"|(^|_)(mult|exponent|[cpv]t_?ratio|(meter|ct)_?(constant|factor))(_|$)"
)
_WORD_BOUNDARY: Final = re.compile(r"(?<=[a-z])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])")
_POWER_UNIT: Final = re.compile(r"(?i)(?<![a-z/])(?<!per )[km]?wh?(?![a-z])")  # not c/kWh
_ASCII_BRACKETS: Final = str.maketrans("\uff08\uff09\uff3b\uff3d", "()[]")  # from full width
_SPREADSHEET_MIDNIGHT: Final = re.compile(r"(0?1/0?1/1900|1900-01-01) 0?0:00(:00)?")  # was 24:00
_QUALIFIER: Final = re.compile(r"[(\[].*")


class Column(NamedTuple):
    position: int
    title: str
    role: Role
    name: str  # the title without its unit; of a quality column, the name that it refers to
    unit: str = ""  # in lower case; of a time column, its time zone
    rank: int = 0  # the lowest among the columns of a role is used
    is_home: bool = False  # the title is a home's name, so its words name no quantity


def split_words(title: str) -> str:
    """Return `normalise_name(title)`, with camel case split too, as in MeterMultiplier."""
    return normalise_name(_WORD_BOUNDARY.sub(" ", title))


def normalise_units(text: str) -> str:
    """Give each unit of power or energy in `text` its usual spelling, such as kWh."""
    parts = _LITERAL_TEXT.split(text)
    parts[::2] = map(_respell_units, parts[::2])
    return "".join(parts)


def _respell_units(text: str) -> str:
    text = _SPACED_PREFIX.sub(r"\1", _SPELLED_WATT.sub(r"\1\2W", text))
    return _SPACED_HOUR.sub(r"\1Wh", text)


def _split_zone(title: str) -> tuple[str, str]:
    """Return the key of a title in `_ROLE_BY_NAME`, if it has one, and any time zone in it."""
    head = _QUALIFIER.sub("", title)
    if (key := normalise_name(head).replace("_", "")) in _ROLE_BY_NAME:
        zone = _ZONE_NAME.search(title, len(head))
        return key, zone[1] if zone else ""
    zoned = _ZONE.fullmatch(re.sub("(?i)_(?=utc$)", " ", head.strip()))
    return (normalise_name(zoned[1]).replace("_", ""), zoned[2]) if zoned else ("", "")


def interpret_title(position: int, title: str) -> Column:
    title = "24:00" if _SPREADSHEET_MIDNIGHT.fullmatch(title) else title
    title = normalise_units(title.translate(_ASCII_BRACKETS))
    title = _FINAL_WATT.sub(" (W)", _JOINED_UNIT.sub(r"\1 \2", title))
    if (name := normalise_name(title)) in SECONDS_BY_COLUMN:
        return Column(position, title, Role.ELAPSED, name)
    key, zone = _split_zone(title)
    if key in _ROLE_BY_NAME:
        role, rank = _ROLE_BY_NAME[key]
        if role != Role.METER or not _TITLE.fullmatch(title):
            return Column(position, title, role, title, zone, rank)
    is_other = _OTHER_QUANTITY.fullmatch(name) or MULTIPLIER_TITLE.search(split_words(title))
    if is_other and not _POWER_UNIT.search(title):
        return Column(position, title, Role.LABEL, title)
    if quality := _QUALITY.fullmatch(name):
        return Column(position, title, Role.QUALITY, quality[1])
    if match := _TITLE.fullmatch(title):
        role, _ = _ROLE_BY_NAME.get(normalise_name(match[1]), (Role.VALUE, 0))
        role = role if role == Role.LABEL else Role.VALUE
        return Column(position, title, role, match[1], (match[2] or match[3]).lower())
    if match := _INNER_UNIT.search(title):
        name = " ".join(title.replace(match[0], " ").split())
        return Column(position, title, Role.VALUE, name, match[1].lower())
    return Column(position, title, Role.VALUE, title)


def mark_home_column(column: Column, home_keys: Container[str]) -> Column:
    """Let a home's name, such as Price Rd, title its readings. `home_keys` are case-folded."""
    is_quantity = column.role in (Role.VALUE, Role.LABEL, Role.QUALITY)
    if is_quantity and column.title.casefold() in home_keys:
        return Column(column.position, column.title, Role.VALUE, column.title, is_home=True)
    return column


def find_column(columns: list[Column], *roles: Role) -> Column | None:
    """Return the column of the first of `roles` that the table has."""
    matches = (column for column in columns if column.role in roles)
    return min(matches, key=lambda each: (roles.index(each.role), each.rank), default=None)
