"""The syntax of an OpenDSS script."""

import re
from collections.abc import Iterable, Iterator
from functools import lru_cache
from typing import Final, NamedTuple

_WORD: Final = r"(?:[^\s,=!/]++|/(?!/))++"
_CLOSING_QUOTES: Final = dict(zip("\"'([{", "\"')]}", strict=True))
_QUOTED: Final = "|".join(
    f"{re.escape(opening)}[^{re.escape(closing)}]*+{re.escape(closing)}?+"
    for opening, closing in _CLOSING_QUOTES.items()
)
_TOKEN: Final = f"(?>{_QUOTED}|{_WORD})"
_PARAMETER: Final = re.compile(rf"\s*(?:({_TOKEN})\s*=\s*)?+({_TOKEN})\s*,?")


class Parameter(NamedTuple):
    name: str  # empty for a positional parameter
    token: str  # the value, with its quotes


def parse_statements(lines: Iterable[str]) -> Iterator[tuple[int, list[Parameter]]]:
    """Yield the line number and the parameters of each statement."""
    is_in_comment = False
    for line_number, line in enumerate(lines, start=1):
        if is_in_comment or line.startswith("/*"):
            is_in_comment = "*/" not in line
        elif parameters := list(_parse_parameters(line.rstrip())):
            yield line_number, parameters


def _parse_parameters(line: str) -> Iterator[Parameter]:
    """As in OpenDSS, a comment or an empty value ends the statement."""
    position = 0
    while (match := _PARAMETER.match(line, position)) and strip_quotes(match[2]):
        yield Parameter(strip_quotes(match[1] or ""), match[2])
        position = match.end()


def strip_quotes(token: str) -> str:
    closing = _CLOSING_QUOTES.get(token[:1])
    return token[1:].removesuffix(closing) if closing else token


@lru_cache(maxsize=4096)
def expand_name(abbreviation: str, names: tuple[str, ...]) -> str:
    """Return the exact match in `names`, else the first with that prefix, else `abbreviation`."""
    prefix = abbreviation.lower()
    matches = (name for name in names if name.startswith(prefix))
    return prefix if prefix in names else next(matches, prefix)


def name_parameters(parameters: Iterable[Parameter], names: tuple[str, ...]) -> Iterator[Parameter]:
    """Give each parameter its full name. A positional one follows its predecessor in `names`."""
    name = ""
    for parameter in parameters:
        if parameter.name:
            name = expand_name(parameter.name, names)
        else:
            index = names.index(name) + 1 if name in names else 0
            name = names[index] if index < len(names) else f"after {name}"
        yield Parameter(name, parameter.token)
