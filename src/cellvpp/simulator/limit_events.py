"""The scenario event that sets an operator limit."""

import math
from collections.abc import Iterable

import msgspec
import numpy as np

from cellvpp.api.schemas import ElementIds, LimitMw, LimitParameters, LimitTerms
from cellvpp.audit.run_records import LimitPeriod
from cellvpp.errors import InputError
from cellvpp.grid.model import Grid, Layout
from cellvpp.numerics.arrays import Int64Array
from cellvpp.protocol.limits import OperatorLimit
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_events import CutCells, Event, FieldEvent


class OperatorLimitEvent(Event, frozen=True, kw_only=True, tag="operator_limit"):
    """An operator sets a limit on the elements with these ids, and lifts it after `duration_s`."""

    name: str
    feeders: ElementIds = ()
    cells: ElementIds = ()
    homes: ElementIds = ()
    export_limit_mw: LimitMw | None = None
    import_limit_mw: LimitMw | None = None

    def __post_init__(self) -> None:
        LimitParameters(self.name)
        msgspec.convert(self, LimitTerms, from_attributes=True)

    @property
    def limit(self) -> OperatorLimit:
        return msgspec.convert(self, OperatorLimit, from_attributes=True)

    def select_homes(self, grid: Grid) -> Int64Array:
        """Return the positions of its homes in `grid`, without the cluster's code for that."""
        is_selected = np.isin(grid.ids.feeders, self.feeders)
        for forest, ids, named_ids in (
            (grid.mv, grid.ids.cells, self.cells),
            (grid.lv, grid.ids.homes, self.homes),
        ):
            is_selected = is_selected.repeat(np.diff(forest.connection_start))
            is_selected |= np.isin(ids, named_ids)
        return np.flatnonzero(is_selected)

    def create_period(
        self, events: Iterable[Event], timing: Timing, origin_s: float
    ) -> LimitPeriod:
        """Return the audit's record of this limit, before it is met."""
        is_delayed = any(
            event.at_s < self.at_s + timing.renewal_s
            and self.at_s < event.end_s + timing.grant_lease_s
            for event in events
            if not isinstance(event, FieldEvent | OperatorLimitEvent)
            or (isinstance(event, CutCells) and event.link == "feeder")
        )
        return LimitPeriod(self.limit, math.inf, origin_s + self.end_s, is_delayed)


def check_limit_events(events: list[OperatorLimitEvent], layout: Layout) -> None:
    """Raise `InputError` for a repeated name, or for an id that the grid does not have."""
    counts = {
        "feeders": len(layout.cell_start) - 1,
        "cells": len(layout.home_start) - 1,
        "homes": layout.home_start[-1],
    }
    names = [event.name for event in events]
    for event in events:
        if names.count(event.name) > 1:
            raise InputError(f"several operator_limit events have name = {event.name!r}")
        for axis, count in counts.items():
            if (largest_id := max(getattr(event, axis), default=0)) >= count:
                raise InputError(
                    f"operator_limit event {event.name!r} has {largest_id} in {axis}, "
                    f"but their ids are 0 to {count - 1}"
                )
