"""What a user states about a table of readings, and the error that asks for more of it."""

import json
import shlex
from collections.abc import Callable, Iterator
from typing import Annotated, Final

import msgspec

from cellvpp.errors import InputError

ALL_OTHERS: Final = "*"  # in `ignore_columns`: every column without a known name


class TableOptions(
    msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True, omit_defaults=True
):
    """Titles and channels are compared without regard to letter case and spacing."""

    columns: dict[str, str] = {}  # a column name, by title
    ignore_columns: tuple[str, ...] = ()
    channels: dict[str, str] = {}  # a quantity or "ignore", by value of the channel column
    unit: str | None = None  # of all readings
    interval_min: Annotated[float, msgspec.Meta(gt=0, le=1440)] | None = None
    time_zone: str | None = None  # the homes' IANA zone, for times in UTC
    assign_in_turn: bool = False  # the series are typical profiles, which all homes share


NO_OPTIONS: Final = TableOptions()


class MissingOptionsError(InputError):
    """A table needs `options`, and perhaps `others`. Values in upper case are placeholders."""

    def __init__(self, cause: str, options: TableOptions, others: TableOptions = NO_OPTIONS):
        super().__init__(cause, options, others)
        self.cause, self.options, self.others = cause, options, others

    def __str__(self) -> str:
        return self._format_message("Add these options:", _iterate_arguments)

    def format_keys(self) -> str:
        """Return the message with the options as the keys of a TOML table."""
        return self._format_message("Give the file as a table with path and:", _iterate_keys)

    def _format_message(self, title: str, iterate: Callable[[TableOptions], Iterator[str]]) -> str:
        lines = [self.cause, title, *(f"  {line}" for line in iterate(self.options))]
        if others := ", ".join(iterate(self.others)):
            lines.append(f"Where needed, also: {others}")
        return "\n".join(lines)


def _iterate_arguments(options: TableOptions) -> Iterator[str]:
    for name, value in msgspec.structs.asdict(options).items():
        option = "--" + name.replace("_", "-").removesuffix("s")
        if isinstance(value, dict):
            yield from (f"{option} {shlex.quote('='.join(pair))}" for pair in value.items())
        elif isinstance(value, tuple):
            yield from (f"{option} {shlex.quote(text)}" for text in value)
        elif value:
            yield option if value is True else f"{option} {value}"


def _iterate_keys(options: TableOptions) -> Iterator[str]:
    for name, value in msgspec.structs.asdict(options).items():
        if value:
            yield f"{name} = {_format_toml(value)}"


def _format_toml(value: object) -> str:
    if isinstance(value, dict):
        pairs = (" = ".join(map(_format_toml, pair)) for pair in value.items())
        return f"{{ {', '.join(pairs)} }}"
    return json.dumps(value, ensure_ascii=False)
