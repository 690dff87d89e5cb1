"""The capacity that the running hierarchy releases, and how soon, in virtual time."""

import numpy as np
import pytest

from cellvpp.arrays import EXPORT
from checks.envelopes.quality import compare_limits, sample_feeders
from checks.envelopes.quality_response import CASES, measure_cell_delays, trace_case
from checks.workloads.quality_runs import create_scenario


@pytest.mark.parametrize(("policy", "minimum_share"), [("proportional", 0.92), ("max-total", 0.97)])
def test_running_hierarchy_is_near_the_central_optimum(policy, minimum_share):
    scenario = create_scenario(
        21, "12:00", 40, policy=policy, sampled_feeders=list(range(9)), feeder_sample_stride=10
    )
    samples = sample_feeders(scenario, is_live=False)

    optimal_w, equal_w, fixed_w, held_w = np.sum(
        [[totals.released_w for _, totals in compare_limits(each, scenario)] for each in samples],
        axis=0,
    )

    assert minimum_share <= min(held_w / optimal_w) <= max(held_w / optimal_w) <= 1.005
    assert held_w[EXPORT] > max(equal_w[EXPORT], 2 * fixed_w[EXPORT])


def test_shrinking_grants_do_not_starve_growth_while_a_cloud_clears():
    case = CASES["cloud-clears"]._replace(window_s=(70, 125))
    delays_s = measure_cell_delays(*trace_case(case, 11, "proportional"))
    assert len(delays_s) > 50
    assert delays_s.mean() < 14 and delays_s.max() < 20
