"""Cuts the link between cells and their feeders, on live and virtual nodes alike.

The two heads often share a node, where their messages never reach the transport. So the filter
sits in each head's context.
"""

from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from cellvpp.control.host.context import HeadContext
from cellvpp.control.node import Roles
from cellvpp.model.topology import DISPATCHER_GROUP, Topology
from cellvpp.protocol.messages import (
    BlockMessage,
    ChangeMessage,
    ChangeSeries,
    EarlyExpiry,
    HeadToken,
    LimitMessage,
    MeteredBaseline,
    RoleMessage,
    SampleReceipt,
    SeriesRequest,
    ShareQuery,
    ShareReceipt,
)
from cellvpp.simulator.field_events import CutCells, select_cells


class FeederLinkFilter:
    """Removes the cut cells from every message between a cell head and a feeder head."""

    def __init__(self, seed: int) -> None:
        self._seed = seed
        self._cuts: list[CutCells] = []

    def set_cuts(self, cuts: Iterable[CutCells]) -> None:
        self._cuts = list(cuts)

    def wrap_roles(self, roles: Roles) -> Roles:
        return roles._replace(
            feeder=lambda context, state, model: roles.feeder(
                self._wrap_context(context), state, model
            ),
            cell=lambda context, state, model: roles.cell(
                self._wrap_context(context), state, model
            ),
        )

    def _wrap_context(self, context: HeadContext) -> HeadContext:
        send = context.send_to_head
        context.send_to_head = lambda message: send(self._filter_message(message, context.topology))
        return context

    def _filter_message(
        self, message: RoleMessage | HeadToken, topology: Topology
    ) -> RoleMessage | HeadToken:
        if (
            not self._cuts
            or isinstance(
                message,
                HeadToken
                | ChangeMessage
                | LimitMessage
                | BlockMessage
                | MeteredBaseline
                | ChangeSeries
                | SeriesRequest
                | EarlyExpiry
                | ShareQuery
                | ShareReceipt
                | SampleReceipt,
            )
            or message.group == DISPATCHER_GROUP
        ):
            return message
        cut_cells = [select_cells(cut, topology.layout, self._seed) for cut in self._cuts]
        is_cut = np.isin(topology.get_shard(message.group).cells, np.concatenate(cut_cells))
        return replace(message, present=message.present & ~is_cut)
