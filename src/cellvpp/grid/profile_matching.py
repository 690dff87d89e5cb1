"""Matches profiles with homes: by name, or in turn if the user asks for that."""

import re
from collections.abc import Iterator
from itertools import combinations, pairwise
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import ArrayLike

from cellvpp.errors import InputError
from cellvpp.grid.importers.network import Findings, join_names
from cellvpp.grid.importers.refusal import MAX_NAME_COUNT
from cellvpp.grid.importers.split_customers import list_joined_names
from cellvpp.grid.names import NameArray, get_default_prefix
from cellvpp.grid.profiles import Profiles
from cellvpp.grid.series.options import MissingOptionsError, TableOptions
from cellvpp.numerics.arrays import Float32Array

_DEFAULT_NAME: Final = re.compile(rf"{get_default_prefix('homes')}(0|[1-9]\d{{0,9}})")
_MIN_PART_LENGTH: Final = 4  # a shorter name, such as 12, occurs in unrelated titles
_MAX_WORD_COUNT: Final = 12
_UNUSED: Final = "warning: unused, because it names no connection point"


class HomeKeys:
    """The case-folded names of a grid's homes. The increasing `unnamed_ids` have default names."""

    def __init__(self, names: NameArray, unnamed_ids: ArrayLike = ()) -> None:
        self.name_by_key = {name.casefold(): name for name in map(bytes.decode, names.tolist())}
        self._unnamed_ids = np.asarray(unnamed_ids, np.int64)

    def __contains__(self, key: object) -> bool:
        if key in self.name_by_key or not (match := _DEFAULT_NAME.fullmatch(str(key))):
            return key in self.name_by_key
        index = self._unnamed_ids.searchsorted(int(match[1]))
        return int(match[1]) in self._unnamed_ids[index : index + 1]


def match_profiles(path: Path, profiles: Profiles, homes: HomeKeys, is_in_turn: bool) -> Profiles:
    """Set `is_shared`, or raise `InputError` if a meter may be meant for a home that it misses."""
    if is_in_turn or profiles.names == [""]:
        note = "assumed: homes take the profiles in turn, whatever their names"
        if len(profiles.names) == 1:
            note = "assumed: every home has the table's only profile"
        return profiles._replace(is_shared=True, notes=(*profiles.notes, note))
    unused = [name for name in profiles.names if name.casefold() not in homes]
    if near_misses := list(_iterate_near_misses(unused, profiles, homes)):
        raise InputError(
            f"{path}: a meter's name must equal its home's, but the file has "
            f"{join_names(near_misses, MAX_NAME_COUNT)}"
        )
    if len(unused) == len(profiles.names):
        raise MissingOptionsError(
            f"{path} has meters such as {unused[0]}, but none of them is a connection point of the "
            "network. Rename them, or use them as typical profiles for all homes.",
            TableOptions(assign_in_turn=True),
        )
    return report_unused_profiles(profiles, homes)


def join_split_profiles(profiles: Profiles, homes: HomeKeys) -> Profiles:
    """Sum the profiles of two loads that the importer has joined into one home."""
    columns = {name: index for index, name in enumerate(profiles.names) if name not in homes}
    pairs = [tuple(key.split("+")) for key in homes.name_by_key if key.count("+") == 1]
    names, joined = list(profiles.names), {}  # the first column of a pair, by its second
    for first, second in (*pairs, *pairwise(sorted(columns))):
        if first in columns and second in columns:
            candidates = reversed(list_joined_names(first, second))
            if name := next((name for name in candidates if name in homes), None):
                names[columns[first]] = name
                joined[columns.pop(second)] = columns.pop(first)

    def sum_pairs(values: Float32Array) -> Float32Array:
        sums = values.copy()
        sums[:, list(joined.values())] += values[:, list(joined)]
        return np.delete(sums, list(joined), axis=1)

    return profiles._replace(
        names=[name for index, name in enumerate(names) if index not in joined],
        power_w=sum_pairs(profiles.power_w),
        reactive_var=None if profiles.reactive_var is None else sum_pairs(profiles.reactive_var),
    )


def report_unused_profiles(profiles: Profiles, homes: HomeKeys) -> Profiles:
    """Add a note that lists the meters which name no home."""
    findings = Findings()
    for name in profiles.names:
        if name.casefold() not in homes:
            findings.add(_UNUSED, name)
    return profiles._replace(notes=(*profiles.notes, *findings.format_lines(MAX_NAME_COUNT)))


def _iterate_near_misses(unused: list[str], profiles: Profiles, homes: HomeKeys) -> Iterator[str]:
    used_keys = {name.casefold() for name in profiles.names}
    home_by_spelling = {
        "".join(_split_words(key)).lstrip("0"): name
        for key, name in (homes.name_by_key.items() if unused else ())
        if key not in used_keys and not _DEFAULT_NAME.fullmatch(key)
    }
    for name in unused:
        if home := next(filter(None, map(home_by_spelling.get, _iterate_spellings(name))), None):
            yield f"{name!r} for {home!r}"
        elif re.fullmatch(r"(?i)\d([.,]\d+)?e\+\d+", name):
            yield f"{name!r}, which a spreadsheet has rounded"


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
