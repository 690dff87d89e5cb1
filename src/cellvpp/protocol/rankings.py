"""The views that rank feeders, cells or homes by their present state."""

from collections import Counter
from typing import Final, Literal

import msgspec

from cellvpp.protocol.views import View

MAX_RANKING_LENGTH: Final = 1000

Criterion = Literal[
    "high_voltage", "low_voltage", "curtailment", "constraint_curtailment", "unreachable"
]

# The field of `RankedElement`, and the sign that makes the worst value the smallest.
SORT_KEYS: Final[dict[Criterion, tuple[str, int]]] = {
    "high_voltage": ("voltage_max_pu", -1),
    "low_voltage": ("voltage_min_pu", 1),
    "curtailment": ("curtailed_w", -1),
    "constraint_curtailment": ("curtailed_constraint_w", -1),
    "unreachable": ("unreachable_fraction", -1),
}


class RankedElement(View, frozen=True, kw_only=True):
    """Voltages and powers are those of the reachable homes."""

    id: int
    name: str
    home_count: int
    unreachable_fraction: float  # of its homes
    voltage_min_pu: float | None
    voltage_max_pu: float | None
    net_export_w: int
    curtailed_w: int  # solar power; the sum of the next three
    curtailed_network_w: int  # includes operator limits
    curtailed_dispatch_w: int
    curtailed_lapse_w: int
    curtailed_constraint_w: int  # `curtailed_network_w` without operator limits


class Ranking(View, frozen=True, kw_only=True):
    """The worst first. An element whose value is zero or unknown is not ranked."""

    element_count: int  # before the request's `limit`
    unreported_shard_count: int = 0
    elements: list[RankedElement]
    totals_w: dict[str, int] = msgspec.field(
        default_factory=dict
    )  # the losses of all reachable homes, by kind


def merge_rankings(parts: list[Ranking], criterion: Criterion, limit: int) -> Ranking:
    field, sign = SORT_KEYS[criterion]
    elements = [element for part in parts for element in part.elements]
    elements.sort(key=lambda element: (sign * getattr(element, field), element.id))
    element_count = sum(part.element_count for part in parts)
    totals_w = Counter[str]()
    for part in parts:
        totals_w.update(part.totals_w)
    return Ranking(element_count=element_count, elements=elements[:limit], totals_w=dict(totals_w))
