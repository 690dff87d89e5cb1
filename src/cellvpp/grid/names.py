"""The user's names of a grid's elements, and the default names that follow from their ids."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cellvpp.grid.ids import Axis

NameArray = NDArray[np.bytes_]  # UTF-8

NO_NAMES: Final[NameArray] = np.zeros(0, "S1")


class Names(NamedTuple):
    """Names by position. An empty name, or an empty array, stands for the default name."""

    homes: NameArray = NO_NAMES
    lv_buses: NameArray = NO_NAMES
    mv_buses: NameArray = NO_NAMES
    cells: NameArray = NO_NAMES
    feeders: NameArray = NO_NAMES
    lv_branches: NameArray = NO_NAMES  # of the branch that supplies each bus
    mv_branches: NameArray = NO_NAMES


def encode_names(names: ArrayLike) -> NameArray:
    return np.strings.encode(np.asarray(names, np.str_)) if np.size(names) else NO_NAMES


def get_stored_name(names: NameArray, position: int) -> str:
    """Return the name at `position`, which is empty for a default name."""
    return str(names[position].decode()) if len(names) else ""


def append_name(label: str, name: str) -> str:
    return f"{label} ({name})" if name else label


def get_default_prefix(axis: Axis) -> str:
    """Return what precedes the id in a default name."""
    return f"{axis.removesuffix('s')}-"


def fill_default_names(names: NameArray, axis: Axis, ids: ArrayLike) -> NameArray:
    ids = np.asarray(ids)
    digits = ids.astype(f"S{len(str(ids.max()))}")
    defaults = np.strings.add(get_default_prefix(axis).encode(), digits)
    return np.where(names == b"", defaults, names) if len(names) else defaults


def omit_default_names(names: NameArray, axis: Axis, ids: ArrayLike) -> NameArray:
    if not len(names):
        return names
    return np.where(names == fill_default_names(NO_NAMES, axis, ids), b"", names)


def trim_names(names: NameArray) -> NameArray:
    """Return the smallest array that stands for `names`."""
    width = np.strings.str_len(names).max(initial=0)
    return names.astype(f"S{width}") if width else NO_NAMES
