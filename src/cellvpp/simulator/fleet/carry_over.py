"""Copies the state of simulated homes into the simulation of the next model version, by id.

The state is found by walking the two simulations' objects side by side, so a new per-home array is
carried over with no change here. An attribute that follows from the model must be in `_FROM_MODEL`.
"""

import re
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cellvpp.audit.power_flow import PowerFlow
from cellvpp.grid.ids import ABSENT, IdList
from cellvpp.leases.terms import LeaseId
from cellvpp.market.devices import DeviceTable
from cellvpp.numerics.arrays import KIND_COUNT, Int64Array
from cellvpp.protocol.gateway_frames import ARRAY_AXES, Telemetry

_STATEFUL_PACKAGES: Final = ("cellvpp.simulator.fleet", "cellvpp.audit", "cellvpp.leases")
_FROM_MODEL: Final = frozenset(
    {
        *("home", "cell", "indices", "home_start", "feeder_home_start", "rating_w", "capacity_wh"),
        *("charger_step_w", "is_own", "is_polled", "is_direct", "noncompliant_homes", "profiles"),
        *("settle_s", "decay_s", "recovery_s", "slowest_rate", "reactive_ratio"),
        *("network", "limits", "slices", "settings", "scheduler", "recorder", "homes", "link"),
        *("model_default_w", "lapse_timer_s", "reserved", "time_constant_s"),
        *("tree", "bound", "window", "checked_planned_w", "tariff_charge_w"),
        *("solar_va", "battery_va", "ev_homes", "speed_start", "response_s", "voltages_mpu"),
    }
)
# A home that changes shard restarts the order of its leases.
_PER_SHARD: Final = frozenset({"lease_id", "settled_ids", "settled_epoch", "settled_sequence"})
# Scalars that bound a value over all homes, and so must also cover those from other shards.
_LOWER_BOUND: Final = re.compile("next_.*_s|oldest_.*_s|.*_live_until_s")
_UPPER_BOUND: Final = re.compile("last_boot_s|is_settling|has_terms")
# Other arrays are per home, or are not carried over: a small grid can have as many cells as rows.
_PER_CELL: Final = frozenset(
    {
        *("minimum_pu", "maximum_pu", "wave_phase", "is_addressed"),
        *("exit_s", "relief_pu", "next_probe_s", "target_end_s", "target_sequence"),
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

    def select_subset(self, old_positions: NDArray[Any], new_positions: NDArray[Any]) -> "Match":
        """Match two arrays that have only the elements at the given positions."""
        old_ranks, by_new_position = (
            np.full(self.old_count, ABSENT),
            np.full(self.new_count, ABSENT),
        )
        old_ranks[old_positions] = np.arange(len(old_positions))
        self.copy_values(old_ranks, by_new_position)
        return Match.from_positions(by_new_position[new_positions], len(old_positions))

    def find_new_positions(self) -> Int64Array:
        """Return each old element's new position, or `ABSENT`."""
        positions = np.full(self.old_count, ABSENT)
        positions[self.old] = self.new
        return positions

    def fits(self, old: NDArray[Any], new: NDArray[Any]) -> bool:
        rows = new.shape[:-1]
        return (old.shape, new.shape) == ((*rows, self.old_count), (*rows, self.new_count))

    def copy_values(self, old: NDArray[Any], new: NDArray[Any]) -> None:
        """Copy along the last axis."""
        if len(self.run_start) > _MAX_RUN_COUNT:
            new[..., self.new] = old[..., self.old]
            return
        for start, stop in zip(self.run_start, self.run_start[1:], strict=False):
            source, target, length = self.old[start], self.new[start], stop - start
            new[..., target : target + length] = old[..., source : source + length]


def match_devices(homes: Match, old: DeviceTable, new: DeviceTable) -> Match:
    def list_kinds(table: DeviceTable) -> Int64Array:
        return (np.arange(len(table.band_start) - 1) % KIND_COUNT).repeat(np.diff(table.band_start))

    by_old_home = np.full((KIND_COUNT, homes.old_count), ABSENT)
    by_new_home = np.full((KIND_COUNT, homes.new_count), ABSENT)
    by_old_home[list_kinds(old), old.home] = np.arange(len(old.home))
    homes.copy_values(by_old_home, by_new_home)
    return Match.from_positions(by_new_home[list_kinds(new), new.home], len(old.home))


class StateCopier:
    """Copies from the objects of one old shard to those of one new shard."""

    def __init__(self, matches: Mapping[str, Match], is_same_shard: bool) -> None:
        """`matches` has the axes homes, cells and devices."""
        self.matches, self.is_same_shard = matches, is_same_shard
        self._visited: dict[int, object] = {}

    def copy_object(self, old: Any, new: Any) -> None:
        """Copy the state of `old`, and of the objects that it holds, into `new`."""
        matches = [*self._match_subset(old, new), self.matches["homes"]]
        for attribute, old_value, new_value in _pair_attributes(old, new):
            name = attribute.lstrip("_")
            if isinstance(old_value, int | float | np.generic | LeaseId) or name == "times_s":
                if not isinstance(new, Sequence):
                    setattr(new, attribute, self._merge_scalars(name, old_value, new_value))
            elif id(new_value) not in self._visited and type(new_value) is type(old_value):
                self._visited[id(new_value)] = new_value
                self._copy_value(name, old_value, new_value, matches)

    def _copy_value(self, name: str, old: Any, new: Any, matches: list[Match]) -> None:
        if isinstance(new, np.ndarray) and (self.is_same_shard or name not in _PER_SHARD):
            matches = [self.matches["cells"]] if name in _PER_CELL else matches
            if match := next((match for match in matches if match.fits(old, new)), None):
                match.copy_values(old, new)
        elif name == "lowered":  # the audit's earlier limits
            new_indices = self.matches["homes"].find_new_positions()
            new.extend(limits.renumber_homes(new_indices) for limits in old)
        elif name in ("open_excursions", "checksums"):  # by the id of a cell, or of a lease
            new.update(old if self.is_same_shard else {})
        elif name in ("received", "reports"):  # a gateway's stored answers, by field
            for field, values in old.items():
                axis = ARRAY_AXES[Telemetry].get(field, "homes")
                is_kept = self.is_same_shard or field not in _PER_SHARD
                new[field] = self.remap_value(values * is_kept, axis, new.get(field, 0))
        elif type(new) is list or _is_stateful(new):
            self.copy_object(old, new)

    def remap_value(
        self, value: NDArray[Any], axis: str, fill_value: ArrayLike = 0
    ) -> NDArray[Any]:
        shape = (*value.shape[:-1], self.matches[axis].new_count)
        remapped = np.full(shape, fill_value, value.dtype)
        self.matches[axis].copy_values(value, remapped)
        return remapped

    def _match_subset(self, old: Any, new: Any) -> Iterator[Match]:
        """An object with the positions of some homes may have arrays for those homes alone."""
        old, new = getattr(old, "devices", old), getattr(new, "devices", new)
        for name in ("home", "indices"):
            if _is_stateful(new) and hasattr(new, name):
                yield self.matches["homes"].select_subset(getattr(old, name), getattr(new, name))

    def _merge_scalars(self, name: str, old: Any, new: Any) -> Any:
        """The new shard's own predecessor is copied first."""
        if self.is_same_shard:
            return old
        if _LOWER_BOUND.fullmatch(name):
            return min(old, new)
        return max(old, new) if _UPPER_BOUND.fullmatch(name) else new


def _is_stateful(value: object) -> bool:
    return type(value).__module__.startswith(_STATEFUL_PACKAGES) and not isinstance(
        value, PowerFlow
    )


def _pair_attributes(old: Any, new: Any) -> Iterator[tuple[str, Any, Any]]:
    new_values = _list_attributes(new)
    for name, old_value in _list_attributes(old).items():
        if name in new_values and name.lstrip("_") not in _FROM_MODEL:
            yield name, old_value, new_values[name]


def _list_attributes(value: Any) -> Mapping[str, Any]:
    if isinstance(value, list):
        return {str(index): item for index, item in enumerate(value)}
    return dict(value._asdict() if hasattr(value, "_asdict") else getattr(value, "__dict__", {}))
