"""What a meter's channel measures, by its normalised name."""

import re
from typing import Final

# In order of precedence. E and B are the NMI suffixes of import and export.
_PATTERN_BY_KIND: Final = {
    "export": re.compile(r"^b\w$|export|feed_?in|^((energy|power)_)?to_grid"),
    "solar": re.compile("solar|generation|(^|_)pv(_|$)"),
    "load": re.compile(r"^e\w$|import|consumption|load|usage|demand|^((energy|power)_)?from_grid"),
}
_GROSS_LOAD: Final = re.compile(
    r"((consumption|load|usage|demand|home|house|household|site|total|gross|active|energy|power"
    r"|k?wh?|\d+)_?)+"
)
_UNKNOWN_DIRECTION: Final = re.compile("received|reverse")
_WITH_OTHER_LOAD: Final = re.compile("(un|non_?)controlled|general|incl")
_PRODUCTION: Final = re.compile("produc(ed|tion)|generated")
_LIMIT_OR_SELF_CONSUMPTION: Final = re.compile("(^|_)limits?(_|$)|self_?consum")
_QUANTITY_WORDS: Final = re.compile(
    r"((export(s|ed)?|feed_?in|solar|generat(ion|ed)|produc(ed|tion)|pv|import(s|ed)?|consumption"
    r"|load|usage|demand|controlled|grid|site|total|general|active|energy|power|to|from"
    r"|output|yield|net(?=_export))(_|$))+"
)


def find_channel_kind(channel: str) -> str:
    """Return "export", "solar", "load", or "" if the name does not say."""
    return next((kind for kind, each in _PATTERN_BY_KIND.items() if each.search(channel)), "")


def is_output(channel: str) -> bool:
    return find_channel_kind(channel) in ("export", "solar")


def is_controlled_load(channel: str) -> bool:
    """Return whether it is only a circuit that the network switches, such as hot water."""
    return "controlled" in channel and not _WITH_OTHER_LOAD.search(channel)


def is_production(channel: str) -> bool:
    """Return whether it is no load, but could be solar power or a net meter's export."""
    return not find_channel_kind(channel) and bool(_PRODUCTION.search(channel))


def is_limit_or_self_consumption(channel: str) -> bool:
    """Return whether it is a setting, or only the solar power that the home itself uses."""
    return bool(_LIMIT_OR_SELF_CONSUMPTION.search(channel))


def is_channel_title(title: str) -> bool:
    """Return whether `title` has only the words of a channel's quantity, and so names no meter."""
    is_known = find_channel_kind(title) or is_production(title)
    return bool(is_known and _QUANTITY_WORDS.fullmatch(title))


def is_gross_load(channel: str) -> bool:
    """Return whether it includes what solar power supplies, unlike `import` or `grid_usage`."""
    return bool(_GROSS_LOAD.fullmatch(channel))


def has_ambiguous_direction(channel: str) -> bool:
    """Return whether the direction depends on the point of view, as for `kwh_received`."""
    is_named = find_channel_kind(channel) or "from_grid" in channel
    return not is_named and bool(_UNKNOWN_DIRECTION.search(channel))
