import numpy as np
import pytest

from cellvpp.control.dispatcher.cap_planner import CapPlanner
from cellvpp.leases.terms import LeaseClass
from cellvpp.market.offers import create_offers
from cellvpp.protocol.timing import Timing


def plan_targets(steps, direct_up_w=900):
    """Hold each (target_w, duration_s) in turn, and return the last fraction. None is a pause."""
    planner, now_s = CapPlanner(Timing(polled=LeaseClass())), 0
    available_w = np.array([[direct_up_w, 100, 0], [100, 0, 400]])
    totals = create_offers(1)._replace(available_w=available_w, polled_w=np.array([100, 600]))
    for target_w, duration_s in steps:
        for time_s in range(now_s, now_s + duration_s, 4):
            if target_w is not None:
                fraction = planner.plan_fraction(target_w, totals, time_s)
        now_s += duration_s
    return fraction


@pytest.mark.parametrize(
    ("steps", "expected_fraction"),
    [
        pytest.param([(-100, 600)], 0, id="batteries come first"),
        pytest.param([(-300, 300)], 0, id="shorter than a poll interval"),
        pytest.param([(-300, 308)], -0.2, id="pro rata with direct solar"),
        pytest.param([(-200, 400), (-400, 200)], -0.1, id="least target"),
        pytest.param([(-400, 400), (-200, 4)], -0.1, id="falls at once"),
        pytest.param([(-300, 400), (950, 4), (-300, 200)], 0, id="reversal"),
        pytest.param([(-300, 400), (None, 16), (-300, 200)], 0, id="expired target"),
        pytest.param([(-750, 4)], -0.5, id="beyond the direct homes"),
        pytest.param([(5000, 4)], 41, id="infeasible"),
    ],
)
def test_cap_fraction(steps, expected_fraction):
    assert plan_targets(steps) == pytest.approx(expected_fraction)


def test_pro_rata_part_is_limited_to_what_direct_homes_can_offset():
    assert plan_targets([(-400, 400)], direct_up_w=20) == pytest.approx(-0.1)
