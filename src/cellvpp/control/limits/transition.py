"""Fits a shard's homes into its part of each operator limit in the next model.

Shards activate a model at different times, and each then uses its new part at once. So before any
does, every shard falls to the smaller of its two parts. Arrays have shape (2, homes) or (homes,).
"""

from collections.abc import Callable, Generator, Mapping
from typing import NamedTuple

import numpy as np

from cellvpp.control.limits.allocation import LOAD_RESERVE_FACTOR, LimitedHomes, cap_homes
from cellvpp.control.limits.pacing import StepPacer
from cellvpp.control.limits.ranges import NO_RANGES, Ranges
from cellvpp.control.limits.scope import divide_limit, find_covered_ids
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
    estimate_load_w: Callable[[Ranges], int]  # of the homes at some positions
    compute_stop_ceilings_w: Callable[[Int64Array], Int32Array]  # their export limits in a stop


class _EnteringLoad(NamedTuple):
    """The homes that an import limit covers only in the next model, so its reserve lacks them."""

    homes: Ranges  # their positions in this shard of the active model
    other_bound_w: float  # the load bound of the others, of which this shard has no reading


class _NextPart(NamedTuple):
    """Ranges have positions in this shard of the active model, unless they are ids."""

    homes: Ranges  # under the limit in the next model
    kept: Ranges  # under it and in this shard, in both models
    entering: Ranges  # the other `homes`, which are now outside it or move to another shard
    joining: Ranges  # those of `entering` that stay in this shard
    newly_stopped: Int64Array  # a stop covers their generators only in the next model
    next_ids: Ranges  # of all the homes of this shard's next part
    fractions: Float64Array  # (2,)
    is_shrinking: BoolArray  # (2,)
    entering_load: _EnteringLoad
    has_arrivals: bool  # it covers a home that this shard gains


class _Budget(NamedTuple):
    """One direction of a next part that the kept homes may not yet fit."""

    version: int  # of the limit
    row: int
    kept: Ranges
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
        self._next_ids = Ranges.from_ids(next_index.shards[shard.id].homes)
        self._staying = self._next_ids.find_positions(shard.homes)
        self._arriving_ids = self._next_ids - Ranges.from_ids(shard.homes)
        self._parts: dict[int, _NextPart] = {}  # by the version of each limit
        self._budgets: list[_Budget] = []  # of the newest round

    def cap_entering_homes(
        self,
        limits: Mapping[int, OperatorLimit],
        target: Caps,
        homes: ShardHomes,
        departures: MovedHomes,
    ) -> Generator[None, None, tuple[Caps, bool]]:
        """Return `target` without the entering homes, and whether the charges fit the next parts.

        A charge that no round and no expiry can lower does not count against that.
        """
        parts, pacer, self._budgets = {}, StepPacer(), []
        for version, limit in limits.items():
            if version not in self._parts:
                yield from pacer.count_limit()
            parts[version] = self._parts.get(version) or self._locate_limit(limit)
        self._parts = dict(parts)
        if not limits:
            return target, True
        caps, fits = Caps(target.defaults.copy(), np.maximum(*target)), True
        charges_w = homes.charges_w.clip(0)
        is_releasing = charges_w > homes.default_charges_w.clip(0) * ~homes.is_reachable
        for version, limit in limits.items():
            if not (part := parts[version]).homes:
                continue
            yield from pacer.count_limit(len(part.homes))
            if limit.stops_inverters:
                fits &= _stop_entering_homes(part.newly_stopped, caps, homes)
            is_added = part.next_ids.mark_members(departures.ids)
            entering = part.entering.list_members()
            for row, limit_mw in (EXPORT, limit.export_limit_mw), (IMPORT, limit.import_limit_mw):
                if limit_mw is None:
                    continue
                # No part has a budget for an entering home until the change is active.
                for array_w in caps:
                    array_w[row, entering] = array_w[row, entering].clip(max=0)
                fits &= not is_releasing[row, entering].any()
                added_w = int(part.joining.gather(charges_w[row]).sum())
                added_w += int(departures.defaults_w[row, is_added].clip(0).sum())
                reserve_w = _compute_reserve_w(part.entering_load, homes) if row == IMPORT else 0.0
                is_tighter = part.is_shrinking[row] or added_w or reserve_w
                if not (kept := part.kept) or not is_tighter:
                    continue
                fraction, limit_w = part.fractions[row], 1e6 * limit_mw
                budget = _Budget(version, row, kept, fraction, limit_w, added_w, reserve_w)
                self._budgets.append(budget)
                room_w = budget.compute_room_w(homes, 1 / LOAD_RESERVE_FACTOR)
                is_inside = kept.gather(charges_w[row]).sum() <= room_w
                fits &= is_inside or not kept.gather(is_releasing[row]).any()
        return caps, bool(fits)

    def cap_kept_homes(self, target: Caps, homes: ShardHomes) -> Generator[None, None, Caps]:
        """Return `target` inside the next parts that `cap_entering_homes` found in this round.

        The active parts must have capped `target`, so that the import reserves are current and
        no budget goes to a home that another limit stops. Of the budgets of the same homes and
        direction, the least implies the others.
        """
        if not self._budgets:
            return target
        caps, pacer = Caps(target.defaults.copy(), np.maximum(*target)), StepPacer()
        groups: dict[tuple[int, bytes], list[_Budget]] = {}
        for budget in sorted(self._budgets, key=lambda budget: len(budget.kept)):
            groups.setdefault((budget.row, budget.kept.edges.tobytes()), []).append(budget)
        for budgets in groups.values():
            row, kept = budgets[0].row, budgets[0].kept
            yield from pacer.count_limit(len(kept))
            *kept_w, need_w, charge_w = (
                kept.gather(each_w[row]) for each_w in (*caps, homes.need_w, homes.charges_w)
            )
            kept_target = Caps(*(each_w.clip(0) for each_w in kept_w))
            held = need_w, charge_w.clip(0), kept.gather(homes.is_reachable)
            budget_w = max(int(min(budget.compute_room_w(homes, 1.0) for budget in budgets)), 0)
            capped = cap_homes(LimitedHomes(kept_target, *held), budget_w)
            for array_w, previous_w, cap_w in zip(caps, kept_w, capped, strict=True):
                kept.scatter(array_w[row], np.minimum(previous_w, cap_w))
        return caps

    def is_unaffected(self, version: int, limit: OperatorLimit) -> bool:
        """Return whether any charges fit this shard's next part of `limit`, so no round is due."""
        if version not in self._parts:
            self._parts[version] = self._locate_limit(limit)
        part = self._parts[version]
        is_tighter = part.is_shrinking.any() or part.has_arrivals
        is_tighter |= len(part.entering_load.homes) > 0 or part.entering_load.other_bound_w > 0
        return not (part.entering or len(part.newly_stopped) or (is_tighter and part.kept))

    def list_next_homes(self) -> dict[int, Ranges]:
        """Return, by version, the positions of the homes under each limit in the next model."""
        return {version: part.homes for version, part in self._parts.items()}

    def _locate_limit(self, limit: OperatorLimit) -> _NextPart:
        shard, indices = self._shard, (self._index, self._next_index)
        ids, next_ids = (find_covered_ids(limit, index) for index in indices)
        homes = next_ids.find_positions(shard.homes)
        kept = homes & ids.find_positions(shard.homes) & self._staying
        entering, newly_stopped = homes - kept, np.zeros(0, np.int64)
        if limit.stops_inverters:
            gaining = kept.select_members(np.flatnonzero(kept.gather(self._gains_generator)))
            newly_stopped = np.append(entering.list_members(), gaining)
        fractions, next_fractions = (
            divide_limit(limit, index).fractions[:, shard.id] for index in indices
        )
        loaded_ids = NO_RANGES if limit.import_limit_mw is None else next_ids - ids
        loaded = loaded_ids.find_positions(shard.homes)
        bound_w = self._next_index.planning.compute_load_bound_w(len(loaded_ids) - len(loaded))
        return _NextPart(
            homes,
            kept,
            entering,
            entering & self._staying,
            newly_stopped,
            next_ids & self._next_ids,
            next_fractions,
            next_fractions < fractions,
            _EnteringLoad(loaded, float(bound_w)),
            bool(next_ids & self._arriving_ids),
        )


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
