"""One home with a need and eight idle batteries share a bus that cannot serve them all."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.planner import CellPlanner
from cellvpp.envelopes.plans.requests import Priorities, Requests
from cellvpp.envelopes.safety.rows import CellRows, Gains
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT, IMPORT
from tests.envelopes.model_support import build_single_cell
from tests.envelopes.safety.test_voltage_band import estimate_load_state

HOME_COUNT, REQUEST_W = 9, 100_000


def plan_idle_share(direction, direct_share):
    tiers = Tiers(build_single_cell([-1], [2e-6], [0] * HOME_COUNT), Planning())
    zero_w, request_w, need_w = np.zeros((3, 2, HOME_COUNT), np.int32)
    request_w[direction] = need_w[direction, 0] = REQUEST_W
    weights = np.ones(zero_w.shape, np.float32)
    requests = Requests(
        zero_w,
        zero_w,
        need_w,
        request_w,
        zero_w,
        weights,
        Priorities.from_shard(3, direct_share),
    )
    state = estimate_load_state(tiers, zero_w[0])
    planner = CellPlanner(tiers, zero_w)
    list(
        planner.plan_cells(
            CellRows(tiers, state, weights * REQUEST_W, Gains(tiers)), requests, zero_w
        )
    )
    limits_w = planner.limits_w[direction]
    assert limits_w[0] > 1000
    return limits_w[1:].sum() / limits_w.sum()


@pytest.mark.parametrize("direct_share", [1.0, 0.1])
def test_idle_batteries_leave_a_charger_almost_all_import(direct_share):
    assert plan_idle_share(IMPORT, direct_share) < 0.02


@pytest.mark.parametrize(("direct_share", "expected"), [(1.0, 1 / 2), (0.25, 2 / 3), (0.0, 8 / 11)])
def test_idle_batteries_get_more_export_where_more_homes_are_polled(direct_share, expected):
    assert plan_idle_share(EXPORT, direct_share) == pytest.approx(expected, abs=0.01)
