"""How many nodes a grid needs, so that the survivors of a lost site or node keep every lease."""

import math
from collections import Counter
from collections.abc import Sequence
from typing import Final

# Node CPU per home in the realistic field; see `journal/process-counts.md`.
_BALANCED_HOME_CORES: Final = 0.52e-6
_THREE_PHASE_HOME_CORES: Final = 1.0e-6
_CURVE_FACTOR: Final = 1.9  # for volt-var curves, which only three phases have
_MAX_LOAD: Final = 0.7  # of a surviving node; the rest is for takeovers and model changes
_MIN_SITE_COUNT: Final = 3  # with fewer, the loss of a site stops its groups anyway


def estimate_node_cores(home_count: int, phase_count: int, has_curves: bool) -> float:
    """Return the cores that the nodes use together. One node can use one."""
    if phase_count == 1:
        return home_count * _BALANCED_HOME_CORES
    return home_count * _THREE_PHASE_HOME_CORES * (_CURVE_FACTOR if has_curves else 1)


def count_required_nodes(node_cores: float, site_count: int) -> int:
    """Return the least count that is enough if the nodes are spread evenly over the sites."""
    surviving_count = _count_required_survivors(node_cores)
    if site_count < _MIN_SITE_COUNT:
        return surviving_count + 1
    return surviving_count + math.ceil(surviving_count / (site_count - 1))


def describe_node_shortage(node_cores: float, node_sites: Sequence[object]) -> str | None:
    """Return a warning if too few nodes survive a loss. `node_sites` has each node's site."""
    site_sizes = Counter(node_sites)
    has_sites = len(site_sizes) >= _MIN_SITE_COUNT
    surviving_count = len(node_sites) - (max(site_sizes.values()) if has_sites else 1)
    if surviving_count >= _count_required_survivors(node_cores):
        return None
    return (
        f"warning: this grid keeps about {node_cores:.1f} cores busy in the nodes, and "
        f"{surviving_count} of {len(node_sites)} nodes survive the loss of a "
        f"{'site' if has_sites else 'node'}, so expect lapses then; use "
        f"{count_required_nodes(node_cores, len(site_sizes))} nodes"
        f"{' in equal sites' if has_sites else ''}, each with its own core"
    )


def _count_required_survivors(node_cores: float) -> int:
    return math.ceil(node_cores / _MAX_LOAD)
