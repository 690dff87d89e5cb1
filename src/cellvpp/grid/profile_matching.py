"""Decides whether a table's profiles belong to named homes, or are examples for all of them."""

import re
from collections.abc import Iterator
from itertools import combinations
from typing import Final

import numpy as np
from numpy.typing import ArrayLike

from cellvpp.errors import InputError
from cellvpp.grid.importers.network import Findings, join_names
from cellvpp.grid.importers.refusal import MAX_NAME_COUNT
from cellvpp.grid.names import NameArray, get_default_prefix
from cellvpp.grid.profiles import Profiles

_DEFAULT_NAME: Final = re.compile(rf"{get_default_prefix('homes')}(0|[1-9]\d{{0,9}})")
_MIN_PART_LENGTH: Final = 4  # a shorter name, such as 12, occurs in unrelated titles
_MAX_WORD_COUNT: Final = 12


def match_profiles(profiles: Profiles, home_names: NameArray, unnamed_ids: ArrayLike) -> Profiles:
    """Set `is_shared` for a whole grid, whose homes `unnamed_ids` have default names.

    Raise `InputError` if a title resembles a home's name but does not equal it.
    """
    homes = {name.casefold(): name for name in map(bytes.decode, home_names.tolist())}
    keys = [name.casefold() for name in profiles.names]
    ids = [int(match[1]) if (match := _DEFAULT_NAME.fullmatch(key)) else -1 for key in keys]
    is_matched = np.isin(ids, unnamed_ids) | [key in homes for key in keys]
    home_by_spelling = {
        "".join(_split_words(key)).lstrip("0"): name
        for key, name in homes.items()
        if not _DEFAULT_NAME.fullmatch(key)
    }
    matched_keys, unused_titles, near_misses = set(keys), [], []
    for column in np.flatnonzero(~is_matched):
        unused_titles.append(title := profiles.titles[column])
        spellings = (*_iterate_spellings(profiles.names[column]), *_iterate_spellings(title))
        similar = filter(None, map(home_by_spelling.get, spellings))
        if name := next((name for name in similar if name.casefold() not in matched_keys), None):
            near_misses.append(f"{title!r} for {name!r}")
        elif re.fullmatch(r"\d([.,]\d+)?e\+\d+", keys[column]):
            near_misses.append(f"{title!r}, which a spreadsheet has rounded")
    if near_misses:
        raise InputError(
            "a meter's name must equal its home's, with any unit after it in brackets, but the "
            f"file has {join_names(near_misses, MAX_NAME_COUNT)}"
        )
    findings, is_shared = Findings(), not is_matched.any()
    if is_shared:
        findings.add("warning: no column names a connection point; they are assigned in turn")
    elif unused_titles:
        findings.add("warning: unused, because it names no connection point", *unused_titles)
    notes = (*profiles.notes, *findings.format_lines(MAX_NAME_COUNT))
    return profiles._replace(is_shared=is_shared, notes=notes)


def _split_words(title: str) -> list[str]:
    return re.findall(r"[^\W_]+", title.casefold())


def _iterate_spellings(title: str) -> Iterator[str]:
    """Yield each run of words without leading zeros, and an NMI without its checksum digit."""
    words = _split_words(title)[:_MAX_WORD_COUNT]
    for start, stop in combinations(range(len(words) + 1), 2):
        part = "".join(words[start:stop])
        is_distinctive = len(part) >= _MIN_PART_LENGTH or not (part.isdigit() or part.isalpha())
        if is_distinctive or stop - start == len(words):
            yield part.lstrip("0")
        if len(part) == 11:
            yield part[:10].lstrip("0")
