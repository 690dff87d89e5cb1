"""A cell head's part in operator limits: it logs the table, caps each round, and reports usage."""

import itertools
from collections.abc import Callable, Generator, Iterable, Iterator
from dataclasses import dataclass
from functools import lru_cache, partial
from typing import NamedTuple

import numpy as np

from cellvpp.control.cell.leasing.issuer import EnvelopeIssuer
from cellvpp.control.cell.load_memory import LoadMemory
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.control.limits.allocation import (
    DEFAULT_BUDGET_FRACTION,
    LOAD_RESERVE_FACTOR,
    LimitedHomes,
    cap_homes,
    fill_equally,
)
from cellvpp.control.limits.pacing import StepPacer
from cellvpp.control.limits.ranges import Ranges
from cellvpp.control.limits.recovery import find_lost_limits
from cellvpp.control.limits.scope import divide_limit, locate_homes, select_homes
from cellvpp.control.limits.transition import ShardHomes
from cellvpp.control.shard_model import ShardModel
from cellvpp.leases.image import NO_CEILING
from cellvpp.leases.transition import Caps
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.numerics.arrays import (
    DE_ENERGISED_W,
    EXPORT,
    IMPORT,
    NO_GENERATION_W,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.protocol.gateway_frames import ENERGISATION_CONTROL, OFFLINE
from cellvpp.protocol.limits import (
    MAX_LIMIT_COUNT,
    LimitUsage,
    NextUsage,
    OperatorLimit,
    UnacknowledgedHome,
)
from cellvpp.protocol.messages import LimitCommand, LimitProgress
from cellvpp.protocol.model_change import MAX_NAMED_HOME_COUNT


@dataclass
class _ShardLimit:
    """The part of one limit that covers this shard."""

    limit: OperatorLimit
    number: int  # unique in this epoch; unlike its version, it fits an int32
    homes: Ranges
    total_home_count: int  # in all shards
    fractions: Float64Array  # (2,)
    is_acknowledged: BoolArray  # (homes,) its charge has been inside its caps in this epoch
    import_reserve_w: float = np.inf  # for the load of all shards, in the newest round


class _Budget(NamedTuple):
    """What one direction of a `_ShardLimit` leaves for its homes."""

    total_w: int
    number: int  # of the limit
    default_w: float


class LimitEnforcer:
    """Needs the dispatcher only to learn of a new table."""

    def __init__(
        self,
        context: HeadContext,
        state: CellState,
        model: ShardModel,
        telemetry: TelemetryStore,
        issuer: EnvelopeIssuer,
        mark_generator_homes: Callable[[Int64Array], BoolArray],
    ) -> None:
        self._mark_generator_homes = mark_generator_homes
        self._context, self._state, self._model = context, state, model
        self._telemetry, self._issuer = telemetry, issuer
        self._proposed_version = state.limit_table.version
        name_count = MAX_LIMIT_COUNT * MAX_NAMED_HOME_COUNT  # that one round may report
        self._identify_home = lru_cache(name_count)(partial(_identify_home, model))
        self._limit_numbers = itertools.count(1)
        # By the version of each limit:
        self._parts: dict[int, _ShardLimit] = {}
        self._usages: dict[int, LimitUsage] = {}
        self._next_usages: dict[int, NextUsage] = {}
        self._other_load_w: dict[int, int] = {}
        self._other_load_expiry_s = self._measured_s = context.now_s
        self.loads = LoadMemory(context, state, model, telemetry)
        self._no_caps_w = np.broadcast_to(np.int32(NO_CEILING), issuer.ledger.limits.shape)
        # (2, homes) of the newest round, where a limit withholds power.
        self.caps_w: Int32Array = self._no_caps_w
        self.uncapped_w: Int32Array = self._no_caps_w  # that round's target before any limit
        self.cap_numbers: Int32Array = self._no_caps_w  # of the limit that set each cap

    @property
    def limit_names(self) -> dict[int, str]:
        """The limits of the newest round, by number."""
        return {part.number: part.limit.name for part in self._parts.values()}

    @property
    def is_limiting(self) -> bool:
        return bool(self._usages)

    def handle_command(self, command: LimitCommand, request_round: Callable[[], None]) -> None:
        context, table = self._context, command.table

        def apply_table() -> None:
            if self._list_covering_versions() != self._usages.keys():
                request_round()

        if command.other_load_w:  # a command with a table has none
            self._other_load_w = command.other_load_w
            self._other_load_expiry_s = context.now_s + context.timing.envelope_lease_s
        if table and find_lost_limits(self._state.limit_table, table):
            self._send_progress(0, has_usages=False)  # with this table, for the dispatcher to merge
        elif table and table.version > self._proposed_version:
            self._proposed_version = table.version
            context.commit(table, apply_table)
        elif table or command.version < self._state.limit_table.version:
            # The dispatcher dates a usage by its arrival. Without a grant there is no newer round.
            is_current = context.now_s <= self._measured_s + context.timing.renewal_s
            self._send_progress(command.version, has_usages=is_current)

    def mark_stopped_homes(self) -> BoolArray:
        """Mark the homes that a logged emergency stop covers."""
        index, is_stopped = self._context.topology.index, np.zeros(len(self.caps_w[0]), np.bool_)
        for limit in self._state.limit_table.limits.values():
            if limit.stops_inverters:
                is_stopped[select_homes(limit, index, self._model.shard)] = True
        return is_stopped

    def describe_homes(self, need_w: Int32Array) -> ShardHomes:
        """`need_w` does not depend on the homes' load."""
        telemetry, ledger = self._telemetry, self._issuer.ledger
        is_reachable = (telemetry.status != OFFLINE) & ~self._issuer.is_refusing
        if not self._context.timing.polled:
            is_reachable &= ~self._model.register.is_polled
        need_w = need_w.copy()
        need_w[EXPORT] -= telemetry.load_w
        reserves_w = {version: part.import_reserve_w for version, part in self._parts.items()}
        charges_w = ledger.compute_charges(self._context.now_s)
        return ShardHomes(
            need_w,
            charges_w,
            ledger.default_charges,
            is_reachable,
            reserves_w,
            self.loads.estimate_load_w,
            self._compute_stop_ceilings_w,
        )

    def measure_next_usages(self, next_homes: dict[int, Ranges]) -> Iterator[None]:
        """`next_homes` has the homes under each limit in the next model. `cap_round` reports."""
        usages, pacer = {}, StepPacer()
        if next_homes and (pending := self._state.model.pending):
            charges_w = self._issuer.ledger.compute_charges(self._context.now_s)
            for version, homes in next_homes.items():
                if homes and (limit := self._state.limit_table.limits.get(version)):
                    usage = self._measure_next_usage(pending.change_id, limit, homes, charges_w)
                    usages[version] = usage
                    yield from pacer.count_limit(len(homes))
        self._next_usages = usages

    def cap_round(self, target: Caps, need_w: Int32Array) -> Generator[None, None, Caps]:
        """Return what the next round may aim for. `need_w` does not depend on the homes' load."""
        table, usages = self._state.limit_table, dict[int, LimitUsage]()
        parts, started_s, pacer = {}, self._context.now_s, StepPacer()
        for version, limit in table.limits.items():
            if version not in self._parts:
                yield from pacer.count_limit()
            parts[version] = self._parts.get(version) or self._locate_limit(limit)
        self.loads.record_readings()
        # The narrowest go first, so that a wider limit gives what they withhold to other homes.
        groups: dict[bytes, dict[int, _ShardLimit]] = {}
        for version, part in sorted(parts.items(), key=lambda item: len(item[1].homes)):
            if part.homes:
                groups.setdefault(part.homes.edges.tobytes(), {})[version] = part
        caps, numbers = target, self._no_caps_w
        if groups:
            caps = Caps(target.defaults.copy(), np.maximum(*target))
            shard_homes, numbers = self.describe_homes(need_w), np.zeros_like(caps.limits)
            for group in groups.values():
                usages |= yield from self._apply_limits(group, (caps, numbers), shard_homes, pacer)
            yield
        self._parts, self._usages, self.cap_numbers = parts, usages, numbers
        self._measured_s = started_s
        self.caps_w = self.uncapped_w = self._no_caps_w
        if usages:
            self.uncapped_w = np.maximum(*target)
            self.caps_w = np.where(caps.limits < self.uncapped_w, caps.limits, NO_CEILING)
        if table.version:
            self._send_progress(self._state.limit_table.version, has_usages=True)
        return caps

    def _measure_next_usage(
        self, change_id: int, limit: OperatorLimit, homes: Ranges, charges_w: Int32Array
    ) -> NextUsage:
        unstopped = np.zeros(0, np.int64)
        if limit.stops_inverters:  # the active model's usage counts the homes that it covers
            covered = locate_homes(limit, self._context.topology.index, self._model.shard)
            added = (homes - covered).list_members()
            unstopped = added[charges_w[EXPORT, added] > self._compute_stop_ceilings_w(added)]
        return NextUsage(
            change_id,
            homes.gather(charges_w).clip(0).sum(axis=1, dtype=np.int64),
            self.loads.estimate_load_w(homes),
            self.loads.count_unread_cells(homes),
            len(unstopped),
            [self._describe_home(home) for home in unstopped[:MAX_NAMED_HOME_COUNT].tolist()],
        )

    def _list_covering_versions(self) -> set[int]:
        """Return the versions of the logged limits that cover a home of this shard."""
        index, shard = self._context.topology.index, self._model.shard
        return {
            version
            for version, limit in self._state.limit_table.limits.items()
            if version in self._usages
            or (version not in self._parts and locate_homes(limit, index, shard))
        }

    def _locate_limit(self, limit: OperatorLimit) -> _ShardLimit:
        index, shard = self._context.topology.index, self._model.shard
        homes, division = locate_homes(limit, index, shard), divide_limit(limit, index)
        return _ShardLimit(
            limit,
            next(self._limit_numbers),
            homes,
            int(division.home_counts.sum()),
            division.fractions[:, shard.id],
            np.zeros(len(homes), np.bool_),
        )

    def _apply_limits(
        self,
        parts: dict[int, _ShardLimit],
        shard_arrays: tuple[Caps, Int32Array],
        shard_homes: ShardHomes,
        pacer: StepPacer,
    ) -> Generator[None, None, dict[int, LimitUsage]]:
        """Apply `parts`, which have the same homes, to the caps and numbers in `shard_arrays`."""
        (shard_caps, shard_numbers), homes = shard_arrays, next(iter(parts.values())).homes
        caps, numbers = Caps(*map(homes.gather, shard_caps)), homes.gather(shard_numbers)
        signed_w, is_reachable = map(
            homes.gather, (shard_homes.charges_w, shard_homes.is_reachable)
        )
        # A negative export limit permits no net export, but does not guarantee any import.
        need_w, charges_w = homes.gather(shard_homes.need_w), signed_w.clip(0)
        usage = self._measure_usage(homes, charges_w)
        for version, part in parts.items():
            part.import_reserve_w = self._compute_import_reserve_w(version, part, usage)
        is_stopped: BoolArray | bool = True
        if stop := next((part for part in parts.values() if part.limit.stops_inverters), None):
            ceiling_w = self._compute_stop_ceilings_w(homes.list_members())
            _lower_caps(caps, numbers, EXPORT, Caps(ceiling_w, ceiling_w), stop.number)
            is_stopped = signed_w[EXPORT] <= ceiling_w
        for direction in (EXPORT, IMPORT):
            if not (budgets := self._list_budgets(parts.values(), direction)):
                continue
            # The least budgets imply the others.
            default_budget_w, least = min(each.default_w for each in budgets), min(budgets)
            defaults_w = homes.gather(self._model.cells.default_limits_w[direction])
            defaults_w = fill_equally(np.zeros_like(defaults_w), defaults_w, default_budget_w)
            defaults_w = np.minimum(defaults_w, caps.defaults[direction].clip(0))
            target = Caps(defaults_w, caps.limits[direction].clip(0))
            limited = LimitedHomes(target, need_w[direction], charges_w[direction], is_reachable)
            _lower_caps(caps, numbers, direction, cap_homes(limited, least.total_w), least.number)
        for values, gathered in zip((*shard_caps, shard_numbers), (*caps, numbers), strict=True):
            homes.scatter(values, gathered)
        is_inside = charges_w <= caps.limits.clip(0)
        is_inside &= homes.gather(self._issuer.ledger.default_charges) <= caps.defaults.clip(0)
        usages, home_count = {}, len(homes)  # which count as work only once
        for version, part in parts.items():
            usages[version] = self._record_acknowledgements(part, is_inside, is_stopped, usage)
            yield from pacer.count_limit(home_count)
            home_count = 0
        return usages

    def _measure_usage(self, homes: Ranges, charges_w: Int32Array) -> LimitUsage:
        """The result has no unacknowledged home."""
        readings_w = homes.gather(self._telemetry.net_export_w)
        is_read = (homes.gather(self._telemetry.status) != OFFLINE) & (readings_w != UNKNOWN)
        return LimitUsage(
            charges_w.sum(axis=1, dtype=np.int64),
            self.loads.estimate_load_w(homes),
            0,
            [],
            int((readings_w * is_read).sum()),
            int(np.count_nonzero(is_read)),
            self.loads.count_unread_cells(homes),
        )

    def _list_budgets(self, parts: Iterable[_ShardLimit], direction: int) -> list[_Budget]:
        planning, budgets = self._context.settings.planning, []
        for part in parts:
            limit_mw = (part.limit.export_limit_mw, part.limit.import_limit_mw)[direction]
            if limit_mw is None:
                continue
            fraction, limit_w = part.fractions[direction], 1e6 * limit_mw
            reserve_w = bound_w = 0.0
            if direction == IMPORT:
                reserve_w = part.import_reserve_w
                bound_w = float(planning.compute_load_bound_w(part.total_home_count))
            default_w = DEFAULT_BUDGET_FRACTION * fraction * (limit_w - bound_w)
            total_w = int(fraction * max(limit_w - reserve_w, 0))
            budgets.append(_Budget(total_w, part.number, default_w))
        return budgets

    def _compute_stop_ceilings_w(self, homes: Int64Array) -> Int32Array:
        """A home that cannot be de-energised may generate nothing."""
        can_switch = self._telemetry.capabilities[homes] & ENERGISATION_CONTROL > 0
        ceiling_w = np.where(can_switch, DE_ENERGISED_W, NO_GENERATION_W)
        ceiling_w[~self._mark_generator_homes(homes)] = NO_CEILING
        return ceiling_w.astype(np.int32)

    def _compute_import_reserve_w(
        self, version: int, part: _ShardLimit, usage: LimitUsage
    ) -> float:
        """Return what the limit leaves for the load of all shards. `usage` is this one's.

        While the others' load is unknown, import grows only beside their planning bound.
        """
        load_w = usage.load_w
        if version in self._other_load_w and self._context.now_s < self._other_load_expiry_s:
            return LOAD_RESERVE_FACTOR * (load_w + self._other_load_w[version])
        other_count = part.total_home_count - len(part.homes)
        bound_w = load_w + float(self._context.settings.planning.compute_load_bound_w(other_count))
        expected_w = load_w * part.total_home_count / len(part.homes)
        limit_w = 1e6 * (part.limit.import_limit_mw or 0.0)
        unused_w = float(limit_w - usage.charged_w[IMPORT] / part.fractions[IMPORT])
        return max(LOAD_RESERVE_FACTOR * expected_w, min(LOAD_RESERVE_FACTOR * bound_w, unused_w))

    def _record_acknowledgements(
        self,
        part: _ShardLimit,
        is_inside: BoolArray,
        is_stopped: BoolArray | bool,
        usage: LimitUsage,
    ) -> LimitUsage:
        """Return `usage` with the unacknowledged homes of `part`. `is_inside` is by direction."""
        limit = part.limit
        is_limited = [limit.export_limit_mw is not None, limit.import_limit_mw is not None]
        part.is_acknowledged |= is_inside[is_limited].all(axis=0)
        if limit.stops_inverters:
            part.is_acknowledged &= is_stopped
        pending = np.flatnonzero(~part.is_acknowledged)
        named = part.homes.select_members(pending[:MAX_NAMED_HOME_COUNT]).tolist()
        return usage._replace(
            unacknowledged_home_count=len(pending),
            unacknowledged_homes=list(map(self._describe_home, named)),
        )

    def _describe_home(self, home: int) -> UnacknowledgedHome:
        is_online = bool(self._telemetry.status[home] != OFFLINE)
        return UnacknowledgedHome(*self._identify_home(home), is_online)

    def _send_progress(self, dispatcher_version: int, *, has_usages: bool) -> None:
        table = self._state.limit_table
        newer_table = table if table.version > dispatcher_version else None
        shard_id = self._model.shard.id
        usages, next_usages = (self._usages, self._next_usages) if has_usages else ({}, {})
        self._context.send_to_head(
            LimitProgress(
                DISPATCHER_GROUP, shard_id, table.version, usages, newer_table, next_usages
            )
        )


def _identify_home(model: ShardModel, home: int) -> tuple[int, str]:
    """Return the id and the name of the home at a position."""
    name = model.grid.list_names("homes", slice(home, home + 1))[0]
    return model.shard.homes[home], name.decode()


def _lower_caps(caps: Caps, numbers: Int32Array, direction: int, lower: Caps, number: int) -> None:
    """Lower one direction of `caps` to `lower`, and set `numbers` where a limit falls."""
    numbers[direction] += (lower.limits < caps.limits[direction]) * (number - numbers[direction])
    for array_w, lower_w in zip(caps, lower, strict=True):
        np.minimum(array_w[direction], lower_w, out=array_w[direction])
