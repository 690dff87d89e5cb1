"""Copies the state of simulated homes into the simulation of the next model version, by id.

The state is found by walking the two simulations' objects side by side, so a new per-home array is
carried over with no change here. An attribute that follows from the model must be in `_FROM_MODEL`.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.arrays import Int64Array
from cellvpp.grid.ids import ABSENT, GridIds, IdList
from cellvpp.leases.terms import LeaseId

_STATEFUL_PACKAGES: Final = ("cellvpp.simulator.fleet", "cellvpp.audit", "cellvpp.leases")
_FROM_MODEL: Final = frozenset(
    {
        *("home", "cell", "home_start", "feeder_home_start", "is_own", "is_polled"),
        *("rating_w", "capacity_wh", "settle_s", "decay_s"),
        *("network", "corners", "limits", "slices", "cell_ratings", "feeder_ratings"),
        *("settings", "scheduler", "recorder"),
    }
)
# Other arrays are per home, or are not carried over: a small grid can have as many cells as rows.
_PER_CELL: Final = frozenset(
    {
        *("minimum_pu", "maximum_pu", "wave_phase", "is_addressed"),
        *("is_beyond", "is_relievable", "is_reported"),
        *("start_s", "observed_s", "relievable_s", "next_probe_s"),
    }
)
_MAX_RUN_COUNT: Final = 256  # up to which copying slices beats an index array


class Match(NamedTuple):
    """The positions of the elements that an old and a new array have in common."""

    old: Int64Array
    new: Int64Array
    old_count: int
    new_count: int
    run_start: list[int]  # where either sequence of positions jumps, then the length

    @classmethod
    def from_positions(cls, old_positions: NDArray[np.integer], old_count: int) -> "Match":
        new = np.flatnonzero(old_positions != ABSENT)
        old = old_positions[new].astype(np.int64)
        jumps = np.flatnonzero((np.diff(old, prepend=-2) != 1) | (np.diff(new, prepend=-2) != 1))
        return cls(old, new, old_count, len(old_positions), [*jumps.tolist(), len(new)])

    @classmethod
    def from_ids(cls, old: IdList, new: IdList) -> "Match":
        return cls.from_positions(old.find_positions(np.asarray(new)), len(old))

    def select_devices(self, old_homes: NDArray[Any], new_homes: NDArray[Any]) -> "Match":
        """Match the devices of one kind, which the homes at the given positions have."""
        old_devices = np.full(self.old_count, ABSENT)
        old_devices[old_homes] = np.arange(len(old_homes))
        by_new_home = np.full(self.new_count, ABSENT)
        self.copy_values(old_devices, by_new_home)
        return Match.from_positions(by_new_home[new_homes], len(old_homes))

    def copy_values(self, old: NDArray[Any], new: NDArray[Any]) -> None:
        """Copy along the last axis, unless the arrays' shapes show that it is another axis."""
        rows = new.shape[:-1]
        if (old.shape, new.shape) != ((*rows, self.old_count), (*rows, self.new_count)):
            return
        if len(self.run_start) > _MAX_RUN_COUNT:
            new[..., self.new] = old[..., self.old]
            return
        for start, stop in zip(self.run_start, self.run_start[1:], strict=False):
            source, target, length = self.old[start], self.new[start], stop - start
            new[..., target : target + length] = old[..., source : source + length]


class Origin(NamedTuple):
    """What one old shard has in common with a new one."""

    homes: Match
    cells: Match
    is_same_shard: bool  # only then are scalars carried over

    @classmethod
    def from_ids(cls, old: GridIds, new: GridIds, is_same_shard: bool) -> "Origin":
        homes, cells = Match.from_ids(old.homes, new.homes), Match.from_ids(old.cells, new.cells)
        return cls(homes, cells, is_same_shard)


def carry_over_state(old: object, new: object, origin: Origin) -> None:
    """Copy the state of `old`, and of the objects that it holds, into `new`."""
    _copy_object(old, new, origin, set())


def _copy_object(old: Any, new: Any, origin: Origin, visited: set[int]) -> None:
    devices = getattr(new, "devices", new)
    if hasattr(devices, "home") and type(devices).__module__.startswith(_STATEFUL_PACKAGES):
        match = origin.homes.select_devices(getattr(old, "devices", old).home, devices.home)
    else:
        match = origin.homes
    for name, old_value, new_value in _pair_attributes(old, new):
        if isinstance(old_value, bool | int | float | np.number | LeaseId) or name == "_times_s":
            if origin.is_same_shard and not isinstance(new, Sequence):
                setattr(new, name, old_value)
        elif id(new_value) in visited or type(new_value) is not type(old_value):
            continue
        elif isinstance(new_value, np.ndarray):
            visited.add(id(new_value))
            (origin.cells if name.lstrip("_") in _PER_CELL else match).copy_values(
                old_value, new_value
            )
        elif type(new_value) is list or type(new_value).__module__.startswith(_STATEFUL_PACKAGES):
            visited.add(id(new_value))
            _copy_object(old_value, new_value, origin, visited)


def _pair_attributes(old: Any, new: Any) -> Iterator[tuple[str, Any, Any]]:
    old_values, new_values = _list_attributes(old), _list_attributes(new)
    for name in old_values.keys() & new_values.keys():
        if name.lstrip("_") not in _FROM_MODEL:
            yield name, old_values[name], new_values[name]


def _list_attributes(value: Any) -> Mapping[str, Any]:
    if isinstance(value, list):
        return {str(index): item for index, item in enumerate(value)}
    return dict(value._asdict() if hasattr(value, "_asdict") else getattr(value, "__dict__", {}))
