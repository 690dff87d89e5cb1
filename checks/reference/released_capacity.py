"""The capacity that a run's sampled feeders held, against other limits on the same requests."""

from collections.abc import Iterable

import numpy as np

from cellvpp.audit.records import FeederSample
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.grants import Demand
from cellvpp.grid.source import GridSource
from cellvpp.numerics.arrays import BATTERY, EV_CHARGER, MAX_HOME_POWER_W, SOLAR
from checks.reference.central_lp import solve_central_lp


def compute_true_demand(powers) -> Demand:
    """Return the demand of a `FeederSample` or of `HomePowers`, without any telemetry delay."""
    ranges_w = np.array([powers.maximum_w, -powers.minimum_w], np.int32).clip(min=0)
    need_w = [ranges_w[0, SOLAR] - ranges_w[1, BATTERY], -powers.preferred_w[EV_CHARGER]]
    return Demand(np.array(need_w, np.int32).clip(min=0), ranges_w.sum(axis=1, dtype=np.int32))


def compute_released_shares(
    samples: Iterable[FeederSample], source: GridSource, planning: Planning
) -> dict[str, float]:
    """Count each limit only up to what the home's devices could use at that instant."""
    held_w, optimal_w = np.zeros(2), np.zeros(2)
    for sample in samples:
        demand = compute_true_demand(sample)
        grid = source.build(range(sample.feeder, sample.feeder + 1))
        optimum_w = solve_central_lp(grid, planning, demand, 0)
        held_w += np.minimum(sample.limits_w, demand.request_w).sum(axis=1)
        optimal_w += np.minimum(optimum_w, demand.request_w).sum(axis=1)
    return dict(zip(["export", "import"], (held_w / optimal_w).round(4).tolist(), strict=True))


def find_equal_limits(models, request_w):
    """Return the limits under the largest safe cap per direction, for a grid of one feeder.

    As in the LP, a home keeps its default and is charged no more than its request.
    """
    feeder_model, cell_model = models
    cells = np.arange(cell_model.default_grants.shape[1], dtype=np.int32)

    def apply_cap(cap_w):
        return np.maximum(np.minimum(request_w, cap_w[:, None]), cell_model.default_limits_w)

    def check_safety(limits_w):
        grants = cell_model.compute_fitted_grants(limits_w, cells)
        grants = grants.clip(cell_model.default_grants, np.iinfo(np.int32).max).astype(np.int32)
        return feeder_model.evaluate_fit(grants, np.zeros(1, np.int32))[0]

    cap_w = np.zeros(2, np.int32)
    for bit in reversed(range(MAX_HOME_POWER_W.bit_length())):
        for step_w in np.eye(2, dtype=np.int32) << bit:
            cap_w += step_w * check_safety(apply_cap(cap_w + step_w))
    return apply_cap(cap_w)
