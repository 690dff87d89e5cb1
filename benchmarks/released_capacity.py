"""The capacity that a run's sampled feeders held, against a central LP on the same requests."""

from collections.abc import Iterable

import numpy as np

from benchmarks.central_lp import solve_central_lp
from cellvpp.audit.records import FeederSample
from cellvpp.envelopes.models import Demand
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.source import GridSource


def compute_released_shares(
    samples: Iterable[FeederSample], source: GridSource, planning: Planning
) -> dict[str, float]:
    """Count each limit only up to what the home's devices could use at that instant."""
    held_w, optimal_w = np.zeros(2), np.zeros(2)
    for sample in samples:
        ranges_w = np.array([sample.maximum_w, -sample.minimum_w])
        request_w = ranges_w.clip(min=0).sum(axis=1, dtype=np.int32)
        grid = source.build(range(sample.feeder, sample.feeder + 1))
        optimum_w = solve_central_lp(grid, planning, Demand(0 * request_w, request_w), 0)
        held_w += np.minimum(sample.limits_w, request_w).sum(axis=1)
        optimal_w += np.minimum(optimum_w, request_w).sum(axis=1)
    return dict(zip(["export", "import"], (held_w / optimal_w).round(4).tolist(), strict=True))
