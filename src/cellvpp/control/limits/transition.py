"""Fits a shard's homes into its part of each operator limit in the next model.

Shards activate a model at different times, and each then uses its new part at once. So before any
does, every shard falls to the smaller of its two parts. Arrays have shape (2, homes) or (homes,).
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np

from cellvpp.control.limits.allocation import LOAD_RESERVE_FACTOR, LimitedHomes, cap_homes
from cellvpp.control.limits.scope import (
    divide_limit,
    list_covered_ids,
    mark_covered_ids,
    select_homes,
)
from cellvpp.grid.ids import ABSENT
from cellvpp.leases.transition import Caps
from cellvpp.model.index import ModelIndex, Shard
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Float64Array, Int32Array, Int64Array
from cellvpp.protocol.limits import OperatorLimit
from cellvpp.protocol.model_change import MovedHomes


class ShardHomes(NamedTuple):
    """What a shard's homes need and hold."""

    need_w: Int32Array  # net export and import without a dispatch
    charges_w: Int32Array
    default_charges_w: Int32Array
    is_reachable: BoolArray
    import_reserves_w: Mapping[int, float]  # for all shards' load, by the version of each limit
    estimate_load_w: Callable[[Int64Array], int]  # of the homes at some positions
    compute_stop_ceilings_w: Callable[[Int64Array], Int32Array]  # their export limits in a stop


class _EnteringLoad(NamedTuple):
    """The homes that an import limit covers only in the next model, so its reserve lacks them."""

    homes: Int64Array  # their positions in this shard of the active model
    other_bound_w: float  # the load bound of the others, of which this shard has no reading


class _NextPart(NamedTuple):
    is_kept: BoolArray  # under the limit and in this shard, in both models
    is_entering: BoolArray  # under it in the next model, and now outside it or in another shard
    is_newly_stopped: BoolArray  # a stop covers its generators only in the next model
    fractions: Float64Array  # (2,)
    is_shrinking: BoolArray  # (2,)
    entering_load: _EnteringLoad
    has_arrivals: bool  # it covers a home that this shard gains


class _Budget(NamedTuple):
    """One direction of a next part that the kept homes may not yet fit."""

    version: int  # of the limit
    row: int
    is_kept: BoolArray
    fraction: float
    limit_w: float
    added_w: int  # the charges of the homes that join the part
    added_reserve_w: float  # for the load that comes under the limit in any shard

    def compute_room_w(self, homes: ShardHomes, reserve_factor: float) -> float:
        """An import limit whose load is not yet measured leaves no room."""
        reserve_w = homes.import_reserves_w.get(self.version, np.inf) if self.row == IMPORT else 0.0
        reserve_w += self.added_reserve_w
        return self.fraction * max(self.limit_w - reserve_factor * reserve_w, 0) - self.added_w


class LimitTransition:
    """Exists for one change, in one shard."""

    def __init__(
        self, index: ModelIndex, next_index: ModelIndex, shard: Shard, gains_generator: BoolArray
    ) -> None:
        self._gains_generator = gains_generator
        self._index, self._next_index, self._shard = index, next_index, shard
        self._next_homes = next_index.shards[shard.id].homes
        self._is_staying = self._next_homes.find_positions(np.asarray(shard.homes)) != ABSENT
        next_ids = np.asarray(self._next_homes)
        self._arriving_ids = next_ids[shard.homes.find_positions(next_ids) == ABSENT]
        self._parts: dict[int, _NextPart] = {}  # by the version of each limit
        self._budgets: list[_Budget] = []  # of the newest round

    def cap_entering_homes(
        self,
        limits: Mapping[int, OperatorLimit],
        target: Caps,
        homes: ShardHomes,
        departures: MovedHomes,
    ) -> tuple[Caps, bool]:
        """Return `target` without the entering homes, and whether the charges fit the next parts.

        A charge that no round and no expiry can lower does not count against that.
        """
        self._parts = {
            version: self._parts.get(version) or self._locate_limit(limit)
            for version, limit in limits.items()
        }
        self._budgets = []
        if not limits:
            return target, True
        caps, fits = Caps(target.defaults.copy(), np.maximum(*target)), True
        charges_w = homes.charges_w.clip(0)
        is_releasing = charges_w > homes.default_charges_w.clip(0) * ~homes.is_reachable
        is_arriving = self._next_homes.find_positions(departures.ids) != ABSENT
        for version, limit in limits.items():
            part = self._parts[version]
            if limit.stops_inverters:
                fits &= _stop_entering_homes(np.flatnonzero(part.is_newly_stopped), caps, homes)
            is_added = is_arriving & mark_covered_ids(limit, self._next_index, departures.ids)
            for row, limit_mw in (EXPORT, limit.export_limit_mw), (IMPORT, limit.import_limit_mw):
                if limit_mw is None:
                    continue
                # No part has a budget for an entering home until the change is active.
                for array_w in caps:
                    np.minimum(array_w[row], 0, out=array_w[row], where=part.is_entering)
                fits &= not is_releasing[row, part.is_entering].any()
                added_w = int(charges_w[row, part.is_entering & self._is_staying].sum())
                added_w += int(departures.defaults_w[row, is_added].clip(0).sum())
                reserve_w = _compute_reserve_w(part.entering_load, homes) if row == IMPORT else 0.0
                is_tighter = part.is_shrinking[row] or added_w or reserve_w
                if not (kept := part.is_kept).any() or not is_tighter:
                    continue
                fraction, limit_w = part.fractions[row], 1e6 * limit_mw
                budget = _Budget(version, row, kept, fraction, limit_w, added_w, reserve_w)
                self._budgets.append(budget)
                room_w = budget.compute_room_w(homes, 1 / LOAD_RESERVE_FACTOR)
                fits &= charges_w[row, kept].sum() <= room_w or not is_releasing[row, kept].any()
        return caps, bool(fits)

    def cap_kept_homes(self, target: Caps, homes: ShardHomes) -> Caps:
        """Return `target` inside the next parts that `cap_entering_homes` found in this round.

        The active parts must have capped `target`, so that the import reserves are current and
        no budget goes to a home that another limit stops.
        """
        if not self._budgets:
            return target
        caps = Caps(target.defaults.copy(), np.maximum(*target))
        for budget in sorted(self._budgets, key=lambda budget: int(budget.is_kept.sum())):
            at = budget.row, budget.is_kept
            kept_target = Caps(*(array_w[at].clip(0) for array_w in caps))
            held = homes.need_w[at], homes.charges_w[at].clip(0), homes.is_reachable[budget.is_kept]
            budget_w = max(int(budget.compute_room_w(homes, 1.0)), 0)
            capped = cap_homes(LimitedHomes(kept_target, *held), budget_w)
            for array_w, cap_w in zip(caps, capped, strict=True):
                array_w[at] = np.minimum(array_w[at], cap_w)
        return caps

    def is_unaffected(self, version: int, limit: OperatorLimit) -> bool:
        """Return whether any charges fit this shard's next part of `limit`, so no round is due."""
        if version not in self._parts:
            self._parts[version] = self._locate_limit(limit)
        part = self._parts[version]
        is_tighter = part.is_shrinking.any() or part.has_arrivals
        is_tighter |= len(part.entering_load.homes) > 0 or part.entering_load.other_bound_w > 0
        is_entering = part.is_entering | part.is_newly_stopped
        return not (is_entering.any() or (is_tighter and part.is_kept.any()))

    def list_next_homes(self) -> dict[int, Int64Array]:
        """Return, by version, the positions of the homes under each limit in the next model."""
        return {
            version: np.flatnonzero(part.is_kept | part.is_entering)
            for version, part in self._parts.items()
        }

    def _locate_limit(self, limit: OperatorLimit) -> _NextPart:
        shard, is_kept = self._shard, np.zeros(len(self._is_staying), np.bool_)
        is_covered = mark_covered_ids(limit, self._next_index, np.asarray(shard.homes))
        is_kept[select_homes(limit, self._index, shard)] = True
        is_kept &= is_covered & self._is_staying
        fractions, next_fractions = (
            divide_limit(limit, index).fractions[:, shard.id]
            for index in (self._index, self._next_index)
        )
        return _NextPart(
            is_kept,
            is_covered & ~is_kept,
            is_covered & (~is_kept | self._gains_generator) & limit.stops_inverters,
            next_fractions,
            next_fractions < fractions,
            self._locate_entering_load(limit),
            bool(mark_covered_ids(limit, self._next_index, self._arriving_ids).any()),
        )

    def _locate_entering_load(self, limit: OperatorLimit) -> _EnteringLoad:
        if limit.import_limit_mw is None:
            return _EnteringLoad(np.zeros(0, np.int64), 0.0)
        ids = list_covered_ids(limit, self._next_index)
        ids = ids[~mark_covered_ids(limit, self._index, ids)]
        positions = self._shard.homes.find_positions(ids).astype(np.int64)
        other_count = np.count_nonzero(positions == ABSENT)
        bound_w = self._next_index.planning.compute_load_bound_w(other_count)
        return _EnteringLoad(positions[positions != ABSENT], float(bound_w))


def _stop_entering_homes(entering: Int64Array, caps: Caps, homes: ShardHomes) -> bool:
    """Lower `caps` in place, and return whether no round and no expiry can stop more homes."""
    ceiling_w = homes.compute_stop_ceilings_w(entering)
    for array_w in caps:
        array_w[EXPORT, entering] = np.minimum(array_w[EXPORT, entering], ceiling_w)
    default_w = np.maximum(homes.default_charges_w[EXPORT, entering], ceiling_w)
    lowest_w = np.where(homes.is_reachable[entering], ceiling_w, default_w)
    return bool((homes.charges_w[EXPORT, entering] <= lowest_w).all())


def _compute_reserve_w(load: _EnteringLoad, homes: ShardHomes) -> float:
    return LOAD_RESERVE_FACTOR * (homes.estimate_load_w(load.homes) + load.other_bound_w)
