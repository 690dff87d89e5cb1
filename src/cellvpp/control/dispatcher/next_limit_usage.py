"""Adds up what the homes under an operator limit may use in the next model of a prepared change.

The network may be switched at any time after the preparation, so a limit must hold in both models.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.host.context import HeadContext
from cellvpp.control.limits.scope import NextScope, find_next_scope
from cellvpp.numerics.arrays import EXPORT, IMPORT
from cellvpp.protocol.limits import OperatorLimit, UnacknowledgedHome
from cellvpp.protocol.messages import LimitProgress


class NextTotal(NamedTuple):
    """One limit in the next model. The defaults describe a limit under which no home comes."""

    export_w: float = 0.0
    import_w: float = 0.0  # includes `load_w`
    load_w: float = 0.0
    unread_cell_count: int = 0
    unreported_shard_ids: frozenset[int] = frozenset()
    unstopped_home_count: int = 0  # that come under an emergency stop, and may still generate
    unstopped_homes: tuple[UnacknowledgedHome, ...] = ()

    def fits_limit(self, limit: OperatorLimit) -> bool:
        pairs = (self.export_w, limit.export_limit_mw), (self.import_w, limit.import_limit_mw)
        return not self.unstopped_home_count and all(
            limit_mw is None or power_w <= 1e6 * limit_mw for power_w, limit_mw in pairs
        )


class NextLimitUsage:
    """Runs in the dispatcher's head."""

    def __init__(self, context: HeadContext, state: DispatcherState) -> None:
        self._context, self._state = context, state
        self._scopes: dict[tuple[int, int], NextScope] = {}  # by change id and limit version

    def sum_usages(
        self, version: int, limit: OperatorLimit, progress: Mapping[int, LimitProgress]
    ) -> NextTotal:
        """`progress` has the unexpired report of each shard."""
        change, topology = self._state.change, self._context.topology
        if change is None or change.stage not in ("prepared", "activating"):
            self._scopes.clear()
            return NextTotal()
        if (next_index := self._context.catalog.poll_index(change.model)) is None:
            return NextTotal(unreported_shard_ids=frozenset(shard.id for shard in topology.shards))
        if (key := (change.id, version)) not in self._scopes:
            self._scopes[key] = find_next_scope(limit, topology.index, next_index)
        shard_ids, new_home_count = self._scopes[key]
        usages = {
            shard_id: usage
            for shard_id in shard_ids & progress.keys()
            if (usage := progress[shard_id].next_usages.get(version))
            and usage.change_id == change.id
        }
        charged_w = sum((usage.charged_w for usage in usages.values()), np.zeros(2, np.int64))
        load_w = float(next_index.planning.compute_load_bound_w(new_home_count))
        load_w += sum(usage.load_w for usage in usages.values())
        return NextTotal(
            float(charged_w[EXPORT]),
            float(charged_w[IMPORT]) + load_w,
            load_w,
            sum(usage.unread_cell_count for usage in usages.values()),
            shard_ids.difference(usages),
            sum(usage.unstopped_home_count for usage in usages.values()),
            tuple(home for usage in usages.values() for home in usage.unstopped_homes),
        )
