"""Reads meter data from text. The homes are x, y, a, b and home."""

from cellvpp.grid.profiles import tabulate_profiles
from cellvpp.grid.series import read_series
from cellvpp.grid.series.options import TableOptions

HOME_KEYS = frozenset({"x", "y", "a", "b", "home"})


def write_file(directory, text):
    (path := directory / "meters.csv").write_text(text, encoding="utf-8")
    return path


def read_text(directory, text, is_solar=False, **options):
    path = write_file(directory, text)
    return tabulate_profiles(path, read_series(path, HOME_KEYS, TableOptions(**options)), is_solar)


def read_table(directory, header, *rows, **options):
    """Put 12:15 and 12:30 before the two `rows`."""
    lines = [f"2026-07-01 12:{minute},{row}" for minute, row in zip((15, 30), rows, strict=True)]
    return read_text(directory, "\n".join([header, *lines]), **options)
