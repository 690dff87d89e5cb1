"""Finds the shortest path between two nodes, from the links that the nodes report as failed."""

from collections.abc import Callable, Mapping, Sequence
from typing import Final

from cellvpp.consensus.messages import LinkReport

_NO_FAILURES: Final = LinkReport()


def find_path(
    source: int,
    destination: int,
    relays: Sequence[int],
    reports: Mapping[int, LinkReport],
    sites: Mapping[int, str],
) -> tuple[int, ...] | None:
    """Return the nodes from `source` to `destination`, or None if no path through `relays` works.

    A link works unless either end reports it as silent. One that is bypassed is a last resort.
    """

    def is_working(first: int, second: int) -> bool:
        return not (
            second in reports.get(first, _NO_FAILURES).silent_nodes
            or first in reports.get(second, _NO_FAILURES).silent_nodes
        )

    def is_stable(first: int, second: int) -> bool:
        return is_working(first, second) and not (
            second in reports.get(first, _NO_FAILURES).bypassed_nodes
            or first in reports.get(second, _NO_FAILURES).bypassed_nodes
        )

    ordered = _order_relays(source, destination, relays, sites)
    path = _search_backwards(source, destination, ordered, is_stable)
    return path or _search_backwards(source, destination, ordered, is_working)


def _order_relays(
    source: int, destination: int, relays: Sequence[int], sites: Mapping[int, str]
) -> list[int]:
    """Prefer the ends' own site, or else a third: their neighbours may be cut off too.

    Each pair of ends starts at another relay, which spreads the load.
    """
    end_sites = {sites.get(source), sites.get(destination)}
    preferred: list[int] = []
    others: list[int] = []
    for node in relays:
        if node != destination:
            is_preferred = (sites.get(node) in end_sites) == (len(end_sites) == 1)
            (preferred if is_preferred else others).append(node)
    return [
        nodes[(source + destination + index) % len(nodes)]
        for nodes in (preferred, others)
        for index in range(len(nodes))
    ]


def _search_backwards(
    source: int, destination: int, relays: list[int], is_usable: Callable[[int, int], bool]
) -> tuple[int, ...] | None:
    """Search breadth-first from `destination`, so that a dead one costs one pass over `relays`."""
    paths: list[tuple[int, ...]] = [(destination,)]
    while paths:
        if path := next((path for path in paths if is_usable(source, path[0])), None):
            return source, *path
        longer_paths, remaining = [], []
        for node in relays:
            if path := next((path for path in paths if is_usable(node, path[0])), None):
                longer_paths.append((node, *path))
            else:
                remaining.append(node)
        paths, relays = longer_paths, remaining
    return None
