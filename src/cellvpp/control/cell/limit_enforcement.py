"""A cell head's part in operator limits: it logs the table, caps each round, and reports usage."""

import itertools
from collections.abc import Callable, Generator
from dataclasses import dataclass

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
from cellvpp.control.limits.recovery import find_lost_limits
from cellvpp.control.limits.scope import divide_limit, select_homes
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
from cellvpp.protocol.limits import LimitUsage, NextUsage, OperatorLimit, UnacknowledgedHome
from cellvpp.protocol.messages import LimitCommand, LimitProgress
from cellvpp.protocol.model_change import MAX_NAMED_HOME_COUNT


@dataclass
class _ShardLimit:
    """The part of one limit that covers this shard."""

    limit: OperatorLimit
    number: int  # unique in this epoch; unlike its version, it fits an int32
    homes: Int64Array
    total_home_count: int  # in all shards
    fractions: Float64Array  # (2,)
    is_acknowledged: BoolArray  # (homes,) its charge has been inside its caps in this epoch
    import_reserve_w: float = np.inf  # for the load of all shards, in the newest round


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

    def measure_next_usages(self, next_homes: dict[int, Int64Array]) -> None:
        """`next_homes` has the homes under each limit in the next model. `cap_round` reports."""
        self._next_usages = {}
        if next_homes and (pending := self._state.model.pending):
            charges_w = self._issuer.ledger.compute_charges(self._context.now_s)
            self._next_usages = {
                version: self._measure_next_usage(pending.change_id, limit, homes, charges_w)
                for version, homes in next_homes.items()
                if len(homes) and (limit := self._state.limit_table.limits.get(version))
            }

    def cap_round(self, target: Caps, need_w: Int32Array) -> Generator[None, None, Caps]:
        """Return what the next round may aim for. `need_w` does not depend on the homes' load."""
        table, usages = self._state.limit_table, {}
        parts, started_s = {}, self._context.now_s
        for version, limit in table.limits.items():
            if version not in self._parts:
                yield
            parts[version] = self._parts.get(version) or self._locate_limit(limit)
        self.loads.record_readings()
        caps, numbers = target, self._no_caps_w
        # The narrowest go first, so that a wider limit gives what they withhold to other homes.
        for version, part in sorted(parts.items(), key=lambda item: len(item[1].homes)):
            if len(part.homes):
                if caps is target:
                    caps = Caps(target.defaults.copy(), np.maximum(*target))
                    shard_homes = self.describe_homes(need_w)
                    numbers = np.zeros_like(caps.limits)
                previous_w = caps.limits[:, part.homes]
                usages[version] = self._apply_limit(version, part, caps, shard_homes)
                is_lowered = caps.limits[:, part.homes] < previous_w
                numbers[:, part.homes] = np.where(is_lowered, part.number, numbers[:, part.homes])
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
        self, change_id: int, limit: OperatorLimit, homes: Int64Array, charges_w: Int32Array
    ) -> NextUsage:
        unstopped = homes[:0]
        if limit.stops_inverters:
            unstopped = homes[charges_w[EXPORT, homes] > self._compute_stop_ceilings_w(homes)]
        if len(unstopped):  # the active model's usage counts those that the stop already covers
            covered = select_homes(limit, self._context.topology.index, self._model.shard)
            unstopped = unstopped[~np.isin(unstopped, covered)]
        return NextUsage(
            change_id,
            charges_w[:, homes].clip(0).sum(axis=1, dtype=np.int64),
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
            or (version not in self._parts and len(select_homes(limit, index, shard)))
        }

    def _locate_limit(self, limit: OperatorLimit) -> _ShardLimit:
        index, shard = self._context.topology.index, self._model.shard
        homes, division = select_homes(limit, index, shard), divide_limit(limit, index)
        return _ShardLimit(
            limit,
            next(self._limit_numbers),
            homes,
            int(division.home_counts.sum()),
            division.fractions[:, shard.id],
            np.zeros(len(homes), np.bool_),
        )

    def _apply_limit(
        self, version: int, part: _ShardLimit, caps: Caps, shard_homes: ShardHomes
    ) -> LimitUsage:
        """Lower `caps` in place."""
        telemetry, homes = self._telemetry, part.homes
        is_online, is_reachable = (
            telemetry.status[homes] != OFFLINE,
            shard_homes.is_reachable[homes],
        )
        bound_w = float(self._context.settings.planning.compute_load_bound_w(part.total_home_count))
        load_w = self.loads.estimate_load_w(homes)
        # A negative export limit permits no net export, but does not guarantee any import.
        need_w, charges_w = shard_homes.need_w[:, homes], shard_homes.charges_w[:, homes].clip(0)
        part.import_reserve_w = self._compute_import_reserve_w(version, part, load_w, charges_w)
        for direction, limit_mw, reserve_w, default_reserve_w in (
            (EXPORT, part.limit.export_limit_mw, 0.0, 0.0),
            (IMPORT, part.limit.import_limit_mw, part.import_reserve_w, bound_w),
        ):
            if limit_mw is None:
                continue
            fraction, limit_w = part.fractions[direction], 1e6 * limit_mw
            defaults_w = fill_equally(
                np.zeros(len(homes), np.int32),
                self._model.cells.default_limits_w[direction, homes],
                DEFAULT_BUDGET_FRACTION * fraction * (limit_w - default_reserve_w),
            )
            defaults_w = np.minimum(defaults_w, caps.defaults[direction, homes].clip(0))
            target = Caps(defaults_w, caps.limits[direction, homes].clip(0))
            capped = cap_homes(
                LimitedHomes(target, need_w[direction], charges_w[direction], is_reachable),
                int(fraction * max(limit_w - reserve_w, 0)),
            )
            for array_w, cap_w in zip(caps, capped, strict=True):
                array_w[direction, homes] = np.minimum(array_w[direction, homes], cap_w)
        is_stopped: BoolArray | bool = True
        if part.limit.stops_inverters:
            is_stopped = self._stop_inverters(homes, caps, shard_homes.charges_w)
        self._record_acknowledgements(part, caps, charges_w)
        part.is_acknowledged &= is_stopped
        pending_homes = homes[~part.is_acknowledged]
        readings_w = telemetry.net_export_w[homes[is_online]]
        readings_w = readings_w[readings_w != UNKNOWN]
        return LimitUsage(
            charges_w.sum(axis=1, dtype=np.int64),
            load_w,
            len(pending_homes),
            [self._describe_home(home) for home in pending_homes[:MAX_NAMED_HOME_COUNT].tolist()],
            int(readings_w.sum()),
            len(readings_w),
            self.loads.count_unread_cells(homes),
        )

    def _stop_inverters(self, homes: Int64Array, caps: Caps, charges_w: Int32Array) -> BoolArray:
        """Lower `caps` in place, and mark the `homes` whose every lease and default is that low."""
        ceiling_w = self._compute_stop_ceilings_w(homes)
        for array_w in caps:
            array_w[EXPORT, homes] = np.minimum(array_w[EXPORT, homes], ceiling_w)
        return np.asarray(charges_w[EXPORT, homes] <= ceiling_w)

    def _compute_stop_ceilings_w(self, homes: Int64Array) -> Int32Array:
        """A home that cannot be de-energised may generate nothing."""
        can_switch = self._telemetry.capabilities[homes] & ENERGISATION_CONTROL > 0
        ceiling_w = np.where(can_switch, DE_ENERGISED_W, NO_GENERATION_W)
        ceiling_w[~self._mark_generator_homes(homes)] = NO_CEILING
        return ceiling_w.astype(np.int32)

    def _compute_import_reserve_w(
        self, version: int, part: _ShardLimit, load_w: int, charges_w: Int32Array
    ) -> float:
        """Return what the limit leaves for the load of all shards, of which `load_w` is this one's.

        While the others' load is unknown, import grows only beside their planning bound.
        """
        if version in self._other_load_w and self._context.now_s < self._other_load_expiry_s:
            return LOAD_RESERVE_FACTOR * (load_w + self._other_load_w[version])
        other_count = part.total_home_count - len(part.homes)
        bound_w = load_w + float(self._context.settings.planning.compute_load_bound_w(other_count))
        expected_w = load_w * part.total_home_count / len(part.homes)
        limit_w = 1e6 * (part.limit.import_limit_mw or 0.0)
        unused_w = float(limit_w - charges_w[IMPORT].sum() / part.fractions[IMPORT])
        return max(LOAD_RESERVE_FACTOR * expected_w, min(LOAD_RESERVE_FACTOR * bound_w, unused_w))

    def _record_acknowledgements(
        self, part: _ShardLimit, caps: Caps, charges_w: Int32Array
    ) -> None:
        homes, limit = part.homes, part.limit
        is_inside = charges_w <= caps.limits[:, homes].clip(0)
        is_inside &= self._issuer.ledger.default_charges[:, homes] <= caps.defaults[:, homes].clip(
            0
        )
        is_limited = [limit.export_limit_mw is not None, limit.import_limit_mw is not None]
        part.is_acknowledged |= is_inside[is_limited].all(axis=0)

    def _describe_home(self, home: int) -> UnacknowledgedHome:
        name = self._model.grid.list_names("homes", slice(home, home + 1))[0].decode()
        is_online = bool(self._telemetry.status[home] != OFFLINE)
        return UnacknowledgedHome(self._model.shard.homes[home], name, is_online)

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
